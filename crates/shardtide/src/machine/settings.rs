//! The operator's file for each role, beside the list of hosts.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::CommandFactory;
use toml::Table;

use super::{hosts::Role, ledger::BackupSettings};

/// Refuses a key that `up` gives as a flag, since that would beat it without a word.
pub fn of_role(config: &Path, role: Role) -> Result<Table> {
    let file = role.settings_file();
    if !config.join(&file).try_exists()? {
        return Ok(Table::new());
    }
    let table = crate::config::read(&config.join(&file)).context(file.clone())?;
    ensure!(
        !table.contains_key("domain"),
        "{file} has a domain; write rack=NAME in the machine's line of hosts instead"
    );
    let own = ["secret-file", "listen", "metrics", "coordinators", "name", "advertise", "data-dir"];
    if let Some(key) = own.iter().find(|&&key| table.contains_key(key)) {
        bail!("{file} has {key}, which `fleet up` sets itself");
    }
    Ok(table)
}

pub fn of_backups(config: &Path) -> Result<BackupSettings> {
    of_role(config, Role::Ledger)?.try_into().context("ledger.toml")
}

pub fn check(config: &Path) -> Result<()> {
    for role in [Role::Coordinator, Role::Gateway, Role::Node] {
        of_role(config, role)?;
    }
    of_backups(config).map(drop)
}

/// Also refuses what a role would. `up` doesn't, since the machine's other roles should still run.
pub fn check_thoroughly(config: &Path) -> Result<()> {
    check(config)?;
    let program = crate::Command::command();
    for role in [Role::Coordinator, Role::Gateway, Role::Node] {
        let command = program.find_subcommand(role.name()).expect("each role is a command");
        crate::config::check_file_of(command, &of_role(config, role)?)
            .context(role.settings_file())?;
    }
    Ok(())
}
