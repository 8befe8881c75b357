//! Calls between healthy processes.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use protocol::{Call, Purpose, RpcError};
use tokio::{net::TcpListener, sync::Notify, time::sleep};
use wire::{Error, MAX_BODY, MAX_HEAD};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn many_calls_share_one_connection_and_get_their_own_replies() {
    let (server, network) = (Server::start().await, member());
    let calls = (0..3000u32).map(async |number| {
        let pieces = (0..number % 5).map(|i| vec![(number + i) as u8; (number * i * 7) as usize]);
        let pieces: Vec<Bytes> = pieces.map(Bytes::from).collect();
        let peer = network.peer(&server.address);
        let (reply, body) = peer.exchange(&Echo(number), pieces.clone()).await.unwrap();
        assert!(reply == number && body == pieces.concat());
    });
    soon(join_all(calls)).await;
    assert_eq!(server.network.connections(), 1);
    assert_eq!(server.network.calls_served(), [("Echo".into(), 3000)]);

    network.separate().peer(&server.address).warm();
    until(|| network.connections() == 2).await;
}

#[tokio::test]
async fn a_bad_call_is_refused_and_the_connection_lives() {
    let server = Server::start().await;
    let peer = member().peer(&server.address);
    let invalid = |error| matches!(error, Error::Refused(RpcError::Invalid(_)));

    let rpc_error = RpcError::Unavailable("full".into());
    assert_eq!(peer.call(&Fail(Some("full".into()))).await, Err(rpc_error.into()));
    assert!(peer.call(&Fail(None)).await.unwrap_err().to_string().contains("panicked"));
    assert!(invalid(peer.call(&Unserved(())).await.unwrap_err()));
    assert!(invalid(peer.call(&Misshapen(())).await.unwrap_err()));
    assert!(invalid(peer.call(&Fail(Some("x".repeat(MAX_HEAD)))).await.unwrap_err()));
    assert!(invalid(peer.exchange(&Echo(0), vec![zeros(MAX_BODY + 1)]).await.unwrap_err()));
    assert!(invalid(peer.call(&Fetch(MAX_BODY + 1)).await.unwrap_err()));

    let (_, body) = peer.exchange(&Echo(0), vec![zeros(MAX_BODY)]).await.unwrap();
    assert_eq!(body.len(), MAX_BODY);
}

#[tokio::test]
async fn the_counters_match_the_socket_and_an_idle_one_carries_nothing() {
    let (server, network) = (Server::start().await, member());
    let relay = Relay::to(&server).await;
    let peer = network.peer(&relay.address);
    for len in [0, 2000, 16_369, 16_370, 200_000, 3_000_001] {
        peer.exchange(&Echo(0), vec![zeros(len / 3), zeros(len - len / 3)]).await.unwrap();
    }
    peer.call(&Fetch(2000)).await.unwrap();
    assert!(network.sent(Purpose::Download) + network.received(Purpose::Download) < 2100);

    let carried = || (relay.up.bytes.load(SeqCst), relay.down.bytes.load(SeqCst));
    let before = carried();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(carried(), before);
    let total = |count: &dyn Fn(Purpose) -> u64| Purpose::ALL.map(count).iter().sum::<u64>();
    assert_eq!((total(&|p| network.sent(p)), total(&|p| network.received(p))), before);
    for purpose in Purpose::ALL {
        assert_eq!(network.sent(purpose), server.network.received(purpose));
        assert_eq!(network.received(purpose), server.network.sent(purpose));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_full_server_makes_callers_wait_and_fails_none() {
    let (server, network) = (Server::start().await, member());
    let hold = |peer: wire::Peer, len| {
        tokio::spawn(async move { peer.exchange(&Hold(()), vec![zeros(len)]).await })
    };
    let mut calls: Vec<_> =
        (0..4).map(|_| hold(network.separate().peer(&server.address), 100 << 20)).collect();
    until(|| server.entered() == 2).await;
    calls.extend((0..1500).map(|_| hold(network.peer(&server.address), 0)));
    until(|| server.entered() == 2 + 1024).await;

    sleep(Duration::from_secs(5)).await;
    assert_eq!(server.entered(), 2 + 1024);
    server.open_gate();
    assert!(soon(join_all(calls)).await.into_iter().all(|call| call.unwrap().is_ok()));
}

#[tokio::test]
async fn a_dropped_call_frees_its_body_or_runs_to_its_end() {
    let (server, network) = (Server::start().await, member());
    let relay = Relay::to(&server).await;
    let peer = network.peer(&relay.address);
    peer.call(&Echo(0)).await.unwrap();

    relay.up.blocked.store(true, SeqCst);
    let (begun, queued) = (zeros(64 << 20), zeros(1 << 20));
    tokio::select! {
        biased;
        _ = peer.exchange(&Hold(()), vec![begun.clone()]) => unreachable!(),
        _ = peer.exchange(&Hold(()), vec![queued.clone()]) => unreachable!(),
        () = until(|| network.sent(Purpose::Copy) > 0) => {}
    }
    assert!(queued.is_unique() && !begun.is_unique());

    relay.up.blocked.store(false, SeqCst);
    assert_eq!(peer.call(&Echo(7)).await, Ok(7));
    assert!(begun.is_unique());
    assert_eq!(server.entered(), 1);

    let service = server.service.clone();
    server.stop().await;
    service.gate.close();
    until(|| service.finished.load(SeqCst) == 1).await;
}

#[tokio::test]
async fn an_unused_connection_is_closed() {
    let (server, network) = (Server::start().await, member());
    network.peer(&server.address).call(&Echo(0)).await.unwrap();
    tokio::time::pause();
    sleep(Duration::from_secs(50)).await;
    network.peer(&server.address).warm();
    sleep(Duration::from_secs(50)).await;
    assert_eq!(network.connections(), 1);
    sleep(Duration::from_secs(11)).await;
    assert_eq!(network.connections(), 0);
    tokio::time::resume();
    until(|| server.network.connections() == 0).await;
    assert_eq!(network.peer(&server.address).call(&Echo(1)).await, Ok(1));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn calls_come_from_the_loopback_address_given() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let ip = "127.3.2.1".parse().unwrap();
    member().from_address(ip).separate().peer(&listener.local_addr().unwrap().to_string()).warm();
    assert_eq!(soon(listener.accept()).await.unwrap().1.ip(), ip);
}

/// A node must leave a frozen coordinator sooner than its link would find it frozen.
#[tokio::test]
async fn a_caller_with_a_timeout_leaves_a_server_that_sits_on_its_call() {
    let (slow, quick) = (Server::start().await, Server::start().await);
    quick.open_gate();
    let addresses = [slow.address.clone(), quick.address.clone()];
    while slow.entered() == 0 {
        let either = wire::AnyOf::new(&member(), &addresses);
        soon(either.call_and_tell(&Arc::new(Hold(())), Duration::from_secs(1))).await.unwrap();
    }
}

/// As in a rolling restart: each server is down when the call tries it, but never both at once.
#[tokio::test]
async fn a_call_goes_back_to_a_server_that_has_restarted_meanwhile() {
    // Which one it tries first is drawn at random.
    for _ in 0..12 {
        let (first, second) = (Server::start().await.stop().await, Server::start().await);
        let either = wire::AnyOf::new(&member(), &[first.clone(), second.address.clone()]);
        let call = tokio::spawn(async move { either.call(&Hold(())).await });
        until(|| second.entered() == 1).await;
        let first = Server::at(&first, member()).await;
        first.open_gate();
        // It may have been at work on the call for a while.
        tokio::time::sleep(Duration::from_millis(600)).await;
        second.stop().await;
        assert_eq!(soon(call).await.unwrap(), Ok(()));
    }
}

#[tokio::test]
async fn a_late_answer_ends_the_wait_for_the_last_server() {
    let servers = [Server::start().await, Server::start().await];
    let addresses = servers.each_ref().map(|server| server.address.clone());
    let either = wire::AnyOf::new(&member(), &addresses);
    let recover = async {
        let entered = || servers.iter().filter(|server| server.entered() > 0);
        until(|| entered().count() > 0).await;
        let first = entered().next().unwrap();
        until(|| entered().count() > 1).await;
        first.open_gate();
    };
    let hold = Arc::new(Hold(()));
    let call = either.call_and_tell(&hold, Duration::from_secs(1));
    soon(async { tokio::join!(call, recover) }).await.0.unwrap();
}

/// The second coordinator may fall behind too, and the third must not take the node for silent.
#[tokio::test]
async fn a_caller_that_has_had_to_move_on_tells_every_server() {
    let servers = [Server::start().await, Server::start().await, Server::start().await];
    let any = wire::AnyOf::new(&member(), &servers.each_ref().map(|it| it.address.clone()));
    let (call, limit) = (Arc::new(Hold(())), Duration::from_secs(5));
    let entered = || servers.iter().map(Server::entered).sum::<usize>();
    let only_the_first_is_slow = async {
        until(|| entered() > 0).await;
        servers.iter().filter(|it| it.entered() == 0).for_each(Server::open_gate);
    };
    soon(async { tokio::join!(any.call_and_tell(&call, limit), only_the_first_is_slow) })
        .await
        .0
        .unwrap();
    until(|| entered() == 3).await;

    any.call_and_tell(&call, Duration::from_secs(60)).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    assert_eq!(entered(), 4, "while its server answers, no other is called");
}

/// The one that refused may do better next time, and a node must not fall silent meanwhile.
#[tokio::test]
async fn a_silent_last_server_is_given_up_on_if_another_has_answered() {
    let (server, silent) = (Server::start().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let addresses = [server.address.clone(), silent.local_addr().unwrap().to_string()];
    // Which one it tries first is drawn at random.
    let tries = (0..12).map(async |_| {
        let network = member();
        let either = wire::AnyOf::new(&network, &addresses);
        let refusal = Fail(Some("lagging".into()));
        either.call_and_tell(&Arc::new(refusal), Duration::from_secs(60)).await.unwrap_err();
        assert!(!network.peer(&addresses[1]).is_down(), "it waited for the link to fail");
    });
    soon(join_all(tries)).await;
}

/// As a coordinator does that has waited in vain for the lock which a frozen one holds.
#[tokio::test]
async fn a_server_that_refuses_late_is_asked_again_while_the_last_is_silent() {
    let (server, frozen) = (Server::start().await, Server::start().await.stop().await);
    let either = wire::AnyOf::new(&member(), &[server.address.clone(), frozen.clone()]);
    // From now on it tries the one that has answered first.
    either.call(&Echo(1)).await.unwrap();
    let _frozen = TcpListener::bind(frozen).await.unwrap();
    soon(either.call_and_tell(&Arc::new(RefuseOnce(())), Duration::from_millis(500)))
        .await
        .unwrap();
}

#[tokio::test]
async fn calls_that_wait_for_other_servers_leave_memory_for_the_calls_that_those_make() {
    let server = Server::start().await;
    for _ in 0..2 {
        let peer = member().peer(&server.address);
        tokio::spawn(
            async move { peer.exchange(&Forward(()), vec![zeros(MAX_BODY - 1024)]).await },
        );
    }
    until(|| server.entered() == 2).await;
    let peer = member().peer(&server.address);
    let echo = peer.exchange(&Echo(7), vec![zeros(1 << 20)]);
    assert_eq!(soon(echo).await.unwrap().0, 7);
}

#[tokio::test]
async fn a_brief_call_that_waits_or_panics_holds_up_no_other() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = member().peer(&listener.local_addr().unwrap().to_string());
    let gate = Arc::new(Notify::new());
    let router = wire::Router::new(gate.clone())
        .call(|_, Echo(number)| async move { Ok(number) })
        .call(|_, Fail(why)| async move { Err(RpcError::Invalid(why.expect("it is asked for"))) })
        .call(|gate, Hold(())| async move {
            gate.notified().await;
            Ok(())
        })
        .build()
        .brief(&[Echo::KIND, Fail::KIND, Hold::KIND]);
    tokio::spawn(async move { member().serve(listener, router).await });

    let others = async {
        assert!(matches!(peer.call(&Fail(None)).await, Err(Error::Refused(_))));
        let calls = (0..3 * wire::CALLS as u32).map(async |number| {
            assert_eq!(peer.call(&Echo(number)).await, Ok(number));
        });
        join_all(calls).await;
        // Longer than a caller bears silence.
        sleep(Duration::from_secs(4)).await;
        gate.notify_one();
    };
    soon(async { tokio::join!(biased; peer.call(&Hold(())), others) }).await.0.unwrap();
}
