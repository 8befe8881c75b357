//! Tests of what a pass does to a large volume's other nodes when its own calls fail or are late.

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, Many, NodeId, RpcError, Shard, StripeSet, Volume,
    fleet::Contents,
    to_coordinator::{Describe, GetRoster},
    to_node::{Handoff, Holding, InventoryQuery},
    to_survivor::AddUp,
};
use tokio::time::Instant;
use wire::Router;

use super::{course::Brief, log::RepairLog, missing::MissingSet, pass::Pass, stand_in};
use crate::{Node, answer::each};

/// A moving shard's leaver has a number that is so much higher.
const OLD: u32 = 1000;

/// How many inventory queries each node has had.
type Queries = Arc<Mutex<BTreeMap<NodeId, usize>>>;

/// The successor to shard 0, in a volume of 300 nodes where every twelfth shard moves. Its peers answer
/// inventory queries, and refuse all else.
async fn successor(has_leaver: bool) -> (Arc<Node>, MissingSet, Queries) {
    let (code, queries) = (Code::grid(300, 30, 5).unwrap(), Queries::default());
    let (stripe, _) = stand_in::stripe(code);
    let inventory = |queries: Queries, calls: Many<InventoryQuery>, _: Bytes| {
        each(calls, move |InventoryQuery { node, stripes, .. }| {
            *queries.lock().entry(node).or_default() += 1;
            let is_new = node.0 < OLD && node.0.is_multiple_of(12);
            let lacks_primary = if is_new { stripes } else { StripeSet::new() };
            let shards = vec![Shard((node.0 % OLD) as u16)];
            ready(Ok((vec![Holding { shards, lacks_primary, ..Holding::default() }], vec![])))
        })
    };
    let refusal = || RpcError::unavailable("it doesn't know the caller");
    let peers = Router::new(queries.clone())
        .exchange(inventory)
        .exchange(move |_, _: AddUp, _: Bytes| ready(Err(refusal())))
        .exchange(move |_, _: Handoff, _: Bytes| ready(Err(refusal())));
    let address = stand_in::serve(peers.build()).await;
    let mut roster = stand_in::first_roster(code, &address);
    for it in roster.assignments.iter_mut().step_by(12) {
        it.contents = Contents::Arriving;
        if has_leaver || it.holder != stand_in::ME {
            let leaver = NodeId(it.holder.0 + OLD);
            it.previous_holders.push(leaver);
            roster.addresses.insert(leaver, &address);
            roster.readable.insert(leaver);
        }
    }
    let coordinator = Router::new(Arc::new(()))
        .call(move |_, _: GetRoster| ready(Ok(roster.clone())))
        .call(move |_, _: Describe| ready(Ok(vec![stripe])));
    let node = stand_in::node(code, stand_in::serve(coordinator.build()).await);
    node.receiving.set_rate(1 << 40);
    node.state.lock().assignments.epoch = Epoch(1);
    let mut missing = MissingSet::default();
    missing.add(Axis::Primary, Shard(0), StripeSet::from([stripe.id.number]));
    (node, missing, queries)
}

/// The peers run on the test's own thread. So with a clock that goes on only as that thread does, no
/// busy machine can make their answers late.
fn run_the_clock_by_turns() {
    const TURN: Duration = Duration::from_millis(1);
    tokio::time::pause();
    host::spawn(async {
        loop {
            std::thread::sleep(TURN);
            tokio::time::advance(TURN).await;
        }
    });
}

#[tokio::test]
async fn passes_that_fail_ask_again_only_the_nodes_of_the_sums_that_failed() {
    run_the_clock_by_turns();
    let (node, missing, queries) = successor(false).await;
    let repair = RepairLog::default().begin(Volume(0), Epoch(1), &missing);
    let mut answers = Arc::default();
    for _ in 0..3 {
        let pass = Pass::new(&node, node.joined().unwrap(), &repair, Brief::default());
        let pass = pass.knowing(answers);
        // So that it asks everyone.
        pass.note_misled();
        assert!(pass.run(missing.clone()).await.failed);
        answers = pass.answers_to_keep();
    }
    let queries = queries.lock();
    let asked_again = queries.values().filter(|&&it| it > 1).count();
    assert!(queries.len() > 300 && (4..=12).contains(&asked_again), "{queries:?}");
}

#[tokio::test]
async fn an_overdue_successor_goes_round_its_leaver_unless_its_own_processors_are_full() {
    run_the_clock_by_turns();
    for is_full in [false, true] {
        let (node, missing, _) = successor(true).await;
        if is_full {
            node.pacer.fill_processors();
        }
        let repair = RepairLog::default().begin(Volume(0), Epoch(1), &missing);
        let brief = Brief { copy_until: Some(Instant::now()), ..Brief::default() };
        let pass = Pass::new(&node, node.joined().unwrap(), &repair, brief);
        assert_eq!(pass.run(missing).await.went_round, !is_full);
    }
}
