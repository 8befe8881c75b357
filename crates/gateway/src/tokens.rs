//! Tokens and groups.

use axum::{
    extract::{Path, Query},
    http::StatusCode,
};
use client::Client;
use protocol::{
    AccessKey, Grant, LinkId, RpcError, TokenHash,
    links::RevokeLink,
    new_token,
    report::{Created, NewToken, Revoked},
    rights::{ListedGroup, ListedToken, NewGroup, SetGroup, TokenChange, require_version_13},
    to_coordinator::RevokeToken,
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Answer,
    auth::{Admin, Auditor, Observer},
    json::Json,
    problem::Problem,
};

pub fn bad_request(why: RpcError) -> Problem {
    Problem::new(StatusCode::BAD_REQUEST, why)
}

/// An earlier coordinator couldn't even say why it refuses.
pub async fn require_upgrade(client: &Client, what: &str) -> Result<(), Problem> {
    if require_version_13(client.view()?.fleet.version, what).is_ok() {
        return Ok(());
    }
    require_version_13(client.refresh_view().await?.fleet.version, what).map_err(bad_request)
}

/// See this token's name, role, scopes, groups and expiry
#[utoipa::path(get, path = "/v1/whoami", responses((status = 200, body = Grant)))]
pub async fn whoami(observer: Observer) -> Json<Grant> {
    Json(observer.grant)
}

/// List the tokens that have not expired
#[utoipa::path(get, path = "/v1/tokens", responses((status = 200, body = [ListedToken])))]
pub async fn tokens(auditor: Auditor) -> Answer<Vec<ListedToken>> {
    let client = &auditor.unscoped()?.client;
    let (access, now) = (client.refresh_view().await?.access, client.dates().earliest().into());
    let uses = client.last_uses().await?;
    let listed = |token: TokenHash| {
        let grant = access.standing_grant(token).filter(|it| !it.has_expired(now))?;
        let (subject, is_shut_out) =
            (grant.person.clone().map(|it| it.subject), !access.has(token));
        Some(ListedToken {
            grant,
            subject,
            is_shut_out,
            last_used: uses.get(&token.alias()).copied(),
        })
    };
    Ok(Json(access.hashes().filter_map(listed).collect()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    /// Give it the holds that an earlier token has left under its name.
    #[serde(default)]
    take_over_holds: bool,
}

/// Make a token
///
/// A name under which an earlier token still holds blobs is refused, unless they are taken over.
#[utoipa::path(
    post, path = "/v1/tokens", params(Succession), responses((status = 200, body = Created)),
)]
pub async fn create_token(
    admin: Admin,
    Query(Succession { take_over_holds }): Query<Succession>,
    Json(new): Json<NewToken>,
) -> Answer<Created> {
    let gateway = admin.unscoped()?;
    let token = new_token();
    let mut command = gateway.client.dates().grant(new, TokenHash::of(&token), take_over_holds)?;
    let grant = &mut command.grant;
    grant.limit_locks().map_err(bad_request)?;
    if !grant.is_known_to_version_12() {
        // An earlier coordinator couldn't even say why it refuses.
        let version = gateway.client.refresh_view().await?.fleet.version;
        grant.check_known_at(version).map_err(bad_request)?;
    }
    let (scopes, expires) = (grant.scopes.clone(), grant.expires);
    gateway.client.command(command).await?;
    Ok(Json(Created { token, scopes, expires }))
}

/// Change a token's rights. It keeps its secret, its S3 key and its holds
#[utoipa::path(patch, path = "/v1/tokens/{name}", responses((status = 200, body = Grant)))]
pub async fn edit_token(
    admin: Admin,
    Path(name): Path<String>,
    Json(change): Json<TokenChange>,
) -> Answer<Grant> {
    let client = &admin.unscoped()?.client;
    require_upgrade(client, "editing a token").await?;
    client.revise(client.dates().edit_token(name.clone(), change)?).await?;
    let access = client.view()?.access;
    let edited =
        access.named(&name).ok().and_then(|it| access.grant_of(it).or(access.standing_grant(it)));
    let gone = || Problem::new(StatusCode::CONFLICT, "the token has been revoked meanwhile");
    edited.map(Json).ok_or_else(gone)
}

/// Revoke a token and its S3 key, or shut a person out. Its holds stay
#[utoipa::path(delete, path = "/v1/tokens/{name}", responses((status = 200, body = Revoked)))]
pub async fn revoke_token(admin: Admin, Path(name): Path<String>) -> Answer<Revoked> {
    let gateway = admin.unscoped()?;
    let (client, revoke) = (&gateway.client, RevokeToken(name.clone()));
    client.command_by(revoke, |command| async move { client.revoke(&command).await }).await?;
    Ok(Json(Revoked { revoked: name }))
}

/// Revoke one presigned link, by the ID that the record of reads gives it
#[utoipa::path(
    delete, path = "/v1/links/{link}", params(("link" = LinkId, Path)),
    responses((status = 200, body = Revoked)),
)]
pub async fn revoke_link(admin: Admin, Path(link): Path<LinkId>) -> Answer<Revoked> {
    let client = &admin.unscoped()?.client;
    require_upgrade(client, "revoking a link").await?;
    client.revise(RevokeLink { link }).await?;
    Ok(Json(Revoked { revoked: link.to_string() }))
}

/// Get this token's key for S3, which can do the same
#[utoipa::path(get, path = "/v1/access-key", responses((status = 200, body = AccessKey)))]
pub async fn access_key(observer: Observer) -> Answer<AccessKey> {
    let gateway = observer.any_scope();
    let access = gateway.client.view()?.access;
    let key = access.key_of(observer.token, &observer.grant, gateway.secrets.current());
    Ok(Json(key.ok_or(client::Error::from(protocol::catalog::CatalogError::Revoked))?))
}

/// List the groups, with what each allows and who is in it
#[utoipa::path(get, path = "/v1/groups", responses((status = 200, body = [ListedGroup])))]
pub async fn groups(auditor: Auditor) -> Answer<Vec<ListedGroup>> {
    let client = &auditor.unscoped()?.client;
    let access = client.refresh_view().await?.access;
    Ok(Json(access.list_groups(client.dates().earliest().into())))
}

/// Make a group, or replace all that it allows
#[utoipa::path(put, path = "/v1/groups/{name}", responses((status = 200, body = NewGroup)))]
pub async fn set_group(
    admin: Admin,
    Path(name): Path<String>,
    Json(new): Json<NewGroup>,
) -> Answer<NewGroup> {
    let client = &admin.unscoped()?.client;
    require_upgrade(client, "a group").await?;
    client.revise(SetGroup { name, permits: Some(new.permits.clone()) }).await?;
    Ok(Json(new))
}

/// Delete a group that no token is in
#[utoipa::path(delete, path = "/v1/groups/{name}", responses((status = 204)))]
pub async fn delete_group(admin: Admin, Path(name): Path<String>) -> Result<StatusCode, Problem> {
    let client = &admin.unscoped()?.client;
    require_upgrade(client, "a group").await?;
    client.revise(SetGroup { name, permits: None }).await?;
    Ok(StatusCode::NO_CONTENT)
}
