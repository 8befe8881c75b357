//! Rebuilds that lack nodes, and what they give up.

use ledger::testing::Scratch;
use protocol::{
    Axis, CommitNumber, DiskId, Epoch, HighWaterMark, LastRebuild, Memo, NodeId, PublicKey, Sealed,
    Shard, Slice, StripeId, Successors, Volume, fleet::Profile,
};
use recovery::{Consent, Status};
use store::Store;
use testkit::known_bug::expect_failure;

use crate::{
    archive::{Archive, SECRET, blob_id, distinct, encoded, made_up, settings, stripe_id},
    assert_has, content, open, rebuild, rebuild_with, remove,
};

fn fragments() -> Consent {
    Consent { fragments: true, ..Consent::default() }
}

/// For tests of the list alone, whose archives have lost blobs.
fn blobs_too() -> Consent {
    Consent { blobs: true, ..fragments() }
}

/// With a ledger that has its blobs.
async fn backed_up() -> (Archive, Scratch) {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..2, content).await;
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    (archive, db)
}

#[tokio::test(flavor = "multi_thread")]
async fn it_changes_nothing_without_more_than_f_shards_unless_their_volumes_are_given_up() {
    let (archive, db) = backed_up().await;
    let why = rebuild_with(&db, &archive.addresses[2..], fragments()).await.unwrap_err();
    assert!(why.contains("node-0, node-1") && why.contains("--abandon-volumes 0,1,2,3 "), "{why}");
    assert_has(&db, 2).await;

    let giving_up = |count| Consent { volumes: (0..count).map(Volume).collect(), ..blobs_too() };
    let why = rebuild_with(&db, &archive.addresses[2..], giving_up(3)).await.unwrap_err();
    assert!(why.contains("--abandon-volumes 3 "), "{why}");
    let (_, told) = rebuild_with(&db, &archive.addresses[2..], giving_up(4)).await.unwrap();
    assert!(told.contains("without 2 of the 4 shards of volume 3"), "{told}");
    assert!(open(&db).await.cache().view().fleet.spared.may_be_needed);
}

/// Every slice has a copy on some listed node, so only the memos show that the list is short.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_released_or_half_handed_over_does_not_stand_for_its_shard() {
    let (archive, db) = backed_up().await;
    archive.remember(0, &[]);
    rebuild_with(&db, &archive.addresses, fragments()).await.unwrap();
    archive.remember(1, &["node-1", "leaver"]);
    let why = rebuild_with(&db, &archive.addresses, fragments()).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards") && why.contains("leaver"), "{why}");
}

/// Gateways heard of a switch, and no node did. The previous holders of two shards aren't listed.
#[tokio::test(flavor = "multi_thread")]
async fn a_successor_that_has_uploads_and_never_heard_of_its_slice_does_not_stand_for_it() {
    let archive = Archive::start().await;
    archive.add(0..1, content).await;
    let rebuild_with_memos_of = async |epoch| {
        for store in &archive.stores[..2] {
            store.record_memo(Memo { epoch, ..Memo::default() }).unwrap();
        }
        rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await
    };
    for store in &archive.stores[2..] {
        store.record_memo(Memo { epoch: Epoch(2), ..store.memo() }).unwrap();
    }
    let why = rebuild_with_memos_of(Epoch(2)).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
    // The volume may be newer than these memos, and then they are its first holders.
    rebuild_with_memos_of(Epoch(1)).await.unwrap();
}

/// They had only just joined, or come back with empty disks.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_that_has_no_memo_yet() {
    let archive = half_without_memos(Epoch(2)).await;
    let why = rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_committee_stands_for_its_shards_before_it_has_its_memos() {
    let archive = half_without_memos(Epoch(1)).await;
    rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await.unwrap();
}

/// They came back with empty disks, and have taken one upload.
#[tokio::test(flavor = "multi_thread")]
async fn but_not_if_they_have_only_the_last_stripes() {
    let archive = half_without_memos(Epoch(1)).await;
    for store in &archive.stores[..2] {
        for slice in store.slices() {
            let all_but_one = store.held(slice, Axis::Primary).into_iter().skip(1).collect();
            store.remove(slice, all_but_one).await.unwrap();
        }
    }
    let why = rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

async fn rebuild_without_backup(addresses: &[String]) -> Result<(), String> {
    rebuild_with(&Scratch::sqlite(), addresses, fragments()).await.map(drop)
}

/// The node gets its first memo from the rebuilt ledger.
fn follow_the_rebuild(store: &Store) {
    let LastRebuild { commit_number, epoch, id: rebuild_id, .. } = store.last_rebuild().unwrap();
    let memo = Memo { epoch, commit_number, finished: Epoch(0), rebuild_id, ..store.memo() };
    store.record_memo(memo).unwrap();
}

/// As on a copy of the disk from before the last rebuild.
fn forget_the_rebuild(store: &Store) {
    let earlier =
        LastRebuild { commit_number: CommitNumber(1), epoch: Epoch(1), disks: None, id: None };
    store.record_rebuild(earlier).unwrap();
}

/// Two nodes have had no memo from either ledger.
async fn rebuilt_before_the_first_memos() -> Archive {
    let (archive, db) = (half_without_memos(Epoch(1)).await, Scratch::sqlite());
    rebuild_with(&db, &archive.addresses, fragments()).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    let memo = Memo::new(&fleet, CommitNumber(0), NodeId(0), &Default::default());
    let LastRebuild { epoch, id, .. } = archive.stores[0].last_rebuild().unwrap();
    assert_eq!((epoch, id), (memo.epoch, memo.rebuild_id));
    archive.stores[2..].iter().for_each(follow_the_rebuild);
    archive
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_rebuild_with_every_node_is_not_refused_before_their_first_memos() {
    rebuild_without_backup(&rebuilt_before_the_first_memos().await.addresses).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn but_it_is_without_every_disk_as_the_first_had_left_it() {
    let archive = rebuilt_before_the_first_memos().await;
    let why = rebuild_without_backup(&archive.addresses[2..]).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
    archive.stores[..2].iter().for_each(forget_the_rebuild);
    let why = rebuild_without_backup(&archive.addresses).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

/// Two nodes had missed a change. The first rebuild has given them shards, as only the others have heard.
async fn just_rebuilt() -> Archive {
    let (mut archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    for store in &archive.stores {
        store.record_memo(Memo { epoch: Epoch(2), finished: Epoch(2), ..store.memo() }).unwrap();
    }
    for name in ["late-0", "late-1"] {
        let store = archive.add_node(name, store::memory::MemoryDisk::new(0), 1 << 40).await;
        store.record_memo(Memo { epoch: Epoch(1), ..Memo::default() }).unwrap();
    }
    archive.set_commit_number(2);
    rebuild_with(&db, &archive.addresses, fragments()).await.unwrap();
    for (nth, store) in archive.stores[..2].iter().enumerate() {
        archive.remember(nth, &[&format!("late-{nth}"), &format!("node-{nth}")]);
        follow_the_rebuild(store);
    }
    archive
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_with_every_node_is_not_refused_seconds_after_another() {
    rebuild_without_backup(&just_rebuilt().await.addresses).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_speaks_for_no_earlier_copy_of_a_disk_nor_once_its_change_has_finished() {
    let (old_copies, finished) = (just_rebuilt().await, just_rebuilt().await);
    old_copies.stores[4..].iter().for_each(forget_the_rebuild);
    finished.stores[..4].iter().for_each(follow_the_rebuild);
    let memo = finished.stores[0].memo();
    finished.stores[0].record_memo(Memo { finished: memo.epoch, ..memo }).unwrap();
    for archive in [old_copies, finished] {
        let why = rebuild_without_backup(&archive.addresses).await.unwrap_err();
        assert!(why.contains("late-0 (listed, but out of date"), "{why}");
    }
}

/// The real ledger went on. Two million commits later its numbers have passed the unused one's.
#[tokio::test(flavor = "multi_thread")]
async fn a_rehearsed_rebuild_speaks_for_no_disk_that_has_missed_a_change_since() {
    let (archive, _) = backed_up().await;
    let commit_number = CommitNumber(archive.stores[0].last_rebuild().unwrap().commit_number.0 + 1);
    for store in &archive.stores[2..] {
        let (epoch, finished) = (Epoch(3), Epoch(3));
        store.record_memo(Memo { epoch, finished, commit_number, ..store.memo() }).unwrap();
    }
    let why = rebuild_without_backup(&archive.addresses).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

/// The real ledger has switched to the epoch that the unused one began with.
#[tokio::test(flavor = "multi_thread")]
async fn a_rehearsed_rebuild_speaks_for_no_old_disk_once_the_real_ledger_has_its_epoch() {
    let (archive, _) = backed_up().await;
    let LastRebuild { commit_number, epoch, .. } = archive.stores[0].last_rebuild().unwrap();
    let rebuild_in = async |epoch: Epoch| {
        let finished = Epoch(epoch.0 - 1);
        let commit_number = CommitNumber(commit_number.0 + u64::from(epoch.0));
        for store in &archive.stores[2..] {
            store.record_memo(Memo { epoch, finished, commit_number, ..store.memo() }).unwrap();
        }
        rebuild_without_backup(&archive.addresses).await
    };
    for epoch in [Epoch(epoch.0 - 1), epoch] {
        let why = rebuild_in(epoch).await.unwrap_err();
        assert!(why.contains("lack 2 of the 4 shards"), "{why}");
    }
}

/// The real one left a node out. A rehearsal with it began with the same epoch and commit number.
#[tokio::test(flavor = "multi_thread")]
async fn nor_for_a_real_rebuild_that_has_scanned_other_disks() {
    let mut archive = half_without_memos(Epoch(1)).await;
    archive.add_node("spare", store::memory::MemoryDisk::new(0), 1 << 40).await;
    archive.set_commit_number(2);
    rebuild_without_backup(&archive.addresses[..4]).await.unwrap();
    let real = archive.stores[0].last_rebuild().unwrap();
    rebuild_without_backup(&archive.addresses).await.unwrap();
    let LastRebuild { commit_number, epoch, .. } = archive.stores[0].last_rebuild().unwrap();
    assert_eq!((commit_number, epoch), (real.commit_number, real.epoch));
    for store in &archive.stores[2..4] {
        let memo = Memo { epoch, commit_number, rebuild_id: real.id, ..store.memo() };
        store.record_memo(memo).unwrap();
    }
    let why = rebuild_without_backup(&archive.addresses).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

/// The copies were made after the rebuild, and lack what has been uploaded since.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_rebuild_for_disks_that_its_ledger_has_found_to_be_old() {
    let (archive, _) = backed_up().await;
    archive.stores.iter().for_each(follow_the_rebuild);
    (0..2).for_each(|nth| archive.remember(nth, &[]));
    let why = rebuild_without_backup(&archive.addresses).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

async fn half_without_memos(epoch: Epoch) -> Archive {
    let archive = Archive::start().await;
    archive.add(0..1, content).await;
    for store in &archive.stores[2..] {
        store.record_memo(Memo { epoch, ..store.memo() }).unwrap();
    }
    archive.stores[..2].iter().for_each(|it| it.record_memo(Memo::default()).unwrap());
    archive
}

/// The first that no memo mentions.
const NEW: Volume = Volume(16);

/// With memos from just before the switch that makes that volume.
async fn before_a_switch() -> Archive {
    let archive = Archive::start().await;
    archive.add(0..1, content).await;
    for store in &archive.stores {
        store.record_memo(Memo { epoch: Epoch(1), volumes: 16, ..store.memo() }).unwrap();
    }
    archive
}

/// A gateway's word is all that the nodes have of the switch, and it names one unlisted node.
#[tokio::test(flavor = "multi_thread")]
async fn the_first_holders_of_a_new_volume_are_not_missing_before_they_have_heard_of_it() {
    let archive = before_a_switch().await;
    let slice = |it| vec![Slice { volume: NEW, shard: Shard(it) }];
    let rebuild = async |epoch, disks: [DiskId; 4]| {
        let successors = Successors {
            epoch,
            slices: (0..4).map(|it| (format!("node-{}", it + 1), slice(it))).collect(),
            sole_holders: disks.into_iter().zip((0..).map(slice)).collect(),
            volumes: 17,
            ..Successors::default()
        };
        archive.stores[2].record_successors(&successors).unwrap();
        rebuild_without_backup(&archive.addresses).await
    };
    let [a, b, c] = [1, 2, 3].map(|it| archive.stores[it].disk_id());
    // One more has been wiped since.
    let why = rebuild(Epoch(2), [a.next(), b, c, c.next()]).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards of volume 16"), "{why}");
    rebuild(Epoch(3), [a, b, c, c.next()]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_volume_that_has_only_an_upload_that_was_cut_short_lacks_nothing() {
    let archive = before_a_switch().await;
    archive.put(made_up(StripeId { volume: NEW, ..stripe_id(0, 0) }, 0, 0..1)).await;
    rebuild_without_backup(&archive.addresses).await.unwrap();

    // A full disk knows this much of an upload that was confirmed.
    let count = Successors { volumes: 17, ..Successors::default() };
    archive.stores[2].record_successors(&count).unwrap();
    let why = rebuild_without_backup(&archive.addresses).await.unwrap_err();
    assert!(why.contains("lack 3 of the 4 shards of volume 16"), "{why}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_once_its_change_has_been_superseded() {
    let archive = before_a_switch().await;
    archive.put(made_up(StripeId { volume: NEW, ..stripe_id(0, 0) }, 0, 0..1)).await;
    let mark = HighWaterMark { epoch: Epoch(3), ..archive.stores[0].high_water_mark().unwrap() };
    archive.stores[0].record_high_water_mark(mark).unwrap();
    let outcome = rebuild_without_backup(&archive.addresses).await;
    expect_failure("recovery-2d", "lack 3 of the 4 shards of volume 16", || outcome.unwrap());
}

/// Three shards of the first volume have moved to nodes that aren't listed.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_volume_does_not_pass_for_unused_without_the_mark_replicas() {
    let archive = before_a_switch().await;
    archive.put(made_up(StripeId { volume: NEW, ..stripe_id(0, 0) }, 0, 0..1)).await;
    let mut memo = Memo { epoch: Epoch(2), volumes: 17, ..archive.stores[0].memo() };
    let moved = (1..4).map(|it| Slice { volume: Volume(0), shard: Shard(it) });
    memo.slices.insert(vec!["newcomer".into()], moved.collect());
    archive.stores[0].record_memo(memo).unwrap();
    let consent = Consent { volumes: [Volume(0)].into(), ..fragments() };
    let why = rebuild_with(&Scratch::sqlite(), &archive.addresses, consent).await.unwrap_err();
    assert!(why.contains("of the 4 shards of volume 16"), "{why}");
}

/// Its ledger may be lost too, when only some of the nodes have heard from it.
#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_takes_no_empty_slice_out_of_a_memo() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(3..4, content).await;
    // Enough to put the turns of the nodes that get the other slices out of step.
    archive.put(made_up(stripe_id(0, 0), 0, 0..1)).await;
    rebuild_with(&db, &archive.addresses, fragments()).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    for volume in fleet.volumes() {
        for (shard, assignment) in fleet.assignments(volume).iter().enumerate() {
            let node = fleet.find(&format!("node-{shard}")).unwrap();
            assert!(assignment.nodes().any(|it| it == node), "shard {shard} of volume {volume}");
        }
    }
}

/// The fleet was once larger, so no plan would add that volume again.
#[tokio::test(flavor = "multi_thread")]
async fn nor_a_last_volume_that_is_empty() {
    let (archive, db, volume) = (Archive::start().await, Scratch::sqlite(), Volume(20));
    archive.add(0..1, content).await;
    for (shard, store) in (0..).map(Shard).zip(&archive.stores) {
        let mut memo = store.memo();
        memo.slices.values_mut().for_each(|it| it.extend([Slice { volume, shard }]));
        store.record_memo(memo).unwrap();
    }
    rebuild_with(&db, &archive.addresses, fragments()).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    assert_eq!(fleet.volumes().last(), Some(volume));
    for (shard, assignment) in fleet.assignments(volume).iter().enumerate() {
        let node = fleet.find(&format!("node-{shard}")).unwrap();
        assert!(assignment.nodes().any(|it| it == node), "shard {shard}");
    }
}

/// Two nodes were switched off, and are on the list with the memos that they had then.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_have_missed_a_whole_change_do_not_stand_for_their_shards() {
    let archive = Archive::start().await;
    archive.add(0..1, content).await;
    let rebuild_after = async |finished| {
        for store in &archive.stores[2..] {
            store.record_memo(Memo { epoch: Epoch(2), finished, ..store.memo() }).unwrap();
        }
        rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await
    };
    rebuild_after(Epoch(1)).await.unwrap();
    let why = rebuild_after(Epoch(2)).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

/// They have been given marks since, by a restored ledger or an earlier rebuild. There is no backup.
#[tokio::test(flavor = "multi_thread")]
async fn nor_do_they_for_having_a_mark_of_that_epoch() {
    marks_do_not_vouch_for_memos_of(Epoch(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_with_a_memo_from_before_the_first_committee() {
    marks_do_not_vouch_for_memos_of(Epoch(0)).await;
}

async fn marks_do_not_vouch_for_memos_of(old: Epoch) {
    let (archive, epoch) = (Archive::start().await, Epoch(2));
    archive.add(0..1, content).await;
    for store in &archive.stores {
        let mark = HighWaterMark { epoch, ..store.high_water_mark().unwrap() };
        store.record_high_water_mark(mark).unwrap();
        store.record_memo(Memo { epoch: old, ..store.memo() }).unwrap();
    }
    let rebuild_once_heard_by = async |stores: &[Store]| {
        for store in stores {
            store.record_memo(Memo { epoch, finished: epoch, ..store.memo() }).unwrap();
        }
        rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await
    };
    let why = rebuild_once_heard_by(&archive.stores[2..]).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
    rebuild_once_heard_by(&archive.stores[1..]).await.unwrap();
}

/// Node 0 was off at the switch. Its memo names itself, and only a gateway's word to another node
/// names its successor, which is as new as node 1's.
#[tokio::test(flavor = "multi_thread")]
async fn in_a_list_that_is_short_a_node_that_missed_the_switch_does_not_stand_for_its_shards() {
    let archive = Archive::start().await;
    archive.add(0..1, content).await;
    archive.remember(1, &["successor", "node-1"]);
    let hear_of_the_switch = |node: usize| {
        let store = &archive.stores[node];
        store.record_memo(Memo { epoch: Epoch(2), ..store.memo() }).unwrap();
    };
    let rebuild = async || rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await;
    (1..4).for_each(hear_of_the_switch);
    // Nothing has been confirmed since, so no successor has anything that node 0 lacks.
    rebuild().await.unwrap();

    let slices_of = |shard| [0, 1].map(|it| Slice { volume: Volume(it), shard: Shard(shard) });
    let slices =
        [("unheard-of".into(), slices_of(0).into()), ("node-3".into(), slices_of(2).into())];
    let successors = Successors { epoch: Epoch(2), slices: slices.into(), ..Successors::default() };
    archive.stores[2].record_successors(&successors).unwrap();
    let why = rebuild().await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards") && why.contains("unheard-of"), "{why}");

    // Its own word is newer, and says that it has its slices back.
    hear_of_the_switch(0);
    rebuild().await.unwrap();
}

/// A ledger went back to before the second change had finished, and superseded it.
#[tokio::test(flavor = "multi_thread")]
async fn leavers_are_not_missed_once_a_memo_says_that_their_change_has_finished() {
    let archive = Archive::start().await;
    archive.add(0..1, content).await;
    for store in &archive.stores {
        store.record_memo(Memo { epoch: Epoch(2), finished: Epoch(2), ..store.memo() }).unwrap();
    }
    let rebuild = async |epoch, replaced_in| {
        let slices = (0..2).map(|it| Slice { volume: Volume(0), shard: Shard(it) });
        let slices = [("leaver".into(), slices.collect())].into();
        let replaced_in = [("leaver".into(), replaced_in)].into();
        archive.stores[2]
            .record_successors(&Successors { epoch, slices, replaced_in, ..Successors::default() })
            .unwrap();
        rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await
    };
    let why = rebuild(Epoch(4), Epoch(3)).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards") && why.contains("leaver"), "{why}");
    rebuild(Epoch(5), Epoch(2)).await.unwrap();
}

/// Nodes 0 and 1 were replaced while they were off. A mark is all that they have had since.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_whose_successor_only_the_backup_names() {
    let (archive, db) = backed_up().await;
    let replace = |txn: &mut ledger::Txn| {
        let fleet = txn.fleet_mut();
        for shard in 0..2 {
            let name = format!("successor-{shard}");
            let (address, domain) = ("nowhere:1".into(), name.clone());
            let (holder, _) = fleet.join(Profile { name, address, domain, capacity: 1 << 40 });
            for assignment in fleet.committee.iter_mut().map(|it| &mut it[shard]) {
                (assignment.holder, assignment.since) = (holder, fleet.epoch);
            }
        }
        Ok(fleet.epoch)
    };
    let epoch = open(&db).await.decide(replace).await.unwrap();
    for store in &archive.stores {
        let mark = HighWaterMark { epoch, ..store.high_water_mark().unwrap() };
        store.record_high_water_mark(mark).unwrap();
    }
    for store in &archive.stores[2..] {
        store.record_memo(Memo { epoch, ..store.memo() }).unwrap();
    }
    let rebuild = async || rebuild_with(&db, &archive.addresses, fragments()).await;
    let why = rebuild().await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards") && why.contains("successor-0"), "{why}");

    // Its own word is newer, and says that it has its slices back.
    let store = &archive.stores[0];
    store.record_memo(Memo { epoch: Epoch(epoch.0 + 1), ..store.memo() }).unwrap();
    rebuild().await.unwrap();
}

/// They were stopped just after the switch, and the volume has only an upload that failed.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_never_heard_of_their_slices_are_not_missing() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    let epoch = open(&db).await.cache().view().fleet.epoch;
    for (shard, store) in (0..).map(Shard).zip(&archive.stores) {
        store.record_memo(Memo { epoch, ..Memo::default() }).unwrap();
        for slice in store.slices().into_iter().filter(|_| shard > Shard(0)) {
            store.remove(slice, store.held(slice, Axis::Primary)).await.unwrap();
        }
    }
    rebuild_with(&db, &archive.addresses, blobs_too()).await.unwrap();
}

/// Their empty mount points had joined the restored ledger before it was found out.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_does_not_answer_for_nodes_that_have_only_a_mark() {
    let (archive, db) = backed_up().await;
    let epoch = open(&db).await.cache().view().fleet.epoch;
    archive.stores[0].record_memo(Memo { epoch, ..archive.stores[0].memo() }).unwrap();
    for store in &archive.stores[1..] {
        store.record_memo(Memo::default()).unwrap();
        for slice in store.slices() {
            store.remove(slice, store.held(slice, Axis::Primary)).await.unwrap();
        }
    }
    let why = rebuild_with(&db, &archive.addresses, fragments()).await.unwrap_err();
    assert!(why.contains("lack 3 of the 4") && why.contains("node-1 (listed, but empty)"), "{why}");
    assert_has(&db, 2).await;
}

/// By then the backup's committee, on which it went ahead, has been replaced.
#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_has_passed_is_not_refused_when_the_rebuild_resumes() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    let epoch = open(&db).await.cache().view().fleet.epoch;
    for store in &archive.stores {
        store.record_memo(Memo { epoch, ..Memo::default() }).unwrap();
    }
    // All that volume 2 has is an upload that failed.
    archive.put(made_up(stripe_id(1, 0), 0, 0..2)).await;
    while rebuild(&db, &archive.addresses, 1).await.unwrap_err() < 4 {}
    assert!(rebuild_with(&db, &archive.addresses, fragments()).await.unwrap().0.resumed);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_is_it_without_a_node_that_has_died_meanwhile_unless_that_is_beyond_f() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..2, content).await;
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    let epoch = open(&db).await.cache().view().fleet.epoch;
    for (shard, store) in (0..).map(Shard).zip(&archive.stores) {
        store.record_memo(Memo { epoch, ..Memo::default() }).unwrap();
        // Only the backup says that nobody else has more of volume 2 than these fragments.
        let slice = Slice { volume: Volume(2), shard };
        if shard > Shard(0) {
            store.remove(slice, store.held(slice, Axis::Primary)).await.unwrap();
        }
    }
    let stop_once_taken_over = |status: Status| assert!(status.stage < 4, "killed");
    let config = recovery::Config {
        ledger: db.url(),
        nodes: archive.addresses.clone(),
        settings: settings(Default::default()),
        consent: Consent { record: true, ..blobs_too() },
    };
    let first =
        async move { recovery::recover(config, &SECRET.into(), stop_once_taken_over).await };
    assert!(tokio::spawn(first).await.unwrap_err().is_panic());

    let why = rebuild_with(&db, &archive.addresses[..2], blobs_too()).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
    assert!(rebuild_with(&db, &archive.addresses[..3], blobs_too()).await.unwrap().0.resumed);
}

#[tokio::test(flavor = "multi_thread")]
async fn it_names_what_it_gives_up() {
    let (archive, db) = backed_up().await;
    archive.add(2..3, distinct).await;
    let (of_old, of_new) = (stripe_id(1, 39), stripe_id(2, 7));
    remove(&archive, of_old).await;
    remove(&archive, of_new).await;
    archive.put(encoded(&Sealed::new(vec![1; 100_000], None), of_old).into_iter().take(1)).await;

    let (report, told) = rebuild_with(&db, &archive.addresses, blobs_too()).await.unwrap();
    assert_eq!(report.abandoned.some_blobs, [blob_id(1), blob_id(2)].into());
    for line in [
        format!("the backup's blob {}, with the names [] and holds [\"(rebuilt)\"]", blob_id(1)),
        format!("blob {}, which lacks a stripe", blob_id(2)),
        format!("the fragments of stripes {of_old}"),
    ] {
        assert!(told.contains(&line), "{told}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_keys_that_have_signed_certificates_need_no_backup() {
    let (archive, db, old) = (Archive::start().await, Scratch::sqlite(), PublicKey([7; 32]));
    let store = &archive.stores[2];
    store.record_memo(Memo { keys: vec![old], ..store.memo() }).unwrap();
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert!(open(&db).await.cache().view().fleet.keys.contains(&old));
}

/// Nodes 0 and 1 are taking over from two leavers, which are listed with these marks and memos.
async fn handoff_with_leavers(
    memo_of_the_leavers: Memo,
    disk_of: impl Fn(&Store) -> Option<DiskId>,
) -> Result<(), String> {
    let mut archive = Archive::start().await;
    archive.add(0..1, content).await;
    for node in 0..2 {
        let name = format!("leaver-{node}");
        let leaver = archive.add_node(&name, store::memory::MemoryDisk::new(0), 1 << 40).await;
        leaver.record_memo(memo_of_the_leavers.clone()).unwrap();
        archive.remember(node, &[&format!("node-{node}"), &name]);
        let disks = disk_of(&leaver).map(|disk| (name, disk)).into_iter().collect();
        archive.stores[node].record_memo(Memo { disks, ..archive.stores[node].memo() }).unwrap();
    }
    archive.set_commit_number(2);
    rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_mount_point_does_not_stand_for_its_end_of_a_handoff() {
    let why = handoff_with_leavers(Memo::default(), |_| None).await.unwrap_err();
    assert!(
        why.contains("lack 2 of the 4") && why.contains("leaver-0 (listed, but empty)"),
        "{why}"
    );

    let memo = Memo { keys: vec![PublicKey([7; 32])], ..Memo::default() };
    let why = handoff_with_leavers(memo.clone(), |it| Some(it.disk_id().next())).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4") && why.contains("on another disk"), "{why}");
    handoff_with_leavers(memo, |it| Some(it.disk_id())).await.unwrap();
}

/// It had shard 0 before the switch, and has shard 2 since. So each committee lacks one, which is f.
#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_that_gives_one_shard_and_gets_another_counts_for_one() {
    let mut archive = Archive::start().await;
    archive.add(0..1, content).await;
    archive.add_node("wiped", store::memory::MemoryDisk::new(0), 1 << 40).await;
    archive.remember(0, &["node-0", "wiped"]);
    archive.remember(2, &["wiped", "node-2"]);
    archive.set_commit_number(2);
    let outcome = rebuild_without_backup(&archive.addresses).await;
    expect_failure("recovery-2d", "lack 2 of the 4 shards", || outcome.unwrap());
}

/// They had joined two changes ago, before their disks were mounted.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_does_not_answer_for_mount_points_that_once_joined() {
    let (archive, db) = backed_up().await;
    let epoch = open(&db).await.cache().view().fleet.epoch;
    for store in &archive.stores[2..] {
        store.record_memo(Memo { epoch, finished: epoch, ..store.memo() }).unwrap();
    }
    for store in &archive.stores[..2] {
        store.record_memo(Memo { epoch: Epoch(2), ..Memo::default() }).unwrap();
        for slice in store.slices() {
            store.remove(slice, store.held(slice, Axis::Primary)).await.unwrap();
        }
    }
    let why = rebuild_with(&db, &archive.addresses, blobs_too()).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4"), "{why}");
}

/// Every other node has heard of the switch, so only their own memos show that the volumes are old.
#[tokio::test(flavor = "multi_thread")]
async fn newcomers_that_missed_their_switch_do_not_stand_for_their_shards() {
    let archive = Archive::start().await;
    archive.add(0..1, content).await;
    let old = Memo { epoch: Epoch(1), finished: Epoch(1), volumes: 16, ..Memo::default() };
    archive.stores[..2].iter().for_each(|it| it.record_memo(old.clone()).unwrap());
    for store in &archive.stores[2..] {
        let slices = store.memo().slices;
        store.record_memo(Memo { epoch: Epoch(2), slices, ..old.clone() }).unwrap();
    }
    let why = rebuild_with(&Scratch::sqlite(), &archive.addresses, fragments()).await.unwrap_err();
    assert!(why.contains("lack 2 of the 4 shards"), "{why}");
}

#[tokio::test(flavor = "multi_thread")]
async fn leavers_that_may_have_what_is_missing_do_not_pass_for_retired() {
    let (archive, db) = backed_up().await;
    let retire = |txn: &mut ledger::Txn| {
        txn.fleet_mut().set_leaving(&["node-0".into(), "node-1".into()], true)
    };
    open(&db).await.decide(retire).await.unwrap();
    let consent = Consent { volumes: (0..4).map(Volume).collect(), ..blobs_too() };
    rebuild_with(&db, &archive.addresses[2..], consent).await.unwrap();
    assert!(open(&db).await.cache().view().fleet.members.iter().all(|it| !it.leaving));
}

/// The first sees no stripe of the last blob, which is far beyond the others. The second lacks nothing
/// that its ledger knows of.
#[tokio::test(flavor = "multi_thread")]
async fn what_one_rebuild_may_have_missed_is_spared_however_far_off_and_by_the_next_too() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    (0..2).for_each(|node| archive.remember(node, &["away"]));
    let consent = Consent { volumes: (0..16).map(Volume).collect(), ..fragments() };
    rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    let assert_is_spared = async || {
        let spared = open(&db).await.cache().view().fleet.spared.clone();
        let unseen = protocol::Lease { volume: Volume(0), block: 5000 }.extent(0).stripe(0);
        assert!(spared.may_be_needed && !spared.among(Volume(0), &[unseen].into()).is_empty());
    };
    assert_is_spared().await;
    (0..2).for_each(|node| archive.remember(node, &[&format!("node-{node}")]));
    db.execute("DELETE FROM edits");
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_is_spared().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_rebuilds_with_different_nodes_lease_different_numbers() {
    let (archive, mut blocks) = (Archive::start().await, vec![]);
    archive.put(crate::made_up(crate::stripe_id(0, 0), 0, 0..4)).await;
    for half in archive.addresses.chunks(2) {
        let db = Scratch::sqlite();
        let consent = Consent { volumes: (0..16).map(Volume).collect(), ..fragments() };
        rebuild_with(&db, half, consent).await.unwrap();
        blocks.push(ledger::Remains::open(&db.url()).await.unwrap().last_block);
    }
    assert_ne!(blocks[0], blocks[1]);
}

/// No node has failed. The ledger was lost in the cluster's first second, which cut an upload short.
#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_was_cut_short_before_the_first_memos_stops_no_rebuild() {
    let archive = half_without_memos(Epoch(1)).await;
    let slivers = made_up(stripe_id(5, 0), 0, 0..4);
    archive.put(slivers.into_iter().filter(|it| it.shard >= Shard(2))).await;
    let outcome = rebuild_without_backup(&archive.addresses).await;
    expect_failure("first-memos", "lack 2 of the 4 shards of volume 10", || outcome.unwrap());

    for (node, store) in archive.stores[..2].iter().enumerate() {
        store.record_memo(Memo { epoch: Epoch(1), ..Memo::default() }).unwrap();
        archive.remember(node, &[&format!("node-{node}")]);
    }
    rebuild_without_backup(&archive.addresses).await.unwrap();
}
