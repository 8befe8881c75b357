//! `shardtide fleet`: from one list of hosts to the processes of each machine. See docs/deploying.md.

mod apart;
mod certificates;
mod disks;
pub mod files;
mod hosts;
mod ledger;
mod pack;
mod settings;
mod supervisor;
mod up;

use std::{io::Write, path::PathBuf, time::UNIX_EPOCH};

use anyhow::{Result, ensure};
use tokio::process;

use self::hosts::{Hosts, Role};
pub use self::ledger::watch_ledger_machines;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make MACHINES/HOST for each host, with only the files and secrets that its roles need
    Pack {
        /// The folder with `hosts`. A new fleet's secrets are made there
        #[arg(value_name = "CONFIG")]
        folder: PathBuf,
        machines: PathBuf,
    },
    /// Run this machine's roles until interrupted, and restart any that ends
    Up(up::Up),
    /// Make an admin's token, and print the variables for a shell
    Env {
        /// The folder that was packed, or a gateway's
        #[arg(value_name = "CONFIG")]
        folder: PathBuf,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        crate::privacy::hide_new_files();
        match self {
            Command::Pack { folder, machines } => pack::pack(&folder, &machines),
            Command::Up(up) => up.run().await,
            Command::Env { folder } => print_env(std::path::absolute(folder)?).await,
        }
    }
}

async fn print_env(config: PathBuf) -> Result<()> {
    let hosts = Hosts::read(&config)?;
    let settings = settings::of_role(&config, Role::Gateway)?;
    let url = |host| {
        let has_tls = settings.contains_key("tls-certificate") || pack::certifies(&settings, host);
        format!("http{}://{host}:{}", if has_tls { "s" } else { "" }, Role::Gateway.port())
    };
    let urls = Vec::from_iter(hosts.with(Role::Gateway).map(url)).join(",");
    ensure!(!urls.is_empty(), "no host is a gateway");
    let mut create = process::Command::new(std::env::current_exe()?);
    // Several machines may be asked in one millisecond.
    let name = format!("admin-{}-{:08x}", UNIX_EPOCH.elapsed()?.as_secs(), rand::random::<u32>());
    create.args(["token", "create", &name]);
    create.args(["--role", "admin", "--coordinators", &hosts.addresses(Role::Coordinator)]);
    let token = supervisor::output(create.arg("--secret-file").arg(config.join("secret"))).await?;
    let mut line = format!("export SHARDTIDE_ENDPOINT={urls}");
    if hosts.with(Role::Gateway).any(|host| pack::certifies(&settings, host)) {
        let path = config.join(pack::GATEWAY_AUTHORITY).display().to_string();
        line += &format!(" SHARDTIDE_CA_FILE='{}'", path.replace('\'', r"'\''"));
    }
    writeln!(std::io::stdout(), "{line} SHARDTIDE_TOKEN={token}")?;
    Ok(())
}
