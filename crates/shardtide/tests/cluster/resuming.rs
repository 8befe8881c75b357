//! `put` and `get` go on from where they were, after the loss of a gateway or of themselves.

use std::{fs, process::Stdio, thread};

use protocol::catalog::SavedPart;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{
    Blob, Cluster, Line, Ran, Running, SMALL, eventually, pause, shell, wait_for,
};

fn saved_bytes(cluster: &Cluster, blob: &Blob) -> u64 {
    let parts = cluster.request(Method::GET, &format!("/v1/uploads/{}", blob.id)).send().unwrap();
    parts.json::<Vec<SavedPart>>().unwrap().iter().map(|part| part.size).sum()
}

#[test]
fn put_and_get_send_nothing_again_that_was_saved() {
    let cluster = Cluster::up("--gateways 2");
    let part = Blob::part() as u64;
    let (gateways, size) = (cluster.listing().gateways, 9 * part + 12_345);
    let blob = Blob::random(size as usize);
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let start = |args: &str| cluster.command(args).stdout(Stdio::null()).spawn().unwrap();
    let slack = 1 << 20;

    // Only six parts travel at once, so by this limit some have been answered.
    let line = Line::to(&gateways[1], 8 * part);
    let mut put = start(&format!("put master --endpoint {}", line.url));
    eventually("the line has stalled", || line.passed() >= 8 * part);
    put.kill().and_then(|()| put.wait()).unwrap();
    cluster.kill(&["gateway-1".into()]);
    let saved = saved_bytes(&cluster, &blob);
    assert!(saved >= 2 * part && cluster.get(&blob).status() == 404);

    let line = Line::to(&gateways[0], u64::MAX);
    for _ in ["resumed", "with nothing left to send"] {
        let put = cluster.run(&format!("put master --endpoint {}", line.url));
        assert_eq!(put.ok().trim(), blob.id);
        assert!(line.passed() < size - saved + slack, "{} after {saved}", line.passed());
    }

    let get = |line: &Line| format!("get {} -o copy --endpoint {}", blob.id, line.url);
    let partial = cluster.path(&format!(".shardtide-{}", blob.id));
    let line = Line::to(&gateways[0], size / 2);
    let mut interrupted = start(&get(&line));
    let has_half = |file: fs::Metadata| file.len() > size / 2 - slack;
    eventually("half has come", || fs::metadata(&partial).is_ok_and(has_half));
    interrupted.kill().and_then(|()| interrupted.wait()).unwrap();
    assert!(!cluster.path("copy").exists());
    let line = Line::to(&gateways[0], u64::MAX);
    cluster.run(&get(&line)).ok();
    assert!(line.passed() < size / 2 + 2 * slack);
    assert!(fs::read(cluster.path("copy")).unwrap() == blob.bytes() && !partial.exists());

    fs::write(&partial, "spoiled by a power cut").unwrap();
    cluster.run(&get(&line)).ok();
    assert!(fs::read(cluster.path("copy")).unwrap() == blob.bytes());

    // Killed again and again, at any moment, neither fails nor leaves a part of a file.
    let blob = Blob::random(70 << 20);
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let is_whole = || fs::read(cluster.path("again")).ok().map(|bytes| bytes == blob.bytes());
    for command in ["put master".into(), format!("get {} -o again", blob.id)] {
        for attempt in 1..=4 {
            let mut child = start(&command);
            pause(0.2 * f64::from(attempt));
            let ended = child.kill().and_then(|()| child.wait()).unwrap();
            assert!(ended.code().is_none_or(|code| code == 0) && is_whole() != Some(false));
        }
        let printed = cluster.run(&command).ok();
        assert!(command.starts_with("get") || printed.trim() == blob.id);
    }
    assert_eq!(is_whole(), Some(true));
}

#[test]
fn put_sends_no_small_file_twice_and_get_keeps_what_it_has_when_it_is_refused() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1_000_000));
    cluster.put(&blob);
    fs::write(cluster.path("frame"), blob.bytes()).unwrap();
    fs::write(cluster.path(&format!(".shardtide-{}", blob.id)), &blob.bytes()[..900_000]).unwrap();
    let get = format!("get {} -o copy", blob.id);
    cluster.run(&format!("{get} --token wrong")).fails(1, "token");
    let line = Line::to(&cluster.listing().gateways[0], u64::MAX);
    for command in ["put frame", &get] {
        cluster.run(&format!("{command} --endpoint {}", line.url)).ok();
    }
    assert!(line.passed() < 500_000, "{}", line.passed());
}

#[test]
fn put_goes_on_through_another_gateway() {
    let cluster = Cluster::up("--gateways 2");
    let part = Blob::part() as u64;
    let (gateways, size) = (cluster.listing().gateways, 9 * part);
    let blob = Blob::random(size as usize);
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let (dying, spare) = (Line::to(&gateways[1], 8 * part), Line::to(&gateways[0], u64::MAX));

    cluster.freeze(&["gateway-0".into()]);
    let mut put = cluster.command(&format!("put master --endpoint {},{}", dying.url, spare.url));
    let put = thread::spawn(move || Ran::of(&mut put));
    eventually("the line has stalled", || dying.passed() >= 8 * part);
    cluster.kill(&["gateway-1".into()]);
    cluster.thaw(&["gateway-0".into()]);
    assert_eq!(put.join().unwrap().ok().trim(), blob.id);
    assert!(spare.passed() < 7 * part + (1 << 20), "{}", spare.passed());
    cluster.read_back(&[blob]);
}

/// As when its answer was lost, and the next gateway has just been paused.
#[test]
fn a_part_that_may_be_late_is_refused_only_if_it_has_other_bytes_than_the_saved_one() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(5000));
    let path = format!("/v1/uploads/{}", blob.id);
    let since = || {
        let stamp = cluster.request(Method::GET, "/v1/since").send().unwrap();
        stamp.json::<Value>().unwrap()["since"].as_str().unwrap().to_owned()
    };
    let send = |bytes: Vec<u8>, since: &str| {
        let part = cluster.request(Method::PUT, &format!("{path}/parts/1"));
        part.header("shardtide-since", since).body(bytes).send().unwrap().status()
    };
    let early = since();
    eventually("the ledger's clock has moved", || since()[..12] != early[..12]);
    assert_eq!(send(blob.bytes(), &since()), 204);
    assert_eq!(send(Blob::random(5000).bytes(), &early), 503);
    assert_eq!(send(blob.bytes(), &early), 204);
    let finished = cluster.request(Method::POST, &path).json(&json!({"parts": 1})).send().unwrap();
    assert_eq!(finished.status(), 201);
    cluster.read_back(&[blob]);
}

/// As behind a load balancer: one connection falls silent, and new ones reach a sound gateway.
#[test]
fn put_and_get_try_again_when_their_own_connection_stalls() {
    let cluster = Cluster::up(SMALL);
    let [fetched, sent] = [(); 2].map(|()| Blob::random(5 << 20));
    cluster.put(&fetched);
    fs::write(cluster.path("master"), sent.bytes()).unwrap();
    let commands = [format!("get {} -o copy", fetched.id), "put master".into()].map(|args| {
        let only_the_first = |passed, own| own >= 1 << 20 && passed < 2 << 20;
        let line = Line::stalling(&cluster.listing().gateways[0], only_the_first);
        Running::of(&mut cluster.command(&format!("{args} --endpoint {}", line.url)))
    });
    for mut command in commands {
        assert!(wait_for("the command has ended", || command.0.try_wait().unwrap()).success());
    }
    assert!(fs::read(cluster.path("copy")).unwrap() == fetched.bytes());
    cluster.read_back(&[sent]);
}

#[test]
fn parts_that_are_missing_or_wrong_make_no_blob() {
    let cluster = Cluster::up("");
    let blob = Blob::random(5000);
    let path = format!("/v1/uploads/{}", blob.id);
    let send = |number: u32, bytes: &[u8]| {
        let part = cluster.request(Method::PUT, &format!("{path}/parts/{number}"));
        part.body(bytes.to_vec()).send().unwrap().status()
    };
    let finish = || cluster.request(Method::POST, &path).json(&json!({"parts": 2})).send().unwrap();
    assert_eq!(send(0, b"x"), 400);
    assert_eq!(send(2, &blob.bytes()[999..]), 204);
    assert_eq!(finish().status(), 409);
    send(1, b"other bytes");
    assert_eq!(finish().status(), 400);
    assert_eq!((saved_bytes(&cluster, &blob), cluster.status().blobs), (0, 0));

    send(2, &blob.bytes()[999..]);
    send(1, &blob.bytes()[..999]);
    assert_eq!(finish().status(), 201);
    cluster.read_back(&[blob]);
}

#[test]
fn put_takes_a_folder() {
    let cluster = Cluster::up("");
    let script = "mkdir -p day/a/b day/empty; echo 1 > day/one; echo 2 > 'day/a/b/t wo'
        shardtide put -r day > sums; b3sum --check --quiet sums; cut -c67- sums";
    assert_eq!(shell(&cluster, script), "day/a/b/t wo\nday/one\n");
    assert_eq!(cluster.run("ls").ok().lines().count(), 2);
}

#[test]
fn parts_that_two_runs_have_cut_in_other_places_are_kept_and_not_blamed() {
    let (cluster, size, half) = (Cluster::up(SMALL), 2 << 20, 1 << 20);
    let blob = Blob::random(size);
    let path = format!("/v1/uploads/{}", blob.id);
    // The other run's first part is shorter.
    for (number, bytes) in [(1, 0..half), (2, half..size), (1, 0..half / 2)] {
        let part = cluster.request(Method::PUT, &format!("{path}/parts/{number}"));
        let part = part.header("shardtide-offset", bytes.start).body(blob.bytes()[bytes].to_vec());
        assert_eq!(part.send().unwrap().status(), 204);
    }
    for parts in [2, 1] {
        let finish = cluster.request(Method::POST, &path).header("shardtide-size", size);
        assert_eq!(finish.json(&json!({"parts": parts})).send().unwrap().status(), 409);
    }
    assert_eq!(saved_bytes(&cluster, &blob), (half / 2 + half) as u64);
}
