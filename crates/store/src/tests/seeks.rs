//! What a storm's decodes cost a hard disk that seeks in 8 ms and reads 200 MB/s.

use std::{collections::BTreeSet, iter};

use rand::seq::SliceRandom;

use super::*;
use crate::BLOCK;

const SEEK: f64 = 0.008;
const BYTES_A_SECOND: f64 = 200e6;

/// What such a disk tests at, and so what a change's bound goes by.
const TIMED_RATE: f64 = 77e6;

/// An upload through eight gateways leaves pieces of about 130 KB.
const PLACES: u8 = 4;
const LEN: usize = 32_000;
const EXTENTS: u64 = 800;

fn extent(extent: u64) -> impl Iterator<Item = Sliver> {
    (0..PLACES).map(move |place| {
        let key =
            Key { slice: slice(0), axis: Axis::Primary, number: Extent(extent).stripe(place) };
        let Sliver { stripe, .. } = sliver(key);
        let stripe = Stripe { manifest_len: (place + 1 == PLACES).into(), ..stripe };
        Sliver { stripe, bytes: vec![place + 1; LEN].into(), ..sliver(key) }
    })
}

/// Uploads overlap, so the file has the extents only roughly in order.
fn filled(rng: &mut SmallRng) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    disk.state().limits =
        Limits { commit_interval: Default::default(), bulk_bytes: 0, ..Limits::HDD };
    let (store, mut extents) = (open(&disk).unwrap(), Vec::from_iter(0..EXTENTS));
    extents.chunks_mut(40).for_each(|it| it.shuffle(rng));
    for it in extents {
        block_on(store.put(extent(it).collect(), Purpose::Copy)).unwrap();
    }
    disk
}

/// The disk's seconds, beginning with an empty page cache.
fn time_to_give(disk: &MemoryDisk, extents: &[u64]) -> f64 {
    let store = open(disk).unwrap();
    disk.state().cached_reads = Some(vec![]);
    for Sliver { stripe, shard, axis, bytes } in extents.iter().copied().flat_map(extent) {
        assert_eq!(store.read(&stripe, axis, &[shard], Purpose::Rebuild), [Some(bytes)]);
    }
    let mut cached = BTreeSet::new();
    let time = |(name, range): (String, std::ops::Range<u64>)| {
        let blocks = iter::repeat(name).zip(range.start / BLOCK..range.end.div_ceil(BLOCK));
        let is_new = Vec::from_iter(blocks.map(|it| cached.insert(it)));
        let runs = is_new.chunk_by(|a, b| a == b).filter(|run| run[0]);
        runs.map(|run| SEEK + run.len() as f64 * BLOCK as f64 / BYTES_A_SECOND).sum::<f64>()
    };
    disk.state().cached_reads.take().unwrap().into_iter().map(time).sum()
}

/// On the grid the bound has time to read a node one and a half times for healing.
#[test]
fn a_storms_decodes_take_a_hard_disk_little_more_than_one_scan() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let (disk, scan) =
        (filled(rng), (EXTENTS * u64::from(PLACES)) as f64 * LEN as f64 / TIMED_RATE);
    for share in [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0] {
        let asked = Vec::from_iter((0..EXTENTS).filter(|_| rng.random_bool(share)));
        let scans = time_to_give(&disk, &asked) / scan;
        assert!(scans <= 1.5, "{share} of the extents take {scans:.2} T");
    }
}

#[test]
fn a_piece_that_is_wanted_alone_is_read_alone() {
    let disk = filled(&mut SmallRng::seed_from_u64(0));
    let asked = Vec::from_iter((0..EXTENTS).step_by(100));
    let each = SEEK + (usize::from(PLACES) * LEN) as f64 / BYTES_A_SECOND;
    // And a seek for the file's table.
    assert!(time_to_give(&disk, &asked) <= 1.01 * (asked.len() as f64 * each + 2.0 * SEEK));
}

/// Background requests go one at a time, each behind the editors', so their number is what counts.
#[test]
fn small_slivers_on_flash_are_read_back_and_copied_in_few_requests() {
    let disk = MemoryDisk::new(0);
    disk.state().limits = Limits { commit_interval: Default::default(), ..Limits::FLASH };
    let (store, slices) = (open(&disk).unwrap(), Vec::from_iter((0..42).map(slice)));
    let numbers = StripeSet::from_iter((0..200).map(numbered));
    for number in numbers.iter() {
        let keys =
            Axis::BOTH.map(|axis| slices.iter().map(move |&slice| Key { slice, axis, number }));
        let small = |key| Sliver { bytes: vec![7; 44].into(), ..sliver(key) };
        let slivers = keys.into_iter().flatten().map(small).collect();
        block_on(store.put(slivers, Purpose::Upload)).unwrap();
    }
    let requests = |read: &dyn Fn() -> usize, slivers| {
        let before = disk.state().direct_reads;
        assert_eq!(read(), slivers);
        disk.state().direct_reads - before
    };
    let verify = || store.verify_slivers(&slices, &Axis::BOTH, &numbers, usize::MAX).sound.len();
    let copy = || {
        let read = Store::read_slice_from_disk;
        read(&store, slice(0), Axis::Primary, &numbers, 1 << 20, Purpose::Copy).slivers.len()
    };
    let requests = [requests(&verify, 200 * 84), requests(&copy, 200)];
    assert!(requests.iter().all(|&it| it < 20), "{requests:?}");
}
