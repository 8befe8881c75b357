//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use std::time::Duration;

use futures::future::join_all;
use ledger::{Ledger, testing::Scratch};
use protocol::{
    ContentId,
    catalog::Idempotent,
    to_coordinator::{Advance, Maintain},
};
use testkit::known_bug::expect_failure;
use tokio::time::sleep;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_upload_is_confirmed_while_the_standby_behind_one_address_is_asynchronous() {
    let db = Scratch::postgres();
    let Scratch::Postgres(primary) = &db else { unreachable!() };
    let _standby = primary.standby();
    let [desk, _] = cluster(&db, NEVER).await;
    let ledger = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    eventually(async || ledger.reader().standbys().await.is_ok_and(|it| it.len() == 1)).await;
    let upload = desk.gateway().await.record(0, ContentId([1; 32]), &[0]);
    let is_confirmed = matches!(desk.call(&upload).await, Ok(Ok(_)));
    expect_failure("one-address", "is confirmed", || assert!(!is_confirmed, "it is confirmed"));
}

/// Each node has one shard, and two may fail.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_counts_against_f_from_the_moment_that_it_stops() {
    let db = Scratch::sqlite();
    let (desk, mut nodes) = (Desk::open(&db, NEVER).await, vec![]);
    for node in 0..NODES {
        nodes.push(desk.start_node(node).await);
    }
    desk.ask(&Advance::default()).await;
    let let_go = async |count: usize| {
        let names = (1..=count).map(|node| format!("node-{node}")).collect();
        matches!(desk.call(&Idempotent::new(Maintain { names, seconds: 60 })).await, Ok(Ok(())))
    };
    let beat =
        async |first: usize| join_all(nodes[first..].iter().map(|&it| desk.heartbeat(it))).await;
    eventually(async || {
        beat(0).await;
        let_go(1).await
    })
    .await;
    // The first node stops in each round. On a busy machine one round may outlast the 5 s.
    let mut is_beyond_f = false;
    for _ in 0..3 {
        beat(0).await;
        sleep(Duration::from_millis(1500)).await;
        beat(1).await;
        is_beyond_f |= let_go(2).await;
    }
    expect_failure("failover-12", "may go", || assert!(!is_beyond_f, "two more nodes may go"));
}
