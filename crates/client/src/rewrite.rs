//! Rewriting [plain blobs](protocol::plain) in the background, one at a time.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use protocol::{
    Blob, Cause, ContentId, Lease, SavedBlob,
    catalog::Duplicate,
    fleet::Fleet,
    plain::{PlainBlobs, ReplacePlain, TakePlainBlobs},
    to_coordinator::Lookup,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Client, Error, Result, audit::Age, health::Silent};

const ASK_EVERY: Duration = Duration::from_secs(1);

/// The old copies stay for `delete-after`, and editors are to be the last who get room.
const MOST_FILL: f64 = Fleet::REFUSE_UPLOADS_AT - 0.05;

impl Client {
    pub async fn keep_rewriting(self: &Arc<Self>) {
        let mut gives_back = None;
        loop {
            self.until_may_rewrite().await;
            let take = TakePlainBlobs { session: self.session.id(), gives_back };
            // Every request says what is wrong with the ledger.
            let Ok(taken) = self.call(&take).await else {
                sleep(ASK_EVERY).await;
                continue;
            };
            gives_back = taken.as_ref().map(|it| it.lease);
            let Some(PlainBlobs { lease, blobs, gateways }) = taken else {
                sleep(ASK_EVERY).await;
                continue;
            };
            for id in blobs {
                self.until_may_rewrite().await;
                if let Err(why) = self.rewrite(id, lease, gateways).await {
                    tracing::warn!("blob {id} stays plain for now: {why}");
                    sleep(ASK_EVERY).await;
                }
            }
        }
    }

    async fn until_may_rewrite(&self) {
        while !self.view().is_ok_and(|it| self.may_rewrite(&it.fleet)) {
            sleep(ASK_EVERY).await;
        }
    }

    fn may_rewrite(&self, fleet: &Fleet) -> bool {
        !fleet.is_all_encrypted && fleet.may_rewrite() && self.session.check_room(MOST_FILL).is_ok()
    }

    async fn rewrite(self: &Arc<Self>, id: ContentId, lease: Lease, gateways: u32) -> Result<()> {
        // One in its grace is about to go.
        let found = self.call(&Lookup(id)).await?.filter(|it| !it.is_in_grace).map(Blob::from);
        let is_ours = |it: &Blob| it.last_plain_stripe().map(Lease::of) == Some(lease);
        let Some(blob) = found.filter(is_ours).map(Arc::new) else { return Ok(()) };
        if let Duplicate::Lost(_) = self.examine(id).await? {
            return Err(Error::unavailable(Cause::Nodes, "too few nodes have its bytes"));
        }

        let mut fleet = self.view()?.fleet;
        let slivers =
            blob.stripes.iter().map(|it| it.stripe.layout(fleet.code).stored_len() as f64);
        let per_byte = slivers.sum::<f64>() / blob.size.max(1) as f64 * f64::from(gateways.max(1));
        let (mut rate, mut due) = (fleet.rewrite_rate(), Instant::now());
        let mut upload = self.upload_of(Some(blob.size)).await?;
        let mut download = self.download(blob.clone(), 0..blob.size);
        while let Some(bytes) = upload.wait_for(download.try_next()).await?? {
            let newest = self.view()?.fleet;
            if !Arc::ptr_eq(&fleet, &newest) {
                if !self.may_rewrite(&newest) {
                    return Err(Error::unavailable(Cause::Other, "the rewrite has had to stop"));
                }
                (rate, fleet) = (newest.rewrite_rate(), newest);
            }
            // It makes up for no more than a moment that it has lost.
            due = due.max(Instant::now().checked_sub(ASK_EVERY).unwrap_or(due));
            due += Duration::from_secs_f64(bytes.len() as f64 * per_byte / rate);
            upload.wait_for(sleep_until(due)).await?;
            upload.write(bytes).await?;
        }

        let (claim, saving) = upload.save_whole(id).await?;
        let stripes = saving.certified().await?.ids();
        if !self.unsafe_among(&stripes, Age::Fresh, Silent::HasNothing).await?.is_empty() {
            return Err(Error::unavailable(Cause::Nodes, "its new copy is on too few shards"));
        }
        self.check_no_edit_is_lost().await?;
        let read = SavedBlob::new(&blob, false);
        if self.call(&ReplacePlain { read, upload: claim.id, stripes }).await? {
            self.confirm_every_edit().await?;
            if self.found.has(id) {
                self.look_again(id).await?;
            }
        }
        Ok(())
    }

    /// Says no if it can't tell.
    pub async fn is_encrypted(self: &Arc<Self>, id: ContentId) -> bool {
        match self.view() {
            Ok(view) if view.fleet.is_all_encrypted => true,
            Ok(view) if view.fleet.version >= protocol::ClusterVersion::V13 => {
                let found = tokio::time::timeout(crate::SILENT_AFTER, self.find(id)).await;
                matches!(found, Ok(Ok(blob)) if blob.is_encrypted())
            }
            _ => false,
        }
    }
}
