//! A gateway's marks and pages of edits, which share one sync.

use std::collections::BTreeSet;

use protocol::edits::RowId;

use super::{
    edits::{listed, page},
    *,
};
use crate::{BLOCK, memory::Lie};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// As a gateway has it done.
fn record(store: &Store, number: u8, bytes: usize) -> Result<(), Error> {
    store.merge_marks(&store.marks());
    store.record_mark_and_edits(high_water_mark(number.into()), None, Some(page(number, bytes)))
}

fn mark(store: &Store) -> u8 {
    store.high_water_mark().map_or(0, |it| it.commit_number.0 as u8)
}

/// A stopped store with the marks and pages from 1 on. Only the first is in the other files.
fn recorded(last: u8) -> MemoryDisk {
    let disk = disk_of(Flash, 0);
    let store = Stepped::open(&disk);
    (1..=last).for_each(|number| record(&store, number, 400).unwrap());
    disk
}

fn has_all(store: &Store, last: u8) -> bool {
    (mark(store), store.last_edit(), store.are_edits_blank()) == (last, RowId([last; 16]), false)
        && store.marks().iter().last() == Some(CommitNumber(last.into()))
        && listed(store) == (1..=last).collect()
}

#[test]
fn a_mark_and_its_edits_take_one_sync() {
    let disk = recorded(1);
    let store = Stepped::open(&disk);
    let before = disk.state().syncs;
    (2..202).for_each(|number| record(&store, number, 400).unwrap());
    let syncs = disk.state().syncs - before;
    assert!((200..220).contains(&syncs), "{syncs}");
    assert!(has_all(&store, 201));
}

#[test]
fn no_power_cut_or_failed_write_loses_one_or_passes_for_damage() {
    for seed in 0..40 {
        let (disk, mut rng) = (disk_of(Flash, seed), SmallRng::seed_from_u64(seed));
        let (mut stored, mut numbers, mut noted) = (BTreeSet::new(), 1..200, 0);
        while !numbers.is_empty() {
            let store = Stepped::open(&disk);
            let pages = listed(&store);
            assert!(pages.is_superset(&stored), "seed {seed}");
            assert!(Some(&mark(&store)) >= pages.last(), "seed {seed}");
            let last_edit = store.last_edit().0[0];
            assert!(last_edit == 0 || pages.contains(&last_edit), "seed {seed}");
            assert!(last_edit >= noted, "seed {seed}");
            assert!(store.0.0.recent_marks.lock().backoff().is_none(), "seed {seed}");

            let now = disk.state().steps;
            let fails_at = now + rng.random_range(0..100);
            disk.state().fail_at = Some(fails_at);
            disk.state().halt_at = Some(now + rng.random_range(0..60));
            for number in numbers.by_ref() {
                let bytes = *[100, 100, 400, 400, 2000, 5000, 20_000].choose(&mut rng).unwrap();
                let is_stored = record(&store, number, bytes).is_ok();
                if disk.state().is_halted() {
                    break;
                }
                stored.extend(is_stored.then_some(number));
                // It may be the note of the last edit that fails, which is then left to the next mark.
                if disk.state().steps <= fails_at {
                    noted = number;
                }
            }
            drop(store);
            let mut disk = disk.state();
            (disk.halt_at, disk.fail_at) = (None, None);
            if rng.random_bool(0.8) {
                disk.cut_power();
            }
        }
    }
}

#[test]
fn no_bad_sector_loses_one() {
    for (last, block) in [2, 3, 25, 26].into_iter().flat_map(|it| (0..16).map(move |at| (it, at))) {
        let disk = recorded(last);
        disk.state().bad_block = Some(("marks".into(), block));
        let store = Stepped::open(&disk);
        assert!(has_all(&store, last), "{last} with block {block} bad");
        assert_eq!(disk.state().bad_block, None);
    }
}

#[test]
fn a_disk_that_is_completely_full_stores_them() {
    for is_full_at_first in [false, true] {
        let disk = recorded(0);
        let store = Stepped::open(&disk);
        store.record_high_water_mark(high_water_mark(1)).unwrap();
        store.add_edits(page(1, 100)).unwrap();
        if !is_full_at_first {
            record(&store, 1, 100).unwrap();
        }
        let used = disk.state().blocks_used();
        disk.state().room = used;
        let refused = (2..250).find(|&number| record(&store, number, 400).is_err()).unwrap();
        assert!(refused > 50, "{refused}");
        store.record_mark_and_edits(high_water_mark(250), None, None).unwrap();
        drop(store);
        disk.state().cut_power();
        let store = Stepped::open(&disk);
        assert_eq!((mark(&store), listed(&store)), (250, (1..refused).collect()));
    }
}

#[test]
fn a_start_on_a_lying_disk_has_them_all_or_says_so_and_writes_over_none() {
    let mut unsure = 0;
    for (seed, fails) in (0..200).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (last, share) = (2 + (seed % 25) as u8, [1.0, 0.7, 0.3][seed as usize % 3]);
        let disk = recorded(last);
        disk.state().lie = Some(Lie { fails, share, seed });
        // It may not find its checkpoint.
        let Ok(store) = Stepped::try_open(&disk) else { continue };
        if (mark(&store), store.last_edit()) != (last, RowId([last; 16])) {
            assert!(store.0.0.recent_marks.lock().may_hide_last_edit(&store.0.0.shared.identity));
            unsure += 1;
        }
        record(&store, last + 1, 100).unwrap();
        store.look_again_now(Some(DAY));
        disk.state().lie = None;
        let store = Some(store).filter(|_| seed % 2 == 0).unwrap_or_else(|| Stepped::open(&disk));
        store.look_again_now(Some(DAY));
        assert!(store.marks().iter().any(|it| it.0 == u64::from(last)), "seed {seed}");
        assert!(has_all(&store, last + 1), "seed {seed}");
    }
    assert!(unsure > 100, "{unsure}");
}

#[test]
fn a_file_that_is_lost_does_not_pass_for_empty_and_is_made_again_after_the_wait() {
    for is_deleted in [false, true] {
        let disk = recorded(5);
        match is_deleted {
            true => disk.state().lose_file("marks"),
            false => disk.state().zero("marks", 0..16 * BLOCK),
        }
        let store = Stepped::open(&disk);
        store.look_again_now(Some(DAY));
        assert!(store.are_edits_blank());
        store.look_again_now(Some(Duration::ZERO));
        (2..=6).for_each(|number| record(&store, number, 100).unwrap());
        assert_eq!(store.0.0.recent_marks.lock().pages(&store.0.0.shared.identity).len(), 4);
        drop(store);
        assert!(has_all(&Stepped::open(&disk), 6));
    }
}

#[test]
fn what_can_be_read_of_a_damaged_file_counts_and_outlasts_it() {
    let disk = recorded(5);
    let store = Stepped::open(&disk);
    disk.state().zero("marks", 0..16 * BLOCK);
    record(&store, 6, 100).unwrap();
    drop(store);
    let store = Stepped::open(&disk);
    assert_eq!((mark(&store), listed(&store)), (6, (1..=6).collect()));
    assert!(store.are_edits_blank());
    store.look_again_now(Some(Duration::ZERO));
    drop(store);
    assert!(has_all(&Stepped::open(&disk), 6));
}

#[test]
fn a_file_that_is_lost_under_a_running_store_is_written_again() {
    for (is_deleted, is_listed) in [(false, true), (true, true), (true, false)] {
        let disk = recorded(5);
        let store = Stepped::open(&disk);
        match is_deleted {
            true => disk.state().lose_file("marks"),
            false => disk.state().zero("marks", 0..16 * BLOCK),
        }
        match is_listed {
            true => drop(listed(&store)),
            false => record(&store, 5, 100).unwrap(),
        }
        drop(store);
        disk.state().cut_power();
        assert!(has_all(&Stepped::open(&disk), 5));
    }
}

#[test]
fn a_nodes_own_mark_takes_the_last_one_to_the_identity_files() {
    let disk = recorded(1);
    let store = Stepped::open(&disk);
    record(&store, 2, 100).unwrap();
    store.record_high_water_mark(high_water_mark(2)).unwrap();
    drop(store);
    disk.state().lose_file("marks");
    let store = Stepped::open(&disk);
    assert_eq!((mark(&store), store.last_edit()), (2, RowId([2; 16])));
}

#[test]
fn they_outlast_both_identity_files() {
    let disk = recorded(5);
    let garble =
        |side| (0..600).for_each(|at| disk.state().rot(&format!("identity-{side}"), at, 90));
    (0..2).for_each(garble);
    let store = Stepped::open(&disk);
    assert_eq!(store.high_water_mark(), None);
    assert_eq!(store.last_known_mark().unwrap().commit_number, CommitNumber(5));
    (2..4).for_each(garble);
    store.look_again_now(None);
    assert!(has_all(&store, 5));
}

#[test]
fn a_store_that_has_left_its_cluster_does_not_get_its_mark_back() {
    let disk = recorded(0);
    let store = Stepped::open(&disk);
    (1..4).for_each(|number| record(&store, number, 100).unwrap());
    store.leave_cluster().unwrap();
    drop(store);
    assert_eq!(Stepped::open(&disk).high_water_mark(), None);
}
