//! What processes and Prometheus learn from the cluster.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use protocol::processes::TargetGroup;
use reqwest::Method;
use serde_json::Value;

use crate::harness::{Blob, Cluster, Ran, Running, SMALL, eventually, isolated, nodes, wait_for};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

#[test]
fn a_coordinator_that_came_later_is_enough_even_after_a_restart() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    let blobs = cluster.fill();
    let flags = "--secret-file cluster/secret --ledger sqlite://cluster/ledger/ledger.db";
    let mut later = cluster.command(&format!("coordinator {flags} --listen 127.0.0.9:7410"));
    let _later = Running::of(&mut later);
    let callers = [nodes(0..4), vec!["gateway-0".into()]].concat();
    for name in &callers {
        eventually("it has learned", || cluster.log(name).contains(", 127.0.0.9:7410"));
    }
    let saves = || cluster.try_put(&Blob::random(1000)).is_ok_and(|it| it.status().is_success());
    cluster.kill(&["coordinator-0".into()]);
    eventually("uploads go on", saves);
    cluster.change();

    cluster.kill(&callers);
    cluster.start(&callers);
    eventually("uploads go on after the restart", saves);
    cluster.read_back(&blobs);
}

#[test]
fn a_gateway_on_a_copy_of_the_ledger_does_not_learn_the_originals_coordinators() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    let original = wait_for("the ledger has its coordinator's address", || {
        cluster.status().processes.into_iter().find_map(|it| it.address)
    });
    let copy =
        "import sqlite3 as s; s.connect('cluster/ledger/ledger.db').backup(s.connect('copy.db'))";
    Ran::of(Command::new("python3").args(["-c", copy]).current_dir(cluster.path(""))).ok();
    let start = |args: &str| {
        Running::of(&mut cluster.command(&format!("{args} --secret-file cluster/secret")))
    };
    let _running = [
        "coordinator --ledger sqlite://copy.db --listen 127.0.0.8:7410 --name a",
        "coordinator --ledger sqlite://copy.db --listen 127.0.0.9:7410 --name b",
        "gateway --coordinators 127.0.0.8:7410 --coordinators-file known \
         --listen 127.0.0.8:7400 --s3-listen 127.0.0.8:7401",
    ]
    .map(start);
    let known = wait_for("it learns of the copy's other coordinator", || {
        fs::read_to_string(cluster.path("known")).ok().filter(|it| it.contains("127.0.0.9:7410"))
    });
    assert!(!known.contains(&original), "{known}");
}

#[test]
fn every_process_shows_its_version_and_commit() {
    let cluster = Cluster::up(SMALL);
    let printed = cluster.run("--version").ok();
    let version = printed.trim().strip_prefix("shardtide ").unwrap();
    assert!(version.starts_with(concat!(env!("CARGO_PKG_VERSION"), " (")), "{version}");
    eventually("all have said theirs", || {
        cluster.run("nodes").ok().matches(version).count() == 4
            && cluster.status().processes.iter().flat_map(|it| &it.version).eq([version; 2])
    });
}

#[test]
fn prometheus_finds_every_process_and_answers_each_query_of_the_dashboard() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    let (listing, read) = (cluster.listing(), |it| fs::read_to_string(Path::new(DEPLOY).join(it)));
    let settings = read("prometheus.yml").unwrap().replace("https://g1:7400", &listing.gateways[0]);
    fs::write(cluster.path("prometheus.yml"), settings.replace("30s", "1s")).unwrap();
    fs::write(cluster.path("alerts.yml"), read("alerts.yml").unwrap()).unwrap();
    let token = cluster.run("token create prometheus --role monitor").ok();
    fs::write(cluster.path("shardtide-token"), token).unwrap();
    let mut prometheus = Command::new("prometheus");
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]);
    prometheus.arg("--web.listen-address=127.0.0.1:9090").current_dir(cluster.path(""));
    let _prometheus = Running::of(&mut prometheus);
    let query = |expression: &str| {
        let ask = ["query", "instant", "--format=json", "http://127.0.0.1:9090", expression];
        let ran = Ran::of(Command::new("promtool").args(ask));
        serde_json::from_str::<Vec<Value>>(&ran.stdout).unwrap_or_default()
    };
    eventually("it scrapes them all", || query("up == 1").len() == 6);

    // With four shards, one sliver of a large blob takes minutes at a held change's rate.
    let blobs = Vec::from_iter((0..100).map(|_| Blob::random(200_000)));
    blobs.iter().for_each(|blob| drop(cluster.put(blob)));
    cluster.read_back(&blobs);
    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    eventually("it finds the new node", || query("up == 1").len() == 7);
    let targets = || cluster.request(Method::GET, "/v1/targets").send().ok()?.json().ok();
    let groups: Vec<TargetGroup> = wait_for("the targets", targets);
    assert_eq!(
        BTreeSet::from_iter(groups.iter().map(|it| format!("http://{}/metrics", it.targets[0]))),
        BTreeSet::from_iter(cluster.listing().processes.into_iter().map(|it| it.metrics))
    );

    let dashboard: Value = serde_json::from_str(&read("dashboard.json").unwrap()).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let expression = target["expr"].as_str().unwrap().replace("$cluster", "archive");
            let expression = expression.replace("$__rate_interval", "1m");
            eventually(&expression, || !query(&expression).is_empty());
        }
    }
}
