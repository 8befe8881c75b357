//! What a node's own secret opens, and whom a caller takes for whom.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use bytes::Bytes;
use protocol::{
    Call, NodeIdentity, RpcError, Secret, Secrets, Serial,
    to_node::{HasJoined, Probe, TakeInventory},
};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};
use wire::{AnyOf, Error, ForNodes, MAX_BODY, Network, Router};

use crate::rig::{Hold, Server, member, soon, until, zeros};

fn serial(random: u64) -> Serial {
    Serial { date: 0, random }
}

fn node(number: u64) -> Network {
    let who = NodeIdentity { name: format!("node-{number}"), serial: serial(number) };
    Network::new(&Secrets::from(Secret([1; 32])).for_node(who))
}

/// Serves `Probe` to working nodes and `HasJoined` to any. Gives its address, and the switch that
/// says whether nodes work.
async fn serve(network: Network, works: bool) -> (String, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, works) = (listener.local_addr().unwrap().to_string(), Arc::new(works.into()));
    let switch: Arc<AtomicBool> = Arc::clone(&works);
    let router = Router::new(Arc::new(()))
        .call(|_, _: Probe| async { Ok(()) })
        .call_from(|_, HasJoined(name), from| async move { Ok(from.may_be_called(&name)) })
        .call(|_, _: TakeInventory| async { Err(RpcError::invalid("it was let in")) })
        .build()
        .open_to(ForNodes {
            working: &[Probe::KIND],
            any: &[HasJoined::KIND],
            is_working: Arc::new(move |_| switch.load(SeqCst)),
        });
    tokio::spawn(async move { network.serve(listener, router).await });
    (address, works)
}

fn probe() -> Probe {
    Probe(String::new())
}

#[tokio::test]
async fn a_call_is_closed_to_nodes_unless_it_says_otherwise() {
    let (address, _) = serve(member(), true).await;
    let [node, member] = [node(1), member()].map(|it| it.peer(&address));
    let refusal = node.exchange(&TakeInventory {}, vec![zeros(1 << 20)]).await.unwrap_err();
    assert!(refusal.to_string().contains("doesn't open"), "{refusal}");
    assert_eq!(member.call(&TakeInventory {}).await.unwrap_err().to_string(), "it was let in");
    assert_eq!(node.call(&probe()).await, Ok(()));
    assert_eq!(node.call(&HasJoined("node-1".into())).await, Ok(true));
    assert_eq!(node.call(&HasJoined("node-2".into())).await, Ok(false));
}

#[tokio::test]
async fn a_connection_does_not_outlast_its_nodes_secret() {
    let (address, works) = serve(member(), true).await;
    let peer = node(1).peer(&address);
    assert_eq!(peer.call(&probe()).await, Ok(()));
    works.store(false, SeqCst);
    assert!(peer.call(&probe()).await.is_err());

    let peer = node(1).peer(&address);
    let ask = async |body| peer.exchange(&HasJoined("node-1".into()), vec![body]).await;
    assert_eq!(ask(Bytes::new()).await, Ok((true, Bytes::new())));
    assert!(ask(zeros(MAX_BODY / 8)).await.unwrap_err().to_string().contains("too long"));
    assert!(matches!(peer.call(&probe()).await, Err(Error::Refused(RpcError::Unavailable(_)))));
}

#[tokio::test]
async fn a_newcomers_call_waits_until_the_server_has_heard_of_it() {
    let (address, works) = serve(member(), false).await;
    let (peer, probe) = (node(1).peer(&address), probe());
    let hear_of_it = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        works.store(true, SeqCst);
    };
    assert_eq!(soon(async { tokio::join!(peer.call(&probe), hear_of_it) }).await.0, Ok(()));
}

#[tokio::test]
async fn a_node_passes_neither_for_a_coordinator_nor_for_another_node() {
    let (address, _) = serve(node(1), true).await;
    for caller in [member(), node(2)] {
        let coordinators = AnyOf::new(&caller, std::slice::from_ref(&address));
        assert!(coordinators.call(&probe()).await.is_err());
        let expecting = |number| caller.peer(&address).expecting(Some(serial(number)));
        assert!(matches!(expecting(3).call(&probe()).await, Err(Error::Unreachable(_))));
        assert_eq!(expecting(1).call(&probe()).await, Ok(()));
    }
}

/// A machine that loses power closes none of its connections, and its replacement may get its address.
#[tokio::test]
async fn a_node_is_reached_at_an_address_whose_last_owner_left_a_connection_open() {
    let ((old, _), (new, _)) = (serve(node(1), true).await, serve(node(2), true).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (caller, address) = (member(), listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        for owner in [&old].into_iter().chain(std::iter::repeat(&new)) {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(owner).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let [first, second] = [1, 2].map(|it| caller.peer(&address).expecting(Some(serial(it))));
    assert_eq!(first.call(&probe()).await, Ok(()));
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(second.call(&probe()).await, Ok(()));
    assert!(matches!(first.call(&probe()).await, Err(Error::Unreachable(_))));
}

/// The last owner has lost power, and still holds shards.
#[tokio::test]
async fn it_is_reached_though_a_call_for_the_last_owner_waits_on_that_connection() {
    let ((old, _), (new, _)) = (serve(node(1), true).await, serve(node(2), true).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (caller, address) = (member(), listener.local_addr().unwrap().to_string());
    let (cut_power, power_is_cut) = tokio::sync::oneshot::channel();
    tokio::spawn(async move {
        let (mut first, _) = listener.accept().await.unwrap();
        let mut silent = TcpStream::connect(old).await.unwrap();
        tokio::select! { _ = copy_bidirectional(&mut first, &mut silent) => {}, _ = power_is_cut => {} }
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(&new).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let [first, second] = [1, 2].map(|it| caller.peer(&address).expecting(Some(serial(it))));
    assert_eq!(first.call(&probe()).await, Ok(()));
    cut_power.send(()).unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    let later = async {
        tokio::time::sleep(std::time::Duration::from_millis(1200)).await;
        second.call(&probe()).await
    };
    let call = probe();
    let (for_the_first, for_the_second) = tokio::join!(first.call(&call), later);
    assert!(matches!(for_the_first, Err(Error::Unreachable(_))));
    assert_eq!(for_the_second, Ok(()));
}

#[tokio::test]
async fn a_call_for_the_last_owner_of_an_address_cuts_no_other_call_short() {
    let (server, caller) = (Server::at("127.0.0.1:0", node(2)).await, member());
    let [old, new] = [1, 2].map(|it| caller.peer(&server.address).expecting(Some(serial(it))));
    let meddle = async {
        until(|| server.entered() == 1).await;
        for _ in 0..10 {
            tokio::time::sleep(std::time::Duration::from_millis(150)).await;
            assert!(matches!(old.call(&probe()).await, Err(Error::Unreachable(_))));
        }
        server.open_gate();
    };
    let (held, ()) = tokio::join!(new.exchange(&Hold(()), vec![]), meddle);
    assert!(held.is_ok() && server.entered() == 1);
}

/// The first machine loses power, so its connection stays open, and another gets its address.
#[tokio::test]
async fn a_node_can_be_called_at_the_address_of_one_that_went_silently() {
    let servers = [serve(node(1), true).await.0, serve(node(2), true).await.0];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        for server in servers.iter().chain(std::iter::repeat(&servers[1])) {
            let (mut from, _) = listener.accept().await.unwrap();
            let mut to = tokio::net::TcpStream::connect(server).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut from, &mut to).await });
        }
    });
    let caller = member();
    let [old, new] = [1, 2].map(|number| caller.peer(&address).expecting(Some(serial(number))));
    assert_eq!(old.call(&probe()).await, Ok(()));
    soon(async {
        while new.call(&probe()).await.is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    })
    .await;
}
