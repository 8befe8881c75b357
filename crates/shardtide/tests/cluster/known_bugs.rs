//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use std::{
    fs,
    process::Stdio,
    thread::sleep,
    time::{Duration, Instant},
};

use ledger::testing::Scratch;
use protocol::report::NodeState;
use reqwest::Method;
use testkit::known_bug::expect_failure;

use crate::harness::{
    Blob, Cluster, FOREVER, Running, SMALL, eventually, nodes, shell, wait_for, within,
};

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

#[test]
fn a_blob_that_status_names_as_lost_does_not_pass_for_saved() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(100_000));
    cluster.put(&blob);
    s3(&cluster, "-X PUT", "reels");
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    assert_eq!(s3(&cluster, "-T master", "reels/master").0, "200");
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());

    // A refusal counts only if it lasts, since a busy gateway refuses too.
    let is_shown = |what: &str, shows: &dyn Fn() -> bool| {
        let began = Instant::now();
        expect_failure("A8", "shows a lost blob", || {
            while began.elapsed() < FOREVER {
                assert!(!shows(), "{what} shows a lost blob as saved");
                sleep(Duration::from_millis(200));
            }
        });
    };
    let succeeds =
        |method, path: &str| cluster.request(method, path).send().unwrap().status() == 200;
    is_shown("HEAD", &|| succeeds(Method::HEAD, &blob.path()));
    is_shown("the certificate", &|| succeeds(Method::GET, &format!("{}/certificate", blob.path())));
    is_shown("S3's HEAD", &|| s3(&cluster, "-I", "reels/master").0 == "200");
}

#[test]
fn put_sends_again_a_part_whose_holders_are_dead_and_replaced() {
    let (cluster, blob, dead) = (Cluster::up(SMALL), Blob::random(3 * Blob::part()), nodes(0..3));
    let (bytes, upload) = (blob.bytes(), format!("/v1/uploads/{}", blob.id));
    fs::write(cluster.path("master"), &bytes).unwrap();
    let part = cluster.request(Method::PUT, &format!("{upload}/parts/1"));
    assert_eq!(part.body(bytes[..100_000].to_vec()).send().unwrap().status(), 204);
    cluster.kill(&dead);
    cluster.await_state(&dead, NodeState::Dead);
    cluster.replace(&dead);
    cluster.operate("epoch advance").ok();
    eventually("the change has finished", || !cluster.status().changing);
    eventually("uploads work", || {
        cluster.try_put(&Blob::random(1000)).is_ok_and(|it| it.status() == 201)
    });

    let refusal = wait_for("the parts are listed, or said to be away", || {
        let answer = cluster.request(Method::GET, &upload).send().unwrap();
        let (is_listed, text) = (answer.status() == 200, answer.text().unwrap());
        (is_listed || text.contains("are away")).then_some(text)
    });
    let mut put = Running::of(cluster.command("put master").stderr(Stdio::null()));
    // A `put` that hasn't been refused gets all the time that it needs.
    let limit = if refusal.contains("are away") { Duration::from_secs(5) } else { FOREVER };
    expect_failure("D11", "are away", || {
        let what = format!("put ends, after {refusal}");
        assert!(within(limit, &what, || put.0.try_wait().unwrap()).success(), "{refusal}");
    });
}
