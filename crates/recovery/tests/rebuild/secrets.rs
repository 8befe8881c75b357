//! What becomes of the secret of a node that a rebuild isn't given.

use ledger::testing::Scratch;
use protocol::{
    NodeIdentity, Serial,
    fleet::{Fleet, Profile},
};
use recovery::Consent;

use crate::{archive::Archive, content, open, rebuild_with};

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

async fn decide(db: &Scratch, change: fn(&mut Fleet)) {
    let changed = move |txn: &mut ledger::Txn| {
        change(txn.fleet_mut());
        Ok(())
    };
    open(db).await.decide(changed).await.unwrap();
}

async fn rebuilt(db: &Scratch, archive: &Archive) -> Fleet {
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

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_secret_that_ended_just_before_the_ledger_was_lost_stays_ended() {
        let (archive, db) = archive().await;
        db.back_up();
        decide(&db, retire).await;
        db.restore();
        let fleet = rebuilt(&db, &archive).await;
        let is_retired = fleet.owner_of(&gone()).is_some_and(|it| fleet.roll().of(it).is_none());
        expect_failure("F1d", "can join again", || {
            assert!(is_retired || fleet.has_ended(&gone()), "it can join again");
        });
    }
}
