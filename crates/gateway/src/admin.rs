//! What operators ask for. Nearly all of it is passed on to a coordinator.

use std::time::Duration;

use axum::{
    extract::{Path, Query},
    http::StatusCode,
};
use protocol::{
    Cause, ContentId, Right,
    catalog::Edit,
    processes::{GetTargets, TargetGroup},
    report::{Advanced, BlobHealth, Forecast, Retired, Status},
    to_coordinator::{Advance, GetStatus, Maintain, OnBehalf, PlanEpoch, PreviewEpoch, Retire},
};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use crate::{
    Answer,
    auth::{Inspector, Observer, Operator},
    json::Json,
    problem::Problem,
};

/// How long a command that has taken effect waits to hear what the change will be like.
const PREVIEW_WITHIN: Duration = Duration::from_secs(3);

/// See the epoch, the nodes and any change in progress
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = Status)))]
pub async fn status(observer: Observer) -> Answer<Status> {
    let gateway = observer.any_scope();
    let mut status = gateway.client.status().await?;
    let clocks = gateway.client.warnings_of_clocks(&gateway.name);
    status.warnings.retain(|it| !clocks.contains(it));
    status.warnings.extend(clocks);
    if observer.grant.sees_every_name() {
        return Ok(Json(status));
    }
    // Warnings name objects.
    let loss = match observer.grant.may(Right::List) {
        true => "Some blobs are lost. `shardtide fixity` shows whether any is within your scope.",
        false => "Some blobs are lost. An operator's token shows which.",
    };
    let warnings = Vec::from_iter((!status.lost_blobs.is_empty()).then(|| loss.into()));
    Ok(Json(Status { lost_blobs: vec![], warnings, secret_warnings: vec![], ..status }))
}

/// List where every process serves its metrics, for Prometheus's HTTP service discovery
#[utoipa::path(get, path = "/v1/targets", responses((status = 200, body = Vec<TargetGroup>)))]
pub async fn targets(observer: Observer) -> Answer<Vec<TargetGroup>> {
    Ok(Json(observer.unscoped()?.client.call_with_retries(&GetTargets {}).await?))
}

/// See what the next change would do
#[utoipa::path(get, path = "/v1/epoch/plan", responses((status = 200, body = Forecast)))]
pub async fn plan(observer: Observer) -> Answer<Forecast> {
    let gateway = observer.unscoped()?;
    Ok(Json(match observer.grant.may(Right::Operate) {
        true => gateway.client.call(&PlanEpoch).await?,
        false => gateway.client.call(&PreviewEpoch {}).await?,
    }))
}

/// Start a change
#[utoipa::path(post, path = "/v1/epoch/advance", responses((status = 200, body = Advanced)))]
pub async fn advance(operator: Operator, Json(mut call): Json<Advance>) -> Answer<Advanced> {
    let gateway = operator.unscoped()?;
    // A restored ledger that is trusted has newer blobs deleted, and revoked tokens work again.
    if call.trust_ledger && !operator.grant.may(Right::Administer) {
        return Err(Problem::new(StatusCode::FORBIDDEN, "--trust-ledger takes an admin's token"));
    }
    if call.from.is_none() {
        // The call may go to a second coordinator after the first has carried it out.
        call.from = Some(gateway.client.call(&GetStatus).await?.epoch);
        gateway.client.check_not_held_up().await?;
    }
    // The coordinator checks it too, but its refusal would be a 400.
    gateway.client.confirm_token().await?;
    let epoch = gateway.client.call(&OnBehalf(gateway.client.dated_requester(), call)).await?;
    let view = timeout(PREVIEW_WITHIN, gateway.client.refresh_view()).await;
    let change =
        view.iter().flatten().flat_map(|it| &it.fleet.changes).find(|it| it.epoch == epoch);
    let bound_seconds = change.map(|it| it.due.saturating_sub(it.began).as_secs_f64());
    Ok(Json(Advanced { epoch, bound_seconds }))
}

/// Mark nodes to leave at the next epoch
#[utoipa::path(post, path = "/v1/nodes/retire", responses((status = 200, body = Retired)))]
pub async fn retire(operator: Operator, Json(call): Json<Retire>) -> Answer<Retired> {
    let gateway = operator.unscoped()?;
    let client = &gateway.client;
    command_and_save(client, call.clone()).await?;
    let forecast = timeout(PREVIEW_WITHIN, client.call(&PreviewEpoch {})).await;
    let warning = forecast.ok().and_then(|forecast| forecast.ok()?.warning);
    Ok(Json(Retired { names: call.names, undo: call.undo, warning }))
}

/// Let nodes be away for a while without being replaced
#[utoipa::path(post, path = "/v1/nodes/maintenance", responses((status = 200, body = Maintain)))]
pub async fn maintain(operator: Operator, Json(call): Json<Maintain>) -> Answer<Maintain> {
    let gateway = operator.unscoped()?;
    command_and_save(&gateway.client, call.clone()).await?;
    Ok(Json(call))
}

/// It takes effect with no node up, since that is how an operator gets out of trouble. But it succeeds only
/// once it would outlive the ledger.
async fn command_and_save(
    client: &client::Client,
    command: impl Edit<Outcome = ()>,
) -> client::Result<()> {
    let send = |command| async move { client.relay(&command).await.map(|()| command) };
    if client.try_to_save(&client.command_by(command, send).await?).await {
        return Ok(());
    }
    let why = "this has taken effect, but too few nodes have stored it, so a rebuild may miss it. Repeat it once they are back";
    Err(client::Error::unavailable(Cause::Nodes, why))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HowToCheck {
    /// Has the nodes read the blob first, for a few seconds. Otherwise they know only of rot that they have met.
    #[serde(default)]
    read: bool,
    /// The stripe at which they begin. To have all read, give each answer's `read_to` until that is the last.
    #[serde(default)]
    from: usize,
}

/// See how many shards have each of a blob's stripes
#[utoipa::path(
    get, path = "/v1/blobs/{id}/health", params(("id" = ContentId, Path), HowToCheck),
    responses((status = 200, body = BlobHealth)),
)]
pub async fn health(
    inspector: Inspector,
    Path(id): Path<ContentId>,
    Query(how): Query<HowToCheck>,
) -> Answer<BlobHealth> {
    let gateway = inspector.for_blob(id).await?;
    Ok(Json(gateway.client.health_after(id, how.read.then_some(how.from)).await?))
}
