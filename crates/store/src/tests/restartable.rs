//! Rot in what only a restart reads, and files that a start has no record of.

use super::*;
use crate::BLOCK;

fn all() -> Vec<Sliver> {
    Vec::from_iter((0..16).map(|extent| long_sliver(extent as u16 % 2, extent)))
}

/// Some slivers are known to the index, and the rest only to the log: uploads, and repairs.
fn used(kind: DiskKind) -> MemoryDisk {
    let (all, disk) = (all(), saved(kind, all()[..8].chunks(4)));
    make_lazy(&disk);
    disk.state().limits.bulk_bytes = Limits::tiny(kind).bulk_bytes;
    let store = Stepped::open(&disk);
    all[8..12].chunks(1).for_each(|one| store.put_now(one, Purpose::Upload));
    all[12..].chunks(2).for_each(|two| store.put_now(two, Purpose::Copy));
    disk
}

/// As a node does after a switch. False if something had to be written afresh.
fn read_back(store: &Stepped) -> bool {
    let verify = || {
        let trailers = store.slices().into_iter().filter(|&it| !store.verify_trailers(it)).count();
        store.verify_log_and_index(drop) && trailers == 0
    };
    let was_sound = verify();
    store.finish_chores();
    assert!(verify());
    store.scrub(1 << 20);
    store.put_now(&all(), Purpose::Rebuild);
    was_sound
}

#[test]
fn what_has_been_read_back_needs_no_rotten_block_after_a_restart() {
    for sound in KINDS.map(used) {
        assert!(read_back(&Stepped::open(&sound.copy())));
        let mut files = sound.state().sizes();
        files.retain(|(name, _)| !name.starts_with("identity") && name != "reserve");
        for (name, size) in files {
            // Each block, and all of them.
            let blocks = (0..size).step_by(BLOCK as usize).map(|start| start..start + BLOCK);
            for range in blocks.chain(Some(0..size)) {
                println!("{name} at {range:?}");
                let disk = sound.copy();
                let store = Stepped::open(&disk);
                if !disk.list().unwrap().contains(&name) {
                    continue;
                }
                for at in (range.start..range.end.min(size)).step_by(16) {
                    disk.state().rot(&name, at + 7.min(size - at - 1), 1);
                }
                read_back(&store);
                drop(store);
                let without_index = disk.copy();
                names(&disk, "index").iter().for_each(|it| without_index.delete(it).unwrap());
                for disk in [disk, without_index] {
                    assert_eq!(assert_truthful(&Stepped::open(&disk), &all()), all().len());
                }
            }
        }
    }
}

/// A busy disk is short of requests, and the change's bound allows only for the slivers' bytes.
#[test]
fn a_trailer_takes_no_request_of_its_own_nor_does_each_short_record() {
    let all = Vec::from_iter((0..200).map(|shard| long_sliver(shard, 0)));
    let disk = saved(Flash, all.chunks(200));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    let before = disk.state().direct_reads;
    assert!(store.slices().into_iter().all(|it| store.verify_trailers(it)));
    assert_eq!(disk.state().direct_reads - before, 200);

    (1..=200).for_each(|extent| store.put_now(&[long_sliver(0, extent)], Purpose::Upload));
    let before = disk.state().direct_reads;
    assert!(store.verify_log_and_index(drop));
    let requests = disk.state().direct_reads - before;
    assert!(requests < 40, "it made {requests} requests");
}

#[test]
fn a_record_whose_header_has_rotted_is_found_by_its_footer() {
    let of = |number| Sliver { bytes: vec![7; 20_000].into(), ..sliver(keys(&[number])[0]) };
    let extent = Vec::from_iter((0..4).map(of));
    for (kind, byte) in KINDS.into_iter().flat_map(|it| [(it, 0), (it, 0x55)]) {
        let disk = disk_of(kind, 0);
        make_lazy(&disk);
        Stepped::open(&disk).put_now(&extent, Purpose::Upload);
        let log = [names(&disk, "log"), names(&disk, "wal")].concat().remove(0);
        disk.open(&log, false).unwrap().write(0, &[&[byte; 100]]).unwrap();
        assert_eq!(assert_truthful(&Stepped::open(&disk), &extent), 4);
    }
}

/// It has zeros wherever a record has been removed.
#[test]
fn a_start_on_a_copy_without_holes_looks_for_no_footer_beyond_the_next_record() {
    let disk = disk_of(Flash, 0);
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    (0..400).for_each(|extent| store.put_now(&[long_sliver(0, extent)], Purpose::Upload));
    let unwanted = (0..400).step_by(2).map(|extent| Extent(extent).stripe(0));
    store.wait(store.remove(slice(0), unwanted.collect())).unwrap();
    drop(store);
    let file = disk.open("log-00000001", false).unwrap();
    file.write(0, &[&file.read(0, 1 << 30, crate::Cache::Use).unwrap()]).unwrap();
    let before = disk.state().direct_bytes;
    assert_eq!(Stepped::open(&disk).held(slice(0), Axis::Primary).len(), 200);
    let bytes = disk.state().direct_bytes - before;
    assert!(bytes < 150 << 20, "it read {bytes} bytes of a log of 8 MB");
}

#[test]
fn a_lost_index_costs_no_sliver_of_a_file_whose_last_trailer_has_rotted() {
    for appends in [1, 4] {
        let disk = saved(Hdd, all().chunks(16 / appends));
        let files = disk.state().sizes();
        for (name, size) in files.into_iter().filter(|it| it.0.starts_with("slice")) {
            disk.state().rot(&name, size - 8, 1);
        }
        names(&disk, "index").iter().for_each(|name| disk.delete(name).unwrap());
        let store = Stepped::open(&disk);
        store.look_again_now(Some(Duration::ZERO));
        assert_eq!(assert_truthful(&store, &all()), all().len());
    }
}

/// A store with a file that it couldn't delete, and a newer one for the same extents.
fn with_a_leftover() -> (MemoryDisk, Stepped, Vec<Sliver>) {
    let mut all = Vec::from_iter((0..40).map(|extent| long_sliver(0, extent)));
    let (later, disk) = (all.split_off(4), saved(Hdd, all.chunks(4)));
    let store = Stepped::open(&disk);
    disk.state().fails_deletes = true;
    store.wait(store.remove(slice(0), store.held(slice(0), Axis::Primary))).unwrap();
    later.chunks(1).for_each(|one| store.put_now(one, Purpose::Copy));
    // So that the newer one's records leave the log.
    store.put_all(&keys(&[u32::MAX]), Purpose::Upload);
    store.1.lock().checkpoints.make_due();
    store.finish_chores();
    disk.state().fails_deletes = false;
    assert_eq!(names(&disk, "slice-1-0-0-0-").len(), 2);
    (disk, store, later)
}

#[test]
fn a_file_that_could_not_be_deleted_does_not_displace_its_successor() {
    let (disk, store, later) = with_a_leftover();
    drop(store);
    for name in [names(&disk, "index"), names(&disk, "wal")].concat() {
        disk.delete(&name).unwrap();
    }
    let store = Stepped::open(&disk);
    assert_eq!(assert_truthful(&store, &later), later.len());
    store.look_again_now(Some(Duration::ZERO));
    assert_eq!((assert_truthful(&store, &later), names(&disk, "slice-1-0-0-0-").len()), (36, 1));
}

#[test]
fn and_is_deleted_once_it_can_be() {
    let (disk, store, _) = with_a_leftover();
    assert!(store.check_reads());
    assert_eq!(names(&disk, "slice-1-0-0-0-").len(), 1);
}

#[test]
fn a_lost_index_costs_no_sliver_of_a_file_that_was_being_compacted() {
    let all = Vec::from_iter((0..40).map(|extent| long_sliver(0, extent)));
    let disk = saved(Hdd, all.chunks(40));
    disk.state().limits.step_bytes = 100_000;
    let store = Stepped::open(&disk);
    store.wait(store.remove(slice(0), (0..10).map(|it| Extent(it).stripe(0)).collect())).unwrap();
    while names(&disk, "slice").len() < 2 {
        store.1.lock().take_turn();
    }
    drop(store);
    names(&disk, "index").iter().for_each(|name| disk.delete(name).unwrap());
    let store = Stepped::open(&disk);
    assert!(store.is_salvaging());
    store.look_again_now(Some(Duration::ZERO));
    assert_eq!(assert_truthful(&store, &all[10..]), 30);
}
