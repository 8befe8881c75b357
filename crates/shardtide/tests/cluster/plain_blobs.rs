//! What was stored before the cluster encrypted is counted, and rewritten on request.

use std::{fs, slice::from_ref, time::Duration};

use ledger::{Ledger, testing::Scratch};
use protocol::{
    Certificate, ClusterId, ClusterVersion,
    fleet::{Fleet, Settings},
    report::NodeState,
};
use reqwest::Method;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::harness::{Blob, Cluster, code_for, eventually, nodes, shell};

/// As a cluster is that has been rolled to this program, before `upgrade --finish`.
fn up_at_version_12(db: &Scratch) -> Cluster {
    let settings = Settings {
        repair_rate: None,
        dead_after: Duration::from_secs(10),
        delete_after: Duration::from_secs(3600),
        auto_epoch: None,
        page_size: Default::default(),
        least_grace: Duration::ZERO,
        read_back_turns: Default::default(),
        scale_model: false,
        longest_lock: Settings::LONGEST_LOCK,
        read_leases: Default::default(),
        rewrite_plain: false,
    };
    let code = code_for(10, 2).with_stripe_size(1_000_000);
    let mut fleet = Fleet::new(ClusterId(rand::random()), code, settings);
    fleet.version = ClusterVersion(12);
    Runtime::new()
        .unwrap()
        .block_on(async { Ledger::open(&db.url(), fleet).await.unwrap().close().await });
    Cluster::up(&format!(
        "--nodes 5 --shards 10 --tolerate 2 --stripe-size 1MB --ledger {}",
        db.url()
    ))
}

fn certificate(cluster: &Cluster, blob: &Blob) -> Certificate {
    let path = format!("{}/certificate", blob.path());
    cluster.request(Method::GET, &path).send().unwrap().error_for_status().unwrap().json().unwrap()
}

fn is_encrypted(cluster: &Cluster, blob: &Blob) -> bool {
    certificate(cluster, blob).stripes.iter().all(|it| it.stripe.key().is_some())
}

fn on_disk(cluster: &Cluster, blobs: &[&Blob]) -> u64 {
    let stripes = blobs.iter().flat_map(|it| certificate(cluster, it).stripes);
    stripes.map(|it| it.stripe.layout(code_for(10, 2)).stored_len() as u64).sum()
}

fn await_plain_bytes(cluster: &Cluster, bytes: u64) {
    eventually(&format!("{bytes} bytes are plain"), || cluster.status().plain_bytes == Some(bytes));
}

fn readable(cluster: &Cluster) -> Vec<String> {
    let nodes: Vec<Value> = cluster.operate("nodes --readable").json();
    nodes.iter().map(|it| it["name"].as_str().unwrap().into()).collect()
}

fn rewrites_all_and_changes_nothing_else(db: Scratch) {
    let cluster = up_at_version_12(&db);
    let blobs = [2_500_000, 0, 70_000, 900].map(Blob::random);
    let [master, empty, again, deleted] = &blobs;
    let saved = Vec::from_iter(blobs.iter().map(|it| cluster.put(it)));
    fs::write(cluster.path("old.json"), serde_json::to_vec(&saved[0].certificate).unwrap())
        .unwrap();
    let fixity = || cluster.request(Method::GET, &format!("{}/fixity", master.path())).send();
    let certified = || fixity().unwrap().json::<Value>().unwrap()["certified"].to_string();
    let (date, sizes) =
        (certified(), [master, empty, again, deleted].map(|it| on_disk(&cluster, &[it])));
    assert_eq!(cluster.status().plain_bytes, None);
    cluster.operate("settings rewrite-plain on").fails(1, "upgrade --finish");

    cluster.operate("upgrade --finish").ok();
    await_plain_bytes(&cluster, sizes.iter().sum());
    db.back_up();
    assert!(cluster.run("status").ok().contains("`shardtide settings rewrite-plain on`"));
    eventually("the encrypted copy wins", || {
        cluster.put(again).certificate.stripes[0].stripe.key().is_some()
    });
    await_plain_bytes(&cluster, sizes[0] + sizes[1] + sizes[3]);

    cluster.request(Method::DELETE, &deleted.path()).send().unwrap().error_for_status().unwrap();
    let holds = || cluster.operate("ls").ok();
    let (held, early) = (holds(), cluster.add(1));
    cluster.await_state(&early, NodeState::Joining);
    cluster.operate("settings rewrite-plain on").ok();
    await_plain_bytes(&cluster, sizes[3]);
    assert!(is_encrypted(&cluster, master) && is_encrypted(&cluster, empty));
    assert_eq!((holds(), certified()), (held, date.clone()));
    cluster.operate("verify old.json").ok();
    cluster.read_back(&blobs[..3]);
    cluster.operate("retention --grace 0s").ok();
    await_plain_bytes(&cluster, 0);

    let late = cluster.add(1);
    cluster.await_state(&late, NodeState::Joining);
    assert_eq!(readable(&cluster), [nodes(0..5), early].concat());

    // The backup has the plain copies, and so have the nodes still.
    cluster.operate("settings rewrite-plain off").ok();
    let coordinator = ["coordinator-0".to_owned()];
    cluster.kill(&coordinator);
    db.restore();
    cluster.run(&format!("ledger rebuild --ledger {} --secret-file cluster/secret", db.url())).ok();
    cluster.start(&coordinator);
    await_plain_bytes(&cluster, 0);
    cluster.read_back(&blobs[..3]);
    assert_eq!(certified(), date);
}

#[test]
fn a_rewrite_encrypts_every_blob_and_keeps_its_holds_dates_and_certificates() {
    rewrites_all_and_changes_nothing_else(Scratch::sqlite());
}

#[test]
fn so_it_does_on_postgres() {
    rewrites_all_and_changes_nothing_else(Scratch::postgres());
}

#[test]
fn a_rebuild_with_no_ledger_takes_the_encrypted_copy_and_counts_what_is_plain() {
    let db = Scratch::sqlite();
    let cluster = up_at_version_12(&db);
    let blobs = [1_500_000, 900].map(Blob::random);
    blobs.iter().for_each(|it| _ = cluster.put(it));
    cluster.operate("upgrade --finish").ok();
    eventually("the encrypted copy wins", || {
        cluster.put(&blobs[0]).certificate.stripes[0].stripe.key().is_some()
    });
    cluster.local("down").ok();
    db.lose();
    cluster.run("ledger rebuild --dir cluster").ok();
    assert!(is_encrypted(&cluster, &blobs[0]));
    // It has kept the other copy, as it does an unfinished upload.
    cluster.operate("retention --abandon-after 1s").ok();
    await_plain_bytes(&cluster, on_disk(&cluster, &[&blobs[1]]));
    cluster.read_back(from_ref(&blobs[0]));
}

#[test]
fn s3_says_aes256_of_what_is_encrypted_and_of_nothing_else() {
    let db = Scratch::sqlite();
    let cluster = up_at_version_12(&db);
    fs::write(cluster.path("a.xml"), "<title/>").unwrap();
    let s3 = |call: &str| shell(&cluster, &format!("aws s3api {call} --bucket reels 2>&1 || true"));
    let says_so = |answer: String| answer.contains(r#""ServerSideEncryption": "AES256""#);
    let (put, asks) = ("put-object --body a.xml --key", "--server-side-encryption AES256");
    s3("create-bucket");
    assert!(s3(&format!("{put} old {asks}")).contains("upgrade --finish"));
    assert!(s3(&format!("{put} old")).contains("ETag"));

    cluster.operate("upgrade --finish").ok();
    eventually("the gateway knows", || s3("get-bucket-encryption").contains("AES256"));
    let old = s3("head-object --key old");
    assert!(old.contains("ETag") && !says_so(old));
    let copy = format!("copy-object --copy-source reels/old --key copy {asks}");
    assert!(s3(&copy).contains("stored plain"));
    // They are the same bytes.
    assert!(s3(&format!("{put} new {asks}")).contains("ETag"));
    eventually("it says so", || says_so(s3("head-object --key old")));
    assert!(s3(&copy).contains("ETag"));
}
