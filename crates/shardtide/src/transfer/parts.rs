//! Sending a large file in parts, so that nothing that has been saved is sent again, whether it
//! is a gateway that fails or this process.

use std::{
    fs::File,
    num::NonZeroU64,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream, stream::FuturesUnordered};
use indicatif::ProgressBar;
use protocol::{
    Certificate, ContentId,
    catalog::{BlobReferences, Multipart, SavedPart},
    report::{BlobHealth, Saved},
};
use reqwest::{Body, Method, header::CONTENT_LENGTH};
use serde_json::json;

use super::CHUNK;
use crate::{
    api::{Api, Gateway, exchange, json, send, success},
    failure::{is_conflict, is_forbidden, is_not_found, later},
};

/// A part's answer waits for the nodes' disks, and the others keep the network busy meanwhile.
const MOST_AT_ONCE: usize = 6;

/// A gateway holds each part in memory while it arrives. Parts that take longer than this are
/// sharing a slow line, which fewer of them would fill as well.
const SLOW_PART: Duration = Duration::from_secs(4);

/// How many parts to send at once, now that one has taken so long.
fn adapt(at_once: usize, took: Duration) -> usize {
    if took > SLOW_PART { (at_once - 1).max(1) } else { (at_once + 1).min(MOST_AT_ONCE) }
}

/// Whole stripes, and as few as the limit on parts allows: that is the most that an interruption
/// loses of each request.
fn part_len(file_size: u64, fills_a_stripe: NonZeroU64) -> u64 {
    file_size.div_ceil(Multipart::MOST_PARTS.into()).next_multiple_of(fills_a_stripe.get())
}

pub async fn upload(
    api: &Api,
    file: File,
    id: ContentId,
    size: u64,
    bar: &ProgressBar,
) -> Result<Saved> {
    let file = Arc::new(file);
    if let Some(saved) = hold(api, id).await? {
        return Ok(saved);
    }
    let upload = Upload { api: &api.sticky(), file, size, id, bar };
    let outcome = match upload.resume().await {
        // Some parts were lost while the others were being sent.
        Err(error) if is_conflict(&error) => upload.resume().await,
        outcome => outcome,
    };
    let is_overtaken = |error: &anyhow::Error| is_not_found(error) || is_conflict(error);
    let saved = match outcome {
        // The upload is over: the same file was being put twice, or it has expired.
        Err(error) if is_overtaken(&error) => match hold(api, id).await? {
            Some(saved) => saved,
            None => upload.resume().await.map_err(|error| match is_overtaken(&error) {
                true => later(format!("{error:#}")),
                false => error,
            })?,
        },
        saved => saved?,
    };
    let Certificate { id: certified, size: of_size, .. } = saved.certificate;
    ensure!((certified, of_size) == (id, size), "the cluster saved {certified}, not {id}");
    Ok(saved)
}

/// Holds the blob, if the cluster already has it and has no need of a fresh copy.
pub async fn hold(api: &Api, id: ContentId) -> Result<Option<Saved>> {
    let held = async {
        let health: BlobHealth = api.get(&format!("/v1/blobs/{id}/health")).await?;
        if health.is_safe() {
            api.tell::<BlobReferences>(Method::PUT, &format!("/v1/blobs/{id}/hold"), &()).await?;
        }
        anyhow::Ok(health.is_safe())
    };
    match held.await {
        Ok(true) => {}
        // A scoped token is not told whether the cluster has it.
        Err(error) if !is_not_found(&error) && !is_forbidden(&error) => return Err(error),
        _ => return Ok(None),
    }
    let certificate: Certificate = api.get(&format!("/v1/blobs/{id}/certificate")).await?;
    let is_safe = certificate.stripes.iter().all(|s| s.has_quorum(certificate.code));
    Ok(is_safe.then_some(Saved { id, size: certificate.size, certificate }))
}

struct Upload<'a> {
    api: &'a Api,
    file: Arc<File>,
    size: u64,
    id: ContentId,
    bar: &'a ProgressBar,
}

impl Upload<'_> {
    async fn resume(&self) -> Result<Saved> {
        let path = format!("/v1/uploads/{}", self.id);
        let (saved, fills_a_stripe) =
            self.api.attempt(async |to| saved_parts(to, &path).await).await?;
        self.bar.reset();
        let len = part_len(self.size, fills_a_stripe);
        let (mut sending, mut at_once) = (FuturesUnordered::new(), 2);
        for (number, start) in (1..).zip((0..self.size).step_by(len as usize)) {
            let size = len.min(self.size - start);
            if saved.contains(&SavedPart { number, size }) {
                self.bar.inc(size);
                continue;
            }
            while sending.len() >= at_once
                && let Some(took) = sending.next().await
            {
                at_once = adapt(at_once, took?);
            }
            sending.push(self.send(format!("{path}/parts/{number}"), start..start + size));
        }
        while let Some(took) = sending.next().await {
            took?;
        }
        self.api.post(&path, &json!({"parts": self.size.div_ceil(len)})).await
    }

    /// Returns how long it took.
    async fn send(&self, path: String, range: Range<u64>) -> Result<Duration> {
        let began = Instant::now();
        let send_once = async |to: &Gateway| {
            let (file, end, progress) = (self.file.clone(), range.end, to.progress.clone());
            let unreadable = Arc::new(OnceLock::new());
            let failed = unreadable.clone();
            let chunks = stream::iter(range.clone().step_by(CHUNK as usize)).map(move |at| {
                let mut chunk = vec![0; CHUNK.min(end - at) as usize];
                progress.note_sent(chunk.len() as u64);
                let read = file.read_exact_at(&mut chunk, at).map(|()| chunk);
                read.inspect_err(|why| _ = failed.set(why.to_string()))
            });
            let request = to.request(Method::PUT, &path).header(CONTENT_LENGTH, end - range.start);
            let answer = send(request.body(Body::wrap_stream(chunks))).await;
            // That also breaks the connection, but no retry will help.
            if let Some(why) = unreadable.get() {
                bail!("can't read it: {why}");
            }
            answer.map(drop)
        };
        self.api.attempt(send_once).await?;
        self.bar.inc(range.end - range.start);
        Ok(began.elapsed())
    }
}

/// With the size of part that fills a stripe.
async fn saved_parts(at: &Gateway, path: &str) -> Result<(Vec<SavedPart>, NonZeroU64)> {
    let response = exchange(at.request(Method::GET, path)).await?;
    let size = response.headers().get(Multipart::PART_SIZE_HEADER);
    let size = size.and_then(|size| size.to_str().ok()?.parse().ok());
    // A refusal gives the size if the parts' nodes are away, and others could take them.
    let saved = match size.is_some() && !response.status().is_success() {
        true => vec![],
        false => json(success(response).await?).await?,
    };
    Ok((saved, size.context("the gateway didn't say how long a part should be")?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_whole_stripes_and_never_too_many() {
        let stripe = 23_028_736;
        for (size, stripes) in [(1 << 30, 1), (10_000 * stripe, 1), (10_000 * stripe + 1, 2)] {
            assert_eq!(part_len(size, NonZeroU64::new(stripe).unwrap()), stripes * stripe);
        }
    }

    #[test]
    fn a_slow_line_carries_one_part_at_a_time_and_a_fast_one_six() {
        for (megabytes_a_second, settled) in [(2.5, 1..=1), (20.0, 3..=4), (100.0, 6..=6)] {
            let at_once = (0..20).fold(2, |at_once, _| {
                adapt(at_once, Duration::from_secs_f64(at_once as f64 * 23.0 / megabytes_a_second))
            });
            assert!(settled.contains(&at_once), "{at_once} at {megabytes_a_second} MB/s");
        }
    }
}
