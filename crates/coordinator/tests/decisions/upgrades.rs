//! `upgrade` and its finish know of every gateway that was ready when they were called for.

use ledger::testing::Scratch;
use protocol::{ClusterVersion, processes::Announce, upgrade::GetUpgrade};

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
