//! Uploads that have to wait: for memory, or for a ledger that is behind their gateway.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use client::Client;
use futures::{FutureExt, TryStreamExt, future::join_all};
use parking_lot::Mutex;
use protocol::{
    Epoch, MultipartId,
    catalog::{BeginMultipart, CatalogError, CommitBlob, GetStamp, Idempotent, Multipart},
    edits::{FindEdit, GetUnsaved},
    to_coordinator::{Attest, Renew, RetryReason, Watch},
};
use tokio::time::{Instant, sleep};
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

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn uploads_that_fall_silent_early_keep_no_other_out() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, (direct, _other)) = (stop.clone().drop_guard(), formed(&dir, &stop).await);
    // It has 225 KB in which to fill stripes.
    let client = Client::new(Network::new(&SECRET.into()), &direct, 1 << 20);
    client.refresh_view().await.unwrap();
    let _running = run(&client);
    let mut silent = vec![];
    for _ in 0..9 {
        let mut upload = client.upload().await.unwrap();
        upload.write(vec![1; 60_000].into()).await.unwrap();
        silent.push(upload);
    }
    save(&client, vec![7; 1_000_000]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_completion_that_waits_to_read_its_parts_back_counts_as_one_client() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, (direct, other)) = (stop.clone().drop_guard(), formed(&dir, &stop).await);
    let (id, began, attributes) = (MultipartId([1; 16]), SystemTime::now(), Default::default());
    let begin = Multipart {
        id,
        name: None,
        began,
        attributes,
        algorithm: None,
        composite: false,
        began_in: Default::default(),
        by: None,
    };
    other.edit(BeginMultipart(begin)).await.unwrap();
    let mut part = other.upload_part(id, 1, 200_001).await.unwrap();
    part.write(vec![9; 200_001].into()).await.unwrap();
    part.finish(None, None).await.unwrap();
    // It fits nowhere but at the start, and takes all the memory that there is for reading.
    let parts = vec![other.parts(id).await.unwrap().1.remove(0); 6];
    let blob = other.find(save(&other, vec![7; 1000]).await).await.unwrap();
    let client = Client::new(Network::new(&SECRET.into()), &direct, 1 << 20);
    client.refresh_view().await.unwrap();

    // They stand still for longer than a reader waits to be let in.
    let mut completions = Vec::from_iter((0..16).map(|_| Box::pin(client.identify(id, &parts))));
    assert!(completions.iter_mut().all(|it| it.now_or_never().is_none()));
    let reader = client.clone();
    let read =
        tokio::spawn(
            async move { reader.open(blob, 0..1000).await?.try_collect::<Vec<_>>().await },
        );
    sleep(Duration::from_secs(1)).await;
    assert!(join_all(completions).await.iter().all(Result::is_ok));
    assert!(read.await.unwrap().unwrap().concat() == [7; 1000]);
}

/// Such a ledger has gone back, and gives the same answer until it finds that out.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_pauses_while_the_ledger_is_in_an_earlier_epoch() {
    let pauses = pauses_of_an_upload(10, RetryReason::Switched(Epoch(0))).await;
    let are_long = pauses[..10].iter().all(|&it| it >= Duration::from_millis(100));
    assert!(are_long, "{pauses:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_whose_acknowledgements_no_longer_count_gets_new_ones() {
    assert!(pauses_of_an_upload(2, RetryReason::TooFew).await.len() >= 2);
}

/// Saves a blob, whose first commits are refused. Gives the times between them all.
async fn pauses_of_an_upload(refusals: usize, why: RetryReason) -> Vec<Duration> {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, network) = (stop.clone().drop_guard(), Network::new(&SECRET.into()));
    let (direct, _other) = formed(&dir, &stop).await;

    let tries = Arc::new(Mutex::new(vec![]));
    let noted = tries.clone();
    let proxy = Router::new(Arc::new(network.peer(&direct[0])))
        .call(pass_on::<Watch>)
        .call(pass_on::<Renew>)
        .call(pass_on::<GetStamp>)
        .call(pass_on::<FindEdit>)
        .call(pass_on::<GetUnsaved>)
        .call(pass_on::<Attest>)
        .call(move |coordinator, call: Idempotent<CommitBlob>| {
            noted.lock().push(Instant::now());
            let is_behind = noted.lock().len() <= refusals;
            async move {
                match is_behind {
                    true => Ok(Err(CatalogError::Retry(why))),
                    false => pass_on(coordinator, call).await,
                }
            }
        });
    let client = Client::new(network, &serve(proxy.build()).await, 1 << 28);
    client.refresh_view().await.unwrap();
    let _running = run(&client);
    save(&client, vec![7; 1000]).await;
    Vec::from_iter(tries.lock().windows(2).map(|pair| pair[1] - pair[0]))
}

fn run(client: &Arc<Client>) -> AbortOnDropHandle<()> {
    let client = client.clone();
    AbortOnDropHandle::new(tokio::spawn(async move { client.run().await }))
}
