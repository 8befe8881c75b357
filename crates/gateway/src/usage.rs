//! Usage and quotas.

use std::collections::BTreeMap;

use axum::{
    extract::{Path, Query},
    http::StatusCode,
};
use protocol::{
    ContentId, Grant, Right,
    usage::{Account, AccountKind, GetUsage, ListedUsage, Quota, SetQuota, UsageReport},
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Answer,
    auth::{Adder, Admin, Observer},
    json::Json,
    problem::Problem,
    resumable::upload_of,
    tokens::require_upgrade,
};

/// See how much each bucket, group and token has, and its quota
///
/// A token with scopes is shown its own, its groups', and that of each bucket which it covers whole.
#[utoipa::path(get, path = "/v1/usage", responses((status = 200, body = UsageReport)))]
pub async fn usage(observer: Observer) -> Answer<UsageReport> {
    let (client, grant) = (&observer.any_scope().client, &observer.grant);
    require_upgrade(client, "counting usage").await?;
    let (mut all, mut after, mut is_counting) = (BTreeMap::new(), None, false);
    loop {
        let page = client.call_with_retries(&GetUsage { after }).await?;
        after = page.accounts.last().filter(|_| page.has_more).map(|it| it.0.clone());
        is_counting |= page.is_counting;
        all.extend(page.accounts.into_iter().filter(|it| is_shown(grant, &it.0)));
        if after.is_none() {
            break;
        }
    }
    let access = client.refresh_view().await?.access;
    for (account, _) in access.quotas().filter(|it| is_shown(grant, it.0)) {
        all.entry(account.clone()).or_default();
    }
    let listed =
        |(account, usage)| ListedUsage { quota: access.quota_of(&account), account, usage };
    Ok(Json(UsageReport { accounts: all.into_iter().map(listed).collect(), is_counting }))
}

fn is_shown(grant: &Grant, Account { kind, name }: &Account) -> bool {
    grant.sees_every_name()
        || match kind {
            AccountKind::Bucket => grant.covers(Right::List, name, ""),
            AccountKind::Group => grant.groups.contains(name),
            AccountKind::Token => grant.name == *name,
        }
}

async fn set(admin: Admin, account: &str, quota: Option<Quota>) -> Result<(), Problem> {
    let client = &admin.unscoped()?.client;
    let account = account.parse().map_err(|why| Problem::new(StatusCode::BAD_REQUEST, why))?;
    require_upgrade(client, "a quota").await?;
    Ok(client.revise(SetQuota { account, quota }).await?)
}

/// Set a quota
///
/// An upload that would exceed it gets 403. What is hidden can take as much again.
#[utoipa::path(
    put, path = "/v1/quotas/{account}",
    params(("account" = String, Path, description = "A bucket's name, `group:NAME` or `token:NAME`")),
    responses((status = 200, body = Quota)),
)]
pub async fn set_quota(
    admin: Admin,
    Path(account): Path<String>,
    Json(quota): Json<Quota>,
) -> Answer<Quota> {
    set(admin, &account, Some(quota)).await.map(|()| Json(quota))
}

/// Remove a quota
#[utoipa::path(
    delete, path = "/v1/quotas/{account}", params(("account" = String, Path)), responses((status = 204)),
)]
pub async fn clear_quota(admin: Admin, Path(account): Path<String>) -> Result<StatusCode, Problem> {
    set(admin, &account, None).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Intent {
    key: String,
    size: u64,
    /// Its content ID, if this token may have saved parts of it.
    id: Option<ContentId>,
}

/// Ask whether the quotas have room for an object, before sending it in parts
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/room", params(("bucket" = String, Path), Intent),
    responses((status = 204)),
)]
pub async fn room(
    adder: Adder,
    Path(bucket): Path<String>,
    Query(Intent { key, size, id }): Query<Intent>,
) -> Result<StatusCode, Problem> {
    let (client, name) =
        (&adder.for_keys(&bucket, &key)?.client, s3::validation::name(&bucket, &key)?);
    client.check_room(&name, size, id.map(|it| upload_of(&adder, it))).await?;
    Ok(StatusCode::NO_CONTENT)
}
