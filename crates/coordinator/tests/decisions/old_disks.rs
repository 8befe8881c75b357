//! A node that starts on an older disk than it had counts against f from the moment that it joins.

use std::time::Duration;

use ledger::{on_both_databases, testing::Scratch};
use protocol::{Epoch, Tick, Witness, fleet::Fleet};
use tokio::time::sleep;

use crate::rig::{NEVER, cluster, eventually};

on_both_databases!(a_restart_counts_against_f_only_if_the_disk_has_gone_back);

async fn a_restart_counts_against_f_only_if_the_disk_has_gone_back(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let Fleet { cluster, code, .. } = desk.fleet().await;
    let folder = |tick| Some(Witness { cluster, code, epoch: Epoch(1), tick });
    let mut joined = desk.join(0, folder(Tick(0))).await.unwrap();

    // A heartbeat's tick counts from the next census, and nothing shows when that has been.
    eventually(async || {
        desk.heartbeat(joined).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        desk.join(0, folder(joined.tick)).await.unwrap();
        assert_eq!(desk.fleet().await.margin(), 2);
        joined = desk.join(0, folder(Tick(0))).await.unwrap();
        desk.fleet().await.margin() == 1
    })
    .await;
}
