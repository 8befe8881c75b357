//! Whoever waits for a change is told, as it finishes, of the blobs that it had to leave behind.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use ledger::testing::Scratch;
use protocol::{
    CommitNumber, ContentId,
    fleet::{Blocker, Loss, Readiness},
    to_coordinator::{Advance, GetStatus, Heartbeat, Joined, Vitals, Watch},
};
use tokio::time::sleep;

use crate::rig::{NEVER, NODES, cluster, eventually, heartbeat};

const BLOB: ContentId = ContentId([7; 32]);

/// More than f, so the change waits for them for good.
const LACKING: usize = 3;

/// Coordinators share what they have heard once a second, so it takes a few changes to miss that.
const CHANGES: usize = 6;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_status_after_a_change_names_the_blob_that_it_finished_without() {
    let db = Scratch::sqlite();
    let [hears, tells] = cluster(&db, NEVER).await;
    let gateway = hears.gateway().await;
    hears.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    let mut nodes = vec![];
    for node in 0..NODES {
        nodes.push(hears.start_node(node).await);
    }
    let version = Cell::new(0);
    let report = async |nodes: &[Joined], is_ready: bool, is_lost: bool| {
        let view = hears.ask(&Watch { known: CommitNumber(0), at_once: true }).await.unwrap();
        let (fleet, commit_number) = (&view.fleet, view.commit_number);
        version.set(version.get() + 1);
        let beat = |&joined: &Joined| {
            let held = fleet.node_assignments().swap_remove(joined.node.index()).held;
            let unready = Vec::from_iter(held.into_iter().filter(|_| !is_ready));
            let loss = |&slice| Loss { slice, asked: vec![], returns: fleet.returns };
            let lost = unready.iter().filter(|_| is_lost).map(loss).collect();
            let (version, epoch) = (version.get(), fleet.epoch);
            let stripes = Vec::from_iter(is_lost.then(|| gateway.stripe(0)));
            Heartbeat {
                readiness: Readiness { version, epoch, unready, lost, unread: vec![] },
                vitals: Vitals { lost: stripes, ..Vitals::default() },
                commit_number,
                high_water: commit_number,
                ..heartbeat(joined)
            }
        };
        let beats = Vec::from_iter(nodes.iter().map(beat));
        join_all(beats.iter().map(|it| hears.call(it))).await;
    };

    // For its first 4 s a coordinator shares what it has heard at once.
    sleep(Duration::from_secs(5)).await;
    let (lacking, whole) = nodes.split_at(LACKING);
    for _ in 0..CHANGES {
        hears.ask(&Advance { supersede: true, ..Advance::default() }).await;
        eventually(async || {
            report(whole, true, false).await;
            report(lacking, false, false).await;
            let fleet = hears.fleet().await;
            let awaited = Blocker::Healing(lacking.iter().map(|it| it.node).collect());
            fleet.blocker(fleet.change().unwrap().began) == Some(awaited)
                && fleet.outgoing.is_empty()
                && hears.ask(&GetStatus).await.lost_blobs.is_empty()
                && tells.ask(&GetStatus).await.lost_blobs.is_empty()
        })
        .await;
        eventually(async || {
            report(lacking, false, true).await;
            let status = tells.ask(&GetStatus).await;
            assert!(status.changing || status.lost_blobs == [BLOB], "it isn't named");
            !status.changing
        })
        .await;
    }
}
