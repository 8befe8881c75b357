use std::{sync::mpsc, thread};

use protocol::{
    CommitNumber, Epoch, Purpose, Root, Stripe, StripeId, to_coordinator::HeartbeatResponse,
};
use store::{Limits, Sliver, memory::MemoryDisk};
use tokio::time::pause;

use super::*;
use crate::{
    Node,
    local_state::tests::{SLICES, respond_with_live, response},
    scrub::on_a_hard_disk,
};

const SECOND: Duration = Duration::from_secs(1);
const FIRST: Era = Era { rebuilt: None, epoch: Epoch(1) };

/// Starts a node's garbage collector afresh, and runs it for so many seconds at most. Its ledger, which
/// began at `began`, releases all that it has but the `kept`, with a delay of 60 s. Says whether all
/// has gone.
async fn collect_garbage(node: &Node, began: Instant, seconds: u32, kept: &[Slice]) -> bool {
    collect_garbage_in(FIRST, node, began, seconds, kept).await
}

async fn collect_garbage_in(
    Era { rebuilt, epoch }: Era,
    node: &Node,
    began: Instant,
    seconds: u32,
    kept: &[Slice],
) -> bool {
    *node.state.lock() = LocalState::default();
    let gc = GarbageCollector::new(node.store.clone(), node.threads.clone(), 1 << 40);
    let follow = async {
        for _ in 0..seconds {
            let now = began.elapsed();
            let (vouched, delete_after) = (CommitNumber(now.as_secs() + 1), 60 * SECOND);
            let usual = response(vouched.next(), &[]);
            let mut response = HeartbeatResponse { now, vouched, delete_after, rebuilt, ..usual };
            response.assignments.epoch = epoch;
            node.state.lock().adopt(response, vec![], Instant::now(), &|_, _| vec![]);
            node.state.lock().assignments.kept = kept.into();
            // The paused clock would otherwise race ahead of the collector's threads.
            let threads = node.threads.clone();
            unblock(move || {
                futures::executor::block_on(threads.run(|| thread::sleep(SECOND / 200)))
            })
            .await
            .unwrap();
            sleep(SECOND).await;
            if node.store.slices().iter().all(|&it| node.store.held(it, Axis::Primary).is_empty()) {
                return true;
            }
        }
        false
    };
    let is_gone = tokio::select! {
        is_gone = follow => is_gone,
        () = gc.run(&node.state, node.joined().unwrap()) => unreachable!(),
    };
    // The paused clock waits for a save that is under way.
    sleep(SECOND).await;
    is_gone
}

#[tokio::test]
async fn a_node_that_restarts_more_often_than_the_delay_still_deletes() {
    let (node, _) = on_a_hard_disk(1).await;
    pause();
    let (began, mut is_gone) = (Instant::now(), false);
    for _ in 0..5 {
        is_gone = collect_garbage(&node, began, 50, &[]).await;
    }
    assert!(is_gone, "after four times the delay the slivers are still there");
}

#[tokio::test]
async fn time_for_which_it_was_down_does_not_count_nor_a_wait_that_was_called_off() {
    let (node, _) = on_a_hard_disk(1).await;
    pause();
    let (began, slices) = (Instant::now(), node.store.slices());
    assert!(!collect_garbage(&node, began, 35, &[]).await);
    sleep(1000 * SECOND).await;
    assert!(!collect_garbage(&node, began, 20, &[]).await);
    assert!(node.store.condemned().is_some());
    while node.store.condemned().is_some() {
        assert!(!collect_garbage(&node, began, 5, &slices).await);
    }
    assert!(!collect_garbage(&node, began, 55, &[]).await);
}

/// Whether the slivers go in a second run, if neither is as long as the delay.
async fn goes_on_waiting(first: Era, second: Era) -> bool {
    let (node, _) = on_a_hard_disk(1).await;
    pause();
    let began = Instant::now();
    assert!(!collect_garbage_in(first, &node, began, 55, &[]).await);
    assert!(node.store.condemned().is_some());
    collect_garbage_in(second, &node, began, 55, &[]).await
}

#[tokio::test]
async fn a_wait_goes_on_in_the_next_epoch() {
    assert!(goes_on_waiting(FIRST, Era { epoch: Epoch(2), ..FIRST }).await);
}

#[tokio::test]
async fn but_not_if_the_slice_may_have_come_back_while_the_node_was_down() {
    assert!(!goes_on_waiting(FIRST, Era { epoch: Epoch(3), ..FIRST }).await);
}

#[tokio::test]
async fn nor_under_a_ledger_that_has_gone_back() {
    assert!(!goes_on_waiting(Era { epoch: Epoch(2), ..FIRST }, FIRST).await);
}

#[tokio::test]
async fn nor_after_a_rebuild_though_that_is_not_noted_on_the_disk() {
    assert!(!goes_on_waiting(FIRST, Era { rebuilt: Some(CommitNumber(7)), ..FIRST }).await);
}

#[tokio::test]
async fn a_heartbeat_learns_the_free_space_without_waiting_for_the_disk() {
    let disk = MemoryDisk::new(0);
    let store = Store::open(disk.clone(), "node").unwrap();
    let gc = GarbageCollector::new(store, Threads::new(), 1 << 30);
    let (answer, answered) = mpsc::channel();
    let space = thread::scope(|scope| {
        let _hung = disk.state();
        scope.spawn(|| answer.send(gc.space()));
        answered.recv_timeout(30 * SECOND)
    });
    assert_eq!(space.unwrap().unwrap().free, 1 << 30);
}

#[tokio::test]
async fn what_is_condemned_is_counted_in_bytes_whatever_the_sizes_and_wherever_it_lies() {
    let kinds = [(Limits::HDD, Purpose::Copy), (Limits::FLASH, Purpose::Upload)];
    for ((limits, purpose), sizes) in
        kinds.into_iter().flat_map(|it| [(it, [1 << 20, 10, 100]), (it, [10, 1 << 20, 100])])
    {
        let disk = MemoryDisk::new(0);
        disk.state().limits = limits;
        let (store, Slice { volume, shard }) = (Store::open(disk, "node").unwrap(), SLICES[0]);
        let sliver = |(extent, len): (u64, usize)| {
            let id = StripeId { volume, number: Extent(extent).stripe(0) };
            let stripe = Stripe { id, root: Root([1; 32]), data_len: 1, manifest_len: 0 };
            Sliver { stripe, shard, axis: Axis::Primary, bytes: vec![7; len].into() }
        };
        store.put((0..).zip(sizes).map(sliver).collect(), purpose).await.unwrap();
        let (gc, state) = (GarbageCollector::new(store, Threads::new(), 1 << 30), Mutex::default());
        for live in [3, 2, 1, 0] {
            respond_with_live(&mut state.lock(), live);
            gc.scan(&state, &mut Queue::default(), &mut None, &mut Log::default()).await;
            let condemned: usize = sizes[live as usize..].iter().sum();
            assert_eq!(gc.space().unwrap().condemned, condemned as u64);
        }
    }
}

#[tokio::test]
async fn a_disk_of_small_slivers_is_as_full_as_its_file_system_says() {
    let disk = MemoryDisk::new(0);
    disk.state().room = 4000;
    let (store, Slice { volume, shard }) = (Store::open(disk.clone(), "node").unwrap(), SLICES[0]);
    for nth in 0..3000 {
        let id = StripeId { volume, number: Extent(nth / 3).stripe((nth % 3) as u8) };
        let stripe = Stripe { id, root: Root([1; 32]), data_len: 1, manifest_len: 0 };
        let sliver = Sliver { stripe, shard, axis: Axis::Primary, bytes: vec![7; 500].into() };
        store.put(vec![sliver], Purpose::Upload).await.unwrap();
    }
    let assert_fill = async |capacity, has_garbage, expected: f64| {
        let (gc, state) =
            (GarbageCollector::new(store.clone(), Threads::new(), capacity), Mutex::default());
        *gc.overhead.lock() = store.overhead().unwrap();
        if has_garbage {
            respond_with_live(&mut state.lock(), 1000);
            gc.scan(&state, &mut Queue::default(), &mut None, &mut Log::default()).await;
        }
        let fill = gc.space().unwrap().fill();
        assert!((fill - expected).abs() < 0.03, "it is {fill} full, and not {expected}");
    };
    assert_fill(1 << 30, false, 0.75).await;
    assert_fill(3_000_000, false, 0.75).await;
    assert_fill(1_600_000, false, 0.94).await;
    assert_fill(1 << 30, true, 0.25).await;
}

#[tokio::test]
async fn so_is_a_hard_disk_that_is_little_larger_than_its_log() {
    let disk = MemoryDisk::new(0);
    disk.state().room = 4000;
    disk.state().limits = Limits { commit_interval: Duration::ZERO, ..Limits::HDD };
    let (store, Slice { volume, shard }) = (Store::open(disk.clone(), "node").unwrap(), SLICES[0]);
    for nth in 0..3000 {
        let id = StripeId { volume, number: Extent(nth / 3).stripe((nth % 3) as u8) };
        let stripe = Stripe { id, root: Root([1; 32]), data_len: 1, manifest_len: 0 };
        let sliver = Sliver { stripe, shard, axis: Axis::Primary, bytes: vec![7; 500].into() };
        store.put(vec![sliver], Purpose::Upload).await.unwrap();
    }
    let gc = GarbageCollector::new(store.clone(), Threads::new(), 1 << 30);
    *gc.overhead.lock() = store.overhead().unwrap();
    let (fill, used) = (gc.space().unwrap().fill(), disk.state().blocks_used() as f64 / 4000.0);
    assert!((fill - used).abs() < 0.03, "it is {fill} full, and not {used}");

    let all = (0..3000).map(|nth| Extent(nth / 3).stripe((nth % 3) as u8));
    store.remove(SLICES[0], all.collect()).await.unwrap();
    let gc = GarbageCollector::new(store.clone(), Threads::new(), 1 << 30);
    *gc.overhead.lock() = store.overhead().unwrap();
    let fill = gc.space().unwrap().fill();
    assert!(fill < 0.2, "its log keeps it {fill} full once it has been emptied");
}

/// So many blobs, each of three stripes in one slice, on a disk of 16 MB.
async fn small_disk(limits: Limits, blobs: u64, len: usize) -> (Store, MemoryDisk) {
    let disk = MemoryDisk::new(0);
    disk.state().room = 4000;
    disk.state().limits = Limits { commit_interval: Duration::ZERO, ..limits };
    let (store, Slice { volume, shard }) = (Store::open(disk.clone(), "node").unwrap(), SLICES[0]);
    for nth in 0..3 * blobs {
        let id = StripeId { volume, number: Extent(nth / 3).stripe((nth % 3) as u8) };
        let stripe = Stripe { id, root: Root([1; 32]), data_len: 1, manifest_len: 0 };
        let sliver = Sliver { stripe, shard, axis: Axis::Primary, bytes: vec![7; len].into() };
        store.put(vec![sliver], Purpose::Upload).await.unwrap();
    }
    (store, disk)
}

#[tokio::test]
async fn deleting_what_is_condemned_leaves_the_fill_as_it_was_whichever_is_measured_first() {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2]];
    // Compaction would go on beside the measurements.
    let hard_disk = Limits { garbage_share: 1, slack_bytes: 4 << 20, ..Limits::HDD };
    for (limits, blobs, len) in [(hard_disk, 300, 8000), (Limits::FLASH, 1000, 500)] {
        for order in orders {
            let (store, _) = small_disk(limits, blobs, len).await;
            let (gc, state) =
                (GarbageCollector::new(store.clone(), Threads::new(), 1 << 30), Mutex::default());
            respond_with_live(&mut state.lock(), blobs as u32);
            let measure = async |what| match what {
                0 => gc.measure().await,
                1 => gc.measure_overhead(&Inline::default()).await,
                _ => {
                    _ = gc.scan(&state, &mut Queue::default(), &mut None, &mut Log::default()).await
                }
            };
            measure(1).await;
            measure(2).await;
            let before = gc.space().unwrap().fill();
            let condemned = (0..blobs).flat_map(|it| [1, 2].map(|place| Extent(it).stripe(place)));
            store.remove(SLICES[0], condemned.collect()).await.unwrap();
            for what in order {
                measure(what).await;
                let (fill, kind) = (gc.space().unwrap().fill(), limits.kind);
                assert!((fill - before).abs() < 0.02, "{before}, then {fill}: {kind:?} {order:?}");
            }
        }
    }
}

#[tokio::test]
async fn garbage_that_a_full_disk_has_yet_to_free_does_not_count_as_stored() {
    let limits = Limits { garbage_share: 1, ..Limits::HDD };
    let (store, disk) = small_disk(limits, 500, 8000).await;
    let some = (0..200).flat_map(|it| [0, 1, 2].map(|place| Extent(it).stripe(place)));
    store.remove(SLICES[0], some.collect()).await.unwrap();
    // It can free nothing, and another program takes the rest.
    disk.state().fails_writes = true;
    let used = disk.state().blocks_used();
    disk.state().room = used;
    let gc = GarbageCollector::new(store, Threads::new(), 1 << 30);
    gc.measure_overhead(&Inline::default()).await;
    let space = gc.space().unwrap();
    assert!(space.is_low() && (0.55..0.7).contains(&space.fill()), "{space:?}");
}
