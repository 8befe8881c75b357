//! A node of the grid that waits for more sums than one connection carries.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use client::Client;
use futures::{StreamExt, future::pending, stream};
use node::Node;
use parking_lot::Mutex;
use protocol::{
    Call, Code, Many, RpcError,
    to_coordinator::Retire,
    to_node::{FetchForDecode, Fetched, GetMarks, InventoryQuery, Probe, Put, StoreMark},
    to_survivor::AddUp,
};
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use wire::{Network, Peer, Router};

use crate::rig::{ADVANCE, SECRET, await_status, place_node, start_coordinator_of};

/// Each takes a call to one of three survivors, and a connection carries 1,024 at a time.
const BLOBS: u32 = 3300;

fn network() -> Network {
    Network::new(&SECRET.into())
}

/// Stands in front of a survivor. Its sums wait, as they would for a node that it has to fetch from
/// and whose connection is as full as its own.
struct Proxy {
    node: Peer,
    waiting: Mutex<Vec<AddUp>>,
}

type Answer<T> = Result<(T, Vec<Bytes>), RpcError>;

async fn pass_on<C: Call>(proxy: Arc<Proxy>, call: C, body: Bytes) -> Answer<C::Reply> {
    let (reply, body) = proxy.node.exchange(&call, vec![body]).await?;
    Ok((reply, vec![body]))
}

async fn wait(proxy: Arc<Proxy>, call: AddUp, _: Bytes) -> Answer<Fetched> {
    proxy.waiting.lock().push(call);
    pending().await
}

/// Gives its address.
async fn serve(proxy: Arc<Proxy>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = Router::new(proxy)
        .exchange(wait)
        .exchange(pass_on::<Put>)
        .exchange(pass_on::<Probe>)
        .exchange(pass_on::<StoreMark>)
        .exchange(pass_on::<protocol::keys::StoreKeys>)
        .exchange(pass_on::<GetMarks>)
        .exchange(pass_on::<FetchForDecode>)
        .exchange(pass_on::<Many<InventoryQuery>>);
    tokio::spawn(async { network().serve(listener, router.build()).await });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_waits_for_thousands_of_sums_still_makes_sums_for_others() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (code, dead_after) = (Code::grid(4, 1, 2).unwrap(), Duration::from_secs(600));
    let coordinators = start_coordinator_of(code, dir.path(), dead_after, &network(), &stop).await;
    let place = async |name: &str| place_node(dir.path(), name.into(), coordinators.clone()).await;
    let start = async |(config, listener): (_, TcpListener), stop: &CancellationToken| {
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
    };
    let (crash, mut proxies) = (stop.child_token(), vec![]);
    start(place("leaver").await, &crash).await;
    for name in ["b", "c", "d"] {
        let (mut config, listener) = place(name).await;
        let proxy =
            Arc::new(Proxy { node: network().peer(&config.address), waiting: vec![].into() });
        config.address = serve(proxy.clone()).await;
        proxies.push(proxy);
        start((config, listener), &stop).await;
    }

    let client = &Client::new(network(), &coordinators, 1 << 28);
    let gateway = client.clone();
    tokio::spawn(async move { gateway.run().await });
    client.call(&ADVANCE).await.unwrap();
    client.refresh_view().await.unwrap();
    let save = async |nth: u32| {
        let mut upload = client.upload().await.unwrap();
        upload.write(nth.to_le_bytes().repeat(100).into()).await.unwrap();
        upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();
    };
    stream::iter(0..BLOBS).for_each_concurrent(64, save).await;

    let (config, listener) = place("successor").await;
    let successor = network().peer(&config.address);
    start((config, listener), &stop).await;
    client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    crash.cancel();
    client.call(&ADVANCE).await.unwrap();
    let waiting = |proxy: &&Arc<Proxy>| proxy.waiting.lock().len();
    let busiest = || proxies.iter().max_by_key(waiting).unwrap();
    await_status(client, |_| waiting(&busiest()) > 0).await;
    let mut before = 0;
    while std::mem::replace(&mut before, waiting(&busiest())) < before {
        sleep(Duration::from_secs(2)).await;
    }

    // The survivor has a term of this sum, so the successor has to fetch from it.
    let call = busiest().waiting.lock()[0].clone();
    let answer = timeout(Duration::from_secs(20), successor.exchange(&call, vec![])).await;
    let (Fetched(sums), _) = answer.expect("its fetch waits behind its own calls").unwrap();
    assert!(sums.iter().all(Option::is_some));
}
