//! Sending a large file in parts, so that nothing that has been saved is sent again, whether it
//! is a gateway that fails or this process.

use std::{
    fs::File,
    io::{Read, Seek},
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use protocol::{
    Certificate, ContentId,
    catalog::{Multipart, SavedPart},
    report::{BlobHealth, Saved},
};
use reqwest::{Body, Method, header::CONTENT_LENGTH};
use serde_json::json;

use super::CHUNK;
use crate::{
    api::{Api, Gateway, send},
    failure::{is_conflict, is_not_found},
};

/// The most that an interruption loses of each request. It fits in one stripe.
pub const PART: u64 = 16 << 20;

/// A part's answer waits for the nodes' disks, and the others keep the network busy meanwhile.
const AT_ONCE: usize = 6;

pub async fn upload(api: &Api, file: File, size: u64, bar: &ProgressBar) -> Result<Saved> {
    let file = Arc::new(file);
    let id = hash(file.clone(), size, bar.clone()).await.context("can't read it")?;
    if let Some(saved) = hold(api, id).await? {
        return Ok(saved);
    }
    let upload = Upload { api, file, size, id, bar };
    let outcome = match upload.resume().await {
        // Some parts were lost while the others were being sent.
        Err(error) if is_conflict(&error) => upload.resume().await,
        outcome => outcome,
    };
    let saved = match outcome {
        // The upload is over: an answer was lost, or the same file was being put twice.
        Err(error) if is_not_found(&error) => hold(api, id).await?.ok_or(error)?,
        saved => saved?,
    };
    let Certificate { id: certified, size: of_size, .. } = saved.certificate;
    ensure!((certified, of_size) == (id, size), "the cluster saved {certified}, not {id}");
    Ok(saved)
}

async fn hash(file: Arc<File>, size: u64, bar: ProgressBar) -> Result<ContentId> {
    let hash = move || {
        let mut hasher = blake3::Hasher::new();
        (&*file).rewind()?;
        hasher.update_reader(bar.wrap_read(&*file).take(size))?;
        Ok(ContentId(hasher.finalize().into()))
    };
    tokio::task::spawn_blocking(hash).await?
}

/// Holds the blob, if the cluster already has it and has no need of a fresh copy.
async fn hold(api: &Api, id: ContentId) -> Result<Option<Saved>> {
    match api.tell(Method::PUT, &format!("/v1/blobs/{id}/hold"), &()).await {
        Err(error) if is_not_found(&error) => return Ok(None),
        held => held?,
    }
    let health: BlobHealth = api.get(&format!("/v1/blobs/{id}/health")).await?;
    let certificate: Certificate = api.get(&format!("/v1/blobs/{id}/certificate")).await?;
    let is_safe =
        health.is_readable() && certificate.stripes.iter().all(|s| s.has_quorum(certificate.code));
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
        let saved: Vec<SavedPart> = self.api.get(&path).await?;
        self.bar.reset();
        let len = self.size.div_ceil(Multipart::MOST_PARTS.into()).next_multiple_of(PART);
        let starts = (0..self.size).step_by(len as usize);
        let parts = (1..).zip(starts.map(|start| start..self.size.min(start + len)));
        let send_part = async |(number, range): (u32, Range<u64>)| {
            let size = range.end - range.start;
            if !saved.contains(&SavedPart { number, size }) {
                self.send(&format!("{path}/parts/{number}"), range).await?;
            }
            self.bar.inc(size);
            anyhow::Ok(())
        };
        stream::iter(parts).map(send_part).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        self.api.post(&path, &json!({"parts": self.size.div_ceil(len)})).await
    }

    async fn send(&self, path: &str, range: Range<u64>) -> Result<()> {
        let send_once = async |to: &Gateway| {
            let (file, end) = (self.file.clone(), range.end);
            let chunks = stream::iter(range.clone().step_by(CHUNK as usize)).map(move |at| {
                let mut chunk = vec![0; CHUNK.min(end - at) as usize];
                file.read_exact_at(&mut chunk, at).map(|()| chunk)
            });
            let request = to.request(Method::PUT, path).header(CONTENT_LENGTH, end - range.start);
            let answer = send(request.body(Body::wrap_stream(chunks))).await;
            // That also breaks the connection, but no retry will help.
            ensure!(self.file.metadata()?.len() >= end, "it has shrunk while it was being sent");
            answer.map(drop)
        };
        self.api.attempt(send_once).await
    }
}
