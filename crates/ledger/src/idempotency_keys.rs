//! The answers to recent edits, by idempotency key, so that a retry is answered and not applied
//! again.

use std::time::Duration;

use protocol::IdempotencyKey;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Prefetch, Result, Txn, encode, sql::sql};

/// A gateway retries an edit for some seconds. A copy that comes later than this is refused.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// How many are deleted at a time. At several times a second, that is more than the ledger can
/// issue.
const FORGOTTEN: i64 = 2048;

impl Prefetch {
    pub fn answer_to(idempotency_key: IdempotencyKey) -> Prefetch {
        Prefetch::keyed(
            "idempotency_keys",
            sql!("SELECT answer, at_ms FROM idempotency_keys WHERE id = $1", idempotency_key.0),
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
        idempotency_key.issued() + KEPT_FOR < self.now()
            || !idempotency_key.is_from(&self.fleet().history)
    }

    pub fn note_answer(&mut self, idempotency_key: IdempotencyKey, answer: &impl Serialize) {
        // A key from before a restore may be ahead of the clock, and is kept until it is too old.
        let now = self.now().max(idempotency_key.issued()).as_millis() as i64;
        let answer = encode(answer);
        self.db
            .write_row(sql!(
                "INSERT INTO idempotency_keys VALUES ($1, $2, $3)",
                idempotency_key.0,
                now,
                &answer[..]
            ))
            .amend(&Prefetch::answer_to(idempotency_key), |rows| rows.push((answer, now)));
    }

    pub fn forget_old_answers(&mut self) {
        // An answer that this transaction has already read may as well be given once more.
        _ = self.db.write_keys(sql!(
            "DELETE FROM idempotency_keys WHERE id IN
             (SELECT id FROM idempotency_keys WHERE at_ms < $1 ORDER BY at_ms LIMIT $2)",
            self.ms_ago(KEPT_FOR),
            FORGOTTEN,
        ));
    }
}
