//! The live set: which stripes of a volume must be kept, and which can never be live again.

use std::ops::RangeInclusive;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{StripeId, StripeSet, Volume};

/// A block of stripe numbers that one gateway may use, until the ledger closes it for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub volume: Volume,
    pub block: u32,
}

impl Lease {
    pub const STRIPES: u32 = 1024;

    pub fn of(stripe: StripeId) -> Lease {
        Lease { volume: stripe.volume, block: stripe.number / Lease::STRIPES }
    }

    pub fn numbers(self) -> RangeInclusive<u32> {
        numbers_of(self.block)
    }
}

fn numbers_of(block: u32) -> RangeInclusive<u32> {
    let first = block.saturating_mul(Lease::STRIPES);
    first..=first.saturating_add(Lease::STRIPES - 1)
}

/// One volume, as of one moment in the ledger.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveSet {
    /// Stripes that are certified and not dropped.
    pub live: StripeSet,
    /// The blocks whose leases have closed.
    pub closed: RoaringBitmap,
}

/// The new state of some blocks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveSetDelta {
    blocks: RoaringBitmap,
    live_set: LiveSet,
    /// For each of the blocks, how many stripes the ledger has ever dropped from it.
    dropped: Vec<u16>,
}

impl LiveSet {
    /// Those of these stripes that are not live and never will be (rule 2). Since a lease never
    /// reopens, an old snapshot can only find too few.
    pub fn garbage(&self, held: &StripeSet) -> StripeSet {
        let mut garbage = held - &self.live;
        // A block at a time, since days of garbage are millions of stripes.
        let mut next = garbage.min();
        while let Some(block) = next.map(|number| number / Lease::STRIPES) {
            let numbers = numbers_of(block);
            next = numbers.end().checked_add(1).and_then(|after| garbage.range(after..).next());
            if !self.closed.contains(block) {
                garbage.remove_range(numbers);
            }
        }
        garbage
    }

    /// The delta that brings an older live set up to this one, given the blocks that have changed
    /// since.
    pub fn delta(&self, blocks: RoaringBitmap, dropped: impl Fn(u32) -> u16) -> LiveSetDelta {
        let mut live = StripeSet::new();
        for block in &blocks {
            live.insert_range(numbers_of(block));
        }
        live &= &self.live;
        live.optimize();
        let dropped = blocks.iter().map(dropped).collect();
        LiveSetDelta { live_set: LiveSet { live, closed: &self.closed & &blocks }, blocks, dropped }
    }

    /// Returns how many more stripes have stopped being live than the ledger remembers dropping.
    /// Any at all prove that it has been rolled back. Those of an aborted upload were either never
    /// live, or were dropped like any others.
    pub fn apply(&mut self, delta: &LiveSetDelta) -> u64 {
        let mut unexplained = 0;
        for (block, &dropped) in delta.blocks.iter().zip(&delta.dropped) {
            let was_live = self.live.range(numbers_of(block));
            let gone = was_live.filter(|&number| !delta.live_set.live.contains(number)).count();
            unexplained += gone.saturating_sub(dropped.into()) as u64;
            self.live.remove_range(numbers_of(block));
        }
        self.live |= &delta.live_set.live;
        self.closed |= &delta.live_set.closed;
        unexplained
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn garbage_takes_a_closed_lease_and_a_stripe_that_is_not_live() {
        let live_set = LiveSet { live: [1, 1025].into(), closed: [0].into() };
        assert_eq!(live_set.garbage(&[1, 2, 1025, 1026, 5000, u32::MAX].into()), [2].into());
    }

    #[test]
    fn a_delta_carries_drops_as_well_as_additions() {
        let mut old = LiveSet { live: [1, 2, 1025, 3000].into(), closed: [2].into() };
        let new = LiveSet { live: [2, 3, 3000].into(), closed: [1, 2].into() };
        assert_eq!(old.apply(&new.delta([0, 1].into(), |_| 1)), 0);
        assert_eq!(old, new);
    }

    #[test]
    fn drops_from_one_block_do_not_explain_what_has_gone_from_another() {
        let mut old = LiveSet { live: [1, 1025, 1026, 1027].into(), closed: [].into() };
        let new = LiveSet { live: [1028].into(), closed: [].into() };
        assert_eq!(old.apply(&new.delta([0, 1].into(), |block| [500, 1][block as usize])), 2);
    }
}
