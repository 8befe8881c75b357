//! Whatever an answer promises is in the nodes' record by then, and outlasts the ledger.

use ledger::testing::Scratch;
use protocol::{
    ContentId,
    catalog::Name,
    edits::{Outcome, Row},
    encoding,
    to_coordinator::RevokeToken,
};
use reqwest::Method;
use serde_json::Value;

use crate::{
    catching_up::catch_up,
    encryption::recorded_rows,
    harness::{Blob, Cluster, Ran, SMALL, eventually, nodes, shell},
    undelete::boto3,
};

/// With so many shards a node fetches the record only twice a minute. So it has what gateways bring.
const FETCHES_RARELY: &str = "--nodes 5 --shards 400 --tolerate 80";

fn up(db: &Scratch) -> Cluster {
    Cluster::up(&format!("{FETCHES_RARELY} --ledger {}", db.url()))
}

fn key(cluster: &Cluster, args: &str) -> Ran {
    let join = format!("--secret-file cluster/secret --coordinators {}", cluster.coordinator());
    cluster.run(&format!("key {args} {join}"))
}

fn s3_key(cluster: &Cluster, token: &str) -> [String; 2] {
    let keys: Value =
        cluster.run(&format!("token s3 --credential-process --json --token {token}")).json();
    ["AccessKeyId", "SecretAccessKey"].map(|it| keys[it].as_str().unwrap().into())
}

/// For each node that has any such row, those that it has.
fn recorded<T>(cluster: &Cluster, find: impl Fn(Row) -> Option<T>) -> Vec<Vec<T>> {
    let rows = nodes(0..5).into_iter().map(|node| recorded_rows(cluster, &node));
    let found = rows.map(|rows| {
        Vec::from_iter(rows.iter().filter_map(|it| find(encoding::decode(it).unwrap())))
    });
    found.filter(|it| !it.is_empty()).collect()
}

#[test]
fn a_command_for_the_keys_leaves_one_event_and_outlasts_the_ledger() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    cluster.put(&Blob::random(9));
    db.back_up();
    let commands = ["new", "new --end-recovery-keys", "recovery"];
    commands.iter().for_each(|it| drop(key(&cluster, it).ok()));
    let before = key(&cluster, "list").ok();
    let is_it = |it: &String| it.starts_with("key recovery");
    assert!(
        recorded(&cluster, |row| row.events.into_iter().find_map(|it| it.command.filter(is_it)))
            .len()
            >= 3
    );

    db.restore();
    catch_up(&db, &cluster);
    assert_eq!(key(&cluster, "list").ok(), before);
    let events = cluster.operate("events").ok();
    let events =
        Vec::from_iter(events.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let told = events.iter().filter_map(|it| it["command"].as_str()?.strip_prefix("key "));
    assert_eq!(Vec::from_iter(told.map(|it| it.split(',').next().unwrap())), commands);
}

#[test]
fn a_ledger_that_the_nodes_cannot_check_says_nothing_of_its_keys_and_changes_none() {
    let cluster = Cluster::up(SMALL);
    let before = key(&cluster, "list").ok();
    // Whether another copy has taken its place, only they could tell.
    cluster.freeze(&nodes(0..3));
    std::thread::scope(|scope| {
        for command in ["list", "recovery", "new"] {
            scope.spawn(|| key(&cluster, command).fails(1, "too few nodes can vouch"));
        }
    });
    cluster.thaw(&nodes(0..3));
    assert_eq!(key(&cluster, "list").ok(), before);
}

#[test]
fn a_put_of_a_keys_own_value_renews_it_by_any_tool_and_role() {
    let cluster = Cluster::up(FETCHES_RARELY);
    let tokens = ["add", "write"]
        .map(|role| cluster.run(&format!("token create {role} --role {role}")).ok());
    let renewals = || {
        let is_one = |it: &Outcome| matches!(it, Outcome::Renewed { name: Name { key, .. }, .. } if key == "cut");
        let found = recorded(&cluster, |row| row.outcomes.iter().any(is_one).then_some(row.id));
        std::collections::BTreeSet::from_iter(found.concat()).len()
    };
    shell(&cluster, "echo cut >cut; aws s3 mb s3://inbox; shardtide put cut --to s3://inbox/");
    for (before, token) in tokens.iter().enumerate() {
        assert_eq!(renewals(), before);
        cluster.run(&format!("put cut --to s3://inbox/ --token {token}")).ok();
    }
    assert_eq!(renewals(), 2);

    let put = "aws s3api put-object --bucket inbox --key cut --body cut";
    let [id, secret] = s3_key(&cluster, &tokens[0]);
    shell(&cluster, &format!("{put}; AWS_ACCESS_KEY_ID={id} AWS_SECRET_ACCESS_KEY={secret} {put}"));
    assert_eq!(renewals(), 3);
}

#[test]
fn an_upload_with_a_part_that_was_copied_before_a_takedown_does_not_end_it() {
    let cluster = Cluster::up(SMALL);
    let [id, secret] = s3_key(&cluster, &cluster.run("token create ada").ok());
    let script = format!(
        "import os, subprocess
ada = boto3.client('s3', aws_access_key_id='{id}', aws_secret_access_key='{secret}')
s3.create_bucket(Bucket='reels')
body = os.urandom(6_000_000) + b'!'
id = s3.put_object(Bucket='reels', Key='leak', Body=body)['ResponseMetadata']['HTTPHeaders']['x-shardtide-content-id']
def complete(copies):
    to = dict(Bucket='reels', Key='again')
    to['UploadId'] = ada.create_multipart_upload(**to)['UploadId']
    if copies:
        first = ada.upload_part_copy(**to, PartNumber=1, CopySource='reels/leak', CopySourceRange='bytes=0-5999999')['CopyPartResult']
        s3.delete_object(Bucket='reels', Key='leak')
        subprocess.run(['shardtide', 'rm', '--all', id], check=True, capture_output=True)
    else:
        first = ada.upload_part(**to, PartNumber=1, Body=body[:-1])
    parts = [first, ada.upload_part(**to, PartNumber=2, Body=b'!')]
    parts = [dict(PartNumber=nth, ETag=it['ETag']) for nth, it in enumerate(parts, 1)]
    try:
        ada.complete_multipart_upload(**to, MultipartUpload=dict(Parts=parts))
        print('saved')
    except ada.exceptions.ClientError as refusal:
        print(refusal.response['ResponseMetadata']['HTTPStatusCode'])
complete(copies=True)
complete(copies=False)"
    );
    assert_eq!(boto3(&cluster, &script), "403\nsaved\n");
}

#[test]
fn what_an_admin_undeletes_stays_charged_to_its_writer_and_their_group() {
    let cluster = Cluster::up(SMALL);
    cluster.run("group set show --allow write:reels").ok();
    let ada = cluster.run("token create ada --group show").ok();
    let put = format!("shardtide put cut --to s3://reels/ --token {}", ada.trim());
    shell(&cluster, &format!("echo cut >cut; aws s3 mb s3://reels; {put}"));
    let current = || {
        eventually("it has been counted", || {
            cluster.operate("usage").json::<Value>()["is_counting"] == false
        });
        let usage: Value = cluster.operate("usage").json();
        let accounts = usage["accounts"].as_array().unwrap().iter();
        Vec::from_iter(accounts.map(|it| (it["name"].to_string(), it["current"].to_string())))
    };
    let before = current();
    assert_eq!(before.iter().filter(|it| it.1.contains("\"bytes\":4")).count(), 3, "{before:?}");
    for _ in 0..2 {
        shell(&cluster, "aws s3 rm s3://reels/cut; shardtide undelete s3://reels --yes");
        assert_eq!(current(), before);
    }
}

#[test]
fn maintenance_and_its_end_outlast_the_ledger() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    cluster.operate("maintenance node-1 --for 2h").ok();
    db.back_up();
    cluster.operate("maintenance node-1 --end").ok();
    cluster.operate("maintenance node-2 --for 2h").ok();
    db.restore();
    catch_up(&db, &cluster);
    let [first, second] = ["node-1", "node-2"].map(|it| cluster.node(it).maintenance_seconds);
    assert!(first.is_none() && second.is_some_and(|it| (6000..=7200).contains(&it)));
}

#[test]
fn a_blob_that_has_had_410_stays_deleted_through_a_catch_up() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    let blob = Blob::random(9);
    cluster.put(&blob);
    cluster.operate("retention --grace 1s").ok();
    db.back_up();
    cluster.request(Method::DELETE, &blob.path()).send().unwrap().error_for_status().unwrap();
    eventually("it is purged", || cluster.get(&blob).status() == 410);
    let id: ContentId = blob.id.parse().unwrap();
    let is_it = |it: &Outcome| matches!(it, Outcome::Purged { blob } if *blob == id);
    assert!(recorded(&cluster, |row| row.outcomes.iter().any(is_it).then_some(())).len() >= 3);

    db.restore();
    catch_up(&db, &cluster);
    assert_eq!(cluster.get(&blob).status(), 410);
}

#[test]
fn a_gateway_forgets_a_revocation_that_no_node_had_when_the_ledger_lost_it() {
    let db = Scratch::sqlite();
    let cluster = up(&db);
    let token = cluster.run("token create vendor --role read").ok();
    db.back_up();
    let blob = Blob::random(9);
    cluster.put(&blob);
    let read = || {
        cluster
            .anonymous(Method::GET, &blob.path())
            .bearer_auth(token.trim())
            .send()
            .unwrap()
            .status()
    };
    assert_eq!(read(), 200);
    cluster.freeze(&nodes(0..5));
    cluster.only_commit(RevokeToken("vendor".into()));
    eventually("the gateway has heard of it", || read().is_client_error());
    cluster.kill(&["coordinator-0".into()]);
    cluster.thaw(&nodes(0..5));

    db.restore();
    cluster.start(&["coordinator-0".into()]);
    catch_up(&db, &cluster);
    assert!(cluster.operate("token list").ok().contains("vendor"));
    eventually("it works as it is listed", || read() == 200);
}
