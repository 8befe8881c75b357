//! Giving a bucket of the copy its original's settings.

use anyhow::{Context, Result};
use protocol::mirrored::{Parcel, Taken};
use reqwest::Method;

use super::{meters::Meters, sites::Sites};
use crate::api::Gateway;

/// A bucket has six settings to change at most.
const MOST_CHANGES: usize = 12;

/// This comes before any object, which would otherwise lack the default retention. Gives what still differs.
pub async fn copy_settings(sites: &Sites<'_>, overwrites: bool, meters: &Meters) -> Result<Taken> {
    let Sites { from, to, bucket, .. } = sites;
    let path = format!("/v1/mirror/buckets/{}", bucket.name);
    let parcel: Parcel = from.get(&path).await.context("the original")?;
    bucket.make(to, false).await.context("the copy")?;
    let query = [("overwrite", overwrites.then_some(true))];
    let request = |to: &Gateway| to.request(Method::POST, &path).query(&query).json(&parcel);
    let mut taken = Taken::default();
    for _ in 0..MOST_CHANGES {
        taken = to.ask(request).await.context("the copy's settings")?;
        meters.changes.inc_by(taken.changes);
        if taken.changes == 0 {
            break;
        }
    }
    Ok(taken)
}
