//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use std::time::Duration;

use testkit::known_bug::expect_failure;
use tokio::time::{Instant, pause, timeout};

use crate::scrub::{on_a_hard_disk, read_all_back};

const SECOND: Duration = Duration::from_secs(1);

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
