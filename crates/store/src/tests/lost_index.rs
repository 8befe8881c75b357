//! The copies that a lost index leaves behind in the log.

use super::*;
use crate::{BLOCK, Cache, Disk, Scrub, data_dir::Name};

/// Every entry is saved as soon as it is made.
fn open(disk: &MemoryDisk) -> Store {
    Store::open_with(disk.clone(), "node", Limits { tail_records: 1, ..TINY }).unwrap()
}

/// A record for each stripe, so that the slices lie among each other.
fn put(store: &Store, keys: &[Key]) {
    for stripe in keys.chunk_by(|a, b| a.number == b.number) {
        block_on(store.put(slivers(stripe), Purpose::Upload)).unwrap();
    }
}

fn scrub(store: &Store) {
    finish(store, store.scrub(20_000));
}

/// A pass, and the writer's work on what it finds. A removal is answered only after that.
fn finish(store: &Store, pass: Scrub) {
    pass.for_each(drop);
    block_on(store.remove(slice(9), [numbered(0)].into())).ok();
}

/// A store that has lost these shards' index files and has noticed, and the keys that it forgot.
fn without_indexes(disk: &MemoryDisk, shards: &[u16], all: &[Key]) -> (Store, Vec<Key>) {
    put(&open(disk), all);
    for &shard in shards {
        disk.delete(&Name::Index(slice(shard)).to_string()).unwrap();
    }
    let store = open(disk);
    scrub(&store);
    let lost = Vec::from_iter(all.iter().copied().filter(|&key| !holds(&store, key)));
    assert!(lost.len() > all.len() / 4);
    (store, lost)
}

/// How many times the log has each of these slivers, of those that have a block to themselves.
fn copies(disk: &MemoryDisk, keys: &[Key]) -> Vec<usize> {
    let mut log = Vec::new();
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("log")) {
        let Ok(file) = disk.open(name, false) else { continue };
        log.extend(file.read(0, file.size().unwrap() as usize, Cache::Use).unwrap());
    }
    let long = slivers(keys).into_iter().filter(|sliver| sliver.bytes.len() as u64 > 2 * BLOCK);
    let count = |Sliver { bytes, .. }| log.windows(bytes.len()).filter(|at| **at == bytes).count();
    let counts = Vec::from_iter(long.map(count));
    assert!(!counts.is_empty());
    counts
}

fn delete_new_logs(disk: &MemoryDisk, before: &[String]) {
    let is_new = |name: &&String| name.starts_with("log") && !before.contains(name);
    disk.list().unwrap().iter().filter(is_new).for_each(|name| disk.delete(name).unwrap());
}

fn all_keys() -> Vec<Key> {
    keys(&Vec::from_iter(0..40))
}

#[test]
fn a_scrub_gives_back_the_space_of_slivers_that_were_healed_after_their_index_was_lost() {
    for shards in [&SHARDS[..1], &SHARDS] {
        let (disk, all) = (MemoryDisk::new(0), all_keys());
        let (store, lost) = without_indexes(&disk, shards, &all);
        put(&store, &lost);
        assert!(copies(&disk, &lost).iter().all(|&count| count == 2));
        scrub(&store);
        assert!(copies(&disk, &all).iter().all(|&count| count == 1));
        assert!(all.iter().all(|&key| reads(&store, key, Purpose::Scrub)));
    }
}

#[test]
fn a_forgotten_sliver_stays_in_the_log_until_another_copy_can_be_read() {
    let (disk, all) = (MemoryDisk::new(0), all_keys());
    let (store, lost) = without_indexes(&disk, &SHARDS, &all);
    let (healed, unhealed): (Vec<_>, Vec<_>) = lost.iter().partition(|key| key.slice == slice(0));
    put(&store, &healed);
    scrub(&store);
    assert!(copies(&disk, &unhealed).iter().all(|&count| count == 1));

    // Now all have a new copy, and it is gone before anybody has noticed.
    drop(store);
    let before = disk.list().unwrap();
    let store = open(&disk);
    put(&store, &unhealed);
    put(&store, &keys(&[100]));
    delete_new_logs(&disk, &before);
    scrub(&store);
    assert!(copies(&disk, &unhealed).iter().all(|&count| count == 1));
}

/// Its file can still be read, but only for as long as it stays open.
#[test]
fn a_new_copy_that_is_deleted_during_a_scrub_does_not_cost_the_old_one() {
    let (disk, all) = (MemoryDisk::new(0), all_keys());
    let (store, lost) = without_indexes(&disk, &SHARDS, &all);
    drop(store);
    let before = disk.list().unwrap();
    let store = open(&disk);
    put(&store, &lost);

    let pass = store.scrub(20_000);
    assert!(lost.iter().all(|&key| reads(&store, key, Purpose::Scrub)));
    delete_new_logs(&disk, &before);
    assert!(copies(&disk, &lost).iter().all(|&count| count == 1));
    finish(&store, pass);
    assert!(copies(&disk, &lost).iter().all(|&count| count == 1), "a last copy was punched");
}

#[test]
fn a_power_cut_while_old_copies_go_loses_no_sliver() {
    let (healed, all) = (MemoryDisk::new(0), keys(&Vec::from_iter(0..12)));
    let (store, lost) = without_indexes(&healed, &SHARDS[..2], &all);
    put(&store, &lost);
    drop(store);
    for step in 0.. {
        let disk = healed.copy();
        let store = open(&disk);
        let halt_at = disk.state().steps + step;
        disk.state().halt_at = Some(halt_at);
        scrub(&store);
        drop(store);
        let was_cut_short = disk.state().is_halted();
        disk.state().halt_at = None;
        disk.state().cut_power();
        let store = open(&disk);
        scrub(&store);
        assert!(all.iter().all(|&key| reads(&store, key, Purpose::Scrub)), "step {step}");
        assert!(copies(&disk, &all).iter().all(|&count| count == 1), "step {step}");
        if !was_cut_short {
            break;
        }
    }
}

/// Its entry was all that said how long a sliver is, so only slivers of one size come out exactly.
#[test]
fn a_sliver_that_is_healed_after_its_entry_was_lost_is_counted_once() {
    let disk = MemoryDisk::new(0);
    let mut alike = all_keys();
    alike.retain(|&key| sliver(key).bytes.len() == 3000);
    put(&open(&disk), &alike);
    // Not the whole file, since a slice that empties starts counting afresh.
    disk.open(&Name::Index(slice(0)).to_string(), false).unwrap().truncate(BLOCK / 2).unwrap();
    let store = open(&disk);
    scrub(&store);
    assert!(store.stats().rotten > 0 && store.slices().contains(&slice(0)));
    put(&store, &alike);
    assert_eq!(store.stats().stored_bytes, 3000 * alike.len() as u64);
}
