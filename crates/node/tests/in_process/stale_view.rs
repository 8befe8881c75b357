//! Where a gateway replicates the high-water mark when its view is out of date. A separate process
//! can't be kept from refreshing its view, so this cluster runs in one process, and its gateway
//! learns of a change only when it asks.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use client::Client;
use node::Node;
use protocol::{
    ContentId,
    catalog::{CommitBlob, Reference},
    to_coordinator::Retire,
};
use tempfile::TempDir;
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::Network;

use crate::rig::{ADVANCE, SECRET, await_retirement, place_node, start_coordinator};

/// A backup from just before the hold would wait for the new committee, not for those who left.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gateway_that_has_missed_a_switch_does_not_make_do_with_the_old_mark_replicas() {
    let cluster = Cluster::about_to_be_replaced().await;
    cluster.gateway.call(&ADVANCE).await.unwrap();
    await_retirement(&cluster.gateway, cluster.leavers.len()).await;

    let frozen = freeze(&cluster.successors).await;
    let rpc_error = cluster.hold_again().await.expect_err("only retired nodes answer");
    assert!(rpc_error.to_string().contains("can store the high-water mark"), "{rpc_error}");

    drop(frozen);
    cluster.gateway.refresh_view().await.unwrap();
    cluster.hold_again().await.unwrap();
}

/// A change that has little to move can finish in the very transaction that drops the outgoing mark
/// replicas.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn retired_nodes_can_be_unplugged_before_a_gateway_has_heard_that_they_are() {
    let cluster = Cluster::about_to_be_replaced().await;
    let unaware = freeze(&cluster.leavers).await;
    cluster.gateway.call(&ADVANCE).await.unwrap();
    assert_eq!(cluster.gateway.refresh_view().await.unwrap().fleet.mark_replicas().len(), 2);
    drop(unaware);
    await_retirement(&cluster.gateway, cluster.leavers.len()).await;

    let _unplugged = freeze(&cluster.leavers).await;
    cluster.hold_again().await.unwrap();
}

struct Cluster {
    gateway: Arc<Client>,
    blob: ContentId,
    /// Each node has a runtime of one thread to itself.
    leavers: Vec<Handle>,
    successors: Vec<Handle>,
    _running: DropGuard,
    _dir: TempDir,
}

impl Cluster {
    /// It has a blob, and the next change will replace every node. Nobody ever counts as dead.
    async fn about_to_be_replaced() -> Cluster {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let (network, dead_after) = (Network::new(&SECRET.into()), Duration::from_secs(3600));
        let coordinators = start_coordinator(dir.path(), dead_after, &network, &stop).await;
        let names = |role| Vec::from_iter((0..4).map(|nth| format!("{role}-{nth}")));
        let start = async |role| {
            let start = |name| start_node(name, &dir, &coordinators, stop.clone());
            futures::future::join_all(names(role).into_iter().map(start)).await
        };
        let [uploader, gateway] =
            [(); 2].map(|()| Client::new(network.clone(), &coordinators, 1 << 28));

        let leavers = start("leaver").await;
        gateway.call(&ADVANCE).await.unwrap();
        let save = async {
            uploader.refresh_view().await.unwrap();
            let mut upload = uploader.upload().await.unwrap();
            upload.write(vec![7; 1000].into()).await.unwrap();
            let staged = upload.stage(None).await.unwrap();
            let id = staged.id;
            staged.hold("editor".into()).await.unwrap();
            id
        };
        let blob = tokio::select! {
            id = save => id,
            () = uploader.run() => unreachable!(),
        };
        let successors = start("successor").await;
        gateway.command(Retire { names: names("leaver"), undo: false }).await.unwrap();
        gateway.refresh_view().await.unwrap();
        Cluster { gateway, blob, leavers, successors, _running: stop.drop_guard(), _dir: dir }
    }

    async fn hold_again(&self) -> client::Result<()> {
        let commit_blob = CommitBlob {
            id: self.blob,
            source: None,
            reference: Reference::Hold("another".into()),
        };
        self.gateway.commit_blob(commit_blob).await.map(drop)
    }
}

async fn start_node(
    name: String,
    dir: &TempDir,
    coordinators: &[String],
    stop: CancellationToken,
) -> Handle {
    let (dir, coordinators) = (dir.path().to_owned(), coordinators.to_vec());
    let (secrets, (joined, has_joined)) = (SECRET.into(), oneshot::channel());
    let run = async move {
        let (config, listener) = place_node(&dir, name, coordinators).await;
        let node = Node::open(config, &secrets, Network::new(&secrets)).unwrap();
        let running = tokio::spawn(node.clone().run(listener, stop));
        node.wait_until_joined().await;
        joined.send(Handle::current()).unwrap();
        running.await
    };
    thread::spawn(|| Builder::new_current_thread().enable_all().build().unwrap().block_on(run));
    has_joined.await.unwrap()
}

/// They neither beat nor answer a gateway until what this returns is dropped.
async fn freeze(nodes: &[Handle]) -> Vec<mpsc::Sender<()>> {
    let mut frozen = vec![];
    for node in nodes {
        let ((stopped, has_stopped), (thaw, thawed)) = (oneshot::channel(), mpsc::channel());
        node.spawn(async move {
            stopped.send(()).unwrap();
            thawed.recv().ok();
        });
        has_stopped.await.unwrap();
        frozen.push(thaw);
    }
    frozen
}
