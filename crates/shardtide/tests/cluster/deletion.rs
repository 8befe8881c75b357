//! Holds, names and the grace period: a blob goes when nothing refers to it, and never before.

use std::{thread, time::Duration};

use protocol::catalog::{BlobReferences, Listed};
use reqwest::Method;
use serde_json::Value;

use crate::harness::{
    Blob, Cluster, Ledger, SMALL, draw, eventually, is_on_the_grid, nodes, shell,
};

also_on_red_stuff!(
    a_blob_goes_once_nothing_keeps_it(Sqlite),
    an_abandoned_upload_outlives_its_gateway_and_then_expires
);

on_both_ledgers!(a_blob_goes_once_nothing_keeps_it, deleting_never_loses_what_was_promised);

fn token(cluster: &Cluster, name: &str) -> String {
    cluster.run(&format!("token create {name}")).ok().trim().into()
}

fn await_gone(cluster: &Cluster, blob: &Blob) {
    let head = || cluster.request(Method::HEAD, &blob.path()).send().unwrap().status();
    eventually("the blob is gone", || head() == 410);
}

fn stored_bytes(cluster: &Cluster) -> u64 {
    cluster.status().nodes.iter().map(|node| node.stored_bytes).sum()
}

/// Of what these bytes take on the disks: 1.63 times their size on the grid, and 2.36 under Red Stuff.
fn most_of_the_space(bytes: u64) -> u64 {
    if is_on_the_grid() { bytes * 3 / 2 } else { 2 * bytes }
}

fn a_blob_goes_once_nothing_keeps_it(ledger: Ledger) {
    // A hard disk keeps its log to write over, and so small a blob never leaves that.
    let cluster = Cluster::up_on(ledger, "--gateways 2 --disk-kind flash");
    let (blob, canary, ada) = (Blob::random(40_000_000), Blob::random(9), token(&cluster, "ada"));
    let id = &blob.id;
    std::fs::write(cluster.path("file"), blob.bytes()).unwrap();
    cluster.put(&blob);
    cluster.run(&format!("put file --token {ada}")).ok();
    shell(&cluster, "aws s3 mb s3://reels; aws s3 cp file s3://reels/a");
    let listed: Listed = cluster.run(&format!("ls --json --token {ada}")).json();
    assert_eq!((listed.id.to_string(), listed.size), (id.clone(), 40_000_000));

    cluster.run(&format!("rm {id} --holder local --token {ada}")).fails(1, "only an admin");
    let left: BlobReferences = cluster.run(&format!("rm {id} --json")).json();
    assert_eq!((left.holds, left.names), (vec!["ada".into()], vec!["reels/a".into()]));
    let left: BlobReferences = cluster.run(&format!("rm {id} --holder ada --json")).json();
    assert_eq!((left.holds.len(), left.grace_left_seconds), (0, None));
    shell(&cluster, "aws s3 rm s3://reels/a");
    let left: BlobReferences = cluster.run(&format!("stat {id} --json")).json();
    assert!(left.grace_left_seconds > Some(6 * 24 * 3600));
    cluster.read_back(std::slice::from_ref(&blob));
    cluster.run(&format!("restore {id}")).ok();

    // The canary's grace began later, so once it has gone the restored blob would have too.
    cluster.put(&canary);
    cluster.run(&format!("rm {}", canary.id)).ok();
    cluster.run("retention --grace 1s").ok();
    await_gone(&cluster, &canary);
    cluster.read_back(std::slice::from_ref(&blob));

    let all = nodes(0..20);
    let on_disk = cluster.disk_bytes(&all);
    cluster.run(&format!("rm {id}")).ok();
    await_gone(&cluster, &blob);
    for command in ["stat", "restore", "rm", "get -o copy"] {
        cluster.run(&format!("{command} {id}")).fails(3, "deleted");
    }
    let certificate = cluster.request(Method::GET, &format!("{}/certificate", blob.path()));
    assert_eq!(certificate.send().unwrap().status(), 410);
    cluster.run(&format!("rm {}", Blob::random(5).id)).fails(3, "certified");
    assert_eq!((cluster.status().blobs, cluster.status().bytes), (0, 0));
    eventually("the nodes have collected the garbage", || stored_bytes(&cluster) == 0);
    eventually("the space is back", || {
        cluster.disk_bytes(&all) + most_of_the_space(40_000_000) < on_disk
    });

    cluster.put(&blob);
    cluster.read_back(std::slice::from_ref(&blob));
    cluster.await_healed(&[blob]);
}

#[test]
fn a_slow_ledger_does_not_bring_a_deleted_blob_back() {
    let cluster = Cluster::up(SMALL);
    let blob = Blob::random(1000);
    cluster.run("retention --grace 0s").ok();
    cluster.put(&blob);
    cluster.read_back(std::slice::from_ref(&blob));
    cluster.run(&format!("rm {}", blob.id)).ok();
    eventually("the blob is gone", || cluster.status().blobs == 0);

    let coordinator = ["coordinator-0".into()];
    cluster.freeze(&coordinator);
    thread::scope(|scope| {
        let head = scope.spawn(|| cluster.request(Method::HEAD, &blob.path()).send().unwrap());
        thread::sleep(Duration::from_millis(200));
        cluster.thaw(&coordinator);
        assert_eq!(head.join().unwrap().status(), 410);
    });
}

/// With no grace at all, editors put, read and drop the same few blobs while the fleet changes.
fn deleting_never_loses_what_was_promised(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "--gateways 2 --coordinators 2");
    cluster.run("retention --grace 0s").ok();
    let (mut kept, doomed) = (cluster.fill(), cluster.fill());
    let shared = [Blob::random(200_000), Blob::random(20)];
    let tokens = ["ada", "bob", "cy"].map(|name| token(&cluster, name));
    let gateways = cluster.listing().gateways;
    cluster.replace(&nodes(0..2));
    cluster.begin_held_change();
    cluster.kill(&nodes(0..1));

    let edit = |token: &str| {
        let http = reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy().build();
        let (http, mut revivals) = (http.unwrap(), 0);
        for blob in &shared {
            let request = |method| {
                let gateway = &gateways[draw::among(0..2)];
                http.request(method, format!("{gateway}{}", blob.path())).bearer_auth(token)
            };
            let saved = request(Method::PUT).body(blob.bytes()).send().unwrap();
            revivals += u32::from(saved.error_for_status().unwrap().status() == 201);
            thread::sleep(Duration::from_millis(draw::among(0..100)));
            let read = request(Method::GET).send().unwrap().error_for_status().unwrap();
            assert!(read.bytes().unwrap() == blob.bytes());
            request(Method::DELETE).send().unwrap().error_for_status().unwrap();
            thread::sleep(Duration::from_millis(draw::among(0..400)));
        }
        revivals
    };
    // A blob goes one to three seconds after its last hold, and its next put comes ever later in that time.
    let round = |nth: u32| {
        thread::sleep(nth * Duration::from_millis(250));
        thread::scope(|scope| {
            let editors = tokens.each_ref().map(|token| scope.spawn(|| edit(token)));
            editors.map(|editor| editor.join().unwrap()).iter().sum::<u32>()
        })
    };
    let revivals: u32 = thread::scope(|scope| {
        let rounds = scope.spawn(|| {
            round(0); // Its puts are the first, and revive nothing.
            (0..12).map(round).sum()
        });
        cluster.operate("repair-rate 1MB").ok();
        doomed.iter().for_each(|blob| drop(cluster.run(&format!("rm {}", blob.id)).ok()));
        cluster.await_finish();
        rounds.join().unwrap()
    });
    assert!(revivals > 4, "the blobs were hardly ever gone, so nothing raced");

    // The one-byte blobs of the two fills may be one and the same.
    kept.retain(|blob| doomed.iter().all(|other| other.id != blob.id));
    doomed.iter().chain(&shared).for_each(|blob| await_gone(&cluster, blob));
    cluster.read_back(&kept);
    cluster.await_healed(&kept);
}

#[test]
fn an_abandoned_upload_outlives_its_gateway_and_then_expires() {
    let cluster = Cluster::up("--gateways 2");
    std::fs::write(cluster.path("part"), Blob::random(3_000_000).bytes()).unwrap();
    let begin = "aws s3 mb s3://reels >&2
        id=$(aws s3api create-multipart-upload --bucket reels --key a --query UploadId --output text)
        aws s3api upload-part --bucket reels --key a --upload-id $id --part-number 1 --body part";
    shell(&cluster, begin);
    eventually("the nodes have the part", || stored_bytes(&cluster) > most_of_the_space(3_000_000));
    let uploads = || {
        let listed = shell(&cluster, "aws s3api list-multipart-uploads --bucket reels");
        serde_json::from_str::<Value>(&listed).unwrap_or_default()["Uploads"]
            .as_array()
            .map_or(0, Vec::len)
    };
    let gateway = ["gateway-0".into()];
    cluster.kill(&gateway);
    cluster.start(&gateway);
    assert_eq!(uploads(), 1);

    cluster.run("retention --abandon-after 1s").ok();
    eventually("the upload has expired", || uploads() == 0);
    eventually("the nodes have collected the garbage", || stored_bytes(&cluster) == 0);
}

#[test]
fn a_new_token_does_not_get_the_holds_of_a_revoked_one_with_its_name() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    std::fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let create = |flags: &str| cluster.run(&format!("token create ada {flags}"));
    let holds = || cluster.operate(&format!("stat {}", blob.id)).json::<BlobReferences>().holds;
    cluster.run(&format!("put master --token {}", create("").ok().trim())).ok();
    cluster.run("token revoke ada").ok();

    create("").fails(1, "still holds blobs");
    assert_eq!(holds(), ["ada"]);

    let heir = create("--take-over-holds").ok();
    cluster.operate(&format!("rm {} --token {}", blob.id, heir.trim())).ok();
    assert!(holds().is_empty());
    cluster.run("token revoke ada").ok();
    create("").ok();
}

on_both_ledgers!(a_namesake_gets_a_tokens_uploads_only_if_it_is_given_them);

fn a_namesake_gets_a_tokens_uploads_only_if_it_is_given_them(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, crate::harness::SMALL);
    let code = r#"import json, os, subprocess, urllib.request as web
gateway = json.load(open(os.environ['CLUSTER'] + '/cluster.json'))['gateways'][0]
def api(method, path, body=None):
    return web.urlopen(web.Request(gateway + path, body, {'authorization': 'Bearer ' + token}, method=method)).read()
def run(line):
    return subprocess.check_output(['shardtide', 'token', *line.split()], text=True).strip()
def own_s3():
    key = json.loads(api('GET', '/v1/access-key'))
    return boto3.client('s3', aws_access_key_id=key['access_key'], aws_secret_access_key=key['secret_key'])
s3.create_bucket(Bucket='reels')
token, upload, cut = run('create ingest --role add'), '/v1/uploads/' + 'ab' * 32, dict(Bucket='reels', Key='cut')
api('PUT', upload + '/parts/1', b'secret')
cut['UploadId'] = own_s3().create_multipart_upload(**cut)['UploadId']
for flag in '--take-over-holds', '':
    run('revoke ingest')
    token = run('create ingest --role add ' + flag)
    try:
        answer = own_s3().upload_part(**cut, PartNumber=1, Body='take')
    except s3.exceptions.ClientError as refusal:
        answer = refusal.response
    print(len(json.loads(api('GET', upload))), answer['ResponseMetadata']['HTTPStatusCode'])
print(len(s3.list_parts(**cut)['Parts']))"#;
    assert_eq!(crate::undelete::boto3(&cluster, code), "1 200\n0 403\n1\n");
}
