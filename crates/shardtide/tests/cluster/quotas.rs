//! Usage is counted right, and quotas hold.

use ledger::testing::Scratch;
use reqwest::Method;
use serde_json::Value;

use crate::{
    harness::{Blob, Browser, Cluster, Ledger, SMALL, eventually, shell},
    undelete::boto3,
};

on_both_ledgers!(usage_is_counted_and_quotas_refuse_what_would_exceed_them);

fn usage_is_counted_and_quotas_refuse_what_would_exceed_them(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, &format!("{SMALL} --gateways 2"));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/quotas.py");
    shell(&cluster, &format!("python3 -B '{script}' Quotas"));
}

#[test]
fn under_a_quota_a_writers_repeats_leave_only_so_many_hidden_versions() {
    let cluster = Cluster::up(SMALL);
    cluster.run("quota set reels 1GB --objects 5").ok();
    let repeat = "s3.create_bucket(Bucket='reels')
try:
    for _ in range(21):
        s3.put_object(Bucket='reels', Key='a')
except s3.exceptions.ClientError as refusal:
    print(refusal.response['Error']['Code'])";
    assert_eq!(boto3(&cluster, repeat), "QuotaExceeded\n");
    let hidden = cluster.request(Method::GET, "/v1/buckets/reels/hidden").send().unwrap();
    assert_eq!(hidden.json::<protocol::catalog::HiddenPage>().unwrap().versions.len(), 9);
}

fn usage(cluster: &Cluster) -> Value {
    let ask = || cluster.operate("usage").json::<Value>();
    eventually("it has been counted", || ask()["is_counting"] == false);
    ask()
}

#[test]
fn usage_and_quotas_outlast_catching_up_and_a_scan() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    boto3(
        &cluster,
        "s3.create_bucket(Bucket='reels')\ns3.put_object(Bucket='reels', Key='a', Body='1')",
    );
    usage(&cluster);
    db.back_up();
    cluster.run("group set show --allow write:reels").ok();
    let ada = cluster.run("token create ada --group show").ok();
    shell(&cluster, "head -c 20 /dev/urandom >small; head -c 300 /dev/urandom >large");
    let as_ada = |args: &str| cluster.run(&format!("{args} --token {ada}"));
    let id = as_ada("put small").ok()[..64].to_owned();
    as_ada(&format!("rm {id}")).ok();
    as_ada("put large --to s3://reels/a").ok();
    cluster.put(&Blob::random(4000));
    cluster.run("quota set group:show 300").ok();
    let before = usage(&cluster);
    let group = &before["accounts"][1];
    assert_eq!([&group["current"]["bytes"], &group["hidden"]["bytes"]], [300, 20], "{before}");

    for flags in ["", "--scan"] {
        cluster.kill(&cluster.names());
        db.restore();
        cluster.run(&format!("ledger rebuild --dir cluster {flags}")).ok();
        assert_eq!(usage(&cluster), before, "{flags}");
        as_ada("put small --to s3://reels/b").fails(1, "the group's quota");
    }
}

#[test]
fn a_dropped_hold_and_a_hidden_version_count_only_for_the_grace_period() {
    let cluster = Cluster::up(SMALL);
    let blob = Blob::random(10);
    cluster.put(&blob);
    cluster.run(&format!("rm {}", blob.id)).ok();
    let delete = "s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='a', Body='1')
s3.delete_object(Bucket='reels', Key='a')";
    boto3(&cluster, delete);
    assert_eq!(usage(&cluster)["accounts"][1]["hidden"]["bytes"], 11);
    cluster.run("retention --grace 1s").ok();
    eventually("nothing is left", || usage(&cluster)["accounts"] == serde_json::json!([]));
}

#[test]
fn the_console_shows_whose_the_bytes_are() {
    let cluster = Cluster::up(SMALL);
    boto3(
        &cluster,
        "s3.create_bucket(Bucket='reels')\ns3.put_object(Bucket='reels', Key='a', Body=bytes(950))",
    );
    cluster.run("quota set reels 1kB").ok();
    let (listing, _) = (cluster.listing(), usage(&cluster));
    let browser = Browser::open(&listing.gateways[0]);
    browser.enter("#token", &listing.token);
    browser.sees("#usage .bad", "95% of 1 kB");
}
