//! Many stores on one disk: upload latency at the archive's rate, reading back what was just
//! written, uploads beside a removal, and the most that the disk will take.
//!
//! `cargo bench -p store --bench uploads -- [STORES] [DIR]` needs 5 GB in DIR.

use std::{
    ops::Range,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use protocol::{Axis, Extent, Purpose, Root, Shard, Slice, Stripe, StripeId, StripeNumber, Volume};
use rand::Rng;
use store::{OsDisk, Sliver, Store};
use tempfile::TempDir;

const SHARDS: usize = 1000;
const QUORUM: usize = 900;
/// A stripe of 11.5 MB, coded.
const SLIVER_BYTES: [usize; 2] = [14_400, 12_800];
/// Enough for each of 20 stores to meet a checkpoint.
const STRIPES: u32 = 180;
/// 400 uploads a minute, of 32 MB on average, are 2 or 3 stripes every 150 ms.
const BURST: u32 = 3;
const GAP: Duration = Duration::from_millis(160);
const READERS: u32 = 8;

struct Fleet {
    stores: Vec<Store>,
    noise: Bytes,
    _data_dir: TempDir,
}

impl Fleet {
    fn new(stores: usize, parent: &str) -> Arc<Fleet> {
        let data_dir = TempDir::new_in(parent).unwrap();
        let open =
            |i: usize| Store::open(OsDisk::new(data_dir.path().join(i.to_string())), "bench");
        let stores = (0..stores).map(|i| open(i).unwrap()).collect();
        let mut noise = vec![0; SHARDS * SLIVER_BYTES[0]];
        rand::rng().fill_bytes(&mut noise);
        Arc::new(Fleet { stores, noise: noise.into(), _data_dir: data_dir })
    }

    /// The stores that hold a stripe, with their shards. More stores than shards take two volumes.
    fn holders(&self, number: u32) -> impl Iterator<Item = (&Store, Stripe, Vec<Shard>)> {
        let width = self.stores.len().min(SHARDS);
        let volume = number as usize % (self.stores.len() / width);
        let id = StripeId { volume: Volume(volume as u16), number: numbered(number) };
        let stripe = Stripe { id, root: Root([1; 32]), data_len: 0, manifest_len: 0 };
        (0..width).map(move |i| {
            let shards = (i..SHARDS).step_by(width).map(|shard| Shard(shard as u16)).collect();
            (&self.stores[volume * width + i], stripe, shards)
        })
    }

    /// The time from when it was due until a quorum of shards had it.
    async fn upload(self: Arc<Self>, number: u32, due: Instant) -> Duration {
        tokio::time::sleep_until(due.into()).await;
        let noise = &self.noise;
        let puts = self.holders(number).map(|(store, stripe, shards)| async move {
            let sliver = |axis: Axis, shard: Shard| {
                let (start, len) = (shard.index() * SLIVER_BYTES[0], SLIVER_BYTES[axis as usize]);
                Sliver { stripe, shard, axis, bytes: noise.slice(start..start + len) }
            };
            let slivers = Axis::BOTH.map(|axis| shards.iter().map(move |&s| sliver(axis, s)));
            store.put(slivers.into_iter().flatten().collect(), Purpose::Upload).await.unwrap();
            shards.len()
        });
        let mut puts: FuturesUnordered<_> = puts.collect();
        let mut acknowledged = 0;
        while acknowledged < QUORUM {
            acknowledged += puts.next().await.unwrap();
        }
        let latency = due.elapsed();
        puts.count().await;
        latency
    }

    async fn paced(self: &Arc<Self>, numbers: Range<u32>) -> String {
        let (start, first) = (Instant::now(), numbers.start);
        let upload = |n| tokio::spawn(self.clone().upload(n, start + GAP * ((n - first) / BURST)));
        let mut times = try_join_all(numbers.map(upload)).await.unwrap();
        times.sort();
        let ms = |percent: usize| times[times.len() * percent / 100].as_secs_f64() * 1e3;
        format!("p50 {:.1} p90 {:.1} p99 {:.1} ms", ms(50), ms(90), ms(99))
    }

    /// Reads every primary, and gives GB/s.
    fn read_back(&self) -> f64 {
        let start = Instant::now();
        thread::scope(|scope| {
            for reader in 0..READERS {
                let numbers = (reader..STRIPES).step_by(READERS as usize);
                scope.spawn(|| {
                    for (store, stripe, shards) in numbers.flat_map(|n| self.holders(n)) {
                        let slivers =
                            store.read(&stripe, Axis::Primary, &shards, Purpose::Download);
                        assert!(slivers.iter().all(Option::is_some));
                    }
                });
            }
        });
        gigabytes(SLIVER_BYTES[0]) / start.elapsed().as_secs_f64()
    }

    async fn remove(self: Arc<Self>, wanted: fn(&Slice) -> bool) -> Duration {
        let start = Instant::now();
        let calls = self.stores.iter().flat_map(|store| {
            let slices = store.slices().into_iter().filter(wanted);
            slices.map(|slice| store.remove(slice, (0..STRIPES).map(numbered).collect()))
        });
        try_join_all(calls.collect::<Vec<_>>()).await.unwrap();
        start.elapsed()
    }
}

fn gigabytes(bytes_a_shard: usize) -> f64 {
    (STRIPES as usize * SHARDS * bytes_a_shard) as f64 / 1e9
}

fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut args = std::env::args().skip(1).filter(|arg| arg != "--bench");
    let stores = args.next().map_or(20, |count| count.parse().expect("a number of stores"));
    let parent = args.next().unwrap_or(env!("CARGO_TARGET_TMPDIR").into());

    let fleet = Fleet::new(stores, &parent);
    let cpu = cpu_seconds();
    println!("paced uploads: {}", fleet.paced(0..STRIPES).await);
    println!("read back: {:.1} GB/s, again {:.1} GB/s", fleet.read_back(), fleet.read_back());
    println!("CPU for both: {:.1} s", cpu_seconds() - cpu);
    let removal = tokio::spawn(fleet.clone().remove(|slice| slice.shard.0 < 80));
    let beside = fleet.paced(STRIPES..STRIPES + 6 * BURST).await;
    println!("removing 8%: {:.1?}, with uploads at {beside}", removal.await.unwrap());
    drop(fleet);

    let fleet = Fleet::new(stores, &parent);
    let start = Instant::now();
    let uploads = (0..STRIPES).map(|number| tokio::spawn(fleet.clone().upload(number, start)));
    futures::stream::iter(uploads).buffer_unordered(16).map(Result::unwrap).count().await;
    let rate = gigabytes(SLIVER_BYTES.iter().sum()) / start.elapsed().as_secs_f64();
    println!("16 stripes at a time: {rate:.2} GB/s");
}

fn numbered(extent: u32) -> StripeNumber {
    Extent(extent.into()).stripe(0)
}
