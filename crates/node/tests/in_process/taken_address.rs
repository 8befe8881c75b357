//! New nodes at the addresses of old ones, which are switched off with their disks intact.

use std::time::Duration;

use client::Client;
use node::Node;
use protocol::{
    CommitNumber, NodeId, RpcError, StripeId, StripeNumber, StripeSet, Volume,
    report::NodeState,
    to_coordinator::{GetStatus, Retire},
    to_node::{Audit, Check, InventoryQuery, IsGarbage, Scrub},
};
use tokio::{net::TcpListener, time::sleep};
use tokio_util::sync::CancellationToken;
use wire::{Error, Network};

use crate::rig::{ADVANCE, SECRET, await_status, place_node, start_coordinator};

fn network() -> Network {
    Network::new(&SECRET.into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_anothers_address_does_not_answer_for_it() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let coordinators =
        start_coordinator(dir.path(), Duration::from_secs(600), &network(), &stop).await;
    let place = async |name: &str| place_node(dir.path(), name.into(), coordinators.clone()).await;
    let start = async |(config, listener): (node::Config, TcpListener),
                       stop: &CancellationToken| {
        let address = config.address.clone();
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        let running = tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        (address, running)
    };
    let (switch_off, leavers, mut old) = (stop.child_token(), ["a", "b", "c"], vec![]);
    for name in leavers {
        old.push(start(place(name).await, &switch_off).await);
    }
    start(place("d").await, &stop).await;
    let client = &Client::new(network(), &coordinators, 1 << 28);
    let gateway = client.clone();
    tokio::spawn(async move { gateway.run().await });
    client.call(&ADVANCE).await.unwrap();
    client.refresh_view().await.unwrap();
    let mut upload = client.upload().await.unwrap();
    upload.write(vec![7; 100_000].into()).await.unwrap();
    upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();

    switch_off.cancel();
    let first = network().peer(&old[0].0);
    for (name, (address, running)) in leavers.into_iter().zip(old) {
        running.await.unwrap().unwrap();
        let (config, _) = place(&format!("new-{name}")).await;
        let listener = TcpListener::bind(&address).await.unwrap();
        start((node::Config { address, ..config }, listener), &stop).await;
    }
    client.command(Retire { names: leavers.map(String::from).into(), undo: false }).await.unwrap();
    client.call(&ADVANCE).await.unwrap();
    await_status(client, |status| status.nodes[4..].iter().all(|it| it.unready_slices > 0)).await;
    sleep(Duration::from_secs(8)).await;
    let status = client.call(&GetStatus).await.unwrap();
    assert!(status.nodes[..3].iter().all(|it| it.state == NodeState::Retiring), "{status:?}");
    assert_eq!(status.lost_blobs, []);

    let (node, stripe) = (NodeId(0), StripeId { volume: Volume(0), number: StripeNumber(0) });
    let audit = Audit(InventoryQuery { node, volume: Volume(0), stripes: StripeSet::new() });
    for refusal in [
        first.call(&audit).await.err(),
        first.call(&IsGarbage { stripe, node }).await.err(),
        first.call(&Check { node, stripes: vec![], read: false, since: None }).await.err(),
        first.call(&Scrub { node, since: CommitNumber(0) }).await.err(),
    ] {
        assert!(matches!(refusal, Some(Error::Refused(RpcError::Invalid(_)))), "{refusal:?}");
    }
}
