//! `upgrade` and its finish know of every gateway that was ready when they were called for.

use std::time::Duration;

use ledger::{Ledger, testing::Scratch};
use protocol::{
    ClusterVersion,
    catalog::Idempotent,
    processes::Announce,
    upgrade::{FinishUpgrade, GetUpgrade},
};
use tokio::time::{Instant, sleep};

use crate::rig::*;

fn announce(run: u64, newest_version: ClusterVersion) -> Announce {
    Announce {
        name: "gateway".into(),
        run,
        stopping: false,
        unready: None,
        hosts: vec![],
        can_read: true,
        shedding: None,
        address: None,
        newest_version,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_coordinator_knows_a_gateways_version_from_its_first_announcement() {
    let db = Scratch::sqlite();
    let [desk, other] = cluster(&db, NEVER).await;
    for (run, version) in [(1, ClusterVersion::oldest()), (2, ClusterVersion::newest())] {
        desk.ask(&announce(run, version)).await;
        let all = other.ask(&GetUpgrade {}).await.processes;
        let gateway = all.iter().find(|it| it.name == "gateway").unwrap();
        assert_eq!((gateway.running, gateway.version), (true, version));
        desk.ask(&Announce { stopping: true, ..announce(run, version) }).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_finish_waits_for_a_gateway_of_0_2_0_that_has_yet_to_announce_itself() {
    let (db, old) = (Scratch::sqlite(), ClusterVersion(11));
    let [desk, _] = cluster(&db, NEVER).await;
    let ledger = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    let go_back = ledger.decide(move |txn| {
        txn.fleet_mut().version = old;
        Ok(())
    });
    go_back.await.unwrap();
    eventually(async || desk.fleet().await.version == old).await;

    let finish = Idempotent::new(FinishUpgrade { version: ClusterVersion::V12 });
    let began = Instant::now();
    let (finished, heard_after) = tokio::join!(desk.call(&finish), async {
        sleep(Duration::from_millis(500)).await;
        desk.ask(&announce(1, old)).await;
        began.elapsed()
    });
    // A busy machine may have held the announcement up for longer than a finish waits.
    let is_refused = format!("{finished:?}").contains("yet: gateway.");
    assert!(is_refused || heard_after >= Duration::from_secs(3), "{finished:?}");
}
