//! `put` on lines that cut long requests, through a site's proxy, and of files that are too large.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    sync::mpsc,
    thread,
};

use reqwest::Method;

use crate::harness::{Blob, Cluster, Line, Ran, SMALL};

#[test]
fn put_sends_shorter_parts_until_they_get_through_and_keeps_those_that_are_saved() {
    let cluster = Cluster::up(SMALL);
    let gateway = &cluster.listing().gateways[0];
    for (len, to) in [(60_000_000, ""), (10_000_000, "--to s3://reels/")] {
        let (blob, line) = (Blob::random(len), Line::cutting(gateway, 7_000_000));
        fs::write(cluster.path("master"), blob.bytes()).unwrap();
        cluster.run(&format!("put master {to} --endpoint {}", line.url)).ok();
        cluster.read_back(&[blob]);
    }

    // An earlier run has left a short part, and one that was meant for another place.
    let (blob, line) = (Blob::random(40_000_000), Line::to(gateway, u64::MAX));
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    for (number, at, len) in [(1, 0, 10 << 20), (2, 1 << 20, Blob::part())] {
        let part = cluster.request(Method::PUT, &format!("/v1/uploads/{}/parts/{number}", blob.id));
        let part = part.header("shardtide-offset", at).body(blob.bytes()[at..][..len].to_vec());
        assert_eq!(part.send().unwrap().status(), 204);
    }
    cluster.run(&format!("put master --endpoint {}", line.url)).ok();
    assert!(line.passed() < 31_000_000, "{}", line.passed());
    cluster.read_back(&[blob]);
}

#[test]
fn a_file_that_is_too_large_is_refused_before_it_is_sent() {
    let cluster = Cluster::up("--nodes 5 --shards 10 --tolerate 2 --stripe-size 2100");
    let line = Line::to(&cluster.listing().gateways[0], 100_000);
    fs::File::create(cluster.path("master")).unwrap().set_len(160_000_000).unwrap();
    cluster
        .run(&format!("put master --retry-for 0s --endpoint {}", line.url))
        .fails(1, "it is too large");
    let answer = crate::harness::cut_upload(&cluster, "content-length: 160000000\r\n\r\n", b"");
    assert!(answer.contains("at most 65536 stripes"), "{answer}");
}

#[test]
fn the_sites_proxy_gets_a_tunnel_to_https_and_nothing_of_plain_http() {
    let (proxy, (tell, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", proxy.local_addr().unwrap());
    thread::spawn(move || {
        for socket in proxy.incoming().flatten() {
            tell.send(BufReader::new(&socket).lines().next().unwrap().unwrap()).ok();
        }
    });
    let cluster = Cluster::unstarted();
    let status = |endpoint: &str| {
        let mut command = cluster.command(&format!("status --token secret --endpoint {endpoint}"));
        command.envs([("HTTPS_PROXY", &url), ("HTTP_PROXY", &url)]);
        Ran::of(command.env_remove("NO_PROXY").env_remove("no_proxy"))
    };
    // That address leads to this machine, but is not called local.
    let closed = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    status(&format!("http://0.0.0.0:{closed}")).fails(75, "used only for https");
    assert!(requests.try_recv().is_err());
    status(&format!("https://0.0.0.0:{closed}")).fails(75, "the proxy in HTTPS_PROXY is used");
    assert_eq!(requests.try_recv().unwrap(), format!("CONNECT 0.0.0.0:{closed} HTTP/1.1"));
}
