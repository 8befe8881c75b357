//! Leaving the narrow set of mark replicas that release 0.2.0 gave a large fleet.
//!
//! That release's gateways hear only the first 4f + 1 shards, so 2f + 1 of those can vouch for a
//! backup. While such a gateway may run, marks are stored within that set, and no switch does
//! without it. This program hears all n shards, whatever a ledger says. So once the upgrade is
//! finished, no backup depends on the narrow set (journal/mark-replicas.md).

use std::cmp::Ordering;

use super::{Outgoing, ReplicaSet, count_shards, shards_of};
use crate::{
    ClusterVersion, CommitNumber,
    fleet::{Fault, Fleet},
};

impl Fleet {
    /// The holders among which a mark needs its quorum.
    pub(super) fn storing_set(&self) -> ReplicaSet {
        self.holders_of_first(self.mark_shards.unwrap_or(self.code.shards()))
    }

    fn essential_quotas(&self) -> impl Iterator<Item = (ReplicaSet, usize)> {
        let essential = self.outgoing.iter().filter(|it| it.is_essential);
        essential.map(|it| self.all_but_2f(&it.replica_set, &it.informed))
    }

    /// Whether a change waits for a narrow set that can't store its switch, until it can or the
    /// upgrade is finished.
    pub fn awaits_dead_mark_replicas(&self) -> bool {
        use Fault::{ReadErrors, Silent, WriteErrors};
        // A full disk can.
        let can_store =
            |node| !matches!(self.member(node).fault(), Some(Silent | ReadErrors | WriteErrors));
        self.version < ClusterVersion::V12
            && self.essential_quotas().any(|(untold, short)| shards_of(&untold, can_store) < short)
    }

    /// Once the upgrade is finished, each narrow set gives way to the whole of its committee.
    pub(super) fn widen_narrow_sets(&mut self) {
        if self.version < ClusterVersion::V12 {
            return;
        }
        let widened = |old: &[Outgoing]| old.iter().map(|it| self.widened(it.clone())).collect();
        (self.outgoing, self.witnesses) = (widened(&self.outgoing), widened(&self.witnesses));
        self.mark_shards = None;
    }

    fn widened(&self, mut old: Outgoing) -> Outgoing {
        if std::mem::take(&mut old.is_essential) {
            for (node, shards) in self.holders_before(old.switched) {
                let counted = old.replica_set.entry(node).or_default();
                *counted = shards.max(*counted);
            }
        }
        old
    }

    /// Of the first volume. None has been released since that switch, as its change can't finish.
    fn holders_before(&self, switched: CommitNumber) -> ReplicaSet {
        let change = self.changes.iter().find(|it| it.commit_number >= Some(switched));
        let epoch = change.map_or(self.epoch, |it| it.epoch);
        let assignments = self.committee.first().into_iter().flatten();
        count_shards(assignments.filter_map(|it| match it.since.cmp(&epoch) {
            Ordering::Less => Some(it.holder),
            Ordering::Equal => it.previous_holders.last().copied(),
            Ordering::Greater => it.previous_holders.first().copied(),
        }))
    }
}
