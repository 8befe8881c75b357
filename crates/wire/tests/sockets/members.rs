//! Who may call, and whom.

use std::time::Duration;

use futures::future::join_all;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use protocol::Secret;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use wire::{Admission, Error, Network, Peer};

use crate::rig::*;

/// A process whose secret file holds these secrets, the current one first.
fn knowing(secrets: &[u8]) -> Network {
    let lines: Vec<_> = secrets.iter().map(|&byte| Secret([byte; 32]).reveal()).collect();
    Network::new(&lines.join("\n").parse().unwrap())
}

async fn call(caller: &[u8], server: &[u8]) -> Result<u32, Error> {
    let server = Server::at("127.0.0.1:0", knowing(server)).await;
    knowing(caller).peer(&server.address).call(&Echo(1)).await
}

#[tokio::test]
async fn an_outsider_is_refused_even_if_it_would_accept_us() {
    let calling_out = call(&[1], &[2, 1]).await.unwrap_err().to_string();
    assert!(calling_out.contains("does not hold this cluster's secret"), "{calling_out}");
    let calling_in = call(&[2, 1], &[1]).await.unwrap_err().to_string();
    assert!(calling_in.contains("does not accept this process's secret"), "{calling_in}");
}

#[tokio::test]
async fn each_step_of_a_rotation_can_talk_to_the_next() {
    let steps: [&[u8]; 4] = [&[1], &[1, 2], &[2, 1], &[2]];
    for pair in steps.windows(2) {
        assert_eq!(call(pair[0], pair[1]).await, Ok(1));
        assert_eq!(call(pair[1], pair[0]).await, Ok(1));
    }
    assert!(call(steps[0], steps[3]).await.is_err());
}

#[tokio::test]
async fn strangers_who_send_garbage_or_nothing_are_dropped_and_keep_nobody_out() {
    let server = Server::start().await;
    let mut strangers = Vec::new();
    for i in 0..300 {
        let mut stream = TcpStream::connect(&server.address).await.unwrap();
        if i % 10 == 0 {
            stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        }
        strangers.push(stream);
    }
    assert_eq!(member().peer(&server.address).call(&Echo(1)).await, Ok(1));
    for mut stranger in strangers {
        let _ = soon(stranger.read_to_end(&mut Vec::new())).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_strangers_than_there_is_room_for_keep_out_neither_a_member_nor_a_fleet() {
    let most_files = getrlimit(Resource::RLIMIT_NOFILE).unwrap().1;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let server = Server::start().await;
    let mut strangers = Vec::new();
    for _ in 0..Admission::MOST + 100 {
        strangers.push(TcpStream::connect(&server.address).await.unwrap());
    }
    assert_eq!(member().peer(&server.address).call(&Echo(1)).await, Ok(1));
    assert!(matches!(soon(strangers[0].read(&mut [0])).await, Ok(0)));

    let fleet: Vec<_> = (0..4000).map(|_| member().peer(&server.address)).collect();
    let join = async |peer: &Peer| {
        while peer.call(&Echo(1)).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    soon(join_all(fleet.iter().map(join))).await;
}

#[tokio::test]
async fn a_handshake_that_is_too_long_is_not_read_to_its_end() {
    let server = Server::start().await;
    let mut stranger = TcpStream::connect(&server.address).await.unwrap();
    // A record of 16,000 bytes that begins a hello of 65,000.
    let record = [b"\x16\x03\x01\x3e\x80\x01\x00\xfd\xe8".as_slice(), &[0; 15_996]].concat();
    stranger.write_all(&record).await.unwrap();
    let closed = timeout(Duration::from_secs(9), stranger.read_to_end(&mut Vec::new())).await;
    assert!(closed.is_ok(), "the server kept it until its time was up");
}
