//! A ledger that has gone back in time must not be believed (rule 6).

use std::time::Duration;

use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    ContentId, Epoch, HighWaterMark, RpcError, catalog::Idempotent, fleet::Member,
    to_coordinator::*,
};

use crate::rig::{Desk, NEVER, NODES, VOLUME, cluster, eventually};

pub const BLOB: ContentId = ContentId([7; 32]);

on_both_databases!(
    a_new_coordinator_holds_calls_until_the_nodes_are_heard,
    a_new_coordinator_holds_an_advance_too,
    a_running_coordinator_notices,
    a_node_that_joins_shows_it_however_busy_it_has_been_since,
    a_running_node_shows_it_however_busy_it_has_been_since,
    nothing_is_denied_while_every_mark_replica_may_be_among_the_dead,
    an_advance_assigns_no_other_mark_replicas_unless_the_ledger_is_trusted,
);

/// Takes a backup, records a blob, and gives what a node has seen by then.
async fn move_on(db: &Scratch, desk: &Desk) -> Joined {
    let gateway = desk.gateway().await;
    db.back_up();
    desk.ask(&gateway.certify(0, 0)).await.unwrap();
    desk.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    desk.join(0, None).await.unwrap()
}

/// Gives a new coordinator of a restored ledger that has made more commits since than it lost.
async fn restore_and_restart(db: &Scratch) -> (Desk, Joined) {
    let [desk, _] = cluster(db, NEVER).await;
    let seen = move_on(db, &desk).await;
    drop(desk);
    // Calls that were under way may outlive their coordinator, and would notice.
    tokio::time::sleep(Duration::from_millis(500)).await;
    db.restore();
    let desk = Desk::open(db, NEVER).await;
    assert!(desk.call(&Lookup(BLOB)).await.is_err(), "it has heard from no node");
    for _ in 0..20 {
        desk.join(NODES, None).await.unwrap();
    }
    (desk, seen)
}

pub fn says_restored<T>(answer: Result<T, RpcError>) -> bool {
    matches!(answer, Err(RpcError::Unavailable(why)) if why.contains("ledger rebuild"))
}

/// Or restarting one coordinator after another would fail requests.
async fn a_new_coordinator_holds_calls_until_the_nodes_are_heard(db: &Scratch) {
    drop(cluster(db, NEVER).await);
    let desk = Desk::open(db, NEVER).await;
    let nodes_return = futures::future::join_all((0..NODES).map(|node| desk.start_node(node)));
    let (answer, _) = tokio::join!(desk.call(&Lookup(BLOB)), nodes_return);
    assert_eq!(answer, Ok(None));
}

async fn a_new_coordinator_holds_an_advance_too(db: &Scratch) {
    drop(cluster(db, NEVER).await);
    let desk = Desk::open(db, NEVER).await;
    let nodes_return = futures::future::join_all((0..NODES).map(|node| desk.start_node(node)));
    let advance = Advance { supersede: true, ..Advance::default() };
    assert_eq!(tokio::join!(desk.call(&advance), nodes_return).0, Ok(Epoch(2)));
}

async fn a_running_coordinator_notices(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    drop(b);
    move_on(db, &a).await;
    db.restore();
    eventually(async || {
        let answer = a.call(&Lookup(BLOB)).await;
        assert!(answer.is_err(), "{answer:?}");
        says_restored(answer)
    })
    .await;

    // The ledger remembers.
    assert!(says_restored(Desk::open(db, NEVER).await.join(0, None).await));
}

async fn a_node_that_joins_shows_it_however_busy_it_has_been_since(db: &Scratch) {
    let (desk, Joined { cluster, code, commit_number, .. }) = restore_and_restart(db).await;
    let high_water_mark = HighWaterMark { cluster, code, epoch: Epoch(1), commit_number };
    assert!(says_restored(desk.join(0, Some(high_water_mark)).await));
    assert!(says_restored(desk.call(&Lookup(BLOB)).await));
}

async fn a_running_node_shows_it_however_busy_it_has_been_since(db: &Scratch) {
    let (desk, seen) = restore_and_restart(db).await;
    assert!(says_restored(desk.heartbeat(seen).await));
    assert!(says_restored(desk.call(&Lookup(BLOB)).await));
}

/// The nodes are started one by one, and so slowly that the rest count as dead meanwhile.
async fn nothing_is_denied_while_every_mark_replica_may_be_among_the_dead(db: &Scratch) {
    let [desk, _] = cluster(db, Duration::from_secs(2)).await;
    let seen = move_on(db, &desk).await;
    drop(desk);
    tokio::time::sleep(Duration::from_millis(500)).await;
    db.restore();
    let desk = Desk::open(db, NEVER).await;
    eventually(async || desk.fleet().await.members.iter().all(Member::is_dead)).await;

    // Counted in shards: nodes that were dead at the first switch have left others with two.
    let fleet = desk.fleet().await;
    let mut unaware = fleet.code.shards() - fleet.mark_quorum();
    for node in (0..NODES).rev() {
        let held = fleet
            .assignments(VOLUME)
            .iter()
            .filter(|assignment| assignment.holder.index() == node)
            .count();
        if held <= unaware {
            unaware -= held;
            desk.start_node(node).await;
        }
    }
    for _ in 0..20 {
        let answer = desk.call(&Lookup(BLOB)).await;
        assert!(answer.is_err(), "{answer:?}, with {:?}", fleet.mark_replicas());
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let Joined { cluster, code, commit_number, .. } = seen;
    let high_water_mark = HighWaterMark { cluster, code, epoch: Epoch(1), commit_number };
    assert!(says_restored(desk.join(0, Some(high_water_mark)).await));
}

/// The whole committee is away, and nodes that know nothing stand ready to take its place.
async fn an_advance_assigns_no_other_mark_replicas_unless_the_ledger_is_trusted(db: &Scratch) {
    let (desk, _) = restore_and_restart(db).await;
    for node in NODES..2 * NODES {
        desk.start_node(node).await;
    }
    let names = (0..NODES).map(|node| format!("node-{node}")).collect();
    desk.ask(&Idempotent::new(Retire { names, undo: false })).await.unwrap();

    let advance = Advance { supersede: true, ..Advance::default() };
    let answer = desk.call(&advance).await;
    assert!(matches!(&answer, Err(RpcError::Unavailable(why)) if why.contains("--trust-ledger")));
    assert_eq!(desk.fleet().await.epoch, Epoch(1));

    assert_eq!(desk.ask(&Advance { trust_ledger: true, ..advance }).await, Epoch(2));
    eventually(async || desk.call(&Lookup(BLOB)).await.is_ok()).await;
}
