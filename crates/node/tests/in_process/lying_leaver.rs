//! Whether reads get round what one lying leaver has handed over, though nothing else has failed.

use std::{sync::Arc, time::Duration};

use client::Client;
use erasure::WorkerPool;
use futures::{TryStreamExt, future::join_all};
use node::Node;
use protocol::{
    Axis, Code, ContentId, NodeId, Purpose, Shard,
    to_coordinator::{GetRoster, Retire},
};
use store::{Sliver, Store};
use tokio_util::sync::CancellationToken;
use wire::Network;

use crate::rig::{SECRET, await_retirement, change, place_node, save, start_coordinator_of};

/// Each has f shards.
const NODES: usize = 10;

fn code() -> Code {
    Code::grid(100, 10, 5).unwrap()
}

/// Puts forgeries, which pass their checksums, in the place of the first node's slivers.
async fn forge(client: &Arc<Client>, store: &Store, id: ContentId) {
    let (stripe, axis) = (client.find(id).await.unwrap().stripes[0].stripe, Axis::Primary);
    let roster = client.call(&GetRoster(stripe.id.volume)).await.unwrap();
    let shards = (0..).map(Shard).zip(&roster.assignments).filter(|it| it.1.holder == NodeId(0));
    let payload = Vec::from_iter((0..stripe.tree_range().end).map(|it| (it % 251) as u8));
    for (shard, _) in shards {
        let list = [vec![(axis, stripe.sliver_on(code(), shard))]];
        let made = stripe.layout(code()).encode(&stripe.root.0, &payload, &list, WorkerPool::ALONE);
        store.remove(stripe.id.slice(shard), [stripe.id.number].into()).await.unwrap();
        let forgery = Sliver { stripe, shard, axis, bytes: made.concat().into() };
        store.put(vec![forgery], Purpose::Upload).await.unwrap();
    }
}

/// A read that fails has holders check their slivers, so a later one may work.
async fn can_be_read(client: &Arc<Client>, id: ContentId) -> bool {
    let blob = client.find(id).await.unwrap();
    for _ in 0..2 {
        if client.download(blob.clone(), 0..blob.size).try_collect::<Vec<_>>().await.is_ok() {
            return true;
        }
    }
    false
}

/// Counts the blobs that can't be read once two successors have copied the leaver's forgeries.
async fn unreadable() -> usize {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _stop = stop.drop_guard_ref();
    let (network, never) = (Network::new(&SECRET.into()), Duration::from_secs(3600));
    let coordinators = start_coordinator_of(code(), dir.path(), never, &network, &stop).await;
    let start = async |number: usize| {
        let name = format!("node-{number}");
        let (config, listener) = place_node(dir.path(), name, coordinators.clone()).await;
        let node = Node::open(config, &SECRET.into(), network.clone()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        node.store().clone()
    };
    let leaver = start(0).await;
    join_all((1..NODES).map(start)).await;
    let client = Client::new(network.clone(), &coordinators, 1 << 28);
    change(&client).await;
    client.refresh_view().await.unwrap();
    let gateway = client.clone();
    tokio::spawn(async move { gateway.run().await });

    let blobs = join_all((0..8).map(|nth| save(&client, vec![nth; 2_000_000]))).await;
    // So that it has every sliver.
    change(&client).await;
    for &id in &blobs {
        forge(&client, &leaver, id).await;
    }
    join_all((NODES..NODES + 2).map(start)).await;
    client.command(Retire { names: vec!["node-0".into()], undo: false }).await.unwrap();
    change(&client).await;
    await_retirement(&client, 1).await;
    client.refresh_view().await.unwrap();
    let reads = join_all(blobs.iter().map(|&id| can_be_read(&client, id))).await;
    reads.into_iter().filter(|&is_read| !is_read).count()
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn one_lying_leaver_with_f_shards_makes_no_blob_unreadable() {
        let blobs = super::unreadable().await;
        expect_failure("F1c", "can't be read", || assert_eq!(blobs, 0, "blobs can't be read"));
    }
}
