//! Faults that the scan hasn't seen make no lost blob out of garbage.

use futures::FutureExt;
use ledger::testing::Scratch;
use protocol::{Manifest, Sealed, Shard};
use recovery::{Config, Consent, Status, recover};
use store::memory::MemoryDisk;

use crate::{
    PAGE_SIZE,
    archive::{Archive, SECRET, blob_id, encoded, settings, stripe_id},
    open, rebuild_with,
};

fn fragments() -> Consent {
    Consent { fragments: true, ..Consent::default() }
}

fn opening() -> Sealed {
    Sealed::new((0..100_000).map(|it| (it % 251) as u8).collect(), None)
}

async fn put_opening(archive: &Archive, shards: u16) {
    let slivers = encoded(&opening(), stripe_id(0, 0));
    archive.put(slivers.into_iter().filter(|it| it.shard.0 < shards)).await;
}

/// Of a blob that has only that opening.
async fn put_manifest(archive: &Archive) {
    let earlier = vec![opening().named(stripe_id(0, 0)).root];
    let manifest = Manifest { id: blob_id(0), size: 100_000, earlier };
    archive.put(encoded(&Sealed::new(vec![], Some(&manifest)), stripe_id(0, 1))).await;
}

async fn has_the_blob(db: &Scratch) -> bool {
    open(db).await.reader().blob(blob_id(0)).await.unwrap().is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_dies_after_the_scan_stops_a_rebuild_that_needs_it() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    put_opening(&archive, 2).await;
    put_manifest(&archive).await;
    let (ledger, nodes, settings) = (db.url(), archive.addresses.clone(), settings(PAGE_SIZE));
    let config =
        Config { ledger, nodes, settings, consent: Consent { record: true, ..fragments() } };
    let kill = |status: Status| {
        if status.stage == 2 {
            archive.stop(0);
        }
    };
    let why = recover(config, &SECRET.into(), kill).await.unwrap_err();
    assert!(format!("{why:#}").contains("node-0 at"), "{why:#}");

    let (report, _) = rebuild_with(&db, &archive.addresses[1..], fragments()).await.unwrap();
    assert!(report.resumed && !has_the_blob(&db).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_weak_stripe_that_has_rotted_makes_a_blob_only_if_that_is_held() {
    for is_held in [false, true] {
        let (disks, db) = ([0; 4].map(MemoryDisk::new), Scratch::sqlite());
        let archive = Archive::start_on(|it| disks[it].clone()).await;
        put_opening(&archive, 4).await;
        let blocks = disks[1].state().extents();
        put_manifest(&archive).await;
        rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
        if !is_held {
            let ledger = open(&db).await;
            ledger.transact(vec![], |txn| txn.drop_holds(blob_id(0), None).boxed()).await.unwrap();
            ledger.close().await;
        }
        let id = stripe_id(0, 0);
        for shard in [Shard(2), Shard(3)] {
            archive.stores[shard.index()]
                .remove(id.slice(shard), [id.number].into())
                .await
                .unwrap();
        }
        for (file, block) in blocks.into_iter().filter(|it| it.0.starts_with("log")).skip(2) {
            disks[1].state().rot(&file, block.start, 1);
        }

        if !is_held {
            let why = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap_err();
            assert!(why.contains("has no hold or name"), "{why}");
        }
        rebuild_with(&db, &archive.addresses, fragments()).await.unwrap();
        assert_eq!(has_the_blob(&db).await, is_held);
    }
}
