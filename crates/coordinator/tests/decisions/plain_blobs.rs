//! The commit of a rewrite, after whatever may have happened to its blob meanwhile.

use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    Blob, ContentId, Root, SavedBlob, Stripe,
    catalog::{ChangeRetention, DropHolds, GetReferences, Idempotent},
    plain::{ReplacePlain, TakePlainBlobs},
    to_coordinator::{FoundBlob, Lookup},
};

use crate::rig::{Desk, ENCRYPTED, Gateway, NEVER, cluster, eventually};

const BLOB: ContentId = ContentId([7; 32]);
const PLAIN: Root = Root([3; 32]);

on_both_databases!(
    only_the_copy_that_was_read_is_replaced_and_only_by_a_whole_encrypted_one,
    a_blob_that_is_deleted_meanwhile_stays_deleted,
    a_lease_is_with_one_gateway_at_a_time,
);

async fn found(desk: &Desk) -> Option<FoundBlob> {
    desk.ask(&Lookup(BLOB)).await
}

async fn with_a_plain_blob(db: &Scratch) -> (Desk, Gateway, SavedBlob) {
    let [desk, _] = cluster(db, NEVER).await;
    let gateway = desk.gateway().await;
    assert!(desk.fleet().await.is_all_encrypted);
    desk.ask(&gateway.record_with(gateway.certify_root(0, 0, PLAIN), BLOB, &[0])).await.unwrap();
    assert!(!desk.fleet().await.is_all_encrypted);
    let read = SavedBlob::new(&Blob::from(found(&desk).await.unwrap()), false);
    (desk, gateway, read)
}

/// Certifies the lease's `nth` stripe, for an upload of its own.
async fn copy(
    desk: &Desk,
    of: &Gateway,
    read: &SavedBlob,
    nth: u32,
    root: Root,
    len: u32,
) -> ReplacePlain {
    let stripe = Stripe { id: of.stripe(nth), root, data_len: len, manifest_len: 1 };
    let certify = of.certify_stripe(nth.into(), stripe);
    desk.ask(&certify).await.unwrap();
    ReplacePlain { read: read.clone(), upload: certify.upload, stripes: vec![stripe.id] }
}

async fn only_the_copy_that_was_read_is_replaced_and_only_by_a_whole_encrypted_one(db: &Scratch) {
    let (desk, gateway, read) = with_a_plain_blob(db).await;
    for (nth, root, len) in [(1, PLAIN, 9), (2, ENCRYPTED, 8)] {
        assert!(desk.call(&copy(&desk, &gateway, &read, nth, root, len).await).await.is_err());
    }
    let first = copy(&desk, &gateway, &read, 3, ENCRYPTED, 9).await;
    let second = copy(&desk, &gateway, &read, 4, ENCRYPTED, 9).await;
    assert_eq!(
        [desk.ask(&first).await, desk.ask(&first).await, desk.ask(&second).await],
        [true, false, false]
    );
    assert_eq!(found(&desk).await.unwrap().stripes[0].stripe.id, gateway.stripe(3));
    assert!(!desk.live().await.contains(gateway.stripe(0).number));
    assert_eq!(desk.ask(&GetReferences(BLOB)).await.unwrap().holds, ["editor"]);
}

async fn a_blob_that_is_deleted_meanwhile_stays_deleted(db: &Scratch) {
    let (desk, gateway, read) = with_a_plain_blob(db).await;
    let in_grace = copy(&desk, &gateway, &read, 1, ENCRYPTED, 9).await;
    desk.ask(&Idempotent::new(DropHolds(BLOB, None))).await.unwrap();
    assert!(desk.ask(&in_grace).await);
    let blob = found(&desk).await.unwrap();
    assert!(blob.is_in_grace && blob.is_taken_down);

    let late = copy(&desk, &gateway, &SavedBlob::new(&blob.into(), false), 2, ENCRYPTED, 9).await;
    let no_grace = ChangeRetention { grace_seconds: Some(0), abandon_seconds: None };
    desk.ask(&Idempotent::new(no_grace)).await.unwrap();
    eventually(async || found(&desk).await.is_none()).await;
    assert!(!desk.ask(&late).await && found(&desk).await.is_none());
}

async fn a_lease_is_with_one_gateway_at_a_time(db: &Scratch) {
    let (desk, first, _) = with_a_plain_blob(db).await;
    let second = desk.gateway().await;
    let take = async |by: &Gateway, gives_back| {
        let taken = desk.ask(&TakePlainBlobs { session: by.session, gives_back }).await;
        taken.map(|it| (it.lease, it.blobs, it.gateways))
    };
    let all = Some((first.lease, vec![BLOB], 2));
    assert_eq!(take(&first, None).await, all);
    assert_eq!(take(&second, Some(first.lease)).await, None);
    assert_eq!(take(&first, None).await, all, "its answer may have been lost");
    assert_eq!(take(&first, Some(first.lease)).await, None);
    eventually(async || take(&second, None).await == all).await;
}
