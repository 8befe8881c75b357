//! The extents in which a rebuild has found fragments, or may have missed some.
//!
//! Their other slivers may be on disks that are only away. They are in no live set, so nobody
//! repairs or misses them, but no node deletes anything there until the ledger ends the wait.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{Extent, Lease, StripeId, StripeSet, Volume};

/// For each volume, since every heartbeat's response has them all. Beyond that the nearest two are
/// joined, which only spares more.
const MOST_RANGES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spared {
    /// In order.
    ranges: BTreeMap<Volume, Vec<Range<Extent>>>,
    /// The rebuild went on without nodes that may have the rest of some. With no backup nothing need
    /// know whose those are.
    #[serde(default)]
    pub may_be_needed: bool,
}

impl Spared {
    /// For a rebuild that can't tell what it has missed.
    pub fn all_below(leases: impl Iterator<Item = Lease>) -> Spared {
        let below = |lease: Lease| (lease.volume, Vec::from_iter([Extent(0)..lease.extent(0)]));
        Spared { ranges: leases.map(below).collect(), may_be_needed: true }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// A volume's stripes must come in order.
    pub fn add(&mut self, StripeId { volume, number }: StripeId) {
        let (ranges, extent) = (self.ranges.entry(volume).or_default(), number.extent());
        match ranges.last_mut() {
            Some(last) if last.end >= extent => last.end = extent.next(),
            _ => ranges.push(extent..extent.next()),
        }
        if ranges.len() > MOST_RANGES {
            let distance = |&at: &usize| ranges[at].start.0 - ranges[at - 1].end.0;
            let nearest = (1..ranges.len()).min_by_key(distance).expect("there are several");
            ranges[nearest - 1].end = ranges.remove(nearest).end;
        }
    }

    /// Spares these too, which end above all that it has.
    pub fn add_last(&mut self, volume: Volume, mut extents: Range<Extent>) {
        let ranges = self.ranges.entry(volume).or_default();
        while let Some(last) = ranges.pop_if(|last| last.end >= extents.start) {
            extents.start = extents.start.min(last.start);
        }
        if ranges.len() == MOST_RANGES {
            extents.start = ranges.pop().map_or(extents.start, |last| last.start);
        }
        ranges.push(extents);
    }

    pub fn among(&self, volume: Volume, stripes: &StripeSet) -> StripeSet {
        let mut spared = StripeSet::new();
        for range in self.ranges.get(&volume).into_iter().flatten() {
            spared |= &stripes.within(range.clone());
        }
        spared
    }

    pub fn remove_from(&self, volume: Volume, stripes: &mut StripeSet) {
        for range in self.ranges.get(&volume).into_iter().flatten() {
            stripes.remove_within(range.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_fragment_is_spared_however_many_there_are_and_what_is_far_from_any_is_not() {
        let (mut spared, volume) = (Spared::default(), Volume(1));
        let fragments = StripeSet::from_iter((0..100).map(|it| Extent(it * it).stripe(3)));
        fragments.iter().for_each(|number| spared.add(StripeId { volume, number }));
        assert_eq!(spared.ranges[&volume].len(), MOST_RANGES);
        let other = StripeSet::from([Extent(99 * 99 - 1).stripe(0)]);
        let mut garbage = &fragments | &other;
        spared.remove_from(Volume(0), &mut garbage);
        assert_eq!(garbage.len(), 101);
        spared.remove_from(volume, &mut garbage);
        assert_eq!(garbage, other);
    }
}
