//! `status` counts what the disks lack, and not only which processes are running.

use std::{
    fs,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use protocol::report::{NodeState, Status};

use crate::harness::{Blob, Cluster, DEAD_AFTER, SMALL, eventually, files, nodes, wait_for};

also_on_red_stuff!(
    a_disk_that_is_only_a_little_old_counts_against_f_until_it_has_healed,
    a_leaver_that_returns_with_an_old_disk_counts_against_f,
    a_lost_blob_is_named_and_holds_up_no_change,
    a_node_that_has_missed_uploads_counts_against_f_until_it_has_caught_up,
    a_successor_that_returns_with_an_old_disk_counts_against_f,
    a_successor_whose_disk_is_only_a_little_old_never_passes_for_sound,
    nodes_that_were_replaced_while_away_keep_the_blobs_that_seemed_lost_without_them
);

#[test]
fn a_node_that_has_missed_uploads_counts_against_f_until_it_has_caught_up() {
    let (cluster, dozer) = (Cluster::up(""), nodes(0..1));
    cluster.operate("repair-rate 20KB").ok();
    cluster.freeze(&dozer);
    // Until the gateway gives up on it, what it is sent waits in its socket.
    cluster.await_state(&dozer, NodeState::Dead);
    cluster.fill();
    sleep(2 * DEAD_AFTER);
    let blobs = cluster.fill();
    cluster.thaw(&dozer);
    cluster.await_state(&dozer, NodeState::Active);

    eventually("it shows", || cluster.node("node-0").behind);
    assert_eq!((cluster.status().margin_shards, cluster.node("node-0").fault), (50, None));
    cluster.run("maintenance node-1 node-2").fails(1, "catching up");

    cluster.operate("repair-rate 50MB").ok();
    eventually("it has caught up", || cluster.status().margin_shards == 100);
    assert_eq!(cluster.fsck().degraded, 0);
    cluster.read_back(&blobs);
}

fn an_old_disk_in_mid_handoff_counts_against_f(name: &str) {
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    cluster.snapshot("node-0", &cluster.path("node-0"));
    blobs.extend(cluster.fill());
    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    cluster.snapshot("node-20", &cluster.path("node-20"));
    blobs.extend(cluster.fill());
    eventually("a handoff alone is no failure", || cluster.status().margin_shards == 100);

    cluster.swap_disk(name, &cluster.path(name));
    cluster.start_and_await_reports(&[name.into()]);
    // Any successor counts for a moment after a restart, but only one that lacks uploads is behind.
    let is_explained = || name == "node-0" || cluster.node(name).behind;
    eventually("it shows", || is_explained() && cluster.status().margin_shards == 50);
    assert!(cluster.status().changing && cluster.node(name).fault.is_none());
    cluster.let_finish();
    cluster.await_healed(&blobs);
    eventually("it has healed", || cluster.status().margin_shards == 100);
}

#[test]
fn a_leaver_that_returns_with_an_old_disk_counts_against_f() {
    an_old_disk_in_mid_handoff_counts_against_f("node-0");
}

#[test]
fn a_successor_that_returns_with_an_old_disk_counts_against_f() {
    an_old_disk_in_mid_handoff_counts_against_f("node-20");
}

/// Nothing shows at the join that it lacks an upload, and its report is like any successor's.
#[test]
fn a_successor_whose_disk_is_only_a_little_old_never_passes_for_sound() {
    let (cluster, successor) = (Cluster::up("--dead-after 1h"), nodes(20..21));
    let (old, margin) = (cluster.path("old"), || cluster.status().margin_shards);
    let mut blobs = cluster.fill();
    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    cluster.kill(&successor);
    cluster.start(&successor);
    eventually("a restart on its own disk is soon no failure", || margin() == 100);

    cluster.snapshot(&successor[0], &old);
    blobs.push(Blob::random(40_000_000));
    cluster.put(blobs.last().unwrap());
    swap_all_but_the_identity(&cluster, &successor, &old);
    cluster.start(&successor);
    eventually("it has joined", || margin() == 50);
    let joined = Instant::now();
    while joined.elapsed() < Duration::from_secs(8) {
        assert!(margin() <= 50, "it passes for sound");
    }
    cluster.let_finish();
    cluster.await_healed(&blobs);
    eventually("it has healed", || margin() == 100);
}

#[test]
fn a_successor_that_restarts_waits_for_no_dead_predecessor_to_count_as_sound() {
    let cluster = Cluster::up("");
    let blobs = cluster.fill();
    cluster.await_healed(&blobs);
    cluster.kill(&nodes(0..1));
    cluster.await_state(&nodes(0..1), NodeState::Dead);
    // So it succeeds both the dead node and a living one.
    let successors = cluster.add(1);
    cluster.operate("retire node-0 node-1 node-2").ok();
    cluster.begin_held_change();
    cluster.kill(&successors);
    cluster.start_and_await_reports(&successors);
    eventually("only the dead node's shards count", || cluster.status().margin_shards >= 50);
    cluster.let_finish();
}

/// Each node has f shards. One leaver is dead, so the old committee has no margin left.
#[test]
fn a_successor_counts_in_the_new_committee_only_if_it_lacks_an_upload_of_this_epoch() {
    let cluster = Cluster::up(SMALL);
    let mut blobs = vec![];
    let mut put = || {
        blobs.push(Blob::random(20_000_000));
        cluster.put(blobs.last().unwrap());
    };
    (0..4).for_each(|_| put());
    cluster.kill(&nodes(0..1));
    cluster.await_state(&nodes(0..1), NodeState::Dead);
    let successors = cluster.replace(&nodes(0..2));
    cluster.operate("repair-rate 20KB").ok();
    cluster.operate("epoch advance").ok();
    let may_go = |name: &String| {
        let is_let = cluster.run(&format!("maintenance {name}")).code == 0;
        cluster.operate(&format!("maintenance {name} --end")).ok();
        is_let
    };
    put();
    eventually("either may go", || successors.iter().all(may_go));
    // After a restart only the ledger can say which stripes are of this epoch.
    cluster.kill(&successors[..1]);
    cluster.start_and_await_reports(&successors[..1]);
    eventually("either may go after a restart", || successors.iter().all(may_go));

    cluster.kill(&successors[..1]);
    put();
    cluster.start_and_await_reports(&successors[..1]);
    let joined = Instant::now();
    while joined.elapsed() < Duration::from_secs(8) {
        assert!(!may_go(&successors[1]), "the upload that one has missed is on too few others");
    }
    cluster.let_finish();
    cluster.await_healed(&blobs);
}

#[test]
fn a_lost_blob_is_named_and_holds_up_no_change() {
    let cluster = Cluster::up("");
    let lost = Blob::random(5_000_000);
    cluster.put(&lost);
    cluster.wipe(&nodes(0..8));
    // While they are away it is named too, as out of reach, and nothing can be uploaded.
    cluster.start_and_await_reports(&nodes(0..8));
    let names = |status: &Status| Vec::from_iter(status.lost_blobs.iter().map(ToString::to_string));
    let named = || names(&cluster.status());
    let status =
        wait_for("it is named", || Some(cluster.status()).filter(|it| names(it) == [&*lost.id]));
    assert!(status.warnings[0].contains(&lost.id), "{:?}", status.warnings);

    // One leaver has its part of the lost blob, and the other never had any.
    let mut blobs = cluster.fill();
    let emptied = nodes(7..8);
    let successor = cluster.replace(&emptied);
    cluster.change();
    for leaving in [nodes(8..9), successor] {
        cluster.replace(&leaving);
        cluster.change();
        cluster.await_state(&leaving, NodeState::Retired);
        cluster.wipe(&leaving);
    }
    cluster.read_back(&blobs);
    assert!(cluster.status().margin_shards < 0);

    cluster.put(&lost);
    eventually("all is well", || named().is_empty() && cluster.status().margin_shards == 100);
    cluster.await_state(&emptied, NodeState::Retired);
    blobs.push(lost);
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

/// The change can't tell these nodes from ones that are gone for good.
#[test]
fn nodes_that_were_replaced_while_away_keep_the_blobs_that_seemed_lost_without_them() {
    let (cluster, away) = (Cluster::up(""), nodes(0..8));
    let blobs = cluster.fill();
    cluster.await_healed(&blobs);
    cluster.kill(&away);
    cluster.await_state(&away, NodeState::Dead);
    cluster.replace(&away);
    cluster.change();
    sleep(DEAD_AFTER);
    assert!(!cluster.status().lost_blobs.is_empty());
    assert!(away.iter().all(|name| cluster.node(name).state == NodeState::Dead));

    cluster.start(&away);
    cluster.await_state(&away, NodeState::Retired);
    cluster.wipe(&away);
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

/// They answer that they have nothing, and that is true only until their disks are mounted.
#[test]
fn nodes_that_were_replaced_while_empty_keep_the_blobs_that_seemed_lost_without_their_disks() {
    let (cluster, empty) = (Cluster::up(""), nodes(0..8));
    let blobs = cluster.fill();
    cluster.await_healed(&blobs);
    empty.iter().for_each(|name| cluster.snapshot(name, &cluster.path(name)));
    cluster.wipe(&empty);
    cluster.start(&empty);
    cluster.replace(&empty);
    cluster.change();
    sleep(2 * DEAD_AFTER);
    assert!(empty.iter().all(|name| cluster.node(name).state == NodeState::Retiring));

    empty.iter().for_each(|name| cluster.swap_disk(name, &cluster.path(name)));
    cluster.start(&empty);
    cluster.await_state(&empty, NodeState::Retired);
    cluster.wipe(&empty);
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

#[test]
fn the_log_follows_a_change_with_a_crash() {
    let cluster = Cluster::up("");
    cluster.fill();
    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    cluster.kill(&nodes(0..1));
    cluster.await_state(&nodes(0..1), NodeState::Dead);
    cluster.let_finish();
    cluster.start(&nodes(0..1));
    eventually("it is back", || cluster.log("coordinator-0").contains("well again"));
    for words in [
        ["has joined", "node-20"],
        ["switched", "epoch=2"],
        ["no heartbeat", "node-0"],
        ["has finished", "epoch=2"],
        ["released", "node-0"],
        ["safe to unplug", "node-0"],
    ] {
        cluster.assert_logged("coordinator-0", &words);
    }
}

fn swap_all_but_the_identity(cluster: &Cluster, node: &[String], old: &Path) {
    cluster.freeze(node);
    let mut identities = files(&cluster.process(&node[0]).data_dir);
    identities.retain(|it| it.file_name().unwrap().to_string_lossy().starts_with("identity"));
    assert_eq!(identities.len(), 2);
    for identity in identities {
        fs::copy(&identity, old.join(identity.file_name().unwrap())).unwrap();
    }
    cluster.swap_disk(&node[0], old);
}

/// Its identity files have the newest mark, so nothing shows at the join that it lacks an upload.
#[test]
fn a_disk_that_is_only_a_little_old_counts_against_f_until_it_has_healed() {
    let (cluster, node) = (Cluster::up(&format!("{SMALL} --dead-after 1h")), nodes(0..1));
    let (old, blobs) = (cluster.path("old"), [Blob::random(40_000_000)]);
    cluster.snapshot(&node[0], &old);
    cluster.put(&blobs[0]);
    cluster.await_healed(&blobs);
    cluster.operate("repair-rate 20KB").ok();
    swap_all_but_the_identity(&cluster, &node, &old);
    cluster.start(&node);

    eventually("it counts", || cluster.status().margin_shards == 0);
    assert_eq!(cluster.fsck().degraded, 1);
    assert_eq!(cluster.status().margin_shards, 0);
    cluster.operate("repair-rate 50MB").ok();
    eventually("it has healed", || cluster.status().margin_shards == 1);
    assert_eq!(cluster.fsck().degraded, 0);
}
