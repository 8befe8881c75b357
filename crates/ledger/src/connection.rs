//! A connection to the database.
//!
//! On a real machine it is sqlx's, or that of a [`Writer`]. SQLite's driver works on a thread of its
//! own, whose timing a simulation can't repeat. So there the caller blocks until that thread has
//! answered, and it is the simulated host that takes time, on the way there and on the way back.

#![expect(clippy::disallowed_types, reason = "this is the one place for sqlx's connection")]

use std::{fmt, io, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    executor::block_on,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use host::Simulated;
use parking_lot::Mutex;
use sqlx::{
    Any, AnyConnection, AssertSqlSafe, ConnectOptions, Connection, Either, Error, Execute,
    Executor, SqlStr,
    any::{AnyArguments, AnyConnectOptions, AnyQueryResult, AnyRow, AnyStatement, AnyTypeInfo},
};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::writer::Writer;

/// How long a writer waits for SQLite's lock.
pub const BUSY_TIMEOUT: Duration = Duration::from_secs(4);

/// SQLite's lock has no queue. By itself a waiter would soon try only ten times a second, and so miss
/// every moment for which a busy coordinator lets go.
pub const TRY_LOCK_EVERY: Duration = Duration::from_millis(2);

const SQLITE_BUSY: &str = "5";

/// How long a transaction may wait for its coordinator's next statement, as on PostgreSQL.
pub const IDLE_LIMIT: Duration = Duration::from_secs(2);

pub type Reply = Result<Either<AnyQueryResult, AnyRow>, Error>;

pub enum SqlConnection {
    Direct(AnyConnection),
    Writer(Box<Writer>),
    Simulated(SimulatedConnection),
}

impl SqlConnection {
    pub async fn open(options: AnyConnectOptions) -> Result<SqlConnection, Error> {
        let (mut db, busy_timeout) = match host::simulated() {
            None => (SqlConnection::Direct(options.connect().await?), BUSY_TIMEOUT),
            // Whoever has the lock can't run while this thread is blocked: `run` waits instead.
            Some(host) => {
                let db = Arc::new(Mutex::new(Some(block_on(options.connect())?)));
                let db = SimulatedConnection { host, db, is_writer: false, idle: None };
                (SqlConnection::Simulated(db), Duration::ZERO)
            }
        };
        if db.backend_name() == "SQLite" {
            db.execute(set_busy_timeout(busy_timeout)).await?;
        }
        Ok(db)
    }

    /// Has a simulated connection do as a [`Writer`] would.
    pub fn simulate_a_writer(&mut self) {
        if let SqlConnection::Simulated(db) = self {
            db.is_writer = true;
        }
    }

    pub async fn close(self) {
        match self {
            SqlConnection::Direct(db) => _ = db.close().await,
            SqlConnection::Writer(writer) => writer.close().await,
            SqlConnection::Simulated(_) => {}
        }
    }

    pub fn backend_name(&self) -> &str {
        match self {
            SqlConnection::Direct(db) => db.backend_name(),
            SqlConnection::Writer(_) | SqlConnection::Simulated(_) => "SQLite",
        }
    }
}

impl fmt::Debug for SqlConnection {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.backend_name())
    }
}

pub struct SimulatedConnection {
    host: Arc<dyn Simulated>,
    /// `None` once its transaction has been ended.
    db: Arc<Mutex<Option<AnyConnection>>>,
    is_writer: bool,
    /// Ends that, unless another statement comes first.
    idle: Option<AbortOnDropHandle<()>>,
}

impl SimulatedConnection {
    async fn run(&mut self, mut query: impl Execute<'_, Any>) -> Result<Vec<Reply>, Error> {
        let mut arguments: Option<AnyArguments> = query.take_arguments().map_err(Error::Encode)?;
        let (sql, began) = (query.sql(), Instant::now());
        self.host.ledger_delay().await?;
        let replies = loop {
            let replies: Vec<_> = match &mut *self.db.lock() {
                Some(db) => block_on(db.fetch_many((sql.clone(), arguments.take())).collect()),
                None => return Err(Error::Io(io::ErrorKind::BrokenPipe.into())),
            };
            if !takes_lock(&sql) || !must_wait(&replies, began) {
                break replies;
            }
            sleep(TRY_LOCK_EVERY).await;
        };
        self.idle = self.is_writer.then(|| self.roll_back_when_idle());
        self.host.ledger_delay().await?;
        Ok(replies)
    }

    #[allow(clippy::disallowed_methods, reason = "a writer doesn't freeze with its coordinator")]
    fn roll_back_when_idle(&self) -> AbortOnDropHandle<()> {
        let db = self.db.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            sleep(IDLE_LIMIT).await;
            close(db.lock().take_if(|db| block_on(db.execute("ROLLBACK")).is_ok()));
        }))
    }
}

fn set_busy_timeout(limit: Duration) -> AssertSqlSafe<String> {
    AssertSqlSafe(format!("PRAGMA busy_timeout = {}", limit.as_millis()))
}

/// Only `BEGIN IMMEDIATE` waits for SQLite's lock, and it has no arguments.
fn takes_lock(sql: &SqlStr) -> bool {
    sql.as_str().starts_with("BEGIN")
}

/// The timeout is restored in the same message, since a busy machine would keep the lock held for as
/// long as it takes to wake two threads.
async fn take_lock(db: &mut AnyConnection, begin: SqlStr) -> Result<Vec<Reply>, Error> {
    let [never_wait, wait] = [Duration::ZERO, BUSY_TIMEOUT].map(|it| set_busy_timeout(it).0);
    let (message, began) = (format!("{never_wait}; {}; {wait}", begin.as_str()), Instant::now());
    loop {
        // Each of the two pragmas gives a row, and then its end.
        let mut replies: Vec<_> = db.fetch_many(AssertSqlSafe(&*message)).collect().await;
        match replies.pop_if(|it| it.is_err()) {
            None => return Ok(replies.drain(2..replies.len() - 2).collect()),
            Some(busy) if must_wait(std::slice::from_ref(&busy), began) => {
                sleep(TRY_LOCK_EVERY).await
            }
            Some(failure) => {
                db.execute(AssertSqlSafe(wait)).await?;
                return Ok(vec![failure]);
            }
        }
    }
}

fn must_wait(replies: &[Reply], began: Instant) -> bool {
    is_busy(replies.first()) && began.elapsed() < BUSY_TIMEOUT
}

fn all_at_once<'e>(
    replies: impl Future<Output = Result<Vec<Reply>, Error>> + Send + 'e,
) -> BoxStream<'e, Reply> {
    let replies = replies.map(|it| it.unwrap_or_else(|lost| vec![Err(lost)]));
    replies.map(stream::iter).flatten_stream().boxed()
}

fn is_busy(reply: Option<&Reply>) -> bool {
    matches!(reply, Some(Err(Error::Database(error))) if error.code().as_deref() == Some(SQLITE_BUSY))
}

/// In a simulation the lock is let go now, and not whenever the driver's thread comes to it.
impl Drop for SimulatedConnection {
    fn drop(&mut self) {
        close(self.db.lock().take());
    }
}

fn close(db: Option<AnyConnection>) {
    db.and_then(|db| block_on(db.close()).ok());
}

impl<'c> Executor<'c> for &'c mut SqlConnection {
    type Database = Any;

    fn fetch_many<'e, 'q: 'e, E: 'q + Execute<'q, Any>>(self, mut query: E) -> BoxStream<'e, Reply>
    where
        'c: 'e,
    {
        match self {
            SqlConnection::Direct(db) => {
                if db.backend_name() != "SQLite" {
                    return db.fetch_many(query);
                }
                match (query.take_arguments(), query.sql()) {
                    (Ok(None), sql) if takes_lock(&sql) => all_at_once(take_lock(db, sql)),
                    (Ok(arguments), sql) => db.fetch_many((sql, arguments)),
                    (Err(why), _) => stream::iter([Err(Error::Encode(why))]).boxed(),
                }
            }
            SqlConnection::Writer(writer) => writer.fetch_many(query).boxed(),
            SqlConnection::Simulated(db) => all_at_once(db.run(query)),
        }
    }

    fn fetch_optional<'e, 'q: 'e, E: 'q + Execute<'q, Any>>(
        self,
        query: E,
    ) -> BoxFuture<'e, Result<Option<AnyRow>, Error>>
    where
        'c: 'e,
    {
        match self {
            SqlConnection::Direct(db) => db.fetch_optional(query),
            _ => self.fetch_all(query).map_ok(|rows| rows.into_iter().next()).boxed(),
        }
    }

    fn prepare_with<'e>(
        self,
        _: SqlStr,
        _: &'e [AnyTypeInfo],
    ) -> BoxFuture<'e, Result<AnyStatement, Error>>
    where
        'c: 'e,
    {
        unreachable!("the ledger prepares no statement by hand")
    }
}
