//! `local`: a whole cluster on this machine, each of its members a process of its own.

mod cluster_dir;
mod launch;
pub mod mounts;
mod pid;
mod ports;
mod recovery;
mod up;

use std::{
    num::NonZero,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Parser;
use protocol::{fleet::Schedule, report::Status, to_coordinator::GetStatus};
use serde::{Deserialize, Serialize};

pub use self::{cluster_dir::ClusterDir, recovery::recover_ledger, up::up};
use self::{cluster_dir::Role, launch::launch};
use crate::{
    coordinators::{Coordinators, LEDGER_TIMEOUT},
    parameters::ClusterParameters,
    process::interruption,
    roles::{DiskKind, S3Domains},
};

/// For thousands of processes to start on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(90);

/// For a process to find fault with its directory or its port, when it has nobody to join.
const GLANCE: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster, or start again the one in the directory
    Up {
        #[command(flatten)]
        place: Place,
        /// Return once uploads work, and leave it running
        #[arg(long)]
        detach: bool,
        #[command(flatten, next_help_heading = "If the cluster is new")]
        shape: Box<Shape>,
    },
    /// Start empty nodes and print their names. They get shards at the next epoch
    Add {
        #[command(flatten)]
        place: Place,
        count: usize,
    },
    /// Start stopped processes again, on whatever is now in their data directories
    Start {
        #[command(flatten)]
        place: Place,
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Stop every process. The data stays
    Down {
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
pub struct Place {
    /// The cluster's directory
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

#[derive(Clone, PartialEq, Parser, Serialize, Deserialize)]
pub struct Shape {
    #[arg(long, default_value = "20", value_name = "COUNT")]
    nodes: NonZero<usize>,
    #[arg(long, default_value = "1", value_name = "COUNT")]
    gateways: NonZero<usize>,
    #[arg(long, default_value = "1", value_name = "COUNT")]
    coordinators: NonZero<usize>,
    /// Put the nodes in failure domains of this many [default: each in its own]
    #[arg(long, value_name = "COUNT")]
    rack_size: Option<NonZero<usize>>,
    /// Whether the nodes' disks seek
    #[arg(long, value_enum, default_value_t, value_name = "KIND")]
    disk_kind: DiskKind,
    /// postgres://USER@HOST/DATABASE [default: SQLite, in the directory]
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    #[command(flatten)]
    s3_domains: S3Domains,
    #[command(flatten)]
    pub parameters: ClusterParameters,
    /// How often the epoch changes by itself
    #[arg(long, default_value = "never", value_name = "EVERY")]
    auto_epoch: Schedule,
}

impl Shape {
    fn least_grace(&self) -> Duration {
        self.parameters.settings.least_grace.unwrap_or_default()
    }

    fn delete_after(&self) -> Duration {
        self.parameters.settings.delete_after.unwrap_or(self.parameters.settings.dead_after)
    }
}

impl Default for Shape {
    fn default() -> Shape {
        Shape::parse_from(["up"])
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Up { place, detach, shape } => {
                // From before, or a signal that came just as it was up would be lost.
                let interruption = interruption()?;
                let (cluster_dir, status) = up(&place.dir, &shape).await?;
                greet(&cluster_dir, &status);
                drop(cluster_dir);
                if detach {
                    return Ok(());
                }
                println!("Ctrl-C stops it. The data stays.");
                interruption.await;
                down(&place.dir).await
            }
            Command::Add { place, count } => {
                add(&place.dir, count).await?.iter().for_each(|name| println!("{name}"));
                Ok(())
            }
            Command::Start { place, names } => start(&place.dir, &names).await,
            Command::Down { place } => down(&place.dir).await,
        }
    }
}

fn greet(cluster_dir: &ClusterDir, status: &Status) {
    let (dir, Status { epoch, shards, tolerate, nodes_can_fail, .. }) =
        (cluster_dir.dir.display(), status);
    println!("The cluster in {dir} is up, at epoch {epoch}.");
    println!("Its code is {}.", crate::status::code(status));
    println!(
        "Of its {shards} shards {tolerate} may fail, which is any {nodes_can_fail} of its nodes."
    );
    println!("  export SHARDTIDE_ENDPOINT={}", cluster_dir.gateways().join(","));
    println!("  export SHARDTIDE_TOKEN=$(cat '{dir}/token')");
    println!("And for S3, with the keys that are also in cluster.json:");
    println!("  export AWS_ENDPOINT_URL={}", cluster_dir.s3_endpoints()[0]);
    println!("  eval \"$(shardtide token s3)\"");
    status.warnings.iter().for_each(|warning| eprintln!("Warning: {warning}"));
}

pub async fn add(dir: &Path, count: usize) -> Result<Vec<String>> {
    let mut cluster_dir = ClusterDir::open(dir)?;
    let coordinators = Coordinators::of(&cluster_dir)?;
    coordinators
        .ask(&GetStatus, LEDGER_TIMEOUT)
        .await
        .context("new nodes would have nobody to join")?;
    cluster_dir.check_has_coordinator()?;
    let nodes = cluster_dir.enlist(Role::Node, count)?;
    launch(&mut cluster_dir, &nodes).await?.wait(TIMEOUT).await?.all_ready()?;
    Ok(nodes.into_iter().map(|index| cluster_dir.process(index).name.clone()).collect())
}

async fn start(dir: &Path, names: &[String]) -> Result<()> {
    let mut cluster_dir = ClusterDir::open(dir)?;
    let named = names.iter().map(|name| cluster_dir.find(name)).collect::<Result<Vec<_>>>()?;
    let (first, rest): (Vec<_>, Vec<_>) =
        named.into_iter().partition(|&index| cluster_dir.process(index).role == Role::Coordinator);
    let (first, rest) =
        (launch(&mut cluster_dir, &first).await?, launch(&mut cluster_dir, &rest).await?);
    let coordinators = Coordinators::of(&cluster_dir)?;
    // They may be waiting for a process that somebody else is about to start.
    drop(cluster_dir);
    let first = first.wait(LEDGER_TIMEOUT).await?;

    // Only by joining does a node learn that its directory is another cluster's.
    let joinable = tokio::time::timeout(GLANCE, coordinators.ask(&GetStatus, GLANCE)).await;
    let time_limit = if matches!(joinable, Ok(Ok(_))) { LEDGER_TIMEOUT } else { GLANCE };
    let rest = rest.wait(time_limit).await?;
    first.all_alive().and(rest.all_alive())
}

pub async fn down(dir: &Path) -> Result<()> {
    ClusterDir::open(dir)?.stop().await
}

/// Ends a process as a crash would.
pub fn crash(dir: &Path, name: &str) -> Result<()> {
    let cluster_dir = ClusterDir::open(dir)?;
    let pid =
        cluster_dir.process(cluster_dir.find(name)?).pid.as_ref().context("it never started")?;
    pid.signal(nix::sys::signal::Signal::SIGKILL);
    Ok(())
}
