//! A ledger that is restored from an old backup, or lost, and `ledger rebuild`.

use std::{
    fs,
    net::TcpStream,
    thread::{self, sleep},
    time::SystemTime,
};

use ledger::testing::Scratch;
use protocol::{
    Certificate, ContentId,
    fixity::{Date, Fixity},
    report::{NodeState, Status},
};
use reqwest::Method;
use serde_json::Value;

use crate::harness::{
    Blob, Cluster, DEAD_AFTER, Ledger, Ran, Running, SMALL, assert_try_later, eventually, nodes,
    shell,
};

on_both_ledgers!(
    a_restored_ledger_is_noticed_and_rebuilt,
    a_ledger_restored_while_everything_is_down_is_noticed,
    a_ledger_that_lacks_only_the_last_blob_is_noticed,
    it_is_noticed_without_the_gateway_and_f_shards,
    a_ledger_lost_mid_change_is_rebuilt,
);

fn up(ledger: Ledger) -> (Scratch, Cluster) {
    let db = match ledger {
        Ledger::Sqlite => Scratch::sqlite(),
        Ledger::Postgres => Scratch::postgres(),
    };
    let cluster = Cluster::up(&format!("--ledger {}", db.url()));
    (db, cluster)
}

/// Takes a backup, then saves blobs and moves slices that the backup knows nothing of. The nodes
/// that take them over had no assignments at the backup, so believing it would delete all that they
/// have.
fn outlive_a_backup(db: &Scratch, cluster: &Cluster) -> Vec<Blob> {
    let mut blobs = vec![Blob::random(500_000)];
    cluster.put(&blobs[0]);
    cluster.add(2);
    db.back_up();
    blobs.extend(cluster.fill());
    cluster.operate("retire node-0 node-1").ok();
    cluster.change();
    cluster.await_healed(&blobs);
    eventually("the old copies are gone", || {
        let status = cluster.status();
        let stored: Vec<_> = status.nodes.iter().map(|node| node.stored_bytes).collect();
        let retired = status.nodes.iter().filter(|node| node.state == NodeState::Retired);
        retired.count() == 2 && stored.iter().filter(|&&bytes| bytes == 0).count() == 2
    });
    blobs
}

/// Watches a restored ledger for longer than garbage collection or a node's death takes.
fn refuses_and_deletes_nothing(cluster: &Cluster, newest: &Blob, stored: u64) {
    let refuses = || {
        let response = cluster.request(Method::GET, &format!("{}/certificate", newest.path()));
        let response = response.send().unwrap();
        assert_eq!(response.status(), 503);
        response.text().unwrap().contains("ledger rebuild")
    };
    eventually("the restore is noticed", refuses);
    sleep(DEAD_AFTER);
    assert!(refuses());
    assert_eq!(cluster.get(&Blob::random(9)).status(), 503);
    // Starting and stopping moves a little in and out of a node's log.
    assert!(cluster.disk_bytes(&nodes(2..22)) > stored / 100 * 99);
}

/// For tests that kill the nodes before they have settled. A data directory still takes 1.5 MB
/// after garbage collection, so the blob has to be well over that.
fn least_stored(blob: &Blob) -> u64 {
    assert!(blob.len > 3_000_000);
    blob.len as u64
}

/// Nodes that are refused never get ready, so this command would wait a long time.
fn try_to_start(cluster: &Cluster, names: &[String]) -> Running {
    Running::of(&mut cluster.command(&format!("local start --dir cluster {}", names.join(" "))))
}

/// The cluster is the same one, has every blob, and can take more and change again.
fn carries_on(cluster: &Cluster, before: &Status, mut blobs: Vec<Blob>) {
    let status = cluster.status();
    assert_eq!((status.cluster, status.blobs), (before.cluster, blobs.len() as u64));
    assert!(status.epoch > before.epoch);
    cluster.read_back(&blobs);
    assert_eq!(cluster.get(&Blob::random(9)).status(), 404);
    cluster.put(&blobs[0]).certificate.verify(&before.public_keys).unwrap();

    cluster.under_load(&mut blobs, |traffic| {
        traffic.go_on();
        cluster.await_finish();
        cluster.replace(&nodes(8..10));
        cluster.change();
    });
    cluster.await_healed(&blobs);
    cluster.kill(&nodes(10..12));
    cluster.read_back(&blobs);
}

fn a_restored_ledger_is_noticed_and_rebuilt(ledger: Ledger) {
    let (db, cluster) = up(ledger);
    let token = cluster.run("token create editor").ok();
    let blobs = outlive_a_backup(&db, &cluster);
    let (before, stored) = (cluster.status(), cluster.disk_bytes(&nodes(2..22)));
    db.restore();
    refuses_and_deletes_nothing(&cluster, &blobs[5], stored);
    let readiness = || cluster.anonymous(Method::GET, "/readyz").send().unwrap().text().unwrap();
    eventually("the gateway says why it isn't ready", || readiness().contains("restored"));

    let way = if matches!(db, Scratch::Postgres(_)) { "--scan" } else { "" };
    cluster.run(&format!("ledger rebuild --dir cluster {way}")).ok();
    let read = cluster.anonymous(Method::GET, &blobs[5].path()).bearer_auth(token.trim());
    assert_eq!(read.send().unwrap().status(), 200);
    carries_on(&cluster, &before, blobs);
}

fn a_ledger_restored_while_everything_is_down_is_noticed(ledger: Ledger) {
    let (db, cluster) = up(ledger);
    let blobs = outlive_a_backup(&db, &cluster);
    let stored = cluster.disk_bytes(&nodes(2..22));
    cluster.kill(&cluster.names());
    db.restore();
    cluster.start(&["coordinator-0".into(), "gateway-0".into()]);
    assert_eq!(cluster.get(&blobs[5]).status(), 503);
    let fsck = serde_json::json!({ "scope": { "blobs": [blobs[5].id] } }).to_string();
    let start =
        cluster.request(Method::POST, "/v1/fsck").header("content-type", "application/json");
    assert_eq!(start.body(fsck).send().unwrap().status(), 503);
    let starting = try_to_start(&cluster, &nodes(0..22));
    refuses_and_deletes_nothing(&cluster, &blobs[5], stored);
    drop(starting);
}

/// It took writes in an epoch that it never heard of from the ledger, so its high-water mark can't
/// reveal the restore.
#[test]
fn a_successor_that_returns_before_any_mark_replica_deletes_nothing() {
    let (db, cluster) = up(Ledger::Sqlite);
    let successor = cluster.replace(&nodes(0..1));
    let (directory, unaware) = (cluster.process(&successor[0]).data_dir, cluster.path("unaware"));
    cluster.snapshot(&successor[0], &unaware);
    db.back_up();
    cluster.change();
    cluster.await_healed(&cluster.fill());
    let stored = || cluster.gauge(&successor[0], "stored_bytes", "");
    let before = stored();

    cluster.kill(&cluster.names());
    db.restore();
    for name in ["identity-0", "identity-1"] {
        fs::copy(unaware.join(name), directory.join(name)).unwrap();
    }
    cluster.start(&["coordinator-0".into(), successor[0].clone()]);
    sleep(DEAD_AFTER);
    assert!(before > 0 && stored() == before, "{} bytes are left of {before}", stored());
}

/// The same, for a coordinator that was left running, and has seen nothing that the backup lacks.
#[test]
fn a_coordinator_that_slept_through_a_restore_has_nothing_deleted() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("--coordinators 2 --ledger {}", db.url()));
    let (sleeper, successor) = (["coordinator-1".into()], cluster.replace(&nodes(0..1)));
    let (directory, unaware) = (cluster.process(&successor[0]).data_dir, cluster.path("unaware"));
    cluster.freeze(&sleeper);
    // Its callers leave it, so that it wakes to no heartbeat that gives the backup away.
    sleep(DEAD_AFTER);
    cluster.snapshot(&successor[0], &unaware);
    db.back_up();
    cluster.change();
    let blobs = cluster.fill();
    cluster.await_healed(&blobs);
    let stored = || cluster.gauge(&successor[0], "stored_bytes", "");
    let before = stored();

    cluster.kill(&Vec::from_iter(cluster.names().into_iter().filter(|name| *name != sleeper[0])));
    db.restore();
    for name in ["identity-0", "identity-1"] {
        fs::copy(unaware.join(name), directory.join(name)).unwrap();
    }
    cluster.thaw(&sleeper);
    cluster.start(&["gateway-0".into(), successor[0].clone()]);
    sleep(DEAD_AFTER);
    assert!(before > 0 && stored() == before, "{} bytes are left of {before}", stored());
    assert_eq!(cluster.get(&blobs[5]).status(), 503);
}

/// It wakes to a busy gateway, whose calls would take the ledger past the commit numbers that were
/// lost.
#[test]
fn a_coordinator_that_slept_through_a_restore_under_load_denies_nothing() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("--coordinators 2 --ledger {}", db.url()));
    let (sleeper, blob) = (["coordinator-1".into()], Blob::random(5_000_000));
    cluster.freeze(&sleeper);
    sleep(DEAD_AFTER);
    db.back_up();
    cluster.put(&blob);
    cluster.kill(&["coordinator-0".into(), "gateway-0".into()]);
    cluster.freeze(&nodes(0..20));
    db.restore();
    cluster.thaw(&sleeper);
    cluster.start(&["gateway-0".into()]);
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert_try_later(cluster.try_put(&Blob::random(1000)).unwrap()));
            scope.spawn(|| assert_try_later(cluster.get(&blob)));
        }
        sleep(DEAD_AFTER / 2);
        cluster.thaw(&nodes(0..20));
    });
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.read_back(&[blob]);
}

/// To a coordinator, a table that has moved to a new file is a restore. This one lacks nothing.
#[test]
fn a_new_rollback_check_refuses_nothing_though_f_shards_have_just_died() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("--coordinators 2 --ledger {}", db.url()));
    cluster.under_load(&mut vec![], |traffic| {
        cluster.kill(&nodes(0..2));
        for _ in 0..3 {
            db.execute("VACUUM FULL head");
            assert_eq!(cluster.get(&Blob::random(9)).status(), 404);
            traffic.go_on();
        }
    });
}

/// No node has had a heartbeat since.
fn a_ledger_that_lacks_only_the_last_blob_is_noticed(ledger: Ledger) {
    let (db, cluster) = up(ledger);
    cluster.add(2);
    let (before, blob) = (cluster.status(), Blob::random(5_000_000));
    let mut doomed = cluster.names();
    doomed.retain(|name| name != "gateway-0");
    db.back_up();
    cluster.put(&blob);
    cluster.kill(&doomed);
    db.restore();
    let starting = try_to_start(&cluster, &doomed);
    refuses_and_deletes_nothing(&cluster, &blob, least_stored(&blob));
    drop(starting);

    cluster.run("ledger rebuild --dir cluster").ok();
    carries_on(&cluster, &before, vec![blob]);
}

/// Nothing is left running that knew of the blob, and f shards never come back.
fn it_is_noticed_without_the_gateway_and_f_shards(ledger: Ledger) {
    let (db, cluster) = up(ledger);
    cluster.add(2);
    let blob = Blob::random(5_000_000);
    db.back_up();
    cluster.put(&blob);
    cluster.kill(&cluster.names());
    db.restore();
    cluster.start(&["coordinator-0".into(), "gateway-0".into()]);
    let starting = try_to_start(&cluster, &nodes(2..20));
    refuses_and_deletes_nothing(&cluster, &blob, least_stored(&blob));
    drop(starting);
}

/// A backup from before the switch would wait for the old holders alone, and they know nothing.
#[test]
fn nothing_is_certified_that_only_a_new_committee_has_heard_of() {
    let cluster = Cluster::unstarted();
    cluster.local("up --detach --nodes 10 --dead-after 10m").ok();
    let (old, blob) = (nodes(0..10), Blob::random(1000));
    cluster.replace(&old);
    cluster.kill(&old);
    cluster.operate("epoch advance").ok();
    let refusal = cluster.request(Method::PUT, "/v1/blobs").body(blob.bytes()).send().unwrap();
    assert_eq!(refusal.status(), 503);
    assert!(refusal.text().unwrap().contains("can store the high-water mark"));
    let waiting_for = || cluster.status().change.expect("it can't have finished").waiting_for;
    eventually("it says whom it needs", || waiting_for().ends_with("to hear of the change"));

    cluster.start(&old[..3]);
    cluster.put(&blob);
    cluster.await_state(&old, NodeState::Retired);
    cluster.kill(&old[..3]);
    cluster.put(&Blob::random(1000));
}

/// The second gateway finds the upload completed, and can't know how far the first one got.
#[test]
fn a_repeated_completion_waits_for_the_high_water_mark_too() {
    let cluster = Cluster::up("--gateways 2");
    let complete = "AWS_MAX_ATTEMPTS=1 aws s3api complete-multipart-upload --bucket reels --key a \
        --upload-id $(<id) --multipart-upload file://parts";
    let upload = "aws s3 mb s3://reels; echo take > take
        aws s3api create-multipart-upload --bucket reels --key a --query UploadId --output text > id
        aws s3api upload-part --bucket reels --key a --upload-id $(<id) --part-number 1 \
            --body take --query '{Parts: [{ETag: ETag, PartNumber: `1`}]}' > parts";
    shell(&cluster, &format!("{upload}; {complete}"));
    // Through the second gateway, which is rclone's.
    let again = format!("{complete} --endpoint-url $RCLONE_S3_ENDPOINT");
    cluster.kill(&nodes(0..20));
    assert!(
        shell(&cluster, &format!("{again} 2>&1 || true")).contains("can store the high-water mark")
    );
    cluster.start(&nodes(0..20));
    shell(&cluster, &again);
}

fn a_ledger_lost_mid_change_is_rebuilt(ledger: Ledger) {
    let (db, cluster) = up(ledger);
    let mut blobs = cluster.fill();
    blobs.extend([0, Blob::stripe(), 2 * Blob::stripe() + 5].map(Blob::random));
    for blob in &blobs[10..] {
        cluster.put(blob);
    }
    // More than 2f shards are on the move, so neither committee alone has every blob.
    cluster.replace(&nodes(0..6));
    cluster.begin_held_change();
    blobs.extend(cluster.fill());
    blobs.sort_by_key(|blob| blob.id.clone());
    blobs.dedup_by_key(|blob| blob.id.clone());
    let before = cluster.status();
    cluster.kill(&cluster.names());
    db.lose();

    let report: Value = cluster.run("ledger rebuild --dir cluster --json").json();
    assert_eq!(report["bytes"], before.bytes);
    // The command that held the change up has survived too.
    assert_eq!(cluster.status().repair_rate, before.repair_rate);
    cluster.operate("repair-rate auto").ok();
    carries_on(&cluster, &before, blobs);
}

/// An edit is confirmed once the holders of 2f + 1 shards have it, and until the others have fetched it
/// a list without those lacks it. A node fetches every minute or so, and when it starts.
fn have_it_fetch_every_hold(cluster: &Cluster, node: &[String], blobs: &[Blob]) {
    cluster.kill(node);
    cluster.start(node);
    eventually("the node has every hold", || {
        let record = crate::encryption::recorded_rows(cluster, &node[0]).concat();
        blobs.iter().all(|blob| {
            let ContentId(id) = blob.id.parse().unwrap();
            record.windows(id.len()).any(|it| it == id)
        })
    });
}

#[test]
fn nothing_is_deleted_because_a_node_was_away() {
    let (db, cluster) = up(Ledger::Sqlite);
    let blobs = cluster.fill();
    have_it_fetch_every_hold(&cluster, &nodes(19..20), &blobs);
    cluster.await_healed(&blobs);
    let before = cluster.status();
    let address = |name: &String| {
        before.nodes.iter().find(|node| node.name == *name).unwrap().address.clone()
    };
    let rebuild = |names: &[String], flags: &str| -> Ran {
        let addresses: Vec<_> = names.iter().map(address).collect();
        let (ledger, nodes) = (db.url(), addresses.join(","));
        cluster.run(&format!(
            "ledger rebuild --ledger {ledger} --secret-file cluster/secret --nodes {nodes} {flags}"
        ))
    };
    rebuild(&nodes(0..20), "--scan").fails(1, "restart it");

    // One node sleeps through all of this, and remembers a number that another will have.
    let sleeper = nodes(1..2);
    cluster.freeze(&sleeper);
    cluster.kill(&Vec::from_iter(cluster.names().into_iter().filter(|name| *name != sleeper[0])));
    db.lose();
    let awake = [nodes(0..1), nodes(2..20)].concat();
    cluster.start(&awake);
    for name in &awake {
        eventually("the node listens", || TcpStream::connect(address(name)).is_ok());
    }
    rebuild(&nodes(0..20), "").fails(1, "gave no inventory");
    rebuild(&nodes(3..20), "--abandon-fragments").fails(1, "--abandon-volumes 0 ");
    rebuild(&nodes(6..20), "--abandon-volumes 0").fails(1, "--abandon-fragments");

    // Every blob can be read without three nodes. What those have stays as it is.
    let stored = cluster.disk_bytes(&nodes(0..3));
    rebuild(&nodes(3..20), "--abandon-volumes 0").ok();
    cluster.start(&["coordinator-0".into(), "gateway-0".into()]);
    let token = cluster.run(&format!(
        "token create new --secret-file cluster/secret --coordinators {}",
        cluster.coordinator()
    ));
    let token = token.ok();
    cluster.thaw(&sleeper);
    for name in nodes(0..3) {
        eventually("a node that was left out is turned away", || {
            !cluster.process(&name).is_alive()
        });
    }
    cluster.local("start node-1").fails(1, "rebuilt without this node");
    assert!(cluster.disk_bytes(&nodes(0..3)) > stored / 100 * 99);
    for blob in &blobs {
        let read = cluster.anonymous(Method::GET, &blob.path()).bearer_auth(token.trim());
        assert!(read.send().unwrap().bytes().unwrap() == blob.bytes());
    }
    // It was found on too few shards, so it has a certificate only once it has healed.
    let mut certificate = None::<Certificate>;
    eventually("a blob has a certificate", || {
        let ask = cluster.anonymous(Method::GET, &format!("{}/certificate", blobs[0].path()));
        let answer = ask.bearer_auth(token.trim()).send().unwrap();
        certificate = (answer.status() != 503).then(|| answer.json().unwrap());
        certificate.is_some()
    });
    certificate.unwrap().verify(&before.public_keys).unwrap();

    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(cluster.status().nodes.len(), 20);
    carries_on(&cluster, &before, blobs);
}

#[test]
fn a_rebuild_on_a_machine_with_a_wrong_clock_dates_blobs_by_the_nodes() {
    for skew in ["+90d", "-90d"] {
        let db = Scratch::sqlite();
        let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
        let blob = Blob::random(100_000);
        db.back_up();
        cluster.put(&blob);
        cluster.await_healed(std::slice::from_ref(&blob));
        let list = Vec::from_iter(cluster.status().nodes.into_iter().map(|node| node.address));
        cluster.kill(&cluster.names());
        db.restore();
        cluster.start(&nodes(0..4));
        for address in &list {
            eventually("the node listens", || TcpStream::connect(address).is_ok());
        }
        let (ledger, list, began) = (db.url(), list.join(","), Date::from(SystemTime::now()));
        let mut rebuild = cluster.command(&format!(
            "ledger rebuild --ledger {ledger} --secret-file cluster/secret --nodes {list}"
        ));
        rebuild.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1").env("FAKETIME", skew);
        let ran = Ran::of(rebuild.env("FAKETIME_DONT_FAKE_MONOTONIC", "1"));
        let told = ran.stderr.clone();
        ran.ok();
        cluster.start(&["coordinator-0".into(), "gateway-0".into()]);
        let ask =
            || cluster.request(Method::GET, &format!("{}/fixity", blob.path())).send().unwrap();
        let mut fixity = None::<Fixity>;
        eventually("the blob has a date", || {
            fixity = ask().error_for_status().ok().map(|it| it.json().unwrap());
            fixity.is_some()
        });
        let certified = fixity.unwrap().certified;
        assert!(certified.0.abs_diff(began.0) < 3_600_000, "{skew}: {certified}");
        assert!(told.contains("clock differs"), "install faketime: {told}");
    }
}

/// The list is as old as the backup. The nodes that have left still have their copies, so every shard
/// is on some listed node, but the newest blob is not.
#[test]
fn a_list_from_before_a_change_is_refused() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("--delete-after 1h --ledger {}", db.url()));
    cluster.put(&Blob::random(5_000_000));
    let list = Vec::from_iter(cluster.status().nodes.into_iter().map(|node| node.address));
    db.back_up();
    cluster.replace(&nodes(0..6));
    cluster.change();
    cluster.await_state(&nodes(0..6), NodeState::Retired);
    let newest = Blob::random(5_000_000);
    cluster.put(&newest);

    cluster.kill(&cluster.names());
    db.restore();
    cluster.start(&nodes(0..20));
    for address in &list {
        eventually("the node listens", || TcpStream::connect(address).is_ok());
    }
    let (ledger, list) = (db.url(), list.join(","));
    let flags = format!("--secret-file cluster/secret --nodes {list} --abandon-fragments");
    cluster.run(&format!("ledger rebuild --ledger {ledger} {flags}")).fails(1, "--abandon-volumes");
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.read_back(&[newest]);
}

/// They have not heard that they have left, so only the others can tell.
#[test]
fn a_list_with_nodes_that_were_replaced_while_they_were_away_is_refused() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("--delete-after 1h --ledger {}", db.url()));
    cluster.put(&Blob::random(1_000_000));
    let list = Vec::from_iter(cluster.status().nodes.into_iter().map(|node| node.address));
    for away in [nodes(0..2), nodes(2..4)] {
        cluster.kill(&away);
        cluster.replace(&away);
        cluster.change();
    }
    // Some heartbeats, in which the others hear of the finish.
    sleep(DEAD_AFTER);

    cluster
        .kill(&Vec::from_iter(cluster.names().into_iter().filter(|it| !nodes(0..4).contains(it))));
    db.lose();
    cluster.start(&nodes(0..20));
    for address in &list {
        eventually("the node listens", || TcpStream::connect(address).is_ok());
    }
    let (ledger, list) = (db.url(), list.join(","));
    let flags = format!("--secret-file cluster/secret --nodes {list} --abandon-fragments");
    cluster.run(&format!("ledger rebuild --ledger {ledger} {flags}")).fails(1, "--abandon-volumes");
}

#[test]
fn a_certificate_from_before_the_secret_was_changed_verifies_after_a_rebuild_without_a_backup() {
    let (db, cluster) = up(Ledger::Sqlite);
    let certificate = cluster.put(&Blob::random(1000)).certificate;
    // Some heartbeats, in which the nodes hear of the key.
    sleep(DEAD_AFTER);
    crate::encryption::change_secret(&cluster, "new");
    cluster.kill(&cluster.names());
    db.lose();
    cluster.run("ledger rebuild --dir cluster").ok();
    certificate.verify(&cluster.status().public_keys).unwrap();
}

#[test]
fn a_retired_node_that_was_wiped_stays_retired() {
    let (db, cluster) = up(Ledger::Sqlite);
    let gone = nodes(0..1);
    cluster.replace(&gone);
    cluster.change();
    let state = || cluster.status().nodes.iter().find(|node| node.name == gone[0]).map(|n| n.state);
    eventually("it is retired", || state() == Some(NodeState::Retired));
    db.back_up();
    cluster.wipe(&gone);
    cluster.kill(&Vec::from_iter(cluster.names().into_iter().filter(|name| *name != gone[0])));
    db.restore();
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(state(), Some(NodeState::Retired));
}

/// The S3 upload is all zeros, so the stripes of its parts share a root.
#[test]
fn blobs_that_came_in_parts_are_rebuilt() {
    let (db, cluster) = up(Ledger::Sqlite);
    let save = "head -c 20000000 /dev/urandom > native; shardtide put native
        head -c 26000000 /dev/zero > s3; aws s3 mb s3://reels; aws s3 cp s3 s3://reels/";
    shell(&cluster, save);
    cluster.kill(&cluster.names());
    db.lose();

    cluster.run("ledger rebuild --dir cluster").ok();
    let read = "for file in native s3; do
        shardtide get $(b3sum --no-names $file) -o copy; cmp $file copy; done";
    shell(&cluster, read);
    assert_eq!(cluster.status().blobs, 2);
}
