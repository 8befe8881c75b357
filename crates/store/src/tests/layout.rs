//! Where slivers end up, counted in reads, writes and blocks.

use super::*;
use crate::BLOCK;

const LEN: usize = 10_000;

fn key(extent: u64, place: u8) -> Key {
    Key { slice: slice(0), axis: Axis::Primary, number: Extent(extent).stripe(place) }
}

fn plain(key: Key) -> Sliver {
    let Sliver { stripe, .. } = sliver(key);
    let (stripe, bytes) =
        (Stripe { manifest_len: 0, ..stripe }, vec![key.number.place(); LEN].into());
    Sliver { stripe, bytes, ..sliver(key) }
}

fn whole(extents: impl IntoIterator<Item = u64>) -> Vec<Key> {
    extents.into_iter().flat_map(|extent| (0..8).map(move |place| key(extent, place))).collect()
}

fn set(keys: &[Key]) -> StripeSet {
    keys.iter().map(|key| key.number).collect()
}

fn roomy(kind: DiskKind) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let Limits { commit_interval, slack_bytes, .. } = Limits::tiny(kind);
    disk.state().limits =
        Limits { segment_bytes: 256 << 10, commit_interval, slack_bytes, ..Limits::of(kind) };
    disk
}

/// Forty uploads at a time, each sending a stripe in its turn.
fn upload(store: &Stepped, extents: std::ops::Range<u64>) {
    for first in extents.step_by(40) {
        for (place, extent) in
            (0..8).flat_map(|place| (first..first + 40).map(move |it| (place, it)))
        {
            store.wait(store.put(vec![plain(key(extent, place))], Purpose::Upload)).unwrap();
        }
    }
    store.finish_chores();
}

fn read_all(store: &Store, keys: &[Key]) {
    let batch = store.read_slice(slice(0), Axis::Primary, &set(keys), usize::MAX, Purpose::Copy);
    assert!(
        batch
            .slivers
            .iter()
            .map(|it| &it.bytes)
            .eq(&Vec::from_iter(keys.iter().map(|&it| plain(it).bytes)))
    );
}

#[test]
fn interleaved_uploads_are_written_an_extent_to_a_piece_and_read_back_in_one_go() {
    let disk = roomy(Hdd);
    upload(&Stepped::open(&disk), 0..200);
    assert!(names(&disk, "wal").len() < 30, "segments are used again");
    let store = Stepped::open(&disk);
    let file = store.index().files().next().cloned().unwrap();
    let table = store.reader(Purpose::Control).table(&file).unwrap();
    let pieces = file.cover(&table, &file.held);
    assert!(pieces.len() >= 160 && pieces.iter().all(|(piece, _)| piece.bytes as usize == 8 * LEN));

    let before = disk.state().direct_reads;
    read_all(&store, &whole(0..200));
    let parts = file.len.div_ceil(store.0.0.shared.data_dir.gate.longest_request(Purpose::Copy));
    assert_eq!((disk.state().direct_reads - before) as u64, parts);

    let before = disk.state().direct_reads;
    assert_eq!(store.scrub(usize::MAX), 1600 * LEN);
    let parts = file.len.div_ceil(store.0.0.shared.data_dir.gate.longest_request(Purpose::Scrub));
    let (reads, in_log) = (disk.state().direct_reads - before, 1600 - file.held.len());
    assert!(reads as u64 <= parts + 1 + in_log / 16, "a scrub also reads the table, and the log");
}

#[test]
fn an_extent_that_ends_a_blob_leaves_memory_at_the_next_checkpoint() {
    let disk = roomy(Hdd);
    disk.state().limits.tail_segments = 1;
    let store = Stepped::open(&disk);
    let mut slivers = Vec::from_iter(whole(0..4).into_iter().map(plain));
    slivers[15].stripe.manifest_len = 1000;
    store.wait(store.put(slivers, Purpose::Upload)).unwrap();
    store.finish_chores();
    assert_eq!(store.index().files().next().unwrap().held, set(&whole([1])));
}

#[test]
fn small_blobs_are_gathered_until_their_extent_is_full() {
    let store = Stepped::open(&roomy(Hdd));
    for place in 0..=u8::MAX {
        assert_eq!(store.index().files().count(), 0);
        let mut sliver = plain(key(0, place));
        sliver.stripe.manifest_len = 100;
        store.put_now(&[sliver], Purpose::Upload);
        store.1.lock().checkpoints.make_due();
        store.finish_chores();
    }
    let file = store.index().files().next().unwrap().clone();
    assert_eq!((file.held.len(), file.recent.len()), (256, 2));
}

#[test]
fn a_scrub_reads_what_is_still_gathered_from_the_log_in_long_reads() {
    let disk = roomy(Hdd);
    let store = Stepped::open(&disk);
    store.wait(join_all(
        whole(0..2).into_iter().map(|it| store.put(vec![plain(it)], Purpose::Upload)),
    ));
    let before = disk.state().direct_reads;
    assert_eq!((store.scrub(1 << 20), disk.state().direct_reads - before), (16 * LEN, 1));
}

#[test]
fn a_scrub_of_flash_reads_many_headers_at_once() {
    let disk = disk_of(Flash, 0);
    disk.state().limits = Limits { tail_slivers: 200, ..Limits::FLASH };
    let store = Stepped::open(&disk);
    let alone = Vec::from_iter((0..200).map(|extent| key(extent, 0)));
    store.wait(store.put(alone.iter().copied().map(plain).collect(), Purpose::Upload)).unwrap();
    store.finish_chores();
    let before = disk.state().direct_reads;
    assert_eq!(store.verify_across(&[slice(0)], &set(&alone), usize::MAX).bytes, 200 * LEN);
    assert!(disk.state().direct_reads - before < 20);
}

#[test]
fn slivers_are_verified_without_their_lists_and_those_on_the_disk_though_memory_has_them() {
    let disk = disk_of(Flash, 0);
    disk.state().limits = Limits { tail_slivers: 200, ..Limits::FLASH };
    let store = Stepped::open(&disk);
    let alone = Vec::from_iter((0..200).map(|extent| key(extent, 0)));
    store.wait(store.put(alone.iter().copied().map(plain).collect(), Purpose::Upload)).unwrap();
    store.finish_chores();
    let (slices, stripes) = ([slice(0)], set(&alone));
    let sound = || store.verify_slivers(&slices, &Axis::BOTH, &stripes, usize::MAX).sound.len();
    assert_eq!((sound(), store.verify_lists(&slices, &stripes).failed.len()), (200, 0));

    let files = disk.state().extents();
    for (file, bytes) in files.into_iter().filter(|it| it.0.starts_with("slice")) {
        bytes.step_by(16).for_each(|at| disk.state().rot(&file, at, 1));
    }
    assert_eq!(sound(), 200);
    assert_eq!(store.verify_lists(&slices, &stripes).failed.len(), 200);
}

#[test]
fn only_uploads_to_a_hard_disk_are_written_twice() {
    for (kind, purpose, times) in [
        (Flash, Purpose::Upload, 1),
        (Flash, Purpose::Copy, 1),
        (Hdd, Purpose::Copy, 1),
        (Hdd, Purpose::Upload, 2),
    ] {
        let disk = roomy(kind);
        let store = Stepped::open(&disk);
        for first in (0..400).step_by(10) {
            store
                .wait(store.put(whole(first..first + 10).into_iter().map(plain).collect(), purpose))
                .unwrap();
        }
        let ratio = disk.state().written_bytes as f64 / store.stats().stored_bytes as f64;
        assert!((ratio - times as f64).abs() < 0.1, "{kind:?}, {purpose:?}: {ratio}");
    }
}

#[test]
fn scattered_removals_are_compacted_away_and_leave_no_holes() {
    let (disk, mut rng) = (roomy(Hdd), SmallRng::seed_from_u64(0));
    let store = Stepped::open(&disk);
    let mut live = Vec::from_iter((0..400).map(|it| it * 16));
    for extents in live.chunks(10) {
        let slivers = whole(extents.iter().copied()).into_iter().map(plain).collect();
        store.wait(store.put(slivers, Purpose::Copy)).unwrap();
    }
    for _ in 0..10 {
        let dead = Vec::from_iter(live.extract_if(.., |_| rng.random_bool(0.1)));
        store.wait(store.remove(slice(0), set(&whole(dead)))).unwrap();
        store.finish_chores();
        let blocks = disk
            .state()
            .extents()
            .into_iter()
            .filter(|(name, _)| name.starts_with("slice"))
            .count();
        assert!(blocks as u64 * BLOCK < store.stats().stored_bytes * 115 / 100);
        let size = |name: &String| disk.open(name, false).unwrap().size().unwrap().div_ceil(BLOCK);
        assert_eq!(names(&disk, "slice").iter().map(size).sum::<u64>(), blocks as u64);
    }
    read_all(&store, &whole(live));
}

#[test]
fn a_compaction_keeps_up_with_what_happens_to_its_file() {
    let disk = roomy(Hdd);
    disk.state().limits.step_bytes = 20 * LEN;
    let store = Stepped::open(&disk);
    let put = |slivers| store.wait(store.put(slivers, Purpose::Copy)).unwrap();
    let remove = |extents| store.wait(store.remove(slice(0), set(&whole(extents)))).unwrap();
    put(whole(0..60).into_iter().map(plain).collect());
    let old = names(&disk, "slice");
    remove(30..60);
    while store.1.lock().rewrite.as_ref().is_none_or(|it| it.new.held.len() < 40) {
        store.1.lock().take_turn();
    }
    // What it has copied goes, and some comes back with other bytes. What it hasn't, rots.
    remove(0..5);
    let changed = |key| Sliver { bytes: vec![99; LEN].into(), ..plain(key) };
    put(whole(0..4).into_iter().map(changed).collect());
    let at = store.reader(Purpose::Control).find(key(29, 7)).unwrap().range.start;
    disk.state().rot(&old[0], at, 1);
    store.finish_chores();
    // The file stays for the sake of what is doubted, until that has gone and there is more to gain.
    assert!(names(&disk, "slice") == old && !holds(&store, key(29, 7)));
    store.wait(store.remove(slice(0), set(&[key(29, 7)]))).unwrap();
    put(whole(30..60).into_iter().map(plain).collect());
    remove(30..60);
    while store.1.lock().rewrite.as_ref().is_none_or(|it| it.new.held.len() < 40) {
        store.1.lock().take_turn();
    }
    remove(0..5);
    put(whole(0..4).into_iter().map(changed).collect());
    store.finish_chores();

    assert!(names(&disk, "slice").iter().all(|name| !old.contains(name)));
    drop(store);
    let store = Stepped::open(&disk);
    let all =
        store.read_slice(slice(0), Axis::Primary, &set(&whole(0..60)), usize::MAX, Purpose::Copy);
    let expected = whole(0..4).into_iter().map(changed).chain(whole(5..30).into_iter().map(plain));
    assert!(
        all.slivers.into_iter().map(|it| it.bytes).eq(expected.take(29 * 8 - 1).map(|it| it.bytes))
    );
    assert_eq!((store.stats().stored_bytes, store.stats().rotten), ((29 * 8 - 1) * LEN as u64, 0));
}

#[test]
fn a_hard_disk_that_cannot_flush_stops_gathering() {
    let disk = roomy(Hdd);
    let store = Stepped::open(&disk);
    disk.state().unwritable = Some("slice");
    let put = |extent| {
        store.wait(store.put(whole([extent]).into_iter().map(plain).collect(), Purpose::Upload))
    };
    let taken = (0..1000).take_while(|&extent| put(extent).is_ok()).count() as u64;
    assert!(taken < 50);
    disk.state().unwritable = None;
    put(taken).unwrap();
    read_all(&store, &whole(0..=taken));
}

#[test]
fn checkpoints_do_not_keep_a_small_disk_from_compacting_while_it_has_the_room() {
    let disk = MemoryDisk::new(0);
    disk.state().room = 2000;
    disk.state().limits =
        Limits { commit_interval: Duration::ZERO, tail_records: 1, ..Limits::HDD };
    let store = Stepped::open(&disk);
    // The slivers are two thirds of the disk, and with the padding of their appends all of it.
    for extent in 0..260 {
        let of_shard = |shard| {
            let Sliver { stripe, shard, axis, .. } = long_sliver(shard, extent);
            let stripe = Stripe { manifest_len: 100, ..stripe };
            Sliver { stripe, shard, axis, bytes: vec![7; 2500].into() }
        };
        store.put_now(&Vec::from_iter((0..8).map(of_shard)), Purpose::Upload);
        assert!(disk.state().blocks_used() < 1900, "it is full after {extent} extents");
    }
}
