//! The files of the data keys, on a disk that lies or is full.

use protocol::{
    Secret,
    keys::{Keyring, LedgerKeys, Unwrapper},
};

use super::*;
use crate::memory::Lie;

fn new_ring() -> Keyring {
    let secrets = Unwrapper::new(&Secret([1; 32]).into());
    LedgerKeys::default().complete(&secrets).unwrap().unwrap()
}

fn reserve_bytes(disk: &MemoryDisk) -> u64 {
    disk.state().sizes().into_iter().find(|it| it.0 == "reserve").unwrap().1
}

#[test]
fn files_that_make_no_sense_for_a_moment_lose_no_key_to_an_older_ring() {
    let (disk, first, newer, other) = (disk_of(Flash, 1), new_ring(), new_ring(), new_ring());
    disk.state().garbage = 0xa5;
    let store = open(&disk).unwrap();
    store.merge_keys(&first).unwrap();
    store.merge_keys(&newer).unwrap();
    for ring in [&first, &other] {
        disk.state().lie = Some(Lie { fails: false, share: 1.0, seed: 0 });
        store.merge_keys(ring).unwrap();
        disk.state().lie = None;
    }
    drop(store);
    disk.state().cut_power();

    let store = open(&disk).unwrap();
    for found in [store.keys(), store.merge_keys(&first).unwrap()] {
        assert!([&first, &newer, &other].iter().all(|it| found.includes(it)));
    }
}

#[test]
fn keys_take_no_more_of_the_reserve_than_they_need_and_it_is_filled_again() {
    let disk = disk_of(Flash, 1);
    let store = Stepped::open(&disk);
    store.put_all(&keys(&[0]), Purpose::Upload);
    let whole = reserve_bytes(&disk);

    let allowed = std::mem::replace(&mut disk.state().inodes_allowed, 0);
    assert!(store.merge_keys(&new_ring()).is_err());
    assert_eq!(reserve_bytes(&disk), whole, "no block makes up for an inode");

    disk.state().inodes_allowed = allowed;
    let used = disk.state().blocks_used();
    let room = std::mem::replace(&mut disk.state().room, used);
    store.merge_keys(&new_ring()).unwrap();
    assert!(reserve_bytes(&disk) < whole);
    disk.state().room = room;
    store.put_all(&keys(&[1]), Purpose::Upload);
    assert_eq!(reserve_bytes(&disk), whole);
}
