//! What an operator's change has to do with its plan, and whom it replaces.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use ledger::testing::Scratch;
use protocol::{
    ContentId,
    fleet::Fleet,
    to_coordinator::{
        Advance, GetStatus, Heartbeat, Joined, Lookup, PlanEpoch, PreviewEpoch, Vitals,
    },
    to_node::Probe,
};
use tokio::net::TcpListener;
use wire::{Network, Router};

use crate::rig::{Desk, NEVER, NODES, NODES_ADDRESS, SECRET, cluster, eventually, heartbeat};

/// Between the two commands nothing changes but the disks' figures, and a reader looks at the plan.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_has_the_bound_that_its_plan_told() {
    let db = Scratch::sqlite();
    let [desk, other] = cluster(&db, NEVER).await;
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
    let shown = desk.ask(&PreviewEpoch {}).await.bound_seconds;
    let epoch = other.ask(&Advance { supersede: true, ..Advance::default() }).await;
    eventually(async || desk.fleet().await.epoch == epoch).await;

    let change = desk.fleet().await.changes.pop().unwrap();
    let bound = (change.due - change.began).as_secs_f64();
    assert!((bound - told).abs() < 1.0, "the bound is {bound} s, and the plan told {told}");
    assert!((bound - shown).abs() < 1.0, "the bound is {bound} s, and a reader saw {shown}");
    assert!(desk.ask(&PlanEpoch).await.bound_seconds > told + 1.0, "the next goes by new figures");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_with_a_longer_bound_than_was_agreed_to_does_not_begin() {
    let db = Scratch::sqlite();
    let [desk, _other] = cluster(&db, NEVER).await;
    let (before, told) = (desk.fleet().await.epoch, desk.ask(&PlanEpoch).await.bound_seconds);
    let within = |seconds| Advance {
        from: Some(before),
        supersede: true,
        max_bound_seconds: Some(seconds),
        ..Advance::default()
    };
    let is_refused = async || {
        let answer = desk.call(&within(told - 1.0)).await;
        answer.expect_err("it has begun").to_string().contains("over --max-bound")
    };
    eventually(is_refused).await;
    assert_eq!(desk.fleet().await.epoch, before);
    assert_eq!(desk.ask(&within(told + 1.0)).await, before.next());
    assert_eq!(desk.ask(&within(0.0)).await, before.next(), "a retry learns that it has begun");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_an_outage_a_change_replaces_only_nodes_that_are_known_to_be_gone() {
    assert_eq!(first_to_stay_in_an_outage(Advance::default()).await, Some(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unless_it_is_told_to_trust_the_ledger() {
    let advance = Advance { trust_ledger: true, ..Advance::default() };
    assert_eq!(first_to_stay_in_an_outage(advance).await, Some(7));
}

/// Seven nodes of ten fall silent, where f is 2. The machines of two say that they are gone. Each
/// change needs a fleet of its own, since it may end the outage.
async fn first_to_stay_in_an_outage(advance: Advance) -> Option<u32> {
    let db = Scratch::sqlite();
    let desk = Desk::open(&db, Duration::from_secs(6)).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let doomed = listener.local_addr().unwrap().to_string();
    let router = Router::new(Arc::new(())).call(|_, _: Probe| async { Ok(()) }).build();
    let server = tokio::spawn(async { Network::new(&SECRET.into()).serve(listener, router).await });
    let mut nodes = vec![];
    for node in 0..NODES {
        let address = if node < 2 { &doomed } else { &NODES_ADDRESS };
        nodes.push(desk.join_at(address.clone(), node, None).await.unwrap());
    }
    let beat_until = async |nodes: &[Joined], holds: fn(Fleet) -> bool| {
        eventually(async || {
            join_all(nodes.iter().map(|&node| desk.heartbeat(node))).await;
            holds(desk.fleet().await)
        })
        .await;
    };
    beat_until(&nodes, |fleet| fleet.members.iter().all(|it| it.fault().is_none())).await;
    desk.ask(&Advance::default()).await;
    for node in NODES..NODES + 7 {
        nodes.push(desk.start_node(node).await);
    }
    eventually(async || {
        join_all(nodes.iter().map(|&node| desk.heartbeat(node))).await;
        desk.call(&Lookup(ContentId([0; 32]))).await.is_ok()
    })
    .await;

    server.abort();
    let is_settled = |it: Fleet| it.nodes().all(|(node, it)| it.is_dead() == (node.0 < 7));
    beat_until(&nodes[7..], is_settled).await;
    desk.ask(&Advance { supersede: true, ..advance }).await;
    let fleet = desk.fleet().await;
    fleet.committee.iter().flatten().map(|it| it.holder.0).min()
}
