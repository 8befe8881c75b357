//! A blob that is restored within its grace is kept, whatever is down meanwhile.

use std::{ops::Range, time::Duration};

use futures::future::join_all;
use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    MultipartId, NodeId,
    catalog::{
        BeginMultipart, BlobReferences, CatalogError, ChangeRetention, CommitBlob, DropHolds,
        GetMultipart, GetReferences, Idempotent, Multipart, Reference,
    },
    to_coordinator::{Joined, Renew},
};
use tokio::time::{Instant, sleep};

use crate::{
    restored::BLOB,
    rig::{Desk, Gateway, NEVER, NODES, cluster, eventually, heartbeat},
};

on_both_databases!(
    a_hold_is_made_though_no_node_has_vouched_for_the_ledger,
    a_grace_stands_still_while_the_nodes_are_away,
    a_grace_stands_still_while_no_gateway_runs,
);

const GRACE: Duration = Duration::from_secs(20);

/// Gives a coordinator, and the gateway that has saved the blob and dropped its hold.
async fn in_grace(db: &Scratch) -> (Desk, Gateway) {
    let [desk, _] = cluster(db, NEVER).await;
    let gateway = desk.gateway().await;
    let grace = ChangeRetention { grace_seconds: Some(GRACE.as_secs()), abandon_seconds: None };
    desk.ask(&Idempotent::new(grace)).await.unwrap();
    desk.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    desk.ask(&Idempotent::new(DropHolds(BLOB, None))).await.unwrap();
    (desk, gateway)
}

async fn start_nodes(desk: &Desk) -> Vec<Joined> {
    join_all((0..NODES).map(|node| desk.start_node(node))).await
}

async fn references(desk: &Desk) -> Result<BlobReferences, CatalogError> {
    desk.ask(&GetReferences(BLOB)).await
}

async fn a_hold_is_made_though_no_node_has_vouched_for_the_ledger(db: &Scratch) {
    drop(in_grace(db).await);
    let desk = Desk::open(db, NEVER).await;
    let hold = CommitBlob { id: BLOB, source: None, reference: Reference::Hold("restorer".into()) };
    assert!(desk.call(&Idempotent::new(hold)).await.is_err(), "it is not confirmed");
    let (seen, rebuilt, after) = Default::default();
    let copy = protocol::edits::CopyEdits { seen, rebuilt, after };
    assert!(desk.call(&copy).await.is_err(), "nor does a node get its row");

    start_nodes(&desk).await;
    eventually(async || desk.call(&GetReferences(BLOB)).await.is_ok()).await;
    assert_eq!(references(&desk).await.unwrap().holds, ["restorer"]);
    assert!(desk.ask(&copy).await.page.is_some());
}

async fn a_grace_stands_still_while_the_nodes_are_away(db: &Scratch) {
    outlasts_its_grace(db, [false, true]).await;
}

async fn a_grace_stands_still_while_no_gateway_runs(db: &Scratch) {
    outlasts_its_grace(db, [true, false]).await;
}

/// `up` is whether the nodes run, and whether the gateway does, until the grace would be over.
async fn outlasts_its_grace(db: &Scratch, up: [bool; 2]) {
    let (desk, gateway) = in_grace(db).await;
    let nodes = start_nodes(&desk).await;
    let look = async |[nodes_run, gateway_runs]: [bool; 2]| {
        join_all(nodes.iter().filter(|_| nodes_run).map(|&node| desk.heartbeat(node))).await;
        if gateway_runs {
            desk.call(&gateway.renew()).await.ok();
        }
        desk.call(&GetReferences(BLOB)).await.ok()
    };
    let began = Instant::now();
    while began.elapsed() < GRACE + Duration::from_secs(2) {
        look(up).await;
        sleep(Duration::from_millis(200)).await;
    }
    let kept = references(&desk).await.expect("it is kept");
    assert!(kept.grace_left_seconds > Some(0), "{kept:?}");

    eventually(async || matches!(look([true; 2]).await, Some(Err(CatalogError::Deleted)))).await;
}

/// Holds can be made, but no part can be saved.
#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_uploads_time_stands_still_while_over_f_shards_are_dead() {
    let (db, id) = (Scratch::sqlite(), MultipartId([1; 16]));
    let [desk, _] = cluster(&db, Duration::from_secs(3)).await;
    let (gateway, nodes) = (desk.gateway().await, start_nodes(&desk).await);
    let look = async |living: usize| {
        join_all(nodes[..living].iter().map(|&node| desk.heartbeat(node))).await;
        desk.call(&gateway.renew()).await.ok();
        desk.call(&GetMultipart { id, after: 0, limit: 1 }).await.ok()
    };
    eventually(async || {
        let has_died = desk.fleet().await.members.iter().filter(|it| it.is_dead()).count() > 2;
        look(NODES - 3).await.is_some() && has_died
    })
    .await;
    begin_upload_that_expires_soon(&desk, id).await;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(7) {
        assert!(!matches!(look(NODES - 3).await, Some(Err(_))), "it has expired");
        sleep(Duration::from_millis(200)).await;
    }
    eventually(async || matches!(look(NODES).await, Some(Err(CatalogError::NoSuchUpload)))).await;
}

async fn begin_upload_that_expires_soon(desk: &Desk, id: MultipartId) {
    let (name, attributes, algorithm, composite) = Default::default();
    let upload = Multipart {
        id,
        name,
        began: host::now(),
        attributes,
        algorithm,
        composite,
        began_in: Default::default(),
        by: None,
    };
    desk.ask(&Idempotent::new(BeginMultipart(upload))).await.unwrap();
    let change = ChangeRetention { grace_seconds: None, abandon_seconds: Some(4) };
    desk.ask(&Idempotent::new(change)).await.unwrap();
}

/// Between them the two gateways reach every node.
#[tokio::test(flavor = "multi_thread")]
async fn a_grace_stands_still_while_no_one_gateway_reaches_enough_nodes() {
    outlasts_its_grace_though_all_are_heard([0..5, 5..10], 0).await;
}

/// The others can vouch for the ledger, but may have too few of a blob's slivers.
#[tokio::test(flavor = "multi_thread")]
async fn a_grace_stands_still_while_over_f_shards_cannot_be_read() {
    outlasts_its_grace_though_all_are_heard([0..0, 0..0], 3).await;
}

/// `cut_off` has the nodes that each gateway can't call. The first `sick` nodes fail their reads.
async fn outlasts_its_grace_though_all_are_heard(cut_off: [Range<u32>; 2], sick: usize) {
    let db = Scratch::sqlite();
    let (desk, gateway) = in_grace(&db).await;
    let nodes = start_nodes(&desk).await;
    let look = async |cut_off: [Range<u32>; 2], sick: usize| {
        let mut heartbeats = Vec::from_iter(nodes.iter().copied().map(heartbeat));
        heartbeats[..sick].iter_mut().for_each(|it| it.condition.disk.reads_fail = true);
        join_all(heartbeats.iter().map(|it| desk.call(it))).await;
        for unreachable in cut_off.map(|nodes| nodes.map(NodeId).collect()) {
            desk.call(&Renew { unreachable, ..gateway.renew() }).await.ok();
        }
        matches!(desk.call(&GetReferences(BLOB)).await, Ok(Err(CatalogError::Deleted)))
    };
    let began = Instant::now();
    while began.elapsed() < GRACE + Duration::from_secs(5) {
        assert!(!look(cut_off.clone(), sick).await, "it has been deleted");
        sleep(Duration::from_millis(200)).await;
    }
    // Within f it runs.
    eventually(async || look([0..2, 0..10], 2).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_uploads_time_stands_still_while_the_ledger_is_unsafe() {
    let (db, id) = (Scratch::postgres(), MultipartId([1; 16]));
    let [desk, _] = cluster(&db, NEVER).await;
    let (gateway, nodes) = (desk.gateway().await, start_nodes(&desk).await);
    let is_refusing = async || {
        join_all(nodes.iter().map(|&node| desk.heartbeat(node))).await;
        desk.call(&gateway.renew()).await.is_ok_and(|it| it.refusal.is_some())
    };
    let has_expired = async || {
        is_refusing().await;
        matches!(desk.call(&GetMultipart { id, after: 0, limit: 1 }).await, Ok(Err(_)))
    };
    let set_fsync = |value| {
        db.execute(&format!("ALTER SYSTEM SET fsync = {value}"));
        db.execute("SELECT pg_reload_conf()");
    };
    set_fsync("off");
    eventually(is_refusing).await;
    begin_upload_that_expires_soon(&desk, id).await;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(7) {
        assert!(!has_expired().await);
        sleep(Duration::from_millis(200)).await;
    }
    set_fsync("on");
    eventually(has_expired).await;
}
