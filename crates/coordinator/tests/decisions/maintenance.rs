//! Only nodes that are heard after the command has come count as well.

use ledger::testing::Scratch;
use protocol::{catalog::Idempotent, to_coordinator::Maintain};

use crate::rig::*;

/// Each node has one shard, and two may fail.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_counts_against_f_from_the_moment_that_it_stops() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let may_go = async |count: usize, first_heard: usize| {
        let names = (1..=count).map(|node| format!("node-{node}")).collect();
        let command = Idempotent::new(Maintain { names, seconds: 60 });
        matches!(desk.hearing(first_heard..NODES, desk.call(&command)).await, Ok(Ok(())))
    };
    eventually(async || may_go(1, 0).await).await;
    assert!(!may_go(2, 1).await, "two more nodes may go");
    eventually(async || may_go(2, 0).await).await;
}
