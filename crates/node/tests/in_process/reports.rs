//! What `status` says is lost, and what a gateway says and serves while others are away.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use client::{Client, Service};
use protocol::{
    Call, Cause, MultipartId, RpcError,
    catalog::{BeginMultipart, CommitBlob, GetStamp, Idempotent, Multipart, Reference},
    edits::{FindEdit, GetUnsaved},
    to_coordinator::{Attest, CheckMarks, Lookup, Retire, Watch},
};
use rustix::io::Errno;
use store::{DiskKind, Limits, memory::MemoryDisk};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::{Network, Router};

use crate::rig::{
    InMemory, SECRET, await_retirement, await_status, change, losable_code, save, serve, settings,
};

async fn form(dead_after_seconds: u64) -> InMemory {
    let settings = settings(Duration::from_secs(dead_after_seconds));
    InMemory::form(settings, Limits::of(DiskKind::Flash)).await
}

async fn eventually(what: &str, is_so: impl AsyncFn() -> bool) {
    let wait = async {
        while !is_so().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect(what);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_a_blob_whose_nodes_are_dead() {
    let mut fleet = form(2).await;
    let id = save(&fleet.client, vec![7; 100_000]).await;
    let disks = Vec::from_iter((0..3).map(|nth| fleet.stop(nth)));
    let status = await_status(&fleet.client, |status| status.lost_blobs == [id]).await;
    assert!(status.warnings.iter().any(|it| it.contains(&id.to_string())), "{status:?}");
    for (nth, disk) in disks.into_iter().enumerate() {
        fleet.start(nth, disk).await;
    }
    await_status(&fleet.client, |status| status.lost_blobs.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_uploads_hide_no_lost_blob() {
    let settings = settings(Duration::from_secs(3600));
    let mut fleet =
        InMemory::form_with(losable_code(), settings, Limits::of(DiskKind::Flash)).await;
    let client = fleet.client.clone();
    for nth in 0..40 {
        let (id, began, attributes) =
            (MultipartId([nth; _]), SystemTime::now(), Default::default());
        let upload = Multipart {
            id,
            name: None,
            began,
            attributes,
            algorithm: None,
            composite: false,
            began_in: Default::default(),
            by: None,
        };
        client.edit(BeginMultipart(upload)).await.unwrap();
        let mut part = client.upload_part(id, 1, 1).await.unwrap();
        part.write(vec![nth].into()).await.unwrap();
        part.finish(None, None).await.unwrap();
    }
    let ids = [save(&client, vec![1]).await, save(&client, vec![2]).await];
    (0..3).for_each(|nth| drop(fleet.stop(nth)));
    for nth in 0..3 {
        fleet.start(nth, MemoryDisk::new(9)).await;
    }
    await_status(&client, |status| ids.iter().all(|id| status.lost_blobs.contains(id))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_is_not_ready_while_the_disks_fail_their_reads() {
    let fleet = form(2).await;
    save(&fleet.client, vec![7; 100_000]).await;
    let break_disks = |are_dead: bool| {
        for node in &fleet.nodes[..3] {
            node.disk.state().fails_reads = are_dead.then_some(Errno::ACCESS);
        }
    };
    let readiness = || [Service::Uploads, Service::Reads].map(|it| fleet.client.check_ready(it));
    break_disks(true);
    eventually("it isn't ready", async || readiness().iter().all(Result::is_err)).await;
    break_disks(false);
    eventually("it is ready", async || readiness().iter().all(Result::is_ok)).await;
}

/// A gateway that reaches the ledger until the guard is dropped.
async fn gateway_of(fleet: &InMemory) -> (Arc<Client>, DropGuard) {
    type Line = Arc<(Arc<Client>, CancellationToken)>;
    async fn pass_on<C: Call>(line: Line, call: C) -> Result<C::Reply, RpcError> {
        match line.1.is_cancelled() {
            true => Err(RpcError::unavailable("the ledger is unreachable")),
            false => line.0.call(&call).await.map_err(RpcError::unavailable),
        }
    }
    let cut = CancellationToken::new();
    let proxy = Router::new(Arc::new((fleet.client.clone(), cut.clone())))
        .call(pass_on::<Lookup>)
        .call(pass_on::<CheckMarks>)
        .call(pass_on::<Watch>)
        .call(pass_on::<GetStamp>)
        .call(pass_on::<Idempotent<CommitBlob>>)
        .call(pass_on::<FindEdit>)
        .call(pass_on::<GetUnsaved>)
        .call(pass_on::<Attest>);
    let gateway = Client::new(Network::new(&SECRET.into()), &serve(proxy.build()).await, 1 << 28);
    gateway.refresh_view().await.unwrap();
    (gateway, cut.drop_guard())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hold_does_not_make_a_gateway_forget_a_blob() {
    let fleet = form(3600).await;
    let (id, (gateway, line)) = (save(&fleet.client, vec![1]).await, gateway_of(&fleet).await);
    gateway.find(id).await.unwrap();
    gateway.examine(id).await.unwrap();
    let reference = Reference::Hold("another".into());
    gateway.commit_blob(CommitBlob { id, source: None, reference }).await.unwrap();
    drop(line);
    gateway.find(id).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_have_retired_are_no_witnesses_that_a_blob_exists() {
    let mut fleet = form(3600).await;
    let (id, (gateway, line)) = (save(&fleet.client, vec![1]).await, gateway_of(&fleet).await);
    gateway.find(id).await.unwrap();
    drop(line);
    for nth in 4..8 {
        fleet.start(nth, MemoryDisk::new(nth as u64)).await;
    }
    let names = (0..4).map(|nth| format!("node-{nth}")).collect();
    fleet.client.command(Retire { names, undo: false }).await.unwrap();
    change(&fleet.client).await;
    await_retirement(&fleet.client, 4).await;
    let is_refused =
        async || gateway.find(id).await.is_err_and(|it| it.cause() == Cause::Coordinator);
    eventually("nobody vouches for the blob", is_refused).await;
}
