//! The high-water marks that show a ledger which has gone back.

use protocol::Marks;

use super::*;

fn marks(numbers: impl IntoIterator<Item = u64>) -> Marks {
    numbers.into_iter().map(CommitNumber).collect()
}

#[test]
fn a_higher_mark_replaces_another_only_once_a_ledger_has_both() {
    let disk = disk_of(Flash, 0);
    let store = open(&disk).unwrap();
    for mark in [10, 20, 30] {
        store.record_high_water_mark(high_water_mark(mark)).unwrap();
    }
    store.merge_marks(&marks([10, 25, 30, 35]));
    store.record_high_water_mark(high_water_mark(40)).unwrap();
    drop(store);
    disk.state().cut_power();
    assert_eq!(open(&disk).unwrap().marks(), marks([20, 30, 40]));
}

#[test]
fn a_full_disk_stores_marks_and_when_they_are_too_many_it_refuses_and_drops_none() {
    let disk = disk_of(Flash, 0);
    let store = open(&disk).unwrap();
    // Its frame ends a little before the end of a block.
    let slices = [(vec!["n".repeat(1800)], vec![])].into();
    store.record_memo(protocol::Memo { slices, ..Default::default() }).unwrap();
    let used = disk.state().blocks_used();
    disk.state().room = used;
    let record = |mark| store.record_high_water_mark(high_water_mark(mark));
    let refused = (1 << 62..).find(|&mark| record(mark).is_err()).unwrap();
    assert!(matches!(record(refused), Err(Error::TooManyMarks)));
    assert_eq!(store.marks(), marks(1 << 62..refused));
    store.merge_marks(&store.marks());
    record(refused).unwrap();
    assert_eq!(store.marks(), marks([refused - 1, refused]));
}
