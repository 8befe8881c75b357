//! A ledger that goes back without any sign, under a coordinator that saw none of what was lost
//! (rule 6).

use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    Call, CommitNumber, Epoch, Grant, Marks, Role, TokenHash,
    catalog::{Bucket, CatalogError, CreateBucket, GetReferences, Idempotent, ListBuckets},
    fleet::Setting,
    to_coordinator::*,
};

use crate::{
    restored::{BLOB, says_restored},
    rig::{Desk, NEVER, NODES, cluster, eventually, heartbeat, hold_lock},
};

on_both_databases!(
    a_mark_shows_it_though_the_node_has_a_higher_one_by_now,
    a_node_that_followed_the_lost_commits_does_not_keep_its_cursors,
    nothing_is_denied_against_the_nodes_testimony,
    a_higher_mark_of_the_lost_history_does_not_stand_for_an_upload,
    a_coordinator_that_saw_the_lost_commits_notices_however_far_others_have_gone,
    testimony_counts_only_from_this_epochs_replicas,
    no_edit_is_made_on_the_testimony_of_an_earlier_epoch,
    an_idle_ledger_commits_for_garbage_and_enough_nodes_must_vouch_for_that,
    what_is_too_old_to_check_is_neither_an_alarm_nor_believed,
    a_ledger_from_before_commits_were_listed_is_migrated,
    an_attestation_comes_with_the_row_that_the_nodes_must_store,
);

/// Commits, and gives the number.
async fn commit(desk: &Desk) -> CommitNumber {
    let bytes_per_second = Some(rand::random_range(1..1 << 40));
    desk.ask(&Idempotent::new(ChangeSetting { setting: Setting::RepairRate(bytes_per_second) }))
        .await
        .unwrap();
    view(desk).await.commit_number
}

async fn view(desk: &Desk) -> View {
    desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap()
}

async fn go_past(desk: &Desk, lost: CommitNumber) -> CommitNumber {
    loop {
        let newest = commit(desk).await;
        if newest > lost {
            return newest;
        }
    }
}

/// Gives a coordinator that slept while the ledger lost a blob, a node from before that, the
/// blob's commit, and a higher one that the ledger has made since.
async fn lose_a_blob(db: &Scratch) -> (Desk, Joined, CommitNumber, CommitNumber) {
    let [a, b] = cluster(db, NEVER).await;
    let (gateway, node) = (b.gateway().await, a.start_node(0).await);
    let a = a.pause().await;
    db.save_rows();
    let lost = b.ask(&gateway.record(0, BLOB, &[0])).await.unwrap().moment.commit_number;
    b.pause().await;
    db.put_rows_back();
    let a = Desk::run(a).await;
    let higher = go_past(&a, lost).await;
    assert_eq!(a.ask(&Lookup(BLOB)).await, None, "by itself the ledger can't tell");
    (a, node, lost, higher)
}

async fn a_mark_shows_it_though_the_node_has_a_higher_one_by_now(db: &Scratch) {
    let (desk, node, lost, higher) = lose_a_blob(db).await;
    let marks = Marks::from_iter([lost, higher]);
    let heartbeat = Heartbeat { high_water: higher, marks, ..Heartbeat::first(node) };
    eventually(async || says_restored(desk.call(&heartbeat).await)).await;
}

/// It would miss the stripes that were certified under lower numbers, and later condemn them.
async fn a_node_that_followed_the_lost_commits_does_not_keep_its_cursors(db: &Scratch) {
    let (desk, node, lost, _) = lose_a_blob(db).await;
    let heartbeat = Heartbeat { commit_number: lost, ..Heartbeat::first(node) };
    eventually(async || says_restored(desk.call(&heartbeat).await)).await;
}

fn vouched<C: Call>(node: Joined, epoch: u32, mark: CommitNumber, call: C) -> Vouched<C> {
    let (cluster, epoch, marks) = (node.cluster, Epoch(epoch), Marks::from_iter([mark]));
    Vouched { node_marks: NodeMarks { cluster, epoch, marks }, call, shows: None }
}

async fn nothing_is_denied_against_the_nodes_testimony(db: &Scratch) {
    let (desk, node, lost, _) = lose_a_blob(db).await;
    assert!(says_restored(desk.call(&vouched(node, 1, lost, GetReferences(BLOB))).await));
}

/// A gateway or a node that has a higher mark stores nothing for the upload.
async fn a_higher_mark_of_the_lost_history_does_not_stand_for_an_upload(db: &Scratch) {
    let (desk, node, lost, _) = lose_a_blob(db).await;
    let attest = Attest {
        commit_number: node.commit_number,
        marks: Marks::from_iter([lost]),
        saved: None,
        is_to_be_recorded: false,
    };
    assert!(says_restored(desk.call(&attest).await));
}

async fn an_attestation_comes_with_the_row_that_the_nodes_must_store(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let unsaved = async || desk.ask(&protocol::edits::GetUnsaved {}).await;
    let edit = unsaved().await;
    let (commit_number, saved) = (edit.moment.commit_number, edit.page.map(|it| it.through));
    let attest = Attest { commit_number, marks: Marks::default(), saved, is_to_be_recorded: true };
    let attested = desk.ask(&attest).await;
    let brought = attested.unsaved.unwrap();
    assert!(Some(brought.moment.commit_number) >= attested.recorded);
    let (brought, fetched) = (brought.page.unwrap(), unsaved().await.page.unwrap());
    assert_eq!(Some(brought.after), saved);
    let secrets = protocol::keys::Unwrapper::new(&crate::rig::SECRET.into());
    let keys = protocol::keys::DataKeys::of(desk.fleet().await.data_keys.stored(), &secrets);
    let [brought, fetched] = [&brought, &fetched].map(|it| it.plain_rows(&keys).unwrap());
    assert!(!brought.is_empty() && fetched.starts_with(&brought));
}

async fn a_coordinator_that_saw_the_lost_commits_notices_however_far_others_have_gone(
    db: &Scratch,
) {
    let [a, b] = cluster(db, NEVER).await;
    let a = a.pause().await;
    db.save_rows();
    let lost = commit(&b).await;
    let b = b.pause().await;
    db.put_rows_back();
    go_past(&Desk::run(a).await, lost).await;
    assert!(says_restored(Desk::run(b).await.call(&Lookup(BLOB)).await));
}

async fn testimony_counts_only_from_this_epochs_replicas(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let node = desk.start_node(0).await;
    desk.ask(&Advance { supersede: true, ..Advance::default() }).await;
    let ask = async |epoch| {
        let answer = desk.ask(&vouched(node, epoch, node.commit_number, GetReferences(BLOB))).await;
        answer.map(|answer| answer.unwrap_err())
    };
    assert_eq!((ask(1).await, ask(2).await), (None, Some(CatalogError::NoSuchBlob)));
}

async fn no_edit_is_made_on_the_testimony_of_an_earlier_epoch(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let node = desk.start_node(0).await;
    desk.ask(&Advance { supersede: true, ..Advance::default() }).await;
    let bucket = Bucket { name: "reels".into(), created: std::time::UNIX_EPOCH };
    let edit = Idempotent::new(CreateBucket(bucket));
    assert!(desk.ask(&vouched(node, 1, node.commit_number, edit)).await.is_none());
    assert!(desk.ask(&ListBuckets).await.unwrap().is_empty());
}

/// The coordinator finds the switch only in the transaction that answers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_testimony_count_because_a_coordinator_has_missed_the_switch() {
    let db = Scratch::sqlite();
    let [a, b] = cluster(&db, NEVER).await;
    let (node, a) = (a.start_node(0).await, a.pause().await);
    b.ask(&Advance { supersede: true, ..Advance::default() }).await;
    let mut locker = hold_lock(&db, 1).await;
    let answer =
        Desk::run(a).await.call(&vouched(node, 1, node.commit_number, GetReferences(BLOB))).await;
    locker.wait().unwrap();
    assert!(matches!(answer, Ok(None) | Err(_)), "{answer:?}");
}

/// As when another coordinator has frozen with the lock.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_waits_for_a_ledger_that_is_slow() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let node = desk.start_node(0).await;
    let coordinator = desk.pause().await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let mut locker = hold_lock(&db, 1).await;
    let answer =
        Desk::run(coordinator).await.call(&vouched(node, 1, node.commit_number, ListBuckets)).await;
    locker.wait().unwrap();
    assert!(matches!(answer, Ok(Some(Ok(_)))), "{answer:?}");
}

/// The other coordinator has told the nodes of its last commit, and has then frozen with the lock.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_check_of_a_reads_token_does_not_need_the_lock() {
    let db = Scratch::sqlite();
    let [a, b] = cluster(&db, NEVER).await;
    let (cluster, a) = (a.fleet().await.cluster, a.pause().await);
    b.ask(&Advance { supersede: true, ..Advance::default() }).await;
    let unknown = commit(&b).await;
    b.pause().await;
    let mut locker = hold_lock(&db, 30).await;
    let a = Desk::run(a).await;
    let check = async |epoch, mark| {
        let node_marks =
            NodeMarks { cluster, epoch: Epoch(epoch), marks: Marks::from_iter([mark]) };
        a.call(&CheckMarks { node_marks }).await.ok()
    };
    let answers = tokio::join!(check(2, unknown), check(1, unknown), check(2, unknown.next()));
    locker.kill().unwrap();
    locker.wait().unwrap();
    assert_eq!(answers, (Some(true), Some(false), None));
}

/// Its gateways would let the token read for as long as the other coordinator stayed frozen.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn but_it_does_if_the_coordinator_has_missed_a_revocation() {
    let db = Scratch::sqlite();
    let [a, b] = cluster(&db, NEVER).await;
    let grant = Grant::new("leaked", Role::Read);
    a.ask(&Idempotent::new(GrantToken::new(TokenHash::of("leaked"), grant))).await.unwrap();
    let (fleet, a) = (a.fleet().await, a.pause().await);
    b.ask(&Idempotent::new(RevokeToken("leaked".into()))).await.unwrap();
    let marks = Marks::from_iter([commit(&b).await]);
    b.pause().await;
    let mut locker = hold_lock(&db, 30).await;
    let a = Desk::run(a).await;
    let node_marks = NodeMarks { cluster: fleet.cluster, epoch: fleet.epoch, marks };
    let answer = a.call(&CheckMarks { node_marks }).await;
    locker.kill().unwrap();
    locker.wait().unwrap();
    assert_eq!(answer.ok(), None);
}

/// The marks should show it first. This is the second line of defence.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_warns_if_a_node_has_seen_the_ledger_forget_stripes() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let node = desk.start_node(0).await;
    eventually(async || {
        let vitals = Vitals { forgotten_stripes: 3, ..Vitals::default() };
        beat(&desk, Heartbeat { vitals, ..heartbeat(node) }).await;
        let warning = "The ledger has gone back: it doesn't remember dropping 3 or more stripes";
        let status = desk.call(&GetStatus).await;
        status.is_ok_and(|status| status.warnings.iter().any(|it| it.starts_with(warning)))
    })
    .await;
}

/// Tries until the coordinator isn't too busy to answer.
async fn beat(desk: &Desk, heartbeat: Heartbeat) -> HeartbeatResponse {
    let mut response = None;
    eventually(async || {
        response = desk.call(&heartbeat).await.ok().flatten();
        response.is_some()
    })
    .await;
    response.unwrap()
}

async fn an_idle_ledger_commits_for_garbage_and_enough_nodes_must_vouch_for_that(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let mut nodes = vec![];
    for node in 0..NODES {
        nodes.push(desk.start_node(node).await);
    }
    let condemned_by = commit(&desk).await;
    let echo = async |node: Joined, commit_number| {
        beat(&desk, Heartbeat { commit_number, condemned_by, ..Heartbeat::first(node) }).await
    };
    eventually(async || echo(nodes[0], condemned_by).await.commit_number > condemned_by).await;
    let later = echo(nodes[0], condemned_by).await.commit_number;

    // Of ten shards, two may fail.
    for &node in &nodes[..7] {
        echo(node, later).await;
    }
    tokio::time::sleep(std::time::Duration::from_millis(2500)).await;
    assert!(echo(nodes[0], later).await.vouched <= condemned_by);
    echo(nodes[7], later).await;
    eventually(async || echo(nodes[0], later).await.vouched == later).await;
}

async fn what_is_too_old_to_check_is_neither_an_alarm_nor_believed(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let (gateway, node) = (desk.gateway().await, desk.start_node(0).await);
    let old = desk.ask(&gateway.record(0, BLOB, &[0])).await.unwrap().moment.commit_number;
    assert!(!beat(&desk, Heartbeat::first(node)).await.start_over);
    db.execute(&format!("DELETE FROM commits WHERE number < {}", commit(&desk).await));

    let attest = |commit_number| Attest {
        commit_number,
        marks: Marks::default(),
        saved: None,
        is_to_be_recorded: false,
    };
    assert!(desk.call(&attest(old)).await.is_err());
    let (_, moment) = desk.ask(&GetCertificate(BLOB)).await.unwrap();
    desk.ask(&attest(moment.commit_number)).await;
    let response = beat(&desk, Heartbeat::first(node)).await;
    assert!(response.start_over && response.live_sets.is_empty());
}

async fn a_ledger_from_before_commits_were_listed_is_migrated(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let node = a.start_node(0).await;
    a.ask(&a.gateway().await.record(0, BLOB, &[0])).await.unwrap();
    tokio::join!(a.pause(), b.pause());
    db.execute(concat!(
        "DROP TABLE commits;",
        include_str!("../../../ledger/migrations/9_commits.sql")
    ));
    let desk = Desk::open(db, NEVER).await;
    beat(&desk, Heartbeat::first(node)).await;
    assert!(desk.ask(&Lookup(BLOB)).await.is_some());
}
