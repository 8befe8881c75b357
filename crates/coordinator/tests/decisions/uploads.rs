//! Leases, stripes and blobs, with two coordinators and answers that get lost.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use futures::future::join_all;
use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    ContentId, Epoch, Lease, LiveSet, Moment, Root, RpcError, StripeSet,
    catalog::{CatalogError, DropHolds, GetReferences, Idempotent, ListBlobs, Reference},
    to_coordinator::*,
};

use crate::rig::{Desk, Gateway, NEVER, VOLUME, cluster, eventually};

const BLOB: ContentId = ContentId([7; 32]);
const SUPERSEDE: Advance = Advance {
    from: None,
    supersede: true,
    trust_ledger: false,
    new_cluster: false,
    max_bound_seconds: None,
    previewed: None,
};

on_both_databases!(
    only_a_quorum_of_this_epoch_certifies,
    nothing_is_certified_for_an_epoch_that_has_ended,
    nothing_is_certified_under_a_lease_that_has_closed,
    a_call_whose_answer_was_lost_can_be_repeated,
    a_last_stripe_is_held_to_the_same_rules_as_any,
    duplicate_uploads_make_one_blob,
    a_holder_with_a_nul_is_refused_and_changes_nothing,
    a_certificate_waits_only_for_its_own_blobs_high_water_mark,
    an_abandoned_upload_becomes_garbage_once_its_lease_closes,
    extents_close_from_the_first_and_for_good_while_their_lease_stays_open,
    a_live_number_is_certified_again_only_for_the_same_bytes,
    a_volume_that_has_run_out_of_numbers_says_so_and_does_not_wrap_round,
    a_silent_gateway_loses_its_uploads_and_not_its_blobs,
    coordinators_share_one_order,
    healers_are_told_of_exactly_the_live_stripes,
);

async fn only_a_quorum_of_this_epoch_certifies(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let mut gateway = a.gateway().await;
    let (mut repeated, mut borrowed) = (gateway.certify(0, 0), gateway.certify(0, 0));
    repeated.acks[0] = repeated.acks[1].clone();
    borrowed.acks[0] = gateway.certify(0, 1).acks.remove(0);
    let mut relabelled = gateway.certify(0, 0);
    relabelled.epoch = Epoch(2);
    for call in [repeated, borrowed] {
        assert_eq!(a.ask(&call).await, Err(RetryReason::TooFew));
    }
    let mut stranger = gateway.certify(0, 0);
    stranger.upload.session = a.gateway().await.session;
    assert_eq!(a.ask(&stranger).await, Err(RetryReason::LeaseClosed));

    b.ask(&SUPERSEDE).await;
    assert_eq!(a.ask(&gateway.certify(0, 0)).await, Err(RetryReason::Switched(Epoch(2))));
    assert_eq!(a.ask(&relabelled).await, Err(RetryReason::TooFew));
    assert!(a.live().await.is_empty());
    gateway.fleet = a.fleet().await;
    assert_eq!(a.ask(&gateway.certify(0, 0)).await, Ok(()));
}

/// Certifies at one coordinator, eight at a time, until `end` at another stops that. What is live
/// just after it must be all that ever is, since nodes act on that.
async fn race([a, b]: &[Desk; 2], gateway: &Gateway, end: impl Future, retry_reason: RetryReason) {
    let lanes = (0..8).map(async |lane| {
        let mut certified = StripeSet::new();
        for nth in (lane..1024).step_by(8) {
            match a.ask(&gateway.certify(0, nth)).await {
                Ok(()) => certified.insert(gateway.stripe(nth).number),
                Err(other) => {
                    assert_eq!(other, retry_reason);
                    break;
                }
            };
        }
        certified
    });
    let ending = async {
        while b.live().await.is_empty() {}
        end.await;
        b.live().await
    };
    let (lanes, live) = tokio::join!(join_all(lanes), ending);
    assert_eq!(lanes.into_iter().flatten().collect::<StripeSet>(), live);
    assert_eq!(a.live().await, live);
}

async fn nothing_is_certified_for_an_epoch_that_has_ended(db: &Scratch) {
    let desks = cluster(db, NEVER).await;
    let gateway = desks[0].gateway().await;
    let switch = desks[1].ask(&SUPERSEDE);
    race(&desks, &gateway, switch, RetryReason::Switched(Epoch(2))).await;
}

async fn nothing_is_certified_under_a_lease_that_has_closed(db: &Scratch) {
    let desks = cluster(db, NEVER).await;
    let gateway = desks[0].gateway().await;
    let close = Renew { leases: vec![], ..gateway.renew() };
    race(&desks, &gateway, desks[1].ask(&close), RetryReason::LeaseClosed).await;

    // It stays closed, even for a renewal that was delayed.
    assert!(desks[0].ask(&gateway.renew()).await.leases.is_empty());
}

async fn a_call_whose_answer_was_lost_can_be_repeated(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    assert_eq!(a.ask(&gateway.certify(0, 0)).await, Ok(()));

    let advance = Advance { from: Some(Epoch(1)), ..SUPERSEDE };
    assert_eq!([a.ask(&advance).await, b.ask(&advance).await], [Epoch(2); 2]);
    assert_eq!(a.fleet().await.epoch, Epoch(2));
    a.ask(&Renew { leases: vec![], ..gateway.renew() }).await;
    assert_eq!(b.ask(&gateway.certify(0, 0)).await, Ok(()));

    let record = gateway.record(0, BLOB, &[0]);
    let (first, again) = (a.ask(&record).await.unwrap(), b.ask(&record).await.unwrap());
    assert_eq!((first.created, &first.certificate), (true, &again.certificate));
    first.certificate.unwrap().verify(&a.fleet().await.keys).unwrap();
    let status = a.ask(&GetStatus).await;
    assert_eq!((status.blobs, status.bytes, a.live().await), (1, 9, gateway.numbers(&[0])));
}

async fn a_last_stripe_is_held_to_the_same_rules_as_any(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let mut gateway = a.gateway().await;
    let stale = gateway.record(0, BLOB, &[0]);
    let relabelled = Certify { epoch: Epoch(2), ..gateway.certify(0, 0) };
    let relabelled = gateway.record_with(relabelled, BLOB, &[0]);
    b.ask(&SUPERSEDE).await;
    assert_eq!(
        a.ask(&stale).await.err(),
        Some(CatalogError::Retry(RetryReason::Switched(Epoch(2))))
    );
    assert_eq!(a.ask(&relabelled).await.err(), Some(CatalogError::Retry(RetryReason::TooFew)));
    assert_eq!((a.ask(&GetStatus).await.blobs, a.live().await.len()), (0, 0));

    gateway.fleet = a.fleet().await;
    let fresh = gateway.record(0, BLOB, &[0]);
    let (first, again) = (a.ask(&fresh).await.unwrap(), b.ask(&fresh).await.unwrap());
    assert_eq!((first.created, first.certificate.unwrap()), (true, again.certificate.unwrap()));
}

async fn duplicate_uploads_make_one_blob(db: &Scratch) {
    let desks = cluster(db, NEVER).await;
    let uploads = desks.iter().map(async |desk| {
        let gateway = desk.gateway().await;
        join_all((0..3).map(async |nth| desk.ask(&gateway.certify(0, nth)).await)).await;
        gateway
    });
    let gateways = join_all(uploads).await;
    let records = desks.iter().zip(&gateways);
    let records = records
        .map(async |(desk, gateway)| desk.ask(&gateway.record(0, BLOB, &[2, 0])).await.unwrap());
    let answers = join_all(records).await;

    assert_ne!(answers[0].created, answers[1].created);
    assert_eq!(answers[0].certificate, answers[1].certificate);
    let winner = &gateways[usize::from(answers[1].created)];
    let order: Vec<_> =
        answers[0].certificate.as_ref().unwrap().stripes.iter().map(|s| s.stripe.id).collect();
    assert_eq!(order, [winner.stripe(2), winner.stripe(0)]);
    assert_eq!(desks[0].live().await, winner.numbers(&[0, 2]));
}

async fn a_holder_with_a_nul_is_refused_and_changes_nothing(db: &Scratch) {
    let [a, _] = cluster(db, NEVER).await;
    let (gateway, holder) = (a.gateway().await, || String::from("editor\0"));
    let mut commit_blob = gateway.record(0, BLOB, &[0]);
    commit_blob.1.reference = Reference::Hold(holder());
    assert!(matches!(a.call(&commit_blob).await, Err(RpcError::Invalid(_))));
    assert_eq!(a.ask(&GetReferences(BLOB)).await.unwrap_err(), CatalogError::NoSuchBlob);

    a.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    let dropped = a.call(&Idempotent::new(DropHolds(BLOB, Some(holder())))).await;
    assert!(matches!(dropped, Err(RpcError::Invalid(_))), "{dropped:?}");
    let listed = a.call(&ListBlobs { holder: Some(holder()), after: None }).await;
    assert!(matches!(listed, Err(RpcError::Invalid(_))), "{listed:?}");
    assert_eq!(a.ask(&GetReferences(BLOB)).await.unwrap().holds, ["editor"]);
}

async fn a_certificate_waits_only_for_its_own_blobs_high_water_mark(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    let save = async |nth: u32, id| {
        a.ask(&gateway.certify(nth.into(), nth)).await.unwrap();
        a.ask(&gateway.record(nth.into(), id, &[nth])).await.unwrap().moment
    };
    let asked_for = async || b.ask(&GetCertificate(BLOB)).await.unwrap().1;
    let first = save(0, BLOB).await;
    save(1, ContentId([8; 32])).await;
    assert_eq!(asked_for().await, first);

    // A repeated completion relies on it for a name, which may be newer than the blob.
    let again = save(2, BLOB).await;
    assert!(again.commit_number > first.commit_number);
    b.ask(&SUPERSEDE).await;
    assert_eq!(asked_for().await, Moment { epoch: Epoch(2), ..again });
}

/// Which of the gateway's first stripes a node that starts now would delete.
async fn garbage(desk: &Desk, gateway: &Gateway) -> StripeSet {
    let response = desk.heartbeat(desk.join(0, None).await.unwrap()).await.unwrap().unwrap();
    let mut live_set = LiveSet::default();
    let page = response.live_sets.iter().find(|page| page.volume == VOLUME).unwrap();
    assert!(page.is_last());
    assert_eq!(live_set.apply(page.decode().unwrap()).forgotten, 0);
    live_set.garbage(&gateway.numbers(&[0, 1, 2, 3]))
}

async fn an_abandoned_upload_becomes_garbage_once_its_lease_closes(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    // Serial numbers of one byte and of two. The last began after the renewal was written.
    for (serial, nth) in [(5, 0), (200, 1), (201, 2), (300, 3)] {
        a.ask(&gateway.certify(serial, nth)).await.unwrap();
    }
    let renew = Renew { uploads: vec![201], next_upload: 300, ..gateway.renew() };
    b.ask(&renew).await;
    assert_eq!(a.live().await, gateway.numbers(&[2, 3]));
    assert!(garbage(&a, &gateway).await.is_empty());

    b.ask(&Renew { leases: vec![], ..renew }).await;
    assert_eq!(garbage(&a, &gateway).await, gateway.numbers(&[0, 1]));
    let closed = CatalogError::Retry(RetryReason::LeaseClosed);
    assert_eq!(a.ask(&gateway.record(5, BLOB, &[0])).await.err(), Some(closed));
    // Its last stripe is live, so that only the one that was dropped stands in the way.
    let late = gateway.record_with(gateway.certify(5, 2), BLOB, &[0]);
    assert!(matches!(a.ask(&late).await, Err(CatalogError::Expired)));
    assert!(a.ask(&gateway.record(201, BLOB, &[2])).await.unwrap().created);
}

async fn extents_close_from_the_first_and_for_good_while_their_lease_stays_open(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    a.ask(&gateway.certify(0, 0)).await.unwrap();
    // The second was held up on its way.
    for finished in [2, 1] {
        let renew = Renew { leases: vec![(gateway.lease, finished)], ..gateway.renew() };
        assert_eq!(b.ask(&renew).await.leases, [gateway.lease].into());
    }
    assert_eq!(a.ask(&gateway.certify(0, 1)).await, Err(RetryReason::LeaseClosed));
    assert_eq!(garbage(&a, &gateway).await, gateway.numbers(&[1]));
    assert_eq!(a.ask(&gateway.certify(0, 2)).await, Ok(()));
}

async fn a_live_number_is_certified_again_only_for_the_same_bytes(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    a.ask(&gateway.certify(0, 0)).await.unwrap();
    assert_eq!(b.ask(&gateway.certify(0, 0)).await, Ok(()));
    let other = gateway.certify_root(0, 0, Root([4; 32]));
    assert_eq!(b.ask(&other).await, Err(RetryReason::LeaseClosed));
    let refused = CatalogError::Retry(RetryReason::LeaseClosed);
    assert_eq!(b.ask(&gateway.record_with(other, BLOB, &[0])).await.err(), Some(refused));
}

async fn a_volume_that_has_run_out_of_numbers_says_so_and_does_not_wrap_round(db: &Scratch) {
    let [a, _] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    let nearly_last = u64::from(VOLUME.0) << 32 | u64::from(Lease::LAST_BLOCK - 1);
    db.execute(&format!(
        "INSERT INTO leases SELECT {nearly_last}, NULL, live, 0, 0, 0, 0, 0 FROM leases"
    ));
    let last = Lease { volume: VOLUME, block: Lease::LAST_BLOCK };
    let renew = Renew { leases: vec![(last, 0)], wanted: vec![VOLUME], ..gateway.renew() };
    for exhausted in [false, true] {
        let renewed = a.ask(&renew).await;
        assert_eq!((renewed.leases, renewed.exhausted), ([last].into(), exhausted));
    }
    let gateway = Gateway { lease: last, ..gateway };
    let nth = Lease::EXTENTS - 1;
    assert!(a.ask(&gateway.record(0, BLOB, &[nth])).await.unwrap().created);
    assert_eq!(a.live().await, gateway.numbers(&[nth]));
    assert_eq!(a.ask(&gateway.certify(1, nth + 1)).await, Err(RetryReason::LeaseClosed));
}

async fn a_silent_gateway_loses_its_uploads_and_not_its_blobs(db: &Scratch) {
    let [a, b] = cluster(db, Duration::from_secs(1)).await;
    let (silent, heard) = (a.gateway().await, a.gateway().await);
    for call in [silent.certify(0, 0), silent.certify(1, 1), heard.certify(0, 0)] {
        assert_eq!(a.ask(&call).await, Ok(()));
    }
    a.ask(&silent.record(0, BLOB, &[0])).await.unwrap();
    eventually(async || {
        b.ask(&heard.renew()).await;
        b.live().await.len() < 3
    })
    .await;

    assert_eq!(a.live().await, silent.numbers(&[0]) | heard.numbers(&[0]));
    assert_eq!(garbage(&a, &silent).await, silent.numbers(&[1, 2, 3]));
    assert_eq!(a.ask(&silent.certify(1, 1)).await, Err(RetryReason::LeaseClosed));
    let late = silent.record_with(silent.certify(1, 0), ContentId([8; 32]), &[1]);
    assert!(matches!(a.ask(&late).await, Err(CatalogError::Expired)));
    assert!(a.ask(&Lookup(BLOB)).await.is_some());
}

async fn coordinators_share_one_order(db: &Scratch) {
    let desks = cluster(db, NEVER).await;
    let gateways = join_all(desks.iter().cycle().take(20).map(Desk::gateway)).await;
    assert_eq!(gateways.iter().map(|gateway| gateway.lease).collect::<BTreeSet<_>>().len(), 20);

    // Both add to one lease, and each finds at once what the other has recorded.
    let gateway = &gateways[0];
    for (nth, desk) in (0..10).zip(desks.iter().cycle()) {
        let (id, other) = (ContentId([nth as u8 + 1; 32]), &desks[1 - nth as usize % 2]);
        assert_eq!(other.ask(&Lookup(id)).await, None);
        desk.ask(&gateway.certify(nth.into(), nth)).await.unwrap();
        desk.ask(&gateway.record(nth.into(), id, &[nth])).await.unwrap();
        assert!(other.ask(&Lookup(id)).await.is_some());
    }
    let [a, b] = desks;
    for desk in [a, b, Desk::open(db, NEVER).await] {
        assert_eq!(desk.live().await, gateway.numbers(&Vec::from_iter(0..10)));
    }
}

async fn healers_are_told_of_exactly_the_live_stripes(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    let certify = async |serial, stripes: Range<u32>| {
        join_all(stripes.map(async |nth| a.ask(&gateway.certify(serial, nth)).await.unwrap())).await
    };
    let expect = async |asked: Range<u32>, live: Range<u32>| {
        let describe = Describe(VOLUME, gateway.numbers(&Vec::from_iter(asked)));
        let live: Vec<_> = live.map(|nth| gateway.certify(0, nth).stripe).collect();
        assert_eq!([a.ask(&describe).await, b.ask(&describe).await], [live.clone(), live]);
    };
    certify(0, 0..100).await;
    expect(0..2000, 0..100).await;
    certify(1, 100..200).await;
    a.ask(&gateway.record(1, BLOB, &Vec::from_iter(100..200))).await.unwrap();
    let close = |uploads| Renew { leases: vec![], uploads, next_upload: 2, ..gateway.renew() };
    a.ask(&close(vec![0])).await;
    expect(20..120, 20..120).await;
    expect(0..2000, 0..200).await;
    a.ask(&close(vec![])).await;
    expect(0..2000, 100..200).await;
}
