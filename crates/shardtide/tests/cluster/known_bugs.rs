//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use ledger::testing::Scratch;
use protocol::report::NodeState;
use reqwest::Method;
use testkit::known_bug::expect_failure;

use crate::harness::{Cluster, SMALL, nodes, shell, wait_for};

/// Gives the status and the body of the first answer that is not "try later".
fn s3(cluster: &Cluster, flags: &str, path: &str) -> (String, String) {
    let curl = format!(
        "curl -s -w %{{http_code}} --aws-sigv4 aws:amz:us-east-1:s3 \
         -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY -H x-amz-content-sha256:UNSIGNED-PAYLOAD \
         {flags} $AWS_ENDPOINT_URL/{path}"
    );
    wait_for("S3 answers", || {
        let mut body = shell(cluster, &curl);
        let status = body.split_off(body.len() - 3);
        (status != "503").then_some((status, body))
    })
}

#[test]
fn names_and_revocations_that_are_newer_than_the_backup_outlast_a_restore() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    let put = |flags, path| assert_eq!(s3(&cluster, &format!("-X PUT {flags}"), path).0, "200");
    put("", "reels");
    put("-d rough", "reels/master");
    let leaked = cluster.run("token create leaked --role admin").ok();
    db.back_up();
    cluster.run("token revoke leaked").ok();
    put("-d final", "reels/master");
    put("-d short", "reels/trailer");

    cluster.kill(&cluster.names());
    db.restore();
    cluster.run("ledger rebuild --dir cluster").ok();

    let (status, _) = s3(&cluster, "", "reels/trailer");
    expect_failure("recovery-6", "gets 404", || {
        assert!(status == "200", "a saved object gets {status}");
    });
    let (_, body) = s3(&cluster, "", "reels/master");
    expect_failure("recovery-6", "has rough", || {
        assert!(body == "final", "an overwritten key has {body}");
    });
    let status = wait_for("the gateway answers", || {
        let request = cluster.anonymous(Method::GET, "/v1/tokens").bearer_auth(leaked.trim());
        Some(request.send().unwrap().status()).filter(|&status| status != 503)
    });
    expect_failure("recovery-6", "gets 200", || {
        assert!(status == 401, "a revoked token gets {status}");
    });
}

#[test]
fn the_files_of_a_node_make_no_token_whether_it_works_or_has_retired() {
    let cluster = Cluster::up(SMALL);
    cluster.replace(&nodes(0..1));
    cluster.change();
    cluster.await_state(&nodes(0..1), NodeState::Retired);

    for node in ["node-0", "node-1"] {
        let config = format!("cluster/config/{node}.toml");
        let ran = cluster.run(&format!("token create {node} --role admin --config {config}"));
        expect_failure("F1", "made an admin's token", || {
            assert!(ran.code != 0, "{config} made an admin's token");
        });
    }
}
