//! Receiving a blob's bytes, and going on from where they broke off.

use std::{mem, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use protocol::ContentId;
use reqwest::{
    Method, StatusCode,
    header::{ETAG, HeaderValue, RANGE},
};
use tokio::{sync::mpsc, time::Instant};

use super::Meter;
use crate::{
    api::{Api, Gateway, cut_off, exchange, success},
    failure::{later, may_pass},
};

/// One connection can't fill a fast line, so there a long blob comes in several ranges at once. Those
/// that are ahead wait in memory, and an interruption loses them.
const RANGE_LEN: u64 = 32 << 20;
const RANGES_AT_ONCE: usize = 5;

/// A line is fast if a range's worth takes no longer, so what is lost took a few seconds at most.
const FAST: Duration = Duration::from_secs(1);

/// For less, it doesn't pay to give up what the gateway has fetched ahead for the first request.
const LEAST_FOR_RANGES: u64 = 8 * RANGE_LEN;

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

#[derive(Clone, Copy, PartialEq)]
enum Request {
    Alone,
    OneOfSeveral,
}

enum Received {
    All,
    /// The rest, which ends here, had better come in ranges.
    Start {
        end: u64,
    },
}

impl Remainder<'_> {
    /// Gives the bytes in order.
    pub async fn receive(
        mut self,
        api: &Api,
        mut take: impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        match self.receive_as(Request::Alone, api, &mut take).await? {
            Received::All => Ok(()),
            Received::Start { end } => self.receive_in_ranges(end, &api.sticky(), take).await,
        }
    }

    async fn receive_in_ranges(
        self,
        end: u64,
        api: &Api,
        mut take: impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let Remainder { id, from, meter, .. } = self;
        let (queue, mut in_order) = mpsc::channel(RANGES_AT_ONCE - 1);
        let fetch = async move {
            let enqueue = async |from| {
                let (sender, chunks) = mpsc::unbounded_channel();
                queue.send(chunks).await.ok().map(|()| (from, sender))
            };
            let ranges = stream::iter((from..end).step_by(RANGE_LEN as usize)).filter_map(&enqueue);
            let all = ranges.for_each_concurrent(None, |(from, sender)| async move {
                let (to, meter) = (Some(end.min(from + RANGE_LEN)), &Meter::hidden());
                let mut keep = async |chunk| Ok(sender.send(Ok(chunk))?);
                let mut range = Remainder { id, from, to, meter };
                // In its turn, so that all before it is kept, and nothing after it.
                if let Err(error) = range.receive_as(Request::OneOfSeveral, api, &mut keep).await {
                    sender.send(Err(error)).ok();
                }
            });
            all.await;
            anyhow::Ok(())
        };
        let deliver = async {
            while let Some(mut chunks) = in_order.recv().await {
                while let Some(chunk) = chunks.recv().await.transpose()? {
                    meter.add(chunk.len() as u64);
                    take(chunk).await?;
                }
            }
            Ok(())
        };
        tokio::try_join!(fetch, deliver).map(drop)
    }

    async fn receive_as(
        &mut self,
        kind: Request,
        api: &Api,
        take: &mut impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<Received> {
        loop {
            let before = self.from;
            match api.attempt(async |gateway| self.resume(kind, gateway, take).await).await {
                // The retry deadline starts again whenever bytes have arrived.
                Err(error) if may_pass(&error) && self.from > before => {}
                outcome => return outcome,
            }
        }
    }

    async fn resume(
        &mut self,
        kind: Request,
        gateway: &Gateway,
        take: &mut impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<Received> {
        let Remainder { id, from, to, meter } = *self;
        if Some(from) == to {
            return Ok(Received::All);
        }
        let mut request = gateway.request(Method::GET, &format!("/v1/blobs/{id}"));
        let is_range = from > 0 || to.is_some();
        if is_range {
            let last = to.map(|to| (to - 1).to_string()).unwrap_or_default();
            request = request.header(RANGE, format!("bytes={from}-{last}"));
        }
        if kind == Request::OneOfSeveral {
            request = request.header(gateway::READ_AHEAD, "true");
        }
        let response = exchange(request).await?;
        let status = response.status();
        // The last answer, or the last run, was cut after the blob's last byte.
        if status == StatusCode::RANGE_NOT_SATISFIABLE && to.is_none() {
            return Ok(Received::All);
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
        let (length, mut began) = (response.content_length().unwrap_or(0), Instant::now());
        let end = from.saturating_add(length);
        meter.grow_to(length);
        while let Some(chunk) = response.chunk().await.map_err(cut_off)? {
            let len = chunk.len() as u64;
            ensure!(to.is_none_or(|to| self.from + len <= to), later("the range is too long"));
            take(chunk).await?;
            self.from += len;
            gateway.progress.note();
            meter.add(len);
            let ends_a_range = (self.from - from) % RANGE_LEN < len;
            if ends_a_range
                && mem::replace(&mut began, Instant::now()).elapsed() <= FAST
                && to.is_none()
                && self.from + LEAST_FOR_RANGES <= end
            {
                return Ok(Received::Start { end });
            }
        }
        ensure!(to.is_none_or(|to| self.from == to), later("the range is too short"));
        Ok(Received::All)
    }
}

#[cfg(test)]
mod tests;
