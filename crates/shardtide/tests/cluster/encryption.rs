//! Nothing on a node's disk shows what it is of, and the nodes and one secret are enough to read it all.

use std::fs;

use ledger::testing::Scratch;
use protocol::{
    edits::{ListEdits, Place, RowId},
    keys::{DataKeys, Unwrapper},
    report::NodeState,
    to_node::TakeInventory,
};
use reqwest::Method;
use serde_json::Value;
use tokio::runtime::Runtime;
use wire::Network;

use crate::{
    harness::{Blob, Cluster, Ran, SMALL, eventually, files, nodes, shell},
    snapshots::pass_days,
};

const SIDECAR: &str = "<title>The Unannounced Sequel</title>\n";

fn up(db: &Scratch) -> Cluster {
    Cluster::up(&format!("{SMALL} --stripe-size 1MB --ledger {}", db.url()))
}

fn key(cluster: &Cluster, args: &str) -> Ran {
    let join = format!("--secret-file cluster/secret --coordinators {}", cluster.coordinator());
    cluster.run(&format!("key {args} {join}"))
}

fn keys(cluster: &Cluster) -> Vec<Value> {
    key(cluster, "list --json").json::<Value>()["keys"].as_array().unwrap().clone()
}

fn new_secret(cluster: &Cluster, name: &str) -> String {
    cluster.run(&format!("secret {name}")).ok();
    fs::read_to_string(cluster.path(name)).unwrap()
}

fn stop(cluster: &Cluster) -> Vec<String> {
    let running =
        Vec::from_iter(cluster.names().into_iter().filter(|it| cluster.process(it).is_alive()));
    cluster.kill(&running);
    running
}

fn set_secrets(cluster: &Cluster, lines: &[&str]) {
    let text = String::from_iter(lines.iter().map(|it| format!("{}\n", it.trim())));
    fs::write(cluster.path("cluster/secret"), text).unwrap();
}

/// Gives the new one.
pub fn change_secret(cluster: &Cluster, name: &str) -> String {
    let (old, new) = (cluster.secret(), new_secret(cluster, name));
    for lines in [&[&*new, &*old][..], &[&*new]] {
        let running = stop(cluster);
        set_secrets(cluster, lines);
        cluster.start(&running);
        assert_eq!(key(cluster, "list --json").json::<Value>()["first_secret_is_enough"], true);
    }
    new
}

/// Gives the blob, which is of several stripes.
fn save(cluster: &Cluster) -> Blob {
    let blob = Blob::random(2_500_000);
    eventually("it is saved", || cluster.try_put(&blob).is_ok_and(|it| it.status().is_success()));
    blob
}

fn put_sidecar(cluster: &Cluster, bucket: &str, key: &str) {
    shell(cluster, &format!("aws s3 mb s3://{bucket}; aws s3 cp sidecar.xml s3://{bucket}/{key}"));
}

/// Those of the record of edits that a node has stored, decrypted.
pub fn recorded_rows(cluster: &Cluster, node: &str) -> Vec<Vec<u8>> {
    let (secrets, address) = (cluster.secret().parse().unwrap(), cluster.node(node).address);
    Runtime::new().unwrap().block_on(async {
        let peer = Network::new(&secrets).peer(&address);
        let (mut pages, mut next) = (vec![], Some(Place::default()));
        while let Some(from) = next {
            let listed = peer.call(&ListEdits { after: RowId::default(), from }).await.unwrap();
            pages.extend(listed.pages);
            next = listed.next;
        }
        let ring = peer.call(&TakeInventory {}).await.unwrap().keys;
        let keys = DataKeys::of(&ring, &Unwrapper::new(&secrets));
        pages.iter().flat_map(|it| it.plain_rows(&keys).unwrap_or_default().into_owned()).collect()
    })
}

fn key_of(cluster: &Cluster, blob: &Blob) -> String {
    cluster.put(blob).certificate.stripes[0].stripe.key().unwrap().to_string()
}

#[test]
fn no_disk_shows_a_sidecar_a_name_or_a_content_id() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    let text = SIDECAR.repeat(60_000);
    fs::write(cluster.path("sidecar.xml"), &text).unwrap();
    put_sidecar(&cluster, "client-orchid", "project-nightjar.xml");
    cluster.operate("token create colourist-ada --role read").ok();
    let (kept, dropped) = (save(&cluster), save(&cluster));
    cluster.request(Method::DELETE, &dropped.path()).send().unwrap().error_for_status().unwrap();
    pass_days(&db, &cluster, 1);
    cluster.replace(&nodes(0..1));
    cluster.change();
    cluster.read_back(std::slice::from_ref(&kept));
    stop(&cluster);

    let ids =
        [&kept.id, &dropped.id, &blake3::hash(text.as_bytes()).to_string()].map(String::clone);
    let texts = ["Unannounced", "client-orchid", "nightjar", "colourist-ada"].map(String::from);
    let mut secrets = Vec::from_iter(texts.iter().chain(&ids).map(|it| it.clone().into_bytes()));
    secrets
        .extend(ids.iter().map(|it| blake3::Hash::from_hex(it).unwrap().as_bytes()[..12].to_vec()));
    secrets.push(kept.bytes()[..12].to_vec());
    let all = files(&cluster.path("cluster/data"));
    assert!(all.iter().any(|it| it.ends_with("node-4/edits-0") || it.ends_with("node-4/marks")));
    for path in all {
        let bytes = fs::read(&path).unwrap();
        for secret in &secrets {
            let is_there = bytes.windows(secret.len()).any(|it| it[0] == secret[0] && it == secret);
            assert!(!is_there, "{} has {}", path.display(), String::from_utf8_lossy(secret));
        }
    }
}

#[test]
fn all_is_rebuilt_with_no_ledger_after_two_new_secrets_all_new_nodes_and_the_records_expiry() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    fs::write(cluster.path("sidecar.xml"), SIDECAR).unwrap();
    put_sidecar(&cluster, "vault", "a.xml");
    let (mut blobs, first_event) = (vec![save(&cluster)], cluster.operate("events").ok());
    for name in ["second", "third"] {
        change_secret(&cluster, name);
        key(&cluster, "new").ok();
        blobs.push(save(&cluster));
    }
    for days in [1, 1, 40] {
        pass_days(&db, &cluster, days);
    }
    cluster.replace(&nodes(0..4));
    cluster.change();
    cluster.await_state(&nodes(0..4), NodeState::Retired);
    cluster.wipe(&nodes(0..4));
    stop(&cluster);
    db.lose();
    cluster.run("ledger rebuild --dir cluster").ok();
    assert!(!cluster.operate("events").ok().contains(&first_event), "no row had expired");
    cluster.read_back(&blobs);
    assert!(cluster.operate("ls s3://vault").ok().contains("a.xml"));
    assert_eq!(key_of(&cluster, &save(&cluster)), keys(&cluster)[2]["id"]);
}

#[test]
fn a_backup_from_before_a_new_key_and_a_new_secret_gets_both_from_the_nodes() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    let mut blobs = vec![save(&cluster)];
    db.back_up();
    key(&cluster, "new").ok();
    blobs.push(save(&cluster));
    change_secret(&cluster, "second");
    blobs.push(save(&cluster));
    let before = keys(&cluster);
    cluster.kill(&["coordinator-0".into()]);
    db.restore();
    let coordinator = "coordinator --config cluster/config/coordinator-0.toml";
    cluster.run(coordinator).fails(1, "run `shardtide ledger rebuild`");
    let rebuild =
        format!("ledger rebuild --ledger {} --secret-file cluster/secret --json", db.url());
    assert!(cluster.run(&rebuild).json::<Value>()["caught_up_rows"].as_u64() > Some(0));
    cluster.start(&["coordinator-0".into()]);
    blobs.push(save(&cluster));
    cluster.read_back(&blobs);
    assert_eq!(keys(&cluster), before);
}

#[test]
fn without_the_secret_nothing_starts_or_is_given_up_and_an_old_recovery_key_opens_everything() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    let mut blobs = vec![save(&cluster)];
    let recovery = key(&cluster, "recovery").ok();
    key(&cluster, "new").ok();
    blobs.push(save(&cluster));
    assert_eq!(cluster.gauge("coordinator-0", "recovery_keys", ""), 1);
    stop(&cluster);

    let new = new_secret(&cluster, "new");
    set_secrets(&cluster, &[&new]);
    let coordinator = "coordinator --config cluster/config/coordinator-0.toml";
    cluster.run(coordinator).fails(1, "Put the earlier join secret back");
    db.lose();
    let flags = "--abandon-fragments --abandon-blobs --abandon-edits --abandon-volumes 0";
    cluster.run(&format!("ledger rebuild --dir cluster {flags}")).fails(1, "opens the data key");

    set_secrets(&cluster, &[&new, &recovery]);
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(key(&cluster, "list --json").json::<Value>()["first_secret_is_enough"], true);
    let running = stop(&cluster);
    set_secrets(&cluster, &[&new]);
    cluster.start(&running);
    blobs.push(save(&cluster));
    cluster.read_back(&blobs);
}

#[test]
fn a_recovery_key_that_was_ended_stops_a_rebuild_at_what_it_cannot_read() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    let (first, ended) = (save(&cluster), key(&cluster, "recovery").ok());
    key(&cluster, "new --end-recovery-keys").ok();
    let (second, secret) = (save(&cluster), cluster.secret());
    let newest = key_of(&cluster, &second);
    stop(&cluster);
    db.lose();
    let new = new_secret(&cluster, "new");
    set_secrets(&cluster, &[&new, &ended]);
    let flags = "--abandon-fragments --abandon-blobs --abandon-edits --abandon-volumes 0";
    cluster.run(&format!("ledger rebuild --dir cluster {flags}")).fails(1, &newest);
    set_secrets(&cluster, &[&new, &secret]);
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.read_back(&[first, second]);
}

#[test]
fn a_change_writes_again_the_keys_that_have_rotted_or_gone() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    let blob = save(&cluster);
    let path = |node: &str, copy| cluster.path(&format!("cluster/data/{node}/keys-{copy}"));
    cluster.await_finish();
    for node in nodes(0..4) {
        fs::write(path(&node, 0), [0xa5; 200]).unwrap();
        fs::write(path(&node, 1), []).unwrap();
    }
    cluster.change();
    stop(&cluster);
    db.lose();
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.read_back(&[blob]);
}
