//! Files that are deleted, cut short, zeroed or moved away, behind the store's back.

use protocol::encoding;
use testkit::known_bug::expect_failure;

use self::Harm::*;
use super::*;
use crate::{
    BLOCK, Cache,
    checkpoint::Checkpoint,
    data_dir::{DataDir, Name},
    index_file::IndexFile,
    record::Position,
    register::Register,
    salvage::Lost,
};

fn all() -> Vec<Sliver> {
    Vec::from_iter((0..48).map(|extent| long_sliver(extent as u16 % 2, extent)))
}

/// The last few slivers are only in the log.
fn used(kind: DiskKind) -> MemoryDisk {
    let (all, disk) = (all(), saved(kind, all()[..44].chunks(4)));
    make_lazy(&disk);
    Stepped::open(&disk).put_now(&all[44..], Purpose::Upload);
    disk
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Delete,
    MoveAway,
    CutAt(u64),
    /// It keeps its length, as it does with the next.
    Zero,
    Hollow,
}

/// Each file of slivers or entries, with each thing that can happen to it.
fn harms(disk: &MemoryDisk) -> Vec<(String, Harm)> {
    let of = |name: String| {
        let size = disk.open(&name, false).unwrap().size().unwrap();
        let cuts = [0, size / 2, size.saturating_sub(2 * BLOCK)].map(CutAt);
        // A running store has the slivers of a `wal-N` in memory, and a start checks them all.
        let blanks = [Zero, Hollow].into_iter().filter(|_| !name.starts_with("wal"));
        let all = [Delete, MoveAway].into_iter().chain(cuts).chain(blanks);
        Vec::from_iter(all.map(|how| (name.clone(), how)))
    };
    ["log", "wal", "slice"].iter().flat_map(|files| names(disk, files)).flat_map(of).collect()
}

fn harm(disk: &MemoryDisk, (name, how): &(String, Harm)) {
    println!("{name}: {how:?}");
    let file = disk.open(name, false).unwrap();
    let size = file.size().unwrap();
    match how {
        Delete => disk.delete(name),
        MoveAway => disk.rename(name, "away"),
        CutAt(len) => file.truncate(*len),
        Zero => file.write(0, &[&vec![0; size as usize]]),
        Hollow => file.punch(0..size),
    }
    .and_then(|()| file.sync())
    .unwrap();
}

/// It claims only what it has, now and after a restart, and can be healed.
fn assert_noticed(disk: &MemoryDisk, store: Stepped) {
    let copy = disk.copy();
    assert_truthful(&store, &all());
    assert_truthful(&Stepped::open(&copy), &all());
    store.put_now(&all(), Purpose::Rebuild);
    drop(store);
    assert_eq!(assert_truthful(&Stepped::open(disk), &all()), all().len());
}

#[test]
fn a_start_notices_a_file_that_is_missing_or_cut_short() {
    for sound in KINDS.map(used) {
        for how in harms(&sound) {
            let disk = sound.copy();
            harm(&disk, &how);
            assert_noticed(&disk, Stepped::open(&disk));
        }
    }
}

#[test]
fn a_spot_check_notices_a_file_that_is_missing_or_cut_short() {
    for sound in KINDS.map(used) {
        for how in harms(&sound) {
            let disk = sound.copy();
            let store = Stepped::open(&disk);
            // So that its files are open.
            store.scrub(1 << 20);
            harm(&disk, &how);
            store.check_reads();
            store.finish_chores();
            assert_noticed(&disk, store);
        }
    }
}

/// A write beyond its end would give it its length back, and hide the loss.
#[test]
fn a_file_that_is_cut_short_is_noticed_though_more_is_written() {
    for kind in KINDS {
        let (all, disk) = (all(), disk_of(kind, 0));
        disk.state().limits.segment_bytes = 1 << 30;
        let store = Stepped::open(&disk);
        store.put_now(&all[..8], Purpose::Copy);
        for name in names(&disk, if kind == Hdd { "slice" } else { "log" }) {
            harm(&disk, &(name, CutAt(0)));
        }
        store.put_now(&all[8..], Purpose::Copy);
        store.finish_chores();
        drop(store);
        assert_eq!(assert_truthful(&Stepped::open(&disk), &all), 40);
    }
}

/// The descriptor that is open would go on working, and a restart would find the older copy.
#[test]
fn nothing_is_written_to_a_file_that_an_older_copy_has_replaced() {
    for kind in KINDS {
        let (all, disk) = (all(), disk_of(kind, 0));
        disk.state().limits.segment_bytes = 1 << 30;
        let store = Stepped::open(&disk);
        store.put_now(&all[..8], Purpose::Copy);
        for name in [names(&disk, "log"), names(&disk, "wal"), names(&disk, "slice")].concat() {
            let bytes = disk.open(&name, false).unwrap().read(0, 1 << 30, Cache::Use).unwrap();
            disk.rename(&name, &format!("away-{name}")).unwrap();
            disk.open(&name, true).unwrap().write(0, &[&bytes]).unwrap();
        }
        store.put_now(&all[8..], Purpose::Copy);
        drop(store);
        assert_eq!(assert_truthful(&Stepped::open(&disk), &all), all.len());
    }
}

/// A segment with 24 records of 100 KB, of which the first `removed` are holes.
fn one_long_segment(removed: u64) -> (Vec<Sliver>, MemoryDisk) {
    let of = |extent| Sliver { bytes: vec![7; 100_000].into(), ..long_sliver(0, extent) };
    let (all, disk) = (Vec::from_iter((0..24).map(of)), disk_of(Flash, 0));
    disk.state().limits = Limits { segment_bytes: 1 << 30, tail_records: 1, ..Limits::tiny(Flash) };
    let store = Stepped::open(&disk);
    all.chunks(1).for_each(|it| store.put_now(it, Purpose::Upload));
    let numbers = (0..removed).map(|extent| Extent(extent).stripe(0)).collect();
    store.wait(store.remove(slice(0), numbers)).unwrap();
    store.finish_chores();
    (all, disk)
}

/// A copy that isn't sparse has zeros where the holes were.
#[test]
fn zeros_where_nothing_is_held_cost_no_sliver_and_one_audit() {
    let (all, disk) = one_long_segment(12);
    let file = disk.open("log-00000001", false).unwrap();
    file.write(0, &[&file.read(0, 1 << 30, Cache::Use).unwrap()]).unwrap();
    let entries_read = || Stepped::open(&disk).stats().read_bytes(Purpose::Control);
    assert!(entries_read() > 0);
    assert_eq!(entries_read(), 0);
    assert_eq!(assert_truthful(&Stepped::open(&disk), &all), 12);
}

#[test]
fn a_segment_whose_beginning_is_zeroed_keeps_the_rest() {
    let (all, disk) = one_long_segment(0);
    disk.open("log-00000001", false).unwrap().write(0, &[&vec![0; 1_500_000]]).unwrap();
    assert!((9..=11).contains(&assert_truthful(&Stepped::open(&disk), &all)));
}

#[test]
fn a_disk_that_gives_zeros_for_a_while_loses_nothing() {
    for disk in KINDS.map(used) {
        let store = Stepped::open(&disk);
        disk.state().reads_zeros = true;
        store.scrub(1 << 20);
        let is_sound = store.check_reads();
        store.finish_chores();
        disk.state().reads_zeros = false;
        assert_eq!((assert_truthful(&store, &all()), is_sound), (all().len(), false));
    }
}

#[test]
fn nor_if_one_of_its_identity_files_is_empty_meanwhile() {
    for disk in KINDS.map(used) {
        let store = Stepped::open(&disk);
        disk.state().cut_file("identity-0", 0);
        disk.state().reads_zeros = true;
        store.scrub(1 << 20);
        store.finish_chores();
        disk.state().reads_zeros = false;
        assert_eq!(assert_truthful(&store, &all()), all().len());
    }
}

#[test]
fn a_disk_that_gives_zeros_fails_its_spot_check_though_it_has_no_sliver_to_read() {
    let disk = MemoryDisk::new(0);
    let store = Stepped::open(&disk);
    assert!(store.check_reads());
    disk.state().reads_zeros = true;
    assert!(!store.check_reads());
}

#[test]
fn nor_does_one_that_begins_to_once_a_segment_has_been_found_blank() {
    let (all, disk) = one_long_segment(12);
    let store = Stepped::open(&disk);
    let file = disk.open("log-00000001", false).unwrap();
    file.write(0, &[&file.read(0, 1 << 30, Cache::Use).unwrap()]).unwrap();
    file.sync().unwrap();
    {
        let writer = &mut *store.1.lock();
        crate::audit::spot_check(&writer.shared).unwrap();
        assert!(writer.audit.plan(&writer.shared, &writer.reclaimer));
        disk.state().reads_zeros = true;
        writer.audit_step().ok();
        disk.state().reads_zeros = false;
    }
    store.check_reads();
    store.finish_chores();
    assert_eq!(assert_truthful(&store, &all), 12);
}

#[test]
fn a_hard_disk_forgets_in_one_step_what_a_lost_log_had_for_many_slices() {
    let (all, disk) = (Vec::from_iter((0..40).map(|shard| long_sliver(shard, 0))), disk_of(Hdd, 0));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    store.put_now(&all, Purpose::Upload);
    names(&disk, "wal").into_iter().for_each(|name| harm(&disk, &(name, CutAt(0))));
    {
        let writer = &mut *store.1.lock();
        crate::audit::spot_check(&writer.shared).unwrap();
        assert!(writer.audit.plan(&writer.shared, &writer.reclaimer));
        writer.audit_step().unwrap();
    }
    assert_eq!(all.iter().filter(|it| holds(&store, Key::of(it))).count(), 0);
}

#[test]
fn it_forgets_the_rest_after_a_restart_between_two_such_steps() {
    let all = Vec::from_iter((0..700).map(|shard| long_sliver(shard, 0)));
    let disk = disk_of(Hdd, 0);
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    store.put_now(&all, Purpose::Upload);
    names(&disk, "wal").into_iter().for_each(|name| harm(&disk, &(name, CutAt(0))));
    {
        let writer = &mut *store.1.lock();
        crate::audit::spot_check(&writer.shared).unwrap();
        assert!(writer.audit.plan(&writer.shared, &writer.reclaimer));
        writer.audit_step().unwrap();
    }
    assert_eq!(all.iter().filter(|it| holds(&store, Key::of(it))).count(), 700 - 512);
    store.put_now(&all[..10], Purpose::Copy);
    drop(store);
    let store = Stepped::open(&disk);
    store.finish_chores();
    assert_eq!(assert_truthful(&store, &all), 10);
}

#[test]
fn a_start_notices_that_the_only_segment_is_all_holes() {
    let (all, disk) = one_long_segment(0);
    harm(&disk, &("log-00000001".into(), Hollow));
    assert_eq!(assert_truthful(&Stepped::open(&disk), &all), 0);
}

/// Until a read or the scrub comes to them, as with any rot.
#[test]
fn slivers_at_the_zeroed_end_of_a_segment_are_not_claimed() {
    expect_failure("store-11", "is claimed falsely", || {
        let (all, disk) = one_long_segment(0);
        disk.open("log-00000001", false).unwrap().write(500_000, &[&vec![0; 1_900_000]]).unwrap();
        assert_truthful(&Stepped::open(&disk), &all);
    });
}

#[test]
fn what_lies_before_the_cut_is_kept() {
    let (all, disk) = (all(), saved(Hdd, all().chunks(4)));
    for name in names(&disk, "slice") {
        let size = disk.open(&name, false).unwrap().size().unwrap();
        harm(&disk, &(name, CutAt(size * 3 / 5)));
    }
    assert!((24..32).contains(&assert_truthful(&Stepped::open(&disk), &all)));
}

#[test]
fn a_start_on_a_sound_disk_opens_no_entry_even_after_segments_were_emptied() {
    let disk = saved(Flash, all().chunks(1));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    let first_half = (0..24).map(|extent| Extent(extent).stripe(0)).collect::<StripeSet>();
    store.wait(join_all([0, 1].map(|shard| store.remove(slice(shard), first_half.clone()))));
    drop(store);
    assert_eq!(Stepped::open(&disk).stats().read_bytes(Purpose::Control), 0);
}

#[test]
fn nothing_is_forgotten_while_all_the_files_are_elsewhere() {
    for disk in KINDS.map(used) {
        let (store, names) = (Stepped::open(&disk), disk.list().unwrap());
        names.iter().for_each(|name| disk.rename(name, &format!("away-{name}")).unwrap());
        store.scrub(1 << 20);
        let is_sound = store.check_reads();
        store.finish_chores();
        names.iter().for_each(|name| disk.rename(&format!("away-{name}"), name).unwrap());
        assert_eq!((assert_truthful(&store, &all()), is_sound), (all().len(), false));
    }
}

/// A new identity file would make the others seem lost.
#[test]
fn nor_if_a_mark_is_recorded_meanwhile_in_a_store_with_more_files_than_it_keeps_open() {
    let all = Vec::from_iter((0..1500).map(|shard| long_sliver(shard, 0)));
    let disk = saved(Hdd, all.chunks(100));
    let (store, names) = (Stepped::open(&disk), disk.list().unwrap());
    store.scrub(1 << 20);
    names.iter().for_each(|name| disk.rename(name, &format!("away-{name}")).unwrap());
    store.record_high_water_mark(high_water_mark(1)).unwrap();
    store.scrub(1 << 20);
    assert_eq!(store.slices().len(), all.len());
}

#[test]
fn a_checkpoint_from_before_segments_were_listed_will_do() {
    for (kind, loses_log) in [(Flash, false), (Flash, true), (Hdd, false)] {
        let disk = used(kind);
        let (mut register, saved) =
            Register::open(Arc::new(DataDir::new(disk.clone())), Name::Checkpoint).unwrap();
        let Checkpoint { replay_from, position, index, to_reclaim, to_salvage, .. } =
            encoding::decode(&saved.unwrap()).unwrap();
        let older = OlderCheckpoint { replay_from, position, index, to_reclaim, to_salvage };
        register.save(&encoding::encode(&older)).unwrap();
        if loses_log {
            harm(&disk, &(names(&disk, "log").remove(0), Delete));
        }
        let held = assert_truthful(&Stepped::open(&disk), &all());
        assert_eq!(held, all().len() - if loses_log { 4 } else { 0 });
    }
}

#[derive(serde::Serialize)]
struct OlderCheckpoint {
    replay_from: Position,
    position: Position,
    index: IndexFile,
    to_reclaim: Vec<Position>,
    to_salvage: Lost,
}

/// Each put has the audit tried again. Left until they are overdue, checkpoints would hold puts up.
#[test]
fn an_audit_that_keeps_failing_holds_no_checkpoint_off() {
    let first = [long_sliver(0, 0)];
    let disk = saved(Flash, first.chunks(1));
    disk.state().limits.recent_pieces = 1000;
    let store = Stepped::open(&disk);
    store.1.lock().audit.add([Key::of(&first[0]).partition()], crate::audit::Depth::Slivers);
    disk.state().fails_reads = Some(rustix::io::Errno::ACCESS);
    for extent in 0..100 {
        store.put_now(&[long_sliver(1, extent)], Purpose::Upload);
        assert!(!store.1.lock().checkpoints.is_overdue(), "after {extent} puts");
    }
    assert!(!store.1.lock().audit.is_done());
}
