//! What operators ask for. Nearly all of it is passed on to a coordinator.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use protocol::{
    Grant, TokenHash,
    report::{Forecast, Fsck, Status},
    to_coordinator::{
        Advance, GetStatus, GrantToken, PlanEpoch, Retire, RevokeToken, SetRepairRate,
    },
};
use serde_json::{Value, json};

use crate::{
    Gateway,
    auth::{Admin, Reader},
    problem::Problem,
};

type Via = State<Arc<Gateway>>;
type Answer<T = Value> = Result<Json<T>, Problem>;

pub async fn status(State(gateway): Via, _: Reader) -> Answer<Status> {
    Ok(Json(gateway.client.call(&GetStatus).await?))
}

pub async fn plan(State(gateway): Via, _: Reader) -> Answer<Forecast> {
    Ok(Json(gateway.client.call(&PlanEpoch).await?))
}

pub async fn advance(State(gateway): Via, _: Admin, Json(mut call): Json<Advance>) -> Answer {
    if call.from.is_none() {
        // The call may go to a second coordinator after the first has carried it out.
        call.from = Some(gateway.client.call(&GetStatus).await?.epoch);
    }
    Ok(Json(json!({"epoch": gateway.client.call(&call).await?})))
}

pub async fn retire(State(gateway): Via, _: Admin, Json(call): Json<Retire>) -> Answer<Retire> {
    gateway.client.call(&call).await?;
    Ok(Json(call))
}

pub async fn set_repair_rate(
    State(gateway): Via,
    _: Admin,
    Json(call): Json<SetRepairRate>,
) -> Answer<SetRepairRate> {
    gateway.client.call(&call).await?;
    Ok(Json(call))
}

pub async fn fsck(State(gateway): Via, _: Admin) -> Answer<Fsck> {
    Ok(Json(gateway.client.fsck().await?))
}

pub async fn tokens(State(gateway): Via, _: Admin) -> Answer<Vec<Grant>> {
    Ok(Json(gateway.client.refresh_view().await?.access.grants().cloned().collect()))
}

pub async fn create_token(State(gateway): Via, _: Admin, Json(grant): Json<Grant>) -> Answer {
    let token = hex::encode(rand::random::<[u8; 32]>());
    gateway.client.call(&GrantToken(TokenHash::of(&token), grant)).await?;
    Ok(Json(json!({"token": token})))
}

pub async fn revoke_token(State(gateway): Via, _: Admin, Path(name): Path<String>) -> Answer {
    gateway.client.call(&RevokeToken(name.clone())).await?;
    gateway.client.refresh_view().await?;
    Ok(Json(json!({"revoked": name})))
}
