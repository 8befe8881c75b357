//! The cluster's settings.

use std::collections::BTreeMap;

use axum::extract::Path;
use client::Client;
use protocol::{
    fleet::Setting,
    report::{ChangedSetting, SetRepairRate, SettingValue},
    to_coordinator::ChangeSetting,
};

use crate::{
    Answer,
    auth::{Observer, Operator},
    json::Json,
};

/// See each setting's value, as it would be typed
#[utoipa::path(
    get, path = "/v1/settings", operation_id = "settings", responses((status = 200, body = BTreeMap<String, String>)),
)]
pub async fn list(observer: Observer) -> Answer<BTreeMap<&'static str, String>> {
    let gateway = observer.any_scope();
    let settings = gateway.client.refresh_view().await?.fleet.settings;
    Ok(Json(settings.all().into_iter().map(|it| (it.name(), it.value())).collect()))
}

/// Change a setting
#[utoipa::path(put, path = "/v1/settings/{name}", responses((status = 200, body = ChangedSetting)))]
pub async fn change(
    operator: Operator,
    Path(name): Path<String>,
    Json(SettingValue { value }): Json<SettingValue>,
) -> Answer<ChangedSetting> {
    let gateway = operator.unscoped()?;
    let setting = gateway.client.view()?.fleet.settings.get(&name).and_then(|it| it.parse(&value));
    let setting = setting.map_err(client::Error::from)?;
    let warning = apply(&gateway.client, setting).await?;
    Ok(Json(ChangedSetting { name, value: setting.value(), warning }))
}

/// Set what each node may spend on handoff and repair
#[utoipa::path(put, path = "/v1/repair-rate", responses((status = 200, body = SetRepairRate)))]
pub async fn set_repair_rate(
    operator: Operator,
    Json(call): Json<SetRepairRate>,
) -> Answer<SetRepairRate> {
    let gateway = operator.unscoped()?;
    apply(&gateway.client, Setting::RepairRate(call.bytes_per_second)).await?;
    Ok(Json(call))
}

/// Gives a warning if the nodes have not stored the change.
async fn apply(client: &Client, setting: Setting) -> client::Result<Option<String>> {
    let send = |command| async move { client.relay(&command).await.map(|()| command) };
    let command = client.command_by(ChangeSetting { setting }, send).await?;
    if client.try_to_save(&command).await {
        return Ok(None);
    }
    let warning = "too few nodes have stored this, so it would be lost with the ledger until they \
                   are back";
    tracing::warn!(%setting, "{warning}");
    Ok(Some(warning.into()))
}
