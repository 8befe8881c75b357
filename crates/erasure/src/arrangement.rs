//! Which shard holds which sliver. Stored data depends on every constant here.

use crate::{Code, SliverIndex};

/// Red Stuff only turns its slivers, so that no shard always holds parity. There are few turns,
/// since only stripes of the same turn can share a decode when they are rebuilt.
const TURNS: u64 = 10;

/// Enough that a shuffle of a few hundred can't be told from a random one by its rectangles.
const ROUNDS: u64 = 6;

/// The places of the slivers of one extent's stripes.
///
/// The grid turns whole bands, so that all serve reads, and shuffles within each band. So the
/// shards of a band are never in one column, and no set of failed nodes is a rectangle in every
/// extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrangement {
    shards: usize,
    /// Sliver 0 lies this many shards on, before any shuffle.
    turn: usize,
    shuffle: Option<Shuffle>,
}

impl Code {
    pub fn arrangement(self, volume: u32, extent: u64) -> Arrangement {
        let shards = self.shards();
        let Some(grid) = self.grid else {
            let turn = (extent % TURNS) as usize * shards / TURNS as usize;
            return Arrangement { shards, turn, shuffle: None };
        };
        let seed = mix(mix(volume.into()) ^ extent);
        let turn = (seed % grid.column() as u64) as usize * grid.width();
        Arrangement { shards, turn, shuffle: Some(Shuffle { seed, width: grid.width() }) }
    }
}

impl Arrangement {
    pub fn sliver_on(self, shard: u16) -> SliverIndex {
        let shard = self.shuffle.map_or(shard.into(), |it| it.apply(shard.into(), 0..ROUNDS));
        SliverIndex::at((shard + self.shards - self.turn) % self.shards)
    }

    pub fn shard_of(self, index: SliverIndex) -> u16 {
        let shard = (index.position() + self.turn) % self.shards;
        self.shuffle.map_or(shard, |it| it.apply(shard, (0..ROUNDS).rev())) as u16
    }
}

/// A permutation of each band that takes no table: a Feistel network on just enough bits, repeated
/// until the result is within the band.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Shuffle {
    seed: u64,
    width: usize,
}

impl Shuffle {
    /// Each round is its own inverse, so the same rounds backwards undo it.
    fn apply(self, shard: usize, rounds: impl Iterator<Item = u64> + Clone) -> usize {
        let (band, mut place) = (shard / self.width, shard % self.width);
        let half = self.width.next_power_of_two().ilog2().div_ceil(2).max(2);
        let (low, key) = ((1 << half) - 1, self.seed ^ (band as u64) << 32);
        loop {
            for round in rounds.clone() {
                let changed = if round % 2 == 0 { low } else { low << half };
                place ^= mix(key ^ round << 16 ^ (place & !changed) as u64) as usize & changed;
            }
            if place < self.width {
                return band * self.width + place;
            }
        }
    }
}

/// SplitMix64's output function.
fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn grid() -> Code {
        Code::grid(1000, 100, 5).unwrap()
    }

    proptest! {
        #[test]
        fn it_is_undone_and_keeps_bands_together(
            column in 2..9u16, width in 2..50usize, volume: u32, extent: u64,
        ) {
            let n = width * usize::from(column);
            for code in [Code::grid(n, 1, column).unwrap(), Code::red_stuff(n, 1).unwrap()] {
                let (arrangement, band) = (code.arrangement(volume, extent), n / code.bands());
                let slivers = Vec::from_iter((0..n as u16).map(|it| arrangement.sliver_on(it)));
                for (shard, &index) in (0..).zip(&slivers) {
                    prop_assert_eq!(arrangement.shard_of(index), shard);
                    let first = slivers[usize::from(shard) / band * band];
                    prop_assert_eq!(index.position() / band, first.position() / band);
                }
            }
        }
    }

    #[test]
    fn every_shard_holds_parity_about_equally_often() {
        for (code, expected) in
            [(Code::red_stuff(1000, 100).unwrap(), 200..201), (grid(), 160..240)]
        {
            for shard in 0..1000 {
                let slivers = (0..1000).map(|extent| code.arrangement(3, extent).sliver_on(shard));
                assert!(expected.contains(&slivers.filter(|sliver| sliver.0 >= 800).count()));
            }
        }
    }

    /// Two shards of different bands should share a column in one extent of `width`.
    #[test]
    fn no_two_shards_keep_sharing_a_column() {
        for code in [grid(), Code::grid(20, 2, 5).unwrap()] {
            let width = code.width();
            for other in (width..code.shards()).step_by(width / 4) {
                let shares = |&extent: &u64| {
                    let column = |shard| code.arrangement(0, extent).sliver_on(shard).position();
                    column(0) % width == column(other as u16) % width
                };
                let times = (0..200 * width as u64).filter(shares).count();
                assert!((140..260).contains(&times), "shards 0 and {other}: {times} times");
            }
        }
    }
}
