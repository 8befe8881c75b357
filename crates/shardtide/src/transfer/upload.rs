//! Sending a file: in one request if it is small, and otherwise in [`parts`].

use std::{fs::File, io, os::unix::fs::FileExt};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use protocol::{ContentId, report::Saved};
use reqwest::{Body, Method, header::CONTENT_LENGTH};

use super::{CHUNK, parts};
use crate::api::{Api, Progress};

/// About a stripe. An interruption would lose as much of a part.
const MOST_IN_ONE_REQUEST: u64 = 24_000_000;

pub async fn upload(api: &Api, file: File, bar: &ProgressBar) -> Result<Saved> {
    let size = file.metadata()?.len();
    bar.set_length(size);
    if size > MOST_IN_ONE_REQUEST {
        return parts::upload(api, file, size, bar).await;
    }
    let mut bytes = vec![0; size as usize];
    file.read_exact_at(&mut bytes, 0).context("can't read it")?;
    let (id, bytes) = (ContentId(blake3::hash(&bytes).into()), Bytes::from(bytes));
    let saved: Saved = api
        .ask(|gateway| {
            let request = gateway.request(Method::PUT, "/v1/blobs").header(CONTENT_LENGTH, size);
            request.body(body(bytes.clone(), bar.clone(), gateway.progress.clone()))
        })
        .await?;
    let certificate = &saved.certificate;
    ensure!(
        (saved.id, certificate.id, certificate.size) == (id, id, size),
        "the cluster saved {}, but the bytes that were sent hash to {id}",
        certificate.id
    );
    Ok(saved)
}

/// Moves the bar as it is sent.
fn body(bytes: Bytes, bar: ProgressBar, progress: Progress) -> Body {
    bar.reset();
    Body::wrap_stream(stream::iter((0..bytes.len()).step_by(CHUNK as usize)).map(move |at| {
        let end = bytes.len().min(at + CHUNK as usize);
        bar.set_position(end as u64);
        progress.note();
        io::Result::Ok(bytes.slice(at..end))
    }))
}
