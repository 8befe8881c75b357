//! The cluster's version.

use protocol::upgrade::{FinishUpgrade, GetUpgrade, Upgrade};

use crate::{
    Answer,
    auth::{Admin, Observer},
    json::Json,
};

/// See the cluster's version, and which each process knows
#[utoipa::path(get, path = "/v1/upgrade", responses((status = 200, body = Upgrade)))]
pub async fn upgrade(observer: Observer) -> Answer<Upgrade> {
    Ok(Json(observer.unscoped()?.client.call_with_retries(&GetUpgrade {}).await?))
}

/// Raise the cluster's version for good, unless it is that high already
#[utoipa::path(post, path = "/v1/upgrade/finish", responses((status = 200, body = Upgrade)))]
pub async fn finish_upgrade(admin: Admin, Json(call): Json<FinishUpgrade>) -> Answer<Upgrade> {
    let gateway = admin.unscoped()?;
    let Upgrade { doubts, .. } = gateway.client.call_with_retries(&GetUpgrade {}).await?;
    gateway.client.edit(call).await?;
    Ok(Json(Upgrade { doubts, ..gateway.client.call_with_retries(&GetUpgrade {}).await? }))
}
