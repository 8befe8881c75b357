//! A rebuild checks its result against the holds and names, and looks again at what it has missed.

use futures::FutureExt;
use ledger::testing::Scratch;
use protocol::{Axis, CommitNumber, Manifest, Sealed, Shard, StripeSet, Volume, to_node::Identify};
use recovery::{Config, Consent, Status, recover};
use rustix::io::Errno;
use store::{DiskKind, Limits, Sliver, memory::MemoryDisk};
use wire::Network;

use crate::{
    BLOBS, PAGE_SIZE,
    archive::{Archive, SECRET, blob_id, distinct, encoded, made_up, settings, stripe_id},
    assert_has, content, open, rebuild, rebuild_with, remove,
};

ledger::on_both_databases!(a_held_blob_is_missed_whatever_the_memos_say_and_is_never_denied);

/// All the nodes are listed, and their memos are in order.
async fn a_held_blob_is_missed_whatever_the_memos_say_and_is_never_denied(db: &Scratch) {
    let (archive, gone) = (Archive::start().await, stripe_id(1, 7));
    archive.add(0..3, content).await;
    rebuild_with(db, &archive.addresses, Consent::default()).await.unwrap();
    remove(&archive, gone).await;
    archive.put(made_up(gone, distinct(1, 7), 3..4)).await;

    let usual = || Consent { fragments: true, volumes: vec![gone.volume], ..Consent::default() };
    let why = rebuild_with(db, &archive.addresses, usual()).await.unwrap_err();
    assert!(why.contains(&blob_id(1).to_string()) && why.contains("--abandon-blobs"), "{why}");
    assert_has(db, 3).await;

    // The leave is needed only once.
    for blobs in [true, false] {
        let rebuilt = rebuild_with(db, &archive.addresses, Consent { blobs, ..usual() }).await;
        assert_eq!(rebuilt.unwrap().0.abandoned.lost_blobs, 1);
        let ledger = open(db).await;
        assert_eq!(ledger.reader().given_up(9).await.unwrap(), [blob_id(1)]);
        let held = ledger.transact(vec![], |txn| txn.references(blob_id(1)).boxed()).await;
        assert_eq!(held.unwrap().holds, ["(rebuilt)"]);
        // Nor may a node delete what it finds again later, and was in no list.
        let (spared, unseen) = (ledger.cache().view().fleet.spared.clone(), stripe_id(81, 0));
        for id in [gone, unseen] {
            let mut garbage = StripeSet::from([id.number]);
            spared.remove_from(id.volume, &mut garbage);
            assert!(garbage.is_empty() && spared.may_be_needed, "{id} would be deleted");
        }
        ledger.close().await;
    }

    archive.put(made_up(gone, distinct(1, 7), 0..3)).await;
    rebuild_with(db, &archive.addresses, Consent::default()).await.unwrap();
    assert_has(db, 3).await;
    assert_eq!(open(db).await.cache().view().fleet.lost_blobs, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_was_refused_looks_again() {
    let (archive, db, id) = (Archive::start().await, Scratch::sqlite(), stripe_id(1, 7));
    archive.add(0..3, content).await;
    remove(&archive, id).await;
    archive.put(made_up(id, distinct(1, 7), 3..4)).await;
    let why = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap_err();
    assert!(why.contains("--abandon-fragments"), "{why}");

    archive.put(made_up(id, distinct(1, 7), 0..3)).await;
    let consent = Consent { fragments: true, ..Consent::default() };
    let (report, _) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert_eq!((report.resumed, report.abandoned_fragments), (true, 0));
    assert_has(&db, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_can_not_read_does_not_say_that_it_lacks_a_stripe() {
    let disks = [0, 1, 2, 3].map(MemoryDisk::new);
    // So that the slivers' entries are on the disk, as nearly all are in a real node.
    disks.iter().for_each(|disk| disk.state().limits = Limits::tiny(DiskKind::Flash));
    let before = Archive::start_on(|shard| disks[shard].clone()).await;
    before.add(0..BLOBS, distinct).await;
    let disks = disks.map(|disk| disk.copy());
    let archive = Archive::start_on(|shard| disks[shard].clone()).await;
    let (store, slice) = (&archive.stores[0], stripe_id(0, 0).slice(Shard(0)));
    assert_eq!(slice.volume, Volume(0));
    let (stripes, high_water_mark) =
        (store.held(slice, Axis::Primary), store.high_water_mark().unwrap());
    let call = Identify { slice, stripes, name: "node-0".into(), high_water_mark };
    disks[0].state().fails_reads = Some(Errno::IO);
    if let Ok(found) = Network::new(&SECRET.into()).peer(&archive.addresses[0]).call(&call).await {
        assert_eq!(found.len() as u64, call.stripes.len());
    }
}

/// The old ledger's machine has come back, and the nodes have joined it.
#[tokio::test(flavor = "multi_thread")]
async fn it_does_not_finish_if_a_node_has_followed_a_ledger_since_the_scan() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, distinct).await;
    let (ledger, nodes, settings) = (db.url(), archive.addresses.clone(), settings(PAGE_SIZE));
    let config =
        Config { ledger, nodes, settings, consent: Consent { record: true, ..Consent::default() } };
    let join = |status: Status| {
        if status.stage == Status::STAGES {
            archive.set_commit_number(2);
        }
    };
    recover(config, &SECRET.into(), join).await.unwrap_err();

    rebuild(&db, &archive.addresses, usize::MAX).await.unwrap();
    let ledger = open(&db).await;
    assert!(!ledger.cache().lacks(CommitNumber(2)) && ledger.cache().lacks(CommitNumber(3)));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_change_begins_when_the_rebuild_ends() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..2, distinct).await;
    while rebuild(&db, &archive.addresses, 1).await.unwrap_err() < 4 {}
    let (ledger, nodes, settings) = (db.url(), archive.addresses.clone(), settings(PAGE_SIZE));
    let config =
        Config { ledger, nodes, settings, consent: Consent { record: true, ..Consent::default() } };
    let take_a_day = |status: Status| {
        if status.stage == Status::STAGES {
            db.execute("UPDATE head SET clock_ms = clock_ms + 86400000");
        }
    };
    recover(config, &SECRET.into(), take_a_day).await.unwrap();
    let change = open(&db).await.cache().view().fleet.change().cloned().unwrap();
    assert!(change.began.as_secs() >= 86400, "{change:?}");
}

/// Nodes go on listing the slivers that they doubt, so no later run would get further.
#[tokio::test(flavor = "multi_thread")]
async fn a_manifest_that_has_rotted_everywhere_is_given_up_only_with_its_volume() {
    let (archive, db, id) = (Archive::start().await, Scratch::sqlite(), stripe_id(9, 0));
    archive.add(0..1, content).await;
    let mut slivers = made_up(id, 0, 0..4);
    slivers.iter_mut().for_each(|it| it.stripe.manifest_len = 50);
    archive.put(slivers).await;
    let fragments = || Consent { fragments: true, ..Consent::default() };
    let why = rebuild_with(&db, &archive.addresses, fragments()).await.unwrap_err();
    assert!(why.contains(&format!("--abandon-volumes {}", id.volume)), "{why}");
    let consent = Consent { volumes: vec![id.volume], ..fragments() };
    let (report, _) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert_eq!((report.blobs, report.abandoned_fragments), (1, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_that_lacks_nothing_spares_its_fragments_and_nothing_else() {
    let (archive, db, fragment) = (Archive::start().await, Scratch::sqlite(), stripe_id(9, 0));
    archive.add(0..1, content).await;
    archive.put(made_up(fragment, 1, 3..4)).await;
    let consent = Consent { fragments: true, ..Consent::default() };
    let (report, _) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    let spared = open(&db).await.cache().view().fleet.spared.clone();
    let both = StripeSet::from([fragment.number, stripe_id(81, 0).number]);
    assert_eq!(spared.among(fragment.volume, &both), StripeSet::from([fragment.number]));
    assert!(report.abandoned_fragments == 1 && !spared.may_be_needed);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_manifest_that_an_interrupted_run_could_not_read_is_read_again_before_it_is_given_up() {
    let (archive, db, id) = (Archive::start().await, Scratch::sqlite(), stripe_id(0, 0));
    let manifest = Manifest { id: blob_id(0), size: 1_000, earlier: vec![] };
    let slivers = encoded(&Sealed::new(vec![7; 1_000], Some(&manifest)), id);
    let garble = |it: &Sliver| Sliver { bytes: vec![1; it.bytes.len()].into(), ..it.clone() };
    archive.put(slivers.iter().map(garble)).await;
    while rebuild(&db, &archive.addresses, 1).await.unwrap_err() < 2 {}
    remove(&archive, id).await;
    archive.put(slivers).await;
    let consent = Consent { volumes: vec![id.volume], fragments: true, ..Consent::default() };
    let (report, _) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert_eq!((report.resumed, report.blobs), (true, 1));
}
