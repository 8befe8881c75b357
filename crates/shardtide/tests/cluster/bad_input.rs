//! Bad input gets a clear error, and changes nothing.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use protocol::{
    Call, Notary, Purpose, Secret, Secrets,
    report::{Advanced, Forecast, NodeState},
    to_coordinator::{Certify, GetStatus},
};
use reqwest::{Method, blocking::RequestBuilder};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use wire::Network;

use crate::harness::{Blob, Cluster, Ran, SMALL, cut_upload, files, nodes};

#[track_caller]
fn assert_problem(request: RequestBuilder, status: u16) {
    let response = request.send().unwrap();
    assert_eq!(response.status(), status);
    assert_eq!(response.headers()["content-type"], "application/problem+json");
    assert!(!response.json::<Value>().unwrap()["detail"].as_str().unwrap().is_empty());
}

#[test]
fn wrong_ids_ranges_and_tokens() {
    let cluster = Cluster::up("");
    let (saved, other, absent) = (Blob::random(1000), Blob::random(1000), Blob::random(20_000_000));
    cluster.put(&saved);

    assert_problem(cluster.request(Method::PUT, &absent.path()).body(other.bytes()), 400);
    assert_problem(cluster.request(Method::PUT, &saved.path()).body(other.bytes()), 400);
    assert_problem(cluster.request(Method::GET, "/v1/blobs/not-an-id"), 400);
    assert_problem(cluster.request(Method::DELETE, &(saved.path() + "?holder=%00")), 400);
    assert_problem(cluster.request(Method::GET, &absent.path()), 404);
    assert_problem(cluster.request(Method::GET, &other.path()), 404);
    let range = |range| cluster.request(Method::GET, &saved.path()).header("range", range);
    assert_problem(range("bytes=1000-"), 416);
    assert_problem(range("bytes=-0"), 416);
    cluster.run("get not-an-id -o out").fails(2, "hexadecimal");
    cluster.run(&format!("get {} -o out", absent.id)).fails(3, "");
    cluster.run("put no-such-file").fails(1, "no-such-file");

    assert_problem(cluster.anonymous(Method::GET, &saved.path()), 401);
    assert_problem(cluster.anonymous(Method::GET, &saved.path()).bearer_auth("wrong"), 401);
    assert_problem(cluster.anonymous(Method::PUT, "/v1/blobs").body(other.bytes()), 401);
    fs::write(cluster.path("in"), absent.bytes()).unwrap();
    cluster.run("put in --token wrong").fails(1, "token");
    Ran::of(cluster.command("status").env_remove("SHARDTIDE_TOKEN")).fails(2, "SHARDTIDE_TOKEN");
    Ran::of(cluster.command("status").env("SHARDTIDE_TOKEN", "")).fails(2, "SHARDTIDE_TOKEN");

    assert_eq!(fs::read_dir(cluster.path("")).unwrap().count(), 2, "a failed get left a file");
    assert_eq!(cluster.status().blobs, 1);
    cluster.read_back(&[saved]);
}

#[test]
fn a_cut_upload_saves_nothing() {
    let cluster = Cluster::up("");
    let part = Blob::random(0x100000);
    for framing in
        ["content-length: 2000000\r\n\r\n", "transfer-encoding: chunked\r\n\r\n100000\r\n"]
    {
        let answer = cut_upload(&cluster, framing, &part.bytes());
        assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 400"), "{answer}");
    }
    assert_eq!(cluster.get(&part).status(), 404);
    assert_eq!(cluster.status().blobs, 0);
}

#[test]
fn only_a_true_certificate_verifies() {
    let cluster = Cluster::up("");
    let saved = cluster.put(&Blob::random(100_000));
    let (genuine, key) = (json!(saved.certificate), cluster.status().public_keys[0]);
    let verify = |certificate: &Value, flags: &str| {
        fs::write(cluster.path("certificate.json"), certificate.to_string()).unwrap();
        cluster.run(&format!("verify certificate.json {flags}"))
    };
    cluster.change();
    verify(&genuine, "").ok();
    verify(&json!(saved), "").ok();

    let protocol::Certificate { id, size, stripes, cluster: name, code, .. } = saved.certificate;
    let forger = Notary::new(&Secret([7; 32]));
    let forged = json!(forger.sign(name, code, protocol::Blob { id, size, stripes }));
    verify(&forged, "").fails(1, "not this cluster's key");

    cluster.local("down").ok();
    let offline = format!("--key {key}");
    verify(&genuine, &offline).ok();
    verify(&forged, &offline).fails(1, "not this cluster's key");
    for (field, value) in [("size", json!(100_001)), ("id", json!("ab".repeat(32)))] {
        let mut altered = genuine.clone();
        altered[field] = value;
        verify(&altered, &offline).fails(1, "altered or forged");
    }
    verify(&json!({"id": 5}), &offline).fails(1, "no certificate");
}

/// A well-framed call whose contents are nonsense.
#[derive(Serialize, Deserialize)]
struct Nonsense<const KIND: u16>(Vec<u8>);

impl<const KIND: u16> Call for Nonsense<KIND> {
    const KIND: u16 = KIND;
    const PURPOSE: Purpose = Purpose::Control;
    type Reply = ();
}

#[test]
fn garbage_and_strangers_are_turned_away() {
    let cluster = Cluster::up("");
    let blobs = cluster.fill();
    let (coordinator, secrets) = (cluster.coordinator(), cluster.secret().parse().unwrap());
    let addresses = [cluster.node("node-0").address, coordinator.clone()];

    for address in &addresses {
        for garbage in [Blob::random(100_000).bytes(), vec![0xff; 100_000]] {
            let mut socket = TcpStream::connect(address).unwrap();
            socket.write_all(&garbage).ok();
            socket.read_to_end(&mut vec![]).ok();
        }
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (member, stranger) =
            (Network::new(&secrets), Network::new(&Secrets::from(Secret([7; 32]))));
        assert!(stranger.peer(&coordinator).call(&GetStatus).await.is_err());
        for peer in addresses.iter().map(|address| member.peer(address)) {
            assert!(peer.call(&Nonsense::<{ Certify::KIND }>(vec![0xff; 999])).await.is_err());
            assert!(peer.call(&Nonsense::<255>(vec![])).await.is_err());
        }
        assert!(member.peer(&coordinator).call(&GetStatus).await.is_ok());
    });

    assert!(cluster.listing().processes.iter().all(|process| process.is_running()));
    cluster.await_healed(&blobs);
}

#[test]
fn a_data_directory_in_use_or_from_another_cluster() {
    let cluster = Cluster::up("");
    let blobs = cluster.fill();
    cluster.run("node --config cluster/config/node-0.toml").fails(1, "in use");

    let other = Cluster::unstarted();
    other.local(&format!("up --detach {SMALL}")).ok();
    let foreign = Blob::random(500_000);
    other.put(&foreign);
    other.snapshot("node-1", &cluster.path("foreign"));
    cluster.swap_disk("node-1", &cluster.path("foreign"));
    let disk = || cluster.disk_bytes(&nodes(1..2));
    let before = disk();
    cluster.local("start node-1").fails(1, "belongs to");
    assert!(disk() >= before, "the other cluster's slivers were dropped");

    // One node that can't start doesn't keep the cluster down.
    cluster.local("down").ok();
    let again = cluster.local("up --detach");
    assert!(again.stderr.contains("node-1"), "{}", again.stderr);
    again.ok();
    cluster.read_back(&blobs);
}

#[test]
fn a_cluster_that_cannot_work_is_not_created() {
    let cluster = Cluster::unstarted();
    cluster.local("up --detach --shards 10 --tolerate 4").fails(2, "can't tolerate");
    cluster.local("up --detach --tolerate 0").fails(2, "can't tolerate");
    cluster.local("up --detach --code grid --shards 1024").fails(2, "try 1025 shards");
    cluster.local("up --detach --nodes 0").fails(2, "--nodes");
    assert!(!cluster.path("cluster").exists());
    cluster.local("up --detach --ledger mysql://nowhere").fails(1, "postgres://");
    assert_eq!(files(&cluster.path("cluster")).len(), 1, "only the coordinator's log is left");
    cluster.local("add 1").fails(1, "no cluster");

    let small = cluster.local("up --detach --nodes 3 --code redstuff");
    assert!(small.stderr.contains("can't survive losing one node"), "{}", small.stderr);
    small.ok();
    assert_eq!(cluster.status().nodes_can_fail, 0);
    cluster.read_back(&cluster.fill());
}

#[test]
fn unknown_names_too_many_leavers_and_a_second_change() {
    let cluster = Cluster::up("");
    cluster.fill();
    cluster.run("retire node-1 node-99").fails(1, "node-99");
    cluster.local("start node-99").fails(1, "node-99");
    cluster.run(&format!("retire {}", nodes(0..11).join(" "))).fails(1, "can't do without");
    cluster.run("epoch advance --from 7").fails(1, "not yet 7");
    cluster.operate("epoch advance --max-bound 1s").fails(1, "which is over --max-bound");
    cluster.run("repair-rate 0").fails(1, "rate");
    cluster.run("retire node-2").ok();
    cluster.run("retire node-2 --undo").ok();
    assert!(cluster.status().nodes.iter().all(|node| node.state == NodeState::Active));
    assert_eq!(cluster.operate("epoch plan").json::<Forecast>().moved_slices, 0);

    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    cluster.run("epoch advance").fails(75, "still running");
    assert_problem(cluster.request(Method::POST, "/v1/epoch/advance").json(&json!({})), 503);
    let Advanced { bound_seconds, .. } = cluster.operate("epoch advance --from 1").json();
    let running = cluster.status().changes.pop().unwrap().bound_seconds;
    assert!((bound_seconds.unwrap() - running).abs() < 0.001, "{bound_seconds:?} of {running}");
    cluster.let_finish();
    cluster.run("epoch advance --from 1 --wait").ok();
    assert_eq!(cluster.status().epoch.0, 2);
}

#[test]
fn an_upload_with_no_length_or_with_a_trailer_is_refused() {
    let cluster = Cluster::up(SMALL);
    let listing = cluster.listing();
    let chunks = "transfer-encoding: chunked\r\n\r\n4\r\ntake\r\n0\r\n";
    for (version, rest, status) in [
        ("1.0", "\r\ntake".into(), "411"),
        ("1.1", "\r\ntake".into(), "411"),
        ("1.1", format!("{chunks}content-digest: sha-256=:AAAA:\r\n\r\n"), "400"),
        ("1.1", format!("{chunks}\r\n"), "201"),
        ("1.0", "content-length: 0\r\n\r\n".into(), "201"),
    ] {
        let (mut socket, mut answer) = (TcpStream::connect(listing.address(0)).unwrap(), [0; 12]);
        let token = &listing.token;
        let head =
            format!("PUT /v1/blobs HTTP/{version}\r\nhost: x\r\nauthorization: Bearer {token}");
        socket.write_all(format!("{head}\r\n{rest}").as_bytes()).unwrap();
        socket.read_exact(&mut answer).unwrap();
        assert_eq!(str::from_utf8(&answer[9..]), Ok(status), "{version} {rest:?}");
    }
}

#[test]
fn no_command_takes_30_capital_m_for_thirty_months() {
    let cluster = Cluster::up(SMALL);
    for command in [
        "token create guest --expires",
        "settings dead-after",
        "settings auto-epoch",
        "retention --grace",
        "retention --abandon-after",
        "undelete s3://reels --since",
        "events --since",
        "epoch advance --max-bound",
        "coordinator --dead-after",
    ] {
        let ran = cluster.run(&format!("{command} 30M"));
        assert!(ran.stderr.contains("minutes or months"), "{command}: {}", ran.stderr);
    }
}
