//! What becomes of a recovered blob once the record of edits has been replayed.

use protocol::{ContentId, edits::REBUILT};

use crate::{
    Owner, Result, Text, Txn,
    holds::{DELETED, is_referenced},
    sql::sql,
    statement_batch::parse,
};

impl Txn {
    /// Has each of these blobs referenced, in its grace, or gone. Gives those that go, with their sizes.
    pub(super) async fn settle(&mut self, blobs: &[ContentId]) -> Result<Vec<(ContentId, u64)>> {
        const STATE: &str = concat!(
            "SELECT size, CAST(CASE WHEN ",
            is_referenced!(),
            " THEN 1 ELSE 0 END AS BIGINT), (SELECT since_ms FROM deletions WHERE blob = $1)
             FROM blobs WHERE id = $1"
        );
        if blobs.is_empty() {
            return Ok(vec![]);
        }
        let states = self.db.exchange(blobs.iter().map(|id| sql!(STATE, id.0)).collect()).await?;
        let mut purged = vec![];
        for (&id, state) in blobs.iter().zip(states) {
            match parse::<(i64, i64, Option<i64>)>(&state)?.pop() {
                Some((_, 1, Some(_))) => self.end_grace(id),
                Some((size, 0, Some(DELETED))) => purged.push((id, size as u64)),
                // Nothing says that it was ever let go, so its hold may be in a row that no node has.
                Some((_, 0, None)) => self.add_hold(id, Text::new(REBUILT)?).await?,
                _ => {}
            }
        }
        self.drop_stripes_of_all(purged.iter().map(|&(id, _)| Owner::Blob(id)).collect()).await?;
        for &(id, size) in &purged {
            self.changes();
            self.db.write(sql!("DELETE FROM blobs WHERE id = $1", id.0));
            self.head.blobs -= 1;
            self.head.bytes -= size;
        }
        Ok(purged)
    }
}
