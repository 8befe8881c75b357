//! How much a change moves, and how fast, going by the nodes' counters.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Instant,
};

use protocol::report::{Forecast, NodeState};

use crate::harness::{Blob, Cluster, DEAD_AFTER, Over, eventually, nodes};

also_on_red_stuff!(
    repair_keeps_to_a_rate_that_is_lowered_and_raised,
    a_handoff_of_a_few_small_blobs_copies_what_its_plan_said
);

/// Bytes received and bytes read: by a successor that copies and one that rebuilds, by the
/// first one's predecessor, and by one of the second one's helpers.
fn repair_bytes(cluster: &Cluster) -> Vec<u64> {
    let bytes = |name, counter| ["copy", "rebuild"].map(|to| cluster.count(name, counter, to));
    let budgets = |name| ["network_received_bytes", "disk_read_bytes"].map(|it| bytes(name, it));
    let watched = ["node-20", "node-21", "node-0", "node-5"];
    watched.into_iter().flat_map(budgets).map(|[copy, rebuild]| copy + rebuild).collect()
}

/// A batch is paid for before it is counted. Three may be under way, of about 135 KB each here.
const PREPAID: f64 = 450_000.0;

/// Sets the rate, and watches 2 MB go by. A slow machine can't fail this.
#[track_caller]
fn assert_keeps_to(cluster: &Cluster, rate: u64) {
    cluster.operate(&format!("repair-rate {rate}")).ok();
    // A node that took longer to hear of it would count as dead.
    thread::sleep(DEAD_AFTER);
    let (began, before) = (Instant::now(), repair_bytes(cluster));
    eventually("repair goes on", || {
        let spent = repair_bytes(cluster).into_iter().zip(&before).map(|(now, then)| now - then);
        let spent: Vec<_> = spent.collect();
        let allowed = (rate as f64 * began.elapsed().as_secs_f64() + PREPAID) as u64;
        assert!(spent.iter().all(|&bytes| bytes <= allowed), "{spent:?}, of {allowed} each");
        spent.iter().any(|&bytes| bytes >= 2_000_000)
    });
}

#[test]
fn repair_keeps_to_a_rate_that_is_lowered_and_raised() {
    let cluster = Cluster::up("--repair-rate 600KB");
    let blobs: Vec<_> = (0..300).map(|_| Blob::random(400_000)).collect();
    blobs.iter().for_each(|blob| _ = cluster.put(blob));
    cluster.await_healed(&blobs);
    cluster.replace(&nodes(0..2));
    cluster.kill(&nodes(1..2));
    cluster.await_state(&nodes(1..2), NodeState::Dead);
    cluster.operate("epoch advance").ok();

    for rate in [600_000, 200_000, 800_000] {
        assert_keeps_to(&cluster, rate);
    }
    cluster.operate("repair-rate 20KB").ok();
    cluster.let_finish();
    cluster.await_healed(&blobs);
}

#[test]
fn a_handoff_of_a_few_small_blobs_copies_what_its_plan_said() {
    let cluster = Cluster::up("");
    let blobs = Vec::from_iter((0..4).map(|_| Blob::random(300_000)));
    blobs.iter().for_each(|blob| _ = cluster.put(blob));
    cluster.await_healed(&blobs);
    for first in [0, 2, 4] {
        let successors = cluster.replace(&nodes(first..first + 2));
        cluster.await_state(&successors, NodeState::Joining);
        let plan: Forecast = cluster.operate("epoch plan").json();
        cluster.change();
        let copied = successors.iter().map(|it| cluster.count(it, "sliver_written_bytes", "copy"));
        let at_the_switch = cluster.status().changes.last().unwrap().move_bytes;
        assert_eq!((copied.sum::<u64>(), at_the_switch), (plan.move_bytes, plan.move_bytes));
    }
}

#[test]
fn uploading_flat_out_adds_nothing_to_what_a_change_moves() {
    let cluster = Cluster::up("");
    cluster.fill();
    cluster.replace(&nodes(0..2));
    let (uploaded, over) = (AtomicU64::new(0), AtomicBool::new(false));
    let upload = || {
        while !over.load(Relaxed) {
            uploaded.fetch_add(cluster.put(&Blob::random(300_000)).size, Relaxed);
        }
    };
    let planned = thread::scope(|scope| {
        let _end = Over(&over);
        (0..4).for_each(|_| _ = scope.spawn(upload));
        cluster.begin_held_change();
        let status = cluster.status();
        eventually("the archive has doubled", || uploaded.load(Relaxed) > 2 * status.bytes);
        cluster.let_finish();
        status.change.unwrap().total_bytes
    });
    cluster.await_state(&nodes(0..2), NodeState::Retired);
    let written = |purpose| cluster.count("node", "sliver_written_bytes", purpose);
    let moved = written("copy") + written("rebuild");
    assert!(10 * moved <= 11 * planned, "{moved} bytes moved, of {planned} at the switch");
}
