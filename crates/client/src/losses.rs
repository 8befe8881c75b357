//! Keeping a lost blob from passing for saved, in answers that the ledger alone could give. A tool
//! that syncs by them would skip a file that it could have saved.

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use protocol::{Blob, Cause, ContentId};

use crate::{Client, Error, Result, audit::Age, health::stripes_of};

/// For one page of a listing.
const LOOKUPS_AT_ONCE: usize = 8;

impl Client {
    /// Fails if the blob is known to be lost. One that doesn't exist is not.
    pub async fn check_not_lost(self: &Arc<Self>, id: ContentId) -> Result<()> {
        if self.lost_blobs(vec![id]).await?.is_empty() {
            return Ok(());
        }
        let why = "too few nodes have the blob's bytes; unless they come back, upload it again";
        Err(Error::unavailable(Cause::Nodes, why))
    }

    /// Whether a loss has been reported, or the fleet is beyond f, or a rebuild has given some up.
    pub fn may_have_losses(&self) -> Result<bool> {
        Ok(self.is_emergency()? || self.view()?.fleet.lost_blobs > 0)
    }

    /// Those of these blobs that can't be read. Nobody is asked unless there may be any.
    pub async fn lost_blobs(self: &Arc<Self>, ids: Vec<ContentId>) -> Result<BTreeSet<ContentId>> {
        if ids.is_empty() || !self.may_have_losses()? {
            return Ok(BTreeSet::new());
        }
        let lost = self.unreadable(ids).await?;
        // What was remembered of a blob is stale if it has been uploaded again.
        lost.iter().for_each(|&id| self.found.doubt(id));
        self.unreadable(lost.into_iter().collect()).await.map(BTreeSet::from_iter)
    }

    async fn unreadable(self: &Arc<Self>, ids: Vec<ContentId>) -> Result<Vec<ContentId>> {
        let find = |id| async move {
            match self.find(id).await {
                Err(Error::Denied(_)) => Ok(None),
                Err(Error::Unavailable(_, why)) if why == Blob::GIVEN_UP => {
                    Ok(Some(Arc::new(Blob { id, size: 0, stripes: vec![] })))
                }
                // An empty blob is read without the nodes.
                found => found.map(|blob| Some(blob).filter(|blob| blob.size > 0)),
            }
        };
        let found = stream::iter(ids).map(find).buffered(LOOKUPS_AT_ONCE);
        let found: Vec<Option<Arc<Blob>>> = found.try_collect().await?;
        let blobs = Vec::from_iter(found.into_iter().flatten());
        let stripes = Vec::from_iter(blobs.iter().flat_map(|blob| stripes_of(blob)));
        // It keeps its place until the nodes have answered, even if nobody waits for it.
        let (client, place) = (self.clone(), self.health_checks.take(1).await?);
        let check = async move { (client.lost_among(&stripes, Age::Stored).await, place).0 };
        let (_, lost) = host::spawn(check).await??;
        let is_lost = |blob: &&Arc<Blob>| {
            blob.stripes.is_empty()
                || blob.stripes.iter().any(|it| lost.stripes.contains(&it.stripe.id))
        };
        Ok(blobs.iter().filter(is_lost).map(|blob| blob.id).collect())
    }
}
