//! Changing the fleet while editors work.

use std::{io::Write, process::Command, thread, time::Duration};

use protocol::report::{Forecast, NodeState, Saved};
use reqwest::{Method, blocking::Body};

use crate::harness::{
    Blob, Cluster, DEAD_AFTER, Ledger, Ran, SmallDisk, eventually, is_on_the_grid, isolated, nodes,
};

also_with_a_real_delay!(leavers_with_f_shards_crash_mid_handoff(Sqlite), slices_move_out_and_back);

also_on_red_stuff!(
    a_healthy_handoff_copies_and_refuses_nothing(Sqlite),
    leavers_with_f_shards_crash_mid_handoff(Sqlite),
    a_handoff_resumes_after_everything_is_killed,
    a_dead_incoming_node_holds_nothing_up,
    a_stuck_change_says_why_and_can_be_superseded,
    a_newcomer_outlasts_a_shortage_of_file_descriptors_at_its_first_repair,
    slices_move_out_and_back,
    the_data_outlives_every_original_node
);

on_both_ledgers!(
    a_healthy_handoff_copies_and_refuses_nothing,
    leavers_with_f_shards_crash_mid_handoff
);

fn a_healthy_handoff_copies_and_refuses_nothing(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "");
    let mut blobs = cluster.fill();
    cluster.await_healed(&blobs);
    let leaving = nodes(0..2);
    let incoming = cluster.replace(&leaving);
    cluster.await_state(&incoming, NodeState::Joining);
    let plan: Forecast = cluster.operate("epoch plan").json();
    assert_eq!((plan.moved_slices, plan.rebuild_bytes), (100, 0));

    cluster.begin_held_change();
    cluster.under_load(&mut blobs, |traffic| {
        (0..5).for_each(|_| traffic.go_on());
        cluster.await_state(&leaving, NodeState::Retiring);
        cluster.let_finish();
        traffic.go_on();
    });
    cluster.await_state(&leaving, NodeState::Retired);
    cluster.await_state(&incoming, NodeState::Active);
    // What was uploaded during the change went straight to the new holders.
    let copied = cluster.count("node", "sliver_written_bytes", "copy") as f64;
    assert!((0.9..1.1).contains(&(copied / plan.move_bytes as f64)), "{copied} for {plan:?}");

    cluster.wipe(&leaving);
    cluster.await_healed(&blobs);
    cluster.kill(&nodes(2..6));
    cluster.read_back(&blobs);
}

fn leavers_with_f_shards_crash_mid_handoff(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "");
    let mut blobs = cluster.fill();
    cluster.replace(&nodes(0..2));
    cluster.begin_held_change();
    cluster.under_load(&mut blobs, |traffic| {
        cluster.wipe(&nodes(0..2));
        traffic.go_on();
        cluster.let_finish();
    });
    cluster.await_healed(&blobs);

    let rebuilt = cluster.count("node", "sliver_written_bytes", "rebuild");
    let received = cluster.count("node", "network_received_bytes", "rebuild");
    // The grid has to decode most stripes, unless the two nodes were in one band.
    let most = if is_on_the_grid() { 11.0 } else { 1.25 } * rebuilt as f64;
    assert!(rebuilt > 0 && received as f64 <= most, "received {received} to rebuild {rebuilt}");
    assert_eq!(cluster.count("node", "whole_stripe_decodes", ""), 0);
    cluster.kill(&nodes(2..6));
    cluster.read_back(&blobs);
}

#[test]
fn a_handoff_resumes_after_everything_is_killed() {
    let cluster = Cluster::up("");
    let blobs = cluster.fill();
    cluster.replace(&nodes(0..2));
    cluster.begin_held_change();
    cluster.kill(&cluster.names());
    cluster.local("up --detach").ok();
    cluster.read_back(&blobs);
    cluster.let_finish();
    cluster.await_state(&nodes(0..2), NodeState::Retired);

    cluster.local("down").ok();
    cluster.local("up --detach").ok();
    assert!(!cluster.process("node-0").is_alive(), "a retired node was started again");
    assert_eq!(cluster.status().epoch.0, 2);
    cluster.await_healed(&blobs);
}

#[test]
fn a_slow_upload_spans_several_changes() {
    let cluster = Cluster::up("");
    let blob = Blob::random(3 * Blob::stripe() + 4_000_000);
    let (body, mut editor) = std::io::pipe().unwrap();
    let saved: Saved = thread::scope(|scope| {
        let put = cluster.request(Method::PUT, "/v1/blobs").body(Body::new(body));
        let put = scope.spawn(|| put.send().unwrap());
        for (round, part) in blob.bytes().chunks(Blob::stripe() + 1_000_000).enumerate() {
            editor.write_all(part).unwrap();
            let leaving = nodes(2 * round..2 * round + 2);
            cluster.replace(&leaving);
            cluster.change();
            cluster.await_state(&leaving, NodeState::Retired);
            cluster.wipe(&leaving);
        }
        drop(editor);
        put.join().unwrap().error_for_status().unwrap().json().unwrap()
    });
    let stripes = &saved.certificate.stripes;
    assert!(stripes[0].epoch.0 + 2 <= stripes.last().unwrap().epoch.0);
    let blobs = [blob];
    cluster.read_back(&blobs);
    cluster.await_healed(&blobs);
}

/// The nodes that stay would take minutes to read back at the rate of a held change. At ten times
/// that, the change must still end long before it would give up on a successor for being slow.
#[track_caller]
fn await_finish_well_within_the_bound(cluster: &Cluster) {
    cluster.operate("repair-rate 200KB").ok();
    cluster.await_finish();
    let change = cluster.status().changes.pop().unwrap();
    assert!(change.took_seconds < Some(change.bound_seconds - 15.0), "{change:?}");
}

fn a_lost_successor_holds_nothing_up(
    fail: fn(&Cluster, &[String]),
    revive: fn(&Cluster, &[String]),
) {
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    let leaving = nodes(0..1);
    let incoming = cluster.replace(&leaving);
    cluster.begin_held_change();
    cluster.under_load(&mut blobs, |traffic| {
        fail(&cluster, &incoming);
        await_finish_well_within_the_bound(&cluster);
        traffic.go_on();
    });

    let kept = cluster.node("node-0");
    assert_eq!((kept.state, kept.shards), (NodeState::Retiring, 50));
    // With 2f other shards gone, the oldest blobs depend on what the predecessor has kept.
    cluster.freeze(&nodes(1..5));
    cluster.read_back(&blobs[..10]);
    // For a second the gateway makes do with what it had heard before.
    thread::sleep(Duration::from_secs(1));
    cluster.read_back(&blobs[..1]);
    cluster.thaw(&nodes(1..5));

    cluster.operate("repair-rate 50MB").ok();
    revive(&cluster, &incoming);
    cluster.await_state(&leaving, NodeState::Retired);
    cluster.wipe(&leaving);
    cluster.await_healed(&blobs);
}

#[test]
fn a_dead_incoming_node_holds_nothing_up() {
    a_lost_successor_holds_nothing_up(Cluster::kill, Cluster::start);
}

#[test]
fn a_frozen_incoming_node_holds_nothing_up() {
    a_lost_successor_holds_nothing_up(Cluster::freeze, Cluster::thaw);
}

#[test]
fn an_incoming_node_whose_disk_fills_holds_nothing_up() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    let leaving = nodes(0..1);
    let incoming = cluster.replace(&leaving);
    cluster.kill(&incoming);
    let capacity = cluster.node("node-0").capacity;
    let disk = SmallDisk::mount(&cluster.process(&incoming[0]).data_dir, capacity).unwrap();
    cluster.start(&incoming);
    cluster.await_state(&incoming, NodeState::Joining);

    cluster.begin_held_change();
    // The node had as much room as the others, and now has a third of what it will need.
    disk.resize(1_200_000).unwrap();
    cluster.under_load(&mut blobs, |traffic| {
        await_finish_well_within_the_bound(&cluster);
        traffic.go_on();
    });
    let (kept, full) = (cluster.node("node-0"), cluster.node(&incoming[0]));
    assert_eq!((kept.state, kept.shards), (NodeState::Retiring, 50));
    assert_eq!((full.state, full.unready_slices), (NodeState::Active, 50));
    cluster.freeze(&nodes(1..5));
    cluster.read_back(&blobs[..10]);
    cluster.thaw(&nodes(1..5));

    // The next change finds its slices another home, and only then may the predecessor go.
    cluster.operate("repair-rate 50MB").ok();
    cluster.replace(&incoming);
    cluster.change();
    cluster.await_state(&leaving, NodeState::Retired);
    cluster.wipe(&leaving);
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

#[test]
fn a_stuck_change_says_why_and_can_be_superseded() {
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    let incoming = cluster.replace(&nodes(0..3));
    cluster.begin_held_change();
    cluster.kill(&incoming);
    cluster.await_state(&incoming, NodeState::Dead);
    cluster.operate("repair-rate 50MB").ok();

    let why = cluster.status().change.expect("it can't have finished").waiting_for;
    assert!(why.contains(&incoming[0]) && why.contains("--supersede"), "{why}");
    cluster.read_back(&blobs);
    cluster.run("epoch advance").fails(75, "still running");

    cluster.operate("epoch advance --supersede").ok();
    cluster.await_finish();
    cluster.await_state(&nodes(0..3), NodeState::Retired);
    cluster.wipe(&nodes(0..3));
    blobs.extend(cluster.fill());
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

#[test]
fn slices_move_out_and_back() {
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    let node = nodes(0..1);

    // Back before the first move has finished, while the old copies are still there.
    let stand_in = cluster.replace(&node).remove(0);
    cluster.begin_held_change();
    blobs.extend(cluster.fill());
    let swap = |out: &str, back: &str| {
        cluster.operate(&format!("retire --undo {back}")).ok();
        cluster.operate(&format!("retire {out}")).ok();
    };
    swap(&stand_in, "node-0");
    cluster.operate("epoch advance --supersede").ok();
    cluster.let_finish();
    cluster.await_healed(&blobs);

    // Back just after they were released, while the old copies are being deleted.
    cluster.under_load(&mut blobs, |_| {
        for (out, back) in [("node-0", &*stand_in), (&stand_in, "node-0")] {
            swap(out, back);
            cluster.change();
        }
    });
    assert_eq!(cluster.node("node-0").shards, 50);
    cluster.await_healed(&blobs);
    cluster.wipe(&[stand_in]);
    cluster.kill(&nodes(1..5));
    cluster.read_back(&blobs);
}

#[test]
fn the_data_outlives_every_original_node() {
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    cluster.under_load(&mut blobs, |_| {
        for round in 0..4 {
            let leaving = nodes(5 * round..5 * round + 5);
            cluster.replace(&leaving);
            cluster.begin_held_change();
            cluster.wipe(&leaving[..1]);
            cluster.let_finish();
            cluster.await_state(&leaving, NodeState::Retired);
            cluster.wipe(&leaving[1..]);
        }
    });
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

/// No node is in both committees, so for a moment each has to store the high-water mark, and one
/// lacks f shards.
#[test]
fn a_whole_fleet_is_replaced_at_once_and_nothing_is_refused() {
    let cluster = Cluster::up("--coordinators 2");
    let mut blobs = cluster.fill();
    cluster.await_healed(&blobs);
    cluster.replace(&nodes(0..20));
    cluster.under_load(&mut blobs, |traffic| {
        cluster.kill(&nodes(0..1));
        cluster.freeze(&nodes(1..2));
        cluster.change();
        cluster.await_state(&nodes(0..20), NodeState::Retired);
        cluster.wipe(&nodes(1..20));
        traffic.go_on();
    });
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

#[test]
fn changes_start_on_schedule() {
    let cluster = Cluster::up("--auto-epoch 2s");
    let mut blobs = cluster.fill();
    cluster.under_load(&mut blobs, |_| {
        cluster.replace(&nodes(0..1));
        cluster.await_state(&nodes(0..1), NodeState::Retired);
        eventually("epochs go by", || cluster.status().epoch.0 >= 4);
    });
    cluster.await_healed(&blobs);
}

#[test]
fn deaths_start_a_change_early_but_blips_and_blindness_do_not() {
    let cluster = Cluster::up("--auto-epoch 1h");
    let blobs = cluster.fill();

    cluster.freeze(&nodes(0..2));
    cluster.await_state(&nodes(0..2), NodeState::Dead);
    cluster.thaw(&nodes(0..2));
    cluster.await_state(&nodes(0..2), NodeState::Active);

    cluster.freeze(&nodes(0..20));
    thread::sleep(4 * DEAD_AFTER);
    cluster.thaw(&nodes(0..20));
    cluster.await_state(&nodes(0..20), NodeState::Active);
    assert_eq!(cluster.status().epoch.0, 1);

    cluster.wipe(&nodes(0..2));
    eventually("a change starts by itself", || cluster.status().epoch.0 == 2);
    cluster.await_finish();
    cluster.await_healed(&blobs);
}

#[test]
fn a_newcomer_outlasts_a_shortage_of_file_descriptors_at_its_first_repair() {
    let cluster = Cluster::up("--nodes 10 --shards 10 --tolerate 1 --code grid");
    let blobs = [Blob::random(100_000)];
    cluster.put(&blobs[0]);
    let incoming = cluster.replace(&nodes(0..1));
    let pid = format!("--pid={}", cluster.process(&incoming[0]).pid);
    let limit = |files| Ran::of(Command::new("prlimit").args([pid.as_str(), files])).ok();
    // For its connections to be made.
    thread::sleep(Duration::from_secs(2));
    limit("--nofile=0:");
    cluster.operate("epoch advance").ok();
    thread::sleep(Duration::from_secs(3));
    limit("--nofile=1024:");
    cluster.await_state(&nodes(0..1), NodeState::Retired);
    assert!(!cluster.log(&incoming[0]).contains("panicked"));
    cluster.read_back(&blobs);
}
