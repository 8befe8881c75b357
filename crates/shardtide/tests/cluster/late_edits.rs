//! Requests that are held up until their clients have tried again, and have gone on to other edits.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
    sync::mpsc,
    thread,
    time::Duration,
};

use reqwest::Method;

use crate::harness::{Blob, Cluster, Ran, SMALL, shell};

fn status_on(mut socket: &TcpStream) -> String {
    let mut line = [0; 12];
    socket.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

#[test]
fn writers_that_retry_are_linearizable_by_their_calls() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 2"));
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    let pid = cluster.process("gateway-0").pid;
    shell(&cluster, &format!("python3 -B '{tests}/retries.py' {pid}"));
}

/// The request has nothing by which it could be told from a new one.
fn hold_a_deletion_up(seconds: u64, stop: impl Fn(&Cluster), go_on: impl Fn(&Cluster)) {
    let (cluster, blob) = (Cluster::up(&format!("{SMALL} --gateways 2")), Blob::random(10));
    let listing = cluster.listing();
    cluster.put(&blob);
    cluster.use_gateway(1);
    stop(&cluster);
    let mut late = TcpStream::connect(listing.address(0)).unwrap();
    let head = format!("host: x\r\nauthorization: Bearer {}", listing.token);
    write!(late, "DELETE {} HTTP/1.1\r\n{head}\r\n\r\n", blob.path()).unwrap();
    thread::sleep(Duration::from_secs(seconds));
    assert_eq!(cluster.request(Method::DELETE, &blob.path()).send().unwrap().status(), 200);
    cluster.put(&blob);

    go_on(&cluster);
    assert_eq!(status_on(&late), "503");
    assert!(cluster.run(&format!("stat {}", blob.id)).ok().contains("held by"));
}

#[test]
fn a_gateway_that_was_paused_undoes_nothing_with_what_waited_in_its_sockets() {
    let paused = ["gateway-0".to_owned()];
    hold_a_deletion_up(3, |cluster| cluster.freeze(&paused), |cluster| cluster.thaw(&paused));
}

#[test]
fn nor_does_one_that_could_take_no_connection_for_a_while() {
    let allow_files = |cluster: &Cluster, files| {
        let pid = cluster.process("gateway-0").pid;
        Ran::of(
            Command::new("prlimit").args([format!("--pid={pid}"), format!("--nofile={files}:")]),
        )
        .ok();
    };
    hold_a_deletion_up(10, |cluster| allow_files(cluster, 0), |cluster| allow_files(cluster, 1024));
}

#[test]
fn nor_with_a_body_that_it_reads_long_after_it_has_woken() {
    let (cluster, blob) = (Cluster::up(&format!("{SMALL} --gateways 2")), Blob::random(10));
    let (listing, paused) = (cluster.listing(), ["gateway-0".to_owned()]);
    cluster.put(&Blob::random(10));
    cluster.use_gateway(1);
    cluster.freeze(&paused);
    let mut late = TcpStream::connect(listing.address(0)).unwrap();
    let head = format!("host: x\r\nauthorization: Bearer {}\r\ncontent-length: 10", listing.token);
    write!(late, "PUT /v1/blobs HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    thread::sleep(Duration::from_secs(3));
    cluster.put(&blob);
    assert_eq!(cluster.request(Method::DELETE, &blob.path()).send().unwrap().status(), 200);

    cluster.thaw(&paused);
    thread::sleep(Duration::from_secs(4));
    late.write_all(&blob.bytes()).unwrap();
    assert_eq!(status_on(&late), "503");
}

#[test]
fn nor_does_it_begin_a_change_that_was_asked_for_with_no_epoch() {
    let (cluster, paused) = (Cluster::up(SMALL), ["gateway-0".to_owned()]);
    let listing = cluster.listing();
    cluster.put(&Blob::random(10));
    cluster.freeze(&paused);
    let mut late = TcpStream::connect(listing.address(0)).unwrap();
    let head = format!("host: x\r\nauthorization: Bearer {}", listing.token);
    let body = "content-type: application/json\r\ncontent-length: 18\r\n\r\n{\"supersede\":true}";
    write!(late, "POST /v1/epoch/advance HTTP/1.1\r\n{head}\r\n{body}").unwrap();
    thread::sleep(Duration::from_secs(3));
    cluster.thaw(&paused);
    assert_eq!(status_on(&late), "503");
}

#[test]
fn a_put_that_has_waited_in_a_paused_gateway_is_dated_by_its_signature() {
    let cluster = Cluster::up(SMALL);
    let (tests, pid) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3"), cluster.process("gateway-0").pid);
    shell(&cluster, &format!("python3 -B '{tests}/paused_put.py' {pid}"));
}

#[test]
fn a_gateway_that_was_paused_is_ready_only_once_it_takes_new_edits_for_new() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 2"));
    let (tests, pid) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3"), cluster.process("gateway-0").pid);
    shell(&cluster, &format!("python3 -B '{tests}/after_a_pause.py' {pid}"));
}

#[test]
fn no_deletion_that_has_waited_through_a_stall_of_the_ledger_follows_a_later_master() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 3"));
    let (tests, pid) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3"), cluster.process("gateway-0").pid);
    let ledger = cluster.path("cluster/ledger/ledger.db");
    shell(
        &cluster,
        &format!("python3 -B '{tests}/stalled_ledger.py' '{}' {pid}", ledger.display()),
    );
}

/// They are fewer than the times that each may begin, and one wins each round.
#[test]
fn operators_requests_that_overtake_each_other_begin_again() {
    let cluster = Cluster::up(SMALL);
    let body = serde_json::json!({"names": ["node-0"], "seconds": 0});
    let send = || cluster.request(Method::POST, "/v1/nodes/maintenance").json(&body).send();
    for _ in 0..10 {
        thread::scope(|scope| {
            for _ in 0..6 {
                scope.spawn(|| send().unwrap().error_for_status().unwrap());
            }
        });
    }
}

/// A relay that passes reads on. It keeps any other request, and hangs up on its client.
fn keeping_edits(gateway: String) -> (String, mpsc::Receiver<Vec<u8>>) {
    let (listener, (keep, kept)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&gateway) else { continue };
            let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            let keep = keep.clone();
            thread::spawn(move || {
                let (mut buffer, mut edit) = (vec![0; 64 << 10], vec![]);
                while let Ok(len @ 1..) = near.read(&mut buffer) {
                    if edit.is_empty() && buffer.starts_with(b"GET ") {
                        far.write_all(&buffer[..len]).ok();
                    } else {
                        edit.extend(&buffer[..len]);
                        let text = String::from_utf8_lossy(&edit);
                        if text
                            .find("\r\n\r\n")
                            .is_some_and(|end| edit.len() >= end + 4 + length(&text))
                        {
                            keep.send(edit).ok();
                            break;
                        }
                    }
                }
                near.shutdown(Shutdown::Both).ok();
            });
        }
    });
    (url, kept)
}

fn length(request: &str) -> usize {
    let value = request.lines().find_map(|line| line.strip_prefix("content-length: "));
    value.map_or(0, |value| value.parse().unwrap())
}

#[test]
fn a_command_that_was_given_up_undoes_nothing_wherever_it_was_held_up() {
    let (cluster, blob) = (Cluster::up("--nodes 5 --shards 4 --tolerate 1"), Blob::random(10));
    let gateway = cluster.listing().address(0).to_string();
    let (relay, kept) = keeping_edits(gateway.clone());
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let (rm, restore) = (&*format!("rm {}", blob.id), &*format!("restore {}", blob.id));
    cluster.operate("token create ada").ok();
    for (first, then) in [
        ("put master --retry-for 0s", rm),
        (rm, restore),
        (&format!("{rm} --all"), "put master"),
        (restore, rm),
        ("retention --grace 1m", "retention --grace 1h"),
        ("token revoke ada", "token create ada"),
        ("repair-rate 1KB", "repair-rate auto"),
        ("retire node-0", "retire node-0 --undo"),
    ] {
        assert_eq!(cluster.run(&format!("{first} --endpoint {relay}")).code, 75, "{first}");
        let request = kept.recv().unwrap();
        cluster.operate(first).ok();
        cluster.operate(then).ok();
        let mut late = TcpStream::connect(&gateway).unwrap();
        late.write_all(&request).unwrap();
        assert_eq!(status_on(&late), "503", "{first}");
    }
}
