//! Strangers who open thousands of connections, and never authenticate.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    process::Command,
    time::Duration,
};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use reqwest::Method;

use crate::harness::{Blob, Cluster, FOREVER, Ran, SMALL, eventually};

/// Far less than the time for which a stranger was once kept, and more than it is now.
const WELL_WITHIN_IDLE: Duration = Duration::from_secs(60);

pub fn connect(url: &str, sending: &[u8]) -> TcpStream {
    let address = url.trim_start_matches("http://").trim_end_matches("/metrics");
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(WELL_WITHIN_IDLE)).unwrap();
    socket.write_all(sending).unwrap();
    socket
}

/// All that the server sends before it closes the connection.
pub fn last_words(mut socket: TcpStream) -> String {
    let mut said = vec![];
    if let Err(error) = socket.read_to_end(&mut said) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    String::from_utf8_lossy(&said).into()
}

/// Where the cluster speaks HTTP: the API with the console, S3, and a node's metrics.
fn ports(cluster: &Cluster) -> [String; 3] {
    let listing = cluster.listing();
    [
        listing.gateways[0].clone(),
        listing.s3.endpoints[0].clone(),
        cluster.process("node-0").metrics,
    ]
}

#[test]
fn more_silent_connections_than_a_gateway_has_room_for_keep_nobody_out() {
    let most_files = getrlimit(Resource::RLIMIT_NOFILE).unwrap().1;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let cluster = Cluster::up("");
    let ([api, s3, _], token) = (ports(&cluster), cluster.listing().token);
    let blob = Blob::random(1000);
    let head = format!(
        "PUT /v1/blobs HTTP/1.1\r\nHost: reel\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: 1000\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"
    );
    let mut slow_editor = connect(&api, head.as_bytes());
    slow_editor.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    let strangers: Vec<_> = (0..10_010).map(|i| connect([&api, &s3][i % 2], b"")).collect();
    cluster.read_back(&cluster.fill());
    // Every stranger is dropped in the end, and the editor, who came before them all, is not.
    assert!(strangers.into_iter().map(last_words).all(|said| said.is_empty()));
    slow_editor.set_read_timeout(Some(FOREVER)).unwrap();
    slow_editor.write_all(&blob.bytes()).unwrap();
    assert!(last_words(slow_editor).starts_with("HTTP/1.1 201"));
}

fn with_a_hundred_seats() -> Cluster {
    let cluster = Cluster::up(SMALL);
    let gateway = ["gateway-0".to_owned()];
    cluster.kill(&gateway);
    // It seats half as many connections as it may have files.
    let mut start = Command::new("prlimit");
    start.args(["--nofile=200", env!("CARGO_BIN_EXE_shardtide"), "local", "start", "gateway-0"]);
    Ran::of(start.arg("--dir").arg(cluster.path("cluster"))).ok();
    let url = &cluster.listing().gateways[0];
    eventually("it is ready", || is_served(url, "/readyz", "").0);
    cluster
}

/// Also gives the connection, which stays open.
fn is_served(gateway: &str, path: &str, token: &str) -> (bool, TcpStream) {
    let head =
        format!("GET {path} HTTP/1.1\r\nHost: reel\r\nAuthorization: Bearer {token}\r\n\r\n");
    let (mut socket, mut line) = (connect(gateway, head.as_bytes()), [0; 12]);
    socket.read_exact(&mut line).unwrap();
    (line.ends_with(b"200"), socket)
}

#[test]
fn a_gateway_with_every_connection_taken_is_not_ready() {
    let cluster = with_a_hundred_seats();
    let listing = cluster.listing();
    let answer = |path: &str, token: &str| is_served(&listing.gateways[0], path, token);
    let readiness = || ["/readyz", "/readyz/reads"].map(|path| answer(path, "").0);
    eventually("it is ready", || readiness() == [true; 2]);
    let tokens = Vec::from_iter((0..100).map(|nth| {
        let new = serde_json::json!({ "name": format!("editor-{nth}"), "role": "read" });
        let request = cluster.request(Method::POST, "/v1/tokens").header("connection", "close");
        let made: serde_json::Value = request.json(&new).send().unwrap().json().unwrap();
        made["token"].as_str().unwrap().to_owned()
    }));
    let mut held = vec![];
    for token in &tokens {
        // The connection that made the last token may not have gone yet.
        eventually("it gets a seat", || {
            let (is_served, socket) = answer("/v1/whoami", token);
            held.push(socket);
            is_served
        });
    }
    assert_eq!(readiness(), [false; 2]);
    drop(held);
    eventually("it is ready again", || readiness() == [true; 2]);
}

#[test]
fn a_gateway_with_every_connection_busy_for_one_token_is_not_ready() {
    let cluster = with_a_hundred_seats();
    let listing = cluster.listing();
    let (url, token) = (&listing.gateways[0], &listing.token);
    let readiness = || ["/readyz", "/readyz/reads"].map(|path| is_served(url, path, "").0);
    let head = format!(
        "PUT /v1/blobs HTTP/1.1\r\nHost: reel\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: 1000\r\nExpect: 100-continue\r\n\r\n"
    );
    let held = Vec::from_iter((0..100).map(|_| {
        let (mut socket, mut line) = (connect(url, head.as_bytes()), [0; 12]);
        socket.read_exact(&mut line).unwrap();
        assert!(line.ends_with(b"100"));
        socket
    }));
    assert_eq!(readiness(), [false; 2]);
    drop(held);
    eventually("it is ready again", || readiness() == [true; 2]);
}

#[test]
fn one_token_may_have_every_connection_but_keeps_no_other_out() {
    let cluster = with_a_hundred_seats();
    let listing = cluster.listing();
    let answer = |path: &str, token: &str| is_served(&listing.gateways[0], path, token);
    let [leaking, other] =
        ["leaking", "other"].map(|name| cluster.run(&format!("token create {name}")).ok());
    let mut held = vec![];
    eventually("one token has every seat", || {
        let more = std::iter::repeat_with(|| answer("/v1/whoami", leaking.trim()));
        held.extend(more.take(100 - held.len()).filter(|(is_served, _)| *is_served));
        held.len() == 100
    });
    eventually("idle connections leave it ready", || answer("/readyz/reads", "").0);
    let others = Vec::from_iter((0..40).map(|_| answer("/v1/whoami", other.trim())));
    assert!(others.iter().all(|(is_served, _)| *is_served));
    last_words(held.swap_remove(0).1);
}

#[test]
fn a_stranger_gets_one_answer_a_short_head_and_little_time_on_every_port() {
    let cluster = Cluster::up("");
    let dribblers = ports(&cluster).map(|port| connect(&port, b"GET / HTTP/1.1\r\nHost: r"));
    for port in ports(&cluster) {
        let twice = "GET /healthz HTTP/1.1\r\nHost: reel\r\n\r\n".repeat(2);
        let said = last_words(connect(&port, twice.as_bytes()));
        assert_eq!(said.matches("HTTP/1.1 ").count(), 1, "{said}");
        assert!(said.contains("connection: close"), "{said}");

        let endless = format!("GET / HTTP/1.1\r\nPadding: {}", "a".repeat(40_000));
        assert!(last_words(connect(&port, endless.as_bytes())).starts_with("HTTP/1.1 431"));
        for unparsed in [&*endless, "GET / HTTP/1.1\r\nno colon\r\n\r\n"] {
            assert_has_request_id(&last_words(connect(&port, unparsed.as_bytes())));
        }
    }
    assert_eq!(dribblers.map(last_words), ["", "", ""]);
}

#[test]
fn few_strangers_with_thousands_of_fields_are_kept_waiting() {
    let cluster = Cluster::up(SMALL);
    let [api, s3, _] = ports(&cluster);
    let fields = |count, each: fn(usize) -> String| String::from_iter((0..count).map(each));
    let link = format!("X-Amz-Credential={}&X-Amz-Expires=1&X-Amz-Signature=x", "0".repeat(24));
    let query = fields(4000, |nth| format!("&{nth:x}"));
    let request = format!("GET /reels/a?{link}{query} HTTP/1.1\r\nHost: localhost\r\n\r\n");
    assert!(last_words(connect(&s3, request.as_bytes())).contains("at most 1200 parameters"));

    // Whether a token is new can't be found out, so all who may wait do.
    cluster.freeze(&["coordinator-0".into()]);
    let headers = fields(1100, |nth| format!("h{nth}: 1\r\n"));
    let request = format!("GET /v1/whoami HTTP/1.1\r\nAuthorization: Bearer x\r\n{headers}\r\n");
    let strangers = Vec::from_iter((0..300).map(|_| connect(&api, request.as_bytes())));
    let mut answers = strangers.into_iter().map(last_words);
    assert!(answers.any(|said| said.contains("the gateway is overloaded")));
    cluster.thaw(&["coordinator-0".into()]);
}

#[track_caller]
fn assert_has_request_id(answer: &str) {
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    let id = head.lines().find_map(|line| line.strip_prefix("x-request-id: "));
    assert!(id.is_some_and(|id| body.contains(id)), "{answer}");
}

#[test]
fn only_the_answer_to_a_head_that_cannot_be_parsed_is_rewritten() {
    let cluster = Cluster::up(SMALL);
    let ([api, ..], token) = (ports(&cluster), cluster.listing().token);
    let lookalike = "HTTP/1.1 431 Request Header Fields Too Large\r\ncontent-length: 0\r\n\r\n";
    let saved = cluster.request(Method::PUT, "/v1/blobs").body(lookalike).send().unwrap();
    let id = saved.json::<serde_json::Value>().unwrap()["id"].as_str().unwrap().to_owned();
    let get = format!("GET /v1/blobs/{id} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    let mut socket = connect(&api, get.repeat(3).as_bytes());
    let mut heard = String::new();
    while heard.matches(lookalike).count() < 3 {
        let mut byte = [0];
        socket.read_exact(&mut byte).unwrap();
        heard.push(byte[0].into());
    }
    socket.write_all(b"GET / HTTP/1.1\r\nno colon\r\n\r\n").unwrap();
    assert_has_request_id(&last_words(socket));
}
