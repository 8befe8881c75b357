//! Sending a file: in one request if it is small, and otherwise in [`parts`].

use std::{fs::File, io, os::unix::fs::FileExt, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use protocol::{ContentId, report::Saved};
use reqwest::{Body, Method, header::CONTENT_LENGTH};

use super::{CHUNK, parts};
use crate::{api::Api, progress::Progress};

/// About a stripe. An interruption would lose as much of a part.
const MOST_IN_ONE_REQUEST: u64 = 24_000_000;

/// Asking whether the cluster has so little would take as long as sending it.
const TINY: u64 = 64 << 10;

/// Saves the first `size` bytes of the file, if they hash to the ID.
pub async fn upload(
    api: &Api,
    file: File,
    id: ContentId,
    size: u64,
    bar: &ProgressBar,
) -> Result<Saved> {
    bar.set_length(size);
    if size > MOST_IN_ONE_REQUEST {
        return parts::upload(api, file, id, size, bar).await;
    }
    // An earlier run may have saved it. If that can't be told, sending it is no loss.
    if size > TINY
        && let Ok(Some(saved)) = parts::hold(&api.retrying_for(Duration::ZERO), id).await
    {
        return Ok(saved);
    }
    let mut bytes = vec![0; size as usize];
    file.read_exact_at(&mut bytes, 0).context("can't read it")?;
    ensure!(ContentId(blake3::hash(&bytes).into()) == id, "it gave other bytes when read again");
    let bytes = Bytes::from(bytes);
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
        progress.note_sent((end - at) as u64);
        io::Result::Ok(bytes.slice(at..end))
    }))
}
