//! Uploads that the ledger has committed, and that wait for a slow round of the high-water mark.

use std::sync::Arc;

use client::Client;
use futures::future::join_all;
use protocol::{
    catalog::{CommitBlob, GetStamp, Idempotent},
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

/// No upload's commit is attested until all have been committed.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn uploads_that_wait_for_the_mark_leave_their_memory_to_others() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, network) = (stop.clone().drop_guard(), Network::new(&SECRET.into()));
    let (direct, _other) = formed(&dir, &stop).await;

    let (note, commits) = watch::channel(vec![]);
    let proxy = Router::new(Arc::new(network.peer(&direct[0])))
        .call(pass_on::<Watch>)
        .call(pass_on::<Renew>)
        .call(pass_on::<GetStamp>)
        .call(pass_on::<FindEdit>)
        .call(pass_on::<GetUnsaved>)
        .call(move |coordinator, call: Idempotent<CommitBlob>| {
            let note = note.clone();
            async move {
                let reply = pass_on(coordinator, call).await;
                if let Ok(Ok(committed)) = &reply {
                    note.send_modify(|all| all.push(committed.moment.commit_number));
                }
                reply
            }
        })
        .call(move |coordinator, call: Attest| {
            let (mut commits, number) = (commits.clone(), call.commit_number);
            async move {
                // Leases are attested too.
                let may_pass = |all: &Vec<_>| !all.contains(&number) || all.len() >= UPLOADS.into();
                commits.wait_for(may_pass).await.unwrap();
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
