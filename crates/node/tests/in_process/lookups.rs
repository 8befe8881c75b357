//! Where a new holder learns its stripes' roots. In the archive a change needs 5 × 10¹¹ of them.

use std::{sync::Arc, time::Duration};

use client::Client;
use erasure::WorkerPool;
use node::Node;
use protocol::{
    NodeId, Purpose, RpcError, Sealed, Shard, Slice, Stripe, StripeSet, Volume,
    edits::CopyEdits,
    to_coordinator::{GetRoster, Heartbeat, Join, Retire},
    to_node::DescribeHeld,
};
use store::{Sliver, Store};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use wire::{Network, Router};

use crate::{
    rig::{ADVANCE, SECRET, await_status, code, place_node, save, serve, start_coordinator},
    stalled::pass_on,
};

/// Four nodes with a blob of one stripe.
struct Cluster {
    dir: TempDir,
    coordinator: Vec<String>,
    client: Arc<Client>,
    nodes: Vec<(Store, CancellationToken)>,
}

fn network() -> Network {
    Network::new(&SECRET.into())
}

impl Cluster {
    async fn start() -> (Cluster, Stripe) {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let coordinator =
            start_coordinator(dir.path(), Duration::from_secs(3600), &network(), &stop).await;
        let client = Client::new(network(), &coordinator, 1 << 28);
        let mut cluster = Cluster { dir, coordinator, client: client.clone(), nodes: vec![] };
        for _ in 0..4 {
            cluster.add(cluster.coordinator.clone()).await;
        }
        client.call(&ADVANCE).await.unwrap();
        client.refresh_view().await.unwrap();
        let running = client.clone();
        tokio::spawn(async move { running.run().await });
        let id = save(&client, vec![7; 100_000]).await;
        let stripe = client.find(id).await.unwrap().stripes[0].stripe;
        cluster.await_stripe(0..4, stripe).await;
        (cluster, stripe)
    }

    async fn add(&mut self, coordinators: Vec<String>) {
        let (name, stop) = (format!("node-{}", self.nodes.len()), CancellationToken::new());
        let (config, listener) = place_node(self.dir.path(), name, coordinators).await;
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        self.nodes.push((node.store().clone(), stop));
    }

    /// Gives the first node's shard to a fifth.
    async fn replace(&mut self, coordinators: Vec<String>) {
        self.add(coordinators).await;
        self.client.command(Retire { names: vec!["node-0".into()], undo: false }).await.unwrap();
        self.client.call(&ADVANCE).await.unwrap();
    }

    /// Waits until these nodes have their slivers under the stripe's number, and checks their root.
    async fn await_stripe(&self, nodes: std::ops::Range<usize>, stripe: Stripe) {
        for (store, _) in &self.nodes[nodes] {
            let is_whole =
                |&it: &_| code().axes().iter().all(|&on| store.holds(it, on, stripe.id.number));
            await_status(&self.client, |_| store.slices().iter().any(is_whole)).await;
            assert_eq!(store.describe(store.slices()[0], stripe.id.number), Some(stripe));
        }
    }

    async fn with_no_lookups(&self) -> Vec<String> {
        let proxy = Router::new(Arc::new(network().peer(&self.coordinator[0])));
        let proxy = proxy.call(pass_on::<Join>).call(pass_on::<Heartbeat>);
        serve(proxy.call(pass_on::<CopyEdits>).call(pass_on::<GetRoster>).build()).await
    }
}

async fn plant_another_root(store: &Store, right: Stripe) {
    let (slice, code) = (store.slices()[0], code());
    let sealed = Sealed::new(vec![8; 1000], None);
    let (stripe, shard) = (sealed.named(right.id), slice.shard);
    let lists =
        Vec::from_iter(code.axes().iter().map(|&axis| vec![(axis, stripe.sliver_on(code, shard))]));
    let pool = WorkerPool::hurrying(0);
    let bodies = stripe.layout(code).encode(&stripe.root.0, sealed.payload(), &lists, pool);
    let stray = |(axis, body): (_, Vec<u8>)| Sliver { stripe, shard, axis, bytes: body.into() };
    let strays = Vec::from_iter(code.axes().iter().copied().zip(bodies).map(stray));
    // The node may heal the gap before the stray fills it.
    loop {
        store.remove(slice, [right.id.number].into()).await.unwrap();
        match store.put(strays.clone(), Purpose::Upload).await {
            Err(store::Error::OtherRoot(_)) => {}
            Err(why) => panic!("{why}"),
            Ok(_) => break,
        }
    }
    assert_eq!(store.describe(slice, right.id.number), Some(stripe));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_successor_that_copies_needs_no_lookup_in_the_ledger() {
    let (mut cluster, stripe) = Cluster::start().await;
    cluster.replace(cluster.with_no_lookups().await).await;
    cluster.await_stripe(4..5, stripe).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_successor_that_rebuilds_needs_no_lookup_in_the_ledger() {
    let (mut cluster, stripe) = Cluster::start().await;
    cluster.nodes[0].1.cancel();
    cluster.replace(cluster.with_no_lookups().await).await;
    cluster.await_stripe(4..5, stripe).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_successor_takes_no_wrong_root_from_its_source_or_from_any_other_node() {
    let with_a_stray_on = async |node: usize| {
        let (mut cluster, stripe) = Cluster::start().await;
        plant_another_root(&cluster.nodes[node].0, stripe).await;
        cluster.replace(cluster.coordinator.clone()).await;
        cluster.await_stripe(4..5, stripe).await;
    };
    futures::future::join_all((0..4).map(with_a_stray_on)).await;
}

/// Only a heartbeat's answer tells a node that the ledger was rebuilt while it was away.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_describes_nothing_until_it_knows_whether_its_roots_need_a_check() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network(), &stop).await;
    let proxy = Router::new(Arc::new(network().peer(&direct[0]))).call(pass_on::<Join>);
    let only_joins = serve(proxy.build()).await;
    let (config, listener) = place_node(dir.path(), "node-0".into(), only_joins).await;
    let peer = network().peer(&listener.local_addr().unwrap().to_string());
    let node = Node::open(config, &SECRET.into(), network()).unwrap();
    tokio::spawn(node.clone().run(listener, stop));
    node.wait_until_joined().await;

    let slice = Slice { volume: Volume(0), shard: Shard(0) };
    let call = DescribeHeld { node: NodeId(0), slice, stripes: StripeSet::new() };
    let refusal = RpcError::unavailable("the node has yet to check its roots");
    assert_eq!(peer.call(&call).await.map_err(RpcError::from), Err(refusal));
}
