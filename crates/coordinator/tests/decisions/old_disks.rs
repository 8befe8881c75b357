//! A node that starts on an older disk than it had counts against f from the moment that it joins.

use std::time::Duration;

use ledger::{Ledger, on_both_databases, testing::Scratch};
use protocol::{
    CommitNumber, Epoch, HighWaterMark, History, Scanned, StripeId, StripeNumber, Volume,
    catalog::Idempotent,
    fleet::{Fleet, Readiness},
    to_coordinator::{GetStatus, Heartbeat, Joined, Maintain, Watch},
};
use tokio::time::sleep;

use crate::rig::{Desk, NEVER, NODES, cluster, eventually, heartbeat};

on_both_databases!(
    a_restart_counts_against_f_only_if_the_disk_has_gone_back,
    a_node_that_could_not_record_its_rot_counts_after_a_restart_though_its_writes_work,
    a_disk_that_has_the_newest_mark_counts_too_until_its_node_has_reported,
    a_node_that_a_rebuild_left_out_stays_out_though_it_has_lost_its_mark,
    a_rebuilt_ledger_notices_a_node_that_has_followed_the_old_one_since,
    no_node_is_offered_for_unplugging_while_it_may_keep_fragments_of_a_lost_blob,
);

async fn a_restart_counts_against_f_only_if_the_disk_has_gone_back(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let Fleet { cluster, code, .. } = desk.fleet().await;
    let dir = |commit_number| Some(HighWaterMark { cluster, code, epoch: Epoch(1), commit_number });
    // The node has sent heartbeats already, so any older disk might count against f by now.
    let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
    let mut joined = desk.join(0, dir(view.commit_number)).await.unwrap();

    // A heartbeat's high-water mark counts from the next liveness update, and nothing shows when
    // that has happened. The update that takes in a join drops the heartbeats from before it, so the
    // node goes on sending them, as a real one does.
    eventually(async || {
        for _ in 0..8 {
            desk.heartbeat(joined).await.unwrap();
            sleep(Duration::from_millis(400)).await;
        }
        desk.join(0, dir(joined.commit_number)).await.unwrap();
        assert_eq!(desk.fleet().await.margin(), 2);
        joined = desk.join(0, dir(CommitNumber(0))).await.unwrap();
        desk.fleet().await.margin() == 1
    })
    .await;
}

async fn a_node_that_could_not_record_its_rot_counts_after_a_restart_though_its_writes_work(
    db: &Scratch,
) {
    let [desk, _] = cluster(db, NEVER).await;
    let Fleet { cluster, code, epoch, .. } = desk.fleet().await;
    let rejoin = async || {
        let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
        let mark = HighWaterMark { cluster, code, epoch, commit_number: view.commit_number };
        desk.join(0, Some(mark)).await.unwrap()
    };
    let mut joined = rejoin().await;
    assert_eq!(desk.fleet().await.margin(), 2);
    eventually(async || {
        for _ in 0..8 {
            let mut heartbeat = heartbeat(joined);
            heartbeat.condition.has_unrecorded_damage = true;
            desk.call(&heartbeat).await.unwrap();
            sleep(Duration::from_millis(400)).await;
        }
        joined = rejoin().await;
        desk.fleet().await.margin() == 1
    })
    .await;
}

/// It may be a copy from seconds ago, which lacks an upload.
async fn a_disk_that_has_the_newest_mark_counts_too_until_its_node_has_reported(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let Fleet { cluster, code, epoch, .. } = desk.fleet().await;
    let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
    let mark = HighWaterMark { cluster, code, epoch, commit_number: view.commit_number };
    let joined = desk.join(0, Some(mark)).await.unwrap();
    let status = desk.ask(&GetStatus).await;
    assert_eq!(status.margin_shards, 1);
    assert!(status.nodes[joined.node.index()].behind, "`status` doesn't say who counts");
    let names = vec!["node-1".into(), "node-2".into()];
    let two_more = || Idempotent::new(Maintain { names: names.clone(), seconds: 60 });
    let (command, heard_without_a_report) = (two_more(), async {
        loop {
            desk.heartbeat(joined).await.ok();
            sleep(Duration::from_millis(200)).await;
        }
    });
    let answer = tokio::select! {
        answer = desk.hearing(1..NODES, desk.call(&command)) => answer,
        never = heard_without_a_report => never,
    };
    assert!(!matches!(answer, Ok(Ok(()))));

    let readiness = Readiness { epoch, version: 1, ..Readiness::default() };
    eventually(async || {
        desk.call(&Heartbeat { readiness: readiness.clone(), ..heartbeat(joined) }).await.ok();
        desk.ask(&GetStatus).await.margin_shards == 2
    })
    .await;
    assert!(!desk.ask(&GetStatus).await.nodes[joined.node.index()].behind);
    desk.hearing(0..NODES, desk.ask(&two_more())).await.unwrap();
}

/// Once in, it would delete whatever the ledger lacks.
async fn a_node_that_a_rebuild_left_out_stays_out_though_it_has_lost_its_mark(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let mark = |Joined { cluster, code, commit_number, .. }| {
        Some(HighWaterMark { cluster, code, epoch: Epoch(0), commit_number })
    };
    let old = mark(desk.join(0, None).await.unwrap());
    let ledger = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    drop(desk);
    let rebuild = ledger.decide(|txn| {
        let scanned = Scanned { disk: None, mark: txn.commit_number() };
        txn.fleet_mut().history = History::recovered(txn.changes(), vec![scanned; NODES]);
        Ok(())
    });
    rebuild.await.unwrap();
    let desk = Desk::open(db, NEVER).await;

    let stays_out = async || {
        for earlier_mark in [None, old] {
            let joined = format!("{:?}", desk.join_without_its_mark(NODES, earlier_mark).await);
            assert!(joined.contains("rebuilt"), "{joined}");
        }
    };
    stays_out().await;
    // Also once an empty directory has joined under its name, as when its disk was not mounted.
    let newer = desk.join(NODES, None).await.unwrap();
    stays_out().await;
    desk.join_without_its_mark(0, None).await.unwrap();
    // That directory is newer than the rebuild, so it may come back when its own identity has rotted.
    desk.join_without_its_mark(NODES, mark(newer)).await.unwrap();
}

/// Another node had met a restored backup, so this one's mark is not the highest.
async fn a_rebuilt_ledger_notices_a_node_that_has_followed_the_old_one_since(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let Joined { cluster, code, commit_number: scanned, .. } = desk.join(0, None).await.unwrap();
    let later = desk.join(1, None).await.unwrap().commit_number;
    let ledger = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    drop(desk);
    let rebuild = ledger.decide(move |txn| {
        let mut all = vec![Scanned { disk: None, mark: scanned }; NODES];
        all[NODES - 1].mark = txn.commit_number();
        txn.fleet_mut().history = History::recovered(txn.changes(), all);
        Ok(())
    });
    rebuild.await.unwrap();
    let desk = Desk::open(db, NEVER).await;

    let mark =
        |commit_number| Some(HighWaterMark { cluster, code, epoch: Epoch(1), commit_number });
    desk.join(0, mark(scanned)).await.unwrap();
    assert!(crate::restored::says_restored(desk.join(1, mark(later)).await));
}

async fn no_node_is_offered_for_unplugging_while_it_may_keep_fragments_of_a_lost_blob(
    db: &Scratch,
) {
    let [desk, _] = cluster(db, NEVER).await;
    let retired = desk.join(NODES, None).await.unwrap().node;
    let ledger = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    for (lost_blobs, may_be_needed) in [(1, false), (0, true), (0, false)] {
        let give_up = ledger.decide(move |txn| {
            let (now, fleet) = (txn.now(), txn.fleet_mut());
            fleet.spared.add(StripeId { volume: Volume(0), number: StripeNumber(0) });
            fleet.spared.may_be_needed = may_be_needed;
            (fleet.lost_blobs, fleet.spared_since) = (lost_blobs, now);
            fleet.members[retired.index()].leaving = true;
            Ok(())
        });
        give_up.await.unwrap();
        assert_eq!(desk.ask(&GetStatus).await.unplug.is_empty(), lost_blobs > 0 || may_be_needed);
    }
}
