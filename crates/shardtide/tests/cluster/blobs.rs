//! Saving and reading, while nothing is wrong.

use std::{fs, process::Command, thread};

use protocol::{Certificate, report::Saved};
use reqwest::{Method, blocking::Body};

use crate::harness::{Blob, Cluster, Ledger, Ran};

on_both_ledgers!(edge_sizes_come_back_under_b3sums_id, duplicate_uploads_make_one_blob);

fn edge_sizes_come_back_under_b3sums_id(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "");
    let stripe = Blob::stripe();
    // The manifest shares the last stripe while it fits, which makes one more edge.
    let lens = [0, 1, stripe - 20, stripe - 1, stripe, stripe + 1, 2 * stripe - 1, 2 * stripe + 1];
    for len in lens {
        let bytes = Blob::random(len).bytes();
        fs::write(cluster.path("in"), &bytes).unwrap();
        let id = cluster.run("put in").ok();
        assert_eq!(
            id,
            Ran::of(Command::new("b3sum").arg("--no-names").arg(cluster.path("in"))).ok()
        );
        cluster.run(&format!("get {id} -o out")).ok();
        assert!(fs::read(cluster.path("out")).unwrap() == bytes, "{len} bytes came back wrong");
    }
    let status = cluster.status();
    assert_eq!((status.blobs, status.bytes), (8, lens.iter().sum::<usize>() as u64));
    assert_eq!(cluster.fsck().unreadable, 0);
}

fn duplicate_uploads_make_one_blob(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "--gateways 2 --coordinators 2");
    let blob = Blob::random(3_000_000);
    fs::write(cluster.path("in"), blob.bytes()).unwrap();
    let gateways = cluster.listing().gateways;
    let put = |at: usize| cluster.run(&format!("put in --json --endpoint {}", gateways[at % 2]));
    let mut answers: Vec<Saved> = thread::scope(|scope| {
        let puts: Vec<_> = (0..6).map(|at| scope.spawn(move || put(at).json())).collect();
        puts.into_iter().map(|put| put.join().unwrap()).collect()
    });
    answers.push(cluster.put(&blob));

    assert!(answers.iter().all(|answer| answer.certificate == answers[0].certificate));
    let status = cluster.status();
    assert_eq!((status.blobs, status.bytes), (1, 3_000_000));
    cluster.read_back(&[blob]);
}

#[test]
fn a_range_is_exact_and_fetches_little_more_than_itself() {
    let cluster = Cluster::up("");
    let (stripe, len) = (Blob::stripe(), 2 * Blob::stripe() + 5_000);
    let blob = Blob::random(len);
    let bytes = blob.bytes();
    cluster.put(&blob);

    let closed = |from: usize, len| (format!("{from}-{}", from + len - 1), from..from + len);
    for (asked, range) in [
        closed(0, 1),
        closed(7_000_001, 1_000_000),
        closed(stripe - 500_000, 1_000_000),
        (format!("{}-", len - 1_000_000), len - 1_000_000..len),
        (format!("{}-{}", len - 3, 2 * len), len - 3..len),
        ("-6000".into(), len - 6_000..len),
    ] {
        let fetched = || cluster.count("gateway", "network_received_bytes", "download");
        let before = fetched();
        let request = cluster.request(Method::GET, &blob.path());
        let response = request.header("range", format!("bytes={asked}")).send().unwrap();
        assert_eq!(response.status(), 206);
        assert_eq!(response.content_length(), Some(range.len() as u64));
        let content_range = format!("bytes {}-{}/{len}", range.start, range.end - 1);
        assert_eq!(response.headers()["content-range"], content_range);
        assert!(response.bytes().unwrap() == bytes[range.clone()], "{asked} came back wrong");
        let fetched = (fetched() - before) as usize;
        assert!((range.len()..2_000_000).contains(&fetched), "{asked} fetched {fetched} bytes");
    }
    let head = cluster.request(Method::HEAD, &blob.path()).send().unwrap();
    assert_eq!(head.headers()["content-length"], len.to_string());
}

#[test]
fn uploads_may_be_chunked_named_or_piped() {
    let cluster = Cluster::up("");
    let blobs = [Blob::random(2_500_000), Blob::random(999), Blob::random(1_500_000)];
    let chunked = Body::new(std::io::Cursor::new(blobs[0].bytes()));
    let saved: Saved =
        cluster.request(Method::PUT, "/v1/blobs").body(chunked).send().unwrap().json().unwrap();
    let named = cluster.request(Method::PUT, &blobs[1].path()).body(blobs[1].bytes());
    assert!(named.send().unwrap().status().is_success());
    fs::write(cluster.path("in"), blobs[2].bytes()).unwrap();
    let piped =
        Ran::of(cluster.command("put -").stdin(fs::File::open(cluster.path("in")).unwrap()));
    assert_eq!(piped.ok().trim(), blobs[2].id);
    cluster.read_back(&blobs);

    let certificate = cluster.request(Method::GET, &format!("{}/certificate", blobs[0].path()));
    assert_eq!(certificate.send().unwrap().json::<Certificate>().unwrap(), saved.certificate);
}
