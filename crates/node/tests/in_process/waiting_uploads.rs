//! Uploads that have to wait: for memory, or for a ledger that is behind their gateway.

use std::{sync::Arc, time::Duration};

use client::Client;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::{
    Epoch,
    catalog::{CatalogError, CommitBlob, Idempotent, NewKey},
    edits::{FindEdit, GetUnsaved},
    to_coordinator::{Attest, Renew, RetryReason, Watch},
};
use tokio::time::Instant;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use wire::{Network, Router};

use crate::{
    rig::{SECRET, formed, save, serve},
    stalled::pass_on,
};

/// None has enough to make a stripe of, and what is left of the pool is too little for any.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn uploads_that_have_filled_the_pool_do_not_wait_for_each_other() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, (direct, _other)) = (stop.clone().drop_guard(), formed(&dir, &stop).await);
    // It has 225 KB in which to fill stripes.
    let client = Client::new(Network::new(&SECRET.into()), &direct, 1 << 20);
    client.refresh_view().await.unwrap();
    let _running = run(&client);
    let mut uploads = vec![];
    for nth in 0..3 {
        let mut upload = client.upload().await.unwrap();
        upload.write(vec![nth; 60_000].into()).await.unwrap();
        uploads.push(upload);
    }
    let go_on = async |mut upload: client::Upload| {
        upload.write(vec![9; 60_000].into()).await.unwrap();
        upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();
    };
    join_all(uploads.into_iter().map(go_on)).await;
}

/// Such a ledger has gone back, and gives the same answer until it finds that out.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_pauses_while_the_ledger_is_in_an_earlier_epoch() {
    const REFUSALS: usize = 10;
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, network) = (stop.clone().drop_guard(), Network::new(&SECRET.into()));
    let (direct, _other) = formed(&dir, &stop).await;

    let tries = Arc::new(Mutex::new(vec![]));
    let noted = tries.clone();
    let proxy = Router::new(Arc::new(network.peer(&direct[0])))
        .call(pass_on::<Watch>)
        .call(pass_on::<Renew>)
        .call(pass_on::<NewKey>)
        .call(pass_on::<FindEdit>)
        .call(pass_on::<GetUnsaved>)
        .call(pass_on::<Attest>)
        .call(move |coordinator, call: Idempotent<CommitBlob>| {
            noted.lock().push(Instant::now());
            let is_behind = noted.lock().len() <= REFUSALS;
            async move {
                match is_behind {
                    true => Ok(Err(CatalogError::Retry(RetryReason::Switched(Epoch(0))))),
                    false => pass_on(coordinator, call).await,
                }
            }
        });
    let client = Client::new(network, &serve(proxy.build()).await, 1 << 28);
    client.refresh_view().await.unwrap();
    let _running = run(&client);
    save(&client, vec![7; 1000]).await;
    let pauses = Vec::from_iter(tries.lock().windows(2).map(|pair| pair[1] - pair[0]));
    let are_long = pauses[..REFUSALS].iter().all(|&it| it >= Duration::from_millis(100));
    assert!(are_long, "{pauses:?}");
}

fn run(client: &Arc<Client>) -> AbortOnDropHandle<()> {
    let client = client.clone();
    AbortOnDropHandle::new(tokio::spawn(async move { client.run().await }))
}
