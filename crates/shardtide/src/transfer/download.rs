//! Receiving a blob's bytes, and going on from where they broke off.

use anyhow::{Result, ensure};
use bytes::Bytes;
use protocol::ContentId;
use reqwest::{
    Method, StatusCode,
    header::{ETAG, HeaderValue, RANGE},
};

use super::Meter;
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

/// What is still to be received of a blob. Whoever has the whole must check its content ID.
pub struct Remainder<'a> {
    pub id: ContentId,
    pub from: u64,
    /// `None` for the blob's end.
    pub to: Option<u64>,
    pub meter: &'a Meter,
}

impl Remainder<'_> {
    pub async fn receive(
        mut self,
        api: &Api,
        mut take: impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        loop {
            let before = self.from;
            match api.attempt(async |gateway| self.resume(gateway, &mut take).await).await {
                // The retry deadline starts again whenever bytes have arrived.
                Err(error) if may_pass(&error) && self.from > before => {}
                outcome => return outcome,
            }
        }
    }

    async fn resume(
        &mut self,
        gateway: &Gateway,
        take: &mut impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let Remainder { id, from, to, meter } = *self;
        if Some(from) == to {
            return Ok(());
        }
        let mut request = gateway.request(Method::GET, &format!("/v1/blobs/{id}"));
        let is_range = from > 0 || to.is_some();
        if is_range {
            let last = to.map(|to| (to - 1).to_string()).unwrap_or_default();
            request = request.header(RANGE, format!("bytes={from}-{last}"));
        }
        let response = exchange(request).await?;
        let status = response.status();
        // The last answer, or the last run, was cut after the blob's last byte.
        if status == StatusCode::RANGE_NOT_SATISFIABLE && to.is_none() {
            return Ok(());
        }
        let mut response = success(response).await?;
        // A page from a proxy must not spoil what has come so far.
        let is_blob = |tag: &HeaderValue| tag.to_str().is_ok_and(|it| it.contains(&id.to_string()));
        ensure!(
            response.headers().get(ETAG).is_some_and(is_blob),
            later("the answer is not the blob")
        );
        ensure!(
            !is_range || status == StatusCode::PARTIAL_CONTENT,
            Spoiled("the gateway ignored a request for a range".into())
        );
        meter.grow_to(response.content_length().unwrap_or(0));
        while let Some(chunk) = response.chunk().await.map_err(cut_off)? {
            let len = chunk.len() as u64;
            take(chunk).await?;
            self.from += len;
            gateway.progress.note();
            meter.add(len);
        }
        Ok(())
    }
}
