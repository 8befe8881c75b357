//! What the logs say of repairs and of requests.

use std::time::Instant;

use drill::faults::network::Firewall;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Blob, Cluster, SMALL, eventually, is_on_the_grid, isolated, nodes, shell};

also_on_red_stuff!(a_handoff_logs_what_each_successor_lacked_and_what_it_copied_or_rebuilt);

/// Adds up a field over the lines that have these words.
fn total(log: &str, words: &str, field: &str) -> u64 {
    let value = |line: &str| {
        let (_, rest) = line.split_once(&format!(" {field}=")).unwrap();
        rest.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    log.lines().filter(|line| line.contains(words)).map(value).sum()
}

#[test]
fn a_handoff_logs_what_each_successor_lacked_and_what_it_copied_or_rebuilt() {
    let cluster = Cluster::up("");
    let blobs = [Blob::random(Blob::stripe() - 1000)];
    cluster.put(&blobs[0]);
    cluster.await_healed(&blobs);
    for (leaver, crashes) in [(nodes(0..1), false), (nodes(1..2), true)] {
        if crashes {
            cluster.kill(&leaver);
        }
        let successor = &cluster.replace(&leaver)[0];
        cluster.change();
        cluster.await_healed(&blobs);
        eventually("its end is logged", || cluster.log(successor).contains("complete=true"));
        let log = cluster.log(successor);
        let on_each_shard = if is_on_the_grid() { 1 } else { 2 };
        assert_eq!(total(&log, "repair began", "slivers"), on_each_shard * 50, "{log}");
        let logged = ["copied_bytes", "rebuilt_bytes"].map(|f| total(&log, "repair ended", f));
        let stored =
            ["copy", "rebuild"].map(|p| cluster.count(successor, "sliver_written_bytes", p));
        assert!(logged[usize::from(crashes)] > 0 && logged == stored, "{stored:?}\n{log}");
    }
}

#[test]
fn a_path_brings_no_control_character_into_the_access_log() {
    let cluster = Cluster::up(SMALL);
    shell(&cluster, r#"curl -s --request-target $'/a\xc2\x9b2J' "$AWS_ENDPOINT_URL""#);
    eventually("it is logged", || cluster.log("gateway-0").contains(r#"2J","#));
    assert!(cluster.log("gateway-0").contains(r#""path":"/a%C2%9B2J""#));
}

#[test]
fn a_gateway_logs_one_line_for_each_request_however_fast_they_come() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    cluster.put(&blob);
    let lines = || {
        let log = cluster.log("gateway-0");
        Vec::<Value>::from_iter(log.lines().filter_map(|line| serde_json::from_str(line).ok()))
    };
    let count = |fields: Value| {
        let has_all =
            |line: &&Value| fields.as_object().unwrap().iter().all(|it| line[it.0] == *it.1);
        lines().iter().filter(has_all).count()
    };
    // More than the burst that any other statement may log.
    for _ in 0..1200 {
        cluster.get(&blob).bytes().unwrap();
    }
    let refused = cluster.request(Method::DELETE, "/v1/tokens/nobody").send().unwrap();
    let id = refused.headers()["x-request-id"].to_str().unwrap();
    cluster.anonymous(Method::GET, "/v1/status").bearer_auth("mistyped").send().unwrap();
    let link = shell(
        &cluster,
        r#"link=$(aws s3 presign 's3://reels/a"b'); curl -s "$link" >&2; echo "$link""#,
    );
    let get =
        json!({"by": "local", "operation": "GetObject", "path": "/reels/a%22b", "status": 404});
    eventually("the last one is logged", || count(get.clone()) == 1);
    let read = json!({"by": "local", "address": "127.0.0.1", "method": "GET", "path": blob.path(), "response_bytes": 1000});
    assert_eq!(count(read), 1200);
    assert_eq!(
        count(json!({"request": id, "by": "local", "path": "/v1/tokens/nobody", "status": 400})),
        1
    );
    assert_eq!(count(json!({"by": null, "status": 401})), 1);
    let log = cluster.log("gateway-0");
    assert!(link.contains("Signature="));
    assert!(
        ["mistyped", "Signature=", &cluster.listing().token].iter().all(|it| !log.contains(it))
    );
}

#[test]
fn a_node_that_misses_every_upload_logs_few_of_its_repairs_and_adds_up_the_rest() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up("");
    let address = cluster.node("node-0").address;
    let (host, port) = address.rsplit_once(':').unwrap();
    let packets = format!("ip saddr 127.0.0.1 ip daddr {host} tcp dport {port}");
    let _firewall = Firewall::dropping("output", &[packets]).unwrap();
    let rebuilt = || cluster.count("node-0", "sliver_written_bytes", "rebuild");
    let began = Instant::now();
    for _ in 0..5 {
        let before = rebuilt();
        cluster.put(&Blob::random(1000));
        eventually("it has repaired that", || rebuilt() > before);
    }
    let logged = cluster.log("node-0").matches("repair began").count() as u64;
    assert!((1..=1 + began.elapsed().as_secs() / 60).contains(&logged), "{logged}");
    eventually("every byte is accounted for", || {
        total(&cluster.log("node-0"), "rebuilt_bytes=", "rebuilt_bytes") == rebuilt()
    });
}

#[test]
fn the_access_log_names_objects_that_are_not_in_the_path() {
    let cluster = Cluster::up(SMALL);
    let code = "import subprocess
s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='master', Body='film')
own = dict(Bucket='reels', Key='notes')
upload = s3.create_multipart_upload(**own)['UploadId']
s3.upload_part_copy(**own, UploadId=upload, PartNumber=1, CopySource='reels/master')
from botocore import auth, awsrequest
def link(method, target):
    request = awsrequest.AWSRequest(method, f'{s3.meta.endpoint_url}/reels/{target}')
    auth.S3SigV4QueryAuth(boto3.Session().get_credentials(), 's3', 'shardtide').add_auth(request)
    return request.url
subprocess.run(['curl', '-XPUT', link('PUT', 'notes?x-amz-copy-source=reels/linked')])
subprocess.run(['curl', '-f', link('GET', 'master?key=decoy')], check=True)
subprocess.run(['curl', link('GET', 'notes?x-amz-copy-source=a/decoy')])
form = s3.generate_presigned_post('reels', '100%')
for query in '?key=decoy', '':
    subprocess.run(['curl', *(f'-F{k}={v}' for k, v in form['fields'].items()), '-Ffile=@/dev/null', form['url'] + query])";
    crate::undelete::boto3(&cluster, code);
    cluster.request(Method::GET, "/v1/status?key=decoy&x-amz-copy-source=a/decoy").send().unwrap();
    cluster.request(Method::POST, "/v1/buckets/reels/object?key=decoy").send().unwrap();
    cluster.request(Method::GET, "/v1/buckets/reels/object?key=caf%C3%A9").send().unwrap();
    for field in [
        r#""copy_source":"reels/master""#,
        r#""copy_source":"reels/linked""#,
        r#""key":"100%25""#,
        r#""key":"caf%C3%A9""#,
    ] {
        eventually(field, || cluster.log("gateway-0").contains(field));
    }
    assert!(!cluster.log("gateway-0").contains("decoy"), "a line names a key that played no part");
}
