//! Keeping a blob until no gateway can still trust a lookup of it.
//!
//! A gateway trusts the lookup of a blob that has a hold or a name for [`FoundBlob::FRESH_FOR`], and
//! that of one in its grace not at all. So a blob may go once its grace has been in sight for that long.

use std::time::Duration;

use futures::FutureExt;
use protocol::{ContentId, to_coordinator::FoundBlob};
use sqlx::query_as;

use crate::{
    Owner, Prefetch, Reader, Result, Txn, blobs, connection::SqlConnection, statement_batch::Rows,
};

impl Reader {
    /// `None` also for one that a rebuild has given up.
    pub async fn found_blob(&self, id: ContentId) -> Result<Option<FoundBlob>> {
        self.read(move |db| found_blob(db, id).boxed()).await
    }
}

/// In the place of a blob's size, what marks the rows of its stripes, its grace and its takedown.
const STRIPES: i64 = -1;
const GRACE: i64 = -2;
const TAKEDOWN: i64 = -3;

/// Outside a transaction, where `None` proves nothing.
pub(crate) async fn found_blob(db: &mut SqlConnection, id: ContentId) -> Result<Option<FoundBlob>> {
    let select = query_as(
        "SELECT stripes, size FROM blobs WHERE id = $1
         UNION ALL SELECT body, -1 FROM extents WHERE owner = $2
         UNION ALL SELECT blob, -2 FROM deletions WHERE blob = $1
         UNION ALL SELECT blob, -3 FROM takedowns WHERE blob = $1",
    );
    let select = select.bind(id.0.to_vec()).bind(Owner::Blob(id).key());
    let (owned, others): (Rows, Rows) =
        select.fetch_all(&mut *db).await?.into_iter().partition(|it: &(_, _)| it.1 == STRIPES);
    let Some(row) = others.iter().find(|(_, size)| *size >= 0) else { return Ok(None) };
    let blob =
        Some(blobs::assemble(db, id, row, &owned).await?).filter(|it| !it.stripes.is_empty());
    let has = |mark| others.iter().any(|it| it.1 == mark);
    // One that a rebuild holds has no grace, and yet no lookup of it is to be trusted for long.
    let (is_taken_down, is_in_grace) = (has(TAKEDOWN), has(GRACE) || has(TAKEDOWN));
    Ok(blob.map(|blob| FoundBlob { is_taken_down, ..FoundBlob::new(blob, is_in_grace) }))
}

impl Txn {
    /// Those of these blobs whose grace began before this time of the ledger's.
    pub async fn in_grace_before(
        &mut self,
        blobs: Vec<ContentId>,
        time: Duration,
    ) -> Result<Vec<ContentId>> {
        let (ago, mut found) = (self.now().saturating_sub(time), vec![]);
        for id in blobs {
            found.extend(self.is_due(Prefetch::grace(id), ago).await?.then_some(id));
        }
        Ok(found)
    }
}
