//! What a change's bound goes by.

use std::time::Duration;

use protocol::to_coordinator::PlanEpoch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::rig::{await_status, formed, save};

/// A disk that hasn't been timed counts as fast, however slow it is.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_disks_have_been_timed_before_a_change_with_data_is_planned() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (_, client) = formed(&dir, &stop).await;
    save(&client, vec![7; 100_000]).await;
    await_status(&client, |status| status.nodes.iter().all(|it| it.stored_bytes > 0)).await;
    let timed = async {
        while client.call(&PlanEpoch).await.unwrap().disk_rate.is_none() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(30), timed).await.expect("the bound goes by no disk's speed");
}

/// Rebuilding a small blob on the grid took several milliseconds, in a call to each survivor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_bound_has_a_millisecond_for_each_stripe() {
    const BLOBS: u32 = 100;
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (_, client) = formed(&dir, &stop).await;
    let bound = async || client.call(&PlanEpoch).await.unwrap().bound_seconds;
    let before = bound().await;
    for nth in 0..BLOBS {
        save(&client, nth.to_le_bytes().repeat(100)).await;
    }

    let each = (bound().await - before) / f64::from(BLOBS);
    assert!(each >= 0.001, "the bound has {each} s for each stripe");
}
