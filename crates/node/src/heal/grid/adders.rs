//! The few nodes that make a large fleet's small sums. `journal/sums-at-scale.md` has the measurements.
//!
//! Each extent's sums have other terms. So a survivor that has one term must dial the holders of the
//! rest, and a dial costs far more than a small sliver does. An *adder* fetches all the terms, which is
//! one transfer more, but on connections that it keeps.

use std::time::Duration;

use protocol::NodeId;

use crate::heal::availability::MANY_NODES;

/// Of one extent's sums for one survivor. Most of an archive's bytes are in larger ones, and take no
/// transfer more.
pub const SMALL_BYTES: usize = 128 << 10;

/// An adder that takes longer is passed over, beyond what congestion explains.
pub const ANSWERS_WITHIN: Duration = Duration::from_secs(5);

/// What an adder can fetch in small calls, on a fraction of a core.
const BYTES_A_SECOND: f64 = 25e6;

/// What all of a volume's holders are rebuilding, as far as one of them can tell.
#[derive(Clone, Copy)]
pub struct Demand {
    pub shards: usize,
    pub column: usize,
    pub holders: usize,
    pub lost_shards: usize,
    /// The holders of those.
    pub rebuilders: usize,
    pub extents: usize,
    pub repair_rate: u64,
}

impl Demand {
    /// As many of the candidates as the repair rate keeps busy, or none if they would save few dials.
    /// Every holder ranks them alike, in every volume.
    pub fn adders(self, candidates: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let transfers = self.lost_shards * self.column;
        if self.holders < MANY_NODES
            || self.rebuilders < 2
            || 4 * transfers * self.extents < self.holders
        {
            return vec![];
        }
        let rate = self.repair_rate as f64 * (self.holders * transfers) as f64 / self.shards as f64;
        let mut adders = Vec::from_iter(candidates);
        adders.sort_unstable_by_key(|&node| rank(node));
        adders.dedup();
        adders.truncate((rate / BYTES_A_SECOND).ceil() as usize);
        adders
    }
}

/// The lowest decode too, on the same connections. Multiples of the golden ratio spread them over the
/// fleet's machines.
pub fn rank(node: NodeId) -> u32 {
    node.0.wrapping_mul(0x9e37_79b9)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adders_are_as_many_as_the_rate_needs_and_only_where_they_save_dials() {
        let thirty_of_2000 = Demand {
            shards: 1000,
            column: 5,
            holders: 1000,
            lost_shards: 15,
            rebuilders: 15,
            extents: 10,
            repair_rate: 500_000,
        };
        for (name, demand, count) in [
            ("a week's crashes", thirty_of_2000, 2),
            ("at the archive's rate", Demand { repair_rate: 50_000_000, ..thirty_of_2000 }, 150),
            ("a small fleet", Demand { holders: 100, ..thirty_of_2000 }, 0),
            ("one node", Demand { rebuilders: 1, ..thirty_of_2000 }, 0),
            ("a missed write", Demand { extents: 1, ..thirty_of_2000 }, 0),
        ] {
            assert_eq!(demand.adders((0..1000).map(NodeId)).len(), count, "{name}");
        }
        let of_all = thirty_of_2000.adders((0..2000).map(NodeId));
        let of_some = (0..2000).rev().map(NodeId).filter(|&it| it != of_all[0]);
        assert_eq!(thirty_of_2000.adders(of_some)[0], of_all[1]);
    }
}
