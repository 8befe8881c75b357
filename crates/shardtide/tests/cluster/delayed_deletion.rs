//! Nodes wait before they delete, so a ledger that goes back unannounced costs no blob.

use std::thread::sleep;

use ledger::testing::Scratch;
use protocol::report::NodeState;
use reqwest::Method;
use serde_json::json;

use crate::harness::{
    Blob, Cluster, DEAD_AFTER, SMALL, SmallDisk, cut_upload, eventually, isolated, nodes, psql,
};

/// Runs statements for each of the ledger's tables, which `%1$I` stands for, in one transaction.
fn for_each_table(db: &Scratch, statements: &str) {
    db.execute(&format!(
        "DO $$ DECLARE name text; BEGIN
           LOCK head;
           FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' LOOP
             EXECUTE format('{statements}', name);
           END LOOP;
         END $$"
    ));
}

fn commit_number(db: &Scratch) -> u64 {
    psql(&db.url(), "SELECT commit_number FROM head").parse().unwrap()
}

fn warns(cluster: &Cluster, words: &str) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.contains(words))
}

/// The rows are put back by hand, under a coordinator that saw none of what they lack. The ledger
/// then passes every commit number that could give it away before any node is heard.
#[test]
fn a_ledger_that_goes_back_unannounced_costs_a_recovery_and_no_blob() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("--coordinators 2 --delete-after 1h --ledger {}", db.url()));
    let mut blobs = vec![Blob::random(500_000)];
    cluster.put(&blobs[0]);
    // Over 2f shards will move, so the released slices are needed too.
    let (all, successors) = (nodes(0..26), cluster.replace(&nodes(0..6)));
    let sleeper = ["coordinator-1".into()];
    cluster.freeze(&sleeper);
    sleep(DEAD_AFTER);
    db.execute("CREATE SCHEMA saved");
    for_each_table(&db, "CREATE TABLE saved.%1$I AS TABLE %1$I");

    cluster.change();
    blobs.extend(cluster.fill());
    cluster.await_healed(&blobs);
    cluster.await_state(&nodes(0..6), NodeState::Retired);
    eventually("the release is logged", || cluster.log("node-0").contains("slices are released"));
    let stored = |who: &str| cluster.gauge(who, "stored_bytes", "");
    let (before, of_a_successor) = (stored("node"), stored(&successors[0]));

    cluster.freeze(&all);
    cluster.kill(&["coordinator-0".into(), "gateway-0".into()]);
    let lost = commit_number(&db);
    for_each_table(&db, "DELETE FROM %1$I; INSERT INTO %1$I TABLE saved.%1$I");
    cluster.thaw(&sleeper);
    cluster.start(&["gateway-0".into()]);
    while commit_number(&db) <= lost {
        for rate in 50_000_000..50_000_020 {
            let command = cluster.request(Method::PUT, "/v1/repair-rate");
            command.json(&json!({"bytes_per_second": rate})).send().unwrap();
        }
    }
    cluster.thaw(&all);
    eventually("a certified blob is denied", || cluster.get(&blobs[5]).status() == 404);
    eventually("status says so", || warns(&cluster, "The ledger has gone back"));
    assert!(cluster.gauge("coordinator", "forgotten_stripes", "") > 0);

    // With that the nodes forget what they knew, and only the delay is left to save the blobs.
    cluster.kill(&all);
    cluster.start(&all);
    let condemned = |who: &str| cluster.gauge(who, "condemned_bytes", "");
    eventually("the lost stripes are condemned", || condemned("node-10") > 0);
    eventually("the moved slices are condemned", || condemned(&successors[0]) == of_a_successor);
    sleep(DEAD_AFTER);
    assert!(stored("node") >= before, "{} bytes are left of {before}", stored("node"));

    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.read_back(&blobs);
    cluster.await_healed(&blobs);
}

#[test]
fn deleted_blobs_and_aborted_uploads_raise_no_alarm() {
    let cluster = Cluster::up("");
    cluster.run("retention --grace 0s").ok();
    let blobs = cluster.fill();
    cluster.put(&blobs[5]);
    let part = Blob::random(2 * Blob::stripe() + 5).bytes();
    cut_upload(&cluster, &format!("content-length: {}\r\n\r\n", 2 * part.len()), &part);
    // These reach most nodes, and are never certified.
    cluster.kill(&nodes(0..3));
    assert_eq!(cluster.try_put(&Blob::random(500_000)).unwrap().status(), 503);
    cluster.start(&nodes(0..3));
    blobs.iter().for_each(|blob| drop(cluster.run(&format!("rm {}", blob.id)).ok()));

    eventually("all of it is deleted", || cluster.gauge("node", "stored_bytes", "") == 0);
    assert!(!warns(&cluster, "gone back"));
}

/// A ledger that is being recovered gives no views, and the last that it gave may be the wrong one.
#[test]
fn a_node_that_hears_no_more_of_the_ledger_deletes_nothing() {
    let cluster = Cluster::up(&format!("{SMALL} --delete-after 15s"));
    let (blob, coordinator) = (Blob::random(500_000), ["coordinator-0".into()]);
    cluster.put(&blob);
    cluster.run("retention --grace 0s").ok();
    cluster.run(&format!("rm {}", blob.id)).ok();
    let gauge = |name| cluster.gauge("node-0", name, "");
    eventually("it is condemned", || gauge("condemned_bytes") > 0);
    cluster.kill(&coordinator);
    sleep(7 * DEAD_AFTER);
    assert!(gauge("stored_bytes") > 0);

    cluster.start(&coordinator);
    eventually("it is deleted", || gauge("stored_bytes") == 0);
}

#[test]
fn a_node_that_is_low_on_space_does_not_wait_and_says_so() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(&format!("{SMALL} --delete-after 1h"));
    cluster.wipe(&nodes(0..1));
    let disk = SmallDisk::mount(&cluster.process("node-0").data_dir, 1 << 30).unwrap();
    cluster.start(&nodes(0..1));
    let blobs = [8_000_000, 8_000_000].map(Blob::random);
    blobs.iter().for_each(|blob| drop(cluster.put(blob)));
    cluster.await_healed(&blobs);
    let gauge = |who, name| cluster.gauge(who, name, "");
    let (stored, of_another) = (gauge("node-0", "stored_bytes"), gauge("node-1", "stored_bytes"));
    disk.resize(stored / 100 * 107).unwrap();
    eventually("status says so", || warns(&cluster, "on node-0, so garbage there is deleted"));
    assert_eq!((gauge("node", "low_on_space"), gauge("coordinator", "nodes_low_on_space")), (1, 1));

    cluster.run("retention --grace 0s").ok();
    cluster.run(&format!("rm {}", blobs[0].id)).ok();
    eventually("it has deleted", || gauge("node-0", "stored_bytes") < stored);
    eventually("it is logged", || cluster.log("node-0").contains("deleted slivers early"));
    eventually("it has room again", || !warns(&cluster, "without the delay"));
    assert_eq!(gauge("node-1", "stored_bytes"), of_another);
    cluster.read_back(&blobs[1..]);
}
