//! What a store still knows of its damage when it starts.

use super::*;
use crate::{aside::Remnant, data_dir::Name};

/// A previous holder counts against f by this alone: it compares no kept slice with the live set.
#[test]
fn a_slice_that_has_lost_a_sliver_to_rot_is_still_known_after_a_restart() {
    for (kind, has_checkpoint) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let all = [long_sliver(0, 0), long_sliver(1, 1)];
        let disk = saved(kind, all.chunks(1));
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        let found = store.reader(Purpose::Control).find(Key::of(&all[0])).unwrap();
        disk.state().rot(&found.name.to_string(), found.range.start, 1);
        store.scrub(1 << 20);
        store.wait(store.remove(slice(1), [all[1].stripe.id.number].into())).unwrap();
        let damaged = store.take_damaged();
        assert_eq!(damaged, [slice(0)].into());
        store.dismiss_damaged(&damaged);
        if has_checkpoint {
            store.1.lock().checkpoints.make_due();
            store.finish_chores();
        }
        drop(store);

        let store = Stepped::open(&disk);
        assert!(!holds(&store, Key::of(&all[0])), "a read would find the rot again");
        assert_eq!(store.take_damaged(), damaged);
        store.dismiss_damaged(&[].into());
        store.wait(store.check_writes()).unwrap();
        store.finish_chores();
        drop(store);
        assert_eq!(Stepped::open(&disk).take_damaged(), [].into());
    }
}

#[test]
fn a_store_starts_though_both_its_identity_files_have_rotted() {
    let all = Vec::from_iter((0..24).map(|extent| long_sliver(extent as u16 % 2, extent)));
    for (kind, in_files) in KINDS.into_iter().flat_map(|it| [(it, 0), (it, 20)]) {
        let disk = saved(kind, all[..in_files].chunks(4));
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        store.put_now(&all[in_files..], Purpose::Upload);
        store.record_high_water_mark(high_water_mark(1)).unwrap();
        drop(store);
        for name in names(&disk, "identity") {
            disk.open(&name, false).unwrap().write(0, &[&[0x10; 1000]]).unwrap();
        }

        let store = Stepped::open(&disk);
        assert_eq!((assert_truthful(&store, &all), store.high_water_mark()), (all.len(), None));
        store.put_now(&[long_sliver(0, 99)], Purpose::Upload);
        drop(store);
        assert_eq!(assert_truthful(&Stepped::open(&disk), &all), all.len());
    }
}

/// It says which ledger the slivers belong to, also after more restarts and more rot.
#[test]
fn and_still_knows_a_mark_that_it_has_had() {
    let (disk, mark) = (disk_of(Flash, 0), high_water_mark(7));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    store.record_high_water_mark(mark).unwrap();
    store.put_now(&[long_sliver(0, 0)], Purpose::Upload);
    drop(store);
    for has_rotted in [true, false, true] {
        for name in names(&disk, "identity").into_iter().filter(|_| has_rotted) {
            disk.open(&name, false).unwrap().write(0, &[&[0x10; 1000]]).unwrap();
        }
        let known = Stepped::open(&disk).last_known_mark();
        assert_eq!(known, Some(HighWaterMark { epoch: Epoch(0), ..mark }));
    }
}

/// Without its marks it would follow a ledger that has gone back, and delete what that lacks.
#[test]
fn identity_files_that_made_no_sense_at_a_start_are_taken_in_once_they_do() {
    let memo = protocol::Memo { epoch: Epoch(3), ..Default::default() };
    for (starts, is_full, restarts) in [(1, false, false), (3, false, true), (1, true, false)] {
        let disk = disk_of(Flash, 0);
        let store = Stepped::open(&disk);
        store.record_high_water_mark(high_water_mark(1)).unwrap();
        store.put_now(&[long_sliver(0, 0)], Purpose::Upload);
        store.record_high_water_mark(high_water_mark(9)).unwrap();
        store.record_memo(memo.clone()).unwrap();
        let mut store = Some(store);
        let used = disk.state().blocks_used();
        disk.state().room = if is_full { used } else { usize::MAX };
        let garble =
            |side| (0..600).for_each(|at| disk.state().rot(&format!("identity-{side}"), at, 90));
        for _ in 0..starts {
            drop(store.take());
            (0..2).for_each(garble);
            let started = store.insert(Stepped::open(&disk));
            started.look_again_now(Some(Duration::from_secs(3600)));
            assert_eq!(started.high_water_mark(), None);
            started.record_high_water_mark(high_water_mark(5)).unwrap();
        }
        assert_eq!(names(&disk, "identity").len(), 2 + 2 * starts);
        garble(2);
        let store = store.filter(|_| !restarts).unwrap_or_else(|| Stepped::open(&disk));
        let is_back = |store: &Store| {
            (store.high_water_mark(), store.memo()) == (Some(high_water_mark(9)), memo.clone())
                && [1, 5, 9].map(CommitNumber).into_iter().eq(store.marks().iter())
        };
        assert_eq!(is_back(&store), restarts);
        store.look_again_now(Some(Duration::ZERO));
        assert!(is_back(&store) && names(&disk, "identity").len() == 2);
        drop(store);
        disk.state().cut_power();
        assert!(is_back(&Stepped::open(&disk)));
    }
}

#[test]
fn but_not_on_a_disk_that_gives_only_zeros() {
    let (all, disk) = ([long_sliver(0, 0)], disk_of(Flash, 0));
    let store = Stepped::open(&disk);
    store.put_now(&all, Purpose::Upload);
    store.record_high_water_mark(high_water_mark(1)).unwrap();
    drop(store);
    disk.state().reads_zeros = true;
    assert!(Stepped::try_open(&disk).is_err());
    disk.state().reads_zeros = false;
    let store = Stepped::open(&disk);
    assert!(assert_truthful(&store, &all) == 1 && store.high_water_mark().is_some());
}

/// Another node would delete its slivers, and one of another cluster would claim them as its own.
#[test]
fn a_directory_whose_identity_has_rotted_is_still_no_other_nodes_or_clusters() {
    for kind in KINDS {
        let (all, disk) = ([long_sliver(0, 0)], disk_of(kind, 0));
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        store.record_high_water_mark(high_water_mark(1)).unwrap();
        store.put_now(&all, Purpose::Upload);
        store.finish_chores();
        drop(store);
        for name in names(&disk, "identity") {
            disk.open(&name, false).unwrap().write(0, &[&[0; 1000]]).unwrap();
        }

        let as_another = Open::recover(disk.clone(), "another").map(drop);
        assert!(matches!(as_another, Err(Error::OtherNode(_))), "{as_another:?}");
        let foreign = HighWaterMark { cluster: ClusterId([6; 16]), ..high_water_mark(2) };
        for _ in 0..2 {
            let joined = Stepped::open(&disk).record_high_water_mark(foreign);
            assert!(matches!(joined, Err(Error::OtherCluster(_))), "{joined:?}");
        }
        let store = Stepped::open(&disk);
        store.record_high_water_mark(high_water_mark(2)).unwrap();
        assert_eq!(assert_truthful(&store, &all), 1);
    }
}

/// A rebuild of the ledger counts a store for nothing while it is salvaging.
#[test]
fn a_stop_while_the_disk_is_timed_or_checked_leaves_no_store_salvaging() {
    for (kind, puts, steps) in
        KINDS.into_iter().flat_map(|kind| (0..24).map(move |it| (kind, it % 2, it / 2)))
    {
        let (all, disk) =
            (Vec::from_iter((0..puts).map(|it| long_sliver(0, it))), disk_of(kind, 0));
        let store = Stepped::open(&disk);
        store.put_now(&all, Purpose::Upload);
        let before = disk.state().blocks_used();
        let at = disk.state().steps + steps;
        disk.state().halt_at = Some(at);
        _ = store.1.lock().log.test_speed();
        _ = store.1.lock().log.check();
        drop(store);
        disk.state().halt_at = None;
        let store = Stepped::open(&disk);
        store.look_again_now(None);
        assert!(!store.is_salvaging(), "{kind:?} after {steps} steps");
        assert_eq!(assert_truthful(&store, &all), all.len());
        // Fillers are kept for the wait, and no longer.
        store.look_again_now(Some(Duration::ZERO));
        assert!(!store.has_set_aside(), "{kind:?} after {steps} steps");
        assert!(kind == Hdd || disk.state().blocks_used() <= before + 1, "after {steps} steps");
        assert_eq!(assert_truthful(&store, &all), all.len());
    }
}

/// A store that has found the end of its log zeroed, and has been given all its slivers again.
fn healed_of_a_zeroed_log() -> (MemoryDisk, Stepped) {
    let (all, disk) = (Vec::from_iter((0..4).map(|it| long_sliver(0, it))), disk_of(Hdd, 0));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    store.put_now(&all[..1], Purpose::Upload);
    let end = store.1.lock().log.end();
    store.put_now(&all[1..], Purpose::Upload);
    let disk = disk.copy();
    disk.state().zero(&Name::Segment(end.segment).to_string(), end.offset()..u64::MAX);
    let store = Stepped::open(&disk);
    store.put_now(&all, Purpose::Rebuild);
    store.look_again_now(None);
    assert_eq!(assert_truthful(&store, &all), all.len());
    (disk, store)
}

/// Its node may delete again, and may lose the ledger before the pause between searches is over.
#[test]
fn zeros_that_have_expired_are_freed_without_a_pause() {
    let (_, store) = healed_of_a_zeroed_log();
    store.look_again_now(Some(Duration::from_secs(3600)));
    assert!(store.is_salvaging());
    assert!(store.should_look_again(Some(Duration::ZERO)));
    store.look_again(Some(Duration::ZERO), &|| false);
    store.finish_chores();
    assert!(!store.is_salvaging());
}

#[test]
fn zeros_that_were_freed_do_not_come_back_with_a_restart() {
    let (disk, store) = healed_of_a_zeroed_log();
    store.look_again_now(Some(Duration::ZERO));
    let restarted = Stepped::open(&disk.copy());
    restarted.look_again_now(None);
    assert!(!restarted.is_salvaging());
    let all = Vec::from_iter((0..4).map(|it| long_sliver(0, it)));
    assert_eq!(assert_truthful(&restarted, &all), all.len());
}

#[test]
fn a_store_that_has_healed_of_a_zeroed_log_counts_in_a_rebuild() {
    let is_salvaging = healed_of_a_zeroed_log().1.is_salvaging();
    testkit::known_bug::expect_failure("blank-1b", "it counts for nothing", || {
        assert!(!is_salvaging, "it counts for nothing");
    });
}

/// Those of dark frames are zeros, which is what a disk gives whose reads lie.
#[test]
fn nor_do_the_stale_blocks_of_a_hard_disks_log() {
    let dark = |extent| Sliver { bytes: vec![0; 20_000].into(), ..long_sliver(0, extent) };
    let (all, disk) = (Vec::from_iter((0..40).map(dark)), disk_of(Hdd, 0));
    let store = Stepped::open(&disk);
    for (count, one) in (1..).zip(all.chunks(1)) {
        store.put_now(one, Purpose::Upload);
        let restarted = Stepped::open(&disk.copy());
        restarted.look_again_now(None);
        assert!(!restarted.is_salvaging());
        assert_eq!(assert_truthful(&restarted, &all), count);
        // Nothing but what lies beyond the log's end is set aside, and only for the wait.
        let (end, aside) = (store.1.lock().log.end(), restarted.0.0.shared.aside.lock().all());
        let is_stale = |it: &Remnant| {
            matches!(*it, Remnant::Blocks { segment, start, .. }
                if (segment, start) == (end.segment, end.offset()))
        };
        assert!(aside.iter().all(is_stale), "{aside:?} with the end at {end:?}");
        restarted.look_again_now(Some(Duration::ZERO));
        assert!(!restarted.has_set_aside());
        assert_eq!(assert_truthful(&restarted, &all), count);
    }
}

#[test]
fn marks_that_were_set_aside_do_not_come_back_after_a_rebuild() {
    for (rebuilt, starts_again, mark) in
        [(5, false, Some(high_water_mark(9))), (1000, false, None), (1000, true, None)]
    {
        let disk = disk_of(Flash, 0);
        Stepped::open(&disk).record_high_water_mark(high_water_mark(9)).unwrap();
        let garble =
            |side| (0..600).for_each(|at| disk.state().rot(&format!("identity-{side}"), at, 90));
        (0..2).for_each(garble);
        Stepped::open(&disk).record_roots_checked(CommitNumber(rebuilt)).unwrap();
        if starts_again {
            (0..2).for_each(garble);
            drop(Stepped::open(&disk));
            (4..6).for_each(garble);
        }
        (2..4).for_each(garble);
        assert_eq!(Stepped::open(&disk).high_water_mark(), mark);
    }
}

/// As a cache does that is behind.
#[test]
fn a_start_that_reads_a_filler_where_a_record_is_by_now_frees_nothing() {
    for kind in KINDS {
        let (all, disk) = ([long_sliver(0, 0)], disk_of(kind, 0));
        let store = Stepped::open(&disk);
        store.put_now(&all, Purpose::Upload);
        let found = store.reader(Purpose::Control).find(Key::of(&all[0])).unwrap();
        let filler =
            crate::record::fillers(store.0.0.shared.salt, found.entry.record().unwrap(), 1);
        drop(store);
        let file = disk.open(&found.name.to_string(), false).unwrap();
        let header = file.read(0, filler.len(), crate::Cache::Use).unwrap();
        file.write(0, &[&filler]).unwrap();
        let store = Stepped::open(&disk);
        store.look_again_now(Some(Duration::from_secs(3600)));
        file.write(0, &[&header]).unwrap();
        store.look_again_now(None);
        assert_eq!(assert_truthful(&store, &all), 1);
    }
}

/// It was rehearsed, and the cluster has gone on with its own ledger.
#[test]
fn an_identity_file_is_not_outdated_by_a_rebuild_that_it_notes_itself() {
    let disk = disk_of(Flash, 0);
    let store = Stepped::open(&disk);
    store.record_roots_checked(CommitNumber(1000)).unwrap();
    store.record_high_water_mark(high_water_mark(9)).unwrap();
    drop(store);
    let garble =
        |side| (0..600).for_each(|at| disk.state().rot(&format!("identity-{side}"), at, 90));
    (0..2).for_each(garble);
    drop(Stepped::open(&disk));
    (2..4).for_each(garble);
    assert_eq!(Stepped::open(&disk).high_water_mark(), Some(high_water_mark(9)));
}
