//! Nodes that can call out, but can't be called.

use std::{sync::Arc, time::Duration};

use client::Client;
use node::Node;
use protocol::{
    fleet::Fault,
    report::NodeState,
    to_coordinator::{PlanEpoch, Retire},
};
use tempfile::TempDir;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};
use tokio_util::sync::CancellationToken;
use wire::Network;

use crate::rig::{ADVANCE, SECRET, await_retirement, await_status, place_node, start_coordinator};

struct Cluster {
    dir: TempDir,
    coordinators: Vec<String>,
    client: Arc<Client>,
}

impl Cluster {
    /// With four nodes in its committee, of which the first is called `leaver`.
    async fn start() -> Cluster {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let coordinators =
            start_coordinator(dir.path(), Duration::from_secs(3), &network(), &stop).await;
        let client = Client::new(network(), &coordinators, 1 << 28);
        let cluster = Cluster { dir, coordinators, client };
        for name in ["leaver", "b", "c", "d"] {
            cluster.add(name, true).await;
        }
        cluster.client.call(&ADVANCE).await.unwrap();
        await_status(&cluster.client, |status| !status.changing).await;
        cluster
    }

    /// Starts a node behind a firewall, and gives the switch that lets calls in.
    async fn add(&self, name: &str, open: bool) -> watch::Sender<bool> {
        self.add_sparing(0, name, open).await
    }

    /// The same, but so many connections, the first, get through whatever the switch says.
    async fn add_sparing(&self, spared: usize, name: &str, open: bool) -> watch::Sender<bool> {
        let (mut config, listener) =
            place_node(self.dir.path(), name.into(), self.coordinators.clone()).await;
        let (outside, open) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::Sender::new(open));
        let inside =
            std::mem::replace(&mut config.address, outside.local_addr().unwrap().to_string());
        tokio::spawn(firewall(outside, inside, spared, open.clone()));
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, CancellationToken::new()));
        node.wait_until_joined().await;
        open
    }
}

fn network() -> Network {
    Network::new(&SECRET.into())
}

async fn firewall(outside: TcpListener, inside: String, spared: usize, open: watch::Sender<bool>) {
    for nth in 0.. {
        let Ok((mut caller, _)) = outside.accept().await else { return };
        let (mut node, mut open) = (TcpStream::connect(&inside).await.unwrap(), open.subscribe());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = open.wait_for(|open| !open), if nth >= spared => {}
                _ = copy_bidirectional(&mut caller, &mut node) => {}
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_that_cannot_be_called_is_given_nothing_until_it_can() {
    let cluster = Cluster::start().await;
    let (client, open) = (&cluster.client, cluster.add("newcomer", false).await);
    assert!(client.call(&PlanEpoch).await.unwrap().joining.is_empty());
    let status = await_status(client, |status| status.nodes[4].fault_seconds >= Some(4)).await;
    assert_eq!(status.nodes[4].fault, Some(Fault::Unreachable));
    assert!(status.warnings[0].starts_with("No coordinator can call newcomer"), "{status:?}");

    open.send_replace(true);
    await_status(client, |status| status.nodes[4].fault.is_none()).await;
    assert_eq!(client.call(&PlanEpoch).await.unwrap().joining, ["newcomer"]);
}

/// There is nothing to move, so it is ready long before any verdict on it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_predecessor_of_a_node_that_has_just_become_uncallable_is_not_released() {
    let cluster = Cluster::start().await;
    let (client, open) = (&cluster.client, cluster.add("successor", true).await);
    client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    open.send_replace(false);
    client.call(&ADVANCE).await.unwrap();

    let status = await_status(client, |status| !status.changing).await;
    assert_eq!(status.changes[1].gave_up_on, ["successor"]);
    assert_eq!((status.margin_shards, status.nodes[0].state), (0, NodeState::Retiring));

    open.send_replace(true);
    await_retirement(client, 1).await;
}

/// The first connection is the coordinator's, which probes the node as it joins.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_that_no_gateway_can_call_is_given_nothing_until_one_can() {
    let cluster = Cluster::start().await;
    let (client, open) = (&cluster.client, cluster.add_sparing(1, "newcomer", false).await);
    assert_eq!(client.call(&PlanEpoch).await.unwrap().joining, ["newcomer"]);
    let gateway = client.clone();
    tokio::spawn(async move { gateway.run().await });
    await_status(client, |status| status.nodes[4].fault == Some(Fault::CutOffFromGateways)).await;
    assert!(client.call(&PlanEpoch).await.unwrap().joining.is_empty());

    open.send_replace(true);
    await_status(client, |status| status.nodes[4].fault.is_none()).await;
    assert_eq!(client.call(&PlanEpoch).await.unwrap().joining, ["newcomer"]);
}

/// Only the coordinator's connection gets through, and no gateway is running to complain.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_that_no_other_node_can_call_is_given_nothing_until_they_can() {
    let cluster = Cluster::start().await;
    let (client, open) = (&cluster.client, cluster.add_sparing(1, "newcomer", false).await);
    let status = await_status(client, |status| status.nodes[4].fault.is_some()).await;
    assert_eq!(status.nodes[4].fault, Some(Fault::CutOffFromPeers));
    assert!(client.call(&PlanEpoch).await.unwrap().joining.is_empty());

    open.send_replace(true);
    await_status(client, |status| status.nodes[4].fault.is_none()).await;
    assert_eq!(client.call(&PlanEpoch).await.unwrap().joining, ["newcomer"]);
}
