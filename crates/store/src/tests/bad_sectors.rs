//! One block that can't be read, wherever it falls.

use super::*;
use crate::BLOCK;

/// The table is written twice over, the copies lie in different sectors, and every piece has a header
/// of its own. So nothing that is needed has been lost.
#[test]
fn a_bad_sector_in_a_table_costs_only_what_lies_in_that_sector() {
    let disk = MemoryDisk::new(0);
    disk.state().limits =
        Limits { commit_interval: Default::default(), bulk_bytes: 0, ..Limits::HDD };
    let of = |extent| {
        let key = Key { slice: slice(0), axis: Axis::Primary, number: Extent(extent).stripe(0) };
        Sliver { bytes: vec![7; 5000].into(), ..sliver(key) }
    };
    let store = Stepped::open(&disk);
    store.wait(store.put((0..1024).map(of).collect(), Purpose::Copy)).unwrap();
    store.finish_chores();
    let file = store.index().files().next().cloned().unwrap();
    assert!(file.table.end - file.table.start > 4 * BLOCK);

    // In the first copy, and in neither the frame's lengths nor any sliver.
    disk.state().bad_block = Some((file.name().to_string(), file.table.start / BLOCK + 1));
    store.scrub(2 << 20);
    let left = store.held(slice(0), Axis::Primary).len();
    assert_eq!(left, 1024, "the files that are left: {:?}", names(&disk, "slice"));
}

/// Whether the block has the frame's lengths, the end of one copy and the start of the other, or
/// the whole of a small table.
#[test]
fn a_table_on_a_bad_sector_is_rebuilt_and_written_again() {
    let cases = [(40, 40), (300, 300), (300, 7)];
    for (kind, (count, at_once)) in KINDS.into_iter().flat_map(|it| cases.map(|case| (it, case))) {
        let all = Vec::from_iter((0..count).map(|extent| long_sliver(0, extent)));
        let sound = saved(kind, all.chunks(at_once));
        let file = Stepped::open(&sound).index().files().next().cloned().unwrap();
        assert!(!file.table.is_empty());
        for block in file.table.start / BLOCK..file.table.end.div_ceil(BLOCK) {
            let disk = sound.copy();
            disk.state().bad_block = Some((file.name().to_string(), block));
            let store = Stepped::open(&disk);
            store.scrub(2 << 20);
            // The table's first block has the end of the last piece too.
            let shared = if kind == Hdd { 1 } else { BLOCK / 100 };
            let lost = count - store.held(slice(0), Axis::Primary).len();
            assert!(lost <= if block == file.table.start / BLOCK { shared } else { 0 }, "{lost}");
            // A table that lacks a doubted sliver must not take the place of one that may have it.
            if lost > 0 {
                store.put_now(&all, Purpose::Rebuild);
                store.scrub(2 << 20);
            }
            store.finish_chores();
            assert!(store.index().files().all(|now| now.table != file.table));
        }
    }
}

#[test]
fn a_bad_sector_anywhere_stops_nothing_and_is_healed() {
    for kind in KINDS {
        let all = Vec::from_iter((0..40).map(|extent| long_sliver(extent as u16 % 2, extent)));
        let sound = saved(kind, all[..36].chunks(3));
        let store = Stepped::open(&sound);
        (0..2).for_each(|it| store.record_high_water_mark(high_water_mark(it)).unwrap());
        drop(store);
        make_lazy(&sound);
        all[36..].chunks(1).for_each(|it| Stepped::open(&sound).put_now(it, Purpose::Upload));
        sound.state().limits = Limits::tiny(kind);
        let blocks = sound.state().extents();
        for ((name, range), is_running) in blocks.iter().flat_map(|it| [(it, true), (it, false)]) {
            println!("{name} at {range:?}, running: {is_running}");
            let disk = sound.copy();
            let running = is_running.then(|| Stepped::open(&disk));
            disk.state().bad_block = Some((name.clone(), range.start / BLOCK));
            let store = running.unwrap_or_else(|| Stepped::open(&disk));
            store.scrub(1 << 20);
            store.finish_chores();
            assert!(assert_truthful(&store, &all) >= all.len() - 2);
            store.put_now(&all, Purpose::Rebuild);
            (2..4).for_each(|it| store.record_high_water_mark(high_water_mark(it)).unwrap());
            store.put_all(&keys(&Vec::from_iter(1000..1020)), Purpose::Upload);
            drop(store);
            assert_eq!(assert_truthful(&Stepped::open(&disk), &all), all.len());
        }
    }
}

/// Both copies in a short frame lie in one sector. The header may be that of a piece, or in the log's
/// tail that of a put or an append.
#[test]
fn a_bad_sector_in_a_header_costs_only_what_lies_in_that_sector() {
    let of = |number| Sliver { bytes: vec![7; 20_000].into(), ..sliver(keys(&[number])[0]) };
    let extent = Vec::from_iter((0..4).map(of));
    for kind in KINDS {
        let in_the_tail = [Purpose::Upload, Purpose::Copy].map(|purpose| {
            let disk = disk_of(kind, 0);
            let (tail_records, segment_bytes) = (1000, 1 << 30);
            disk.state().limits = Limits { tail_records, segment_bytes, ..Limits::tiny(kind) };
            Stepped::open(&disk).put_now(&extent, purpose);
            disk
        });
        for sound in in_the_tail.into_iter().chain([saved(kind, [&extent[..]].into_iter())]) {
            let blocks = sound.state().extents();
            for (name, range) in blocks {
                let disk = sound.copy();
                disk.state().bad_block = Some((name.clone(), range.start / BLOCK));
                let store = Stepped::open(&disk);
                store.scrub(1 << 20);
                store.finish_chores();
                let lost = extent.len() - assert_truthful(&store, &extent);
                // Any other block may have the end of one sliver and the start of the next.
                let most = if range.start == 0 { 1 } else { 2 };
                assert!(lost <= most, "{lost} slivers were lost with {range:?} of {name}");
            }
        }
    }
}

#[test]
fn nor_does_it_cost_more_once_the_end_of_its_record_has_been_removed() {
    let of = |number| Sliver { bytes: vec![7; 20_000].into(), ..sliver(keys(&[number])[0]) };
    let (extent, disk) = (Vec::from_iter((0..4).map(of)), disk_of(Flash, 0));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    store.put_now(&extent, Purpose::Upload);
    store.wait(store.remove(slice(0), [numbered(3)].into())).unwrap();
    drop(store);
    disk.state().bad_block = Some((names(&disk, "log").remove(0), 0));
    let store = Stepped::open(&disk);
    store.scrub(1 << 20);
    assert_eq!(assert_truthful(&store, &extent[1..]), 2);
}

#[test]
fn an_identity_on_a_bad_sector_is_written_again_at_the_start() {
    for side in 0..2 {
        let disk = disk_of(Flash, 0);
        drop(Stepped::open(&disk));
        disk.state().bad_block = Some((format!("identity-{side}"), 0));
        drop(Stepped::open(&disk));
        assert_eq!(disk.state().bad_block, None);
    }
}

#[test]
fn a_put_is_not_acknowledged_on_the_strength_of_a_rotten_copy() {
    for kind in KINDS {
        let all = [long_sliver(0, 0)];
        let disk = saved(kind, all.chunks(1));
        let store = Stepped::open(&disk);
        let file = names(&disk, if kind == Hdd { "slice" } else { "log" }).remove(0);
        disk.state().bad_block = Some((file, 2));
        store.put_now(&all, Purpose::Upload);
        assert_eq!(assert_truthful(&store, &all), 1);
    }
}

/// Each such read takes a real disk seconds, and a start waits for them all.
#[test]
fn a_start_meets_each_of_a_run_of_bad_sectors_only_a_few_times() {
    for kind in KINDS {
        let disk = disk_of(kind, 0);
        make_lazy(&disk);
        let all = Vec::from_iter((0..40).map(|extent| long_sliver(0, extent)));
        let store = Stepped::open(&disk);
        all.chunks(1).for_each(|one| store.put_now(one, Purpose::Upload));
        drop(store);
        let log =
            names(&disk, "").into_iter().find(|it| it.starts_with("log") || it.starts_with("wal"));
        disk.state().bad_block = Some((log.unwrap(), 10));
        disk.state().more_bad_blocks = 99;
        let store = Stepped::open(&disk);
        let bad_reads = disk.state().bad_reads;
        assert!((100..2000).contains(&bad_reads), "100 bad sectors failed {bad_reads} reads");
        assert_eq!(assert_truthful(&store, &all), 20);
    }
}
