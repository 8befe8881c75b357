//! How many requests a file that has been zeroed costs. Each finding of zeros takes four to confirm.

use super::*;

const SHARDS: u16 = 40;
const STRIPES: u64 = 20;
const SLIVERS: usize = SHARDS as usize * STRIPES as usize;

fn stripes() -> impl Iterator<Item = Vec<Sliver>> {
    let short =
        |shard, extent| Sliver { bytes: vec![7; 4000].into(), ..long_sliver(shard, extent) };
    (0..STRIPES).map(move |extent| Vec::from_iter((0..SHARDS).map(|shard| short(shard, extent))))
}

/// With one segment.
fn filled(has_checkpoint: bool) -> (MemoryDisk, Stepped) {
    let disk = MemoryDisk::new(0);
    let tail_records = if has_checkpoint { STRIPES as usize } else { 1 << 20 };
    disk.state().limits = Limits { tail_records, ..Limits::FLASH };
    let store = Stepped::open(&disk);
    stripes().for_each(|slivers| store.put_now(&slivers, Purpose::Upload));
    store.finish_chores();
    disk.state().limits = Limits::FLASH;
    (disk, store)
}

fn zero(disk: &MemoryDisk, kind: &str, from: u64) {
    for name in names(disk, kind) {
        let file = disk.open(&name, false).unwrap();
        file.write(from, &[&vec![0; (file.size().unwrap() - from) as usize]]).unwrap();
        file.sync().unwrap();
    }
}

fn requests(disk: &MemoryDisk, work: impl FnOnce()) -> usize {
    let before = disk.state().direct_reads;
    work();
    disk.state().direct_reads - before
}

#[test]
fn zeroed_slivers_that_lie_side_by_side_are_confirmed_together() {
    let (disk, store) = filled(false);
    zero(&disk, "log", 100);
    let (slices, all) = (store.slices(), store.held(slice(0), Axis::Primary));
    let scrub = || assert_eq!(store.verify_across(&slices, &all, 1 << 30).failed, all);
    assert!(requests(&disk, scrub) < SLIVERS / 10);
}

#[test]
fn so_are_the_blocks_that_a_start_walks_through() {
    let (disk, store) = filled(false);
    drop(store);
    zero(&disk, "log", 100);
    assert!(requests(&disk, || drop(Stepped::open(&disk))) < SLIVERS / 2);
}

#[test]
fn healing_confirms_no_zeros_again_and_again() {
    for (kind, most) in [("log", 2), ("slice", 12)] {
        let (disk, store) = filled(true);
        drop(store);
        zero(&disk, kind, 100);
        let store = Stepped::open(&disk);
        store.scrub(1 << 30);
        let heal = || {
            stripes().flatten().for_each(|sliver| store.put_now(&[sliver], Purpose::Rebuild));
            store.finish_chores();
        };
        assert!(requests(&disk, heal) < most * SLIVERS, "{kind}");
        assert_eq!(assert_truthful(&store, &Vec::from_iter(stripes().flatten())), SLIVERS);
    }
}

#[tokio::test(start_paused = true)]
async fn spot_checks_that_come_often_probe_no_more_files() {
    let (disk, all) = (
        MemoryDisk::new(0),
        (0..600).map(|shard| Sliver { bytes: vec![7].into(), ..long_sliver(shard, 0) }),
    );
    disk.state().limits = Limits { tail_records: 1, step_files: 600, ..Limits::FLASH };
    let store = Stepped::open(&disk);
    store.put_now(&Vec::from_iter(all), Purpose::Upload);
    store.finish_chores();
    assert!(store.check_reads());
    for (seconds, probes) in [(10, 512), (5, 256), (0, 128)] {
        tokio::time::advance(Duration::from_secs(seconds)).await;
        let made = requests(&disk, || assert!(store.check_reads()));
        assert!((probes..probes + 10).contains(&made), "{made} after {seconds} s");
    }
}

#[test]
fn zeros_that_were_a_lie_are_confirmed_again_the_next_time() {
    let (disk, store) = filled(false);
    let (slices, all) = (store.slices(), store.held(slice(0), Axis::Primary));
    disk.state().lie = Some(crate::memory::Lie { fails: false, share: 1.0, seed: 0 });
    assert_eq!(store.verify_across(&slices, &all, 1 << 30).failed, all);
    store.finish_chores();
    disk.state().lie = None;
    store.look_again_now(None);
    assert_eq!(store.held(slice(0), Axis::Primary), all);

    disk.state().reads_zeros = true;
    store.verify_across(&slices, &all, 1 << 30);
    store.finish_chores();
    disk.state().reads_zeros = false;
    assert_eq!(store.held(slice(0), Axis::Primary), all);
}
