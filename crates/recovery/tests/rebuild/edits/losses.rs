//! A rebuild loses edits only with consent, and a later one neither hides that loss nor adds to it.

use protocol::fleet::Setting;

use super::*;

pub(super) const LOCKED: [Edit; 5] = [
    Turn(Versioning::Enabled),
    Turn(Versioning::Locking(None)),
    Rules(1),
    Put("a", 0),
    Retain("a", LockMode::Compliance, 9),
];

async fn has_an_enabled_rule(rig: &Rig<'_>) -> bool {
    rig.ask(|txn| txn.bucket_settings("reels").boxed()).await.lifecycle[0].is_enabled
}

/// With a backup that has a locked master, whose rows the nodes no longer have. The ledger is lost.
async fn with_an_old_lock(db: &Scratch) -> Rig<'_> {
    let rig = Rig::start(db).await;
    rig.pages_of(&LOCKED, SECRET).await;
    rig.back_up().await;
    rig.edit(&[Hold(1, "ada")]).await;
    db.lose();
    rig
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_backup_it_drops_no_name_or_lock_unasked() {
    let db = Scratch::sqlite();
    let rig = with_an_old_lock(&db).await;
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("--abandon-edits") && refusal.contains("Object Lock"), "{refusal}");
    rig.rebuild(abandoning()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_with_no_record_at_all() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, distinct).await;
    let (nodes, consent) = (archive.addresses.clone(), Consent::default());
    let config = Config { ledger: db.url(), nodes, settings: settings(PAGE_SIZE), consent };
    let refusal = recover(config, &SECRET.into(), |_| {}).await.unwrap_err().to_string();
    assert!(refusal.contains("--abandon-edits"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_turns_up_keeps_its_locks_though_the_bucket_has_been_made_again() {
    let db = Scratch::sqlite();
    let rig = with_an_old_lock(&db).await;
    rig.rebuild(abandoning()).await.unwrap();
    rig.edit(&[MakeBucket(5), Put("a", 1)]).await;
    rig.edit(&[Attest]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert!(rig.ask(|txn| txn.versioning("reels").boxed()).await.has_lock());
    assert!(has_an_enabled_rule(&rig).await);
    let locks = versions(&rig).await.into_iter().map(|it| it.2.lock.retention.map(|it| it.until));
    assert_eq!(Vec::from_iter(locks), [None, Some(day(9))]);
}

/// Of the first node alone, which has none of the rows.
async fn rebuild_without_the_last_edits(rig: &Rig<'_>) -> String {
    let volumes = (0..16).map(protocol::Volume).collect();
    let consent = Consent { volumes, fragments: true, ..losing_blobs() };
    rebuild_with(rig.db, &rig.archive.addresses[..1], consent).await.unwrap().1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_rebuild_enables_no_rule_that_the_first_has_disabled() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&LOCKED).await;
    rig.back_up().await;
    rig.pages_of(&[LegalHold("a", true)], SECRET).await;
    db.restore();
    let told = rebuild_without_the_last_edits(&rig).await;
    assert!(told.contains("reels has Object Lock"), "{told}");
    rig.edit(&[Put("b", 1)]).await;
    db.restore();
    let (report, _) = rebuild_with(&db, &rig.archive.addresses, Consent::default()).await.unwrap();
    assert!(report.lacks_edits && !has_an_enabled_rule(&rig).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_lacked_a_setting_does_not_undo_it_by_recording_its_own() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.back_up().await;
    rig.edit(&[LeastGrace(3600)]).await;
    db.restore();
    rebuild_without_the_last_edits(&rig).await;
    let hour = Duration::from_secs(3600);
    let serve = rig.ask(move |txn| {
        txn.record_all_settings();
        txn.change_setting(Setting::DeleteAfter(hour)).boxed()
    });
    serve.await;
    rig.edit(&[]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    let settings = rig.ask(|txn| async move { Ok(txn.fleet().settings) }.boxed()).await;
    assert_eq!((settings.least_grace, settings.delete_after), (hour, hour));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_leaves_alone_a_least_grace_of_zero_that_a_rebuild_has_replayed() {
    use protocol::catalog::DAY;
    for (edits, expected) in [(&[LeastGrace(0)][..], Duration::ZERO), (&[], DAY)] {
        let db = Scratch::sqlite();
        let rig = Rig::start(&db).await;
        secrets::decide(&db, |it| it.version = protocol::ClusterVersion(11)).await;
        rig.back_up().await;
        rig.edit(edits).await;
        db.restore();
        rig.rebuild(Consent::default()).await.unwrap();
        let least = rig.ask(|txn| {
            Box::pin(async move {
                txn.adopt_least_grace(DAY).await?;
                Ok(txn.fleet().settings.least_grace)
            })
        });
        assert_eq!(least.await, expected);
    }
}

/// As after an upgrade, until the first snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn known_bug_a_master_whose_rows_have_expired_keeps_its_name_with_no_backup_or_snapshot() {
    let db = Scratch::sqlite();
    let rig = with_an_old_lock(&db).await;
    rig.rebuild(abandoning()).await.unwrap();
    let has_it = rig.has_bucket().await && !versions(&rig).await.is_empty();
    testkit::known_bug::expect_failure("old-backup", "has no name", || {
        assert!(has_it, "the master has no name")
    });
}
