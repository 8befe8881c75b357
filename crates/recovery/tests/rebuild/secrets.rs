//! What becomes of the secret of a node that a rebuild isn't given.

use futures::FutureExt;
use ledger::testing::Scratch;
use protocol::{
    NodeIdentity, Notary, Serial,
    edits::RowPage,
    fleet::{Fleet, Profile},
};
use recovery::Consent;

use crate::{
    archive::{Archive, SECRET},
    content, open, rebuild, rebuild_with,
};

fn gone() -> NodeIdentity {
    NodeIdentity { name: "gone".into(), serial: Serial { date: 1, random: 7 } }
}

fn join(fleet: &mut Fleet, NodeIdentity { name, serial }: NodeIdentity) {
    let (address, domain) = ("nowhere:1".into(), name.clone());
    let (node, _) = fleet.join(Profile { name, address, domain, capacity: 1 << 40 });
    fleet.note_secret(node, Some(serial));
}

fn retire(fleet: &mut Fleet) {
    fleet.set_leaving(&[gone().name], true).unwrap();
}

pub async fn decide(db: &Scratch, change: fn(&mut Fleet)) {
    let changed = move |txn: &mut ledger::Txn| {
        change(txn.fleet_mut());
        Ok(())
    };
    open(db).await.decide(changed).await.unwrap();
}

pub async fn rebuilt(db: &Scratch, archive: &Archive) -> Fleet {
    rebuild_with(db, &archive.addresses, Consent::default()).await.unwrap();
    Fleet::clone(&open(db).await.cache().view().fleet)
}

/// With a ledger that has one more node.
async fn archive() -> (Archive, Scratch) {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    rebuilt(&db, &archive).await;
    decide(&db, |fleet| join(fleet, gone())).await;
    (archive, db)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_secret_of_a_node_that_was_left_out_can_join_until_it_is_retired_or_replaced() {
    let (archive, db) = archive().await;
    rebuilt(&db, &archive).await;
    let fleet = rebuilt(&db, &archive).await;
    let has_ended_after = |event: fn(&mut Fleet)| {
        let mut fleet = fleet.clone();
        event(&mut fleet);
        assert!(fleet.left_out.is_empty());
        fleet.has_ended(&gone())
    };
    assert!(!fleet.has_ended(&gone()));
    assert!(has_ended_after(retire));
    assert!(!has_ended_after(|fleet| join(fleet, gone())));
    assert!(has_ended_after(|fleet| {
        join(fleet, NodeIdentity { serial: Serial { date: 2, random: 8 }, ..gone() });
    }));
}

/// As a gateway does before it answers. Only one node still has the rows.
pub async fn save(db: &Scratch, archive: &Archive) {
    save_and_close(open(db).await, archive).await;
}

pub async fn save_and_close(ledger: ledger::Ledger, archive: &Archive) {
    let (after, rows, _) =
        ledger.transact(vec![], |txn| txn.unsaved_edits().boxed()).await.unwrap();
    let (notary, cluster) = (Notary::new(&SECRET), ledger.cache().view().fleet.cluster);
    let page = RowPage::sign(&notary, cluster, Default::default(), after, rows);
    page.into_iter().for_each(|page| archive.stores[3].add_edits(page).unwrap());
    ledger.close().await;
}

/// With the backup from before these changes, and memos that have none of them.
async fn rebuilt_after(changes: &[fn(&mut Fleet)]) -> Fleet {
    let (archive, db) = archive().await;
    db.back_up();
    for &change in changes {
        decide(&db, change).await;
    }
    save(&db, &archive).await;
    db.restore();
    // A run that resumes doesn't collect the record again.
    rebuild(&db, &archive.addresses, 1).await.unwrap_err();
    rebuilt(&db, &archive).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_that_ended_just_before_the_ledger_was_lost_stays_ended() {
    assert!(rebuilt_after(&[retire]).await.has_ended(&gone()), "it can join again");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_was_replaced_and_one_that_is_newer_than_the_backup() {
    const NEW: Serial = Serial { date: 2, random: 8 };
    let replace = |fleet: &mut Fleet| join(fleet, NodeIdentity { serial: NEW, ..gone() });
    let fleet = rebuilt_after(&[replace, retire]).await;
    assert!(fleet.has_ended(&gone()) && fleet.has_ended(&NodeIdentity { serial: NEW, ..gone() }));
}

#[tokio::test(flavor = "multi_thread")]
async fn but_not_one_whose_retirement_was_undone() {
    let undo = |fleet: &mut Fleet| fleet.set_leaving(&[gone().name], false).unwrap();
    assert!(!rebuilt_after(&[retire, undo]).await.has_ended(&gone()));
    assert!(rebuilt_after(&[retire, undo, retire]).await.has_ended(&gone()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_left_out_can_be_retired_though_no_backup_has_it() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    rebuilt(&db, &archive).await;
    db.back_up();
    decide(&db, |fleet| join(fleet, gone())).await;
    save(&db, &archive).await;
    for restore in [Scratch::restore, Scratch::lose] {
        restore(&db);
        let mut fleet = rebuilt(&db, &archive).await;
        let addresses = fleet.left_out_nodes().map(|it| it.profile.address);
        assert_eq!(Vec::from_iter(addresses), ["nowhere:1"]);
        retire(&mut fleet);
        assert!(fleet.has_ended(&gone()));
    }
}
