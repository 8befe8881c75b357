//! Peers that freeze, die, restart or are cut off.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures::FutureExt;
use protocol::Purpose;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use wire::Error;

use crate::rig::*;

#[tokio::test]
async fn a_peer_cut_off_either_way_fails_its_calls_and_comes_back() {
    let cut = async |upward: bool| {
        let server = Server::start().await;
        let relay = Relay::to(&server).await;
        let lane = if upward { &relay.up } else { &relay.down };
        let peer = member().peer(&relay.address);
        peer.call(&Echo(0)).await.unwrap();
        assert_eq!(peer.quiet_for(), Duration::ZERO);

        lane.blocked.store(true, SeqCst);
        let (first, second, ()) = tokio::join!(
            soon(peer.call(&Echo(1))),
            soon(peer.exchange(&Echo(2), vec![zeros(32 << 20)])),
            until(|| peer.quiet_for() > Duration::from_secs(1)),
        );
        assert!(matches!((first, second), (Err(Error::Unreachable(_)), Err(_))));
        assert!(peer.is_down());
        assert!(matches!(peer.call(&Echo(3)).now_or_never(), Some(Err(Error::Unreachable(_)))));

        lane.blocked.store(false, SeqCst);
        until(|| !peer.is_down()).await;
        assert_eq!(peer.call(&Echo(4)).await, Ok(4));
    };
    tokio::join!(cut(true), cut(false));
}

#[tokio::test]
async fn a_frozen_peer_is_found_out_even_if_every_caller_gives_up_early() {
    let server = Server::start().await;
    let relay = Relay::to(&server).await;
    let peer = member().peer(&relay.address);
    peer.call(&Echo(0)).await.unwrap();
    relay.up.blocked.store(true, SeqCst);
    timeout(Duration::from_millis(50), peer.call(&Echo(1))).await.unwrap_err();
    until(|| peer.is_down()).await;
}

#[tokio::test]
async fn frozen_peers_do_not_hold_up_dials_to_the_living() {
    let (server, network) = (Server::start().await, member());
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = frozen.local_addr().unwrap().to_string();
    let peers: Vec<_> = (0..200).map(|_| network.separate().peer(&address)).collect();
    peers.iter().for_each(|peer| peer.warm());

    assert_eq!(network.peer(&server.address).call(&Echo(1)).await, Ok(1));
    assert!(!peers.iter().any(|peer| peer.is_down()), "it waited for them to time out");
    until(|| peers.iter().all(|peer| peer.is_down())).await;
}

#[tokio::test]
async fn a_peer_is_not_blamed_when_this_process_was_frozen() {
    let server = Server::start().await;
    let peer = member().peer(&server.address);
    let (reply, ()) = tokio::join!(peer.call(&Hold(())), async {
        until(|| server.entered() == 1).await;
        // The server shares the thread, so no beat is waiting when the caller thaws.
        std::thread::sleep(Duration::from_secs(5));
        sleep(Duration::from_secs(1)).await;
        server.open_gate();
    });
    assert_eq!(reply, Ok(()));
}

#[tokio::test]
async fn a_restart_while_idle_fails_no_call_and_a_refused_port_is_dialled_again() {
    // An address of its own, so that no other test takes the port while it is free.
    let host = if cfg!(target_os = "linux") { "127.3.2.2:0" } else { "127.0.0.1:0" };
    let server = Server::at(host, member()).await;
    let peer = member().peer(&server.address);
    peer.call(&Echo(0)).await.unwrap();

    let server = Server::at(&server.stop().await, member()).await;
    assert!(!peer.is_down());
    assert_eq!(peer.call(&Echo(1)).await, Ok(1));

    let (reply, address) = tokio::join!(peer.call(&Hold(())), async {
        until(|| server.entered() == 1).await;
        server.stop().await
    });
    assert!(matches!(reply, Err(Error::Unreachable(_))) && peer.is_down());

    let _server = Server::at(&address, member()).await;
    assert_eq!(peer.call(&Echo(2)).await, Ok(2));
    assert!(!peer.is_down());
}

#[tokio::test]
async fn a_reboot_that_only_the_next_call_discovers_does_not_fail_it() {
    let server = Server::start().await;
    let relay = Relay::to(&server).await;
    let peer = member().peer(&relay.address);
    peer.call(&Echo(0)).await.unwrap();
    relay.up.reset.store(true, SeqCst);
    assert_eq!(peer.exchange(&Echo(1), vec![zeros(9)]).await, Ok((1, zeros(9))));
}

#[tokio::test]
async fn a_caller_that_stops_in_the_middle_of_a_frame_is_dropped() {
    let (server, network) = (Server::start().await, member());
    let relay = Relay::to(&server).await;
    let peer = network.peer(&relay.address);
    let (reply, ()) = tokio::join!(soon(peer.exchange(&Hold(()), vec![zeros(100 << 20)])), async {
        while relay.up.bytes.load(SeqCst) < 1 << 20 {
            tokio::task::yield_now().await;
        }
        relay.up.blocked.store(true, SeqCst);
    });
    assert!(reply.is_err() && server.network.received(Purpose::Copy) == 0);
    until(|| server.network.connections() == 0).await;
}

#[tokio::test]
async fn in_the_background_a_peer_whose_every_handshake_outlasts_the_timeout_is_reached() {
    let server = Server::start().await;
    let slow = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = member().background().peer(&slow.local_addr().unwrap().to_string());
    let address = server.address.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = slow.accept().await {
            let mut far = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(async move {
                sleep(Duration::from_secs(5)).await;
                copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    assert!(matches!(peer.call(&Echo(0)).await, Err(Error::Unreachable(_))));
    until(|| !peer.is_down()).await;
    assert_eq!(peer.call(&Echo(1)).await, Ok(1));
}

#[tokio::test]
async fn a_process_keeps_few_idle_background_connections() {
    let (server, caller) = (Server::start().await, member());
    for _ in 0..400 {
        assert_eq!(caller.background().peer(&server.address).call(&Echo(1)).await, Ok(1));
    }
    assert_eq!(caller.connections(), 400);
    tokio::time::pause();
    sleep(Duration::from_secs(25)).await;
    assert_eq!(caller.connections(), 256);
}

#[tokio::test]
async fn slow_beats_keep_a_background_call_alive_and_their_end_fails_it() {
    let server = Server::start().await;
    let relay = Relay::to(&server).await;
    let peer = member().background().peer(&relay.address);
    let (reply, ()) = tokio::join!(soon(peer.call(&Hold(()))), async {
        sleep(Duration::from_secs(9)).await;
        assert!(!peer.is_down());
        relay.down.blocked.store(true, SeqCst);
    });
    assert!(matches!(reply, Err(Error::Unreachable(_))));
}

#[tokio::test]
async fn a_silence_that_nobody_has_checked_since_fails_no_call() {
    let server = Server::start().await;
    let relay = Relay::to(&server).await;
    let peer = member().peer(&relay.address);
    relay.up.blocked.store(true, SeqCst);
    assert!(peer.call(&Echo(0)).await.is_err());
    // The link loses interest, and its last dial ends.
    sleep(Duration::from_secs(9)).await;
    relay.up.blocked.store(false, SeqCst);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(peer.call(&Echo(1)).await, Ok(1));
}

#[tokio::test]
async fn time_on_a_slow_line_is_not_counted_against_a_peer() {
    let server = Server::start().await;
    let relay = Relay::to(&server).await;
    [&relay.up, &relay.down].iter().for_each(|lane| lane.slow.store(true, SeqCst));
    let (peer, limit) = (member().peer(&relay.address), Duration::from_secs(5));
    // It takes at least 4 s each way.
    let echo = peer.within(limit, peer.exchange(&Echo(1), vec![zeros(25 << 20)]));
    let other = member().peer(&server.address);
    let (echo, held) = tokio::join!(echo, soon(other.within(limit, other.call(&Hold(())))));
    assert!(echo.is_ok_and(|it| it.is_ok()) && held.is_err());
}
