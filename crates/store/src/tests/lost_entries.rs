//! Slivers that are still in the log when the slice files with their entries are lost.

use super::*;
use crate::{BLOCK, Cache};

/// A store on flash with every entry saved, which has then lost these files.
fn without(all: &[Key], files: &[&str]) -> MemoryDisk {
    let disk = disk_of(Flash, 0);
    disk.state().limits.tail_slivers = 1;
    let store = Stepped::open(&disk);
    store.put_all(all, Purpose::Upload);
    store.finish_chores();
    disk.state().limits = Limits::tiny(Flash);
    delete(&disk, files);
    disk
}

fn delete(disk: &MemoryDisk, files: &[&str]) {
    files.iter().flat_map(|files| names(disk, files)).for_each(|name| disk.delete(&name).unwrap());
}

/// All can be read, and the log has one copy of each of those that have a block to themselves.
fn assert_held_once(disk: &MemoryDisk, store: &Stepped, all: &[Key]) {
    store.finish_chores();
    assert!(all.iter().all(|&key| reads(store, key, Purpose::Scrub)));
    let mut log = Vec::new();
    for file in names(disk, "log").iter().map(|name| disk.open(name, false).unwrap()) {
        log.extend(file.read(0, file.size().unwrap() as usize, Cache::Use).unwrap());
    }
    let all = slivers(all);
    let long = Vec::from_iter(all.iter().filter(|it| it.bytes.len() as u64 > 2 * BLOCK));
    assert!(!long.is_empty());
    for Sliver { bytes, .. } in long {
        assert_eq!(log.windows(bytes.len()).filter(|at| **at == *bytes).count(), 1);
    }
    let bytes: usize = all.iter().map(|it| it.bytes.len()).sum();
    assert_eq!(store.stats().stored_bytes, bytes as u64);
}

fn all_keys() -> Vec<Key> {
    keys(&Vec::from_iter(0..40))
}

#[test]
fn slivers_whose_entries_are_lost_are_salvaged_and_take_no_more_space() {
    let losses: [&[&str]; 3] = [&["slice-1-0"], &["slice"], &["slice", "index", "checkpoint"]];
    for files in losses {
        let stopped = without(&all_keys(), files);
        assert_held_once(&stopped, &Stepped::open(&stopped), &all_keys());

        let running = without(&all_keys(), &[]);
        let store = Stepped::open(&running);
        delete(&running, files);
        store.scrub(20_000);
        assert!(store.stats().rotten > 0);
        assert_held_once(&running, &store, &all_keys());
    }
}

#[test]
fn one_that_is_healed_first_keeps_its_old_copy_unless_the_new_one_will_last() {
    for is_new_copy_deleted in [false, true] {
        let (all, disk) = (all_keys(), without(&all_keys(), &["slice"]));
        make_lazy(&disk);
        let (old, store) = (names(&disk, "log"), Stepped::open(&disk));
        store.wait(store.put(slivers(&all), Purpose::Upload)).unwrap();
        assert!(all.iter().all(|&key| reads(&store, key, Purpose::Download)));
        // It can still be read, but only for as long as it stays open.
        for new in names(&disk, "log").iter().filter(|it| is_new_copy_deleted && !old.contains(it))
        {
            disk.delete(new).unwrap();
        }
        assert_held_once(&disk, &store, &all);
    }
}

#[test]
fn removing_its_neighbours_does_not_take_a_sliver_that_waits_to_be_salvaged() {
    let disk = without(&all_keys(), &["slice-1-0"]);
    let store = Stepped::open(&disk);
    let removals = [1, 2].map(|shard| store.remove(slice(shard), (0..40).map(numbered).collect()));
    store.wait(join_all(removals));
    let left = Vec::from_iter(all_keys().into_iter().filter(|key| key.slice == slice(0)));
    assert_held_once(&disk, &store, &left);
}

#[test]
fn a_power_cut_during_a_salvage_loses_no_sliver() {
    let all = keys(&Vec::from_iter(0..12));
    let damaged = without(&all, &["slice-1-0", "slice-1-1"]);
    for step in 0.. {
        let disk = damaged.copy();
        let store = Stepped::open(&disk);
        let halt_at = disk.state().steps + step;
        disk.state().halt_at = Some(halt_at);
        store.finish_chores();
        drop(store);
        let was_cut_short = disk.state().is_halted();
        disk.state().halt_at = None;
        disk.state().cut_power();
        println!("step {step}");
        assert_held_once(&disk, &Stepped::open(&disk), &all);
        if !was_cut_short {
            break;
        }
    }
}

/// Its entry was all that said how long a sliver is, so only slivers of one size come out exactly.
#[test]
fn a_sliver_that_is_put_again_after_its_entry_was_lost_is_counted_once() {
    let mut alike = all_keys();
    alike.retain(|&key| sliver(key).bytes.len() == 3000);
    let disk = without(&alike, &[]);
    let store = Stepped::open(&disk);
    // Not the whole file, since a partition that empties starts counting afresh.
    let file = store.index().files().max_by_key(|file| file.held.len()).cloned().unwrap();
    let table = store.reader(Purpose::Control).table(&file).unwrap();
    let (piece, _) = file.cover(&table, &file.held)[0];
    let handle = disk.open(&file.name().to_string(), false).unwrap();
    handle.write(piece.header().start, &[&[0; 8]]).unwrap();
    store.scrub(20_000);
    store.finish_chores();
    assert!(store.stats().rotten > 0);
    assert_eq!(store.stats().stored_bytes, 3000 * alike.len() as u64);
    store.put_all(&alike, Purpose::Rebuild);
    assert_eq!(store.stats().stored_bytes, 3000 * alike.len() as u64);
}
