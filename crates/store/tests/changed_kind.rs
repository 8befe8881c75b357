//! A directory that was filled as flash, and is then opened as a hard disk, which
//! docs/deploying.md allows at any restart, and which `--disk-kind auto` may do by itself.

use std::time::{Duration, Instant};

use futures::{FutureExt, executor::block_on, future::try_join_all};
use protocol::{Axis, Extent, Purpose, Root, Shard, Slice, Stripe, StripeId, StripeSet, Volume};
use store::{DiskKind, Limits, OsDisk, Sliver, Store};

/// One step of the garbage collector has up to 131,072.
const STRIPES: u64 = 1200;

fn sliver(shard: u16, nth: u64) -> Sliver {
    let id = StripeId { volume: Volume(0), number: Extent(nth / 32).stripe((nth % 32) as u8) };
    let stripe = Stripe { id, root: Root([1; 32]), data_len: 1, manifest_len: 0 };
    Sliver { stripe, shard: Shard(shard), axis: Axis::Primary, bytes: vec![7; 5000].into() }
}

/// How long one repaired sliver waits to be stored, just after a slice was released, and the
/// release to end.
fn wait_of_a_repair(filled_as: DiskKind, opened_as: DiskKind) -> Duration {
    let dir = tempfile::tempdir().unwrap();
    let open = |kind| {
        Store::open(OsDisk::new(dir.path()).with_limits(Some(Limits::of(kind))), "node").unwrap()
    };
    let store = open(filled_as);
    let uploads = (0..STRIPES).map(|nth| store.put(vec![sliver(0, nth)], Purpose::Upload));
    block_on(try_join_all(uploads)).unwrap();
    drop(store);

    let store = open(opened_as);
    let all = StripeSet::from_iter((0..STRIPES).map(|nth| sliver(0, nth).stripe.id.number));
    let mut release = Box::pin(store.remove(Slice { volume: Volume(0), shard: Shard(0) }, all));
    let released = (&mut release).now_or_never();
    let began = Instant::now();
    block_on(store.put(vec![sliver(1, 0)], Purpose::Copy)).unwrap();
    released.unwrap_or_else(|| block_on(release)).unwrap();
    began.elapsed()
}

#[test]
fn a_release_does_not_stop_repairs_after_a_change_from_flash_to_hdd() {
    use DiskKind::*;
    let others = [(Flash, Flash), (Hdd, Hdd), (Hdd, Flash)].map(|(a, b)| wait_of_a_repair(a, b));
    let waited = wait_of_a_repair(Flash, Hdd);
    assert!(
        waited < Duration::from_secs(10),
        "a repair waited {waited:?} behind the removal of {STRIPES} stripes; otherwise {others:?}"
    );
}
