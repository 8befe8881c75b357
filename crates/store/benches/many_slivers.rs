//! One node with millions of tiny slivers: its memory, its restart, and finding what it lacks.
//!
//! `cargo bench -p store --bench many_slivers -- [MILLIONS] [DIR]` needs 200 MB a million.

use std::{env, fs, process::Command, time::Instant};

use bytes::Bytes;
use futures::executor::block_on;
use protocol::{
    Axis, Extent, Purpose, Root, Shard, Slice, Stripe, StripeId, StripeNumber, StripeSet, Volume,
};
use store::{OsDisk, Sliver, Store};
use tempfile::TempDir;

const SHARDS: u16 = 16;
const STRIPES_A_PUT: usize = 512;

fn stripe(number: StripeNumber) -> Stripe {
    let id = StripeId { volume: Volume(0), number };
    Stripe { id, root: Root([number.extent().0 as u8; 32]), data_len: 1, manifest_len: 0 }
}

/// Numbers are leased in blocks of 1,024, and gateways leave the end of some unused.
fn live(millions: usize) -> StripeSet {
    let stripes = millions * 1_000_000 / (2 * usize::from(SHARDS));
    let extents = (0..).filter(|extent| extent % 4096 < 4000).take(stripes);
    extents.map(|extent| Extent(extent).stripe(0)).collect()
}

fn is_missed(number: StripeNumber) -> bool {
    number.extent().0 % 1000 == 999
}

fn peak_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim().into()
}

fn fill(data_dir: &str, millions: usize) {
    let store = Store::open(OsDisk::new(data_dir), "bench").unwrap();
    let start = Instant::now();
    let mut numbers = live(millions).into_iter().filter(|&number| !is_missed(number)).peekable();
    while numbers.peek().is_some() {
        let slivers = numbers.by_ref().take(STRIPES_A_PUT).flat_map(|number| {
            let (stripe, bytes) = (stripe(number), Bytes::from_static(&[7; 64]));
            let places =
                Axis::BOTH.into_iter().flat_map(|a| (0..SHARDS).map(move |s| (a, Shard(s))));
            places.map(move |(axis, shard)| Sliver { stripe, shard, axis, bytes: bytes.clone() })
        });
        block_on(store.put(slivers.collect(), Purpose::Upload)).unwrap();
    }
    println!("filled in {:.1?}, peak memory {}", start.elapsed(), peak_memory());
}

/// Drops the directory from the page cache, as a reboot would.
fn evict(data_dir: &str) {
    for file in fs::read_dir(data_dir).unwrap() {
        let file = fs::File::open(file.unwrap().path()).unwrap();
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

fn restart(data_dir: &str, millions: usize) {
    evict(data_dir);
    let live = live(millions);
    let start = Instant::now();
    let store = Store::open(OsDisk::new(data_dir), "bench").unwrap();
    assert!(
        store.read(&stripe(Extent(5).stripe(0)), Axis::Primary, &[Shard(3)], Purpose::Download)[0]
            .is_some()
    );
    println!("serving {:.1?} after a restart", start.elapsed());

    let start = Instant::now();
    let lacking = |slice: Slice| Axis::BOTH.map(|axis| store.lacking(slice, axis, &live).len());
    let found: u64 = store.slices().into_iter().flat_map(lacking).sum();
    println!("found {found} lacking in {:.1?}, peak memory {}", start.elapsed(), peak_memory());
    let missed = live.iter().filter(|&number| is_missed(number)).count() as u64;
    assert_eq!(found, missed * 2 * u64::from(SHARDS));
}

/// Each phase runs in a process of its own, so that its memory is its own.
fn main() {
    let args: Vec<_> = env::args().skip(1).filter(|arg| arg != "--bench").collect();
    match &args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["fill", data_dir, millions] => fill(data_dir, millions.parse().unwrap()),
        ["restart", data_dir, millions] => restart(data_dir, millions.parse().unwrap()),
        args => {
            let parent = args.get(1).unwrap_or(&env!("CARGO_TARGET_TMPDIR"));
            for millions in args.first().map_or(vec!["2", "20"], |millions| vec![millions]) {
                println!("{millions} million slivers");
                let data_dir = TempDir::new_in(parent).unwrap();
                for phase in ["fill", "restart"] {
                    let mut phase_alone = Command::new(env::current_exe().unwrap());
                    phase_alone.arg(phase).arg(data_dir.path()).arg(millions);
                    assert!(phase_alone.status().unwrap().success());
                }
            }
        }
    }
}
