//! Receiving a blob, and going on from where it broke off.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use protocol::ContentId;
use reqwest::{
    Method, StatusCode,
    header::{ETAG, HeaderValue, RANGE},
};

use crate::{
    api::{Api, Gateway, cut_off, exchange, success},
    failure::{later, may_pass},
};

/// What has been received is of no use, and must not be resumed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Spoiled(String);

impl Spoiled {
    pub fn by(error: anyhow::Error) -> Spoiled {
        Spoiled(format!("{error:#}"))
    }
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
            // The retry deadline starts again whenever bytes have arrived.
            Err(error) if may_pass(&error) && download.received.count() > before => {}
            outcome => break outcome?,
        }
    }
    let got = ContentId(download.received.finalize().into());
    ensure!(got == id, Spoiled(format!("the bytes that arrived hash to {got}")));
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
        // An answer in chunks may be cut after its last byte, and then there is no range to ask for.
        if from > 0 && ContentId(self.received.finalize().into()) == self.id {
            return Ok(());
        }
        let mut request = gateway.request(Method::GET, &format!("/v1/blobs/{}", self.id));
        if from > 0 {
            request = request.header(RANGE, format!("bytes={from}-"));
        }
        let response = exchange(request).await?;
        let (status, spoiled) = (response.status(), |why: &str| Spoiled(why.into()));
        ensure!(status != StatusCode::RANGE_NOT_SATISFIABLE, spoiled("the blob is shorter"));
        let mut response = success(response).await?;
        // A page from a proxy must not spoil what has come so far.
        let is_blob =
            |tag: &HeaderValue| tag.to_str().is_ok_and(|it| it.contains(&self.id.to_string()));
        ensure!(
            response.headers().get(ETAG).is_some_and(is_blob),
            later("the answer is not the blob")
        );
        ensure!(
            from == 0 || status == StatusCode::PARTIAL_CONTENT,
            spoiled("the gateway ignored a request for a range")
        );
        self.bar.set_length(from + response.content_length().unwrap_or(0));
        while let Some(chunk) = response.chunk().await.map_err(cut_off)? {
            self.to.write_all(&chunk).context("can't write it")?;
            gateway.progress.note();
            self.bar.set_position(self.received.update(&chunk).count());
        }
        Ok(())
    }
}
