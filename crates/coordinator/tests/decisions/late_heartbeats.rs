//! A heartbeat that has lain in a frozen coordinator's socket shows nothing about the present.

use std::time::Duration;

use ledger::{on_both_databases, testing::Scratch};
use protocol::to_coordinator::Heartbeat;
use tokio::time::{Instant, sleep};

use crate::rig::{cluster, eventually, heartbeat};

on_both_databases!(a_heartbeat_from_before_a_nodes_death_does_not_revive_it);

const DEAD_AFTER: Duration = Duration::from_secs(4);

async fn a_heartbeat_from_before_a_nodes_death_does_not_revive_it(db: &Scratch) {
    let [desk, _] = cluster(db, DEAD_AFTER).await;
    let joined = desk.join(0, None).await.unwrap();
    let is_dead = async || desk.fleet().await.member(joined.node).is_dead();
    // A coordinator that lags refuses it.
    let beat = async |sent_after| loop {
        if let Ok(response) = desk.call(&Heartbeat { sent_after, ..heartbeat(joined) }).await {
            break response.unwrap();
        }
        sleep(Duration::from_millis(50)).await;
    };
    let last_heard = beat(Duration::ZERO).await.now;
    eventually(is_dead).await;

    let began = Instant::now();
    eventually(async || {
        assert!(beat(last_heard).await.ask_again && is_dead().await);
        began.elapsed() > DEAD_AFTER / 2
    })
    .await;
    eventually(async || {
        beat(beat(last_heard).await.now).await;
        !is_dead().await
    })
    .await;
}
