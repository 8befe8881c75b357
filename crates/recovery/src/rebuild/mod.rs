//! The state of a [scan](crate::recover), and the order of its stages.

mod assemble;
mod finish;
mod open;
mod stripes;

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result};
use client::Client;
use ledger::{DroppedTokens, Remains};
use protocol::{CertifiedStripe, Lease, Root, fleet::Fleet};

use crate::{
    BLOCKS_SKIPPED, Consent, Status, claims,
    fleet::NewFleet,
    nodes::Nodes,
    progress::{Progress, Stage},
    scan::Scanner,
};

/// Beyond f the highest block may be on no list. But the marks show the epoch, which every rebuild raises
/// by a hundred, and no volume uses so many blocks in each.
const BLOCKS_AN_EPOCH: u32 = 1 << 14;

/// A page of one volume waits for the slowest of its disks, so several are scanned side by side.
const VOLUMES_AT_ONCE: usize = 8;

/// A page of these may be gigabytes to send, and one that is interrupted is sent again.
const MENDED_A_PAGE: usize = 128;

pub struct Rebuild {
    remains: Remains,
    nodes: Nodes,
    client: Arc<Client>,
    fleet: NewFleet,
    dropped: Option<DroppedTokens>,
    has_taken_over: bool,
    /// The roots of stripes that several blobs need, and of which no copy could be made.
    uncopied: BTreeSet<Root>,
    pub progress: Progress,
    /// About how many stripes a page has.
    page: usize,
    consent: Consent,
    resumed: bool,
}

impl Rebuild {
    pub fn status(&self) -> Status {
        let Progress { done, stripes, manifests, fragments, blobs, flawed, .. } = self.progress;
        let (stage, doing, total) = match self.progress.stage {
            Stage::Scanning(_) => (1, "listing the nodes' stripes", self.nodes.stripes()),
            Stage::Indexing => (2, "indexing them", 0),
            Stage::Renumbering(_) => (3, "parting stripes that have one number", flawed),
            Stage::NotingClaims(_) => (3, "reading the edits since the backup", 0),
            Stage::CheckingClaims(_) | Stage::Deciding => (3, "looking for every blob", manifests),
            Stage::Clearing => (3, "clearing the ledger", 0),
            Stage::Mending(_) => (4, "mending weak stripes", flawed),
            Stage::Assembling(_) => (4, "putting blobs together", manifests),
            Stage::KeepingSpares(_) => (5, "keeping the other stripes", stripes + fragments),
            Stage::Replaying(_) => (6, "replaying the edits since the backup", 0),
            Stage::Pruning(_) => (6, "forgetting deleted blobs", blobs),
            Stage::Finishing => (7, "finishing", 0),
        };
        Status { stage, doing, done, total }
    }

    /// Does one page, and gives the progress that was saved with it.
    pub async fn step(&mut self) -> Result<Progress> {
        let stage = self.progress.stage.clone();
        if stage.replaces() {
            self.take_over().await?;
        }
        match stage {
            Stage::Scanning(places) => self.scan(places).await.context("run it again to go on"),
            Stage::Indexing => {
                let renumbering = self.progress.has_rivals.then_some(Stage::Renumbering(None));
                let next = renumbering.unwrap_or(Stage::NotingClaims(None));
                let progress = self.progress.advanced(0, None, next);
                self.remains.index_roots(&progress).await?;
                Ok(progress)
            }
            Stage::Renumbering(after) => self.renumber(after).await,
            Stage::NotingClaims(after) => {
                claims::note(&mut self.remains, &self.progress, after).await
            }
            Stage::CheckingClaims(after) => {
                claims::check(&mut self.remains, &self.progress, after, self.page, &self.consent)
                    .await
            }
            Stage::Deciding => self.decide().await,
            Stage::Clearing => self.clear().await,
            Stage::Mending(after) => self.mend(after).await,
            Stage::Assembling(after) => self.assemble(after).await,
            Stage::KeepingSpares(after) => self.keep_spares(after).await,
            Stage::Replaying(after) => self.replay(after).await,
            Stage::Pruning(after) => self.prune(after).await,
            Stage::Finishing => Ok(self.progress.clone()),
        }
    }

    async fn take_over(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.has_taken_over, true) {
            let fleet = self.fleet.switched(|_| false, 0, self.remains.now);
            self.remains.take_over(fleet, self.fleet.commit_number, &self.progress).await?;
        }
        Ok(())
    }

    /// No gateway has had this block, nor any above it.
    fn unused_block(&self) -> u32 {
        let Progress { last_block, is_beyond_f, high_water_mark, .. } = self.progress;
        let epochs = high_water_mark.epoch.0.saturating_add(Fleet::EPOCHS_SKIPPED);
        let unseen = epochs.saturating_mul(BLOCKS_AN_EPOCH).min(Lease::LAST_BLOCK / 2);
        // Another rebuild may have gone on with only the other nodes, from the same epoch.
        let lot = self.progress.nodes.first().map_or(0, |&it| it as u32);
        let unseen = unseen + lot % (Fleet::EPOCHS_SKIPPED / 2 * BLOCKS_AN_EPOCH);
        let seen = last_block.max(self.remains.last_block);
        if is_beyond_f { seen.max(unseen) } else { seen }.saturating_add(BLOCKS_SKIPPED)
    }

    async fn clear(&mut self) -> Result<Progress> {
        let mut progress = self.progress.advanced(0, None, Stage::Mending(None));
        progress.cleared = self.remains.commit_number;
        self.remains.clear(self.unused_block(), &progress).await?;
        Ok(progress)
    }

    fn scanner(&self) -> Scanner<'_> {
        let (nodes, progress, given_up) = (&self.nodes, &self.progress, &self.consent.volumes);
        Scanner { nodes, progress, given_up, client: self.client.clone(), page: self.page }
    }

    /// For stripes that mending has failed on. Fails if a node has, so that the page isn't saved.
    fn check_nodes_of(&self, failed: Vec<CertifiedStripe>) -> impl Future<Output = Result<()>> {
        let scanner = self.scanner();
        async move { scanner.unreadable(failed).await.map(drop) }
    }

    /// This rebuild, or an earlier one, has gone without something. So what it can't read may be needed.
    fn may_lack_a_blob(&self) -> bool {
        !self.progress.lacks_nothing()
            || !self.consent.volumes.is_empty()
            || self.progress.has_lost_tokens
            || self.fleet.spares_all()
    }
}
