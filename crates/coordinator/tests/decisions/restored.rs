//! A ledger that has gone back in time must not be believed (rule 6).

use ledger::{on_both_databases, testing::Scratch};
use protocol::{ContentId, Epoch, Refusal, Witness, to_coordinator::*};

use crate::rig::{Desk, NEVER, NODES, cluster, eventually};

const BLOB: ContentId = ContentId([7; 32]);

on_both_databases!(
    a_running_coordinator_notices,
    a_node_that_joins_shows_it_however_busy_it_has_been_since,
    a_running_node_shows_it_however_busy_it_has_been_since,
);

/// Takes a backup, records a blob, and gives what a node has seen by then.
async fn move_on(db: &Scratch, desk: &Desk) -> Joined {
    let gateway = desk.gateway().await;
    db.back_up();
    desk.ask(&gateway.certify(0, 0)).await.unwrap();
    desk.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    desk.join(0, None).await.unwrap()
}

/// Gives a new coordinator of a restored ledger that has ticked more than it has lost.
async fn restore_and_restart(db: &Scratch) -> (Desk, Joined) {
    let [desk, _] = cluster(db, NEVER).await;
    let seen = move_on(db, &desk).await;
    drop(desk);
    // Calls that were under way may outlive their coordinator, and would notice.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    db.restore();
    let desk = Desk::open(db, NEVER).await;
    assert!(desk.call(&Lookup(BLOB)).await.is_err(), "it has heard from no node");
    for _ in 0..20 {
        desk.join(NODES, None).await.unwrap();
    }
    (desk, seen)
}

fn says_restored<T>(answer: Result<T, Refusal>) -> bool {
    matches!(answer, Err(Refusal::Unavailable(why)) if why.contains("ledger rebuild"))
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
    let (desk, Joined { cluster, code, tick, .. }) = restore_and_restart(db).await;
    let witness = Witness { cluster, code, epoch: Epoch(1), tick };
    assert!(says_restored(desk.join(0, Some(witness)).await));
    assert!(says_restored(desk.call(&Lookup(BLOB)).await));
}

async fn a_running_node_shows_it_however_busy_it_has_been_since(db: &Scratch) {
    let (desk, seen) = restore_and_restart(db).await;
    assert!(says_restored(desk.heartbeat(seen).await));
    assert!(says_restored(desk.call(&Lookup(BLOB)).await));
}
