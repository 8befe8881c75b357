//! The slivers of one volume that a node should have and doesn't.

use std::collections::BTreeMap;

use protocol::{Axis, Shard, StripeNumber, StripeSet, Volume, fleet::NodeAssignments};
use store::Store;

use crate::volume::NoCopy;

/// No set in it is empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MissingSet(BTreeMap<(Axis, Shard), StripeSet>);

impl MissingSet {
    pub fn of(
        store: &Store,
        axes: &[Axis],
        assignments: &NodeAssignments,
        volume: Volume,
        stripes: &StripeSet,
    ) -> MissingSet {
        let mut missing = MissingSet::default();
        for &slice in assignments.held.iter().filter(|slice| slice.volume == volume) {
            for &axis in axes {
                missing.add(axis, slice.shard, store.lacking(slice, axis, stripes));
            }
        }
        missing
    }

    /// The part that is of these stripes, and of shards that are `held`.
    pub fn within(&self, stripes: &StripeSet, held: impl Fn(Shard) -> bool) -> MissingSet {
        let mut part = MissingSet::default();
        for (&(axis, shard), ours) in self.0.iter().filter(|((_, shard), _)| held(*shard)) {
            part.add(axis, shard, ours & stripes);
        }
        part
    }

    pub fn add(&mut self, axis: Axis, shard: Shard, stripes: StripeSet) {
        if !stripes.is_empty() {
            *self.0.entry((axis, shard)).or_default() |= stripes;
        }
    }

    pub fn merge(&mut self, other: MissingSet) {
        other.0.into_iter().for_each(|((axis, shard), stripes)| self.add(axis, shard, stripes));
    }

    pub fn also_in(&self, other: &MissingSet) -> MissingSet {
        let mut both = MissingSet::default();
        for (key @ &(axis, shard), ours) in &self.0 {
            both.add(axis, shard, other.0.get(key).map(|theirs| ours & theirs).unwrap_or_default());
        }
        both
    }

    /// Removes and returns what is missing of a sliver, except for these stripes.
    pub fn take_all_but(&mut self, axis: Axis, shard: Shard, but: &StripeSet) -> StripeSet {
        let wanted = self.0.remove(&(axis, shard)).unwrap_or_default();
        self.add(axis, shard, &wanted & but);
        wanted - but
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn slivers(&self) -> u64 {
        self.0.values().map(StripeSet::len).sum()
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> {
        self.0.keys().map(|&(_, shard)| shard)
    }

    pub fn stripes(&self) -> StripeSet {
        self.0.values().fold(StripeSet::new(), |all, some| all | some)
    }

    /// As a finding, once all that can be copied has been taken out.
    pub fn without_copies(&self) -> NoCopy {
        NoCopy { shards: self.shards().collect(), stripes: self.stripes() }
    }

    /// The shards that are missing this stripe's sliver, in order.
    pub fn shards_of(&self, axis: Axis, number: StripeNumber) -> Vec<Shard> {
        self.on(axis)
            .filter(|(_, wanted)| wanted.contains(number))
            .map(|(shard, _)| shard)
            .collect()
    }

    fn on(&self, axis: Axis) -> impl Iterator<Item = (Shard, &StripeSet)> {
        let slivers = self.0.range((axis, Shard(0))..=(axis, Shard(u16::MAX)));
        slivers.map(|(&(_, shard), stripes)| (shard, stripes))
    }
}
