//! The answers to recent edits, by idempotency key, so that a retry is answered and not applied
//! again. The same table has the [notes](Note) that keep edits in order, whose IDs are longer.

use std::time::Duration;

use protocol::{IdempotencyKey, catalog::Note};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Prefetch, Result, Txn, encode, sql::sql};

/// A gateway retries an edit for some seconds. A copy that comes later than this is refused.
pub(crate) const KEPT_FOR: Duration = Duration::from_secs(3600);

/// How many are deleted at a time. At several times a second, that is more than the ledger can
/// issue.
const FORGOTTEN: i64 = 4096;

impl Prefetch {
    pub fn answer_to(idempotency_key: IdempotencyKey) -> Prefetch {
        Prefetch::remembered(&idempotency_key.0)
    }

    pub fn note(note: Note) -> Prefetch {
        Prefetch::remembered(&note.0)
    }

    fn remembered(id: &[u8]) -> Prefetch {
        Prefetch::keyed(
            "idempotency_keys",
            sql!("SELECT answer, at_ms FROM idempotency_keys WHERE id = $1", id),
        )
    }
}

impl Txn {
    pub async fn answer_to<T: DeserializeOwned>(
        &mut self,
        idempotency_key: IdempotencyKey,
    ) -> Result<Option<T>> {
        self.value(Prefetch::answer_to(idempotency_key)).await
    }

    /// Whether an answer that was given for this key may have been forgotten. A rebuild forgets
    /// all of them, and sets the clock back.
    pub fn may_have_forgotten(&self, idempotency_key: IdempotencyKey) -> bool {
        self.had_forgotten(idempotency_key, Duration::ZERO)
    }

    /// The same, so long ago.
    pub fn had_forgotten(&self, idempotency_key: IdempotencyKey, ago: Duration) -> bool {
        idempotency_key.issued() + KEPT_FOR < self.now().saturating_sub(ago)
            || !idempotency_key.is_from(&self.fleet().history)
    }

    pub fn note_answer(&mut self, idempotency_key: IdempotencyKey, answer: &impl Serialize) {
        // A key from before a restore may be ahead of the clock, and is kept until it is too old.
        self.remember(&idempotency_key.0, self.now().max(idempotency_key.issued()), answer);
    }

    pub async fn noted<T: DeserializeOwned>(&mut self, note: Note) -> Result<Option<T>> {
        self.value(Prefetch::note(note)).await
    }

    /// Whether it was last made after this time of the ledger's.
    pub async fn was_noted_after(&mut self, note: Note, time: Duration) -> Result<bool> {
        Ok(self.noted_at(note).await? > Some(time))
    }

    pub async fn noted_at(&mut self, note: Note) -> Result<Option<Duration>> {
        let rows = self.db.read(Prefetch::note(note)).await?;
        Ok(rows.first().map(|&(_, ms)| Duration::from_millis(ms as u64)))
    }

    /// It is kept for as long as an answer is.
    pub fn note(&mut self, note: Note, value: &impl Serialize) {
        self.note_for(Duration::ZERO, note, value);
    }

    pub fn note_for(&mut self, longer: Duration, note: Note, value: &impl Serialize) {
        self.remember(&note.0, self.now() + longer, value);
    }

    fn remember(&mut self, id: &[u8], from: Duration, value: &impl Serialize) {
        let row = (encode(value), from.as_millis() as i64);
        let upsert = sql!(
            "INSERT INTO idempotency_keys VALUES ($1, $2, $3)
             ON CONFLICT (id) DO UPDATE SET at_ms = excluded.at_ms, answer = excluded.answer",
            id,
            row.1,
            &row.0[..]
        );
        self.db.overwrite_row(1, upsert).amend(&Prefetch::remembered(id), |rows| *rows = vec![row]);
    }

    /// It begins at the [oldest](crate::Expired::answer_ms), past the index's dead entries.
    pub fn forget_old_answers(&mut self, oldest_ms: i64) {
        // An answer that this transaction has already read may as well be given once more.
        for delete in [
            "DELETE FROM idempotency_keys WHERE id IN
             (SELECT id FROM idempotency_keys WHERE at_ms >= $1 AND at_ms < $2 ORDER BY at_ms LIMIT $3)",
            "DELETE FROM calls WHERE id IN
             (SELECT id FROM calls WHERE at_ms >= $1 AND at_ms < $2 ORDER BY at_ms LIMIT $3)",
        ] {
            _ = self.db.write_keys(sql!(delete, oldest_ms, self.ms_ago(KEPT_FOR), FORGOTTEN));
        }
    }
}
