//! Nodes that have retired, or that are left out half way, count for nothing.

use ledger::testing::Scratch;
use protocol::{Axis, Epoch, Manifest, Memo, Purpose, Sealed, Shard, Slice, StripeId, Volume};
use recovery::Consent;
use store::{Sliver, Store, memory::MemoryDisk};

use crate::{
    archive::{Archive, blob_id, code, encoded, stripe_id},
    open, rebuild, rebuild_with,
};

fn sealed() -> Sealed {
    let manifest = Manifest { id: blob_id(0), size: 100_000, earlier: vec![] };
    Sealed::new((0..100_000).map(|it| (it % 251) as u8).collect(), Some(&manifest))
}

/// How many of the blob's shards these stores have, in the rebuilt ledger's copy.
async fn shards_on(db: &Scratch, stores: &[Store]) -> usize {
    let blob = open(db).await.reader().blob(blob_id(0)).await.unwrap().unwrap();
    let StripeId { volume, number } = blob.stripes[0].stripe.id;
    let is_held = |&shard: &Shard| {
        let has =
            |it: &Store| Axis::BOTH.map(|axis| it.holds(Slice { volume, shard }, axis, number));
        stores.iter().any(|it| has(it) == [true; 2])
    };
    (0..code().shards() as u16).map(Shard).filter(is_held).count()
}

/// Shards 0 and 1 have been handed over, but for a discarded copy, which has the lower number.
async fn with_a_discarded_copy(capacity: u64) -> Archive {
    let mut archive = Archive { stores: vec![], addresses: vec![] };
    for node in 0..4 {
        archive.add_node(&format!("node-{node}"), MemoryDisk::new(0), capacity).await;
        archive.remember(node, &[&format!("node-{node}")]);
    }
    let (discarded, kept) =
        (encoded(&sealed(), stripe_id(0, 0)), encoded(&sealed(), stripe_id(0, 1)));
    archive.put(kept.clone()).await;
    archive.put(discarded.iter().filter(|it| it.shard >= Shard(2)).cloned()).await;
    for shard in [Shard(0), Shard(1)] {
        let store = archive.add_node(&format!("gone-{shard}"), MemoryDisk::new(0), capacity).await;
        let its = |it: &&Sliver| it.shard == shard;
        let slivers = discarded.iter().chain(&kept).filter(its).cloned().collect();
        store.put(slivers, Purpose::Upload).await.unwrap();
        let slices = [(vec![], vec![Slice { volume: Volume(0), shard }])].into();
        store.record_memo(Memo { slices, has_retired: true, ..Memo::default() }).unwrap();
    }
    archive.set_commit_number(1);
    archive
}

async fn assert_needs_no_retired_node(db: &Scratch, archive: &Archive) {
    assert_eq!(shards_on(db, &archive.stores[..4]).await, 4);
    let fleet = open(db).await.cache().view().fleet.clone();
    for (member, share) in fleet.members.iter().zip(fleet.shares()) {
        assert!(share.most_shards == 0 || member.profile.name.starts_with("node"), "{member:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_blob_and_no_slice_is_left_with_a_retired_node() {
    let (archive, db) = (with_a_discarded_copy(1 << 40).await, Scratch::sqlite());
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_needs_no_retired_node(&db, &archive).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_in_a_fleet_that_is_too_full_for_any_plan() {
    let (archive, db) = (with_a_discarded_copy(1000).await, Scratch::sqlite());
    let (_, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_needs_no_retired_node(&db, &archive).await;
    assert!(told.contains("No plan fits"), "{told}");
    let change = open(&db).await.cache().view().fleet.change().cloned().unwrap();
    assert!((change.due - change.began).as_secs() >= 1, "{change:?}");
}

/// The stripe had just a quorum, with the node that is then left out.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_resumes_counts_nothing_for_a_node_that_has_gone() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    let slivers = encoded(&sealed(), stripe_id(0, 0));
    archive.put(slivers.into_iter().filter(|it| it.shard != Shard(3))).await;
    while rebuild(&db, &archive.addresses, 1).await.unwrap_err() < 5 {}
    assert!(rebuild(&db, &archive.addresses[1..], usize::MAX).await.unwrap().resumed);
    assert!(shards_on(&db, &archive.stores[1..]).await >= 3);
}

/// An earlier rebuild had left it out, so another node has two shards.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_only_been_replaced_gets_slices_again() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    let mut memo = archive.stores[1].memo();
    let of_node_0 = archive.stores[0].memo().slices.into_values().flatten();
    memo.slices.values_mut().next().unwrap().extend(of_node_0);
    archive.stores[1].record_memo(Memo { epoch: Epoch(2), ..memo }).unwrap();
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    assert!(fleet.shares().iter().all(|it| it.held == fleet.committee.len()), "{fleet:?}");
}

/// Three disks were away, and the empty mount points have taken an upload under their names.
#[tokio::test(flavor = "multi_thread")]
async fn two_directories_of_one_name_are_both_read_and_the_first_stays() {
    let (mut archive, db) = (Archive::start().await, Scratch::sqlite());
    for node in 0..3 {
        let disk = MemoryDisk::new(9 + node);
        archive.add_node(&format!("node-{node}"), disk, 1 << 40).await;
    }
    archive.set_commit_number(1);
    for (blob, stores) in [(0, [0, 1, 2, 3]), (1, [4, 5, 6, 3])] {
        let manifest = Manifest { id: blob_id(blob), size: 100_000, earlier: vec![] };
        let sealed = Sealed::new(vec![blob as u8; 100_000], Some(&manifest));
        for sliver in encoded(&sealed, stripe_id(blob, 0)) {
            let store = &archive.stores[stores[sliver.shard.index()]];
            store.put(vec![sliver], Purpose::Upload).await.unwrap();
        }
    }
    let (report, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_eq!((report.nodes, report.blobs, report.abandoned.weak_stripes), (4, 2, 0));
    assert!(told.contains(&archive.addresses[4]), "{told}");
    let fleet = open(&db).await.cache().view().fleet.clone();
    assert!(fleet.members.iter().map(|it| &it.profile.address).eq(&archive.addresses[..4]));
    let new = stripe_id(1, 0);
    for shard in (0..4).map(Shard) {
        let holder = fleet.assignments(new.volume)[shard.index()].holder;
        assert!(archive.stores[holder.index()].holds(new.slice(shard), Axis::Primary, new.number));
    }
}

/// One still has its released copies, and the other has deleted them.
#[tokio::test(flavor = "multi_thread")]
async fn nor_with_one_that_retired_before_memos_said_so() {
    let (mut archive, db) = (with_a_discarded_copy(1 << 40).await, Scratch::sqlite());
    archive.add_node("gone-2", MemoryDisk::new(0), 1 << 40).await;
    archive.set_commit_number(1);
    for store in &archive.stores[4..] {
        let (epoch, keys) = (Epoch(1), vec![protocol::PublicKey([7; 32])]);
        store.record_memo(Memo { epoch, keys, has_retired: false, ..store.memo() }).unwrap();
    }
    let (_, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_needs_no_retired_node(&db, &archive).await;
    assert!(told.contains("retire --undo gone-2"), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_with_one_that_retired_before_there_were_memos() {
    let (mut archive, db) = (Archive::restart_on(|_| MemoryDisk::new(0)).await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    archive.add_node("gone", MemoryDisk::new(0), 1 << 40).await;
    archive.set_commit_number(1);
    for store in &archive.stores {
        let mark = protocol::HighWaterMark { epoch: Epoch(2), ..store.high_water_mark().unwrap() };
        store.record_high_water_mark(mark).unwrap();
    }
    let (_, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert!(told.contains("Erase none"), "{told}");
    assert_needs_no_retired_node(&db, &archive).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn but_not_one_that_has_retired_and_left_its_name_to_another() {
    let (mut archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    let retired = archive.add_node("node-0", MemoryDisk::new(9), 1 << 40).await;
    retired.record_memo(Memo { has_retired: true, ..Memo::default() }).unwrap();
    archive.set_commit_number(1);
    let addresses = Vec::from_iter(archive.addresses.iter().rev().cloned());
    rebuild_with(&db, &addresses, Consent::default()).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    assert!(fleet.members.iter().map(|it| &it.profile.address).eq(&archive.addresses[..4]));
}
