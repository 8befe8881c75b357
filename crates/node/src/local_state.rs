//! What the ledger has told this node, and what the node has promised on top of that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use protocol::{
    CommitNumber, Cursor, Epoch, LiveSetPage, PageSize, Slice, StripeId, StripeSet, Volume,
    fleet::{NodeAssignments, Readiness},
    to_coordinator::HeartbeatResponse,
};
use tokio::time::Instant;

use crate::{
    Node,
    volume::{FollowedVolume, Lacking},
};

/// Lost stripes that a heartbeat names. `fsck` counts them all.
const LOST_NAMED: usize = 8;

#[derive(Default)]
pub struct LocalState {
    /// That of the last heartbeat response. No live set has anything newer.
    pub commit_number: CommitNumber,
    pub assignments: NodeAssignments,
    /// Those that the assignments name.
    pub volumes: BTreeMap<Volume, FollowedVolume>,
    /// The assignments and every live set are one snapshot of a ledger that has passed the rollback
    /// check. While they aren't, nothing may be deleted.
    is_trusted_snapshot: bool,
    /// When they were asked for. They are no older than that.
    pub asked: Option<Instant>,
    pub delete_after: Duration,
    pub page_size: PageSize,
    /// Stripes that were live, and that the ledger has neither kept nor remembers dropping.
    pub forgotten_stripes: u64,
    /// Stripes whose slivers have arrived and are waiting for the disk, once for each call.
    pub arriving: Vec<StripeId>,
    /// The latest epoch for which a gateway has asked for an acknowledgement. That can be ahead of
    /// the assignments, since uploads don't wait for nodes to hear of a switch.
    pub acknowledged: Epoch,
    /// Slices that are being deleted, for which nothing may be acknowledged.
    pub dropping: BTreeSet<Slice>,
}

impl LocalState {
    /// `pages` are those of the response, decoded.
    pub fn adopt(
        &mut self,
        response: HeartbeatResponse,
        pages: Vec<LiveSetPage<StripeSet>>,
        asked: Instant,
        lacking: Lacking,
    ) {
        let (volumes, epoch) = (response.assignments.volumes(), response.assignments.epoch);
        self.volumes.retain(|volume, _| volumes.contains(volume));
        for volume in volumes {
            let is_new = epoch != self.assignments.epoch || !self.volumes.contains_key(&volume);
            let followed = self.volumes.entry(volume);
            let followed = followed.or_insert_with(|| FollowedVolume::new(response.page_size));
            if is_new {
                let held = response.assignments.held.iter().filter(|slice| slice.volume == volume);
                followed.begin_epoch(held.copied().collect());
            }
        }
        for page @ LiveSetPage { volume, .. } in pages {
            let stripes = self.volumes.get_mut(&volume).map_or(0, |it| it.apply(page, lacking));
            if stripes > 0 {
                self.forgotten_stripes += stripes;
                tracing::error!(
                    volume = volume.0,
                    stripes,
                    "the ledger has forgotten certified stripes, so this node deletes nothing \
                     until it restarts; run `shardtide ledger rebuild`"
                );
            }
        }
        (self.commit_number, self.assignments) = (response.commit_number, response.assignments);
        self.is_trusted_snapshot = response.rollback_checked && self.volumes_loading() == 0;
        (self.asked, self.delete_after) = (Some(asked), response.delete_after);
        self.page_size = response.page_size;
    }

    pub fn cursors(&self) -> BTreeMap<Volume, Cursor> {
        self.volumes.iter().map(|(&volume, it)| (volume, it.live_set().cursor())).collect()
    }

    /// How many live sets the last response did not leave whole.
    pub fn volumes_loading(&self) -> usize {
        let whole = Cursor::Whole(self.commit_number);
        self.volumes.values().filter(|it| it.live_set().cursor() != whole).count()
    }

    /// For repair, whose findings are void after a switch.
    pub fn volume_in(&mut self, epoch: Epoch, volume: Volume) -> Option<&mut FollowedVolume> {
        self.volumes.get_mut(&volume).filter(|_| epoch == self.assignments.epoch)
    }

    /// A restored ledger's assignments may lack a slice that this node took writes for before it
    /// restarted. And before the first committee, or the first heartbeat response, there are none
    /// at all.
    pub fn may_delete(&self) -> bool {
        self.is_trusted_snapshot && self.forgotten_stripes == 0 && self.assignments.epoch > Epoch(0)
    }

    pub fn releases(&self, slice: Slice) -> bool {
        self.assignments.releases(slice, self.acknowledged)
    }

    /// Those of these stripes of a slice that the node no longer has to keep (rules 2 and 4).
    pub fn condemned(&self, slice: Slice, held: &StripeSet) -> StripeSet {
        match self.volumes.get(&slice.volume) {
            _ if self.releases(slice) => held.clone(),
            Some(volume) => volume.live_set().garbage(held),
            None => StripeSet::new(),
        }
    }

    pub fn arrived(&mut self, id: StripeId) {
        if let Some(place) = self.arriving.iter().position(|&arriving| arriving == id) {
            self.arriving.swap_remove(place);
        }
    }

    /// A slice may have come back while its slivers were being removed. What was counted of it
    /// meanwhile is then too much.
    pub fn end_dropping(&mut self) {
        for slice in std::mem::take(&mut self.dropping) {
            if self.assignments.held.binary_search(&slice).is_ok()
                && let Some(volume) = self.volumes.get_mut(&slice.volume)
            {
                volume.sweep_again();
            }
        }
    }

    /// Which slices are ready, going by the disk alone (rule 3), and how many slivers each of the
    /// others lacks. Until the node knows that of them all, its report names no epoch, and so
    /// counts neither for it nor against it.
    pub fn readiness(&self) -> (Readiness, Vec<u64>) {
        let epoch = self.assignments.epoch;
        let (mut readiness, mut slivers) = (Readiness { epoch, ..Readiness::default() }, vec![]);
        for volume in self.volumes.values() {
            let Some(gaps) = volume.gaps() else { return Default::default() };
            for (slice, count) in gaps.slivers() {
                let dropping = self.dropping.contains(&slice);
                if count > 0 || dropping {
                    readiness.unready.push(slice);
                    slivers.push(count);
                }
                if count > 0 && !dropping {
                    readiness.lost.extend(gaps.loss(slice));
                }
            }
        }
        (readiness, slivers)
    }

    pub fn behind(&self) -> Vec<Volume> {
        self.volumes.iter().filter(|(_, it)| it.is_behind()).map(|(&volume, _)| volume).collect()
    }

    pub fn some_lost(&self) -> Vec<StripeId> {
        let lost = self.volumes.iter().flat_map(|(&volume, followed)| {
            let numbers = followed.gaps().into_iter().flat_map(|gaps| gaps.lost());
            numbers.map(move |number| StripeId { volume, number })
        });
        lost.take(LOST_NAMED).collect()
    }
}

impl Node {
    /// The [`Lacking`] of this node's store.
    pub(crate) fn lacking(&self) -> impl Fn(Slice, &StripeSet) -> Vec<StripeSet> {
        |slice, of| self.axes().iter().map(|&axis| self.store.lacking(slice, axis, of)).collect()
    }
}
