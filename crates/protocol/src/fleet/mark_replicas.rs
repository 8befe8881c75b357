//! Which nodes store the high-water mark, and so detect a restored ledger (rule 6).
//!
//! The holders of more than 2f shards store a blob's commit number as their high-water mark before
//! the blob has a certificate, and a new coordinator hears from the holders of all but 2f. So it
//! hears from one of them, however slowly they return.
//!
//! That count holds within one committee, and a backup from before a switch waits for the old one.
//! So the old one is asked too, until enough of its nodes have stored the switch's commit number.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::Fleet;
use crate::{CommitNumber, NodeId};

/// Mark replicas (nodes that store the high-water mark), with how many shards each counts for.
pub type ReplicaSet = BTreeMap<NodeId, usize>;

/// A committee that has been replaced, and may not know it yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outgoing {
    replica_set: ReplicaSet,
    switched: CommitNumber,
    switched_at: Duration,
    /// The replicas that have that commit number on their disks, or a later one.
    informed: BTreeSet<NodeId>,
}

fn shards_of(replica_set: &ReplicaSet, like: impl Fn(NodeId) -> bool) -> usize {
    replica_set.iter().filter(|(node, _)| like(**node)).map(|(_, shards)| shards).sum()
}

impl Fleet {
    /// Where a gateway replicates the high-water mark. It needs a quorum of every replica set.
    pub fn mark_replicas(&self) -> Vec<ReplicaSet> {
        let outgoing = self.outgoing.iter().map(|outgoing| outgoing.replica_set.clone());
        let replica_sets = Vec::from_iter(outgoing.chain([self.replica_set()]));
        // Those who are in them all will do alone, if there are enough with f to spare.
        let fewest = |node| {
            replica_sets.iter().map(|replica_set| replica_set.get(node).copied()).min().flatten()
        };
        let common =
            replica_sets[0].keys().filter_map(|node| Some((*node, fewest(node)?))).collect();
        match self.living(&common) >= self.mark_quorum() + self.code.tolerance() {
            true => vec![common],
            false => replica_sets,
        }
    }

    /// Whether each volume has all its shards, and every holder and mark replica is a member.
    pub fn is_well_formed(&self) -> bool {
        let holders = self.committee.iter().flatten().flat_map(|assignment| assignment.nodes());
        let outgoing = self.outgoing.iter().flat_map(|it| it.replica_set.keys().copied());
        self.committee.iter().all(|volume| volume.len() == self.code.shards())
            && holders.chain(outgoing).all(|node| node.index() < self.members.len())
    }

    /// The holders of the first volume, which every backup has.
    fn replica_set(&self) -> ReplicaSet {
        let mut replica_set = ReplicaSet::new();
        for assignment in self.committee.first().into_iter().flatten() {
            *replica_set.entry(assignment.holder).or_default() += 1;
        }
        replica_set
    }

    fn living(&self, replica_set: &ReplicaSet) -> usize {
        shards_of(replica_set, |node| !self.member(node).is_dead())
    }

    /// How many shards' holders must store a high-water mark.
    pub fn mark_quorum(&self) -> usize {
        2 * self.code.tolerance() + 1
    }

    /// Keeps the committee on as mark replicas, since the transaction with this commit number
    /// replaces it.
    pub fn retain_mark_replicas(&mut self, switched: CommitNumber, now: Duration) {
        let (replica_set, informed) = (self.replica_set(), BTreeSet::new());
        self.outgoing.push(Outgoing { replica_set, switched, switched_at: now, informed });
        self.dismiss_mark_replicas(now);
    }

    /// Records the high-water mark that each of these nodes has on its disk.
    pub fn note_marks(&mut self, commit_numbers: &BTreeMap<NodeId, CommitNumber>) {
        for Outgoing { replica_set, switched, informed, .. } in &mut self.outgoing {
            let knows = |node: &&NodeId| {
                commit_numbers.get(node).is_some_and(|commit_number| commit_number >= switched)
            };
            informed.extend(replica_set.keys().filter(knows));
        }
    }

    /// The old holders that a change is waiting to hear from.
    pub fn uninformed(&self) -> BTreeSet<NodeId> {
        let each = self.outgoing.iter().flat_map(|Outgoing { replica_set, informed, .. }| {
            replica_set.keys().filter(|node| !informed.contains(node))
        });
        each.copied().collect()
    }

    /// Drops each old committee once it would detect a backup from its own epoch. One that can't
    /// has lost far more than f shards, and uploads must not wait for it.
    pub(super) fn dismiss_mark_replicas(&mut self, now: Duration) {
        let (needed, mut outgoing) = (self.mark_quorum(), std::mem::take(&mut self.outgoing));
        outgoing.retain(|Outgoing { replica_set, switched_at, informed, .. }| {
            shards_of(replica_set, |node| informed.contains(&node)) < needed
                && self.living(replica_set) >= needed
                && now.saturating_sub(*switched_at) <= self.settings.dead_after
        });
        self.outgoing = outgoing;
    }

    /// Whether a new coordinator has heard enough. With fewer than n − 2f shards nothing could be
    /// read or healed in any case. Of the live nodes' shards it waits for all but f, which allows
    /// for mark replicas that have lost their disks.
    pub fn enough_marks_heard(&self, heard: impl Fn(NodeId) -> bool) -> bool {
        let replica_set = self.replica_set();
        let awaited = shards_of(&replica_set, |node| !heard(node) && !self.member(node).is_dead());
        shards_of(&replica_set, heard) + self.mark_quorum() > self.code.shards()
            && awaited <= self.code.tolerance()
    }
}
