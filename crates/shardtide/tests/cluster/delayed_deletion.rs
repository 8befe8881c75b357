//! Nodes vouch for the ledger, and wait before they delete. So one that goes back unannounced denies
//! no blob, and costs none.

use std::thread::sleep;

use ledger::testing::Scratch;
use protocol::{
    AccessKey,
    catalog::{BlobReferences, DropHolds, Retention},
    report::NodeState,
};
use reqwest::Method;
use serde_json::json;

use crate::harness::{
    Blob, Cluster, DEAD_AFTER, SMALL, SmallDisk, assert_try_later, cut_upload, eventually,
    isolated, nodes, psql, shell,
};

fn commit_number(db: &Scratch) -> u64 {
    psql(&db.url(), "SELECT commit_number FROM head").parse().unwrap()
}

fn warns(cluster: &Cluster, words: &str) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.contains(words))
}

/// Puts the rows back by hand, under a coordinator that saw none of what `lose` does. The ledger then
/// passes every commit number that it has lost, before any node is heard. The nodes are left frozen.
fn go_back(db: &Scratch, cluster: &Cluster, lose: impl FnOnce() -> Vec<String>) -> Vec<String> {
    let sleeper = ["coordinator-1".into()];
    cluster.freeze(&sleeper);
    sleep(DEAD_AFTER);
    db.save_rows();
    let all = lose();
    cluster.freeze(&all);
    cluster.kill(&["coordinator-0".into(), "gateway-0".into()]);
    let lost = commit_number(db);
    db.put_rows_back();
    cluster.thaw(&sleeper);
    cluster.start(&["gateway-0".into()]);
    while commit_number(db) <= lost {
        for rate in 50_000_000..50_000_020 {
            let command = cluster.request(Method::PUT, "/v1/repair-rate");
            command.json(&json!({"bytes_per_second": rate})).send().unwrap();
        }
    }
    all
}

/// No delay protects what the nodes hold, and they restart, so that only their disks remember.
#[test]
fn a_ledger_that_goes_back_unannounced_costs_a_recovery_and_no_blob() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("--coordinators 2 --delete-after 0s --ledger {}", db.url()));
    let mut blobs = vec![Blob::random(500_000)];
    cluster.put(&blobs[0]);
    // Over 2f shards will move, so the ledger will have forgotten who holds them.
    cluster.replace(&nodes(0..6));
    let stored = |who: &str| cluster.gauge(who, "stored_bytes", "");
    let held = || Vec::from_iter(nodes(6..26).iter().map(|it| stored(it)));
    let mut before = vec![];
    let all = go_back(&db, &cluster, || {
        cluster.change();
        blobs.extend(cluster.fill());
        cluster.await_healed(&blobs);
        cluster.await_state(&nodes(0..6), NodeState::Retired);
        eventually("the leavers are empty", || nodes(0..6).iter().all(|it| stored(it) == 0));
        before = held();
        nodes(0..26)
    });
    assert_try_later(cluster.get(&blobs[5]));

    cluster.kill(&all);
    // They are refused, and so `local start` fails.
    cluster.local(&format!("start {}", all.join(" ")));
    eventually("it is noticed", || cluster.log("coordinator-1").contains("ledger rebuild"));
    assert_try_later(cluster.get(&blobs[5]));
    assert!(
        held().iter().zip(&before).all(|(now, then)| now >= then),
        "{:?} of {before:?}",
        held()
    );

    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.read_back(&blobs);
    cluster.await_healed(&blobs);
}

const S3: &str = "--aws-sigv4 aws:amz:us-east-1:s3 -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY \
                  -H x-amz-content-sha256:UNSIGNED-PAYLOAD $AWS_ENDPOINT_URL";

/// Gives the status of each request, which is curl's arguments. `$S3` and `$API` are the endpoints.
fn statuses(cluster: &Cluster, requests: &[String]) -> Vec<String> {
    let api = "--oauth2-bearer $SHARDTIDE_TOKEN $SHARDTIDE_ENDPOINT/v1";
    let curl = |request: &String| {
        let expanded = request.replace("$S3", S3).replace("$API", api);
        let status = shell(cluster, &format!("curl -so /dev/null -w '%{{http_code}}' {expanded}"));
        format!("{status} {request}")
    };
    std::thread::scope(|scope| {
        let calls = Vec::from_iter(requests.iter().map(|it| scope.spawn(move || curl(it))));
        calls.into_iter().map(|call| call.join().unwrap()).collect()
    })
}

#[test]
fn nothing_that_it_has_lost_is_denied_or_left_out_while_no_node_can_say_so() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("{SMALL} --coordinators 2 --ledger {}", db.url()));
    let expect = |status: &str, requests: &[&str]| {
        let answers = statuses(&cluster, &Vec::from_iter(requests.iter().map(|&it| it.into())));
        assert!(answers.iter().all(|it| it.starts_with(status)), "{answers:#?}");
    };
    let [new, revived, held] = [1000, 2000, 3000].map(Blob::random);
    cluster.run("retention --grace 0s").ok();
    cluster.put(&revived);
    cluster.run(&format!("rm {}", revived.id)).ok();
    eventually("it is deleted", || cluster.get(&revived).status() == 410);
    expect("200", &["-X PUT $S3/old", "-X PUT $S3/other"]);
    expect("200", &["-X PUT -d first $S3/other/key"]);
    cluster.put(&held);
    let part = |number| format!("-X PUT -d take $API/uploads/{}/parts/{number}", new.id);
    expect("204", &[&part(1)]);
    go_back(&db, &cluster, || {
        cluster.put(&new);
        cluster.put(&revived);
        expect("200", &["-X PUT $S3/new", "-X PUT -d take $S3/old/key"]);
        expect("200", &["-X PUT -d take $S3/other/key"]);
        expect("204", &[&part(2)]);
        nodes(0..4)
    });

    let of_blob = ["", "/certificate", "/health", "/references", "/fixity", " -I", " -X DELETE"];
    let of_blob = of_blob.into_iter().chain(["/hold -X PUT"]);
    let requests =
        of_blob.flat_map(|rest| [&new, &revived].map(|it| format!("$API/blobs/{}{rest}", it.id)));
    let requests = Vec::from_iter(requests);
    let if_take = "-H 'If-Match: \"600d6af0f320a021dc494cfa2daca569\"'";
    let others = [
        "$API/blobs",
        "$API/buckets/old/fixity",
        "$S3/",
        "$S3/old",
        "$S3/old?uploads=",
        "$S3/old/key",
        "-I $S3/old/key",
        "-X PUT -H x-amz-copy-source:old/key $S3/old/copy",
        "-X PUT -d take -H 'If-Match: \"0\"' $S3/old/key",
        "-X DELETE -H 'If-Match: \"0\"' $S3/old/key",
        "-I $S3/new",
        "-X PUT -d take $S3/new/key",
        "-X DELETE $S3/new",
        "-X DELETE $S3/old",
        &format!("$S3/old/key?uploadId={}", "0".repeat(32)),
        &format!("$API/uploads/{}", new.id),
        &format!("$API/blobs/{}/references", held.id),
        &format!("-X PUT -d next {if_take} $S3/other/key"),
        &format!("-X DELETE {if_take} $S3/other/key"),
    ];
    expect("503", &Vec::from_iter(requests.iter().map(String::as_str).chain(others)));
}

#[test]
fn a_name_does_not_show_its_old_value_before_any_node_is_heard() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("{SMALL} --coordinators 2 --ledger {}", db.url()));
    let status = |request: &str| statuses(&cluster, &[request.into()]).remove(0);
    for request in ["-X PUT $S3/reels", "-X PUT -d old $S3/reels/key"] {
        assert!(status(request).starts_with("200"));
    }
    go_back(&db, &cluster, || {
        assert!(status("-X PUT -d new $S3/reels/key").starts_with("200"));
        nodes(0..4)
    });
    let head = status("-I $S3/reels/key");
    assert!(head.starts_with("503"), "{head}");
}

#[test]
fn no_rebuild_replays_a_deletion_that_only_a_ledger_which_had_gone_back_would_allow() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("{SMALL} --coordinators 2 --ledger {}", db.url()));
    let expect = |status: &str, requests: &[&str]| {
        let answers = statuses(&cluster, &Vec::from_iter(requests.iter().map(|&it| it.into())));
        assert!(answers.iter().all(|it| it.starts_with(status)), "{answers:#?}");
    };
    expect("200", &["-X PUT $S3/reels"]);
    expect("200", &["-X PUT -d take $S3/reels/replaced", "-X PUT -d take $S3/reels/kept"]);
    let blob = Blob::random(1000);
    cluster.put(&blob);
    let leaked = cluster.run("token create leaked --role admin").ok().trim().to_owned();
    let key: AccessKey = cluster.operate(&format!("token s3 --token {leaked}")).json();
    let all = go_back(&db, &cluster, || {
        expect("200", &["-X PUT -d final $S3/reels/replaced"]);
        cluster.run("token revoke leaked").ok();
        nodes(0..4)
    });
    let requests = [
        "-X DELETE -H 'If-Match: \"600d6af0f320a021dc494cfa2daca569\"' $S3/reels/replaced",
        &format!("-X DELETE $S3/reels/kept -u {}:{}", key.access_key, key.secret_key),
        &format!("-X DELETE $API/blobs/{}?all=true --oauth2-bearer {leaked}", blob.id),
    ];
    expect("503", &requests);

    cluster.kill(&[all, vec!["coordinator-1".into(), "gateway-0".into()]].concat());
    // Only some nodes may have deleted the second copy of "take".
    cluster.run("ledger rebuild --dir cluster --abandon-fragments").ok();
    let read = |key| {
        let curl = format!("curl -s --retry 60 --retry-delay 1 -o read {S3}/reels/{key}; cat read");
        shell(&cluster, &curl)
    };
    let found: BlobReferences = cluster.operate(&format!("stat {}", blob.id)).json();
    let is_held = found.holds.contains(&"local".into());
    assert_eq!((&*read("replaced"), &*read("kept"), is_held), ("final", "take", true));
}

/// Either request would leave no grace: a row has the whole retention, and not only what changed.
#[test]
fn nor_does_it_replay_a_change_of_retention() {
    let db = Scratch::postgres();
    let cluster = Cluster::up(&format!("{SMALL} --coordinators 2 --ledger {}", db.url()));
    cluster.run("retention --grace 0s").ok();
    let leaked = cluster.run("token create leaked --role admin").ok().trim().to_owned();
    let all = go_back(&db, &cluster, || {
        cluster.run("retention --grace 1h").ok();
        cluster.run("token revoke leaked").ok();
        nodes(0..4)
    });
    let change =
        |body| format!("-X PATCH -H content-type:application/json -d '{body}' $API/retention");
    let requests = [
        change(json!({"abandon_seconds": 600})),
        format!("{} --oauth2-bearer {leaked}", change(json!({"grace_seconds": 0}))),
    ];
    let answers = statuses(&cluster, &requests);
    assert!(answers.iter().all(|it| it.starts_with("503")), "{answers:#?}");

    cluster.kill(&[all, vec!["coordinator-1".into(), "gateway-0".into()]].concat());
    cluster.run("ledger rebuild --dir cluster").ok();
    let retention: Retention = cluster.operate("retention").json();
    assert_eq!(retention.grace_seconds, 3600);
}

/// The nodes that are down don't count as dead yet, so too few are left for a denial.
#[test]
fn a_name_is_read_with_2f_shards_just_down_and_a_write_begins_without_any_round() {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 1h"));
    let expect = |status: &str, request: &str| {
        let answer = statuses(&cluster, &[request.into()]).remove(0);
        assert!(answer.starts_with(status), "{answer}");
    };
    expect("200", "-X PUT $S3/reels");
    let blob = Blob::random(1000);
    cluster.put(&blob);
    expect("200", "-X PUT -d take $S3/reels/key");
    // After that every shard has both.
    cluster.change();
    cluster.kill(&nodes(0..1));
    cluster.freeze(&nodes(1..2));
    expect("200", "$S3/reels/key");
    assert_eq!(cluster.get(&blob).status(), 200);
    expect("503", "$S3/reels/absent");

    // The body is asked for only once the bucket and the condition have been checked.
    cluster.kill(&nodes(1..4));
    for condition in ["", "-H 'If-None-Match: *'"] {
        let put = format!(
            "-v -X PUT -d take -H 'Expect: 100-continue' --expect100-timeout 60 {condition}"
        );
        let said = shell(&cluster, &format!("curl -s {put} {S3}/reels/new 2>&1"));
        assert!(said.contains("100 Continue"), "{said}");
    }
}

/// Of four shards one may fail, and it takes two to vouch for the ledger.
#[test]
fn nothing_is_denied_or_deleted_while_too_few_nodes_can_vouch() {
    let cluster = Cluster::up(&format!("{SMALL} --delete-after 0s"));
    let [blob, absent] = [500_000, 1000].map(Blob::random);
    cluster.put(&blob);
    cluster.await_healed(std::slice::from_ref(&blob));
    cluster.run("retention --grace 0s").ok();
    cluster.kill(&nodes(1..2));
    assert_eq!(cluster.get(&absent).status(), 404);
    cluster.kill(&nodes(2..4));
    assert_try_later(cluster.get(&absent));

    // It has taken effect, but too few nodes can record it.
    cluster.only_commit(DropHolds(blob.id.parse().unwrap(), None));
    assert_try_later(cluster.request(Method::DELETE, &blob.path()).send().unwrap());
    let gauge = |name| cluster.gauge("node-0", name, "");
    eventually("it is condemned", || gauge("condemned_bytes") > 0);
    sleep(2 * DEAD_AFTER);
    assert!(gauge("stored_bytes") > 0);
    cluster.start(&nodes(1..3));
    eventually("it is deleted", || gauge("stored_bytes") == 0);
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
