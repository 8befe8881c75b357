//! One of the archive's disks: 16 slices, and 750 uploads under way, each sending a sliver in turn.
//!
//! `cargo bench -p store --bench hard_disk -- DIR STEP...` takes the steps in order, on the store in
//! DIR. Each works flat out, so on a hard disk its time is the disk's.
//!
//! | step | |
//! | --- | --- |
//! | `gateways=N` | through how many the uploads come; each fills files of its own |
//! | `editors=N` | how many are under way, if not 750 |
//! | `upload=GB` | in commits of what arrives in 100 ms |
//! | `age=ROUNDS` | each removes a random tenth of the extents, and uploads as much |
//! | `read=EXTENTS` | random ones, a stripe at a time, as whole reads do |
//! | `hand-over`, `take-over=GB` | the two ends of a handoff |
//! | `extents=MILLIONS` | of one byte each; a full disk has 25 |

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    thread::sleep,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{executor::block_on, future::try_join_all};
use protocol::{Axis, Extent, Purpose, Root, Shard, Slice, Stripe, StripeId, StripeSet, Volume};
use rand::{Rng, RngExt, rngs::ThreadRng, seq::IndexedRandom};
use store::{Limits, OsDisk, Sliver, Store};

/// As a node has.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLICES: u16 = 16;
const SLIVER_BYTES: usize = 29_000;
const SLIVERS_A_COMMIT: usize = 8;
const LEASE: u64 = 1024;
const BATCH_BYTES: usize = 8 << 20;

/// An upload's extent: the next place, and how many it will have.
struct Upload {
    slice: Slice,
    extent: Extent,
    place: u8,
    places: u8,
}

struct Bench {
    dir: String,
    store: Store,
    noise: Bytes,
    rng: ThreadRng,
    /// For each slice, each gateway's next extent, and the first that is not leased.
    leases: Vec<(Vec<u64>, u64)>,
    open: Vec<Upload>,
    editors: usize,
}

fn slice(volume: u16) -> Slice {
    Slice { volume: Volume(volume), shard: Shard(0) }
}

fn stripe(slice: Slice, extent: Extent, place: u8, is_last: bool) -> Stripe {
    let id = StripeId { volume: slice.volume, number: extent.stripe(place) };
    Stripe { id, root: Root([place; 32]), data_len: 23_000_000, manifest_len: is_last.into() }
}

impl Bench {
    fn open(dir: String, limits: Limits) -> Bench {
        let store = Store::open(OsDisk::new(&dir).with_limits(Some(limits)), "bench").unwrap();
        let (mut noise, mut rng) = (vec![0; 16 << 20], rand::rng());
        rng.fill_bytes(&mut noise);
        let unused = |volume| {
            store.held(slice(volume), Axis::Primary).max().map_or(0, |it| it.extent().0 + 1)
        };
        let leases =
            (0..SLICES).map(|it| (vec![unused(it)], unused(it).next_multiple_of(LEASE))).collect();
        Bench { dir, store, noise: noise.into(), rng, leases, open: Vec::new(), editors: 750 }
    }

    /// A third of all extents end a blob, and so are short.
    fn begin(&mut self, volume: u16) -> Upload {
        let (gateways, unleased) = &mut self.leases[usize::from(volume)];
        let gateway = self.rng.random_range(0..gateways.len());
        let next = &mut gateways[gateway];
        if next.is_multiple_of(LEASE) {
            (*next, *unleased) = (*unleased, *unleased + LEASE);
        }
        *next += 1;
        let places = if self.rng.random_ratio(1, 3) { self.rng.random_range(1..32) } else { 32 };
        Upload { slice: slice(volume), extent: Extent(*next - 1), place: 0, places }
    }

    fn sliver(&mut self, upload: &mut Upload, len: usize) -> Sliver {
        upload.place += 1;
        let is_last = upload.place == upload.places && upload.places < 32;
        let stripe = stripe(upload.slice, upload.extent, upload.place - 1, is_last);
        let start = self.rng.random_range(0..self.noise.len() - len);
        Sliver {
            stripe,
            shard: Shard(0),
            axis: Axis::Primary,
            bytes: self.noise.slice(start..start + len),
        }
    }

    fn upload(&mut self, bytes: usize) -> usize {
        for _ in 0..bytes / (SLIVERS_A_COMMIT * SLIVER_BYTES) {
            let mut slivers = Vec::new();
            while slivers.len() < SLIVERS_A_COMMIT {
                while self.open.len() < self.editors {
                    let volume = self.rng.random_range(0..SLICES);
                    let upload = self.begin(volume);
                    self.open.push(upload);
                }
                let mut upload = self.open.swap_remove(self.rng.random_range(0..self.open.len()));
                slivers.push(self.sliver(&mut upload, SLIVER_BYTES));
                self.open.extend(Some(upload).filter(|it| it.place < it.places));
            }
            block_on(self.store.put(slivers, Purpose::Upload)).unwrap();
        }
        bytes
    }

    fn age(&mut self, rounds: usize) -> usize {
        let full = self.store.stats().stored_bytes;
        let round = |_| {
            let removals = (0..SLICES).map(slice).map(|slice| {
                let held = self.store.held(slice, Axis::Primary);
                self.store
                    .remove(slice, held.extents().filter(|_| rand::random_bool(0.1)).collect())
            });
            block_on(try_join_all(removals)).unwrap();
            self.upload((full - self.store.stats().stored_bytes) as usize)
        };
        (0..rounds).map(round).sum()
    }

    fn read(&mut self, extents: usize) -> usize {
        let held = Vec::from_iter(
            self.store.slices().into_iter().map(|it| (it, self.store.held(it, Axis::Primary))),
        );
        let mut read_one = |_| {
            let (slice, held) = held.choose(&mut self.rng).unwrap();
            let extent = held.select(self.rng.random_range(0..held.len())).unwrap().extent();
            let places = held.places(extent);
            let read = |place| {
                let read = |is_last| {
                    let stripe = stripe(*slice, extent, place, is_last);
                    self.store.read_ahead(&stripe, Axis::Primary, &[Shard(0)]).remove(0)
                };
                read(false).or_else(|| read(true)).unwrap().len()
            };
            places.iter().map(read).sum::<usize>()
        };
        (0..extents).map(&mut read_one).sum()
    }

    fn hand_over(&self) -> usize {
        let mut bytes = 0;
        for slice in self.store.slices() {
            let mut left = self.store.held(slice, Axis::Primary);
            while !left.is_empty() {
                let slivers = self
                    .store
                    .read_slice(slice, Axis::Primary, &left, BATCH_BYTES, Purpose::Copy)
                    .slivers;
                bytes += slivers.iter().map(|sliver| sliver.bytes.len()).sum::<usize>();
                left -= &StripeSet::from_iter(slivers.iter().map(|sliver| sliver.stripe.id.number));
            }
        }
        bytes
    }

    /// Puts so many slivers in each slice, `batch` at a time.
    fn copy_in(&mut self, slivers: usize, batch: usize, len: usize, most_places: u8) -> usize {
        let mut bytes = 0;
        for volume in (0..SLICES).flat_map(|volume| std::iter::repeat_n(volume, slivers / batch)) {
            let mut slivers = Vec::new();
            while slivers.len() < batch {
                let mut upload = self.begin(volume);
                slivers.extend(
                    (0..upload.places.min(most_places)).map(|_| self.sliver(&mut upload, len)),
                );
            }
            bytes += slivers.len() * len;
            block_on(self.store.put(slivers, Purpose::Copy)).unwrap();
        }
        bytes
    }

    fn allocated(&self) -> u64 {
        let files = fs::read_dir(&self.dir).unwrap();
        files.filter_map(|file| Some(file.unwrap().metadata().ok()?.blocks() * 512)).sum()
    }

    /// Once compaction has stopped.
    fn report_space(&self) {
        let mut allocated = 0;
        while allocated != self.allocated() {
            allocated = self.allocated();
            sleep(Duration::from_millis(500));
        }
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
        let stored = self.store.stats().stored_bytes as f64;
        let waste = 100.0 * (1.0 - stored / allocated as f64);
        println!(
            "{:.2} GB stored, {waste:.1}% of its space wasted, memory at most {memory}",
            stored / 1e9
        );
    }
}

fn main() {
    let mut args = env::args().skip(1).filter(|arg| arg != "--bench");
    let Some(dir) = args.next() else { return println!("give a directory and some steps") };
    let steps = Vec::from_iter(args);
    let mut limits = Limits { commit_interval: Duration::ZERO, ..Limits::HDD };
    if steps.iter().any(|step| step.starts_with("extents")) {
        limits.bulk_bytes = 0;
    }
    let start = Instant::now();
    let mut bench = Bench::open(dir, limits);
    println!("open: {:.2?}", start.elapsed());
    for step in steps {
        let (name, amount) = step.split_once('=').unwrap_or((&step, "0"));
        let (amount, start) = (amount.parse::<f64>().expect("a number"), Instant::now());
        let in_each_slice = |total: f64| total as usize / usize::from(SLICES);
        let bytes = match name {
            "gateways" => {
                bench
                    .leases
                    .iter_mut()
                    .for_each(|(gateways, _)| gateways.resize(amount as usize, 0));
                continue;
            }
            "editors" => {
                bench.editors = amount as usize;
                continue;
            }
            "upload" => bench.upload((amount * 1e9) as usize),
            "age" => bench.age(amount as usize),
            "read" => bench.read(amount as usize),
            "hand-over" => bench.hand_over(),
            "take-over" => {
                let slivers = in_each_slice(amount * 1e9) / SLIVER_BYTES;
                bench.copy_in(slivers, BATCH_BYTES / SLIVER_BYTES - 32, SLIVER_BYTES, 32)
            }
            "extents" => bench.copy_in(in_each_slice(amount * 1e6), 16 * LEASE as usize, 1, 1),
            _ => panic!("there is no step {name}"),
        };
        let (seconds, gigabytes) = (start.elapsed().as_secs_f64(), bytes as f64 / 1e9);
        println!("{step}: {gigabytes:.2} GB in {seconds:.2} s, {:.1} s a GB", seconds / gigabytes);
    }
    bench.report_space();
}
