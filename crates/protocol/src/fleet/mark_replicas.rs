//! Which nodes store the high-water mark, and so detect a restored ledger (rule 6).
//!
//! The holders of more than 2f shards store a blob's commit number as their high-water mark before
//! the blob has a certificate, and it takes the holders of all but 2f to vouch for a ledger. So
//! one of them is heard, however slowly they return.
//!
//! That count holds within one committee, and a backup from before a switch waits for the old one.
//! So the old one is asked too, until enough of its nodes have stored the switch's commit number.

mod group;
mod widen;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

pub use self::group::ReadLeases;
use super::{Assignment, Contents, Fleet};
use crate::{CommitNumber, NodeId, read_leases::PROMISE_LASTS};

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
    /// Only release 0.2.0 set it, for a set that has to be [widened](Fleet::widen_narrow_sets).
    #[serde(default)]
    is_essential: bool,
    /// Those of the informed whose [promises](crate::read_leases) from before then may be running.
    #[serde(default)]
    bound: BTreeSet<NodeId>,
}

impl Outgoing {
    /// Whether it would stop a backup from before the switch, by its own answers and by any lease's.
    fn has_cleared(&self, node: NodeId) -> bool {
        self.informed.contains(&node) && !self.bound.contains(&node)
    }
}

/// A count of the nodes that have shown their high-water marks, until they are enough to vouch for
/// the ledger.
pub struct MarkTally {
    /// Replicas that have yet to be heard, and how many more shards of theirs must be. The first is
    /// for all but 2f shards of a set.
    quotas: Vec<(ReplicaSet, usize)>,
}

impl MarkTally {
    /// Those that have yet to be heard.
    pub fn replicas(&self) -> BTreeSet<NodeId> {
        self.quotas.iter().flat_map(|(unheard, _)| unheard.keys().copied()).collect()
    }

    pub fn count(&mut self, node: NodeId) {
        for (unheard, short) in &mut self.quotas {
            *short = short.saturating_sub(unheard.remove(&node).unwrap_or(0));
        }
    }

    pub fn is_enough(&self) -> bool {
        self.quotas.iter().all(|&(_, short)| short == 0)
    }

    /// The fewest shards that have yet to be heard.
    pub fn shortfall(&self) -> usize {
        self.quotas.iter().map(|&(_, short)| short).max().unwrap_or(0)
    }

    /// Whether it has all but 2f shards, as a read does. They meet every mark, unless disks have been
    /// lost as well.
    pub fn meets_every_mark(&self) -> bool {
        self.quotas[0].1 == 0
    }
}

/// Takes the node of each shard.
fn count_shards(nodes: impl Iterator<Item = NodeId>) -> ReplicaSet {
    let mut replica_set = ReplicaSet::new();
    nodes.for_each(|node| *replica_set.entry(node).or_default() += 1);
    replica_set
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
        let outgoing = self.outgoing.iter().chain(&self.witnesses);
        let outgoing = outgoing.flat_map(|it| it.replica_set.keys().copied());
        self.committee.iter().all(|volume| volume.len() == self.code.shards())
            && holders
                .chain(outgoing)
                .chain(self.cut_off.iter().copied())
                .all(|node| node.index() < self.members.len())
    }

    /// Of the first volume, which every backup has.
    fn replica_set(&self) -> ReplicaSet {
        count_shards(self.committee.first().into_iter().flatten().map(|it| it.holder))
    }

    /// Each volume's holders, and those that they are taking over from. A revocation is stored on a
    /// quorum of every set. So a read can check its token with n − 2f shards of any one, and needs
    /// no other nodes than those that have its blob.
    pub fn revocation_replicas(&self) -> BTreeSet<ReplicaSet> {
        let earliest = |it: &Assignment| match it.previous_holders.first() {
            // One that is kept only for a lost blob may be gone for good.
            Some(&previous) if it.contents != Contents::AllButLost => previous,
            _ => it.holder,
        };
        let both = self.committee.iter().flat_map(|volume| {
            let holders = volume.iter().map(|it| it.holder);
            [count_shards(holders), count_shards(volume.iter().map(earliest))]
        });
        both.collect()
    }

    /// One for each of those sets. Any of them will do.
    pub fn revocation_tallies(&self) -> Vec<MarkTally> {
        let needed = self.code.shards() + 1 - self.mark_quorum();
        let tally = |replica_set| MarkTally { quotas: vec![(replica_set, needed)] };
        self.revocation_replicas().into_iter().map(tally).collect()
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
        let whole = Outgoing {
            replica_set: self.replica_set(),
            switched,
            switched_at: now,
            informed: BTreeSet::new(),
            is_essential: false,
            bound: BTreeSet::new(),
        };
        self.outgoing.push(whole.clone());
        self.dismiss_mark_replicas(now);
        self.witnesses.push(whole);
    }

    /// For an operator who knows that the ledger has not gone back, and has given up the nodes that
    /// could show it.
    pub fn trust_ledger(&mut self) {
        self.witnesses.clear();
    }

    /// Records the high-water mark that each of these nodes has on its disk, and had when it made any
    /// promise that is still running.
    pub fn note_marks(&mut self, commit_numbers: &BTreeMap<NodeId, CommitNumber>) {
        for Outgoing { replica_set, switched, informed, bound, .. } in
            self.outgoing.iter_mut().chain(&mut self.witnesses)
        {
            let knows = |node: &NodeId| {
                commit_numbers.get(node).is_some_and(|commit_number| commit_number >= switched)
            };
            informed.extend(replica_set.keys().copied().filter(knows));
            bound.retain(|node| !knows(node));
        }
    }

    /// Records the marks on the disks of nodes that may have made promises before they had them.
    pub fn note_marks_despite_promises(&mut self, commit_numbers: &BTreeMap<NodeId, CommitNumber>) {
        for Outgoing { replica_set, switched, informed, bound, .. } in
            self.outgoing.iter_mut().chain(&mut self.witnesses)
        {
            let knows = |node: &NodeId| commit_numbers.get(node).is_some_and(|it| it >= switched);
            let knowing = replica_set.keys().copied().filter(knows);
            bound.extend(knowing.filter(|&node| informed.insert(node)));
        }
    }

    /// The old holders that a change is waiting to hear from.
    pub fn uninformed(&self) -> BTreeSet<NodeId> {
        let each = (self.outgoing.iter())
            .flat_map(|it| it.replica_set.keys().filter(|&&node| !it.has_cleared(node)));
        each.copied().collect()
    }

    /// Drops each old committee once it would detect a backup from its own epoch. One that can't
    /// has lost n − 2f shards, and uploads must not wait for it. But they do until its promises have
    /// ended: by each node's own word, or by the ledger's clock if the node has failed.
    pub fn dismiss_mark_replicas(&mut self, now: Duration) {
        let (needed, mut outgoing) = (self.mark_quorum(), std::mem::take(&mut self.outgoing));
        outgoing.retain(|it| {
            let (waited, dead_after) =
                (now.saturating_sub(it.switched_at), self.settings.dead_after);
            let may_yet_hear = self.living(&it.replica_set) >= needed && waited <= dead_after;
            let may_be_bound = |&node: &NodeId| {
                !self.member(node).has_failed() || waited <= dead_after + PROMISE_LASTS
            };
            shards_of(&it.replica_set, |node| it.has_cleared(node)) < needed
                && (may_yet_hear || it.bound.iter().any(may_be_bound))
        });
        self.outgoing = outgoing;
        let unheard = self.witness_quotas().filter(|(_, (_, short))| *short > 0);
        self.witnesses = unheard.map(|(witnesses, _)| witnesses.clone()).collect();
    }

    /// Once the change has finished, those that have retired may be unplugged.
    fn witness_quotas(&self) -> impl Iterator<Item = (&Outgoing, (ReplicaSet, usize))> {
        let witnesses = self.witnesses.iter().filter(|_| self.change().is_some());
        witnesses.map(|it| (it, self.all_but_f_alive(&it.replica_set, &it.informed)))
    }

    /// The living replicas of each old committee that has yet to be heard after its switch.
    pub fn unheard_witnesses(&self) -> impl Iterator<Item = ReplicaSet> {
        self.witness_quotas().map(|(_, (unheard, _))| unheard)
    }

    /// Whom a gateway must hear. With over 2f shards away nothing could be read or healed in any
    /// case. Of the live nodes' shards it takes all but f, which allows for mark replicas that have
    /// lost their disks. So it does of an old committee, or a ledger that had gone back could
    /// escape its witnesses by replacing them.
    pub fn mark_tally(&self) -> MarkTally {
        let set = self.replica_set();
        // With no committee there is nobody to hear, and it is never enough.
        let (unheard, short) = self.all_but_2f(&set, &BTreeSet::new());
        let mut quotas =
            vec![(unheard, short.max(1)), self.all_but_f_alive(&set, &BTreeSet::new())];
        quotas.extend(self.witness_quotas().map(|(_, quota)| quota));
        MarkTally { quotas }
    }

    /// The newest commit that enough nodes have vouched for, given the newest for each. Or the
    /// same for the times at which they did.
    pub fn vouched<T: Ord>(&self, newest_of: impl Fn(NodeId) -> T) -> Option<T> {
        let mut tally = self.mark_tally();
        let mut replicas = Vec::from_iter(tally.replicas());
        replicas.sort_by_key(|&node| Reverse(newest_of(node)));
        let last_needed = replicas.into_iter().find(|&node| {
            tally.count(node);
            tally.is_enough()
        });
        last_needed.map(newest_of)
    }

    /// The quota of a [`MarkTally`] that meets every quorum of these replicas.
    fn all_but_2f(&self, of: &ReplicaSet, heard: &BTreeSet<NodeId>) -> (ReplicaSet, usize) {
        let mut awaited = of.clone();
        awaited.retain(|node, _| !heard.contains(node));
        let short = awaited.values().sum::<usize>().saturating_sub(2 * self.code.tolerance());
        (awaited, short)
    }

    /// The quota of a [`MarkTally`] that leaves only f of the live replicas' shards unheard.
    fn all_but_f_alive(&self, of: &ReplicaSet, heard: &BTreeSet<NodeId>) -> (ReplicaSet, usize) {
        let mut awaited = of.clone();
        awaited.retain(|node, _| !heard.contains(node) && !self.member(*node).is_dead());
        let short = awaited.values().sum::<usize>().saturating_sub(self.code.tolerance());
        (awaited, short)
    }
}
