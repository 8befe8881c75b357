//! Nodes that have retired, or that are left out half way, count for nothing.

use ledger::testing::Scratch;
use protocol::{
    Axis, Epoch, Manifest, Memo, Purpose, Sealed, Shard, Slice, StripeId, Volume, fleet::Fleet,
};
use recovery::Consent;
use store::{Disk, Sliver, Store, memory::MemoryDisk};

use crate::{
    archive::{Archive, blob_id, code, encoded, stripe_id},
    open, rebuild, rebuild_with, secrets,
};

fn having_retired(nodes: &[String]) -> Consent {
    Consent { retired: Some(nodes.into()), ..Consent::default() }
}

fn sealed() -> Sealed {
    let manifest = Manifest { id: blob_id(0), size: 100_000, earlier: vec![] };
    Sealed::new((0..100_000).map(|it| (it % 251) as u8).collect(), Some(&manifest))
}

/// How many of the blob's shards these stores have, in the rebuilt ledger's copy.
async fn shards_on(db: &Scratch, stores: &[Store]) -> usize {
    let blob = open(db).await.reader().blob(blob_id(0)).await.unwrap().unwrap();
    let StripeId { volume, number } = blob.stripes[0].stripe.id;
    let is_held = |&shard: &Shard| {
        let has = |it: &Store| {
            code().axes().iter().all(|&axis| it.holds(Slice { volume, shard }, axis, number))
        };
        stores.iter().any(has)
    };
    (0..code().shards() as u16).map(Shard).filter(is_held).count()
}

/// Shards 0 and 1 have been handed over, but for a discarded copy, which has the lower number.
async fn with_a_discarded_copy(capacity: u64) -> Archive {
    let mut archive = Archive::default();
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
async fn two_directories_of_one_name_are_both_read_and_the_operator_says_which_stays() {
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
    let reversed = Vec::from_iter(archive.addresses.iter().rev().cloned());
    for addresses in [&archive.addresses, &reversed] {
        let why = rebuild_with(&db, addresses, Consent::default()).await.unwrap_err();
        assert!(why.contains("--retired") && why.contains(&archive.addresses[4]), "{why}");
    }
    let why = rebuild_with(&db, &reversed, having_retired(&["node-0".into()])).await.unwrap_err();
    assert!(why.contains("several nodes are called node-0"), "{why}");
    let consent = having_retired(&archive.addresses[4..]);
    let (report, told) = rebuild_with(&db, &reversed, consent).await.unwrap();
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

/// A change to that epoch has finished, as those that have memos note.
fn go_on(stores: &[Store], epoch: u32) {
    for store in stores {
        let (epoch, keys) = (Epoch(epoch), vec![protocol::PublicKey([7; 32])]);
        let mark = protocol::HighWaterMark { epoch, ..store.high_water_mark().unwrap() };
        store.record_high_water_mark(mark).unwrap();
        if store.memo() != Memo::default() {
            let memo = Memo { epoch, finished: epoch, keys, volumes: 16, ..store.memo() };
            store.record_memo(memo).unwrap();
        }
    }
}

/// It has shard 0 too, and no memo.
async fn add_predecessor(archive: &mut Archive) -> Store {
    let store = archive.add_node("gone", MemoryDisk::new(9), 1 << 40).await;
    let slivers = encoded(&sealed(), stripe_id(0, 0)).into_iter().filter(|it| it.shard == Shard(0));
    store.put(slivers.collect(), Purpose::Upload).await.unwrap();
    store.record_high_water_mark(archive.stores[0].high_water_mark().unwrap()).unwrap();
    store
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_memos_the_operator_must_say_which_of_two_holders_had_retired() {
    let (mut archive, db) = (Archive::restart_on(|_| MemoryDisk::new(0)).await, Scratch::sqlite());
    archive.set_commit_number(1);
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    add_predecessor(&mut archive).await;
    go_on(&archive.stores, 2);
    let why = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap_err();
    assert!(why.contains("gone, node-0") && why.contains("--retired"), "{why}");
    let why = rebuild_with(&db, &archive.addresses, having_retired(&["gnoe".into()])).await;
    assert!(why.unwrap_err().contains("no listed node"));
    rebuild_with(&db, &archive.addresses, having_retired(&["gone".into()])).await.unwrap();
    assert_needs_no_retired_node(&db, &archive).await;
}

/// It was switched off before the upgrade, and no change has finished since.
#[tokio::test(flavor = "multi_thread")]
async fn one_with_no_memo_whose_slice_is_in_anothers_gets_none() {
    let (mut archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    add_predecessor(&mut archive).await;
    go_on(&archive.stores, 2);
    let (_, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert!(told.contains("retire --undo gone"), "{told}");
    assert_needs_no_retired_node(&db, &archive).await;
}

/// It has the join secret, and its memo says that it holds a shard.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_that_was_dead_when_it_retired_after_the_backup() {
    let (mut archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    let gone = add_predecessor(&mut archive).await;
    let slices = [(vec!["gone".into()], gone.slices())].into();
    gone.record_memo(Memo { slices, ..Memo::default() }).unwrap();
    go_on(&archive.stores, 2);
    go_on(&archive.stores[..4], 3);
    let fleet = secrets::rebuilt(&db, &archive).await;
    assert!(fleet.members.iter().all(|it| !it.leaving));
    open(&db).await.close().await;
    db.back_up();
    secrets::decide(&db, |fleet| fleet.set_leaving(&["gone".into()], true).unwrap()).await;
    secrets::save(&db, &archive).await;
    for restore in [Scratch::restore, Scratch::lose] {
        restore(&db);
        let fleet = secrets::rebuilt(&db, &archive).await;
        assert!(fleet.has_retired(fleet.find("gone").unwrap()));
    }
}

/// Its identity has rotted, and with it its memo.
#[tokio::test(flavor = "multi_thread")]
async fn one_that_only_may_have_retired_is_not_offered_for_erasing_with_a_slices_only_copy() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    go_on(&archive.stores[1..], 2);
    archive.stores[0].record_memo(Memo::default()).unwrap();
    let (_, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert!(told.contains("retire --undo node-0"), "{told}");
    let first = Fleet::clone(&open(&db).await.cache().view().fleet);
    for fleet in [first, secrets::rebuilt(&db, &archive).await] {
        assert!(fleet.members[0].leaving && !fleet.has_retired(protocol::NodeId(0)));
    }

    // A backup that has its directory shows that the record would have its retirement.
    secrets::decide(&db, |fleet| fleet.members[0].leaving = false).await;
    assert!(!secrets::rebuilt(&db, &archive).await.members[0].leaving);
}

/// Another node has an older stripe of its slice, from before it handed that over.
#[tokio::test(flavor = "multi_thread")]
async fn nor_is_one_whose_identity_has_rotted_with_the_only_copy_of_a_sliver() {
    let (disks, db) = ([0; 4].map(MemoryDisk::new), Scratch::sqlite());
    let before = Archive::start_on(|node| disks[node].clone()).await;
    let (older, newer) = (encoded(&sealed(), stripe_id(0, 0)), encoded(&sealed(), stripe_id(0, 1)));
    before.put(older.iter().chain(&newer).cloned()).await;
    let handed_over = older.into_iter().filter(|it| it.shard == Shard(0)).collect();
    before.stores[1].put(handed_over, Purpose::Upload).await.unwrap();
    go_on(&before.stores, 2);
    let disks = disks.each_ref().map(MemoryDisk::copy);
    for file in ["identity-0", "identity-1"] {
        disks[0].open(file, false).unwrap().write(0, &[&[1; 4096]]).unwrap();
    }
    let archive = Archive::restart_on(|node| disks[node].clone()).await;
    let (_, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert!(told.contains("retire --undo node-0"), "{told}");
    let fleet = open(&db).await.cache().view().fleet.clone();
    let rotted = fleet.find("node-0").unwrap();
    assert!(!fleet.has_retired(rotted), "it is offered for erasing");
    assert!(fleet.assignments(stripe_id(0, 1).volume)[0].previous_holders.contains(&rotted));
}

/// Its retirement is older than the backup, which a rebuild without it has made.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_dead_one_that_the_backup_has_gone_on_without_get_any() {
    let (mut archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    let gone = add_predecessor(&mut archive).await;
    let slices = [(vec!["gone".into()], gone.slices())].into();
    gone.record_memo(Memo { slices, ..Memo::default() }).unwrap();
    go_on(&archive.stores, 2);
    go_on(&archive.stores[..4], 3);
    rebuild_with(&db, &archive.addresses[..4], Consent::default()).await.unwrap();
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_needs_no_retired_node(&db, &archive).await;
}

/// A rebuild has gone on without all but so many of the four nodes, which then have every shard in their memos.
async fn having_gone_on_with(staying: usize, capacity: u64) -> (Archive, Scratch) {
    let (mut archive, db) = (Archive::default(), Scratch::sqlite());
    for node in 0..4 {
        archive.add_node(&format!("node-{node}"), MemoryDisk::new(node as u64), capacity).await;
        archive.remember(node, &[&format!("node-{node}")]);
    }
    archive.set_commit_number(1);
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    go_on(&archive.stores, 2);
    let mut memo = archive.stores[0].memo();
    let theirs = archive.stores[staying..].iter().flat_map(|it| it.memo().slices.into_values());
    memo.slices.values_mut().next().unwrap().extend(theirs.flatten());
    archive.stores[0].record_memo(memo).unwrap();
    go_on(&archive.stores[..staying], 3);
    let consent = Consent { fragments: true, ..Consent::default() };
    rebuild_with(&db, &archive.addresses[..staying], consent).await.unwrap();
    (archive, db)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_is_asked_if_most_nodes_may_have_retired_or_the_others_would_be_full() {
    // A shard has 83 KB.
    for (staying, capacity) in [(1, 1 << 40), (3, 130_000)] {
        let (archive, db) = having_gone_on_with(staying, capacity).await;
        // A list that may only be an answer to another question is not enough.
        for consent in [Consent::default(), having_retired(&[])] {
            let why = rebuild_with(&db, &archive.addresses, consent).await.unwrap_err();
            assert!(why.contains("node-3 had retired") && why.contains("--retired none"), "{why}");
        }
        let consent = Consent { others_stay: true, ..having_retired(&[]) };
        rebuild_with(&db, &archive.addresses, consent).await.unwrap();
        assert!(open(&db).await.cache().view().fleet.members.iter().all(|it| !it.leaving));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_leaving_do_not_count_among_the_others() {
    let (archive, db) = having_gone_on_with(2, 1 << 40).await;
    secrets::decide(&db, |fleet| fleet.members[1].leaving = true).await;
    let why = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap_err();
    assert!(why.contains("node-2, node-3 had retired"), "{why}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_word_that_no_others_had_retired_stands_however_few_they_are() {
    let (archive, db) = having_gone_on_with(1, 1 << 40).await;
    let named = ["node-1".into(), "node-2".into()];
    let consent = Consent { others_stay: true, ..having_retired(&named) };
    let (_, told) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    assert!(fleet.members.iter().map(|it| it.leaving).eq([false, true, true, false]), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn and_ends_the_guess_of_a_run_that_was_interrupted() {
    let (archive, db) = having_gone_on_with(3, 1 << 40).await;
    rebuild(&db, &archive.addresses, 1).await.unwrap_err();
    let consent = Consent { others_stay: true, ..having_retired(&[]) };
    let (report, told) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert!(report.resumed && told.contains("node-3 stays on your word"), "{told}");
    assert!(open(&db).await.cache().view().fleet.members.iter().all(|it| !it.leaving));
}

/// A first run guesses that node-3 has retired, and is killed after each page in turn. A run with a shorter
/// list goes back to the scan, and one with a longer list starts over.
async fn after_a_killed_run(first: &[usize], second: &[usize], others_stay: bool) {
    for pages in 1.. {
        let (archive, db) = having_gone_on_with(3, 1 << 40).await;
        let list =
            |it: &[usize]| Vec::from_iter(it.iter().map(|&it| archive.addresses[it].clone()));
        if rebuild(&db, &list(first), pages).await.is_ok() {
            return assert!(pages > 10);
        }
        let consent = Consent { others_stay, ..having_retired(&[]) };
        let (_, told) = rebuild_with(&db, &list(second), consent).await.unwrap();
        let fleet = open(&db).await.cache().view().fleet.clone();
        let leaving = fleet.members.iter().filter(|it| it.leaving).map(|it| &*it.profile.name);
        let is_listed = second.contains(&3);
        let (leaves, stays) = (is_listed && !others_stay, is_listed && others_stay);
        assert!(leaving.eq(leaves.then_some("node-3")), "{pages}: {told}");
        assert_eq!(told.contains("retire --undo node-3"), leaves, "{pages}: {told}");
        assert_eq!(told.contains("node-3 stays on your word"), stays, "{pages}: {told}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn also_once_the_ledger_has_that_guess_and_whatever_the_list() {
    after_a_killed_run(&[0, 1, 2, 3], &[0, 1, 2, 3], true).await;
    after_a_killed_run(&[0, 1, 2, 3], &[0, 2, 3], true).await;
    after_a_killed_run(&[0, 2, 3], &[0, 1, 2, 3], true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_runs_guess_that_stands_is_named_by_the_next() {
    after_a_killed_run(&[0, 1, 2, 3], &[0, 1, 2, 3], false).await;
    after_a_killed_run(&[0, 2, 3], &[0, 1, 2, 3], false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_retires_no_node_that_the_next_leaves_out() {
    after_a_killed_run(&[0, 1, 2, 3], &[0, 1, 2], false).await;
}

/// The second run saves that the guess has ended long before it replaces the ledger's fleet.
#[tokio::test(flavor = "multi_thread")]
async fn the_operators_word_outlasts_a_second_kill() {
    let (archive, db) = having_gone_on_with(3, 1 << 40).await;
    while rebuild(&db, &archive.addresses, 1).await.unwrap_err() < 4 {}
    let nodes = [0, 2, 3].map(|it| archive.addresses[it].clone());
    let consent = Consent { others_stay: true, ..having_retired(&[]) };
    crate::rebuild_until(&db, &nodes, consent, 1).await.unwrap_err();
    rebuild(&db, &nodes, usize::MAX).await.unwrap();
    assert!(open(&db).await.cache().view().fleet.members.iter().all(|it| !it.leaving));
}

/// It was given slices again, and the ledger went back before its memo was written anew.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_a_later_epoch_overrules_a_memo_that_has_missed_an_undoing() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
    go_on(&archive.stores, 2);
    secrets::rebuilt(&db, &archive).await;
    let memo = Memo { has_retired: true, ..archive.stores[0].memo() };
    archive.stores[0].record_memo(memo).unwrap();
    assert!(!secrets::rebuilt(&db, &archive).await.members[0].leaving);
    // But not the operator.
    rebuild_with(&db, &archive.addresses, having_retired(&["node-0".into()])).await.unwrap();
    assert!(open(&db).await.cache().view().fleet.members[0].leaving);
}

/// The ledger was lost, or went back, just after `retire --undo` was confirmed.
#[tokio::test(flavor = "multi_thread")]
async fn the_record_of_edits_overrules_a_memo_that_has_missed_an_undoing_but_no_later_one() {
    for (has_backup, is_memo_later) in [(true, false), (false, false), (true, true)] {
        let (archive, db) = (Archive::start().await, Scratch::sqlite());
        archive.put(encoded(&sealed(), stripe_id(0, 0))).await;
        let epoch = secrets::rebuilt(&db, &archive).await.epoch;
        db.back_up();
        let commit_number = async || open(&db).await.cache().commit_number();
        secrets::decide(&db, |it| it.set_leaving(&["node-0".into()], true).unwrap()).await;
        let retired_in = commit_number().await;
        secrets::decide(&db, |it| it.set_leaving(&["node-0".into()], false).unwrap()).await;
        let commit_number = if is_memo_later { commit_number().await.next() } else { retired_in };
        let memo = Memo { has_retired: true, epoch, commit_number, ..archive.stores[0].memo() };
        archive.stores[0].record_memo(memo).unwrap();
        secrets::save(&db, &archive).await;
        db.restore();
        let db = if has_backup { db } else { Scratch::sqlite() };
        // A run that resumes doesn't collect the record again.
        rebuild(&db, &archive.addresses, 1).await.unwrap_err();
        let leaves = secrets::rebuilt(&db, &archive).await.members[0].leaving;
        assert_eq!(leaves, is_memo_later, "with a backup: {has_backup}");
    }
}
