//! A gateway that reaches the nodes, but whose coordinator fails it.

use std::{future::pending, sync::Arc, time::Duration};

use client::Client;
use futures::{
    FutureExt,
    future::{join, join_all, try_join_all},
};
use protocol::{
    Blob, Cause, ClusterId, Code, CommitNumber, ContentId, Grant, Marks, NodeId, Reach, Right,
    Role, RpcError, TokenHash,
    catalog::{ChangeRetention, DropHolds, GetBucket},
    fleet::{Assignment, Contents, Fleet, Profile},
    rights::SetGroup,
    to_coordinator::{CheckMarks, FoundBlob, GrantToken, Lookup, Renew, RevokeToken, View, Watch},
    to_node::GetMarks,
};
use telemetry::RequestContext;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wire::{Network, Router};

use crate::rig::{ADVANCE, SECRET, freeze, save, serve, settings, start_coordinator, start_node};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn without_the_ledger_a_gateway_finds_what_it_has_looked_up_unless_that_is_deleted() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (network, _running) = (Network::new(&SECRET.into()), stop.clone().drop_guard());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, &stop).await;
    let start = |nth| start_node(format!("node-{nth}"), &dir, &direct, stop.clone());
    let nodes = join_all((0..4).map(start)).await;
    let other = Client::new(network.clone(), &direct, 1 << 28);
    other.call(&ADVANCE).await.unwrap();
    let view = other.refresh_view().await.unwrap();
    let running = other.clone();
    tokio::spawn(async move { running.run().await });
    let (kept, deleted) = (save(&other, vec![1]).await, save(&other, vec![2]).await);

    let cut = CancellationToken::new();
    let proxy = Router::new(Arc::new((other.clone(), cut.clone())));
    let proxy = proxy.call(async |state, lookup: Lookup| match state.1.is_cancelled() {
        true => Err(RpcError::unavailable("the ledger is unreachable")),
        false => state.0.call(&lookup).await.map_err(RpcError::unavailable),
    });
    let proxy = proxy.call(async |state, check: CheckMarks| match state.1.is_cancelled() {
        true => Err(RpcError::unavailable("the ledger is unreachable")),
        false => state.0.call(&check).await.map_err(RpcError::unavailable),
    });
    let gateway = Client::new(network, &serve(proxy.build()).await, 1 << 28);
    gateway.assume(view);
    for id in [kept, deleted] {
        gateway.find(id).await.unwrap();
    }
    cut.cancel();
    other.edit(ChangeRetention { grace_seconds: Some(0), abandon_seconds: None }).await.unwrap();
    other.edit(DropHolds(deleted, None)).await.unwrap();

    // The nodes hear of it one by one, so a refusal may not be repeated at once.
    let refused = async {
        loop {
            match gateway.find(deleted).await {
                Ok(_) => sleep(Duration::from_millis(100)).await,
                Err(why) => break why,
            }
        }
    };
    let why = timeout(Duration::from_secs(60), refused).await.expect("it is no longer served");
    // Only the ledger may deny a blob (rule 5).
    assert_eq!(why.cause(), Cause::Coordinator);
    gateway.find(kept).await.unwrap();
    let _silent = freeze(&nodes[..2]).await;
    gateway.find(kept).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gateway_that_has_no_coordinator_hears_of_a_revocation_from_the_nodes() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (network, _running) = (Network::new(&SECRET.into()), stop.clone().drop_guard());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, &stop).await;
    join_all((0..4).map(|nth| start_node(format!("node-{nth}"), &dir, &direct, stop.clone())))
        .await;
    let other = Client::new(network.clone(), &direct, 1 << 28);
    other.call(&ADVANCE).await.unwrap();
    other.refresh_view().await.unwrap();
    let running = other.clone();
    tokio::spawn(async move { running.run().await });
    for name in ["kept", "leaked"] {
        let grant = Grant::new(name, Role::Read);
        other.command(GrantToken::new(TokenHash::of(name), grant)).await.unwrap();
    }

    let show = |permit: &str| SetGroup {
        name: "show".into(),
        permits: Some(vec![permit.parse().unwrap()]),
    };
    other.revise(show("write:reels")).await.unwrap();
    let (member, grant) = (TokenHash::of("member"), Grant::new("member", Role::None));
    other
        .command(GrantToken::new(member, Grant { groups: vec!["show".into()], ..grant }))
        .await
        .unwrap();

    let gateway = Client::new(network, &serve(Router::new(Arc::new(())).build()).await, 1 << 28);
    gateway.assume(other.refresh_view().await.unwrap());
    let running = gateway.clone();
    tokio::spawn(async move { running.run().await });
    assert!(gateway.grant_of("leaked").await.unwrap().is_some());
    other.command(RevokeToken("leaked".into())).await.unwrap();

    let heard = timeout(Duration::from_secs(60), gateway.revocation_of(TokenHash::of("leaked")));
    heard.await.expect("the gateway hears of it");
    assert_eq!(gateway.grant_of("leaked").await.unwrap(), None);
    assert!(gateway.grant_of("kept").await.unwrap().is_some());

    // So it does of a right that is taken away, though not of those that are left.
    let (request, grant) =
        (RequestContext::new("GET", "/", None), gateway.grant_of("member").await);
    let grant = grant.unwrap().unwrap();
    assert!(
        request
            .scope(async { RequestContext::needs(&grant, Right::Read, Reach::keys("reels", "")) })
            .await
    );
    assert!(gateway.authenticate(member, &grant, None).is_ok());
    other.revise(show("read:reels/a/")).await.unwrap();
    let heard = timeout(Duration::from_secs(60), gateway.end_of_rights(member, request));
    heard.await.expect("the gateway hears of it");
    let refusal = gateway.authenticate(member, &grant, None);
    assert!(matches!(refusal, Err(client::Error::Unavailable(..))), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_that_queue_for_a_ledger_that_hangs_are_served_once_it_is_known_to_be_away() {
    let (gateway, renewals_fail) = before_a_ledger_that_hangs().await;
    let fail_soon = sleep(Duration::from_millis(200)).map(|()| renewals_fail.cancel());
    let reads = join(try_join_all((0..1000).map(|_| gateway.find(KNOWN))), fail_soon);
    timeout(Duration::from_secs(60), reads).await.expect("they wait no longer").0.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_without_the_ledger_leave_no_backlog_of_lookups() {
    let (gateway, renewals_fail) = before_a_ledger_that_hangs().await;
    renewals_fail.cancel();
    // Until the gateway has noticed, a lookup hangs.
    while timeout(Duration::from_secs(1), gateway.find(KNOWN)).await.is_err() {}
    try_join_all((0..1000).map(|_| gateway.find(KNOWN))).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    gateway.relay(&GetBucket("reels".into())).await.unwrap();
}

const KNOWN: ContentId = ContentId([7; 32]);

/// A running gateway that has looked [`KNOWN`] up a while ago, and gets no answer to another
/// lookup. Nor to a renewal, until the token is cancelled.
async fn before_a_ledger_that_hangs() -> (Arc<Client>, CancellationToken) {
    let (lookups_hang, renewals_fail) = (CancellationToken::new(), CancellationToken::new());
    let router = Router::new(Arc::new((lookups_hang.clone(), renewals_fail.clone())))
        .call(async |state, Lookup(id)| match state.0.is_cancelled() {
            true => pending().await,
            false => Ok(Some(FoundBlob::new(Blob { id, size: 0, stripes: vec![] }, false))),
        })
        .call(async |state, _: Renew| {
            state.1.cancelled().await;
            Err(RpcError::unavailable("the ledger is unreachable"))
        })
        .call(async |_, _: GetBucket| Ok(Ok(())))
        .call(async |_, _: CheckMarks| Ok(true))
        .call(|_, _: Watch| pending());
    let gateway = Client::new(Network::new(&SECRET.into()), &serve(router.build()).await, 1 << 28);
    gateway.assume(view_of(fleet_that_vouches().await));
    let running = gateway.clone();
    tokio::spawn(async move { running.run().await });
    gateway.find(KNOWN).await.unwrap();
    lookups_hang.cancel();
    sleep(Duration::from_millis(1100)).await;
    (gateway, renewals_fail)
}

/// Its one node has every shard, and answers nothing but the question for its marks.
async fn fleet_that_vouches() -> Fleet {
    let node = Router::new(Arc::new(())).call(async |_, _: GetMarks| Ok(Marks::default()));
    let (mut fleet, address) = (empty_fleet(), serve(node.build()).await.remove(0));
    let (holder, _) =
        fleet.join(Profile { name: "node".into(), domain: "node".into(), address, capacity: 1 });
    let (since, contents, reading) = (fleet.epoch, Contents::Complete, Default::default());
    let assignment = Assignment { reading, holder, since, contents, previous_holders: vec![] };
    fleet.committee = vec![vec![assignment; 4]];
    fleet
}

fn empty_fleet() -> Fleet {
    let code = Code::grid(4, 1, 2).unwrap();
    Fleet::new(ClusterId(rand::random()), code, settings(Duration::from_secs(3600)))
}

fn view_of(fleet: Fleet) -> View {
    View { commit_number: CommitNumber(1), fleet: fleet.into(), access: Arc::default() }
}

#[tokio::test]
async fn a_gateway_takes_no_view_whose_committee_has_an_unknown_node() {
    let mut fleet = empty_fleet();
    let (since, contents) = (fleet.epoch, Contents::Complete);
    let unknown = Assignment {
        reading: Default::default(),
        holder: NodeId(7),
        since,
        contents,
        previous_holders: vec![],
    };
    fleet.committee = vec![vec![unknown; 4]];
    let router = Router::new(Arc::new(view_of(fleet)));
    let router = router.call(async |view, _: Watch| Ok(Some(View::clone(&view).into())));
    let gateway = Client::new(Network::new(&SECRET.into()), &serve(router.build()).await, 1 << 28);

    timeout(Duration::from_secs(2), gateway.run()).await.expect_err("it runs on");
    assert!(gateway.refresh_view().await.is_err() && gateway.view().is_err());
}
