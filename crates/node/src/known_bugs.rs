//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use std::{thread, time::Duration};

use protocol::{Axis, CommitNumber, to_coordinator::HeartbeatResponse};
use testkit::known_bug::expect_failure;
use tokio::time::{Instant, pause, sleep, timeout};

use crate::{
    Node,
    gc::GarbageCollector,
    local_state::{LocalState, tests::response},
    scrub::{on_a_hard_disk, read_all_back},
    serve::unblock,
};

const SECOND: Duration = Duration::from_secs(1);

/// Starts a node's garbage collector afresh, and runs it for so many seconds at most. Its ledger, which
/// began at `began`, releases all that it has, with a delay of 60 s. Says whether all has gone.
async fn collect_garbage(node: &Node, began: Instant, seconds: u32) -> bool {
    *node.state.lock() = LocalState::default();
    let gc = GarbageCollector::new(node.store.clone(), node.threads.clone(), 1 << 40);
    let follow = async {
        for _ in 0..seconds {
            let now = began.elapsed();
            let (vouched, delete_after) = (CommitNumber(now.as_secs() + 1), 60 * SECOND);
            let usual = response(vouched.next(), &[]);
            let response = HeartbeatResponse { now, vouched, delete_after, ..usual };
            node.state.lock().adopt(response, vec![], Instant::now(), &|_, _| vec![]);
            // The paused clock would otherwise race ahead of the collector's threads.
            unblock(|| thread::sleep(Duration::from_millis(2))).await.unwrap();
            sleep(SECOND).await;
            if node.store.slices().iter().all(|&it| node.store.held(it, Axis::Primary).is_empty()) {
                return true;
            }
        }
        false
    };
    tokio::select! {
        is_gone = follow => is_gone,
        () = gc.run(&node.state, node.joined().unwrap()) => unreachable!(),
    }
}

#[tokio::test]
async fn a_node_that_restarts_more_often_than_the_delay_still_deletes() {
    let (node, _) = on_a_hard_disk(1).await;
    pause();
    let (began, mut is_gone) = (Instant::now(), false);
    for _ in 0..5 {
        is_gone = collect_garbage(&node, began, 50).await;
    }
    assert!(collect_garbage(&node, began, 30_000).await, "one long run deletes it");
    expect_failure("E7c", "still there", || {
        assert!(is_gone, "after four times the delay the slivers are still there");
    });
}

/// The disk is what limits repair, so some read for it is always under way or waiting.
#[tokio::test]
async fn a_helper_whose_disk_is_never_idle_has_read_back_by_the_bound() {
    let (node, _) = on_a_hard_disk(1).await;
    pause();
    let bound = 600 * SECOND;
    node.state.lock().unread.due = Some(Instant::now() + bound);
    node.repair_reads.send_replace(1);
    let is_in_time = timeout(bound, read_all_back(&node)).await.is_ok();
    if !is_in_time {
        node.repair_reads.send_replace(0);
        read_all_back(&node).await;
    }
    expect_failure("change-22", "at the bound", || {
        assert!(is_in_time, "2 MB are still unread at the bound");
    });
}
