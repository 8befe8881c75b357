//! In a large fleet, coordinators work their reconcile passes out without the lock.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use ledger::{Ledger, testing::Scratch};
use protocol::{
    Epoch,
    fleet::Readiness,
    to_coordinator::{GetStatus, Heartbeat, Joined, Vitals},
};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::rig::*;

const FLEET: usize = 300;

ledger::on_both_databases!(
    no_pass_undoes_a_join_a_report_or_what_another_has_heard,
    a_pass_takes_over_a_lease_that_is_never_released_and_releases_its_own
);

async fn no_pass_undoes_a_join_a_report_or_what_another_has_heard(db: &Scratch) {
    let [first, second] = cluster(db, NEVER).await;
    let nodes =
        join_all((NODES..FLEET).map(async |nth| first.join(nth, None).await.unwrap())).await;
    // Their loops start together, so their passes overlap.
    let paused = tokio::join!(first.pause(), second.pause());
    let desks: [Desk; 2] = tokio::join!(Desk::run(paused.0), Desk::run(paused.1)).into();

    let is_over = AtomicBool::new(false);
    let keep_joining = async {
        let mut members = FLEET;
        while !is_over.load(SeqCst) {
            let joined = desks[members % 2].join(members, None).await.unwrap();
            assert_eq!(joined.node.index(), members, "a join has been undone");
            members += 1;
            sleep(Duration::from_millis(20)).await;
        }
    };
    // Each node says each thing once, so nothing makes up for an update that is lost.
    let keep_reporting = async {
        for round in 1..=8 {
            let say = async |&node: &Joined| {
                let vitals = Vitals { stored_bytes: round.into(), ..Vitals::default() };
                let readiness =
                    Readiness { version: round, epoch: Epoch(1), ..Readiness::default() };
                let heartbeat = Heartbeat { vitals, readiness, ..heartbeat(node) };
                eventually(async || desks[node.node.index() % 2].call(&heartbeat).await.is_ok())
                    .await
            };
            join_all(nodes.iter().map(say)).await;
            for desk in &desks {
                eventually(async || {
                    let status = desk.ask(&GetStatus).await;
                    status.nodes[NODES..FLEET].iter().all(|it| it.stored_bytes == u64::from(round))
                })
                .await;
            }
        }
        is_over.store(true, SeqCst);
    };
    tokio::join!(keep_joining, keep_reporting);
    eventually(async || {
        desks[0].fleet().await.members[NODES..FLEET].iter().all(|it| it.report_version == 8)
    })
    .await;
}

async fn a_pass_takes_over_a_lease_that_is_never_released_and_releases_its_own(db: &Scratch) {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct PassLease {
        holder: u64,
        until: Duration,
    }
    let desks = cluster(db, NEVER).await;
    let nodes =
        join_all((NODES..FLEET).map(async |nth| desks[0].join(nth, None).await.unwrap())).await;
    let frozen = Ledger::open(&db.url(), desks[0].fleet().await).await.unwrap();
    let take = frozen.decide(|txn| {
        txn.set_short_document("pass_lease", &PassLease { holder: 1, until: Duration::MAX });
        Ok(())
    });
    take.await.unwrap();

    let vitals = Vitals { stored_bytes: 7, ..Vitals::default() };
    let heartbeat = Heartbeat { vitals, ..heartbeat(nodes[0]) };
    eventually(async || desks[0].call(&heartbeat).await.is_ok()).await;
    let stored = async || desks[1].ask(&GetStatus).await.nodes[nodes[0].node.index()].stored_bytes;
    eventually(async || stored().await == 7).await;
    eventually(async || {
        let lease = frozen.transact(vec![], |txn| txn.document("pass_lease").boxed());
        lease.await.unwrap() == Some(PassLease::default())
    })
    .await;
}
