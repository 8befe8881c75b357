//! A successor that sends its heartbeats and passes its probes, but whose repairs get nowhere.

use std::{sync::Arc, time::Duration};

use client::Client;
use node::Node;
use protocol::{
    Call, RpcError,
    edits::CopyEdits,
    fleet::Fault,
    to_coordinator::{GetStatus, Heartbeat, Join, PlanEpoch, Retire},
};
use tokio::{net::TcpListener, time::sleep};
use tokio_util::sync::CancellationToken;
use wire::{Network, Peer, Router};

use crate::rig::{ADVANCE, SECRET, await_status, place_node, start_coordinator};

fn network() -> Network {
    Network::new(&SECRET.into())
}

pub async fn pass_on<C: Call>(coordinator: Arc<Peer>, call: C) -> Result<C::Reply, RpcError> {
    Ok(coordinator.call(&call).await?)
}

/// Gives an address at which a node can join and beat, but can't learn who has what it lacks.
async fn heartbeats_only(coordinator: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = Router::new(Arc::new(network().peer(coordinator)));
    let router =
        router.call(pass_on::<Join>).call(pass_on::<Heartbeat>).call(pass_on::<CopyEdits>).build();
    tokio::spawn(async { network().serve(listener, router).await });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_successor_whose_repairs_get_nowhere_for_two_minutes_is_replaced() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3), &network(), &stop).await;
    let add = async |name: &str, coordinators| {
        let (config, listener) = place_node(dir.path(), name.into(), coordinators).await;
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
    };
    for name in ["leaver", "b", "c", "d"] {
        add(name, direct.clone()).await;
    }
    let client = &Client::new(network(), &direct, 1 << 28);
    let gateway = client.clone();
    tokio::spawn(async move { gateway.run().await });
    client.call(&ADVANCE).await.unwrap();
    client.refresh_view().await.unwrap();
    let mut upload = client.upload().await.unwrap();
    upload.write(vec![7; 100_000].into()).await.unwrap();
    upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();

    add("successor", vec![heartbeats_only(&direct[0]).await]).await;
    client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    client.call(&ADVANCE).await.unwrap();
    add("spare", direct.clone()).await;
    sleep(Duration::from_secs(100)).await;
    assert_eq!(client.call(&GetStatus).await.unwrap().nodes[4].fault, None);

    let status = await_status(client, |status| status.nodes[4].fault_seconds >= Some(3)).await;
    assert_eq!(status.nodes[4].fault, Some(Fault::Stalled));
    client.call(&ADVANCE).await.unwrap();
    await_status(client, |status| status.nodes[4].shards == 0 && status.margin_shards == 1).await;

    // It now has nothing to repair, and that must not pass for a cure.
    sleep(Duration::from_secs(6)).await;
    assert!(client.call(&PlanEpoch).await.unwrap().joining.is_empty());
}
