//! Uploads that the ledger has committed, and that wait for a slow round of the high-water mark.

use std::sync::Arc;

use client::Client;
use futures::future::join_all;
use protocol::{
    catalog::{CommitBlob, Idempotent, NewKey},
    edits::{FindEdit, GetUnsaved},
    to_coordinator::{Attest, Renew, Watch},
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use wire::{Network, Router};

use crate::{
    rig::{SECRET, formed, save, serve},
    stalled::pass_on,
};

/// It has room to save two stripes at a time.
const MEMORY: usize = 1 << 24;
const UPLOADS: u8 = 8;

/// No upload gets beyond its commit until all have been committed. It is `FindEdit` that waits, and
/// not the round that it leads to, since a new lease needs a round too.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn uploads_that_wait_for_the_mark_leave_their_memory_to_others() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, network) = (stop.clone().drop_guard(), Network::new(&SECRET.into()));
    let (direct, _other) = formed(&dir, &stop).await;

    let (count, commits) = watch::channel(0);
    let proxy = Router::new(Arc::new(network.peer(&direct[0])))
        .call(pass_on::<Watch>)
        .call(pass_on::<Renew>)
        .call(pass_on::<NewKey>)
        .call(pass_on::<GetUnsaved>)
        .call(pass_on::<Attest>)
        .call(move |coordinator, call: Idempotent<CommitBlob>| {
            count.send_modify(|count| *count += 1);
            pass_on(coordinator, call)
        })
        .call(move |coordinator, call: FindEdit| {
            let mut commits = commits.clone();
            async move {
                commits.wait_for(|&count| count >= UPLOADS).await.unwrap();
                pass_on(coordinator, call).await
            }
        });
    let client = Client::new(network, &serve(proxy.build()).await, MEMORY);
    client.refresh_view().await.unwrap();
    tokio::select! {
        _ = join_all((0..UPLOADS).map(|nth| save(&client, vec![nth; 1000]))) => {}
        () = client.run() => unreachable!(),
    }
}
