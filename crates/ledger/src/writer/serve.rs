//! The writer's own end.
//!
//! One thread reads a statement, runs it and answers. On a busy machine each change of threads waits for
//! a processor, and all coordinators wait with it. So this does without sqlx, whose driver has a thread
//! of its own.

use std::{
    cell::Cell,
    io::{self, ErrorKind::WouldBlock},
    os::fd::AsFd,
    thread,
    time::Duration,
};

use rusqlite::{Batch, Connection, TransactionState, fallible_iterator::FallibleIterator};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::time::Instant;

use super::{
    holder::LockWatch,
    log,
    messages::{Answer, BlockingChannel, Statement, Value},
};
use crate::{
    connection::{BUSY_TIMEOUT, IDLE_LIMIT, TRY_LOCK_EVERY},
    dialect::SQLITE,
};

/// Serves the coordinator whose socket is the standard input, until that hangs up. If the coordinator
/// dies this process is killed, so it never touches files that have been replaced since.
pub async fn serve_as_writer() -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let socket = io::stdin().as_fd().try_clone_to_owned()?;
    let mut channel = BlockingChannel::new(socket.into(), IDLE_LIMIT)?;
    let Some(path) = next_message::<String>(&mut channel, true) else { return Ok(()) };
    let db = open(&path);
    channel.send(&Answer::End(db.as_ref().map(drop).map_err(ToString::to_string)))?;
    // The coordinator has been told why, and logs it.
    let Ok(db) = db else { return Ok(()) };
    let path = db.path().unwrap_or(&path).to_owned();
    let mut watch = LockWatch::new(&path);
    let serve = move || {
        // Closing it rolls back what is open, which must not wait for the channel's last flush.
        let db = db;
        let mut is_log_on_disk = false;
        while let Some(statement) = next_message(&mut channel, db.is_autocommit()) {
            let end = match run(&db, statement, &mut channel) {
                Ok(()) => Ok(()),
                Err(Failure::Database(why)) => Err(without_sql(why)),
                Err(Failure::Channel(why)) => return Err(why),
            };
            if !is_log_on_disk && has_write_lock(&db) {
                if let Err(why) = log::write_again(&path) {
                    let why = format!("disk I/O error in the ledger's log: {why}");
                    return channel.send(&Answer::End(Err(why)));
                }
                is_log_on_disk = true;
            }
            channel.send(&Answer::End(end))?;
        }
        Ok(())
    };
    tokio::select! {
        served = host::spawn_blocking(serve) => served?,
        never = watch.end_frozen_holders() => match never {},
    }
}

fn open(path: &str) -> rusqlite::Result<Connection> {
    let mut db = Connection::open(path)?;
    db.busy_handler(Some(wait_for_lock))?;
    db.execute_batch(SQLITE.setup)?;
    Ok(db)
}

fn has_write_lock(db: &Connection) -> bool {
    db.transaction_state(None::<&str>) == Ok(TransactionState::Write)
}

/// Says whether to try again. Most transactions are over in a millisecond, so the first pauses are short.
fn wait_for_lock(tries: i32) -> bool {
    const SHORTEST: Duration = Duration::from_micros(100);
    thread_local!(static BEGAN: Cell<Instant> = Cell::new(Instant::now()));
    if tries == 0 {
        BEGAN.set(Instant::now());
    }
    let waited = BEGAN.get().elapsed();
    #[allow(clippy::disallowed_methods, reason = "a simulation has no such process")]
    thread::sleep((waited / 8).clamp(SHORTEST, TRY_LOCK_EVERY));
    waited < BUSY_TIMEOUT
}

/// `None` if the coordinator has gone, or has fallen silent when it may not.
fn next_message<T: serde::de::DeserializeOwned>(
    channel: &mut BlockingChannel,
    may_be_silent: bool,
) -> Option<T> {
    loop {
        match channel.wait() {
            Ok(()) => return channel.receive().ok(),
            Err(silence) if silence.kind() == WouldBlock && may_be_silent => {}
            Err(_) => return None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
    /// A coordinator that is frozen reads nothing.
    #[error(transparent)]
    Channel(#[from] io::Error),
}

/// Statements carry their values, which must not reach a log.
fn without_sql(error: rusqlite::Error) -> String {
    match error {
        rusqlite::Error::SqlInputError { msg, .. } => msg,
        other => other.to_string(),
    }
}

fn run(
    db: &Connection,
    Statement { sql, arguments }: Statement,
    channel: &mut BlockingChannel,
) -> Result<(), Failure> {
    let mut statements = Batch::new(db, &sql);
    while let Some(mut statement) = statements.next()? {
        let columns = statement.column_count();
        bind(&mut statement, &arguments)?;
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            let values = (0..columns).map(|column| row.get::<_, Value>(column));
            channel.queue(&Answer::Row(values.collect::<Result<_, _>>()?))?;
        }
        channel.queue(&Answer::Done)?;
    }
    Ok(())
}

/// `$2` is the second argument, as in sqlx and PostgreSQL. To SQLite it is a name, which is numbered
/// where it first appears.
fn bind(statement: &mut rusqlite::Statement, arguments: &[Value]) -> rusqlite::Result<()> {
    for index in 1..=statement.parameter_count() {
        let name = statement.parameter_name(index).unwrap_or("?");
        let number = name.strip_prefix('$').and_then(|it| it.parse::<usize>().ok());
        let argument = number.and_then(|it| arguments.get(it.checked_sub(1)?));
        let argument =
            argument.ok_or_else(|| rusqlite::Error::InvalidParameterName(name.into()))?;
        statement.raw_bind_parameter(index, argument)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parameter_gets_the_argument_with_its_number_or_fails() {
        let db = Connection::open_in_memory().unwrap();
        let select = |sql| {
            let mut statement = db.prepare(sql)?;
            bind(&mut statement, &[1, 2, 3].map(Value::Number))?;
            statement.raw_query().next()?.unwrap().get::<_, String>(0)
        };
        assert_eq!(select("SELECT $3 || $1 || $2 || $3").unwrap(), "3123");
        assert_eq!(select("SELECT $2 || $3").unwrap(), "23");
        for sql in ["SELECT $4", "SELECT $0", "SELECT ?"] {
            assert!(matches!(select(sql), Err(rusqlite::Error::InvalidParameterName(_))), "{sql}");
        }
    }
}
