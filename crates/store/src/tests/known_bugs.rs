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
