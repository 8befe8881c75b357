//! Only the ledger has the settings, and only a command changes them.

use std::{collections::BTreeMap, fs};

use protocol::report::NodeState;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Blob, Cluster, SMALL, eventually, is_on_the_grid, nodes};

also_on_red_stuff!(a_coordinators_file_undoes_no_command_and_gets_a_warning_that_names_one);

fn settings(cluster: &Cluster) -> BTreeMap<String, String> {
    cluster.operate("settings").json()
}

fn restart_coordinator(cluster: &Cluster) {
    cluster.kill(&["coordinator-0".into()]);
    cluster.local("start coordinator-0").ok();
}

#[test]
fn settings_are_shown_and_changed_and_bad_ones_are_refused() {
    let cluster = Cluster::up(SMALL);
    let before = settings(&cluster);
    assert!(before.keys().eq([
        "auto-epoch",
        "dead-after",
        "delete-after",
        "least-grace",
        "longest-lock",
        "read-back-turns",
        "read-leases",
        "repair-rate",
        "rewrite-plain"
    ]));
    cluster.run("settings shards 5").fails(2, "there are auto-epoch, ");
    cluster.run("settings dead-after soon").fails(1, "dead-after can't be \"soon\"");
    cluster.run("settings dead-after 1ms").fails(1, "so short");
    cluster.run("settings dead-after 500000000000y").fails(1, "at most");
    let unknown = cluster.request(Method::PUT, "/v1/settings/shards").json(&json!({"value": "5"}));
    assert_eq!(unknown.send().unwrap().status(), 400);
    assert_eq!(settings(&cluster), before);

    assert_eq!(cluster.run("settings repair-rate 2MB").ok(), "repair-rate  2000000\n");
    assert_eq!(cluster.status().repair_rate, 2_000_000);
    cluster.operate("repair-rate 3MB").ok();
    assert_eq!(cluster.run("settings repair-rate").ok(), "repair-rate  3000000\n");
}

#[test]
fn a_running_cluster_follows_dead_after_and_auto_epoch() {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 1h"));
    cluster.kill(&nodes(0..1));
    cluster.operate("settings dead-after 3s").ok();
    cluster.await_state(&nodes(0..1), NodeState::Dead);
    cluster.start(&nodes(0..1));
    let epoch = cluster.status().epoch;
    cluster.operate("settings auto-epoch 1s").ok();
    eventually("a change starts by itself", || cluster.status().epoch > epoch);
}

#[test]
fn a_setting_takes_effect_with_a_warning_if_no_node_can_store_it() {
    let cluster = Cluster::up(SMALL);
    cluster.kill(&nodes(0..4));
    let changed = cluster.run("settings dead-after 1h");
    assert!(changed.stderr.contains("too few nodes have stored this"), "{}", changed.stderr);
    assert_eq!(changed.ok(), "dead-after  1h\n");
}

#[test]
fn a_coordinators_file_undoes_no_command_and_gets_a_warning_that_names_one() {
    let cluster = Cluster::up(&format!("{SMALL} --repair-rate 7MB"));
    cluster.operate("settings delete-after 30d").ok();
    cluster.operate("repair-rate auto").ok();
    let before = settings(&cluster);
    restart_coordinator(&cluster);
    assert_eq!(settings(&cluster), before);
    let logged = |words: &[&str]| cluster.assert_logged("coordinator-0", words);
    logged(&["has delete-after 30days", "`shardtide settings delete-after "]);
    logged(&["has repair-rate auto", "`shardtide settings repair-rate 7000000`"]);
    assert!(!cluster.log("coordinator-0").contains("settings dead-after"));

    // No command could make this true.
    let flags = "--config cluster/config/coordinator-0.toml --listen 127.0.0.1:0";
    let shards = if is_on_the_grid() { 1000 } else { 999 };
    cluster.run(&format!("coordinator {flags} --shards {shards}")).fails(2, "has shards = 4");
}

#[test]
fn commands_outlast_a_rebuild_from_an_older_backup_or_from_none() {
    let db = ledger::testing::Scratch::sqlite();
    let flags = format!("{SMALL} --repair-rate 7MB --ledger {}", db.url());
    let cluster = Cluster::up(&flags);
    cluster.put(&Blob::random(1000));
    cluster.operate("settings dead-after 1m").ok();
    db.back_up();
    for command in ["dead-after 4s", "auto-epoch 20d", "repair-rate 1MB", "repair-rate auto"] {
        cluster.operate(&format!("settings {command}")).ok();
    }
    let before = settings(&cluster);
    for has_a_backup in [true, false] {
        cluster.local("down").ok();
        if has_a_backup {
            db.restore()
        } else {
            db.lose()
        }
        cluster.run("ledger rebuild --dir cluster --abandon-fragments").ok();
        assert_eq!(settings(&cluster), before, "with a backup: {has_a_backup}");
    }
}

/// The rebuild's own flags are for what the record lacks.
#[test]
fn so_do_the_settings_that_a_cluster_was_founded_with() {
    let cluster = Cluster::up(&format!("{SMALL} --repair-rate 7MB --delete-after 30d"));
    cluster.put(&Blob::random(1000));
    let before = settings(&cluster);
    cluster.local("down").ok();
    fs::remove_dir_all(cluster.path("cluster/ledger")).unwrap();
    let state = cluster.path("cluster/local.json");
    let other = fs::read_to_string(&state).unwrap().replace("7000000", "8000000");
    assert!(other.contains("8000000"));
    fs::write(state, other).unwrap();
    cluster.run("ledger rebuild --dir cluster --abandon-fragments").ok();
    assert_eq!(settings(&cluster), before);
}

#[test]
fn read_leases_answer_for_the_nodes_until_they_are_turned_off() {
    let cluster =
        Cluster::up("--nodes 10 --shards 10 --tolerate 2 --dead-after 1h --read-leases always");
    // How many more hits and misses a denial has made.
    let deny = || {
        let count =
            || ["read_lease_hits", "read_lease_misses"].map(|it| cluster.count("gateway", it, ""));
        let (before, status) = (count(), cluster.get(&Blob::random(100)).status());
        assert_eq!(status, 404);
        [0, 1].map(|nth| count()[nth] - before[nth])
    };
    eventually("a lease answers", || deny()[0] > 0);
    cluster.put(&Blob::random(1000));
    cluster.run("settings read-leases never").ok();
    eventually("no group is asked", || deny() == [0, 0]);
    eventually("the leases end", || cluster.gauge("node", "read_lease", "") == 0);
}
