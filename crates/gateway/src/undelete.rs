//! Objects that have been deleted or overwritten within the grace period, and bringing them back.

use std::iter::zip;

use axum::{
    extract::{Path, Query},
    http::StatusCode,
};
use client::Error::Denied;
use protocol::{
    Cause, Grant, Right, VersionId,
    catalog::{
        CatalogError, DeleteObjects, HiddenPage, ListHidden, Restoration, Restored, Undelete,
    },
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{Answer, Gateway, auth::Writer, json::Json, problem::Problem};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// Only keys that begin with this.
    #[serde(default)]
    prefix: String,
    /// With `after_version`, the `next` of the page before.
    after_key: Option<String>,
    after_version: Option<VersionId>,
}

/// List the versions that have been deleted or overwritten within the grace period
///
/// They are in the order of their keys, and of one key the oldest first. The bucket may have been
/// deleted. A page may be empty, and yet have a `next`.
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/hidden", params(("bucket" = String, Path), Which),
    responses((status = 200, body = HiddenPage)),
)]
pub async fn hidden(
    writer: Writer,
    Path(bucket): Path<String>,
    Query(Which { prefix, after_key, after_version }): Query<Which>,
) -> Answer<HiddenPage> {
    let gateway = writer.for_keys(&bucket, &prefix)?;
    if after_key.is_some() != after_version.is_some() {
        return Err(Problem::new(StatusCode::BAD_REQUEST, "after_key goes with after_version"));
    }
    let list = ListHidden { bucket, prefix, after: after_key.zip(after_version), now: None };
    let mut page = page_for(gateway, &writer.grant, list).await?;
    // An `undelete` that is run again takes this for proof that the first has worked. But a refusal
    // would keep one from working while graces run on, as they do on full disks.
    page.is_unconfirmed = match gateway.client.confirm_every_edit().await {
        Err(client::Error::Unavailable(Cause::Nodes, _)) => true,
        confirmed => confirmed.map(|()| false)?,
    };
    let lost = gateway.client.lost_blobs(page.versions.iter().map(|it| it.id).collect()).await?;
    page.versions.iter_mut().for_each(|it| it.lost = lost.contains(&it.id));
    Ok(Json(HiddenPage { now: gateway.client.date().into(), ..page }))
}

/// Only an admin sees the versions of an earlier bucket. A scoped token doesn't get their keys in `next`
/// either, so its page goes on until it has a version of its own.
async fn page_for(
    gateway: &Gateway,
    grant: &Grant,
    mut list: ListHidden,
) -> client::Result<HiddenPage> {
    let (mut has_more_for_admins, mut reach_so_far) = (false, None);
    loop {
        list.now = Some(gateway.client.date().into());
        let mut page: HiddenPage = gateway.client.ask(&list).await?;
        // A page that is skipped may have had a version whose blob is gone.
        reach_so_far = page.reach_seconds.into_iter().chain(reach_so_far).min();
        page.reach_seconds = reach_so_far;
        if page
            .bucket_deleted
            .take_if(|it| grant.is_later_than(it, page.bucket_deleted_after))
            .is_some()
        {
            let (versions, next, bucket_deleted_after) = Default::default();
            return Ok(HiddenPage {
                versions,
                next,
                bucket_deleted_after,
                has_more_for_admins: true,
                ..page
            });
        }
        if !grant.may(Right::Administer) {
            has_more_for_admins |= page.versions.iter().any(|it| it.is_of_earlier_bucket);
            page.versions.retain(|it| !it.is_of_earlier_bucket);
        }
        if !grant.may_everywhere(Right::Write) && page.next.is_some() {
            let Some(last) = page.versions.last() else {
                list.after = page.next;
                continue;
            };
            page.next = Some((last.key.clone(), last.version));
        }
        return Ok(HiddenPage { has_more_for_admins, ..page });
    }
}

/// Bring back up to 100 hidden versions
///
/// What they replace is hidden in turn. One that is lost replaces nothing. A deleted bucket is made again, also with an empty list.
#[utoipa::path(
    post, path = "/v1/buckets/{bucket}/undelete", params(("bucket" = String, Path)),
    responses((status = 200, body = [Restored], description = "One for each, in their order")),
)]
pub async fn undelete(
    writer: Writer,
    Path(bucket): Path<String>,
    Json(versions): Json<Vec<Restoration>>,
) -> Answer<Vec<Restored>> {
    if versions.len() > DeleteObjects::MOST_KEYS {
        let why = format!("a request brings back at most {} versions", DeleteObjects::MOST_KEYS);
        return Err(Problem::new(StatusCode::BAD_REQUEST, why));
    }
    let mut are_lost = vec![];
    for it in &versions {
        are_lost.push(would_replace_with_lost(&writer, &bucket, it).await?);
    }
    let versions = Vec::from_iter(zip(versions, &are_lost).filter(|it| !it.1).map(|it| it.0));
    // The ledger refuses them all unless the token covers each. So it does if another edit of one key has
    // overtaken this, and then each half is tried by itself.
    let (mut batches, mut shown) = (vec![&versions[..]], vec![]);
    while let Some(batch) = batches.pop() {
        let edit = Undelete { bucket: bucket.clone(), versions: batch.into() };
        match (writer.any_scope().client.edit(edit).await, batch.len()) {
            (Err(Denied(CatalogError::Overtaken)), 1) => shown.push(Restored::Changed),
            (Err(Denied(CatalogError::Overtaken)), count @ 2..) => {
                let (first, second) = batch.split_at(count / 2);
                batches.extend([second, first]);
            }
            // A refusal would say that nothing has changed.
            (Err(Denied(why)), _) if shown.contains(&Restored::Restored) => {
                let why = format!("only some have been brought back: {why}");
                return Err(client::Error::unavailable(Cause::Other, why).into());
            }
            (answers, _) => shown.extend(answers?.into_iter().map(|answer| match answer {
                Ok(()) => Restored::Restored,
                Err(CatalogError::Unexpected) => Restored::Changed,
                Err(_) => Restored::Gone,
            })),
        }
    }
    for (at, _) in are_lost.iter().enumerate().filter(|it| *it.1) {
        shown.insert(at, Restored::Lost);
    }
    Ok(Json(shown))
}

async fn would_replace_with_lost(
    writer: &Writer,
    bucket: &str,
    Restoration { key, version, replaces, .. }: &Restoration,
) -> Result<bool, Problem> {
    if replaces.is_none() || !writer.any_scope().client.may_have_losses()? {
        return Ok(false);
    }
    let gateway = writer.for_keys(bucket, key)?;
    let before = VersionId(u128::from_be_bytes(version.0).saturating_sub(1).to_be_bytes());
    let list = ListHidden {
        bucket: bucket.into(),
        prefix: key.clone(),
        after: Some((key.clone(), before)),
        now: None,
    };
    let page = page_for(gateway, &writer.grant, list).await?;
    let wanted = page.versions.iter().filter(|it| (&it.key, it.version) == (key, *version));
    let replacing = wanted.filter(|it| it.current.as_ref().is_some_and(|it| !it.is_same));
    Ok(!gateway.client.lost_blobs(replacing.map(|it| it.id).collect()).await?.is_empty())
}
