//! A token can do what its role, its scopes and its expiry allow, and nothing more.

use ledger::testing::Scratch;
use reqwest::Method;

use crate::{
    harness::{Blob, Cluster, Ledger, SMALL, Servers, eventually, nodes, shell, small_and_losable},
    undelete::boto3,
};

also_on_red_stuff!(a_scoped_token_is_told_that_blobs_are_lost_but_not_which);

on_both_ledgers!(
    every_route_and_operation_takes_its_role_and_scope,
    rights_change_and_hold_only_in_their_own_scopes,
    locks_are_as_an_admin_chose_and_the_record_is_true,
    no_writer_undoes_an_admins_rm_of_all_holds
);

fn locks_are_as_an_admin_chose_and_the_record_is_true(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "--nodes 10 --shards 10 --tolerate 1 --code grid");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/limits_and_record.py");
    shell(&cluster, &format!("GATEWAY_LOG=cluster/logs/gateway-0.log python3 -B '{script}'"));
}

fn every_route_and_operation_takes_its_role_and_scope(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, SMALL);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/privileges.py");
    shell(&cluster, &format!("OPERATIONS='{}' python3 -B '{script}'", s3::OPERATIONS.join(" ")));
}

fn rights_change_and_hold_only_in_their_own_scopes(ledger: Ledger) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/rights.py");
    let cluster = Cluster::up_on(ledger, &format!("{SMALL} --gateways 2"));
    shell(&cluster, &format!("python3 -B '{script}' Rights"));
}

fn no_writer_undoes_an_admins_rm_of_all_holds(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, SMALL);
    let token = cluster.run("token create ada").ok();
    let as_ada = |args: &str| cluster.run(&format!("{args} --token {token}"));
    let save = "s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='leak', Body='the ending')";
    boto3(&cluster, save);
    let id = cluster.run("stat s3://reels/leak").ok()[..64].to_owned();
    let path = format!("/v1/blobs/{id}");
    let read =
        || cluster.anonymous(Method::GET, &path).bearer_auth(token.trim()).send().unwrap().status();

    // While it has a name, that only drops its holds.
    cluster.run(&format!("rm --all {id}")).ok();
    boto3(&cluster, "s3.delete_object(Bucket='reels', Key='leak')");
    assert_eq!(read(), 200);

    let assert_is_down = || {
        eventually("it is not served", || read() == 410);
        as_ada(&format!("restore {id}")).fails(3, "deleted");
        assert_ne!(as_ada("undelete s3://reels --yes").code, 0);
        let name =
            cluster.anonymous(Method::POST, "/v1/buckets/reels/object").bearer_auth(token.trim());
        let name = name.json(&serde_json::json!({"object": {"key": "again", "id": id}}));
        assert_eq!(name.send().unwrap().status(), 410);
        assert!(cluster.run(&format!("stat {id}")).ok().contains("nothing refers to it"));
    };
    cluster.run(&format!("rm --all {id}")).ok();
    assert_is_down();
    cluster.kill(&cluster.names());
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_is_down();

    // An admin can take it back, and so can whoever has the bytes. Then a drop is a plain one again.
    cluster.run(&format!("get {id} -o ending")).ok();
    cluster.run(&format!("restore {id}")).ok();
    cluster.run(&format!("rm {id}")).ok();
    as_ada(&format!("restore {id}")).ok();
    cluster.run(&format!("rm --all {id}")).ok();
    as_ada("put ending").ok();
    as_ada(&format!("rm {id}")).ok();
    assert_eq!(read(), 200);
}

fn assert_limits_outlast(cluster: &Cluster, fault: impl FnOnce()) {
    let blob = Blob::random(10);
    cluster.put(&blob);
    boto3(cluster, "s3.create_bucket(Bucket='reels')");
    let [ada, bob] = ["ada --role add --scope reels/a/ --expires 1h", "bob --expires 0s"]
        .map(|flags| cluster.run(&format!("token create {flags}")).ok());
    cluster.run("group set show --allow write:reels").ok();
    let cy = cluster.run("token create cy --group show --scope reels/c/").ok();
    cluster.run("group set show --allow read:reels/a/").ok();
    cluster.run("token edit cy --role none").ok();
    // Listing them is a use of the admin's own.
    let listed = || cluster.operate("token list").json::<Vec<protocol::Grant>>();
    let before = listed();
    fault();
    assert_eq!(listed(), before);
    for (token, path, expected) in [
        (&ada, "/v1/buckets/reels/fixity?prefix=a/", 200),
        (&ada, "/v1/buckets/reels/fixity?prefix=b/", 403),
        (&ada, "/v1/buckets/reels/hidden?prefix=a/", 403),
        (&ada, &blob.path(), 403),
        (&cy, "/v1/buckets/reels/fixity?prefix=a/", 200),
        (&cy, "/v1/buckets/reels/hidden?prefix=a/", 403),
        (&cy, "/v1/buckets/reels/fixity?prefix=c/", 403),
        (&bob, &blob.path(), 401),
    ] {
        eventually("it is answered", || {
            let request = cluster.anonymous(Method::GET, path).bearer_auth(token.trim());
            let status = request.send().unwrap().status();
            assert!(status == expected || status == 503, "{path}: {status}");
            status == expected
        });
    }
}

#[test]
fn a_tokens_limits_outlast_a_rebuild() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    db.back_up();
    assert_limits_outlast(&cluster, || {
        cluster.kill(&cluster.names());
        db.restore();
        cluster.run("ledger rebuild --dir cluster").ok();
    });
}

#[test]
fn a_tokens_limits_outlast_a_failover() {
    let servers = Servers::start();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", servers.url));
    let (primary, mut dead) = (servers.primary(), None);
    assert_limits_outlast(&cluster, || {
        dead = Some(primary.kill());
        eventually("another server takes over", || servers.has_replaced(&primary));
    });
}

#[test]
fn a_scoped_token_is_told_that_blobs_are_lost_but_not_which() {
    let (cluster, blob) = (Cluster::up(small_and_losable()), Blob::random(100_000));
    let tokens = ["ada --scope reels", "prometheus --role monitor"]
        .map(|flags| cluster.run(&format!("token create {flags}")).ok());
    cluster.put(&blob);
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());
    for token in tokens {
        let status = cluster.anonymous(Method::GET, "/v1/status").bearer_auth(token.trim());
        let status = status.send().unwrap().text().unwrap();
        assert!(status.contains("Some blobs are lost") && !status.contains(&blob.id), "{status}");
    }
}

#[test]
fn a_default_link_for_a_retention_gives_no_bytes() {
    let widen = "from urllib.request import urlopen, HTTPError
s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='a', Body='master')
link = s3.generate_presigned_url('get_object_retention', {'Bucket': 'reels', 'Key': 'a'})
try:
    print(urlopen(link.replace('retention=&', '').replace('retention&', '')).read())
except HTTPError as refusal:
    print(refusal.code)";
    assert_eq!(boto3(&Cluster::up(SMALL), widen), "403\n");
}

#[test]
fn a_scope_is_checked_for_slips_and_its_refusal_says_what_it_covers() {
    let cluster = Cluster::up(SMALL);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let made = cluster.run("token create ada --scope reels/a/ --scope porj1");
    assert!(made.stderr.contains("no bucket porj1") && !made.stderr.contains("reels"));
    let refused = cluster.run(&format!("ls s3://reels/b/ --token {}", made.ok()));
    refused.fails(1, "the token ada, which covers only s3://reels/a/, s3://porj1");
}

#[test]
fn stat_takes_a_key_as_it_does_an_id() {
    let cluster = Cluster::up(SMALL);
    cluster.run("put cluster/local.json --to s3://reels/cut").ok();
    let by_key = cluster.run("stat s3://reels/cut").ok();
    assert!(by_key.contains("named s3://reels/cut"), "{by_key}");
    let by_id = cluster.run(&format!("stat {}", &by_key[..64])).ok();
    assert_eq!(by_key.lines().next(), by_id.lines().next());
    cluster.run("stat s3://reels/other").fails(3, "s3://reels/other: there is no such object");
    cluster.run("stat s3://reels").fails(2, "names no key");
}

mod known_bugs {
    use protocol::report::Saved;
    use testkit::known_bug::expect_failure;

    use super::*;

    #[test]
    fn a_writers_repeats_of_one_put_do_not_each_leave_a_hidden_version() {
        let cluster = Cluster::up(SMALL);
        let repeat = "s3.create_bucket(Bucket='reels')
for _ in range(21):
    s3.put_object(Bucket='reels', Key='a')";
        boto3(&cluster, repeat);
        let hidden = cluster.request(Method::GET, "/v1/buckets/reels/hidden").send().unwrap();
        let rows = hidden.json::<protocol::catalog::HiddenPage>().unwrap().versions.len();
        expect_failure("undo-table", "a row for each", || assert!(rows < 20, "a row for each"));
    }

    #[test]
    fn a_certificate_does_not_tell_a_scoped_token_that_the_cluster_had_its_bytes() {
        let (cluster, known) = (Cluster::up(SMALL), Blob::random(10));
        cluster.put(&known);
        cluster.run("epoch advance --wait").ok();
        let token = cluster.run("token create ada --scope reels").ok();
        let [of_new, of_known] = [Blob::random(10), known].map(|blob| {
            let put = cluster.anonymous(Method::PUT, "/v1/blobs").bearer_auth(token.trim());
            let saved: Saved = put.body(blob.bytes()).send().unwrap().json().unwrap();
            saved.certificate.stripes[0].epoch
        });
        expect_failure("scopes-1", "is older", || assert_eq!(of_known, of_new, "it is older"));
    }
}
