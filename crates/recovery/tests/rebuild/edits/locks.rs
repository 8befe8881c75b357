//! What a rebuild makes of versions and locks, beyond giving the same catalog.

use protocol::catalog::{CatalogError, Version};

use super::*;

ledger::on_both_databases!(
    a_history_that_knew_of_no_lock_removes_and_shortens_none,
    a_lock_brings_back_a_version_that_another_history_has_removed,
    a_noncurrent_version_claims_its_blob_until_it_is_removed,
    a_lock_on_a_null_version_undoes_no_put_of_another_history,
    no_lifecycle_rule_runs_after_a_gap_that_may_have_had_a_lock,
);

const LOCKING: [Edit; 2] = [Turn(Versioning::Enabled), Turn(Versioning::Locking(None))];

/// Each version's key, its blob, and the day on which its lock ends.
async fn locks(rig: &Rig<'_>) -> Vec<(String, ContentId, Option<Date>)> {
    let mut locks = vec![];
    for (key, version, attributes) in versions(rig).await {
        if let Version::Object(object) = version {
            locks.push((key, object.blob, attributes.lock.retention.map(|it| it.until)));
        }
    }
    locks
}

async fn a_history_that_knew_of_no_lock_removes_and_shortens_none(db: &Scratch) {
    let (rig, keys) = (Rig::start(db).await, ["deleted", "overwritten", "removed", "shortened"]);
    rig.edit(&keys.map(|key| Put(key, 0))).await;
    rig.back_up().await;
    rig.edit(&LOCKING).await;
    rig.edit(&keys.map(|key| Retain(key, LockMode::Compliance, 9))).await;
    db.restore();
    rig.edit(&[Delete("deleted"), Put("overwritten", 1), RemoveNewest("removed")]).await;
    rig.edit(&[Turn(Versioning::Suspended), LOCKING[0], LOCKING[1]]).await;
    rig.edit(&[Retain("shortened", LockMode::Governance, 1), RemoveNewest("shortened")]).await;

    let mut expected = Vec::from(keys.map(|key| (key.into(), blob_id(0), Some(day(9)))));
    expected.insert(1, ("overwritten".into(), blob_id(1), None));
    for _ in 0..2 {
        rig.rebuild(Consent::default()).await.unwrap();
        assert_eq!(locks(&rig).await, expected);
        let removed =
            rig.ask(|txn| async { Ok(apply(txn, RemoveNewest("shortened")).await) }.boxed());
        assert!(matches!(removed.await, Err(ledger::Error::Denied(CatalogError::Locked))));
        db.restore();
    }
}

async fn a_lock_brings_back_a_version_that_another_history_has_removed(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[LOCKING[0], LOCKING[1], Put("a", 0)]).await;
    rig.back_up().await;
    rig.edit(&[RemoveNewest("a"), DeleteBucket, MakeBucket(5)]).await;
    db.restore();
    rig.edit(&[Retain("a", LockMode::Compliance, 9), Put("a", 1)]).await;
    rig.rebuild(Consent::default()).await.unwrap();
    let expected = [("a".into(), blob_id(1), None), ("a".into(), blob_id(0), Some(day(9)))];
    assert_eq!(locks(&rig).await, expected);
    assert!(rig.ask(|txn| txn.versioning("reels").boxed()).await.has_lock());
}

async fn a_noncurrent_version_claims_its_blob_until_it_is_removed(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Turn(Versioning::Enabled), Put("a", 0), Put("a", 2), Put("b", 1)]).await;
    rig.edit(&[ReleaseAll(0), ReleaseAll(1)]).await;
    rig.back_up().await;
    rig.edit(&[Delete("b"), Put("c", 99), Put("c", 2), Put("d", 98), RemoveNewest("d")]).await;
    for blob in 0..2 {
        remove(&rig.archive, stripe_id(blob, 0)).await;
    }
    db.restore();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.starts_with("3 blobs that have a hold or a name"), "{refusal}");
}

async fn a_lock_on_a_null_version_undoes_no_put_of_another_history(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Put("a", 0)]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 1)]).await;
    db.restore();
    rig.edit(&[LOCKING[0], LOCKING[1], Retain("a", LockMode::Compliance, 9)]).await;
    rig.rebuild(Consent::default()).await.unwrap();
    let expected = [("a".into(), blob_id(1), None), ("a".into(), blob_id(0), Some(day(9)))];
    assert_eq!(locks(&rig).await, expected);
}

async fn no_lifecycle_rule_runs_after_a_gap_that_may_have_had_a_lock(db: &Scratch) {
    let rig = Rig::start(db).await;
    let is_enabled =
        async || rig.ask(|txn| txn.bucket_settings("reels").boxed()).await.lifecycle[0].is_enabled;
    rig.edit(&[LOCKING[0], LOCKING[1], Rules(1), Put("a", 0)]).await;
    rig.rebuild(Consent::default()).await.unwrap();
    assert!(is_enabled().await);

    rig.edit(&[Put("b", 1)]).await;
    rig.back_up().await;
    rig.pages_of(&[Retain("a", LockMode::Compliance, 9)], SECRET).await;
    rig.edit(&[Put("a", 1)]).await;
    db.restore();
    let told = rig.rebuild(Consent { edits: true, ..Consent::default() }).await.unwrap();
    assert!(!is_enabled().await, "{told}");
}
