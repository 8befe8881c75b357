//! Which blobs a rebuild holds, which it leaves in their grace, and which stay deleted.

use protocol::{
    ClusterVersion,
    edits::REBUILT,
    events::{EventKind, ListEvents},
};

use super::*;

ledger::on_both_databases!(
    with_every_edit_only_a_blob_that_nothing_explains_is_held,
    a_blob_that_was_deleted_since_the_backup_stays_deleted,
    a_stale_copys_hold_of_a_purged_blob_does_not_have_it_missed,
    nor_does_it_outlast_a_catch_up,
    a_stale_copys_purge_does_not_have_a_lost_blob_taken_for_deleted,
);

/// With no hold of the rig's own first rebuild, and a backup. Blob 0 is named, and the others are held.
async fn start(db: &Scratch) -> Rig<'_> {
    let rig = Rig::start(db).await;
    rig.set_version(ClusterVersion::V13).await;
    rig.edit(&[Put("old", 0), Hold(1, "ada"), Hold(2, "ada")]).await;
    rig.edit(&[0, 1, 2].map(|blob| Release(blob, REBUILT))).await;
    rig.back_up().await;
    rig
}

/// Its holds, and whether it is in its grace. `None` if it has gone.
async fn state(rig: &Rig<'_>, blob: u64) -> Option<(Vec<String>, bool)> {
    let found =
        rig.ask(move |txn| async move { Ok(txn.references(blob_id(blob)).await.ok()) }.boxed());
    found.await.map(|it| (it.holds, it.grace_left_seconds.is_some()))
}

fn held_by(holders: &[&str]) -> Option<(Vec<String>, bool)> {
    Some((holders.iter().map(|&it| it.into()).collect(), false))
}

const IN_GRACE: Option<(Vec<String>, bool)> = Some((vec![], true));

/// As a gateway's commit does, for a blob that the ledger doesn't have.
async fn upload(rig: &Rig<'_>, blob: u64) {
    rig.archive.add(blob..blob + 1, distinct).await;
    let blob = protocol::Blob { id: blob_id(blob), size: 1, stripes: vec![] };
    rig.ask(move |txn| {
        async move {
            txn.add_blob_row(&blob);
            Ok(())
        }
        .boxed()
    })
    .await;
}

async fn purge(rig: &Rig<'_>, blob: u64) {
    sleep(Duration::from_millis(20)).await;
    rig.ask(move |txn| txn.delete_blobs(vec![blob_id(blob)]).boxed()).await;
    assert_eq!(state(rig, blob).await, None);
}

async fn a_stale_copys_hold_of_a_purged_blob_does_not_have_it_missed(db: &Scratch) {
    let rig = start(db).await;
    rig.confirm(&[Grace(0), Release(1, "ada"), Release(2, "ada")]).await;
    purge(&rig, 2).await;
    rig.edit(&[]).await;
    for blob in [1, 2] {
        remove(&rig.archive, stripe_id(blob, 0)).await;
    }
    db.restore();
    // They are this ledger's own, or they would be dropped with their row.
    rig.edit(&[Hold(1, "bo"), Hold(2, "bo")]).await;

    // Blob 1 was never purged, so it is lost.
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    let names_it = refusal.starts_with("1 blobs") && refusal.contains(&blob_id(1).to_string());
    assert!(names_it, "{refusal}");
    rig.archive.add(1..2, distinct).await;
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(state(&rig, 2).await, None);
    assert!(state(&rig, 1).await.is_some_and(|(holds, _)| holds.contains(&"bo".into())));
}

async fn nor_does_it_outlast_a_catch_up(db: &Scratch) {
    let rig = start(db).await;
    rig.confirm(&[Grace(0), Release(1, "ada"), Release(2, "ada")]).await;
    purge(&rig, 2).await;
    rig.edit(&[]).await;
    remove(&rig.archive, stripe_id(2, 0)).await;
    db.restore();
    rig.edit(&[Hold(1, "bo"), Hold(2, "bo")]).await;

    assert!(rig.catch_up_or_scan().await);
    assert_eq!([state(&rig, 1).await, state(&rig, 2).await], [held_by(&["bo"]), None]);
}

async fn a_stale_copys_purge_does_not_have_a_lost_blob_taken_for_deleted(db: &Scratch) {
    let rig = start(db).await;
    rig.confirm(&[Grace(0), Release(2, "ada")]).await;
    rig.back_up().await;
    rig.edit(&[Hold(2, "bo")]).await;
    db.restore();
    purge(&rig, 2).await;
    rig.edit(&[]).await;
    remove(&rig.archive, stripe_id(2, 0)).await;
    db.restore();

    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains(&blob_id(2).to_string()), "{refusal}");
}

async fn with_every_edit_only_a_blob_that_nothing_explains_is_held(db: &Scratch) {
    let rig = start(db).await;
    for blob in 3..6 {
        upload(&rig, blob).await;
    }
    rig.edit(&[Put("new", 3), Put("gone", 4), Delete("gone"), Release(2, "ada")]).await;
    // Its gateway died before any node had the row.
    rig.pages_of(&[Hold(5, "bo")], SECRET).await;
    db.restore();
    for _ in 0..2 {
        rig.rebuild(Consent::default()).await.unwrap();
        let expected = [
            held_by(&[]),
            held_by(&["ada"]),
            IN_GRACE,
            held_by(&[]),
            IN_GRACE,
            held_by(&[REBUILT]),
        ];
        for (blob, expected) in (0..).zip(expected) {
            assert_eq!(state(&rig, blob).await, expected, "blob {blob}");
        }
    }
    rig.edit(&[Delete("old"), Delete("new")]).await;
    assert_eq!([state(&rig, 0).await, state(&rig, 3).await], [IN_GRACE, IN_GRACE]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_blob_is_freed_whose_hold_may_be_in_a_gap() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    rig.edit(&[Grace(0), Release(2, "ada")]).await;
    purge(&rig, 2).await;
    rig.edit(&[]).await;
    upload(&rig, 2).await;
    rig.pages_of(&[Hold(0, "bo"), Hold(1, "bo"), Hold(2, "bo")], SECRET).await;
    rig.edit(&[Delete("old"), Release(1, "ada")]).await;
    for _ in 0..2 {
        db.restore();
        rig.rebuild(abandoning()).await.unwrap();
        for blob in 0..3 {
            assert_eq!(state(&rig, blob).await, held_by(&[REBUILT]), "blob {blob}");
        }
        rig.edit(&[]).await;
    }
}

/// The rig's first rebuild had no record, so no row says who held its blobs.
#[tokio::test(flavor = "multi_thread")]
async fn nor_one_whose_hold_was_lost_before_the_record_began() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Put("a", 0), Delete("a")]).await;
    db.lose();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(state(&rig, 0).await, held_by(&[REBUILT]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_of_a_rebuild_that_an_admin_has_dropped_is_not_added_again() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    rig.archive.add(3..4, distinct).await;
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(state(&rig, 3).await, held_by(&[REBUILT]));
    rig.edit(&[Release(3, REBUILT)]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(state(&rig, 3).await, IN_GRACE);
}

async fn a_blob_that_was_deleted_since_the_backup_stays_deleted(db: &Scratch) {
    let rig = start(db).await;
    rig.edit(&[Grace(0), Delete("old"), Release(1, "ada")]).await;
    purge(&rig, 0).await;
    purge(&rig, 1).await;
    upload(&rig, 1).await;
    rig.edit(&[Hold(1, "bo")]).await;
    db.restore();
    for _ in 0..2 {
        let (report, _) =
            rebuild_with(db, &rig.archive.addresses, Consent::default()).await.unwrap();
        assert_eq!([state(&rig, 0).await, state(&rig, 1).await], [None, held_by(&["bo"])]);
        assert_eq!((report.blobs, open(db).await.cache().totals().0), (2, 2));
        let blob = rig.ask(|txn| txn.blob(blob_id(1)).boxed()).await;
        assert_eq!(blob.unwrap().stripes.len() as u64, STRIPES_A_BLOB);
    }
}

/// The copy that served has given the blob a new grace, in which it can still be restored.
#[tokio::test(flavor = "multi_thread")]
async fn a_stale_copy_of_the_ledger_ends_no_grace() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    rig.edit(&[Release(1, "ada")]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 1), Delete("a")]).await;
    rig.edit(&[Attest]).await;
    db.restore();
    rig.edit(&[Grace(0)]).await;
    purge(&rig, 1).await;
    rig.edit(&[]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(state(&rig, 1).await, IN_GRACE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_12_records_no_purge() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    rig.set_version(ClusterVersion(12)).await;
    rig.edit(&[Grace(0), Delete("old")]).await;
    purge(&rig, 0).await;
    assert!(rig.pages_of(&[], SECRET).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_leaves_an_event_that_outlasts_the_next() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    rig.rebuild(Consent { fragments: true, ..abandoning() }).await.unwrap();
    rig.edit(&[]).await;
    db.lose();
    rig.rebuild(Consent::default()).await.unwrap();
    let ledger = open(&db).await;
    let since = ledger.cache().commit_number();
    let found = ledger.reader().events(since, RowId::MAX, ListEvents::default()).await.unwrap();
    let commands = found.events.into_iter().filter(|(_, it)| it.what == EventKind::Command);
    assert_eq!(
        Vec::from_iter(commands.filter_map(|(_, it)| it.command)),
        ["ledger rebuild", "ledger rebuild --abandon-fragments --abandon-edits", "ledger rebuild"]
    );
}
