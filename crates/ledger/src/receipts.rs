//! The answers to recent edits, so that a repeat is answered and not carried out.

use std::time::Duration;

use protocol::Receipt;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Fact, Result, Txn, encode, sql::sql};

/// A gateway repeats an edit for some seconds. This leaves room for one that was frozen.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// At a time. With several times a second, that is more than the ledger can issue.
const FORGOTTEN: i64 = 2048;

impl Fact {
    pub fn answer_to(receipt: Receipt) -> Fact {
        Fact::keyed("receipts", sql!("SELECT answer, at_ms FROM receipts WHERE id = $1", receipt.0))
    }
}

impl Txn {
    pub async fn answer_to<T: DeserializeOwned>(&mut self, receipt: Receipt) -> Result<Option<T>> {
        self.value(Fact::answer_to(receipt)).await
    }

    pub fn note_answer(&mut self, receipt: Receipt, answer: &impl Serialize) {
        let (now, answer) = (self.ms_ago(Duration::ZERO), encode(answer));
        self.db
            .write_keys(sql!(
                "INSERT INTO receipts VALUES ($1, $2, $3)",
                receipt.0,
                now,
                &answer[..]
            ))
            .amend(&Fact::answer_to(receipt), |rows| rows.push((answer, now)));
    }

    pub fn forget_old_answers(&mut self) {
        // An answer that this transaction has already read may as well be given once more.
        _ = self.db.write_keys(sql!(
            "DELETE FROM receipts WHERE id IN
             (SELECT id FROM receipts WHERE at_ms < $1 ORDER BY at_ms LIMIT $2)",
            self.ms_ago(KEPT_FOR),
            FORGOTTEN,
        ));
    }
}
