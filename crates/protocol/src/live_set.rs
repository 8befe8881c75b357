//! The live set: which stripes of a volume must be kept, and which can never be live again.

use std::ops::Range;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Extent, StripeId, StripeSet, Volume};

/// A block of extents that one gateway may use, until the ledger closes it for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub volume: Volume,
    pub block: u32,
}

impl Lease {
    pub const EXTENTS: u32 = 1024;

    /// A number beyond the last block counts as the last block's.
    pub fn of(stripe: StripeId) -> Lease {
        Lease { volume: stripe.volume, block: block_of(stripe.number.extent()) }
    }

    pub fn extents(self) -> Range<Extent> {
        extents_of(self.block)
    }

    /// The extent that has this many before it in the block.
    pub fn extent(self, nth: u32) -> Extent {
        Extent(self.extents().start.0 + u64::from(nth))
    }
}

fn block_of(extent: Extent) -> u32 {
    (extent.0 / u64::from(Lease::EXTENTS)).try_into().unwrap_or(u32::MAX)
}

fn extents_of(block: u32) -> Range<Extent> {
    let first = u64::from(block) * u64::from(Lease::EXTENTS);
    Extent(first)..Extent(first + u64::from(Lease::EXTENTS))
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
    dropped: Vec<u32>,
}

impl LiveSet {
    /// Those of these stripes that are not live and never will be (rule 2). Since a lease never
    /// reopens, an old snapshot can only find too few.
    pub fn garbage(&self, held: &StripeSet) -> StripeSet {
        let mut garbage = held - &self.live;
        let blocks: RoaringBitmap = garbage.extents().map(|(extent, _)| block_of(extent)).collect();
        for block in blocks {
            if !self.closed.contains(block) {
                garbage.remove_within(extents_of(block));
            }
        }
        garbage
    }

    /// The delta that brings an older live set up to this one, given the blocks that have changed
    /// since.
    pub fn delta(&self, blocks: RoaringBitmap, dropped: impl Fn(u32) -> u32) -> LiveSetDelta {
        let mut live = StripeSet::new();
        for block in &blocks {
            live |= self.live.within(extents_of(block));
        }
        let dropped = blocks.iter().map(dropped).collect();
        LiveSetDelta { live_set: LiveSet { live, closed: &self.closed & &blocks }, blocks, dropped }
    }

    /// Returns how many more stripes have stopped being live than the ledger remembers dropping.
    /// Any at all prove that it has been rolled back. Those of an aborted upload were either never
    /// live, or were dropped like any others.
    pub fn apply(&mut self, delta: &LiveSetDelta) -> u64 {
        let mut unexplained = 0;
        for (block, &dropped) in delta.blocks.iter().zip(&delta.dropped) {
            let gone = self.live.within(extents_of(block)) - &delta.live_set.live;
            unexplained += gone.len().saturating_sub(dropped.into());
            self.live -= gone;
        }
        self.live |= &delta.live_set.live;
        self.closed |= &delta.live_set.closed;
        unexplained
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One stripe of each of these extents.
    fn set<const N: usize>(extents: [u64; N]) -> StripeSet {
        extents.map(|extent| Extent(extent).stripe(7)).into()
    }

    #[test]
    fn garbage_takes_a_closed_lease_and_a_stripe_that_is_not_live() {
        let live_set = LiveSet { live: set([1, 1025]), closed: [0].into() };
        assert_eq!(live_set.garbage(&set([1, 2, 1025, 1026, 5000, u32::MAX.into()])), set([2]));
    }

    #[test]
    fn a_delta_carries_drops_as_well_as_additions() {
        let mut old = LiveSet { live: set([1, 2, 1025, 3000]), closed: [2].into() };
        let new = LiveSet { live: set([2, 3, 3000]), closed: [1, 2].into() };
        assert_eq!(old.apply(&new.delta([0, 1].into(), |_| 1)), 0);
        assert_eq!(old, new);
    }

    #[test]
    fn drops_from_one_block_do_not_explain_what_has_gone_from_another() {
        let mut old = LiveSet { live: set([1, 1025, 1026, 1027]), closed: [].into() };
        let new = LiveSet { live: set([1028]), closed: [].into() };
        assert_eq!(old.apply(&new.delta([0, 1].into(), |block| [500, 1][block as usize])), 2);
    }
}
