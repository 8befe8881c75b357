//! What a gateway does when its view is out of date. A separate process can't be kept from
//! refreshing its view, so this cluster runs in one process, and its gateway learns of a change
//! only when it asks.

use std::{sync::Arc, time::Duration};

use client::Client;
use futures::TryStreamExt;
use protocol::{
    Blob, ContentId, Epoch,
    catalog::{CommitBlob, Reference},
    to_coordinator::Retire,
};
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::Network;

use crate::rig::{ADVANCE, SECRET, await_retirement, freeze, save, start_coordinator, start_node};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gateway_that_has_missed_a_whole_change_reads_a_blob_from_before_it() {
    let cluster = Cluster::about_to_be_replaced().await;
    cluster.gateway.call(&ADVANCE).await.unwrap();
    await_retirement(&cluster.gateway, cluster.leavers.len()).await;

    let blob = cluster.find(cluster.blob).await;
    let _unplugged = freeze(&cluster.leavers).await;
    assert_eq!(cluster.read(blob).await.unwrap(), [7; 1000]);
}

/// The view catches up while the first try waits for silent nodes, which uses up all the time.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_read_that_began_with_a_view_from_before_its_stripe_is_tried_again() {
    let cluster = Cluster::about_to_be_replaced().await;
    cluster.gateway.call(&ADVANCE).await.unwrap();
    await_retirement(&cluster.gateway, cluster.leavers.len()).await;
    cluster.uploader.refresh_view().await.unwrap();
    let blob = tokio::select! {
        id = save(&cluster.uploader, vec![8; 1000]) => id,
        () = cluster.uploader.run() => unreachable!(),
    };
    let blob = cluster.find(blob).await;

    let _unplugged = freeze(&cluster.leavers).await;
    let hear_of_it = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.gateway.refresh_view().await.unwrap();
    };
    assert_eq!(tokio::join!(cluster.read(blob), hear_of_it).0.unwrap(), [8; 1000]);
}

struct Cluster {
    gateway: Arc<Client>,
    uploader: Arc<Client>,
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
        uploader.refresh_view().await.unwrap();
        let blob = tokio::select! {
            id = save(&uploader, vec![7; 1000]) => id,
            () = uploader.run() => unreachable!(),
        };
        let successors = start("successor").await;
        gateway.command(Retire { names: names("leaver"), undo: false }).await.unwrap();
        gateway.refresh_view().await.unwrap();
        let _running = stop.drop_guard();
        Cluster { gateway, uploader, blob, leavers, successors, _running, _dir: dir }
    }

    /// Not through the gateway, since a lookup may bring its view up to date.
    async fn find(&self, id: ContentId) -> Arc<Blob> {
        self.uploader.find(id).await.unwrap()
    }

    async fn read(&self, blob: Arc<Blob>) -> client::Result<Vec<u8>> {
        assert_eq!(self.gateway.view()?.fleet.epoch, Epoch(1), "it was to have missed the change");
        let frames: Vec<_> =
            self.gateway.download(blob.clone(), 0..blob.size).try_collect().await?;
        Ok(frames.concat())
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
