//! `settings`.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::Result;
use protocol::{
    fleet::Setting,
    report::{ChangedSetting, SettingValue},
    to_coordinator::ChangeSetting,
};
use reqwest::Method;

use crate::{
    api::{Api, Connection},
    coordinators::command_and_save,
    failure::usage,
    output::Output,
};

#[derive(clap::Args)]
pub struct Command {
    /// Such as dead-after, auto-epoch or repair-rate [default: all]
    name: Option<String>,
    /// Its new value, as for the coordinator's flag of that name
    value: Option<String>,
    /// Ask the coordinators directly, with the join secret: to lower least-grace
    #[arg(long, value_name = "FILE", requires = "coordinators")]
    secret_file: Option<PathBuf>,
    /// Goes with --secret-file
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = crate::text::address)]
    coordinators: Vec<String>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let Command { name, value, secret_file, coordinators, output, cluster } = self;
        if let Some(path) = secret_file {
            let least = Setting::LeastGrace(Duration::ZERO);
            let value = value.filter(|_| name.as_deref() == Some(least.name()));
            let value = value.ok_or(usage("--secret-file is only for changing least-grace"))?;
            let setting = least.parse(&value).map_err(usage)?;
            command_and_save(&path, &coordinators, ChangeSetting { setting }).await?;
            let (name, value) = (setting.name(), setting.value());
            return output.show(&BTreeMap::from([(name, &value)]), format!("{name}  {value}"));
        }
        let api = cluster.open()?;
        let mut settings: BTreeMap<String, String> = api.get("/v1/settings").await?;
        if let Some(name) = name {
            let Some(old) = settings.remove(&name) else {
                let names = Vec::from_iter(settings.into_keys()).join(", ");
                return Err(usage(format!("there is no setting {name:?}, but there are {names}")));
            };
            let value = match value {
                Some(new) => change(&api, &name, new).await?,
                None => old,
            };
            settings = [(name, value)].into();
        }
        let width = settings.keys().map(String::len).max().unwrap_or(0);
        let lines = settings.iter().map(|(name, value)| format!("{name:width$}  {value}"));
        output.show(&settings, Vec::from_iter(lines).join("\n"))
    }
}

/// Gives the value as the cluster has understood it.
pub async fn change(api: &Api, name: &str, value: String) -> Result<String> {
    let (api, path) = (api.for_commands().await?, format!("/v1/settings/{name}"));
    let changed: ChangedSetting = api.tell(Method::PUT, &path, &SettingValue { value }).await?;
    changed.warning.iter().for_each(|warning| eprintln!("Warning: {warning}."));
    Ok(changed.value)
}
