//! Nodes that lack what they should hold, or hold what they shouldn't.

use std::fs;

use protocol::report::{BlobHealth, NodeState};
use reqwest::Method;

use crate::harness::{Blob, Cluster, Ledger, cut_upload, eventually, nodes};

also_on_red_stuff!(
    f_shards_miss_a_write_and_f_others_crash,
    an_old_disk_catches_up,
    flipped_bits_are_never_served_or_handed_on,
    a_node_wakes_several_epochs_late,
    an_empty_disk_is_filled_again,
    the_scrub_finds_rot_that_nobody_reads,
    uploading_a_lost_blob_again_brings_it_back(Sqlite)
);

/// Without `fsck`, which would point the node at what it lacks.
#[track_caller]
fn await_rebuilding(cluster: &Cluster, name: &str) {
    eventually("it heals by itself", || cluster.count(name, "sliver_written_bytes", "rebuild") > 0);
}

/// With 2f other shards gone, every read depends on the first nodes' slivers being right.
#[track_caller]
fn assert_healed(cluster: &Cluster, blobs: &[Blob]) {
    cluster.await_healed(blobs);
    assert_eq!(cluster.count("node", "whole_stripe_decodes", ""), 0);
    cluster.kill(&nodes(16..20));
    cluster.read_back(blobs);
}

#[test]
fn f_shards_miss_a_write_and_f_others_crash() {
    let cluster = Cluster::up("");
    let (absent, crashed) = (nodes(0..2), nodes(2..4));
    cluster.kill(&absent);
    let blobs = cluster.fill();
    // The gateway would go on offering the missed slivers.
    let gone = [&crashed[..], &["gateway-0".into()]].concat();
    cluster.wipe(&gone);
    cluster.start(&[&absent[..], &gone[2..]].concat());

    cluster.replace(&crashed);
    cluster.change();
    assert_healed(&cluster, &blobs);
}

#[test]
fn an_empty_disk_is_filled_again() {
    let cluster = Cluster::up("");
    let blobs = cluster.fill();
    cluster.change();
    cluster.operate("repair-rate 20KB").ok();
    cluster.wipe(&nodes(0..1));
    cluster.start(&nodes(0..1));
    assert_eq!(cluster.status().margin_shards, 50, "it counts against f");

    await_rebuilding(&cluster, "node-0");
    assert_eq!(cluster.node("node-0").unready_slices, 50, "it vouches for what it lacks");
    assert!(cluster.fsck().degraded > 0);
    cluster.read_back(&blobs);
    assert_eq!(cluster.status().margin_shards, 50, "it counted only as a restart");
    cluster.operate("repair-rate 50MB").ok();
    assert_healed(&cluster, &blobs);
}

on_both_ledgers!(uploading_a_lost_blob_again_brings_it_back);

fn uploading_a_lost_blob_again_brings_it_back(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "");
    // Each fills nearly all its rows, so no loss falls on empty slivers alone. `put` sends the
    // second in parts, and only if the cluster needs it.
    let blobs = [Blob::random(10_000_000), Blob::random(20_000_000)];
    let saved = Vec::from_iter(blobs.iter().map(|blob| cluster.put(blob)));
    cluster.await_healed(&blobs);
    assert_eq!(cluster.put(&blobs[1]).certificate, saved[1].certificate, "it was safe");
    cluster.operate("repair-rate 20KB").ok();
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is beyond f", || cluster.status().margin_shards == -50);
    let fresh = cluster.put(&blobs[1]).certificate;
    assert_ne!(fresh, saved[1].certificate, "it could be read, but wasn't safe");

    cluster.wipe(&nodes(0..8));
    cluster.start(&nodes(0..8));
    eventually("the loss is known", || cluster.status().margin_shards == -300);
    assert_eq!(cluster.fsck().unreadable, 2);

    for blob in &blobs {
        fs::write(cluster.path("master"), blob.bytes()).unwrap();
        assert_eq!(cluster.run("put master").ok().trim(), blob.id);
    }
    cluster.read_back(&blobs);
    cluster.operate("repair-rate 50MB").ok();
    cluster.change();
    assert_healed(&cluster, &blobs);
}

#[test]
fn an_old_disk_catches_up() {
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    cluster.snapshot("node-0", &cluster.path("old"));
    blobs.extend(cluster.fill());
    cluster.replace(&nodes(5..6));
    cluster.change();
    blobs.extend(cluster.fill());

    cluster.swap_disk("node-0", &cluster.path("old"));
    cluster.start(&nodes(0..1));
    cluster.read_back(&blobs);
    await_rebuilding(&cluster, "node-0");
    assert_healed(&cluster, &blobs);
}

#[test]
fn flipped_bits_are_never_served_or_handed_on() {
    let cluster = Cluster::up("");
    let blobs = cluster.fill();
    cluster.await_healed(&blobs);
    cluster.operate("repair-rate 20KB").ok();
    cluster.rot("node-0");
    cluster.rot("node-1");
    assert!(cluster.fsck().degraded > 0);
    cluster.operate("repair-rate 50MB").ok();
    cluster.await_healed(&blobs);

    // This time nobody has looked, and the rotten node is the source of a handoff.
    cluster.rot("node-0");
    cluster.rot("node-1");
    cluster.replace(&nodes(1..2));
    cluster.change();
    cluster.read_back(&blobs);
    cluster.await_state(&nodes(1..2), NodeState::Retired);
    cluster.wipe(&nodes(1..2));
    assert_healed(&cluster, &blobs);
}

#[test]
fn the_scrub_finds_rot_that_nobody_reads() {
    let cluster = Cluster::up("");
    let blobs = cluster.fill();
    cluster.await_healed(&blobs);
    let count = |counter| cluster.count("node-0", counter, "");
    let stored = || cluster.gauge("node-0", "stored_bytes", "");
    let (whole, scrubs) = (stored(), count("scrubs"));
    cluster.rot("node-0");

    eventually("a scrub has ended", || count("scrubs") > scrubs);
    let found = count("rotten_slivers");
    assert!(found > 0);
    // A doubted sliver still counts as stored. Asking for a blob's health reads nothing.
    let is_whole = |blob: &Blob| {
        let health =
            cluster.request(Method::GET, &format!("{}/health", blob.path())).send().unwrap();
        let health: BlobHealth = health.json().unwrap();
        health.stripes.iter().all(|it| it.complete == health.shards)
    };
    eventually("it heals by itself", || stored() == whole && blobs.iter().all(is_whole));
    assert_eq!((cluster.fsck().degraded, count("rotten_slivers")), (0, found));
    assert_healed(&cluster, &blobs);
}

#[test]
fn a_node_wakes_several_epochs_late() {
    let cluster = Cluster::up("");
    let mut blobs = cluster.fill();
    let sleeper = nodes(0..1);
    cluster.freeze(&sleeper);
    cluster.await_state(&sleeper, NodeState::Dead);
    for round in 1..4 {
        cluster.replace(&nodes(round..round + 1));
        cluster.change();
        blobs.extend(cluster.fill());
    }
    assert_eq!(cluster.node("node-0").shards, 0);

    cluster.thaw(&sleeper);
    cluster.await_state(&sleeper, NodeState::Joining);
    cluster.under_load(&mut blobs, |_| cluster.change());
    assert!(cluster.node("node-0").shards >= 45);
    cluster.await_healed(&blobs);
    cluster.kill(&nodes(17..20));
    cluster.read_back(&blobs);
}

#[test]
fn garbage_gives_its_space_back() {
    let cluster = Cluster::up("");
    let blobs = [Blob::random(2 * Blob::stripe())];
    cluster.put(&blobs[0]);
    cluster.await_healed(&blobs);
    let disks = || cluster.disk_bytes(&nodes(0..20));
    let (data, lean) = (blobs[0].len as u64, disks());
    let assert_returns = |what| eventually(what, || disks() < lean + data / 4);
    let written = || cluster.count("node", "sliver_written_bytes", "upload");

    let before = written();
    let part = Blob::random(4 * Blob::stripe()).bytes();
    cut_upload(&cluster, "content-length: 1000000000\r\n\r\n", &part);
    eventually("the cut upload reached the disks", || written() > before + data);
    assert_returns("a cut upload's space is given back");

    // An upload whose gateway dies is nobody's to give up.
    let (body, mut editor) = std::io::pipe().unwrap();
    let put = cluster.request(reqwest::Method::PUT, "/v1/blobs");
    std::thread::spawn(|| put.body(reqwest::blocking::Body::new(body)).send());
    std::io::Write::write_all(&mut editor, &part).unwrap();
    eventually("the open upload reached the disks", || disks() > lean + 2 * data);
    cluster.kill(&["gateway-0".into()]);
    cluster.start(&["gateway-0".into()]);
    assert_returns("a dead gateway's space is given back");

    let full = cluster.disk_bytes(&nodes(0..1));
    cluster.replace(&nodes(0..1));
    cluster.change();
    eventually("released slices are deleted", || cluster.disk_bytes(&nodes(0..1)) < full / 4);
    cluster.await_healed(&blobs);
    let ratio = cluster.disk_bytes(&nodes(1..21)) as f64 / data as f64;
    assert!(ratio < 2.6, "the disks hold {ratio} times the data");
    cluster.read_back(&blobs);
}
