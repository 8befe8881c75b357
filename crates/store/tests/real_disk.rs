//! The store through its public face, on the file systems that it will meet.

#[path = "real_disk/held_writer.rs"]
mod held_writer;

use std::{fs, ops::Range, os::unix::fs::MetadataExt, path::Path, process::Command};

use futures::executor::block_on;
use held_writer::Hold;
use protocol::{
    Axis, ClusterId, Code, CommitNumber, Epoch, Extent, HighWaterMark, Purpose, Root, Shard, Slice,
    Stripe, StripeId, StripeNumber, StripeSet, Volume,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use store::{DiskKind, Error, Limits, OsDisk, Sliver, Store};
use tempfile::TempDir;

/// A directory on the build's disk, and one on tmpfs.
fn dirs() -> [TempDir; 2] {
    [env!("CARGO_TARGET_TMPDIR"), "/dev/shm"].map(|parent| TempDir::new_in(parent).unwrap())
}

fn open(path: impl AsRef<Path>) -> Store {
    Store::open(OsDisk::new(path.as_ref()).with_limits(Some(Limits::FLASH)), "node-1").unwrap()
}

/// 32 to an extent, as in a large upload.
fn numbered(nth: u32) -> StripeNumber {
    Extent(u64::from(nth / 32)).stripe((nth % 32) as u8)
}

fn stripe(number: u32) -> Stripe {
    let id = StripeId { volume: Volume(3), number: numbered(number) };
    Stripe { id, root: Root([number as u8; 32]), data_len: number, manifest_len: 7 }
}

fn slice(shard: u16) -> Slice {
    Slice { volume: Volume(3), shard: Shard(shard) }
}

/// A stripe as a node receives it: all the primaries, then all the secondaries.
fn slivers(number: u32, shards: Range<u16>, len: usize) -> Vec<Sliver> {
    let sliver = |axis, shard| {
        let mut bytes = vec![0; len];
        let seed = u64::from(number) << 32 | u64::from(shard) << 1 | axis as u64;
        SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
        Sliver { stripe: stripe(number), shard: Shard(shard), axis, bytes: bytes.into() }
    };
    Axis::BOTH.iter().flat_map(|&axis| shards.clone().map(move |s| sliver(axis, s))).collect()
}

fn put(store: &Store, slivers: Vec<Sliver>) {
    block_on(store.put(slivers, Purpose::Upload)).unwrap();
}

fn assert_reads(store: &Store, slivers: &[Sliver]) {
    for run in slivers.chunk_by(|a, b| (a.stripe, a.axis) == (b.stripe, b.axis)) {
        let shards: Vec<_> = run.iter().map(|sliver| sliver.shard).collect();
        let expected: Vec<_> = run.iter().map(|sliver| Some(sliver.bytes.clone())).collect();
        for purpose in [Purpose::Download, Purpose::Scrub] {
            assert!(store.read(&run[0].stripe, run[0].axis, &shards, purpose) == expected);
        }
    }
}

fn allocated(data_dir: &TempDir) -> u64 {
    let files = fs::read_dir(data_dir).unwrap();
    // A file may be deleted while we look.
    files.filter_map(|file| Some(file.unwrap().metadata().ok()?.blocks() * 512)).sum()
}

#[test]
fn slivers_of_every_size_come_back_after_a_restart_and_from_a_copy() {
    let lens = [0, 1, 1600, 4095, 4096, 4097, 29_000, 5_000_000];
    let all: Vec<_> = (0..).zip(lens).map(|(n, len)| slivers(n << 29, 0..3, len)).collect();
    let kinds = [DiskKind::Flash, DiskKind::Hdd];
    for (kind, data_dir) in kinds.into_iter().flat_map(|kind| dirs().map(|dir| (kind, dir))) {
        let (original, copy) = (data_dir.path().join("a/b"), data_dir.path().join("copy"));
        let store =
            Store::open(OsDisk::new(&original).with_limits(Some(Limits::of(kind))), "node-1")
                .unwrap();
        for (slivers, purpose) in all.iter().zip([Purpose::Upload, Purpose::Copy].repeat(4)) {
            block_on(store.put(slivers.clone(), purpose)).unwrap();
        }
        assert!(Command::new("cp").arg("-a").args([&original, &copy]).status().unwrap().success());
        assert_reads(&store, &all.concat());
        drop(store);
        for store in [open(original), open(copy)] {
            assert_reads(&store, &all.concat());
            assert_eq!(store.slices(), [slice(0), slice(1), slice(2)]);
            assert_eq!(store.stats().stored_bytes, 6 * lens.iter().sum::<usize>() as u64);
            assert!(store.capacity().unwrap() > store.stats().stored_bytes);
        }
    }
}

#[test]
fn little_space_is_wasted_and_removal_gives_it_back() {
    // Enough slivers for a checkpoint, of sizes that make neighbours share blocks. With whole extents,
    // and with each stripe in an extent by itself. The waste is so many bytes for each sliver, so it
    // is under 3% from 10 KB on. A full stripe's slivers on 1,000 shards are longer than that.
    let cases = [(1, 5000, 104), (32, 5000, 105), (32, 10_000, 103)];
    let cases = cases.into_iter().flat_map(|case| dirs().map(|dir| (case, dir)));
    for ((step, len, percent), data_dir) in cases {
        let (hold, stripes) = (Hold::default(), || (0..200).map(move |nth| nth * step));
        let disk = OsDisk::new(data_dir.path()).with_limits(Some(Limits::FLASH));
        let store = Store::open(hold.around(disk), "node-1").unwrap();
        stripes().for_each(|number| put(&store, slivers(number, 0..50, len)));
        let full = store.stats().stored_bytes;
        assert!(allocated(&data_dir) < full * percent / 100, "{} for {full}", allocated(&data_dir));

        let remove = |shards: Vec<u16>| {
            let calls = shards
                .into_iter()
                .map(|s| store.remove(slice(s), stripes().map(numbered).collect()));
            // Each commit keeps blocks of the log until a checkpoint, so their number must not vary.
            hold.queue_together(&store, calls).unwrap();
        };
        remove((0..25).collect());
        assert_eq!(store.stats().stored_bytes, full / 2);
        assert!(allocated(&data_dir) < full * 55 / 100, "{} for {full}", allocated(&data_dir));
        remove((26..50).step_by(2).collect());
        for shard in (25..50).step_by(2) {
            stripes().for_each(|n| assert_reads(&store, &slivers(n, shard..shard + 1, len)));
        }
        remove((25..50).step_by(2).collect());
        assert_eq!((store.slices(), store.stats().stored_bytes), (vec![], 0));
        // The reserve has grown with the store.
        let left = allocated(&data_dir);
        assert!(left < 300_000 * len as u64 / 5000, "{left} left of {full}");
        let mut names = fs::read_dir(&data_dir).unwrap().map(|file| file.unwrap().file_name());
        assert!(!names.any(|name| name.to_string_lossy().starts_with("slice")));
    }
}

#[test]
fn a_put_is_idempotent_and_never_replaces_a_root() {
    let [data_dir, _] = dirs();
    let store = open(&data_dir);
    let pair = slivers(9, 0..1, 100);
    put(&store, vec![pair[0].clone(), pair[0].clone()]);
    put(&store, vec![pair[0].clone()]);
    assert_eq!(store.stats().written_bytes(Purpose::Upload), 100);

    let other = Stripe { root: Root([0xee; 32]), ..stripe(9) };
    for sliver in &pair {
        let forged = vec![Sliver { stripe: other, ..sliver.clone() }];
        assert!(matches!(block_on(store.put(forged, Purpose::Copy)), Err(Error::OtherRoot(_))));
    }
    assert_eq!(store.read(&other, Axis::Primary, &[Shard(0)], Purpose::Copy), [None]);
    assert_eq!(
        store.read(&stripe(9), Axis::Primary, &[Shard(1), Shard(0)], Purpose::Copy),
        [None, Some(pair[0].bytes.clone())]
    );
    assert_eq!(store.stats().read_bytes(Purpose::Copy), 100);
    assert_eq!(
        (store.describe(slice(0), numbered(9)), store.describe(slice(0), numbered(8))),
        (Some(stripe(9)), None)
    );
    assert!(
        store.holds(slice(0), Axis::Primary, numbered(9))
            && !store.holds(slice(0), Axis::Secondary, numbered(9))
    );
    let lacking = store.lacking(slice(0), Axis::Primary, &(8..11).map(numbered).collect());
    assert_eq!(lacking, StripeSet::from([8, 10].map(numbered)));
}

#[test]
fn a_data_directory_has_one_user_one_node_and_one_cluster() {
    let [data_dir, _] = dirs();
    let (cluster, code) = (ClusterId([1; 16]), Code::red_stuff(10, 2).unwrap());
    let ours = HighWaterMark { cluster, code, epoch: Epoch(2), commit_number: CommitNumber(8) };
    let theirs =
        HighWaterMark { cluster: ClusterId([2; 16]), commit_number: CommitNumber(9), ..ours };
    let store = open(&data_dir);
    assert!(matches!(Store::open(OsDisk::new(data_dir.path()), "node-1"), Err(Error::InUse)));
    assert_eq!(store.high_water_mark(), None);
    store.record_high_water_mark(ours).unwrap();
    store
        .record_high_water_mark(HighWaterMark {
            epoch: Epoch(0),
            commit_number: CommitNumber(5),
            ..ours
        })
        .unwrap();
    assert!(matches!(store.record_high_water_mark(theirs), Err(Error::OtherCluster(_))));
    drop(store);
    assert!(matches!(
        Store::open(OsDisk::new(data_dir.path()), "node-2"),
        Err(Error::OtherNode(_))
    ));
    assert_eq!(open(&data_dir).high_water_mark(), Some(ours));
}

/// As after `umount -l`, which leaves an empty mount point. It takes no new slivers.
#[test]
fn a_data_directory_that_is_out_of_place_is_used_all_the_same() {
    for kind in [DiskKind::Flash, DiskKind::Hdd] {
        let [parent, _] = dirs();
        let (path, elsewhere) = (parent.path().join("node"), parent.path().join("elsewhere"));
        let limits = Some(Limits { tail_records: 1, ..Limits::of(kind) });
        let open = || Store::open(OsDisk::new(&path).with_limits(limits), "node-1").unwrap();
        let [before, removed, refused] = [0, 1, 2].map(|number| slivers(number, 0..3, 300_000));
        let store = open();
        block_on(store.put([&before[..], &removed].concat(), Purpose::Copy)).unwrap();
        drop(store);

        let store = open();
        fs::rename(&path, &elsewhere).unwrap();
        fs::create_dir(&path).unwrap();
        assert_reads(&store, &before);
        for purpose in [Purpose::Upload, Purpose::Copy] {
            assert!(matches!(
                block_on(store.put(refused.clone(), purpose)),
                Err(Error::OutOfPlace)
            ));
        }
        assert!(matches!(block_on(store.check_writes()), Err(Error::OutOfPlace)));
        // This makes the run's first segment.
        block_on(store.remove(slice(0), [numbered(1)].into())).unwrap();
        drop(store);
        fs::remove_dir(&path).expect("nothing is written to the mount point");
        fs::rename(&elsewhere, &path).unwrap();
        let store = open();
        assert_reads(&store, &before);
        assert_eq!(store.held(slice(0), Axis::Primary), [numbered(0)].into());
    }
}

/// The descriptor that is open would go on working, and a restart would find the older copy.
#[test]
fn nothing_is_written_to_a_log_that_has_been_moved_aside_for_a_copy() {
    let [dir, _] = dirs();
    let (log, limits) = (dir.path().join("log-00000001"), Some(Limits::FLASH));
    let open = || Store::open(OsDisk::new(dir.path()).with_limits(limits), "node-1").unwrap();
    let [before, after] = [0, 1].map(|number| slivers(number, 0..3, 30_000));
    let store = open();
    block_on(store.put(before.clone(), Purpose::Upload)).unwrap();
    fs::rename(&log, dir.path().join("aside")).unwrap();
    fs::copy(dir.path().join("aside"), &log).unwrap();
    block_on(store.put(after.clone(), Purpose::Upload)).unwrap();
    drop(store);
    assert_reads(&open(), &[before, after].concat());
}

#[test]
fn a_directory_has_one_fingerprint_and_a_copy_in_its_place_another() {
    let dir = tempfile::tempdir().unwrap();
    let fingerprint = || {
        let disk = OsDisk::new(dir.path().join("data")).with_limits(Some(Limits::FLASH));
        Store::open(disk, "node").unwrap().fingerprint()
    };
    let first = fingerprint();
    assert_eq!(fingerprint(), first);
    let swap = "cp -a data copy && rm data/* && mv copy/* data";
    assert!(
        std::process::Command::new("sh")
            .args(["-c", swap])
            .current_dir(&dir)
            .status()
            .unwrap()
            .success()
    );
    assert_ne!(fingerprint(), first);
}
