//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use testkit::known_bug::expect_failure;

use super::*;

/// Another program has taken each block that the reserve gave up, before a removal could use it.
#[test]
fn a_full_disk_whose_reserve_has_been_drained_can_still_be_emptied() {
    for kind in KINDS {
        let all = Vec::from_iter((0..10).map(|extent| long_sliver(0, extent)));
        let disk = saved(kind, all.chunks(5));
        disk.open("reserve", false).unwrap().truncate(0).unwrap();
        let (store, used) = (Stepped::open(&disk), disk.state().blocks_used());
        let remove = || store.wait(store.remove(slice(0), store.held(slice(0), Axis::Primary)));
        disk.state().room = used;
        let stuck = remove();
        disk.state().room = used + 2;
        remove().expect("two free blocks get it out");
        expect_failure("D10", "Full", || stuck.unwrap());
    }
}

/// Each page is about that of a batch of 1,000 deletions, of keys that are older than the record.
#[test]
fn a_disk_that_has_filled_stores_the_rows_of_any_number_of_deletions() {
    let disk = disk_of(Flash, 0);
    let store = open(&disk).unwrap();
    let add = |number| store.add_edits(super::edits::page(number, 200_000));
    add(0).unwrap();
    let used = disk.state().blocks_used();
    disk.state().room = used;
    add(1).expect("the spare space takes one");
    let more = (2..10).try_for_each(add);
    expect_failure("full-delete", "Full", || more.unwrap());
}
