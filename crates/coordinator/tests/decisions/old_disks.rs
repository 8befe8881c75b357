//! A node that starts on an older disk than it had counts against f from the moment that it joins.

use std::time::Duration;

use ledger::{on_both_databases, testing::Scratch};
use protocol::{CommitNumber, Epoch, HighWaterMark, fleet::Fleet, to_coordinator::Watch};
use tokio::time::sleep;

use crate::rig::{NEVER, cluster, eventually};

on_both_databases!(a_restart_counts_against_f_only_if_the_disk_has_gone_back);

async fn a_restart_counts_against_f_only_if_the_disk_has_gone_back(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let Fleet { cluster, code, .. } = desk.fleet().await;
    let dir = |commit_number| Some(HighWaterMark { cluster, code, epoch: Epoch(1), commit_number });
    // The node has sent heartbeats already, so any older disk might count against f by now.
    let view = desk.ask(&Watch { known: CommitNumber(0), at_once: true }).await.unwrap();
    let mut joined = desk.join(0, dir(view.commit_number)).await.unwrap();

    // A heartbeat's high-water mark counts from the next liveness update, and nothing shows when
    // that has happened.
    eventually(async || {
        desk.heartbeat(joined).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        desk.join(0, dir(joined.commit_number)).await.unwrap();
        assert_eq!(desk.fleet().await.margin(), 2);
        joined = desk.join(0, dir(CommitNumber(0))).await.unwrap();
        desk.fleet().await.margin() == 1
    })
    .await;
}
