//! Whoever waits for a change is told, as it finishes, of the blobs that it had to leave behind.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use ledger::testing::Scratch;
use protocol::{
    ContentId, StripeId,
    catalog::{CatalogError, Checked},
    fleet::{Blocker, Condition, Loss, Readiness},
    to_coordinator::{Advance, GetStatus, Heartbeat, Joined, Vitals, Watch},
};
use tokio::time::sleep;

use crate::rig::{Desk, NEVER, NODES, cluster, eventually, heartbeat};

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
        let view = hears.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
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
                readiness: Readiness { version, epoch, unready, lost, ..Readiness::default() },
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

/// Has these nodes send a report of this number, in which they have lost these stripes. Their slices
/// are ready if `is_ready`.
async fn report(desk: &Desk, nodes: &[Joined], version: u32, is_ready: bool, lost: &[StripeId]) {
    let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
    let (fleet, commit_number) = (&view.fleet, view.commit_number);
    let beat = |&joined: &Joined| {
        let held = fleet.node_assignments().swap_remove(joined.node.index()).held;
        let unready = Vec::from_iter(held.into_iter().filter(|_| !is_ready));
        Heartbeat {
            readiness: Readiness { version, epoch: fleet.epoch, unready, ..Readiness::default() },
            vitals: Vitals { lost: lost.to_vec(), ..Vitals::default() },
            number: version.into(),
            commit_number,
            high_water: commit_number,
            ..heartbeat(joined)
        }
    };
    let beats = Vec::from_iter(nodes.iter().map(beat));
    join_all(beats.iter().map(|it| desk.call(it))).await;
}

async fn start_nodes(desk: &Desk) -> Vec<Joined> {
    let mut nodes = vec![];
    for node in 0..NODES {
        nodes.push(desk.start_node(node).await);
    }
    // For its first 4 s a coordinator shares what it has heard at once.
    sleep(Duration::from_secs(5)).await;
    nodes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_names_a_second_lost_blob_as_soon_as_the_first() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let (gateway, second) = (desk.gateway().await, ContentId([8; 32]));
    desk.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    desk.ask(&gateway.record(1, second, &[1])).await.unwrap();
    let (nodes, lost) = (start_nodes(&desk).await, [gateway.stripe(0), gateway.stripe(1)]);
    let (lacking, whole) = nodes.split_at(LACKING);
    for version in (1..).step_by(2).take(CHANGES) {
        desk.ask(&Advance { supersede: true, ..Advance::default() }).await;
        eventually(async || {
            report(&desk, whole, version, true, &[]).await;
            report(&desk, lacking, version, false, &lost[..1]).await;
            let fleet = desk.fleet().await;
            let awaited = Blocker::Healing(lacking.iter().map(|it| it.node).collect());
            fleet.blocker(fleet.change().unwrap().began) == Some(awaited)
                && fleet.outgoing.is_empty()
                && desk.ask(&GetStatus).await.lost_blobs == [BLOB]
        })
        .await;
        eventually(async || {
            report(&desk, lacking, version + 1, true, &lost).await;
            let status = desk.ask(&GetStatus).await;
            assert!(status.changing || status.lost_blobs == [BLOB, second], "it isn't named");
            !status.changing
        })
        .await;
    }
}

/// A coordinator that was frozen finds heartbeats that the nodes have long given up on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_heartbeat_that_arrives_late_does_not_take_a_loss_back() {
    let db = Scratch::sqlite();
    let [prompt, late] = cluster(&db, NEVER).await;
    let gateway = prompt.gateway().await;
    prompt.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    let nodes = start_nodes(&prompt).await;
    let (node, witness) = (&nodes[..1], &nodes[1..2]);
    eventually(async || {
        report(&prompt, node, 2, false, &[gateway.stripe(0)]).await;
        late.fleet().await.member(node[0].node).report_version == 2
            && late.ask(&GetStatus).await.lost_blobs == [BLOB]
    })
    .await;

    report(&late, node, 1, false, &[]).await;
    // Once what it heard after that is in `status`, so is that.
    let vitals = Vitals { stored_bytes: 77, ..Vitals::default() };
    let beat = Heartbeat { vitals, ..heartbeat(witness[0]) };
    eventually(async || {
        late.call(&beat).await.ok();
        let status = late.ask(&GetStatus).await;
        assert_eq!(status.lost_blobs, [BLOB]);
        status.nodes[beat.node.index()].stored_bytes == 77
    })
    .await;
}

/// A node may find a loss, or fall behind, while its readiness report stays as it was.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_anything_else_whichever_coordinator_hears_it() {
    let db = Scratch::sqlite();
    let [prompt, late] = cluster(&db, NEVER).await;
    let gateway = prompt.gateway().await;
    prompt.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    let nodes = start_nodes(&prompt).await;
    let (stripe, node) = (gateway.stripe(0), nodes[0].node.index());
    let older = Heartbeat { number: 8, ..heartbeat(nodes[0]) };
    let newer = Heartbeat {
        number: 9,
        vitals: Vitals { lost: vec![stripe], ..Vitals::default() },
        condition: Condition { behind: vec![stripe.volume], ..Condition::default() },
        ..heartbeat(nodes[0])
    };
    // First both come between two liveness updates, and then the older comes alone.
    for (stored_bytes, desk, beats) in
        [(77, &prompt, vec![&newer, &older]), (78, &late, vec![&older])]
    {
        for beat in beats {
            eventually(async || desk.call(beat).await.is_ok()).await;
        }
        // Once what it heard after that is in `status`, so is that.
        let vitals = Vitals { stored_bytes, ..Vitals::default() };
        let witness = Heartbeat { vitals, ..heartbeat(nodes[1]) };
        eventually(async || {
            desk.call(&witness).await.ok();
            desk.ask(&GetStatus).await.nodes[witness.node.index()].stored_bytes == stored_bytes
        })
        .await;
        let status = desk.ask(&GetStatus).await;
        assert_eq!((status.lost_blobs, status.nodes[node].behind), (vec![BLOB], true));
    }

    // A new process counts from 1 again.
    let restarted = Heartbeat { number: 1, ..heartbeat(prompt.join(0, None).await.unwrap()) };
    eventually(async || {
        prompt.call(&restarted).await.ok();
        prompt.ask(&GetStatus).await.lost_blobs.is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_has_to_be_checked_again_if_the_fleet_fell_beyond_f_while_its_call_waited() {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    let gateway = desk.gateway().await;
    let upload = async || {
        let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
        let mut upload = gateway.record(0, BLOB, &[0]);
        let checked = Checked { view: view.commit_number, margin: view.fleet.margin() };
        upload.1.source.as_mut().unwrap().checked = Some(checked);
        upload
    };
    let late = upload().await;
    for node in 0..LACKING {
        desk.join(node, None).await.unwrap();
    }
    assert!(desk.fleet().await.margin() < 0);
    assert_eq!(desk.ask(&late).await.unwrap_err(), CatalogError::Doubt);
    desk.ask(&upload().await).await.unwrap();
}
