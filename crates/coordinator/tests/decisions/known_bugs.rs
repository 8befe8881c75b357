//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use futures::future::join_all;
use ledger::testing::Scratch;
use protocol::{
    ContentId,
    to_coordinator::{Advance, GetStatus, Heartbeat, PlanEpoch, Vitals},
};
use testkit::known_bug::expect_failure;

use crate::rig::{NEVER, NODES, cluster, eventually, heartbeat};

/// Between the two commands nothing changes but the disks' figures.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_has_the_bound_that_its_plan_told() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let gateway = desk.gateway().await;
    for nth in 0..10 {
        desk.ask(&gateway.record(nth.into(), ContentId([nth; 32]), &[nth.into()])).await.unwrap();
    }
    let mut nodes = vec![];
    for node in 0..NODES {
        nodes.push(desk.start_node(node).await);
    }
    // `status` lacks the rate, so the stored bytes show when these heartbeats have been taken in.
    let report = async |rate| {
        let vitals = Vitals { disk_rate: Some(rate), stored_bytes: rate, ..Vitals::default() };
        let beat =
            async |&node| desk.call(&Heartbeat { vitals: vitals.clone(), ..heartbeat(node) }).await;
        eventually(async || {
            join_all(nodes.iter().map(&beat)).await;
            let status = desk.call(&GetStatus).await;
            status.is_ok_and(|it| it.nodes.iter().all(|node| node.stored_bytes == rate))
        })
        .await;
    };
    report(2).await;
    let told = desk.ask(&PlanEpoch).await.bound_seconds;
    report(1).await;
    let epoch = desk.ask(&Advance { supersede: true, ..Advance::default() }).await;
    eventually(async || desk.fleet().await.epoch == epoch).await;

    let change = desk.fleet().await.changes.pop().unwrap();
    let bound = (change.due - change.began).as_secs_f64();
    expect_failure("change-21", "the plan told", || {
        assert!((bound - told).abs() < 1.0, "the bound is {bound} s, and the plan told {told}");
    });
}
