//! Reads by name, which take no transaction if the server has the nodes' marks.

use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    CommitNumber, Marks,
    catalog::*,
    edits::GetUnsaved,
    to_coordinator::{Advance, Attest, NodeMarks, Vouched},
};

use crate::{
    restored::says_restored,
    rig::{Desk, NEVER, cluster, eventually},
};

on_both_databases!(
    a_read_with_no_transaction_answers_as_one_would,
    an_edit_that_the_nodes_may_lack_is_not_shown,
    a_lower_mark_of_a_lost_history_is_noticed,
    the_marks_of_an_earlier_epoch_do_not_do_though_the_cache_has_that,
);

fn name() -> Name {
    Name { bucket: "reels".into(), key: "master".into() }
}

async fn vouched<Q: Question>(desk: &Desk, marks: &[CommitNumber], call: Q) -> Vouched<Q> {
    let (fleet, marks) = (desk.fleet().await, Marks::from_iter(marks.iter().copied()));
    let node_marks = NodeMarks { cluster: fleet.cluster, epoch: fleet.epoch, marks };
    Vouched { node_marks, shows: call.shows(), call }
}

async fn make_bucket(desk: &Desk, name: &str) -> CommitNumber {
    let bucket = Bucket { name: name.into(), created: host::now() };
    desk.ask(&Idempotent::new(CreateBucket(bucket))).await.unwrap().commit_number
}

/// As a gateway does once the nodes have stored the rows.
async fn note_saved(desk: &Desk) {
    let unsaved = desk.ask(&GetUnsaved {}).await;
    let (commit_number, saved) = (unsaved.moment.commit_number, unsaved.page.map(|it| it.through));
    desk.ask(&Attest { commit_number, marks: Marks::default(), saved, is_to_be_recorded: false })
        .await;
}

/// Gives the answer that took no transaction, which must be that of one.
async fn both_ways<Q: Question>(desk: &Desk, mark: CommitNumber, question: Q) -> String
where
    Q::Reply: std::fmt::Debug,
{
    let (call, before) =
        (vouched(desk, &[mark], question).await, desk.coordinator.reads_without_lock());
    let mut answer = None;
    // On a busy machine the cache may be too old.
    eventually(async || {
        answer = desk.ask(&call).await;
        desk.coordinator.reads_without_lock() > before
    })
    .await;
    let answer = format!("{:?}", answer.unwrap());
    assert_eq!(answer, format!("{:?}", desk.ask(&call.call).await), "kind {}", Q::KIND);
    answer
}

async fn a_read_with_no_transaction_answers_as_one_would(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let mark = make_bucket(&b, "other").await;
    note_saved(&b).await;
    assert_eq!(both_ways(&a, mark, GetBucket("reels".into())).await, "Err(NoSuchBucket)");
    assert_eq!(both_ways(&a, mark, GetObject(name())).await, "Err(NoSuchBucket)");
    assert_eq!(both_ways(&a, mark, GetVersion(name(), None)).await, "Err(NoSuchBucket)");
    let mark = make_bucket(&b, "reels").await;
    note_saved(&b).await;
    assert_eq!(both_ways(&a, mark, GetBucket("reels".into())).await, "Ok(())");
    assert_eq!(both_ways(&a, mark, GetObject(name())).await, "Err(NoSuchKey)");
    assert_eq!(both_ways(&a, mark, GetVersion(name(), None)).await, "Err(NoSuchKey)");
    let null = GetVersion(name(), Some(VersionName::Null));
    assert_eq!(both_ways(&a, mark, null).await, "Err(NoSuchVersion)");
}

async fn an_edit_that_the_nodes_may_lack_is_not_shown(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let mark = make_bucket(&b, "reels").await;
    let call = vouched(&a, &[mark], GetBucket("reels".into())).await;
    assert_eq!(a.ask(&call).await, None);
    note_saved(&b).await;
    assert_eq!(a.ask(&call).await, Some(Ok(())));
}

/// The server has the higher mark, and the cache has neither.
async fn a_lower_mark_of_a_lost_history_is_noticed(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let mut call = vouched(&a, &[], GetBucket("reels".into())).await;
    let higher = make_bucket(&b, "other").await;
    call.node_marks.marks = Marks::from_iter([CommitNumber(higher.0 - 1), higher]);
    assert!(says_restored(a.call(&call).await));
}

async fn the_marks_of_an_earlier_epoch_do_not_do_though_the_cache_has_that(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    note_saved(&b).await;
    let call = vouched(&a, &[], GetBucket("reels".into())).await;
    b.ask(&Advance { supersede: true, ..Advance::default() }).await;
    assert_eq!(a.ask(&call).await, None);
}
