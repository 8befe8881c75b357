//! Files that are deleted, cut short or moved away, behind the store's back.

use protocol::encoding;

use super::*;
use crate::{
    BLOCK,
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

/// Each file of slivers or entries, with the length that is left of it, if it is left at all.
fn harms(disk: &MemoryDisk) -> Vec<(String, Option<u64>)> {
    let of = |name: String| {
        let size = disk.open(&name, false).unwrap().size().unwrap();
        let lengths = [None, Some(0), Some(size / 2), Some(size.saturating_sub(2 * BLOCK))];
        lengths.map(|len| (name.clone(), len))
    };
    ["log", "wal", "slice"].iter().flat_map(|files| names(disk, files)).flat_map(of).collect()
}

fn harm(disk: &MemoryDisk, (name, len): &(String, Option<u64>)) {
    println!("{name} is left with {len:?}");
    match len {
        Some(len) => disk.open(name, false).unwrap().truncate(*len).unwrap(),
        None => disk.delete(name).unwrap(),
    }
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
            harm(&disk, &(name, Some(0)));
        }
        store.put_now(&all[8..], Purpose::Copy);
        store.finish_chores();
        drop(store);
        assert_eq!(assert_truthful(&Stepped::open(&disk), &all), 40);
    }
}

#[test]
fn what_lies_before_the_cut_is_kept() {
    let (all, disk) = (all(), saved(Hdd, all().chunks(4)));
    for name in names(&disk, "slice") {
        let size = disk.open(&name, false).unwrap().size().unwrap();
        harm(&disk, &(name, Some(size * 3 / 5)));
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
            harm(&disk, &(names(&disk, "log").remove(0), None));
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
