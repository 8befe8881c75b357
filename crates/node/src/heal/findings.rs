//! What healing has found out about each volume, for the node's heartbeats.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{Epoch, NodeId, ShardSet, Slice, StripeId, StripeSet, Volume, fleet::Loss};
use tokio::time::Instant;

/// Time for a straggling upload to arrive, or else to be missed and repaired. At full size some
/// node is always doing that, and it is no news.
const BEHIND_AFTER: Duration = Duration::from_secs(5);

/// Lost stripes that a heartbeat names. `fsck` counts them all.
const LOST_NAMED: usize = 8;

#[derive(Default)]
pub struct Findings(Mutex<BTreeMap<Volume, Found>>);

struct Found {
    /// The epoch that the next two fields are for. A switch changes the previous holders.
    epoch: Epoch,
    lost: Lost,
    excused: Excused,
    /// Stripes that no previous holder offered, when they were last asked.
    no_copy: StripeSet,
    lag: Lag,
}

/// Stripes that too few nodes have for any repair, and of which none has a sliver that we lack.
#[derive(Default)]
pub struct Lost {
    pub stripes: StripeSet,
    /// The previous holders that were among those to say so.
    pub asked: BTreeSet<NodeId>,
}

/// Stripes that a full node needn't fetch, since n − f of this epoch's holders have them.
///
/// Such a stripe is as safe as one that was certified in this epoch without the node. If it were
/// required of the node, a change could wait for space that only the change's end releases.
#[derive(Default)]
pub struct Excused {
    /// Its shards that have no previous holders, whose copies would be released when this node
    /// reported ready.
    pub shards: ShardSet,
    pub stripes: StripeSet,
}

impl Findings {
    /// Takes in what the node lacks of each of its volumes, by a view of the ledger that it has
    /// just been given, and what it `required` at the switch. Says whether it has thereby fallen
    /// behind or caught up in any.
    pub fn update(
        &self,
        epoch: Epoch,
        lacking: BTreeMap<Volume, StripeSet>,
        required: &BTreeMap<Volume, StripeSet>,
    ) -> bool {
        let (mut volumes, mut news) = (self.0.lock(), false);
        volumes.retain(|volume, _| lacking.contains_key(volume));
        for (volume, lacking) in lacking {
            let found = volumes.entry(volume).or_insert_with(|| Found::new(epoch));
            if found.epoch != epoch {
                (found.epoch, found.lost, found.excused) =
                    (epoch, Lost::default(), Excused::default());
            }
            found.lost.stripes &= &lacking;
            found.no_copy &= &lacking;
            let exposed = (&lacking - &required[&volume])
                | (&lacking & &(&found.no_copy | &found.excused.stripes));
            let was_behind = found.lag.is_behind;
            found.lag.update(exposed);
            news |= found.lag.is_behind != was_behind;
        }
        news
    }

    pub fn note_no_copy(&self, epoch: Epoch, volume: Volume, stripes: StripeSet) {
        self.with(epoch, volume, |found| found.no_copy = stripes);
    }

    pub fn note_lost(&self, epoch: Epoch, volume: Volume, lost: Lost) {
        self.with(epoch, volume, |found| {
            if let Some(first) = (&lost.stripes - &found.lost.stripes).min() {
                let (first, stripes) = (StripeId { volume, number: first }, lost.stripes.len());
                tracing::error!(%first, stripes, "too few nodes have these stripes to repair them");
            }
            found.lost = lost;
        });
    }

    pub fn note_excused(&self, epoch: Epoch, volume: Volume, excused: Excused) {
        self.with(epoch, volume, |found| found.excused = excused);
    }

    /// Takes out of what a slice lacks all that it is excused.
    pub fn excuse(&self, epoch: Epoch, slice: Slice, mut lacking: StripeSet) -> StripeSet {
        self.with(epoch, slice.volume, |Found { excused, .. }| {
            if excused.shards.contains(slice.shard) {
                lacking -= &excused.stripes;
            }
        });
        lacking
    }

    pub fn behind(&self) -> Vec<Volume> {
        self.0.lock().iter().filter(|(_, found)| found.lag.is_behind).map(|it| *it.0).collect()
    }

    pub fn some_lost(&self) -> Vec<StripeId> {
        let volumes = self.0.lock();
        let lost = volumes.iter().flat_map(|(&volume, found)| {
            found.lost.stripes.iter().map(move |number| StripeId { volume, number })
        });
        lost.take(LOST_NAMED).collect()
    }

    pub fn are_lost(&self, epoch: Epoch, volume: Volume, stripes: &StripeSet) -> bool {
        self.with(epoch, volume, |found| stripes.is_subset(&found.lost.stripes)) == Some(true)
    }

    /// What to report of a slice, if all that it lacks is lost.
    pub fn loss(&self, epoch: Epoch, slice: Slice, lacking: &StripeSet) -> Option<Loss> {
        self.with(epoch, slice.volume, |Found { lost, .. }| {
            let asked = lost.asked.iter().copied();
            lacking.is_subset(&lost.stripes).then(|| Loss { slice, asked: asked.collect() })
        })?
    }

    fn with<T>(&self, epoch: Epoch, volume: Volume, f: impl FnOnce(&mut Found) -> T) -> Option<T> {
        self.0.lock().get_mut(&volume).filter(|found| found.epoch == epoch).map(f)
    }
}

impl Found {
    fn new(epoch: Epoch) -> Found {
        let (no_copy, lost, excused) = Default::default();
        Found { epoch, no_copy, lost, excused, lag: Lag::new() }
    }
}

/// Replication lag: how long ago the node last had everything that was then certified.
struct Lag {
    caught_up_to: Instant,
    /// What it lacked at a later time. Once it has all that, it has caught up to then.
    next: (Instant, StripeSet),
    is_behind: bool,
}

impl Lag {
    fn new() -> Lag {
        let now = Instant::now();
        Lag { caught_up_to: now, next: (now, StripeSet::new()), is_behind: false }
    }

    fn update(&mut self, lacking: StripeSet) {
        if lacking.is_empty() {
            *self = Lag::new();
        } else if self.next.1.is_disjoint(&lacking) {
            self.caught_up_to = std::mem::replace(&mut self.next, (Instant::now(), lacking)).0;
        }
        self.is_behind = self.caught_up_to.elapsed() > BEHIND_AFTER;
    }
}

#[cfg(test)]
mod tests {
    use protocol::StripeNumber;

    use super::*;

    /// Gives whether the node is behind after each step: a wait in seconds, and what it then lacks.
    async fn behind_after(steps: &[(u64, &[u32])]) -> Vec<bool> {
        let (mut lag, mut behind) = (Lag::new(), vec![]);
        for &(seconds, lacking) in steps {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            lag.update(lacking.iter().map(|&it| StripeNumber(it.into())).collect());
            behind.push(lag.is_behind);
        }
        behind
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_always_lacks_the_newest_upload_is_not_behind() {
        let steps: [(u64, &[u32]); 5] = [(2, &[1]), (2, &[2]), (2, &[3]), (2, &[4]), (2, &[5])];
        assert_eq!(behind_after(&steps).await, [false; 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_goes_on_lacking_one_upload_is_behind_until_it_has_it() {
        let steps: [(u64, &[u32]); 4] = [(2, &[1]), (2, &[1, 2]), (2, &[1, 3]), (2, &[])];
        assert_eq!(behind_after(&steps).await, [false, false, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_out_of_touch_is_behind_at_once_if_it_missed_anything() {
        assert_eq!(behind_after(&[(60, &[]), (60, &[1])]).await, [false, true]);
    }
}
