//! However much there is to delete, and however slow that is, other decisions go on.

use std::time::{Duration, SystemTime};

use futures::{FutureExt, future::join_all};
use ledger::{
    Ledger, on_both_databases,
    testing::{Postgres, Scratch},
};
use protocol::{ContentId, MultipartId, catalog::*};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    line::Line,
    rig::{Desk, NEVER, NODES, cluster, eventually},
};

on_both_databases!(an_edit_passes_hundreds_of_batch_deletions);

fn grace(seconds: u64) -> Idempotent<ChangeRetention> {
    Idempotent::new(ChangeRetention { grace_seconds: Some(seconds), abandon_seconds: None })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uploads_go_on_while_the_next_blob_to_delete_cannot_be_found() {
    let db = Scratch::postgres();
    let [desk, _] = cluster(&db, NEVER).await;
    let gateway = desk.gateway().await;
    // The first row takes as long as years of dead ones would.
    db.execute(
        "ALTER TABLE deletions RENAME TO rows; INSERT INTO rows VALUES ('', -1);
         CREATE VIEW deletions AS SELECT * FROM rows WHERE blob <> '' OR pg_sleep(30) IS NULL",
    );
    for nth in 0..10 {
        sleep(Duration::from_millis(200)).await;
        let upload = gateway.record(nth.into(), ContentId([nth; 32]), &[nth.into()]);
        desk.ask(&upload).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_far_from_the_ledger_deletes_a_backlog() {
    const BLOBS: u8 = 100;
    let db = Scratch::postgres();
    let [near, _] = cluster(&db, NEVER).await;
    // Each blob is in a lease of its own, which has closed.
    for nth in 0..BLOBS {
        let (gateway, id) = (near.gateway().await, ContentId([nth; 32]));
        near.ask(&gateway.record(0, id, &[0])).await.unwrap();
        near.ask(&protocol::to_coordinator::Renew { leases: vec![], ..gateway.renew() }).await;
        near.ask(&Idempotent::new(DropHolds(id, None))).await.unwrap();
    }
    let Scratch::Postgres(server) = &db else { unreachable!() };
    let line = Line::to(server, Duration::from_millis(100)).unwrap();
    let far = Desk::open_at(Postgres::url_of(&[&line.dir]), NEVER).await;
    for node in 0..NODES {
        near.start_node(node).await;
    }
    eventually(async || far.call(&GetRetention).await.is_ok()).await;
    near.pause().await;

    far.ask(&grace(0)).await.unwrap();
    eventually(async || far.live().await.is_empty()).await;
}

/// With a round trip for each they would take 30 s, and uploads would queue behind them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn releases_of_blobs_that_are_not_there_share_their_round_trips() {
    let db = Scratch::postgres();
    let [near, _] = cluster(&db, NEVER).await;
    let Scratch::Postgres(server) = &db else { unreachable!() };
    let line = Line::to(server, Duration::from_millis(100)).unwrap();
    let far = Desk::open_at(Postgres::url_of(&[&line.dir]), NEVER).await;
    for node in 0..NODES {
        near.start_node(node).await;
    }
    eventually(async || far.call(&GetRetention).await.is_ok()).await;
    near.pause().await;

    let release = async |nth: u16| {
        let id = ContentId(std::array::from_fn(|at| nth.to_be_bytes()[at % 2]));
        let answer = far.ask(&Idempotent::new(DropHolds(id, None))).await;
        assert_eq!(answer.err(), Some(CatalogError::NoSuchBlob));
    };
    let all = timeout(Duration::from_secs(10), join_all((0..300).map(release)));
    all.await.expect("a request may stall for 10 s");
}

async fn an_edit_passes_hundreds_of_batch_deletions(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let other = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    let (locked, is_locked) = oneshot::channel();
    let hold_the_lock = other.transact(vec![], |_| {
        locked.send(()).unwrap();
        sleep(Duration::from_millis(1500)).map(Ok).boxed()
    });
    let batch = async || {
        let keys = (0..DeleteObjects::MOST_KEYS).map(|key| (key.to_string(), Expect::Anything));
        desk.ask(&Idempotent::new(DeleteObjects::of("b".into(), keys.collect()))).await
    };
    let create = async {
        sleep(Duration::from_millis(500)).await;
        let bucket = Bucket { name: "b".into(), created: SystemTime::UNIX_EPOCH };
        desk.ask(&Idempotent::new(CreateBucket(bucket))).await.unwrap();
    };
    let edits = async {
        is_locked.await.unwrap();
        tokio::join!(join_all((0..300).map(|_| batch())), create).0
    };
    let answers = tokio::join!(hold_the_lock, edits).1;
    // Those that were decided first found no bucket.
    let ahead = answers.iter().filter(|answer| answer.is_err()).count();
    assert!(ahead < 100, "it waited for {ahead}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_does_not_expire_under_a_part_that_has_just_begun() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let (id, began, attributes) =
        (MultipartId([1; 16]), SystemTime::UNIX_EPOCH, Default::default());
    let upload = Multipart {
        id,
        name: None,
        began,
        attributes,
        algorithm: None,
        composite: false,
        began_in: Default::default(),
        by: None,
    };
    desk.ask(&Idempotent::new(BeginMultipart(upload))).await.unwrap();
    let pass_minutes = |minutes: u64| {
        db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", minutes * 60_000));
        desk.ask(&GetStamp { is_exact: true })
    };
    pass_minutes(7 * 24 * 60 - 10).await;
    desk.ask(&PeekMultipart { id, may_resume: false }).await.unwrap();
    let now = pass_minutes(20).await.key.issued();
    let ledger = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    let expired = ledger.reader().expired(now, NEVER, desk.fleet().await.code, 100).await.unwrap();
    assert!(expired.multiparts.is_empty());
    desk.ask(&GetMultipart { id, after: 0, limit: 0 }).await.unwrap();
}
