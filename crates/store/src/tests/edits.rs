//! The node's copy of the record of edits.

use std::collections::BTreeSet;

use protocol::{
    Notary, Secret,
    edits::{Place, RowId, RowPage},
};

use super::*;
use crate::memory::Lie;

const DAY: Duration = Duration::from_secs(24 * 3600);

pub fn page(number: u8, bytes: usize) -> RowPage {
    let (notary, rows) =
        (Notary::new(&Secret([1; 32])), vec![(RowId([number; 16]), vec![7; bytes])]);
    RowPage::sign(&notary, ClusterId([0; 16]), CommitNumber(0), RowId::default(), rows).unwrap()
}

pub fn listed(store: &Store) -> BTreeSet<u8> {
    let (mut numbers, mut from) = (BTreeSet::new(), Some(Place::default()));
    while let Some(place) = from {
        let listed = store.list_edits(place, Purpose::Control).unwrap();
        numbers.extend(listed.pages.iter().map(|page| page.through.0[0]));
        from = listed.next;
    }
    numbers
}

#[test]
fn no_page_that_was_stored_is_lost_to_a_power_cut() {
    for seed in 0..20 {
        let (disk, mut rng) = (disk_of(Flash, seed), SmallRng::seed_from_u64(seed));
        let (mut stored, mut numbers) = (BTreeSet::new(), 0..200);
        while !numbers.is_empty() {
            let store = Stepped::open(&disk);
            assert!(listed(&store).is_superset(&stored), "seed {seed}");
            let at = disk.state().steps + rng.random_range(0..100);
            disk.state().halt_at = Some(at);
            let mut add = |&number: &u8| {
                let bytes = *[100, 100, 100, 100, 5000, 70_000].choose(&mut rng).unwrap();
                store.add_edits(page(number, bytes)).is_ok()
            };
            stored.extend(numbers.by_ref().take_while(&mut add));
            drop(store);
            disk.state().halt_at = None;
            disk.state().cut_power();
        }
    }
}

#[test]
fn a_disk_that_has_filled_still_stores_pages_and_gives_up_none_for_them() {
    let disk = disk_of(Flash, 0);
    let store = open(&disk).unwrap();
    store.add_edits(page(0, 100)).unwrap();
    let used = disk.state().blocks_used();
    disk.state().room = used;
    let refused = (1..=255).find(|&number| store.add_edits(page(number, 100)).is_err()).unwrap();
    assert!(refused > 100, "{refused}");
    assert_eq!(listed(&store), (0..refused).collect());
}

/// Each page is about that of a batch of 1,000 deletions.
#[test]
fn a_disk_that_has_filled_stores_as_much_again_as_its_record_has() {
    for pages in [1, 30] {
        let disk = disk_of(Flash, 0);
        let store = open(&disk).unwrap();
        (0..pages).for_each(|number| store.add_edits(page(number, 200_000)).unwrap());
        drop(store);
        let used = disk.state().blocks_used();
        disk.state().room = used;
        let store = open(&disk).unwrap();
        (pages..2 * pages).for_each(|number| store.add_edits(page(number, 200_000)).unwrap());
        assert_eq!(listed(&store), (0..2 * pages).collect());
    }
}

#[test]
fn a_bad_sector_costs_only_its_own_page() {
    let disk = disk_of(Flash, 0);
    let store = open(&disk).unwrap();
    (0..5).for_each(|number| store.add_edits(page(number, 100)).unwrap());
    disk.state().bad_block = Some(("edits-0".into(), 2));
    assert_eq!(listed(&store), [0, 1, 3, 4].into());
}

#[test]
fn pages_that_all_give_zeros_or_errors_do_not_pass_for_none() {
    let disk = disk_of(Flash, 0);
    let store = open(&disk).unwrap();
    assert!(!store.are_edits_blank());
    (0..2).for_each(|number| store.add_edits(page(number, 100)).unwrap());
    for fails in [false, true] {
        disk.state().lie = Some(Lie { fails, share: 1.0, seed: 0 });
        assert!(store.are_edits_blank());
    }
    disk.state().lie = None;
    disk.state().bad_block = Some(("edits-0".into(), 0));
    assert!(!store.are_edits_blank());
}

#[test]
fn an_expired_file_goes_but_never_one_that_is_written_to_or_has_a_later_row() {
    let store = open(&disk_of(Flash, 0)).unwrap();
    (0..5).for_each(|number| store.add_edits(page(number, 1 << 20)).unwrap());
    store.add_edits(page(5, 100)).unwrap();
    store.forget_edits(1, RowId([3; 16]), DAY).unwrap();
    assert_eq!(listed(&store), (0..6).collect());
    (0..3).for_each(|file| _ = store.forget_edits(file, RowId::MAX, DAY).unwrap());
    assert_eq!(listed(&store), [4, 5].into());
}

#[test]
fn no_page_is_written_over_because_it_could_not_be_read() {
    for (seed, fails) in (0..24).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (disk, mut rng) = (disk_of(Flash, seed), SmallRng::seed_from_u64(seed));
        let (share, mut stored) = ([1.0, 0.5, 0.1][seed as usize % 3], 0);
        for is_lying in [false, true, true, false] {
            let store = open(&disk).unwrap();
            disk.state().lie = is_lying.then_some(Lie { fails, share, seed });
            for _ in 0..rng.random_range(1..60) {
                let bytes = if rng.random_ratio(1, 30) { 5000 } else { 100 };
                store.add_edits(page(stored, bytes)).unwrap();
                (disk.state().lie, stored) = (None, stored + 1);
            }
            assert_eq!(listed(&store), (0..stored).collect(), "seed {seed}");
        }
    }
}

#[test]
fn a_restart_loses_none_of_the_room_that_was_taken() {
    let disk = disk_of(Flash, 0);
    open(&disk).unwrap().add_edits(page(0, 100)).unwrap();
    let used = disk.state().blocks_used();
    disk.state().room = used;
    (1..36).for_each(|number| open(&disk).unwrap().add_edits(page(number, 100)).unwrap());
    assert_eq!(listed(&open(&disk).unwrap()), (0..36).collect());
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_read_expires_only_after_the_wait() {
    let disk = disk_of(Flash, 0);
    let store = open(&disk).unwrap();
    (0..5).for_each(|number| store.add_edits(page(number, 1 << 20)).unwrap());
    for (is_still_lying, first) in [(false, 0), (true, 4)] {
        let forget = || store.forget_edits(1, RowId([1; 16]), DAY).unwrap();
        let lie = Some(Lie { fails: false, share: 1.0, seed: 0 });
        disk.state().lie = lie;
        assert!(!forget() && !forget());
        tokio::time::advance(DAY).await;
        disk.state().lie = lie.filter(|_| is_still_lying);
        assert!(forget());
        disk.state().lie = None;
        assert_eq!(listed(&store), (first..5).collect());
    }
}

#[test]
fn a_page_that_fails_because_the_disk_gives_nothing_counts_as_a_failed_read() {
    let disk = disk_of(Flash, 0);
    let store = Stepped::open(&disk);
    disk.state().fails_writes = true;
    store.add_edits(page(0, 100)).unwrap_err();
    assert_eq!(store.stats().read_errors, 0);
    disk.state().fails_writes = false;
    store.add_edits(page(0, 100)).unwrap();
    drop(store);

    let store = Stepped::open(&disk);
    disk.state().fails_reads = Some(rustix::io::Errno::IO);
    store.add_edits(page(1, 100)).unwrap_err();
    assert_eq!(store.stats().read_errors, 1);
    assert!(store.list_edits(Place::default(), Purpose::Control).is_err());
    assert_eq!(store.stats().read_errors, 2);
}

/// A node that has been handed the record gets old pages after new ones.
#[test]
fn a_search_for_later_rows_skips_most_of_the_record_and_none_of_them() {
    let disk = disk_of(Flash, 0);
    for numbers in [100..150, 150..200, 0..50] {
        let store = open(&disk).unwrap();
        numbers.for_each(|number| store.add_edits(page(number, 70_000)).unwrap());
    }
    let store = open(&disk).unwrap();
    assert_eq!(store.place_of_edits_after(RowId([60; 16])).unwrap(), None);
    for after in [120, 149, 190] {
        let (mut numbers, mut from) =
            (BTreeSet::new(), store.place_of_edits_after(RowId([after; 16])).unwrap());
        while let Some(place) = from {
            let listed = store.list_edits(place, Purpose::Control).unwrap();
            numbers.extend(listed.pages.iter().map(|page| page.through.0[0]));
            from = listed.next;
        }
        assert_eq!(Vec::from_iter(numbers.split_off(&(after + 1))), Vec::from_iter(after + 1..200));
        assert!(numbers.range(100..).count() <= 2, "{numbers:?}");
    }
}
