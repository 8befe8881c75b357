//! Healing on a disk that has no room for a second copy of the files that are ruined. Each goes only when
//! all of its range is back, so half of every range would leave the disk full.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use protocol::{Shard, ShardSet, Slice, StripeSet, Volume};
use store::Need;

use super::missing::MissingSet;
use crate::{Node, serve::unblock};

/// The shards of each volume that wait for their turn. A decoder sends a holder all that it lacks of a
/// stripe, whatever it has asked for, so those have to be turned away.
#[derive(Default)]
pub(super) struct Postponed(Mutex<BTreeMap<Volume, ShardSet>>);

impl Postponed {
    pub fn set(&self, volume: Volume, shards: impl IntoIterator<Item = Shard>) {
        self.0.lock().insert(volume, shards.into_iter().collect());
    }

    pub fn has(&self, Slice { volume, shard }: Slice) -> bool {
        self.0.lock().get(&volume).is_some_and(|it| it.contains(shard))
    }
}

impl Node {
    /// The part of this to heal first, while no other volume does the same. `None` if there is room
    /// for all volumes to go side by side. Shards that are `stuck` wait until all are.
    pub(super) fn part_that_fits(
        &self,
        volume: Volume,
        missing: &MissingSet,
        stuck: &mut ShardSet,
    ) -> Option<MissingSet> {
        let mut ranges = self.store.needs();
        ranges.retain(|it| it.slice.volume == volume);
        ranges.first()?;
        let (stripes, mut needs) = (missing.stripes(), BTreeMap::<Shard, u64>::new());
        let shards = ShardSet::from_iter(missing.shards());
        for Need { slice, extents, bytes } in ranges {
            if shards.contains(slice.shard) && !stripes.within(extents).is_empty() {
                *needs.entry(slice.shard).or_default() += bytes;
            }
        }
        if needs.keys().all(|&shard| stuck.contains(shard)) {
            *stuck = ShardSet::default();
        }
        let volumes = self.state.lock().volumes.len().max(1) as u64;
        let later = put_off(&needs, stuck, self.gc.space()?.free, volumes)?;
        Some(missing.within(&stripes, |shard| !later.contains(shard)))
    }

    /// For a disk that has no room for their replacements. Others have n − f shards of these stripes,
    /// and a node that doubts a sliver doesn't count among those. So however many disks lie, at most f
    /// shards of a stripe are given up.
    pub(super) async fn give_up_doubted(&self, volume: Volume, safe: StripeSet) {
        let wait = Some(self.state.lock()).filter(|it| it.may_delete()).map(|it| it.delete_after);
        let Some(wait) = wait else { return };
        let mut slices = self.store.slices();
        slices.retain(|&it| it.volume == volume && self.store.doubts_any(it, &safe));
        for slice in slices {
            let (store, safe) = (self.store.clone(), safe.clone());
            _ = unblock(move || store.remove_doubted(slice, &safe, wait)).await;
        }
    }
}

/// Half of the room is for those that go side by side. The rest is for one volume's shards, and first
/// for those that need least, so that what has been begun is finished.
fn put_off(
    needs: &BTreeMap<Shard, u64>,
    stuck: &ShardSet,
    free: u64,
    volumes: u64,
) -> Option<ShardSet> {
    if needs.values().sum::<u64>() <= free / 2 / volumes {
        return None;
    }
    let (mut needs, mut total) = (Vec::from_iter(needs), 0);
    needs.sort_by_key(|&(&shard, bytes)| (stuck.contains(shard), bytes));
    let fit = needs.iter().take_while(|&&(_, bytes)| {
        total += bytes;
        total <= free / 2
    });
    Some(needs.iter().skip(fit.count().max(1)).map(|&(&shard, _)| shard).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shards_that_are_nearest_to_done_go_first_and_one_always_does() {
        let needs = BTreeMap::from_iter((0..).map(Shard).zip([30, 10, 20]));
        let later = |stuck: &[u16], free| {
            let stuck = stuck.iter().copied().map(Shard).collect();
            Some(Vec::from_iter(put_off(&needs, &stuck, free, 2)?.iter().map(|it| it.0)))
        };
        assert_eq!(
            [240, 239, 60, 0].map(|free| later(&[], free)),
            [None, Some(vec![]), Some(vec![0]), Some(vec![0, 2])]
        );
        assert_eq!(later(&[1], 0), Some(vec![0, 1]), "a lost stripe holds up the other shards");
    }
}
