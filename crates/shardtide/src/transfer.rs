//! Moving a blob to or from the cluster, and checking its content ID at this end.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use protocol::{ContentId, report::Saved};
use reqwest::{
    Body, Method, StatusCode,
    header::{CONTENT_LENGTH, RANGE},
};

use crate::{
    api::{Api, Gateway, cut_off, json, send},
    failure::may_pass,
    parts,
};

const CHUNK: u64 = 1 << 20;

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

/// Writes a blob out and returns its size. Only success says that what was written is the blob.
pub async fn download(api: &Api, id: ContentId, to: impl Write, bar: &ProgressBar) -> Result<u64> {
    download_rest(api, id, blake3::Hasher::new(), to, bar).await
}

/// The same, for a blob of which some has been `received` before.
pub async fn download_rest(
    api: &Api,
    id: ContentId,
    received: blake3::Hasher,
    to: impl Write,
    bar: &ProgressBar,
) -> Result<u64> {
    let mut download = Download { id, to, received, bar };
    loop {
        let before = download.received.count();
        match api.attempt(async |gateway| download.resume(gateway).await).await {
            // Patience runs out only while nothing arrives.
            Err(error) if may_pass(&error) && download.received.count() > before => {}
            outcome => break outcome?,
        }
    }
    let got = ContentId(download.received.finalize().into());
    ensure!(got == id, "the bytes that arrived hash to {got}");
    Ok(download.received.count())
}

struct Download<'a, W> {
    id: ContentId,
    to: W,
    received: blake3::Hasher,
    bar: &'a ProgressBar,
}

impl<W: Write> Download<'_, W> {
    async fn resume(&mut self, gateway: &Gateway) -> Result<()> {
        let from = self.received.count();
        let mut request = gateway.request(Method::GET, &format!("/v1/blobs/{}", self.id));
        if from > 0 {
            request = request.header(RANGE, format!("bytes={from}-"));
        }
        let mut response = send(request).await?;
        ensure!(
            from == 0 || response.status() == StatusCode::PARTIAL_CONTENT,
            "the gateway ignored a request for a range"
        );
        self.bar.set_length(from + response.content_length().unwrap_or(0));
        while let Some(chunk) = response.chunk().await.map_err(cut_off)? {
            self.to.write_all(&chunk).context("can't write it")?;
            self.bar.set_position(self.received.update(&chunk).count());
        }
        Ok(())
    }
}
