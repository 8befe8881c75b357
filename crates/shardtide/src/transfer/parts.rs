//! Sending a large file in parts, so that nothing that has been saved is sent again, whether it
//! is a gateway that fails or this process.

use std::num::NonZeroU64;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::catalog::{Multipart, SavedPart, Since};
use reqwest::Method;

use super::upload::{Upload, Uploaded, safe_copy};
use crate::{
    api::{Gateway, exchange, json, success},
    failure::{is_conflict, is_not_found, later},
};

/// So many are ready to go, and the window decides how many do.
const MOST_AT_ONCE: usize = 32;

/// Whole stripes, and as few as the limit on parts allows: that is the most that an interruption
/// loses of each request.
fn part_len(file_size: u64, fills_a_stripe: NonZeroU64) -> u64 {
    file_size.div_ceil(Multipart::MOST_PARTS.into()).next_multiple_of(fills_a_stripe.get())
}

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
        return outcome;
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

async fn resume(upload: &Upload<'_>, began: Option<Since>) -> Result<Uploaded> {
    let path = format!("/v1/uploads/{}", upload.id);
    let (saved, fills_a_stripe) =
        upload.api().attempt(async |to| saved_parts(to, &path).await).await?;
    // An empty blob has one empty part.
    let end = upload.size.max(1);
    let len = part_len(end, fills_a_stripe);
    let send = async |(number, start): (u32, u64)| {
        let (size, path) = (len.min(upload.size - start), format!("{path}/parts/{number}"));
        match saved.contains(&SavedPart { number, size }) {
            true => upload.meter.add(size),
            false => {
                _ = upload.send(start..start + size, |to| to.request(Method::PUT, &path)).await?
            }
        }
        anyhow::Ok(())
    };
    let parts = stream::iter((1..).zip((0..end).step_by(len as usize)));
    parts.map(&send).buffer_unordered(MOST_AT_ONCE).try_collect::<()>().await?;
    upload.finish(end.div_ceil(len) as u32, began).await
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
}
