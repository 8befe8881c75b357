//! Who may call, and whom.

use protocol::Secret;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use wire::{Error, Network};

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
