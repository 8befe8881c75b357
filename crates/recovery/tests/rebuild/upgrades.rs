//! A rebuild by a program that is older than the cluster would pass over the edits that it can't read.

use ledger::testing::{Scratch, raise_to_the_next_version};
use protocol::{ClusterVersion, Memo};
use recovery::Consent;

use crate::{archive::Archive, content, open, rebuild_with, secrets};

async fn assert_refused(archive: &Archive) {
    let rebuilt = rebuild_with(&Scratch::sqlite(), &archive.addresses, Consent::default()).await;
    let why = rebuilt.unwrap_err();
    assert!(why.contains("the program knows only up to"), "{why}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_program_rebuilds_no_cluster_whose_upgrade_is_in_a_memo() {
    let archive = Archive::start().await;
    let version = ClusterVersion(ClusterVersion::newest().0 + 1);
    archive.stores[0].record_memo(Memo { version, ..archive.stores[0].memo() }).unwrap();
    assert_refused(&archive).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_one_whose_upgrade_is_only_in_the_record_of_edits() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    let ledger = open(&db).await;
    raise_to_the_next_version(&ledger).await;
    secrets::save_and_close(ledger, &archive).await;
    assert_refused(&archive).await;
}
