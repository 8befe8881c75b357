//! A survivor of the grid whose results are wrong, as from bad memory.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use client::Client;
use node::Node;
use prometheus_client::{encoding::text, registry::Registry};
use protocol::{
    Axis, Call, Code, Many, Purpose, RpcError,
    to_coordinator::Retire,
    to_node::{FetchForDecode, Fetched, GetMarks, InventoryQuery, Probe, Put, StoreMark},
    to_survivor::{AddUp, Deliver},
};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use wire::{Network, Peer, Router};

use crate::rig::{ADVANCE, SECRET, await_status, place_node, start_coordinator_of};

fn network() -> Network {
    Network::new(&SECRET.into())
}

/// Stands in front of a node, and passes on all that it is asked.
struct Proxy {
    name: &'static str,
    node: Peer,
    /// The first node that is asked for a sum. All of its sums are wrong.
    liar: Arc<OnceLock<&'static str>>,
}

type Answer<T> = Result<(T, Vec<Bytes>), RpcError>;

async fn pass_on<C: Call>(proxy: Arc<Proxy>, call: C, body: Bytes) -> Answer<C::Reply> {
    let (reply, body) = proxy.node.exchange(&call, vec![body]).await?;
    Ok((reply, vec![body]))
}

async fn flip_a_bit(proxy: Arc<Proxy>, call: AddUp, body: Bytes) -> Answer<Fetched> {
    let (reply, body) = pass_on(proxy.clone(), call, body).await?;
    let mut body = body.concat();
    if *proxy.liar.get_or_init(|| proxy.name) == proxy.name {
        body[0] ^= 1;
    }
    Ok((reply, vec![body.into()]))
}

/// Gives its address.
async fn serve(proxy: Proxy) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = Router::new(Arc::new(proxy))
        .exchange(flip_a_bit)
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
async fn a_wrong_sum_or_delivery_is_never_stored_and_another_survivor_is_asked() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (code, dead_after) = (Code::grid(6, 1, 3).unwrap(), Duration::from_secs(30));
    let coordinators = start_coordinator_of(code, dir.path(), dead_after, &network(), &stop).await;
    let place = async |name: &str| place_node(dir.path(), name.into(), coordinators.clone()).await;
    let start = async |(config, listener): (_, TcpListener), stop: &CancellationToken| {
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        node
    };
    let crash = stop.child_token();
    start(place("leaver").await, &crash).await;
    let liar = Arc::new(OnceLock::new());
    for name in ["b", "c", "d", "e", "f"] {
        let (mut config, listener) = place(name).await;
        let proxy = Proxy { name, node: network().peer(&config.address), liar: liar.clone() };
        config.address = serve(proxy).await;
        start((config, listener), &stop).await;
    }

    let client = &Client::new(network(), &coordinators, 1 << 28);
    let gateway = client.clone();
    tokio::spawn(async move { gateway.run().await });
    client.call(&ADVANCE).await.unwrap();
    client.refresh_view().await.unwrap();
    let mut stripes = vec![];
    for byte in 0..100 {
        let mut upload = client.upload().await.unwrap();
        upload.write(vec![byte; 10_000].into()).await.unwrap();
        let (saved, _) = upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();
        stripes.push(saved.stripes[0].stripe);
    }

    let (config, listener) = place("successor").await;
    let to_successor = network().peer(&config.address);
    let successor = start((config, listener), &stop).await;
    client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    crash.cancel();
    client.call(&ADVANCE).await.unwrap();
    await_status(client, |status| status.nodes[6].shards == 1 && !status.changing).await;

    assert!(liar.get().is_some(), "no sum was asked for");
    let (store, mut checked) = (successor.store(), 0);
    for slice in store.slices() {
        for &stripe in stripes.iter().filter(|it| it.id.volume == slice.volume) {
            let shards = vec![slice.shard];
            let sliver = store.read(&stripe, Axis::Primary, &shards, Purpose::Scrub).remove(0);
            let mut sliver = Vec::from(sliver.expect("it is ready"));
            assert_eq!(stripe.verify(code, Axis::Primary, slice.shard, &sliver), Ok(()));
            sliver[0] ^= 1;
            let refusal =
                to_successor.exchange(&Deliver { stripe, shards }, vec![sliver.into()]).await;
            assert!(matches!(refusal, Err(wire::Error::Refused(RpcError::Invalid(_)))));
            checked += 1;
        }
    }
    assert_eq!(checked, stripes.len());
    let (mut registry, mut metrics) = (Registry::default(), String::new());
    successor.register(&mut registry);
    text::encode(&mut metrics, &registry).unwrap();
    assert!(metrics.contains("whole_stripe_decodes_total 0"), "it needed the last resort");
}
