//! The ledger's side of choosing [one history](protocol::chain).

use std::collections::BTreeSet;

use protocol::{
    TokenHash,
    edits::{Outcome, Row, RowId},
};
use serde::Serialize;
use sqlx::query_scalar;

use super::Remains;
use crate::{Result, decode, sql::sql};

impl Remains {
    /// The last few of the ledger's own rows before this ID, newest first.
    pub async fn edits_before(&mut self, before: RowId) -> Result<Vec<Row>> {
        let select = query_scalar("SELECT body FROM edits WHERE id < $1 ORDER BY id DESC LIMIT 64");
        let rows: Vec<Vec<u8>> = select.bind(before.0.to_vec()).fetch_all(self.db()).await?;
        rows.iter().map(|body| decode(body)).collect()
    }

    /// Forgets these of the rows that have been collected.
    pub async fn forget_edits(
        &mut self,
        rows: &BTreeSet<RowId>,
        progress: &impl Serialize,
    ) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        for row in rows {
            db.write(sql!("DELETE FROM found_edits WHERE id = $1", row.0));
            db.send_if_long().await?;
        }
        self.commit_collected(db, progress).await
    }

    /// Adds the [tips](Row::tips) to the record, once the replay is over.
    ///
    /// Any copy of the ledger may confirm the revocation of a token, a link or a person. So those of
    /// dead rows are made again, in rows that live. That of a revision goes with its edit.
    pub async fn record_chain(
        &mut self,
        tips: &[RowId],
        revoked: &BTreeSet<TokenHash>,
        progress: &impl Serialize,
    ) -> Result<()> {
        let mut txn = self.begin().await?;
        for tokens in txn.access_mut().take_in_dead_revocations(revoked).chunks(256) {
            let previous = txn.newest_edit().await?.unwrap_or_default();
            txn.add_row(previous, tokens.iter().map(|&token| Outcome::Revoked { token }).collect())
                .await?;
        }
        if !tips.is_empty() {
            txn.record_tips(tips).await?;
        }
        self.commit(txn, progress).await
    }
}
