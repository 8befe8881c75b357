//! Sending a large file in parts, so that nothing that has been saved is sent again, whether it
//! is a gateway that fails or this process.

use std::num::NonZeroU64;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::catalog::{Multipart, SavedPart, Since};
use reqwest::Method;

use super::{
    cuts::TooLong,
    part_plan::{PlannedPart, plan},
    upload::{Upload, Uploaded, safe_copy},
};
use crate::{
    api::{Gateway, exchange, json, success},
    failure::{is_conflict, is_forbidden, is_not_found, later},
};

/// So many are ready to go, and the window decides how many do.
const MOST_AT_ONCE: usize = 32;

pub async fn upload(upload: &Upload<'_>, began: Option<Since>) -> Result<Uploaded> {
    // However often it starts again, it is older than any upload of its key that begins from now on.
    let began = match upload.object {
        Some(_) if began.is_none() => Some(upload.api().get("/v1/since").await?),
        _ => began,
    };
    let outcome = match resume(upload, began).await {
        // Some parts were lost while the others were being sent.
        Err(error) if is_conflict(&error) => resume(upload, began).await,
        outcome => outcome,
    };
    let is_overtaken = |error: &anyhow::Error| is_not_found(error) || is_conflict(error);
    if !outcome.as_ref().is_err_and(is_overtaken) {
        return outcome.map_err(|error| explain_what_stays(upload, error));
    }
    // The upload is over: the same file was being put twice, or it has expired.
    match upload.refer_to(safe_copy(upload.api(), upload.id).await?, began).await? {
        Some(uploaded) => Ok(uploaded),
        None => resume(upload, began).await.map_err(|error| match is_overtaken(&error) {
            true => later(format!("{error:#}")),
            false => error,
        }),
    }
}

fn explain_what_stays(upload: &Upload<'_>, error: anyhow::Error) -> anyhow::Error {
    let id = upload.id;
    match is_forbidden(&error) && error.to_string().contains("quota") {
        true => error.context(format!(
            "what has been sent stays for a rerun, unless you run `shardtide rm --unfinished {id}`"
        )),
        false => error,
    }
}

async fn resume(upload: &Upload<'_>, began: Option<Since>) -> Result<Uploaded> {
    let path = format!("/v1/uploads/{}", upload.id);
    let destination = upload.object.as_ref().map(|(bucket, it)| {
        utf8_percent_encode(&format!("{}/{}", bucket.name, it.key), NON_ALPHANUMERIC).to_string()
    });
    let send = async |PlannedPart { number, bytes, is_saved, can_shrink }| {
        let (path, offset) = (format!("{path}/parts/{number}"), bytes.start);
        let request = |to: &Gateway| {
            let request = to.request(Method::PUT, &path).header(Multipart::OFFSET_HEADER, offset);
            destination
                .iter()
                .fold(request, |it, name| it.header(Multipart::DESTINATION_HEADER, name))
        };
        match is_saved {
            true => upload.meter.add(bytes.end - offset),
            false => _ = upload.send(bytes, can_shrink, request).await?,
        }
        anyhow::Ok(())
    };
    loop {
        let (saved, stripe) = upload.api().attempt(async |to| saved_parts(to, &path).await).await?;
        let parts = plan(upload.size, stripe, upload.window.longest(), &saved)?;
        let count = parts.len() as u32;
        match stream::iter(parts).map(&send).buffer_unordered(MOST_AT_ONCE).try_collect().await {
            Ok(()) => return upload.finish(count, began).await,
            Err(error) => ensure!(error.is::<TooLong>(), error),
        }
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
