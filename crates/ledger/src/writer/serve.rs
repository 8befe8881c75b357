//! The writer's own end.

use std::{io, os::fd::AsFd, pin::pin};

use futures::StreamExt;
use rustix::process::{Signal, set_parent_process_death_signal};
use sqlx::{Either, Error, Executor};
use tokio::time::timeout;

use super::{
    holder::LockWatch,
    messages::{self, Answer, Channel, Statement},
};
use crate::{
    Result,
    connection::{IDLE_LIMIT, SqlConnection},
    database::Database,
};

/// Serves the coordinator whose socket is the standard input, until that hangs up. If the coordinator
/// dies this process is killed, so it never touches files that have been replaced since.
pub async fn serve_as_writer() -> Result<()> {
    let started = async {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let mut channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into())?;
        io::Result::Ok((channel.receive::<String>().await?, channel))
    };
    let (url, mut channel) = started.await.map_err(Error::Io)?;
    let db = Database::new(&url)?.connect().await;
    let opened = db.as_ref().map(drop).map_err(ToString::to_string);
    channel.send(&Answer::End(opened)).await.map_err(Error::Io)?;
    // The coordinator has been told why, and logs it.
    let Ok(mut db) = db else { return Ok(()) };
    let mut watch = LockWatch::new(&mut db).await?;
    while let Some(statement) = next_statement(&mut db, &mut channel).await {
        tokio::select! {
            answered = run(&mut db, statement, &mut channel) => answered?,
            never = watch.end_frozen_holders() => match never {},
        }
    }
    db.close().await;
    Ok(())
}

/// `None` if the coordinator has gone, or has fallen silent in a transaction.
async fn next_statement(db: &mut SqlConnection, channel: &mut Channel) -> Option<Statement> {
    let mut next = pin!(channel.receive());
    match timeout(IDLE_LIMIT, &mut next).await {
        Ok(statement) => statement.ok(),
        // This fails if no transaction is open.
        Err(_) if db.execute("ROLLBACK").await.is_ok() => None,
        Err(_) => next.await.ok(),
    }
}

async fn run(db: &mut SqlConnection, statement: Statement, channel: &mut Channel) -> Result<()> {
    let mut replies = db.fetch_many(statement.into_query());
    let end = loop {
        let answer = match replies.next().await {
            Some(Ok(Either::Right(row))) => Answer::Row(messages::values(row)?),
            Some(Ok(Either::Left(_))) => Answer::Done,
            Some(Err(error)) => break Err(error.to_string()),
            None => break Ok(()),
        };
        // A coordinator that is frozen reads nothing.
        timeout(IDLE_LIMIT, channel.queue(&answer)).await?.map_err(Error::Io)?;
    };
    Ok(timeout(IDLE_LIMIT, channel.send(&Answer::End(end))).await?.map_err(Error::Io)?)
}
