//! A flood of lookups for blobs that don't exist.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use client::{Client, Error};
use futures::future::join_all;
use protocol::{
    Cause, ContentId,
    catalog::{CatalogError, CommitBlob, GetReferences, GetStamp, Idempotent},
    edits::{FindEdit, GetUnsaved},
    to_coordinator::{Attest, CertifyMany, Lookup, Renew, Vouched, Watch},
};
use tokio::{sync::SetOnce, time::sleep};
use tokio_util::sync::CancellationToken;
use wire::{Network, Router};

use crate::{
    rig::{ADVANCE, SECRET, save, serve, start_coordinator, start_node},
    stalled::pass_on,
};

const LOOKUPS: usize = 10_000;

/// The ledger answers no denial until an upload through the same gateway has been saved.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flood_of_denials_keeps_no_upload_waiting_and_takes_two_decisions_for_each() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, network) = (stop.clone().drop_guard(), Network::new(&SECRET.into()));
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, &stop).await;
    join_all((0..4).map(|nth| start_node(format!("node-{nth}"), &dir, &direct, stop.clone())))
        .await;
    Client::new(network.clone(), &direct, 1 << 28).call(&ADVANCE).await.unwrap();

    let [lookups, denials] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let saved = Arc::new(SetOnce::new());
    let proxy = Router::new(Arc::new(network.peer(&direct[0])))
        .call(pass_on::<Watch>)
        .call(pass_on::<Renew>)
        .call(pass_on::<GetStamp>)
        .call(pass_on::<CertifyMany>)
        .call(pass_on::<Idempotent<CommitBlob>>)
        .call(pass_on::<GetUnsaved>)
        .call(pass_on::<FindEdit>)
        .call(pass_on::<Attest>);
    let count = lookups.clone();
    let proxy = proxy.call(move |coordinator, call: Lookup| {
        count.fetch_add(1, SeqCst);
        pass_on(coordinator, call)
    });
    let (count, is_saved) = (denials.clone(), saved.clone());
    let proxy = proxy.call(move |coordinator, call: Vouched<GetReferences>| {
        let (count, is_saved) = (count.clone(), is_saved.clone());
        async move {
            // The other is the check of tokens, at most once a second.
            if call.call.0 != ContentId([0; 32]) {
                count.fetch_add(1, SeqCst);
                is_saved.wait().await;
            }
            pass_on(coordinator, call).await
        }
    });
    let client = Client::new(network, &serve(proxy.build()).await, 1 << 28);
    client.refresh_view().await.unwrap();
    let running = client.clone();
    tokio::spawn(async move { running.run().await });
    save(&client, vec![6; 1000]).await;

    let find = |nth: usize| {
        let (client, id) = (client.clone(), ContentId(blake3::hash(&nth.to_le_bytes()).into()));
        tokio::spawn(async move { client.find(id).await })
    };
    let flood = Vec::from_iter((0..LOOKUPS).map(find));
    while denials.load(SeqCst) < 100 {
        sleep(Duration::from_millis(10)).await;
    }
    save(&client, vec![7; 1000]).await;
    assert!(denials.load(SeqCst) < wire::CALLS / 2, "they must leave room on the link");
    saved.set(()).unwrap();

    for answer in join_all(flood).await {
        match answer.unwrap().unwrap_err() {
            Error::Denied(CatalogError::NoSuchBlob) | Error::Unavailable(Cause::Overload, _) => {}
            other => panic!("{other}"),
        }
    }
    assert!(lookups.load(SeqCst) <= LOOKUPS && denials.load(SeqCst) <= LOOKUPS);
}
