//! Rebuilds that meet weak stripes, strays and a disk that hangs.

use std::{ops::Range, sync::mpsc, thread, time::Duration};

use futures::FutureExt;
use ledger::testing::Scratch;
use protocol::{
    Axis, CommitNumber, Epoch, HighWaterMark, Manifest, Memo, Purpose, Sealed, Shard, Volume,
    to_node::{DropStrays, Identify, Mend, SumRoots},
};
use recovery::Consent;
use store::{Disk, DiskKind, Limits, Sliver, memory::MemoryDisk};
use testkit::known_bug::expect_failure;
use tokio::time::{sleep, timeout};
use wire::Network;

use crate::{
    BLOBS,
    archive::{Archive, SECRET, STRIPES_A_BLOB, blob_id, distinct, encoded, made_up, stripe_id},
    assert_has, content, open, rebuild, rebuild_with, remove,
};

/// All are runs of zeros, in pages of their own, and only one blob's copies are on every shard.
#[tokio::test(flavor = "multi_thread")]
async fn no_blob_is_left_with_weaker_stripes_than_it_had() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..BLOBS + 1, |_, _| 0).await;
    // So that weaker copies are free to the end.
    remove(&archive, stripe_id(BLOBS, STRIPES_A_BLOB - 1)).await;
    let sound = (0..BLOBS).max_by_key(|&blob| blob_id(blob)).unwrap();
    archive
        .put((0..STRIPES_A_BLOB - 1).flat_map(|it| made_up(stripe_id(sound, it), 0, 3..4)))
        .await;
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    let blob = open(&db).await.reader().blob(blob_id(sound)).await.unwrap().unwrap();
    assert!(blob.stripes.iter().all(|it| it.shards == 4), "{blob:?}");
}

/// Three blobs begin alike. One's copy is on every shard, one's lacks a shard, and one has none.
/// The rebuild is killed after every page.
#[tokio::test(flavor = "multi_thread")]
async fn blobs_that_begin_alike_each_get_a_stripe_of_their_own() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    let opening = Sealed::new((0..100_000).map(|it| (it % 251) as u8).collect(), None);
    for (blob, shards) in [(0, 4), (1, 3), (2, 0)] {
        let (id, earlier) = (stripe_id(blob, 0), vec![opening.named(stripe_id(blob, 0)).root]);
        let manifest = Manifest { id: blob_id(blob), size: 100_000, earlier };
        archive.put(encoded(&opening, id).into_iter().filter(|it| it.shard.0 < shards)).await;
        archive.put(encoded(&Sealed::new(vec![], Some(&manifest)), stripe_id(blob, 1))).await;
    }
    while rebuild(&db, &archive.addresses, 1).await.is_err() {}

    let ledger = open(&db).await;
    let fleet = ledger.cache().view().fleet.clone();
    for blob in (0..3).map(blob_id) {
        let first = ledger.reader().blob(blob).await.unwrap().unwrap().stripes[0];
        let id = first.stripe.id;
        let owners = ledger.reader().stripes(id.volume, [id.number].into()).await.unwrap();
        assert_eq!((first.shards, owners[0].1), (4, ledger::Owner::Blob(blob)));
        for Sliver { stripe, shard, axis, bytes } in encoded(&opening, id) {
            let mut nodes = fleet.assignments(id.volume)[shard.index()].nodes();
            let read = |node: protocol::NodeId| {
                archive.stores[node.index()].read(&stripe, axis, &[shard], Purpose::Download)
            };
            assert!(nodes.any(|node| read(node) == [Some(bytes.clone())]));
        }
    }
}

/// A ledger that had gone back has leased the numbers again, and the f shards that had missed each
/// certified stripe have taken a refused upload's slivers in its place.
#[tokio::test(flavor = "multi_thread")]
async fn a_stripe_has_the_root_that_most_of_its_shards_have_and_the_others_lack_it() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..2 * BLOBS, content).await;
    let stray = |blob| made_up(stripe_id(blob, 0), u64::MAX - 1 - blob, 3..4);
    let strays = Vec::from_iter((0..2 * BLOBS).flat_map(stray));
    archive.put(strays.clone()).await;
    let (report, _) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_eq!(report.blobs, 2 * BLOBS);
    assert_has(&db, 2 * BLOBS).await;

    let ledger = open(&db).await;
    for blob in 0..2 * BLOBS {
        assert_eq!(
            ledger.reader().blob(blob_id(blob)).await.unwrap().unwrap().stripes[0].shards,
            3
        );
    }
    // A node repairs what it doesn't hold.
    for Sliver { stripe, shard, axis, .. } in strays {
        assert!(!archive.stores[shard.index()].holds(
            stripe.id.slice(shard),
            axis,
            stripe.id.number
        ));
    }
}

/// The certified blob has lost a shard, and a refused upload has taken that one and the one that it
/// had missed. Nothing says which is which. The rebuild is killed after every page.
#[tokio::test(flavor = "multi_thread")]
async fn two_stripes_that_can_be_read_under_one_number_are_both_kept() {
    let (archive, db, size) = (Archive::start().await, Scratch::sqlite(), 100_000);
    let sealed = |blob: u64| {
        let manifest = Manifest { id: blob_id(blob), size, earlier: vec![] };
        Sealed::new(vec![blob as u8; size as usize], Some(&manifest))
    };
    for blob in 0..4 {
        let slivers = encoded(&sealed(blob), stripe_id(0, blob / 2)).into_iter();
        archive.put(slivers.filter(|it| u64::from(it.shard.0) % 2 == blob % 2)).await;
    }
    while rebuild(&db, &archive.addresses, 1).await.is_err() {}

    let ledger = open(&db).await;
    let fleet = ledger.cache().view().fleet.clone();
    for blob in 0..4 {
        let found = ledger.reader().blob(blob_id(blob)).await.unwrap().expect("it was recovered");
        let id = found.stripes[0].stripe.id;
        for Sliver { stripe, shard, axis, bytes } in encoded(&sealed(blob), id) {
            let holder = fleet.assignments(id.volume)[shard.index()].holder;
            let store = &archive.stores[holder.index()];
            assert!(store.read(&stripe, axis, &[shard], Purpose::Download) == [Some(bytes)]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rival_that_can_not_be_copied_is_given_up_only_with_its_volume() {
    let (archive, db, id) = (Archive::start().await, Scratch::sqlite(), stripe_id(0, 0));
    archive.put([made_up(id, 1, 0..2), made_up(id, 2, 2..4)].concat()).await;
    let fragments = || Consent { fragments: true, ..Consent::default() };
    let why = rebuild_with(&db, &archive.addresses, fragments()).await.unwrap_err();
    assert!(why.contains(&format!("--abandon-volumes {}", id.volume)), "{why}");
    assert!(archive.stores.iter().all(|it| !it.slices().is_empty()));
    let consent = Consent { volumes: vec![id.volume], ..fragments() };
    let (report, told) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert!(report.abandoned_fragments == 1 && told.contains("can't be copied"), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_a_stray_if_the_stripe_that_has_its_number_can_not_be_copied() {
    let (archive, db, id) = (Archive::start().await, Scratch::sqlite(), stripe_id(0, 0));
    archive.put([made_up(id, 1, 0..1), made_up(id, 2, 1..4)].concat()).await;
    let blobs = || Consent { blobs: true, fragments: true, ..Consent::default() };
    let why = rebuild_with(&db, &archive.addresses, blobs()).await.unwrap_err();
    assert!(why.contains(&format!("--abandon-volumes {}", id.volume)), "{why}");
    assert!(archive.stores[0].holds(id.slice(Shard(0)), Axis::Primary, id.number));
    let consent = Consent { volumes: vec![id.volume], ..blobs() };
    let (_, told) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert!(told.contains("Deleting another upload's slivers"), "{told}");
}

/// The certified blob's other slivers are away, and another upload has taken their places.
#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_that_may_lack_a_blob_deletes_no_stray() {
    for (db, blobs) in
        [(Scratch::sqlite(), true), (Scratch::sqlite(), false), (Scratch::postgres(), false)]
    {
        let (archive, id, size) = (Archive::start().await, stripe_id(0, 0), 100_000);
        let sealed = |blob: u64| {
            let manifest = Manifest { id: blob_id(blob), size, earlier: vec![] };
            Sealed::new(vec![blob as u8; size as usize], Some(&manifest))
        };
        let on = |blob, shards: Range<u16>| {
            encoded(&sealed(blob), id).into_iter().filter(move |it| shards.contains(&it.shard.0))
        };
        archive.put(on(0, 0..1).chain(on(1, 2..4))).await;
        // The operator gives up either blobs or the volume.
        let volumes = || Vec::from_iter((!blobs).then_some(id.volume));
        let consent =
            || Consent { blobs, volumes: volumes(), fragments: true, ..Consent::default() };
        let (report, _) = rebuild_with(&db, &archive.addresses, consent()).await.unwrap();
        let ledger = open(&db).await;
        let copy = ledger.reader().blob(blob_id(1)).await.unwrap().unwrap().stripes[0];
        assert!(archive.stores[0].holds(id.slice(Shard(0)), Axis::Primary, id.number));
        assert_eq!((report.blobs, copy.shards), (1, 4));
        let spared = ledger.cache().view().fleet.spared.among(id.volume, &[id.number].into());
        assert!(!spared.is_empty());
        ledger.close().await;

        archive.put(on(0, 1..2)).await;
        let (report, _) = rebuild_with(&db, &archive.addresses, consent()).await.unwrap();
        assert_eq!(report.blobs, 2);
    }
}

/// One upload failed on n − 2f shards, one is very short, and of one
/// every primary is there but too few secondaries.
async fn weak_stripes_are_mended(db: Scratch) {
    let (archive, mut all) = (Archive::start().await, vec![]);
    type IsThere = fn(usize, Axis) -> bool;
    let cases: [(u64, IsThere); 3] = [
        (100_000, |index, _| index >= 2),
        (0, |index, _| index < 2),
        (100_000, |index, axis| index < 2 || axis == Axis::Primary),
    ];
    for (blob, (size, is_there)) in (0..).zip(cases) {
        let manifest = Manifest { id: blob_id(blob), size, earlier: vec![] };
        let sealed = Sealed::new((0..size).map(|it| (it % 251) as u8).collect(), Some(&manifest));
        let slivers = encoded(&sealed, stripe_id(blob, 0));
        let index = |it: &Sliver| it.stripe.sliver_on(crate::code(), it.shard).position();
        archive.put(slivers.iter().filter(|it| is_there(index(it), it.axis)).cloned()).await;
        all.extend(slivers);
    }
    let consent = Consent { fragments: true, ..Consent::default() };
    let (report, _) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert_eq!((report.blobs, report.abandoned.weak_stripes), (3, 0));

    let ledger = open(&db).await;
    for blob in 0..3 {
        assert_eq!(
            ledger.reader().blob(blob_id(blob)).await.unwrap().unwrap().stripes[0].shards,
            4
        );
    }
    let fleet = ledger.cache().view().fleet.clone();
    for Sliver { stripe, shard, axis, bytes } in all {
        let holder = fleet.assignments(stripe.id.volume)[shard.index()].holder;
        let read = archive.stores[holder.index()].read(&stripe, axis, &[shard], Purpose::Download);
        assert!(read == [Some(bytes)], "stripe {} on shard {shard}", stripe.id);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stripe_that_is_kept_gets_a_quorum_on_sqlite() {
    weak_stripes_are_mended(Scratch::sqlite()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stripe_that_is_kept_gets_a_quorum_on_postgres() {
    weak_stripes_are_mended(Scratch::postgres()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stripe_that_can_not_be_mended_is_kept_and_named() {
    let (archive, db, weak) = (Archive::start().await, Scratch::sqlite(), stripe_id(0, 5));
    archive.add(0..1, content).await;
    remove(&archive, weak).await;
    archive.put(made_up(weak, content(0, 5), 0..2)).await;
    let (report, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_eq!((report.blobs, report.abandoned.weak_stripes), (1, 1));
    assert!(told.contains(&format!("stripe {weak} on only 2 shards")), "{told}");
}

/// Rebuilds beside what is left of two uploads, each on n − 2f shards. One's slivers have rotted.
/// Gives whether the nodes are then to repair that one.
async fn is_a_rotten_spare_live(consent: Consent) -> bool {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    let (sound, rotten) = (stripe_id(1, 0), stripe_id(2, 0));
    archive.add(0..1, distinct).await;
    let slivers = encoded(&Sealed::new(vec![7; 100_000], None), sound);
    archive.put(slivers.into_iter().filter(|it| it.shard.0 < 2)).await;
    archive.put(made_up(rotten, u64::MAX, 0..2)).await;
    let (report, _) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    let ledger = open(&db).await;
    let is_live = |id| ledger.transact(vec![], move |txn| txn.is_live(id).boxed());
    assert!(is_live(sound).await.unwrap());
    let spared = ledger.cache().view().fleet.spared.among(rotten.volume, &[rotten.number].into());
    assert!(!spared.is_empty(), "the nodes may delete it");
    assert_eq!((report.blobs, report.spare_stripes + report.abandoned_fragments), (1, 2));
    is_live(rotten).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_is_to_repair_a_stripe_that_no_blob_needs_and_that_can_not_be_mended() {
    assert!(!is_a_rotten_spare_live(Consent::default()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_is_one_after_a_rebuild_that_may_lack_a_blob() {
    let is_live = is_a_rotten_spare_live(Consent { blobs: true, ..Consent::default() }).await;
    expect_failure("short-spare", "is live", || assert!(!is_live, "the stripe is live"));
}

/// The node goes on answering from memory, and its link goes on beating.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_hangs_does_not_hang_the_rebuild() {
    let (disks, db) = ([0, 1, 2, 3].map(MemoryDisk::new), Scratch::sqlite());
    // So that the slivers' entries are on the disk, as nearly all are in a real node.
    disks.iter().for_each(|disk| disk.state().limits = Limits::tiny(DiskKind::Flash));
    Archive::start_on(|shard| disks[shard].clone()).await.add(0..BLOBS, distinct).await;
    sleep(Duration::from_secs(1)).await;
    // The nodes are restarted for a rebuild, so they have nothing cached.
    let disks = disks.map(|disk| disk.copy());
    let archive = Archive::start_on(|shard| disks[shard].clone()).await;
    sleep(Duration::from_secs(1)).await;

    let (hung, (_mend, mended), (tell, hangs)) =
        (disks[0].clone(), mpsc::channel::<()>(), mpsc::channel());
    thread::spawn(move || {
        let _all_io_waits = hung.state();
        tell.send(()).unwrap();
        mended.recv().ok();
    });
    hangs.recv().unwrap();

    let first = rebuild_with(&db, &archive.addresses, Consent::default());
    let ended = timeout(Duration::from_secs(90), first).await;
    if let Err(why) = ended.expect("the rebuild hangs, and doesn't say on which node") {
        assert!(why.contains("node-0") && why.contains("disk"), "{why}");
    }
}

/// Over f of them, so nothing could be read without their slivers.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_whose_identities_have_rotted_are_not_taken_for_empty() {
    let (disks, db) = ([0; 4].map(MemoryDisk::new), Scratch::sqlite());
    let before = Archive::start_on(|node| disks[node].clone()).await;
    before.add(0..BLOBS, content).await;
    let disks = disks.each_ref().map(MemoryDisk::copy);
    for (disk, side) in disks[..2].iter().flat_map(|disk| [(disk, 0), (disk, 1)]) {
        disk.open(&format!("identity-{side}"), false).unwrap().write(0, &[&[1; 4096]]).unwrap();
    }
    let archive = Archive::restart_on(|node| disks[node].clone()).await;
    assert_eq!(archive.stores[0].high_water_mark(), None);
    // Their memos are gone, so only the operator can say that no other node had their shards.
    let volumes = (0..16).map(Volume).collect();
    let consent = Consent { volumes, ..Consent::default() };
    let (report, _) = rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    assert_eq!((report.nodes, report.blobs), (4, BLOBS));
    assert_has(&db, BLOBS).await;
}

/// Every node has seen commit 5 and then 9, but the first has lost both with its identity. Gives whether
/// a copy of a disk with that mark would stop the rebuilt ledger.
async fn rebuilt_with_a_rotten_identity(consent: Consent) -> impl Fn(&str, u64) -> bool {
    let (disks, db) = ([0; 4].map(MemoryDisk::new), Scratch::sqlite());
    let before = Archive::start_on(|node| disks[node].clone()).await;
    before.add(0..2, content).await;
    for store in &before.stores {
        store.record_memo(Memo { epoch: Epoch(1), finished: Epoch(1), ..store.memo() }).unwrap();
    }
    before.set_commit_number(5);
    before.set_commit_number(9);
    let disks = disks.each_ref().map(MemoryDisk::copy);
    for file in ["identity-0", "identity-1"] {
        disks[0].open(file, false).unwrap().write(0, &[&[1; 4096]]).unwrap();
    }
    let archive = Archive::restart_on(|node| disks[node].clone()).await;
    assert!(archive.stores[0].last_known_mark().unwrap().commit_number < CommitNumber(5));
    rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    move |name, mark| fleet.history.has_strayed(fleet.find(name).unwrap(), CommitNumber(mark))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_from_before_an_identity_rotted_does_not_stop_the_rebuilt_ledger() {
    let stops = rebuilt_with_a_rotten_identity(Consent::default()).await;
    assert!(!stops("node-0", 5) && !stops("node-0", 9));
    assert!(stops("node-0", 10) && stops("node-1", 10));
}

#[tokio::test(flavor = "multi_thread")]
async fn but_that_copy_stops_a_ledger_that_may_lack_blobs() {
    let stops = rebuilt_with_a_rotten_identity(Consent { blobs: true, ..Consent::default() }).await;
    assert!(stops("node-0", 5));
}

/// An address can change hands in the middle of a rebuild, and so can a disk.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_nothing_that_a_rebuild_has_meant_for_another() {
    let archive = Archive::start().await;
    let sealed = Sealed::new(vec![7; 1000], None);
    let (id, shard) = (stripe_id(0, 0), Shard(0));
    let (stripe, slice) = (sealed.named(id), id.slice(shard));
    archive.put(made_up(id, 0, 0..4)).await;
    let peer = Network::new(&SECRET.into()).peer(&archive.addresses[0]);
    let own = archive.stores[0].high_water_mark().unwrap();
    let other = HighWaterMark { commit_number: own.commit_number.next(), ..own };
    for (name, high_water_mark) in [("node-1", own), ("node-0", other)] {
        let drop = DropStrays { stripes: vec![stripe], name: name.into(), high_water_mark };
        assert!(peer.call(&drop).await.is_err());
        assert!(archive.stores[0].holds(slice, Axis::Primary, id.number));
        let stripes = [id.number].into();
        let sum = SumRoots { of: Identify { slice, stripes, name: name.into(), high_water_mark } };
        assert!(peer.call(&sum).await.is_err() && peer.call(&sum.of).await.is_err());
    }

    let stripe = sealed.named(stripe_id(0, 1));
    let slivers = encoded(&sealed, stripe.id).into_iter().filter(|it| it.shard == shard);
    let body = Vec::from_iter(slivers.map(|it| it.bytes));
    for (name, is_stored) in [("node-1", false), ("node-0", true)] {
        let mend = Mend { stripe, shards: vec![shard], name: name.into() };
        assert_eq!(peer.exchange(&mend, body.clone()).await.is_ok(), is_stored);
    }
}

/// What they don't list yet would pass for failed uploads, and be deleted once it was salvaged.
#[tokio::test(flavor = "multi_thread")]
async fn it_changes_nothing_while_over_f_shards_are_being_salvaged() {
    let (disks, db) = ([0, 1, 2, 3].map(MemoryDisk::new), Scratch::sqlite());
    let archive = Archive::start_on(|nth| disks[nth].clone()).await;
    archive.add(0..BLOBS, content).await;
    let disks = disks.map(|disk| disk.copy());
    for disk in &disks[..3] {
        let names = disk.list().unwrap().into_iter();
        let lost = names.filter(|it| it.starts_with("checkpoint") || it.starts_with("slice"));
        lost.for_each(|name| disk.state().lose_file(&name));
        disk.state().room = 0;
    }
    let archive = Archive::restart_on(|nth| disks[nth].clone()).await;
    let consent = Consent { fragments: true, ..Consent::default() };
    let Err(why) = rebuild_with(&db, &archive.addresses, consent).await else {
        panic!("it has given blobs up")
    };
    assert!(why.to_string().contains("node-0 (still salvaging"), "{why:#}");
    // What a run that gives them up has learned must not count once they are well.
    let volumes = (0..16).map(protocol::Volume).collect();
    let consent = Consent { volumes, fragments: true, ..Consent::default() };
    let (ledger, nodes) = (db.url(), archive.addresses.clone());
    let settings = crate::archive::settings(crate::PAGE_SIZE);
    let config =
        recovery::Config { ledger, nodes, settings, consent: Consent { record: true, ..consent } };
    let kill = |status: recovery::Status| assert!(status.stage < 5, "killed");
    let run = async move { recovery::recover(config, &SECRET.into(), kill).await };
    assert!(tokio::spawn(run).await.unwrap_err().is_panic());

    disks.iter().for_each(|disk| disk.state().room = usize::MAX);
    let salvaged = async {
        while archive.stores.iter().any(|store| store.is_salvaging()) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), salvaged).await.expect("they go on once there is room");
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert_has(&db, BLOBS).await;
}

/// No scrub or change reads a copy that has been dropped, so rot adds up there, and no node knows. Gives
/// the stripe that has two copies too.
async fn with_a_rotten_copy(rotten: u64) -> (Archive, Sealed) {
    let disks = [0; 4].map(MemoryDisk::new);
    let archive = Archive::start_on(|it| disks[it].clone()).await;
    let opening = Sealed::new((0..100_000).map(|it| (it % 251) as u8).collect(), None);
    let earlier = vec![opening.named(stripe_id(0, 0)).root];
    let manifest = Manifest { id: blob_id(0), size: 100_000, earlier };
    archive.put(encoded(&opening, stripe_id(rotten, 0))).await;
    for disk in &disks[1..] {
        let blocks = disk.state().extents();
        for (file, block) in blocks.into_iter().filter(|it| it.0.starts_with("log")).skip(2) {
            disk.state().rot(&file, block.start, 1);
        }
    }
    archive.put(encoded(&opening, stripe_id(1 - rotten, 0))).await;
    for copy in [0, 1] {
        archive.put(encoded(&Sealed::new(vec![], Some(&manifest)), stripe_id(copy, 1))).await;
    }
    (archive, opening)
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_copies_a_blob_gets_one_that_can_be_read() {
    for rotten in [0, 1] {
        let ((archive, opening), db) = (with_a_rotten_copy(rotten).await, Scratch::sqlite());
        rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();

        let first = open(&db).await.reader().blob(blob_id(0)).await.unwrap().unwrap().stripes[0];
        for Sliver { stripe, shard, axis, bytes } in encoded(&opening, first.stripe.id) {
            let store = &archive.stores[shard.index()];
            let read = store.read_from_disk(&stripe, axis, &[shard], Purpose::Download);
            assert!(read == [Some(bytes)], "with copy {rotten} rotten, {shard:?} can't be read");
        }
    }
}

/// No shard of either counts, and in a volume that is given up nothing is mended.
#[tokio::test(flavor = "multi_thread")]
async fn so_it_does_if_both_are_on_nodes_that_are_only_read_from() {
    for rotten in [0, 1] {
        let ((mut archive, _), db) = (with_a_rotten_copy(rotten).await, Scratch::sqlite());
        let retired = Some(archive.addresses.clone());
        archive.add_node("stays", MemoryDisk::new(9), 1 << 40).await;
        archive.set_commit_number(1);
        let volumes = (0..16).map(Volume).collect();
        let consent = Consent { volumes, retired, ..Consent::default() };
        rebuild_with(&db, &archive.addresses, consent).await.unwrap();
        let blob = open(&db).await.reader().blob(blob_id(0)).await.unwrap().unwrap();
        assert_eq!(blob.stripes[0].stripe.id, stripe_id(1 - rotten, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotten_last_stripe_stops_no_rebuild_if_it_has_a_sound_copy() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    let manifest = Manifest { id: blob_id(0), size: 1_000, earlier: vec![] };
    let sealed = Sealed::new(vec![7; 1_000], Some(&manifest));
    let rot = |it: Sliver| Sliver { bytes: vec![1; it.bytes.len()].into(), ..it };
    archive.put(encoded(&sealed, stripe_id(0, 0)).into_iter().map(rot)).await;
    archive.put(encoded(&sealed, stripe_id(1, 0))).await;
    let consent = Consent { fragments: true, ..Consent::default() };
    rebuild_with(&db, &archive.addresses, consent).await.unwrap();
    let blob = open(&db).await.reader().blob(blob_id(0)).await.unwrap().unwrap();
    assert_eq!(blob.stripes[0].stripe.id, stripe_id(1, 0));
}

/// One of the four disks has the manifest. The other copy's fault may pass.
#[tokio::test(flavor = "multi_thread")]
async fn but_it_does_if_only_the_manifest_of_that_copy_can_be_read() {
    for sound in 0..4 {
        let (disks, db) = ([0; 4].map(MemoryDisk::new), Scratch::sqlite());
        let archive = Archive::start_on(|it| disks[it].clone()).await;
        let manifest = Manifest { id: blob_id(0), size: 200_000, earlier: vec![] };
        let sealed =
            Sealed::new((0..200_000).map(|it| (it % 251) as u8).collect(), Some(&manifest));
        archive.put(encoded(&sealed, stripe_id(0, 0))).await;
        for (_, disk) in disks.iter().enumerate().filter(|it| it.0 != sound) {
            let blocks = disk.state().extents();
            for (file, block) in blocks.into_iter().filter(|it| it.0.starts_with("log")).skip(2) {
                disk.state().rot(&file, block.start, 1);
            }
        }
        let rot = |it: Sliver| Sliver { bytes: vec![1; it.bytes.len()].into(), ..it };
        archive.put(encoded(&sealed, stripe_id(1, 0)).into_iter().map(rot)).await;
        let consent = Consent { fragments: true, ..Consent::default() };
        let why = rebuild_with(&db, &archive.addresses, consent).await.unwrap_err();
        assert!(why.contains("look at the nodes' disks"), "{why}");
    }
}

/// One node ran on an old copy of its disk in the rebuild. The real one has nothing that the others lack.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_newer_than_the_copy_scanned_does_not_stop_the_rebuilt_ledger() {
    let (disks, db) = ([0; 4].map(MemoryDisk::new), Scratch::sqlite());
    let before = Archive::start_on(|node| disks[node].clone()).await;
    before.add(0..2, content).await;
    before.set_commit_number(5);
    let old_copy = disks[0].copy();
    before.set_commit_number(9);
    let mut disks = disks.each_ref().map(MemoryDisk::copy);
    disks[0] = old_copy;
    let archive = Archive::restart_on(|node| disks[node].clone()).await;
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    let fleet = open(&db).await.cache().view().fleet.clone();
    let stops = |name| fleet.history.has_strayed(fleet.find(name).unwrap(), CommitNumber(9));
    assert!(!stops("node-1"));
    expect_failure("ruin-3b", "stops the ledger", || {
        assert!(!stops("node-0"), "it stops the ledger")
    });
}
