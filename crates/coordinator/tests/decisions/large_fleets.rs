//! In a large fleet, coordinators work their reconcile passes out without the lock.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use futures::future::join_all;
use ledger::testing::Scratch;
use protocol::{
    Epoch,
    fleet::Readiness,
    to_coordinator::{GetStatus, Heartbeat, Joined, Vitals},
};
use tokio::time::sleep;

use crate::rig::*;

const FLEET: usize = 300;

ledger::on_both_databases!(no_pass_undoes_a_join_a_report_or_what_another_has_heard);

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
