//! What a refused request is told, and what the gateway records of it.

use std::{fs, thread};

use protocol::report::NodeState;
use reqwest::{Method, blocking::Response};
use serde_json::Value;

use crate::harness::{Blob, Cluster, DEAD_AFTER, eventually, nodes, shell, wait_for};

/// Checks that a 503 has an ID, which is in the log with its cause and its words. Gives those.
#[track_caller]
fn refusal(cluster: &Cluster, answer: Response, cause: &str) -> String {
    assert_eq!(answer.status(), 503);
    let id = answer.headers()["x-request-id"].to_str().unwrap().to_owned();
    let problem: Value = answer.json().unwrap();
    assert_eq!((&problem["request_id"], &problem["cause"]), (&id.as_str().into(), &cause.into()));
    let detail = problem["detail"].as_str().unwrap();
    cluster.assert_logged("gateway-0", &[&id, &format!("cause={cause}"), detail]);
    detail.into()
}

#[test]
fn a_503_names_its_cause_and_the_nodes_and_is_logged_under_its_id() {
    let cluster = Cluster::up("");
    let (saved, refused) = (Blob::random(Blob::stripe()), Blob::random(100_000));
    cluster.put(&saved);
    let ids = [(); 2].map(|()| cluster.get(&saved).headers()["x-request-id"].clone());
    assert_ne!(ids[0], ids[1]);
    let count = |cause| cluster.count("gateway", "uploads_refused", cause);
    assert_eq!(count("cause"), 0);

    cluster.kill(&nodes(0..3));
    let why = refusal(&cluster, cluster.try_put(&refused).unwrap(), "nodes");
    assert!(nodes(0..3).iter().all(|node| why.contains(&format!("{node} ("))), "{why}");
    assert!(why.matches("node-").count() == 3 && why.contains("Connection refused"), "{why}");
    assert_eq!((count("nodes"), count("cause")), (1, 1));

    cluster.kill(&nodes(3..12));
    let why = refusal(&cluster, cluster.get(&saved), "nodes");
    assert!(why.matches("node-").count() == 5 && why.ends_with("and 7 more nodes"), "{why}");
    assert_eq!(count("cause"), 1, "a read is no upload");

    fs::write(cluster.path("in"), refused.bytes()).unwrap();
    let put = cluster.run("put in --retry-for 0s");
    let (_, id) = put.stderr.trim_end().split_once("(cause: nodes; request ").expect(&put.stderr);
    cluster.assert_logged("gateway-0", &[id.trim_end_matches(')'), "refused an upload"]);

    cluster.kill(&["coordinator-0".into()]);
    let status = cluster.request(Method::GET, "/v1/status").send().unwrap();
    refusal(&cluster, status, "coordinator");
}

#[test]
fn s3_answers_and_errors_have_ids_too() {
    const SCRIPT: &str = r#"
import boto3, botocore.config, botocore.exceptions, sys
once = botocore.config.Config(retries={"total_max_attempts": 1})
try:
    s3 = boto3.client("s3", config=once, aws_access_key_id=sys.argv[1], aws_secret_access_key=sys.argv[2])
    print(s3.put_object(Bucket="masters", Key="a", Body=b"a")["ResponseMetadata"]["RequestId"])
except botocore.exceptions.ClientError as error:
    answer = error.response
    id = answer["ResponseMetadata"]["RequestId"]
    assert id == answer["ResponseMetadata"]["HTTPHeaders"]["x-amz-request-id"]
    print(id, answer["Error"]["Code"], answer["Error"].get("Message"))
"#;
    let cluster = Cluster::up("");
    fs::write(cluster.path("put.py"), SCRIPT).unwrap();
    let put = || shell(&cluster, "python3 put.py $AWS_ACCESS_KEY_ID $AWS_SECRET_ACCESS_KEY");
    shell(&cluster, "aws s3 mb s3://masters");
    assert_eq!(put().trim().len(), 16);

    // One that the S3 library makes by itself.
    let bad_name = shell(&cluster, "curl -si $AWS_ENDPOINT_URL/_");
    let id = &bad_name.split_once("x-amz-request-id: ").expect(&bad_name).1[..16];
    assert!(bad_name.ends_with(&format!("<RequestId>{id}</RequestId></Error>")), "{bad_name}");

    cluster.kill(&nodes(0..3));
    let refused = put();
    let (id, words) = refused.split_once(' ').unwrap();
    assert!(words.starts_with("ServiceUnavailable") && words.contains("node-2 ("), "{words}");
    assert!(words.contains("(cause: nodes)"), "{words}");
    cluster.assert_logged("gateway-0", &[id, "/masters/a", "cause=nodes", "node-2 ("]);
    assert_eq!(cluster.count("gateway", "uploads_refused", "nodes"), 1);
}

#[test]
fn a_download_that_is_cut_short_is_logged_with_the_reason() {
    let cluster = Cluster::up("");
    let blob = Blob::random(8 * Blob::stripe());
    cluster.put(&blob);
    let answer = cluster.get(&blob);
    let id = answer.headers()["x-request-id"].to_str().unwrap().to_owned();
    cluster.kill(&nodes(0..10));
    assert!(answer.bytes().is_err());
    eventually("it is logged", || cluster.log("gateway-0").contains(&id));
    cluster.assert_logged("gateway-0", &[&id, "cut an answer short", "node-"]);
}

/// No upload or read is made meanwhile, as behind a load balancer.
#[test]
fn an_idle_gateway_is_ready_only_for_what_it_could_do_and_recovers_by_itself() {
    let cluster = Cluster::up("");
    let becomes = |path, cause: Option<&str>| {
        wait_for(&format!("{path} says {cause:?}"), || {
            let answer = cluster.anonymous(Method::GET, path).send().unwrap();
            let problem: Value = answer.json().unwrap_or_default();
            (problem["cause"].as_str() == cause).then(|| problem["detail"].to_string())
        })
    };
    let status = |path| cluster.anonymous(Method::GET, path).send().unwrap().status();

    cluster.kill(&nodes(0..1));
    cluster.freeze(&nodes(1..2));
    cluster.await_state(&nodes(0..2), NodeState::Dead);
    thread::sleep(3 * DEAD_AFTER);
    assert_eq!(status("/readyz"), 200, "f shards may fail");

    cluster.freeze(&nodes(2..4));
    eventually("it names them", || becomes("/readyz", Some("nodes")).contains("200 shards"));
    assert!(becomes("/readyz", Some("nodes")).contains("node-3 (unreachable)"));
    assert_eq!(status("/readyz/reads"), 200, "2f shards may fail");
    assert_eq!(
        ["ready ", "ready_for_reads"].map(|name| cluster.gauge("gateway", name, "")),
        [0, 1]
    );
    cluster.kill(&nodes(4..5));
    becomes("/readyz/reads", Some("nodes"));
    cluster.thaw(&nodes(1..4));
    becomes("/readyz", None);
    becomes("/readyz/reads", None);

    let coordinator = ["coordinator-0".into()];
    cluster.freeze(&coordinator);
    becomes("/readyz", Some("coordinator"));
    assert_eq!(status("/healthz"), 200);
    cluster.thaw(&coordinator);
    becomes("/readyz", None);
    cluster.put(&Blob::random(1000));
    cluster.assert_logged("gateway-0", &["not ready", "cause=nodes", "node-0 (unreachable)"]);
    assert!(!cluster.log("gateway-0").contains("/readyz"), "a balancer's checks aren't logged");
}
