//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use std::{sync::Arc, time::Duration};

use client::Client;
use futures::future::join_all;
use node::Node;
use protocol::to_coordinator::PlanEpoch;
use store::Store;
use tempfile::TempDir;
use testkit::known_bug::expect_failure;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wire::Network;

use crate::rig::{ADVANCE, SECRET, await_status, place_node, save, start_coordinator, start_node};

/// Four nodes with a blob. Gives their coordinator, and a gateway.
async fn filled(dir: &TempDir, stop: &CancellationToken) -> (Vec<String>, Arc<Client>) {
    let network = Network::new(&SECRET.into());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, stop).await;
    let start = |nth| start_node(format!("node-{nth}"), dir, &direct, stop.clone());
    start(0).await;
    join_all((1..4).map(start)).await;
    let client = Client::new(network, &direct, 1 << 28);
    client.call(&ADVANCE).await.unwrap();
    client.refresh_view().await.unwrap();
    let running = client.clone();
    tokio::spawn(async move { running.run().await });
    save(&client, vec![7; 100_000]).await;
    (direct, client)
}

/// Four nodes with no blob. Gives their stores, and a gateway.
pub async fn with_stores(dir: &TempDir, stop: &CancellationToken) -> (Vec<Store>, Arc<Client>) {
    let network = Network::new(&SECRET.into());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, stop).await;
    let mut stores = vec![];
    for nth in 0..4 {
        let (config, listener) =
            place_node(dir.path(), format!("node-{nth}"), direct.clone()).await;
        let node = Node::open(config, &SECRET.into(), network.clone()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        stores.push(node.store().clone());
    }
    let client = Client::new(network, &direct, 1 << 28);
    change(&client).await;
    client.refresh_view().await.unwrap();
    let running = client.clone();
    tokio::spawn(async move { running.run().await });
    (stores, client)
}

pub async fn change(client: &Client) {
    client.call(&ADVANCE).await.unwrap();
    await_status(client, |status| !status.changing).await;
}

/// A disk that hasn't been timed counts as fast, however slow it is.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_disks_have_been_timed_before_a_change_with_data_is_planned() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (_, client) = filled(&dir, &stop).await;
    await_status(&client, |status| status.nodes.iter().all(|it| it.stored_bytes > 0)).await;
    sleep(Duration::from_secs(3)).await;

    let plan = client.call(&PlanEpoch).await.unwrap();
    expect_failure("storm-2", "no disk", || {
        assert!(plan.disk_rate.is_some(), "the bound goes by no disk's speed");
    });
}

/// Rebuilding a small blob on the grid took several milliseconds, in a call to each survivor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_bound_has_a_millisecond_for_each_stripe() {
    const BLOBS: u32 = 100;
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (_, client) = filled(&dir, &stop).await;
    let bound = async || client.call(&PlanEpoch).await.unwrap().bound_seconds;
    let before = bound().await;
    for nth in 0..BLOBS {
        save(&client, nth.to_le_bytes().repeat(100)).await;
    }

    let each = (bound().await - before) / f64::from(BLOBS);
    expect_failure("change-5b", "for each stripe", || {
        assert!(each >= 0.001, "the bound has {each} s for each stripe");
    });
}
