//! Sending a file: in one request if it is small, and otherwise in [`parts`].

use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc};

use anyhow::{Result, ensure};
use futures::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use protocol::{ContentId, report::Saved};
use reqwest::{Body, Method, header::CONTENT_LENGTH};

use super::{CHUNK, parts};
use crate::api::{Api, json, send};

pub async fn upload(api: &Api, file: File, bar: &ProgressBar) -> Result<Saved> {
    let size = file.metadata()?.len();
    bar.set_length(size);
    if size > parts::PART {
        return parts::upload(api, file, size, bar).await;
    }
    let file = Arc::new(file);
    api.attempt(async |gateway| {
        bar.reset();
        let sent = Arc::new(Mutex::new(Ok(blake3::Hasher::new())));
        let body = Body::wrap_stream(chunks(file.clone(), size, sent.clone(), bar.clone()));
        let request = gateway.request(Method::PUT, "/v1/blobs").header(CONTENT_LENGTH, size);
        let answer = send(request.body(body)).await;
        // A file that can't be read also breaks the connection, but no retry will help.
        let id = match &*sent.lock() {
            Ok(hasher) => ContentId(hasher.finalize().into()),
            Err(why) => anyhow::bail!("can't read it: {why}"),
        };
        let saved: Saved = json(answer?).await?;
        let certificate = &saved.certificate;
        ensure!(
            (saved.id, certificate.id, certificate.size) == (id, id, size),
            "the cluster saved {}, but the bytes that were sent hash to {id}",
            certificate.id
        );
        Ok(saved)
    })
    .await
}

/// Reads a file, leaving in `sent` the hash of what has been read, or why reading failed.
fn chunks(
    file: Arc<File>,
    size: u64,
    sent: Arc<Mutex<io::Result<blake3::Hasher>>>,
    bar: ProgressBar,
) -> impl Stream<Item = io::Result<Vec<u8>>> {
    stream::iter((0..size).step_by(CHUNK as usize)).map(move |at| {
        let mut chunk = vec![0; CHUNK.min(size - at) as usize];
        let mut sent = sent.lock();
        if let Err(error) = file.read_exact_at(&mut chunk, at) {
            *sent = Err(error);
        }
        sent.as_mut().map_err(|error| error.kind())?.update(&chunk);
        bar.inc(chunk.len() as u64);
        Ok(chunk)
    })
}
