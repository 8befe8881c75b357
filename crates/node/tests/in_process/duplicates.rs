//! A blob that comes back while a gateway is examining it. The gateway reaches the ledger through a
//! proxy, which deals that race every time.

use std::{sync::Arc, time::Duration};

use client::Client;
use node::Node;
use protocol::{
    Call, ContentId, RpcError,
    catalog::{Duplicate, GetReferences},
    to_coordinator::{Lookup, Watch},
};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use wire::{Network, Router};

use crate::rig::{ADVANCE, SECRET, place_node, start_coordinator};

const BYTES: &[u8] = b"a master";

async fn forward<C: Call>(to: Arc<Client>, call: C) -> Result<C::Reply, RpcError> {
    to.call(&call).await.map_err(RpcError::unavailable)
}

async fn save(client: &Arc<Client>) {
    let mut upload = client.upload().await.unwrap();
    upload.write(BYTES.into()).await.unwrap();
    upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_is_not_refused_because_its_duplicate_went_and_came_back() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (secrets, dead_after) = (SECRET.into(), Duration::from_secs(3600));
    let network = Network::new(&secrets);
    let coordinators = start_coordinator(dir.path(), dead_after, &network, &stop).await;
    for nth in 0..4 {
        let name = format!("node-{nth}");
        let (config, listener) = place_node(dir.path(), name, coordinators.clone()).await;
        let node = Node::open(config, &secrets, Network::new(&secrets)).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
    }
    let other = Client::new(network.clone(), &coordinators, 1 << 28);
    other.call(&ADVANCE).await.unwrap();
    other.refresh_view().await.unwrap();

    let router = Router::new(other.clone())
        .call(forward::<Watch>)
        .call(forward::<GetReferences>)
        .call(async |other, lookup: Lookup| {
            let absent = forward(other.clone(), lookup).await;
            save(&other).await;
            absent
        });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = [listener.local_addr().unwrap().to_string()];
    let gateway = Client::new(network.clone(), &proxy, 1 << 28);
    tokio::select! {
        verdict = gateway.examine(ContentId(blake3::hash(BYTES).into())) => {
            assert!(matches!(verdict, Ok(Duplicate::Readable)), "{verdict:?}")
        }
        () = other.run() => unreachable!(),
        () = network.serve(listener, router.build()) => unreachable!(),
    }
}
