//! A command takes nothing that a proxy or a cache says for a gateway's answer.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    process::{Command, Stdio},
    thread,
};

use reqwest::Method;

use crate::{
    floods::{connect, last_words},
    harness::{Blob, Cluster, Line, SMALL, eventually, shell},
};

/// The URL of something that gives one answer to every request.
fn always(status: &str, headers: &str, body: &str) -> String {
    let length = body.len();
    let answer = format!(
        "HTTP/1.1 {status}\r\n{headers}connection: close\r\ncontent-length: {length}\r\n\r\n{body}"
    );
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut lines = BufReader::new(&socket).lines().map_while(Result::ok);
            lines.find(String::is_empty);
            (&socket).write_all(answer.as_bytes()).ok();
            lines.for_each(drop);
        }
    });
    url
}

const PROBLEM: &str = "content-type: application/problem+json\r\n";

#[test]
fn no_proxy_or_cache_can_say_done_or_not_found() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    cluster.put(&blob);
    let (gateway, id) = (&cluster.listing().gateways[0], &blob.id);
    let (stale, page) = ("shardtide-echo: 1\r\n", always("200 OK", "", "Please sign in."));
    let (get, revoke) = (format!("get {id} -o copy --retry-for 0s"), "token revoke bob");
    for proxy in [
        always("303 See Other", &format!("location: {page}\r\n"), ""),
        page,
        always("200 OK", "x-request-id: 1\r\n", "{}"),
        always("200 OK", &format!("{stale}x-request-id: 1\r\n"), r#"{"revoked":"bob"}"#),
        always("404 Not Found", "", "No route."),
        always("404 Not Found", PROBLEM, r#"{"detail":"no route"}"#),
        always("410 Gone", &format!("{stale}{PROBLEM}"), r#"{"detail":"","request_id":"1"}"#),
        format!("{gateway}/console"),
    ] {
        for command in [&get, revoke, &format!("stat {id}"), "fixity s3://reels"] {
            let ran = cluster.run(&format!("{command} --endpoint {proxy}"));
            assert!([1, 75].contains(&ran.code), "{command}: {}{}", ran.stdout, ran.stderr);
        }
    }
    let (lost, further) = (always("404 Not Found", "", ""), Line::to(gateway, u64::MAX));
    cluster.run(&format!("{get} --endpoint {lost},{}", further.url)).ok();
}

#[test]
fn nor_can_a_cache_that_has_kept_the_answer_to_somebody_elses_request() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    cluster.put(&Blob::random(10));
    let kept = cluster.get(&blob);
    assert_eq!(kept.status(), 404);
    let headers = kept.headers().iter().filter(|(name, _)| *name != "content-length");
    let headers = headers.map(|(name, value)| format!("{name}: {}\r\n", value.to_str().unwrap()));
    let cache = always("404 Not Found", &String::from_iter(headers), &kept.text().unwrap());
    cluster.put(&blob);
    cluster.run(&format!("stat {} --endpoint {cache}", blob.id)).fails(75, "no gateway's answer");
}

#[test]
fn a_timeout_or_a_limit_on_requests_may_pass_even_if_that_cannot_be_logged() {
    let (dir, id) = (tempfile::tempdir().unwrap(), Blob::random(10).id);
    let own = r#"{"detail":"the upload stopped sending","request_id":"1"}"#;
    let answers = [always("408 Timeout", PROBLEM, own), always("429 Slow Down", "", "")];
    let commands = answers.map(|url| {
        let args = format!("get {id} -o copy --token t --retry-for 6s --endpoint {url}");
        let mut get = Command::new(env!("CARGO_BIN_EXE_shardtide"));
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        get.args(args.split(' ')).current_dir(&dir).stdout(Stdio::null()).stderr(full).spawn()
    });
    assert_eq!(commands.map(|get| get.unwrap().wait().unwrap().code()), [Some(75); 2]);
}

#[test]
fn a_long_report_is_never_sent_so_that_a_cut_could_pass_for_its_end() {
    let cluster = Cluster::up(SMALL);
    let script = r#"aws s3 mb s3://reels > /dev/null; python3 - <<'END'
import boto3, concurrent.futures
s3 = boto3.client("s3")
s3.put_object(Bucket="reels", Key="0", Body=b"reel")
copy = lambda n: s3.copy_object(Bucket="reels", Key=f"{n:01000}", CopySource="reels/0")
list(concurrent.futures.ThreadPoolExecutor(10).map(copy, range(1, 1001)))
END
        curl -fsS -H "Authorization: Bearer $SHARDTIDE_TOKEN" $SHARDTIDE_ENDPOINT/v1/buckets/reels/fixity |
            cut -d, -f-4 | cmp - <(shardtide fixity s3://reels | cut -d, -f-4)
        shardtide fixity s3://reels --json | wc -l"#;
    assert_eq!(shell(&cluster, script), "1001\n");
    let listing = cluster.listing();
    for (query, status, has) in [("", "400", "paged"), ("prefix=1", "200", "content-length")] {
        let bearer = format!("Authorization: Bearer {}", listing.token);
        let head = format!("GET /v1/buckets/reels/fixity?{query} HTTP/1.0\r\n{bearer}\r\n\r\n");
        let said = last_words(connect(&listing.gateways[0], head.as_bytes()));
        assert!(said[9..].starts_with(status) && said.contains(has), "{said}");
    }
}

#[test]
fn a_stream_is_saved_though_its_sender_hangs_up_after_the_last_chunk() {
    let cluster = Cluster::up(SMALL);
    let script = r#"film() { ffmpeg -v error -f lavfi -i testsrc2=d=1 -fflags +bitexact -f mpegts "$@"; }
        film -method PUT -headers "Authorization: Bearer $SHARDTIDE_TOKEN"$'\r\n' $SHARDTIDE_ENDPOINT/v1/blobs
        film - | b3sum --no-names"#;
    let path = format!("/v1/blobs/{}", shell(&cluster, script).trim());
    eventually("it is saved", || {
        cluster.request(Method::HEAD, &path).send().unwrap().status() == 200
    });
}
