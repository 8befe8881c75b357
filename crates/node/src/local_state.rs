//! What the ledger has told this node, and what the node has promised on top of that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use protocol::{
    Axis, CommitNumber, Epoch, LiveSet, Slice, StripeId, StripeSet, Volume,
    fleet::{NodeAssignments, Readiness},
    to_coordinator::HeartbeatResponse,
};
use store::Store;
use tokio::time::Instant;

use crate::Node;

#[derive(Default)]
pub struct LocalState {
    /// The assignments and the live sets are one snapshot of the ledger, as of this commit number.
    pub commit_number: CommitNumber,
    pub assignments: NodeAssignments,
    pub live_sets: BTreeMap<Volume, LiveSet>,
    /// The ledger that gave them has passed the rollback check. Until then, nothing may be deleted.
    rollback_checked: bool,
    /// When they were asked for. They are no older than that.
    pub asked: Option<Instant>,
    pub delete_after: Duration,
    /// Stripes that were live, and that the ledger has neither kept nor remembers dropping.
    pub forgotten_stripes: u64,
    /// What was live when this epoch was first seen, and still is. Readiness is measured against
    /// it, so no amount of uploading adds to what a change waits for.
    pub required: BTreeMap<Volume, StripeSet>,
    /// Newer stripes that should have arrived by now.
    pub missed: BTreeMap<Volume, StripeSet>,
    /// Stripes whose slivers have arrived and are waiting for the disk, once for each call.
    pub arriving: Vec<StripeId>,
    /// The latest epoch for which a gateway has asked for an acknowledgement. That can be ahead of
    /// the assignments, since uploads don't wait for nodes to hear of a switch.
    pub acknowledged: Epoch,
    /// Slices that are being deleted, for which nothing may be acknowledged.
    pub dropping: BTreeSet<Slice>,
}

impl LocalState {
    /// Returns whether a new epoch has begun.
    pub fn adopt(&mut self, response: HeartbeatResponse, asked: Instant) -> bool {
        let volumes = response.assignments.volumes();
        self.live_sets.retain(|volume, _| volumes.contains(volume));
        for volume in volumes {
            self.live_sets.entry(volume).or_default();
        }
        for (volume, delta) in &response.live_sets {
            let live_set = self.live_sets.entry(*volume).or_default();
            let stripes = live_set.apply(delta);
            if stripes > 0 {
                self.forgotten_stripes += stripes;
                tracing::error!(
                    volume = volume.0,
                    stripes,
                    "the ledger has forgotten certified stripes, so this node deletes nothing \
                     until it restarts; run `shardtide ledger rebuild`"
                );
            }
            if let Some(missing) = self.required.get_mut(volume) {
                *missing &= &live_set.live;
            }
        }
        let switched = response.assignments.epoch != self.assignments.epoch;
        if switched {
            self.required = self
                .live_sets
                .iter()
                .map(|(&volume, live_set)| (volume, live_set.live.clone()))
                .collect();
        }
        (self.commit_number, self.assignments, self.rollback_checked) =
            (response.commit_number, response.assignments, response.rollback_checked);
        (self.asked, self.delete_after) = (Some(asked), response.delete_after);
        switched
    }

    /// A restored ledger's assignments may lack a slice that this node took writes for before it
    /// restarted. And before the first committee, or the first heartbeat response, there are none
    /// at all.
    pub fn may_delete(&self) -> bool {
        self.rollback_checked && self.forgotten_stripes == 0 && self.assignments.epoch > Epoch(0)
    }

    pub fn releases(&self, slice: Slice) -> bool {
        self.assignments.releases(slice, self.acknowledged)
    }

    /// Those of these stripes of a slice that the node no longer has to keep (rules 2 and 4).
    pub fn condemned(&self, slice: Slice, held: &StripeSet) -> StripeSet {
        match self.live_sets.get(&slice.volume) {
            _ if self.releases(slice) => held.clone(),
            Some(live_set) => live_set.garbage(held),
            None => StripeSet::new(),
        }
    }

    pub fn arrived(&mut self, id: StripeId) {
        if let Some(place) = self.arriving.iter().position(|&arriving| arriving == id) {
            self.arriving.swap_remove(place);
        }
    }

    /// The live stripes of which some held slice lacks a sliver.
    pub fn lacking(&self, store: &Store, axes: &[Axis]) -> BTreeMap<Volume, StripeSet> {
        let mut lacking = BTreeMap::<_, StripeSet>::new();
        for &slice in &self.assignments.held {
            for &axis in axes {
                *lacking.entry(slice.volume).or_default() |=
                    store.lacking(slice, axis, &self.live_sets[&slice.volume].live);
            }
        }
        lacking
    }

    /// The stripes of a volume that no gateway is going to deliver any more.
    pub fn due(&self, volume: Volume) -> Option<StripeSet> {
        let (live, missing) = (&self.live_sets.get(&volume)?.live, self.required.get(&volume)?);
        let mut due =
            self.missed.get(&volume).map_or_else(StripeSet::new, |missed| missed & live) | missing;
        for id in self.arriving.iter().filter(|id| id.volume == volume) {
            due.remove(id.number);
        }
        Some(due)
    }
}

impl Node {
    /// Which slices are ready, going by the disk alone (rule 3), and how many slivers each of
    /// the others lacks.
    pub(crate) fn readiness(&self, state: &LocalState) -> (Readiness, Vec<u64>) {
        let epoch = state.assignments.epoch;
        let (mut readiness, mut slivers) = (Readiness { epoch, ..Readiness::default() }, vec![]);
        for &slice in &state.assignments.held {
            let missing = &state.required[&slice.volume];
            let (mut lacking, mut count) = (StripeSet::new(), 0);
            for &axis in self.axes() {
                let lacks = self.store.lacking(slice, axis, missing);
                let lacks = self.healing.findings.excuse(epoch, slice, lacks);
                count += lacks.len();
                lacking |= lacks;
            }
            let dropping = state.dropping.contains(&slice);
            if count > 0 || dropping {
                readiness.unready.push(slice);
                slivers.push(count);
            }
            if count > 0 && !dropping {
                readiness.lost.extend(self.healing.findings.loss(epoch, slice, &lacking));
            }
        }
        (readiness, slivers)
    }
}
