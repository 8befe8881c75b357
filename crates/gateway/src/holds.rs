//! Blobs' references: holds, dropping them, and the grace period in which that can be undone.

use axum::{
    extract::{Path, Query, RawQuery},
    http::StatusCode,
};
use protocol::{
    ContentId, Grant, Right,
    catalog::{
        BlobReferences, ChangeRetention, CommitBlob, DropHolds, GetReferences, GetRetention,
        ListBlobs, Listed, Reference, Retention,
    },
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Answer,
    auth::{Adder, Admin, Inspector, Observer, Reader, Writer},
    json::Json,
    problem::Problem,
};

/// Whose holds a request is about, if not its own token's.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Whose {
    /// Another token's name.
    holder: Option<String>,
    /// Everybody's.
    #[serde(default)]
    all: bool,
}

impl Whose {
    fn or(self, own: &Grant) -> Result<Option<String>, Problem> {
        if self.all && self.holder.is_some() {
            return Err(Problem::new(StatusCode::BAD_REQUEST, "give holder or all, but not both"));
        }
        Ok((!self.all).then(|| self.holder.unwrap_or_else(|| own.name.clone())))
    }
}

fn shown_to(grant: &Grant, mut references: BlobReferences) -> Json<BlobReferences> {
    if !grant.sees_every_name() {
        references.holds.retain(|holder| *holder == grant.name);
        references.more_holds = false;
        references.names.retain(|it| {
            it.split_once('/').is_some_and(|it| grant.covers(Right::List, it.0, it.1))
        });
    }
    Json(references)
}

/// Drop a hold
///
/// A blob with no hold and no S3 name stays readable for a grace period, and is then deleted.
/// Only an admin may drop another token's hold. If `all` leaves a blob so, only an admin can read or restore it.
#[utoipa::path(
    delete, path = "/v1/blobs/{id}", params(("id" = ContentId, Path), Whose),
    responses((status = 200, body = BlobReferences, description = "The references that remain")),
)]
pub async fn drop_hold(
    writer: Writer,
    Path(id): Path<ContentId>,
    Query(whose): Query<Whose>,
) -> Answer<BlobReferences> {
    let gateway = writer.for_blob(id).await?;
    let holder = whose.or(&writer.grant)?;
    if holder.as_ref() != Some(&writer.grant.name) && !writer.grant.may(Right::Administer) {
        return Err(Problem::new(StatusCode::FORBIDDEN, "only an admin may drop others' holds"));
    }
    Ok(shown_to(&writer.grant, gateway.client.edit(DropHolds(id, holder)).await?))
}

/// Hold a blob that exists
///
/// This restores one that is in its grace period. If the blob is known to be lost the answer is
/// 503, but it is held all the same, since its nodes may come back.
#[utoipa::path(
    put, path = "/v1/blobs/{id}/hold", params(("id" = ContentId, Path)),
    responses((status = 200, body = BlobReferences)),
)]
pub async fn hold(
    adder: Adder,
    Path(id): Path<ContentId>,
    RawQuery(query): RawQuery,
) -> Answer<BlobReferences> {
    let gateway = adder.for_hold(id).await?;
    // Such as `holder`, which dropping a hold takes.
    if query.is_some_and(|query| !query.is_empty()) {
        return Err(Problem::new(StatusCode::BAD_REQUEST, "a hold takes no parameters"));
    }
    gateway
        .client
        .commit_blob(CommitBlob {
            id,
            source: None,
            reference: Reference::Hold(adder.grant.name.clone()),
        })
        .await?;
    gateway
        .client
        .check_not_lost(id)
        .await
        .map_err(|why| client::Error::unavailable(why.cause(), format!("it is held, but {why}")))?;
    Ok(shown_to(&adder.grant, gateway.client.ask(&GetReferences(id)).await?))
}

/// See a blob's references
#[utoipa::path(
    get, path = "/v1/blobs/{id}/references", params(("id" = ContentId, Path)),
    responses((status = 200, body = BlobReferences)),
)]
pub async fn references(inspector: Inspector, Path(id): Path<ContentId>) -> Answer<BlobReferences> {
    let gateway = inspector.for_blob(id).await?;
    Ok(shown_to(&inspector.grant, gateway.client.ask_vouched(&GetReferences(id)).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// Another token's name.
    holder: Option<String>,
    /// Every blob, held or not.
    #[serde(default)]
    all: bool,
    /// The last ID of the page before.
    after: Option<ContentId>,
}

/// List the blobs that a token holds
#[utoipa::path(
    get, path = "/v1/blobs", params(Which),
    responses((status = 200, body = [Listed], description = "Up to 1,000, in the order of their IDs")),
)]
pub async fn list(
    reader: Reader,
    Query(Which { holder, all, after }): Query<Which>,
) -> Answer<Vec<Listed>> {
    let holder = Whose { holder, all }.or(&reader.grant)?;
    let is_own = holder.as_ref() == Some(&reader.grant.name);
    let gateway = if is_own { reader.any_scope() } else { reader.unscoped()? };
    let mut page: Vec<Listed> = gateway.client.ask(&ListBlobs { holder, after }).await?;
    let lost = gateway.client.lost_blobs(page.iter().map(|it| it.id).collect()).await?;
    page.iter_mut().for_each(|it| it.lost = lost.contains(&it.id));
    Ok(Json(page))
}

/// See how long unreferenced blobs and unfinished uploads are kept
#[utoipa::path(get, path = "/v1/retention", responses((status = 200, body = Retention)))]
pub async fn retention(observer: Observer) -> Answer<Retention> {
    let gateway = observer.any_scope();
    Ok(Json(gateway.client.relay(&GetRetention).await?))
}

/// Change how long they are kept, those that are already waiting too
#[utoipa::path(patch, path = "/v1/retention", responses((status = 200, body = Retention)))]
pub async fn change_retention(
    admin: Admin,
    Json(change): Json<ChangeRetention>,
) -> Answer<Retention> {
    let gateway = admin.unscoped()?;
    let client = &gateway.client;
    let changed = client.command_by(change, |command| async move {
        let outcome = client.call_with_retries(&command).await?.map_err(client::Error::from);
        client.saved(&command, outcome).await
    });
    Ok(Json(changed.await?))
}
