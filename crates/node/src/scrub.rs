//! Reading what is stored, to find rot before an editor or a rebuild does. The store forgets a
//! sliver that fails its checksum, and the healing loop then finds it lacking.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use protocol::{
    Axis, Code, Purpose, Refusal, Shard, StripeId, StripeSet, Volume, to_coordinator::Joined,
    to_node::Scrub,
};
use tokio::time::{sleep, timeout};

use crate::{Node, background};

/// The scrub uses one part in this many of the repair rate. If that rate can move a node in a
/// day or two, every byte is read about once a month.
const SHARE: u32 = 20;

/// Before a pass, so that a nearly empty node doesn't read itself without end. The rest is short
/// while the disk is in doubt, after a start or any rot, and doubles with each clean pass.
const LEAST_REST: Duration = Duration::from_secs(60);
const MOST_REST: Duration = Duration::from_secs(24 * 3600);

/// With no stripe read for this long, `fsck` goes on without this node. It is far longer than the
/// watchdog's limit, since `fsck` loads every disk at once, and a wrong guess is a false alarm.
const HUNG_AFTER: Duration = Duration::from_secs(30);

impl Node {
    pub(crate) async fn scrub(&self, joined: Joined) {
        let mut rest = LEAST_REST;
        loop {
            let rotten = self.store.stats().rotten;
            sleep(rest).await;
            for (id, shards) in self.everything() {
                let bytes = self.check(joined.code, id, shards).await;
                self.reading.take(bytes).await;
                let took = Duration::from_secs_f64(bytes as f64 / self.reading.rate() as f64);
                sleep(took * (SHARE - 1)).await;
            }
            self.counts.scrubbed();
            let clean = self.store.stats().rotten == rotten;
            rest = if clean { MOST_REST.min(2 * rest) } else { LEAST_REST };
        }
    }

    /// A whole pass at full speed, for `fsck`.
    pub(crate) async fn scrub_now(self: Arc<Self>, _: Scrub) -> Result<(), Refusal> {
        let code = self.joined()?.code;
        let _alone = self.scrubbing.lock().await;
        let checks =
            stream::iter(self.everything()).map(|(id, shards)| self.check(code, id, shards));
        let mut checks = checks.buffer_unordered(background::threads());
        let hung = |_| Refusal::unavailable("the node's disk doesn't answer");
        while timeout(HUNG_AFTER, checks.next()).await.map_err(hung)?.is_some() {}
        self.counts.scrubbed();
        Ok(())
    }

    /// Every stripe on the disk, with the shards that may have it. Each volume is walked from a
    /// random place, so that a node that restarts often doesn't check the same ones each time.
    fn everything(&self) -> impl Iterator<Item = (StripeId, Arc<[Shard]>)> + Send + '_ {
        let volumes: BTreeSet<Volume> = self.store.slices().iter().map(|s| s.volume).collect();
        let mut volumes = Vec::from_iter(volumes);
        rand::seq::SliceRandom::shuffle(&mut volumes[..], &mut rand::rng());
        volumes.into_iter().flat_map(|volume| {
            let slices = self.slices_of(volume);
            let held = slices.iter().flat_map(|&s| Axis::BOTH.map(|axis| self.store.held(s, axis)));
            let numbers = held.fold(StripeSet::new(), |all, held| all | held);
            let start = rand::random_range(0..=numbers.max().unwrap_or(0));
            let shards: Arc<[Shard]> = slices.iter().map(|slice| slice.shard).collect();
            let numbers = numbers.clone().into_range(start..).chain(numbers.into_range(..start));
            numbers.map(move |number| (StripeId { volume, number }, shards.clone()))
        })
    }

    /// Returns the bytes that it read.
    async fn check(&self, code: Code, id: StripeId, shards: Arc<[Shard]>) -> usize {
        let store = self.store.clone();
        let (bytes, rotten) = background::run(move || {
            let rotten = store.stats().rotten;
            let stripe =
                shards.iter().find_map(|&shard| store.describe(id.slice(shard), id.number));
            let read = |axis| {
                store.read(&stripe?, axis, &shards, Purpose::Scrub);
                Some(stripe?.bytes_on(code, axis, &shards))
            };
            (Axis::BOTH.into_iter().filter_map(read).sum(), store.stats().rotten > rotten)
        })
        .await;
        if rotten {
            tracing::warn!("found rot in stripe {id}");
        }
        bytes
    }
}
