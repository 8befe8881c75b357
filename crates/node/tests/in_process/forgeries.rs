//! What a node that lies can make a new holder store.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use client::Client;
use erasure::WorkerPool;
use futures::future::join_all;
use node::Node;
use protocol::{
    Axis, Call, Code, Epoch, Extent, Many, NodeId, NodeIdentity, Purpose, Root, RpcError, Secrets,
    Serial, Shard, Stripe, StripeId,
    to_coordinator::{GetRoster, Retire},
    to_node::{
        DescribeHeld, Fetch, FetchForDecode, Fetched, GetMarks, Handoff, InventoryQuery, Portion,
        Probe, Put, StoreMark,
    },
    to_survivor::{AddUp, Decode, Deliver},
};
use store::{Sliver, Store};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::{ForNodes, Network, Peer, Router};

use crate::rig::{ADVANCE, SECRET, await_status, place_node, save, start_coordinator_of};

/// The first leaves, and the last succeeds it.
const NODES: usize = 7;

const FOR_PEERS: &[u16] = &[
    Handoff::KIND,
    AddUp::KIND,
    Decode::KIND,
    DescribeHeld::KIND,
    FetchForDecode::KIND,
    Many::<InventoryQuery>::KIND,
    Probe::KIND,
];

fn code() -> Code {
    Code::grid(6, 1, 3).unwrap()
}

fn secret_of(node: usize) -> Secrets {
    let serial = Serial { date: 1, random: node as u64 };
    Secrets::from(SECRET).for_node(NodeIdentity { name: format!("node-{node}"), serial })
}

fn with_another_root(stripe: Stripe) -> Stripe {
    Stripe { root: Root([9; 32]), ..stripe }
}

/// A sliver of other bytes, which passes its checksums.
fn forged(stripe: Stripe, shard: Shard) -> Bytes {
    let payload = Vec::from_iter((0..stripe.tree_range().end).map(|it| (it % 251) as u8));
    let list = [vec![(Axis::Primary, stripe.sliver_on(code(), shard))]];
    stripe.layout(code()).encode(&stripe.root.0, &payload, &list, WorkerPool::ALONE).concat().into()
}

/// Stands in front of a node, and holds up every repair until it is told.
struct Proxy {
    number: usize,
    node: Peer,
    repairs_go_on: CancellationToken,
    liar: Option<Arc<Liar>>,
}

/// The first node that is asked for roots gives wrong ones.
#[derive(Default)]
struct Liar {
    number: OnceLock<usize>,
    /// A sum has been asked for under one of those.
    is_believed: CancellationToken,
}

type Answer<T> = Result<(T, Vec<Bytes>), RpcError>;

async fn pass_on<C: Call>(proxy: Arc<Proxy>, call: C, body: Bytes) -> Answer<C::Reply> {
    let (reply, body) = proxy.node.exchange(&call, vec![body]).await?;
    Ok((reply, vec![body]))
}

async fn hold_up<C: Call>(proxy: Arc<Proxy>, call: C, body: Bytes) -> Answer<C::Reply> {
    proxy.repairs_go_on.cancelled().await;
    pass_on(proxy, call, body).await
}

async fn add_up(proxy: Arc<Proxy>, call: AddUp, body: Bytes) -> Answer<Fetched> {
    let is_wrong = call.recipes.iter().any(|it| it.stripe == with_another_root(it.stripe));
    proxy.liar.iter().filter(|_| is_wrong).for_each(|it| it.is_believed.cancel());
    hold_up(proxy, call, body).await
}

async fn describe(proxy: Arc<Proxy>, call: DescribeHeld) -> Result<Vec<Stripe>, RpcError> {
    let lies = proxy
        .liar
        .as_ref()
        .is_some_and(|it| *it.number.get_or_init(|| proxy.number) == proxy.number);
    let found = proxy.node.call(&call).await?.into_iter();
    Ok(found.map(|it| if lies { with_another_root(it) } else { it }).collect())
}

async fn serve(proxy: Proxy) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = Router::new(Arc::new(proxy))
        .exchange(hold_up::<Handoff>)
        .exchange(add_up)
        .exchange(hold_up::<Decode>)
        .call(describe)
        .exchange(pass_on::<Put>)
        .exchange(pass_on::<Probe>)
        .exchange(pass_on::<StoreMark>)
        .exchange(pass_on::<protocol::keys::StoreKeys>)
        .exchange(pass_on::<GetMarks>)
        .exchange(pass_on::<FetchForDecode>)
        .exchange(pass_on::<Many<InventoryQuery>>)
        .build()
        .open_to(ForNodes { working: FOR_PEERS, any: &[], is_working: Arc::new(|_| true) });
    tokio::spawn(async { Network::new(&SECRET.into()).serve(listener, router).await });
    address
}

/// A node, and its own address.
struct Member {
    store: Store,
    address: String,
    stop: CancellationToken,
}

/// A change that has begun, and in which the successor has yet to get anything.
struct Change {
    client: Arc<Client>,
    nodes: Vec<Member>,
    /// Each stripe's sliver that is moving, as it was uploaded.
    moving: Vec<Sliver>,
    repairs_go_on: CancellationToken,
    _running: (DropGuard, TempDir),
}

#[derive(PartialEq)]
enum Leaver {
    Stays,
    Crashes,
    /// It has put a forgery in the place of one sliver.
    Lies,
}

impl Change {
    async fn begin(leaver: Leaver, liar: Option<Arc<Liar>>) -> Change {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let (network, never) = (Network::new(&SECRET.into()), Duration::from_secs(3600));
        let coordinators = start_coordinator_of(code(), dir.path(), never, &network, &stop).await;
        let (repairs_go_on, mut nodes) = (CancellationToken::new(), vec![]);
        let start = async |number: usize| {
            let name = format!("node-{number}");
            let (mut config, listener) = place_node(dir.path(), name, coordinators.clone()).await;
            let (address, stop) = (config.address.clone(), stop.child_token());
            let (node, repairs_go_on) = (network.peer(&address), repairs_go_on.clone());
            config.address = serve(Proxy { number, node, repairs_go_on, liar: liar.clone() }).await;
            let secrets = secret_of(number);
            let node = Node::open(config, &secrets, Network::new(&secrets)).unwrap();
            tokio::spawn(node.clone().run(listener, stop.clone()));
            node.wait_until_joined().await;
            Member { store: node.store().clone(), address, stop }
        };
        for number in 0..NODES - 1 {
            nodes.push(start(number).await);
        }
        let client = Client::new(network.clone(), &coordinators, 1 << 28);
        client.call(&ADVANCE).await.unwrap();
        client.refresh_view().await.unwrap();
        let gateway = client.clone();
        tokio::spawn(async move { gateway.run().await });

        let (mut blobs, mut moving) = (vec![], vec![]);
        // So many that each node is a decoder of some of those that it describes.
        for round in 0..16 {
            let saves = (0..8).map(|nth| save(&client, vec![8 * round + nth; 10_000]));
            blobs.extend(join_all(saves).await);
        }
        for id in blobs {
            let stripe = client.find(id).await.unwrap().stripes[0].stripe;
            let roster = client.call(&GetRoster(stripe.id.volume)).await.unwrap();
            let shard = roster.assignments.iter().position(|it| it.holder == NodeId(0)).unwrap();
            let (shard, axis) = (Shard(shard as u16), Axis::Primary);
            let read = || nodes[0].store.read(&stripe, axis, &[shard], Purpose::Scrub).remove(0);
            // Repairs are held up, so one that has missed the upload never gets it.
            moving.extend(read().map(|bytes| Sliver { stripe, shard, axis, bytes }));
        }
        assert!(moving.len() >= 64);
        if leaver == Leaver::Lies {
            let (store, Sliver { stripe, shard, axis, .. }) = (&nodes[0].store, moving[0].clone());
            store.remove(stripe.id.slice(shard), [stripe.id.number].into()).await.unwrap();
            let forgery = Sliver { stripe, shard, axis, bytes: forged(stripe, shard) };
            store.put(vec![forgery], Purpose::Upload).await.unwrap();
        }

        nodes.push(start(NODES - 1).await);
        client.command(Retire { names: vec!["node-0".into()], undo: false }).await.unwrap();
        if leaver == Leaver::Crashes {
            nodes[0].stop.cancel();
        }
        client.call(&ADVANCE).await.unwrap();
        Change { client, nodes, moving, repairs_go_on, _running: (stop.drop_guard(), dir) }
    }

    /// Has each of these nodes deliver a forgery of each stripe. Gives the refusals.
    async fn forge(&self, senders: &[usize], stripe_of: fn(Stripe) -> Stripe) -> BTreeSet<String> {
        let mut refusals = BTreeSet::new();
        for &sender in senders {
            let peer = Network::new(&secret_of(sender)).peer(&self.nodes[NODES - 1].address);
            let deliver = async |it: &Sliver| loop {
                let stripe = stripe_of(it.stripe);
                let call = Deliver { stripe, shards: vec![it.shard] };
                match peer.exchange(&call, vec![forged(stripe, it.shard)]).await {
                    Ok(_) => break None,
                    Err(wire::Error::Refused(RpcError::Invalid(why))) => break Some(why),
                    Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            };
            let all = tokio::time::timeout(WITHIN, join_all(self.moving.iter().map(deliver)));
            refusals.extend(
                all.await.expect("each is taken, or refused for good").into_iter().flatten(),
            );
        }
        refusals
    }

    /// Lets it finish, and counts the slivers that the successor doesn't have right.
    async fn finish(&self) -> usize {
        self.repairs_go_on.cancel();
        await_status(&self.client, |status| !status.changing).await;
        let store = &self.nodes[NODES - 1].store;
        let is_wrong = |Sliver { stripe, shard, axis, bytes }: &&Sliver| {
            store.read(stripe, *axis, &[*shard], Purpose::Scrub)[0].as_ref() != Some(bytes)
        };
        self.moving.iter().filter(is_wrong).count()
    }
}

const WITHIN: Duration = Duration::from_secs(60);
const STAYERS: [usize; 5] = [1, 2, 3, 4, 5];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_deliver_what_a_previous_holder_has() {
    let change = Change::begin(Leaver::Stays, None).await;
    let refusals = change.forge(&STAYERS, |it| it).await;
    assert_eq!(change.finish().await, 0, "{refusals:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_deliver_under_a_number_that_has_yet_to_be_used() {
    let change = Change::begin(Leaver::Crashes, None).await;
    let unused = |it: Stripe| {
        let number = Extent(it.id.number.extent().0 + 1000).stripe(0);
        Stripe { id: StripeId { number, ..it.id }, ..it }
    };
    change.forge(&STAYERS, unused).await;
    assert_eq!(change.nodes[NODES - 1].store.slices(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_deliver_under_another_root_though_it_has_described_that_root() {
    let liar = Arc::new(Liar::default());
    let change = Change::begin(Leaver::Crashes, Some(liar.clone())).await;
    await_status(&change.client, |_| liar.is_believed.is_cancelled()).await;
    let refusals = change.forge(&[*liar.number.get().unwrap()], with_another_root).await;
    assert_eq!(change.finish().await, 0, "{refusals:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_deliver_a_stripe_that_it_would_not_be_asked_to_decode() {
    let change = Change::begin(Leaver::Crashes, None).await;
    // A newcomer comes last among the decoders, and this is the only one.
    let refusals = change.forge(&[NODES - 1], |it| it).await;
    assert_eq!(change.finish().await, 0, "{refusals:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_have_a_stripe_decoded_under_another_root_nor_a_sliver_dropped_by_asking_for_one()
 {
    let change = Change::begin(Leaver::Stays, None).await;
    let peer = Network::new(&secret_of(1)).peer(&change.nodes[0].address);
    let Sliver { stripe: right, shard, .. } = change.moving[0];
    for stripe in [with_another_root(right), Stripe { data_len: right.data_len - 1, ..right }] {
        let (lost, silent) = Default::default();
        let call = Decode {
            epoch: Epoch(2),
            stripe,
            caller: NodeId(1),
            address: String::new(),
            wanted: vec![],
            lost,
            silent,
        };
        let refusal = peer.call(&call).await.unwrap_err().to_string();
        assert!(refusal.contains("no stripe with that number and root"), "{refusal}");
        let wanted = vec![(stripe, vec![shard])];
        let fetch = Handoff(Fetch { portion: Portion::Whole(Axis::Primary), wanted });
        assert_eq!(peer.exchange(&fetch, vec![]).await.unwrap().1, Bytes::new());
    }
    assert!(change.nodes[0].store.holds(right.id.slice(shard), Axis::Primary, right.id.number));
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::*;

    fn expect_forgeries(wrong: usize) {
        expect_failure("F1c", "forgeries", || assert_eq!(wrong, 0, "it holds forgeries"));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_stripes_own_decoder_cannot_forge_a_sliver_that_is_being_rebuilt() {
        let change = Change::begin(Leaver::Crashes, None).await;
        change.forge(&STAYERS, |it| it).await;
        expect_forgeries(change.finish().await);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_leaver_cannot_hand_over_a_forgery() {
        let change = Change::begin(Leaver::Lies, None).await;
        expect_forgeries(change.finish().await);
    }
}
