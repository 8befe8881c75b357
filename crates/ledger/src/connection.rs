//! A connection to the database.
//!
//! On a real machine it is sqlx's. SQLite's driver works on a thread of its own, whose timing a
//! simulation can't repeat. So there the caller blocks until that thread has answered, and it is
//! the simulated host that takes time, on the way there and on the way back.

#![expect(clippy::disallowed_types, reason = "this is the one place for sqlx's connection")]

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    executor::block_on,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use host::Simulated;
use sqlx::{
    Any, AnyConnection, ConnectOptions, Connection, Either, Error, Execute, Executor, SqlStr,
    any::{AnyArguments, AnyConnectOptions, AnyQueryResult, AnyRow, AnyStatement, AnyTypeInfo},
};
use tokio::time::{Instant, sleep};

/// How long a writer waits for SQLite's lock.
const BUSY_TIMEOUT: Duration = Duration::from_secs(4);
const SQLITE_BUSY: &str = "5";

type Reply = Result<Either<AnyQueryResult, AnyRow>, Error>;

#[derive(Debug)]
pub struct SqlConnection(Option<AnyConnection>);

impl SqlConnection {
    pub async fn open(options: AnyConnectOptions) -> Result<SqlConnection, Error> {
        let (db, busy_timeout) = match host::simulated() {
            None => (options.connect().await?, BUSY_TIMEOUT),
            // Whoever has the lock can't run while this thread is blocked: `simulate` waits instead.
            Some(_) => (block_on(options.connect())?, Duration::ZERO),
        };
        let mut db = SqlConnection(Some(db));
        if db.backend_name() == "SQLite" {
            let pragma = format!("PRAGMA busy_timeout = {}", busy_timeout.as_millis());
            db.execute(sqlx::AssertSqlSafe(pragma)).await?;
        }
        Ok(db)
    }

    pub fn backend_name(&self) -> &str {
        self.0.as_ref().expect("only dropping takes it").backend_name()
    }

    fn inner(&mut self) -> &mut AnyConnection {
        self.0.as_mut().expect("only dropping takes it")
    }

    async fn simulate(
        &mut self,
        host: Arc<dyn Simulated>,
        mut query: impl Execute<'_, Any>,
    ) -> Result<Vec<Reply>, Error> {
        let mut arguments: Option<AnyArguments> = query.take_arguments().map_err(Error::Encode)?;
        let (sql, began) = (query.sql(), Instant::now());
        host.ledger_delay().await?;
        let replies = loop {
            let replies = self.inner().fetch_many((sql.clone(), arguments.take()));
            let replies: Vec<_> = block_on(replies.collect());
            // Only `BEGIN IMMEDIATE` waits for the lock, and it has no arguments.
            let must_wait = sql.as_str().starts_with("BEGIN") && is_busy(replies.first());
            if !must_wait || began.elapsed() >= BUSY_TIMEOUT {
                break replies;
            }
            sleep(began.elapsed().clamp(Duration::from_millis(1), BUSY_TIMEOUT / 40)).await;
        };
        host.ledger_delay().await?;
        Ok(replies)
    }
}

fn is_busy(reply: Option<&Reply>) -> bool {
    matches!(reply, Some(Err(Error::Database(error))) if error.code().as_deref() == Some(SQLITE_BUSY))
}

/// In a simulation the lock is let go now, and not whenever the driver's thread comes to it.
impl Drop for SqlConnection {
    fn drop(&mut self) {
        if let Some(db) = self.0.take().filter(|_| host::simulated().is_some()) {
            block_on(db.close()).ok();
        }
    }
}

impl<'c> Executor<'c> for &'c mut SqlConnection {
    type Database = Any;

    fn fetch_many<'e, 'q: 'e, E: 'q + Execute<'q, Any>>(self, query: E) -> BoxStream<'e, Reply>
    where
        'c: 'e,
    {
        let Some(host) = host::simulated() else { return self.inner().fetch_many(query) };
        let replies = self.simulate(host, query);
        let replies = replies.map(|replies| replies.unwrap_or_else(|lost| vec![Err(lost)]));
        replies.map(stream::iter).flatten_stream().boxed()
    }

    fn fetch_optional<'e, 'q: 'e, E: 'q + Execute<'q, Any>>(
        self,
        query: E,
    ) -> BoxFuture<'e, Result<Option<AnyRow>, Error>>
    where
        'c: 'e,
    {
        if host::simulated().is_none() {
            return self.inner().fetch_optional(query);
        }
        let mut rows = self.fetch(query);
        async move { rows.try_next().await }.boxed()
    }

    fn prepare_with<'e>(
        self,
        sql: SqlStr,
        types: &'e [AnyTypeInfo],
    ) -> BoxFuture<'e, Result<AnyStatement, Error>>
    where
        'c: 'e,
    {
        self.inner().prepare_with(sql, types)
    }
}
