//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use std::time::Instant;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, executor::block_on, future::try_join_all};
use protocol::{Axis, Extent, Purpose, Root, Shard, Stripe, StripeId, StripeSet, Volume};
use store::{DiskKind, Limits, OsDisk, Sliver, Store};
use testkit::known_bug::expect_failure;

fn sliver(shard: u16, nth: u32) -> Sliver {
    let id = StripeId { volume: Volume(0), number: Extent(nth.into()).stripe(0) };
    let stripe = Stripe { id, root: Root([1; 32]), data_len: 1, manifest_len: 0 };
    Sliver { stripe, shard: Shard(shard), axis: Axis::Primary, bytes: vec![7; 5000].into() }
}

/// The pauses are sleeps, so no machine is fast enough to hide them.
#[test]
fn removals_between_repairs_do_not_each_cost_a_hard_disks_pause() {
    const PAIRS: u32 = 50;
    let (dir, limits) = (tempfile::tempdir().unwrap(), Limits::of(DiskKind::Hdd));
    let store = Store::open(OsDisk::new(dir.path()).with_limits(Some(limits)), "node").unwrap();
    block_on(store.put((0..PAIRS).map(|nth| sliver(0, nth)).collect(), Purpose::Upload)).unwrap();

    let began = Instant::now();
    let in_turn = (0..PAIRS).flat_map(|nth| {
        let id = sliver(0, nth).stripe.id;
        let removal = store.remove(id.slice(Shard(0)), StripeSet::from_iter([id.number]));
        let repair = store.put(vec![sliver(1, nth)], Purpose::Copy).map_ok(drop);
        [removal.boxed_local(), repair.boxed_local()]
    });
    block_on(try_join_all(in_turn)).unwrap();
    let pauses = began.elapsed().div_duration_f64(limits.commit_interval);
    expect_failure("store-9", "pauses", || {
        assert!(pauses < PAIRS.into(), "{PAIRS} repairs took as long as {pauses:.0} pauses");
    });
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
    expect_failure("C4", "not timed", || {
        assert!(rate.is_some(), "550 MB of writes were not timed")
    });
}
