//! Uploads in parts through a gateway that is short of memory, and their completion.

use std::{sync::Arc, time::SystemTime};

use client::Client;
use futures::TryStreamExt;
use protocol::{
    ContentId, MultipartId,
    catalog::{BeginMultipart, Multipart, Part},
};
use tokio::time::Instant;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use wire::Network;

use crate::rig::{SECRET, formed};

const UPLOAD: MultipartId = MultipartId([1; 16]);

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

/// Cuts the bytes into parts of these numbers and sizes.
async fn send(client: &Arc<Client>, mut bytes: &[u8], parts: &[(u32, usize)]) -> Vec<Part> {
    let (attributes, began_in) = Default::default();
    let (id, began) = (UPLOAD, SystemTime::now());
    let upload = Multipart {
        id,
        name: None,
        began,
        attributes,
        algorithm: None,
        composite: false,
        began_in,
        by: None,
    };
    client.edit(BeginMultipart(upload)).await.unwrap();
    for &(number, len) in parts {
        let mut part = client.upload_part(UPLOAD, number, len as u64).await.unwrap();
        for piece in bytes.split_off(..len).unwrap().chunks(50_000) {
            part.write(piece.to_vec().into()).await.unwrap();
        }
        part.finish(None, None).await.unwrap();
    }
    client.parts(UPLOAD).await.unwrap().1
}

async fn complete(client: &Arc<Client>, parts: &[Part], bytes: &[u8]) {
    let id = client.identify(UPLOAD, parts).await.unwrap();
    assert_eq!(id, ContentId(blake3::hash(bytes).into()));
    client.assemble(UPLOAD, parts, id).await.unwrap().hold("editor".into()).await.unwrap();
    let read = client.open(client.find(id).await.unwrap(), 0..bytes.len() as u64).await.unwrap();
    assert!(read.try_collect::<Vec<_>>().await.unwrap().concat() == bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_part_keeps_only_the_short_stripes_that_a_terabyte_can_afford() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, (direct, other)) = (stop.clone().drop_guard(), formed(&dir, &stop).await);
    // It has 225 KB in which to fill stripes.
    let client = Client::new(Network::new(&SECRET.into()), &direct, 1 << 20);
    client.refresh_view().await.unwrap();
    let running = client.clone();
    let _running = AbortOnDropHandle::new(tokio::spawn(async move { running.run().await }));
    let bytes = noise(5_000_000);
    let parts = send(&client, &bytes, &[(1, 3_000_000), (5000, 2_000_000)]).await;
    assert_eq!(Vec::from_iter(parts.iter().map(|it| it.stripes.len())), [11, 1]);
    complete(&other, &parts, &bytes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn parts_of_one_odd_size_are_hashed_as_they_arrive() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, (_, client)) = (stop.clone().drop_guard(), formed(&dir, &stop).await);
    let bytes = noise(300_010);
    let parts = send(&client, &bytes, &[(1, 100_001), (2, 100_001), (3, 100_001), (4, 7)]).await;
    assert_eq!(
        Vec::from_iter(parts.iter().map(|it| it.subtrees.start())),
        [0, 100_001, 200_002, 300_003]
    );
    complete(&client, &parts, &bytes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_try_of_a_completion_leaves_less_to_read() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, (_, client)) = (stop.clone().drop_guard(), formed(&dir, &stop).await);
    let bytes = noise(300_000);
    let mut parts =
        send(&client, &bytes, &[(2, 100_001), (3, 500), (4, 99_499), (9, 100_000)]).await;
    let began = Instant::now();
    while parts.iter().map(|it| it.subtrees.start()).ne([0, 100_001, 100_501, 200_000]) {
        assert!(began.elapsed().as_secs() < 60, "nothing is kept of what has been hashed again");
        client.identify(UPLOAD, &parts).await.unwrap();
        parts = client.parts(UPLOAD).await.unwrap().1;
    }
    complete(&client, &parts, &bytes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_seam_is_kept_until_one_of_its_parts_is_replaced() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, (_, client)) = (stop.clone().drop_guard(), formed(&dir, &stop).await);
    let mut bytes = noise(200_002);
    send(&client, &bytes, &[(1, 100_001), (2, 100_001)]).await;
    let began = Instant::now();
    loop {
        let mut parts = client.parts(UPLOAD).await.unwrap().1;
        let id = client.identify(UPLOAD, &parts).await.unwrap();
        // No node has such stripes.
        parts.iter_mut().flat_map(|it| &mut it.stripes).for_each(|it| it.stripe.id.number.0 += 100);
        if client.identify(UPLOAD, &parts).await.ok() == Some(id) {
            break;
        }
        assert!(began.elapsed().as_secs() < 60, "the seam is read at every try");
    }
    bytes[100_001] ^= 1;
    let parts = send(&client, &bytes[100_001..], &[(2, 100_001)]).await;
    complete(&client, &parts, &bytes).await;
}
