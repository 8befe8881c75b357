//! Timing a real disk, for a change's bound.

use bytes::Bytes;
use futures::executor::block_on;
use protocol::{Axis, Extent, Purpose, Root, Shard, Stripe, StripeId, Volume};
use store::{DiskKind, Limits, OsDisk, Sliver, Store};

fn sliver(shard: u16, nth: u32) -> Sliver {
    let id = StripeId { volume: Volume(0), number: Extent(nth.into()).stripe(0) };
    let stripe = Stripe { id, root: Root([1; 32]), data_len: 1, manifest_len: 0 };
    Sliver { stripe, shard: Shard(shard), axis: Axis::Primary, bytes: vec![7; 5000].into() }
}

/// A successor only writes. Reads are timed once there have been 500 MB of them.
#[test]
fn a_disk_is_timed_by_the_repairs_that_it_stores() {
    let (dir, limits) = (tempfile::tempdir().unwrap(), Limits::of(DiskKind::Flash));
    let store = Store::open(OsDisk::new(dir.path()).with_limits(Some(limits)), "node").unwrap();
    let bytes = Bytes::from(vec![7; 1_000_000]);
    for batch in 0..11u32 {
        let sliver = |nth: u32| Sliver { bytes: bytes.clone(), ..sliver(0, 50 * batch + nth) };
        block_on(store.put((0..50).map(sliver).collect(), Purpose::Copy)).unwrap();
    }
    let rate = store.background_rate();
    assert!(rate.is_some(), "550 MB of writes were not timed");
}

#[test]
fn an_empty_disk_is_timed_by_a_speed_test_that_leaves_nothing_behind() {
    for kind in [DiskKind::Flash, DiskKind::Hdd] {
        let (dir, limits) = (tempfile::tempdir().unwrap(), Some(Limits::of(kind)));
        let store = Store::open(OsDisk::new(dir.path()).with_limits(limits), "node").unwrap();
        let bytes = || -> u64 {
            dir.path().read_dir().unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum()
        };
        let before = bytes();
        assert_eq!(store.background_rate(), None);
        block_on(store.test_speed_if_due()).unwrap();
        assert!(store.background_rate().is_some());
        assert_eq!(bytes(), before);
    }
}
