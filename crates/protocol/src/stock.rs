//! Which stripes of a volume must be kept, and which never can be again.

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
pub struct Stock {
    /// Stripes that are certified and not dropped.
    pub live: StripeSet,
    /// The blocks whose leases have closed.
    pub closed: RoaringBitmap,
}

/// The new state of some blocks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StockDelta {
    blocks: RoaringBitmap,
    stock: Stock,
}

impl Stock {
    /// Those of these stripes that are not live and never will be (rule 2). Since a lease never
    /// reopens, an old snapshot can only find too few.
    pub fn garbage(&self, held: &StripeSet) -> StripeSet {
        let closed = |number: &u32| self.closed.contains(number / Lease::STRIPES);
        (held - &self.live).into_iter().filter(closed).collect()
    }

    /// What brings an older stock up to this one, given the blocks that have changed since.
    pub fn delta(&self, blocks: RoaringBitmap) -> StockDelta {
        let mut live = StripeSet::new();
        for block in &blocks {
            live.insert_range(numbers_of(block));
        }
        live &= &self.live;
        live.optimize();
        StockDelta { stock: Stock { live, closed: &self.closed & &blocks }, blocks }
    }

    pub fn apply(&mut self, delta: &StockDelta) {
        for block in &delta.blocks {
            self.live.remove_range(numbers_of(block));
        }
        self.live |= &delta.stock.live;
        self.closed |= &delta.stock.closed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn garbage_takes_a_closed_lease_and_a_stripe_that_is_not_live() {
        let stock = Stock { live: [1, 1025].into(), closed: [0].into() };
        assert_eq!(stock.garbage(&[1, 2, 1025, 1026, 5000].into()), [2].into());
    }

    #[test]
    fn a_delta_carries_drops_as_well_as_additions() {
        let mut old = Stock { live: [1, 2, 1025, 3000].into(), closed: [2].into() };
        let new = Stock { live: [2, 3, 3000].into(), closed: [1, 2].into() };
        old.apply(&new.delta([0, 1].into()));
        assert_eq!(old, new);
    }
}
