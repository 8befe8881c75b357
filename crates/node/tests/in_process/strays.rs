//! A disk from before a rebuild comes back with another upload's slivers under a stripe's number.

use std::{path::Path, process::Command, time::Duration};

use client::Client;
use erasure::WorkerPool;
use futures::future::join_all;
use node::Node;
use protocol::{CommitNumber, Purpose, Sealed, Stripe};
use store::{Sliver, Store};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use wire::Network;

use crate::rig::{
    ADVANCE, SECRET, await_status, code, place_node, save, settings, start_coordinator,
};

const DEAD_AFTER: Duration = Duration::from_secs(3600);

fn network() -> Network {
    Network::new(&SECRET.into())
}

/// Runs four nodes, with a coordinator or without, and then stops everything.
fn with_nodes<T>(
    dir: &Path,
    has_a_ledger: bool,
    then: impl AsyncFnOnce(Vec<Store>, Vec<String>) -> T,
) -> T {
    Runtime::new().unwrap().block_on(async {
        let stop = CancellationToken::new();
        let coordinators = match has_a_ledger {
            true => start_coordinator(dir, DEAD_AFTER, &network(), &stop).await,
            false => vec!["127.0.0.1:1".into()],
        };
        let start = async |nth| {
            let (config, listener) =
                place_node(dir, format!("node-{nth}"), coordinators.clone()).await;
            let address = config.address.clone();
            let node = loop {
                let config = node::Config {
                    name: config.name.clone(),
                    data_dir: config.data_dir.clone(),
                    address: address.clone(),
                    domain: config.domain.clone(),
                    coordinators: coordinators.clone(),
                    ..config
                };
                // The last run's threads may still have the directory locked.
                match Node::open(config, &SECRET.into(), network()) {
                    Ok(node) => break node,
                    Err(why) => assert!(format!("{why:#}").contains("in use"), "{why:#}"),
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            };
            tokio::spawn(node.clone().run(listener, stop.clone()));
            if has_a_ledger {
                node.wait_until_joined().await;
            }
            (node.store().clone(), address)
        };
        let (stores, addresses) = join_all((0..4).map(start)).await.into_iter().unzip();
        then(stores, if has_a_ledger { coordinators.clone() } else { addresses }).await
    })
}

async fn plant_a_stray(store: &Store, right: Stripe) {
    let (slice, code) = (store.slices()[0], code());
    let sealed = Sealed::new(vec![8; 1000], None);
    let (stripe, shard) = (sealed.named(right.id), slice.shard);
    let lists =
        Vec::from_iter(code.axes().iter().map(|&axis| vec![(axis, stripe.sliver_on(code, shard))]));
    let pool = WorkerPool::hurrying(0);
    let bodies = stripe.layout(code).encode(&stripe.root.0, sealed.payload(), &lists, pool);
    let stray = |(axis, body): (_, Vec<u8>)| Sliver { stripe, shard, axis, bytes: body.into() };
    let strays = code.axes().iter().copied().zip(bodies).map(stray).collect();
    store.remove(slice, [right.id.number].into()).await.unwrap();
    store.put(strays, Purpose::Upload).await.unwrap();
}

#[test]
fn a_node_with_another_root_under_a_stripes_number_is_not_ready_until_it_has_healed() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, disk, old) = (dir.path(), dir.path().join("node-0"), dir.path().join("old"));
    let right = with_nodes(dir, true, async |stores, coordinators| {
        let client = Client::new(network(), &coordinators, 1 << 28);
        client.call(&ADVANCE).await.unwrap();
        client.refresh_view().await.unwrap();
        let running = client.clone();
        tokio::spawn(async move { running.run().await });
        let id = save(&client, vec![7; 1000]).await;
        client.call(&ADVANCE).await.unwrap();
        await_status(&client, |status| !status.changing).await;
        let right = client.find(id).await.unwrap().stripes[0].stripe;
        plant_a_stray(&stores[0], right).await;
        right
    });
    with_nodes(dir, false, async |stores, nodes| {
        assert!(Command::new("cp").arg("-a").args([&disk, &old]).status().unwrap().success());
        let (ledger, settings) =
            (format!("sqlite://{}/ledger", dir.display()), settings(DEAD_AFTER));
        let config = recovery::Config { ledger, nodes, settings, consent: Default::default() };
        recovery::recover(config, &SECRET.into(), |_| {}).await.unwrap();
        assert!(stores.iter().all(|it| it.roots_checked() > CommitNumber(0)), "they needn't check");
    });
    std::fs::rename(&disk, dir.join("new")).unwrap();
    std::fs::rename(&old, &disk).unwrap();

    with_nodes(dir, true, async |stores, coordinators| {
        await_status(&Client::new(network(), &coordinators, 1 << 28), |it| !it.changing).await;
        assert_eq!(stores[0].describe(stores[0].slices()[0], right.id.number), Some(right));
    });
}
