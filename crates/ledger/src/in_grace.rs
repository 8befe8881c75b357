//! Keeping a blob until no gateway can still trust a lookup of it.
//!
//! A gateway trusts the lookup of a blob that has a hold or a name for [`FoundBlob::FRESH_FOR`], and
//! that of one in its grace not at all. So a blob may go once its grace has been in sight for that long.

use std::time::Duration;

use futures::FutureExt;
use protocol::{ContentId, to_coordinator::FoundBlob};
use sqlx::query_as;

use crate::{Prefetch, Reader, Result, Txn, blobs, connection::SqlConnection};

impl Reader {
    /// `None` also for one that a rebuild has given up.
    pub async fn found_blob(&self, id: ContentId) -> Result<Option<FoundBlob>> {
        self.read(move |db| found_blob(db, id).boxed()).await
    }
}

pub(crate) async fn found_blob(db: &mut SqlConnection, id: ContentId) -> Result<Option<FoundBlob>> {
    let Some(blob) = blobs::find(db, id).await?.filter(|it| !it.stripes.is_empty()) else {
        return Ok(None);
    };
    let select = query_as(
        "SELECT takedowns.blob FROM deletions
         LEFT JOIN takedowns ON takedowns.blob = deletions.blob WHERE deletions.blob = $1",
    );
    let row: Option<(Option<Vec<u8>>,)> = select.bind(id.0.to_vec()).fetch_optional(db).await?;
    let is_taken_down = matches!(row, Some((Some(_),)));
    Ok(Some(FoundBlob { is_taken_down, ..FoundBlob::new(blob, row.is_some()) }))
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
