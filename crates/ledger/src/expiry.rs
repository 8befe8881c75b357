//! Finding what has expired: blobs and versions past their grace, abandoned uploads, silent sessions
//! and old answers.
//!
//! Each is a queue in an index, whose head is behind every entry that has died since the last
//! vacuum. So they are read without the lock. The transaction that deletes looks each one up again,
//! by its key.

use std::time::Duration;

use futures::FutureExt;
use protocol::{
    Code, ContentId, EventCursor, MultipartId, Session, Spared, Stripe, events::KEPT_FOR,
};
use sqlx::{AssertSqlSafe, raw_sql};

use crate::{
    Reader, Result, Txn, connection::SqlConnection, decode, dialect::Dialect,
    events::end_of_expired, idempotency_keys, retention::Keeping, sql::sql, statement_batch::parse,
};

/// One decision drops about this many stripes at most, since editors wait for its lock.
pub const STRIPES_AT_ONCE: usize = 4096;

/// An owner's own statements cost about as much as this many stripes.
const OVERHEAD: usize = 32;

/// Of each kind, those that expired first.
pub struct Expired {
    pub blobs: Vec<ContentId>,
    pub multiparts: Vec<MultipartId>,
    pub session: Option<Session>,
    /// When the oldest version or bucket that is past its grace was hidden.
    pub hidden_ms: Option<i64>,
    /// The oldest event, if it has expired.
    pub event: Option<EventCursor>,
    /// When the oldest answer or note that is no longer needed was made.
    pub answer_ms: Option<i64>,
    /// What has waited since before this time is as old as an abandoned upload.
    pub abandoned_before: Duration,
}

/// The first of these owners, each given with its number of stripes, that have up to so many
/// together. An owner can't be dropped in part, so the very first is taken whatever it has.
pub fn first_with<T>(stripes: usize, owners: impl IntoIterator<Item = (T, usize)>) -> Vec<T> {
    let (mut first, mut work) = (vec![], 0);
    for (owner, owned) in owners {
        work += OVERHEAD + owned;
        if work > stripes && !first.is_empty() {
            break;
        }
        first.push(owner);
    }
    first
}

impl Reader {
    /// As of this time on the ledger's clock. Each list has about so many stripes.
    pub async fn expired(
        &self,
        now: Duration,
        session_timeout: Duration,
        code: Code,
        stripes: usize,
    ) -> Result<Expired> {
        self.read(|db| expired(db, now, session_timeout, code, stripes).boxed()).await
    }
}

async fn expired(
    db: &mut SqlConnection,
    now: Duration,
    session_timeout: Duration,
    code: Code,
    stripes: usize,
) -> Result<Expired> {
    let keeping = Keeping::read(db).await?;
    let ms_ago = |ago| now.saturating_sub(ago).as_millis() as i64;
    // One round trip, since a far coordinator has time for few.
    let select = sql!(
        "SELECT * FROM (
             SELECT 0, blob, coalesce((SELECT size FROM blobs WHERE id = blob), 0) / $5 FROM deletions
             WHERE since_ms < $1 ORDER BY since_ms LIMIT $4
         ) AS past_grace UNION ALL SELECT * FROM (
             SELECT 1, id, stripes FROM multiparts WHERE touched_ms < $2 ORDER BY touched_ms LIMIT $4
         ) AS abandoned UNION ALL SELECT * FROM (
             SELECT 2, $6, id FROM sessions WHERE renewed_ms < $3 ORDER BY renewed_ms LIMIT 1
         ) AS silent UNION ALL SELECT * FROM (
             SELECT 3, $6, hidden_ms FROM versions WHERE hidden_ms < $1 ORDER BY hidden_ms LIMIT 1
         ) AS hidden UNION ALL SELECT * FROM (
             SELECT 3, $6, hidden_ms FROM deleted_buckets WHERE hidden_ms < $1 ORDER BY hidden_ms LIMIT 1
         ) AS deleted UNION ALL SELECT 4, id, at_ms FROM (
             SELECT id, at_ms FROM events WHERE id < $7 ORDER BY id LIMIT 1
         ) AS oldest WHERE at_ms < $8 UNION ALL SELECT * FROM (
             SELECT 5, $6, at_ms FROM idempotency_keys WHERE at_ms < $9 ORDER BY at_ms LIMIT 1
         ) AS answered UNION ALL SELECT * FROM (
             SELECT 5, $6, at_ms FROM calls WHERE at_ms < $9 ORDER BY at_ms LIMIT 1
         ) AS called",
        ms_ago(keeping.grace(now)),
        ms_ago(keeping.abandon_after(now)),
        ms_ago(session_timeout),
        stripes.div_ceil(OVERHEAD) as i64,
        Stripe::capacity(code) as i64,
        Vec::new(), end_of_expired().0, ms_ago(KEPT_FOR),
        ms_ago(idempotency_keys::KEPT_FOR),
    );
    let rows = raw_sql(AssertSqlSafe(select.spell(Dialect::of(db)))).fetch_all(db).await?;
    let (mut blobs, mut multiparts, mut session, mut hidden_ms) = (vec![], vec![], None, None);
    let (mut event, mut answer_ms) = (None, None);
    for (kind, id, number) in parse::<(i64, Vec<u8>, i64)>(&rows)? {
        match kind {
            0 => blobs.push((decode(&id)?, number as usize)),
            1 => multiparts.push((decode(&id)?, number as usize)),
            2 => session = Some(Session(number as u64)),
            4 => event = Some(decode(&id)?),
            5 => answer_ms = Some(number.min(answer_ms.unwrap_or(number))),
            _ => hidden_ms = Some(number.min(hidden_ms.unwrap_or(number))),
        }
    }
    let (blobs, multiparts) = (first_with(stripes, blobs), first_with(stripes, multiparts));
    let abandoned_before = now.saturating_sub(keeping.abandon_after(now));
    Ok(Expired { blobs, multiparts, session, hidden_ms, event, answer_ms, abandoned_before })
}

impl Txn {
    /// Lets the nodes delete the fragments that a rebuild has found, once they have waited as long as
    /// an abandoned upload does.
    pub async fn expire_fragments(&mut self) -> Result<()> {
        let waited = self.now().saturating_sub(self.fleet().spared_since);
        if waited > self.keeping().await?.abandon_after(self.now()) {
            self.fleet_mut().spared = Spared::default();
        }
        Ok(())
    }
}
