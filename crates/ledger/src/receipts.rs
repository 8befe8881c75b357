//! The answers to recent edits, so that a repeat is answered and not carried out.

use std::time::Duration;

use protocol::Receipt;
use serde::{Serialize, de::DeserializeOwned};
use sqlx::{query, query_scalar};

use crate::{Result, Txn, decode, encode};

/// A gateway repeats an edit for some seconds. This leaves room for one that was frozen.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// At a time. With several times a second, that is more than the ledger can issue.
const FORGOTTEN: i64 = 2048;

impl Txn {
    pub async fn answer_to<T: DeserializeOwned>(&mut self, receipt: Receipt) -> Result<Option<T>> {
        let row: Option<Vec<u8>> = query_scalar("SELECT answer FROM receipts WHERE id = $1")
            .bind(receipt.0.to_vec())
            .fetch_optional(&mut self.db)
            .await?;
        row.as_deref().map(decode).transpose()
    }

    pub async fn note_answer(&mut self, receipt: Receipt, answer: &impl Serialize) -> Result<()> {
        query("INSERT INTO receipts VALUES ($1, $2, $3)")
            .bind(receipt.0.to_vec())
            .bind(self.ms_ago(Duration::ZERO))
            .bind(encode(answer))
            .execute(&mut self.db)
            .await?;
        Ok(())
    }

    pub async fn forget_old_answers(&mut self) -> Result<()> {
        query(
            "DELETE FROM receipts
             WHERE id IN (SELECT id FROM receipts WHERE at_ms < $1 ORDER BY at_ms LIMIT $2)",
        )
        .bind(self.ms_ago(KEPT_FOR))
        .bind(FORGOTTEN)
        .execute(&mut self.db)
        .await?;
        Ok(())
    }
}
