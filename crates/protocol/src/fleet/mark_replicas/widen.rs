//! Reading a fleet whose marks release 0.2.0 had confined to its first 4f + 1 shards.

use std::cmp::Ordering;

use super::{Outgoing, ReplicaSet, count_shards};
use crate::{CommitNumber, fleet::Fleet};

impl Fleet {
    /// Has each narrow set give way to the whole of its committee (journal/mark-replicas.md).
    pub fn widen_narrow_sets(&mut self) {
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
