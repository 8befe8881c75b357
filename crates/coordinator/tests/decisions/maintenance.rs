//! Only nodes that are heard after the command has come count as well.

use std::time::Duration;

use ledger::testing::Scratch;
use protocol::{
    HighWaterMark, RpcError,
    catalog::Idempotent,
    fleet::{Fleet, Readiness},
    to_coordinator::{GetStatus, Heartbeat, Maintain, Watch},
};
use tokio::time::sleep;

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

/// The coordinators update their copies of the liveness record in turn, so in one direction or the
/// other the second's lacks the news for at least half of a heartbeat.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_one_coordinator_has_shown_of_a_node_the_other_goes_by_at_once() {
    let db = Scratch::sqlite();
    let desks = cluster(&db, NEVER).await;
    let view = desks[0].ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
    let Fleet { cluster, code, epoch, .. } = *view.fleet;
    let mark = HighWaterMark { cluster, code, epoch, commit_number: view.commit_number };
    let joined = desks[0].join(0, Some(mark)).await.unwrap();
    let two_more = async |desk: &Desk, seconds| {
        let names = vec!["node-1".into(), "node-2".into()];
        desk.call(&Idempotent::new(Maintain { names, seconds })).await
    };

    for [first, second] in [[&desks[0], &desks[1]], [&desks[1], &desks[0]]] {
        for (behind, margin) in [(vec![], 2), (vec![VOLUME], 1), (vec![], 2)] {
            let readiness = Readiness { epoch, version: 1, ..Readiness::default() };
            let mut report = Heartbeat { readiness, ..heartbeat(joined) };
            report.condition.behind = behind;
            let reporting = async {
                loop {
                    first.call(&report).await.ok();
                    sleep(Duration::from_millis(200)).await;
                }
            };
            let asking = first.hearing(1..NODES, async {
                eventually(async || first.ask(&GetStatus).await.margin_shards == margin).await;
                assert_eq!(second.ask(&GetStatus).await.margin_shards, margin);
                match (two_more(second, 60).await, margin) {
                    (Ok(Ok(())), 2) => two_more(second, 0).await.unwrap().unwrap(),
                    (Err(RpcError::Invalid(why)), 1) => {
                        assert!(why.contains(" 3 shards "), "{why}")
                    }
                    other => panic!("{other:?}"),
                }
            });
            tokio::select! {
                () = asking => {}
                never = reporting => never,
            }
        }
    }
}
