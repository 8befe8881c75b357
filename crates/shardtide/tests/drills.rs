//! A fixed drill for each shape of cluster, and bugs planted to show that the checks can fail.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Output},
    time::Duration,
};

use axum::{
    body::{Body, to_bytes},
    extract::Request,
    http::{Method, StatusCode, header},
    response::Response,
};
use clap::ValueEnum;
use serde_json::Value;
use tempfile::TempDir;
use testkit::fault::Kind;

const SHARDTIDE: &str = env!("CARGO_BIN_EXE_shardtide");

/// One at a time, since each keeps a whole disk busy.
#[test]
fn six_drills_keep_every_promise() {
    let output = shardtide(&["drill", "--seeds", "1..6", "--parallel", "1"]);
    let report = String::from_utf8_lossy(&output.stdout);
    println!("{report}");
    let complaints = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{complaints}");
    assert!(!complaints.contains("Doing without"), "this test needs every fault: {complaints}");
    assert_eq!(report.matches(" passed ").count(), 6);
}

/// A real cluster, behind a command line that lies about it and kills one of its gateways.
#[test]
fn a_drill_catches_a_lying_program() {
    let dir = TempDir::new().unwrap();
    let liar = dir.path().join("liar");
    let script = format!(
        r#"#!/bin/sh
        case "$1 $2" in
        "epoch plan") {SHARDTIDE} "$@" | sed 's/"bound_seconds":[0-9.]*/"bound_seconds":0.01/' ;;
        "epoch advance") exec {SHARDTIDE} $(echo "$@" | sed 's/--max-bound [0-9]*ms//') ;;
        "status "*) said=$({SHARDTIDE} "$@") && echo "$said" | sed 's/"retiring"/"retired"/g
            s/"margin_shards":/&10/; s/"unready_slices":0/"unready_slices":1/g' ;;
        "verify "*) ;;
        "fsck "*)
            kill -9 $(grep -la 'gateway-2[.]toml' /proc/[0-9]*/cmdline | cut -d/ -f3)
            sleep 1
            echo '{{"blobs": 9999, "degraded": 0, "unreadable": 1}}' ;;
        *) exec {SHARDTIDE} "$@" ;;
        esac"#
    );
    fs::write(&liar, script).unwrap();
    fs::set_permissions(&liar, fs::Permissions::from_mode(0o755)).unwrap();

    let faults = Vec::from_iter(Kind::value_variants().iter().map(Kind::to_string)).join(",");
    let (liar, dir) = (text(&liar), text(dir.path()));
    let flags =
        ["drill", "--json", "--seed=1", "--without", &faults, "--program", liar, "--dir", dir];
    let output = shardtide(&flags);
    assert_eq!(output.status.code(), Some(1));
    let expected = [
        "certificates-verify",
        "change-within-bound",
        "fsck-clean",
        "margin-is-true",
        "no-process-dies",
        "retired-can-be-wiped",
        "successors-ready",
    ];
    assert_eq!(broken(&json(&output)["drills"][0]), expected.map(String::from).into());
}

/// What a proxy in front of a real gateway does wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    None,
    FlipsABit,
    DropsTheLastByte,
    LosesBlobs,
    FindsAnything,
    AltersCertificates,
    Crashes,
    Stalls,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bench_history_shows_each_bug_of_a_gateway() {
    let cluster = Cluster::up();
    let listing = cluster.driver.listing().unwrap();
    let cases: [(Bug, &[&str]); 8] = [
        (Bug::None, &[]),
        (Bug::FlipsABit, &["right-bytes"]),
        (Bug::DropsTheLastByte, &["right-bytes"]),
        (Bug::LosesBlobs, &["no-false-not-found", "readable-at-end"]),
        (Bug::FindsAnything, &["nothing-invented"]),
        (Bug::AltersCertificates, &["certificates-verify"]),
        (Bug::Crashes, &["only-retryable-errors"]),
        (Bug::Stalls, &["bounded-stalls"]),
    ];
    for (seed, (bug, expected)) in cases.into_iter().enumerate() {
        let endpoint = proxy(listing.gateways[0].clone(), bug).await;
        let history = cluster.dir.path().join("history");
        let load = format!("bench --seed={seed} --duration=2s --sizes=1KB..50KB --reads=4000");
        let place =
            ["--endpoint", &endpoint, "--token", &listing.token, "--history", text(&history)];
        shardtide(&load.split(' ').chain(place).collect::<Vec<_>>());

        let checked = shardtide(&["drill", "check", "--json", text(&history)]);
        let expected = expected.iter().map(|name| name.to_string()).collect();
        assert_eq!(broken(&json(&checked)["verdict"]), expected, "{bug:?}");
        assert_eq!(checked.status.success(), bug == Bug::None);
    }
}

async fn proxy(gateway: String, bug: Bug) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let relay = async move |request: Request| {
        let (head, body) = request.into_parts();
        let forward = client.request(head.method.clone(), format!("{gateway}{}", head.uri));
        let body = reqwest::Body::wrap_stream(body.into_data_stream());
        let answer = forward.headers(head.headers).body(body).send().await.map_err(drop)?;
        let answer = axum::http::Response::from(answer).map(Body::new);
        let about_blobs = head.uri.path().starts_with("/v1/blobs");
        Ok::<_, ()>(if about_blobs { sabotage(bug, head.method, answer).await } else { answer })
    };
    let relay = async move |request| relay(request).await.map_err(|()| StatusCode::BAD_GATEWAY);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(relay)).into_future());
    url
}

async fn sabotage(bug: Bug, method: Method, answer: Response) -> Response {
    let (mut head, body) = answer.into_parts();
    let mut body = to_bytes(body, usize::MAX).await.unwrap().to_vec();
    let is_range = head.status == StatusCode::PARTIAL_CONTENT;
    match bug {
        Bug::FlipsABit if is_range => body[0] ^= 1,
        Bug::DropsTheLastByte if is_range => {
            body.pop();
            head.headers.remove(header::CONTENT_LENGTH);
        }
        Bug::LosesBlobs if method == Method::GET => {
            head.status = StatusCode::NOT_FOUND;
            head.headers.insert(header::CONTENT_TYPE, "application/problem+json".parse().unwrap());
        }
        Bug::FindsAnything if method == Method::HEAD && head.status == StatusCode::NOT_FOUND => {
            head.status = StatusCode::OK
        }
        Bug::AltersCertificates if method == Method::PUT && head.status.is_success() => {
            let mut saved: Value = serde_json::from_slice(&body).unwrap();
            saved["certificate"]["stripes"][0]["epoch"] = 99.into();
            body = saved.to_string().into();
            head.headers.remove(header::CONTENT_LENGTH);
        }
        Bug::Crashes if is_range => head.status = StatusCode::INTERNAL_SERVER_ERROR,
        Bug::Stalls if is_range => tokio::time::sleep(Duration::from_secs(11)).await,
        _ => {}
    }
    Response::from_parts(head, body.into())
}

struct Cluster {
    driver: drill::Cluster,
    dir: TempDir,
}

impl Cluster {
    fn up() -> Cluster {
        let dir = TempDir::new().unwrap();
        let driver = drill::Cluster::new(SHARDTIDE.into(), dir.path().into(), Default::default());
        let up = driver.local("up --detach --nodes=4 --shards=4 --tolerate=1").output().unwrap();
        assert!(up.status.success(), "{up:?}");
        Cluster { driver, dir }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.driver.local("down").output().ok();
    }
}

fn shardtide(args: &[&str]) -> Output {
    Command::new(SHARDTIDE).args(args).output().unwrap()
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

fn json(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

fn broken(verdict: &Value) -> BTreeSet<String> {
    let promises = verdict["promises"].as_object().unwrap().iter();
    promises.filter(|(_, it)| it["violations"][0].is_string()).map(|it| it.0.clone()).collect()
}
