//! The high-water marks that show a ledger which has gone back.

use protocol::{Marks, Memo, Successors};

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

/// A node that vouched with the mark before would let a ledger that has gone back deny a blob.
#[test]
fn either_identity_file_has_the_last_mark() {
    for (side, steps) in (0..2).flat_map(|side| (0..8).map(move |steps| (side, steps))) {
        let disk = disk_of(Flash, 0);
        let record = |mark| Stepped::open(&disk).record_high_water_mark(high_water_mark(mark));
        record(10).unwrap();
        // A first try is killed somewhere, and may leave the mark in one file.
        let store = Stepped::open(&disk);
        let at = disk.state().steps + steps;
        disk.state().halt_at = Some(at);
        _ = store.record_high_water_mark(high_water_mark(20));
        drop(store);
        disk.state().halt_at = None;
        record(20).unwrap();

        disk.state().bad_block = Some((format!("identity-{side}"), 0));
        assert_eq!(Stepped::open(&disk).marks(), marks([10, 20]));
    }
}

/// A rebuild takes any later volume to have nothing that was confirmed.
#[test]
fn the_count_of_volumes_outlasts_a_full_disk_a_finish_and_a_ledger_that_has_gone_back() {
    let disk = disk_of(Flash, 0);
    let store = Stepped::open(&disk);
    let used = disk.state().blocks_used();
    disk.state().room = used;
    let slices = [("successor".into(), vec![slice(0); 10_000])].into();
    let long = Successors { epoch: Epoch(2), slices, volumes: 20, ..Successors::default() };
    store.record_successors(&long).unwrap();
    let only_the_count = Successors { volumes: 20, ..Successors::default() };
    assert_eq!(Stepped::open(&disk.copy()).successors(), only_the_count);

    let fewer = Successors { epoch: Epoch(3), volumes: 16, ..Successors::default() };
    store.record_successors(&fewer).unwrap();
    store.record_memo(Memo { finished: Epoch(3), ..Memo::default() }).unwrap();
    drop(store);
    assert_eq!(Stepped::open(&disk).successors(), only_the_count);
}
