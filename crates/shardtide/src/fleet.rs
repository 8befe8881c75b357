//! An operator's commands for the fleet and its nodes.

use std::time::Duration;

use anyhow::Result;
use protocol::{
    fleet::RepairRate,
    report::{Retired, SetRepairRate},
    to_coordinator::{Maintain, Retire},
};
use reqwest::Method;

use crate::{
    api::Connection,
    nodes::{self, Choice, Filter},
    output::{Output, few, size, time},
    settings, status, watch,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the margin of safety, any change in progress, and what can be unplugged
    Status {
        /// Show it anew every second
        #[arg(long)]
        watch: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// List the nodes, or some of them. What each stores is a few seconds old
    Nodes {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Mark nodes, living or dead, to leave at the next epoch
    Retire {
        #[command(flatten)]
        choice: Choice,
        /// Keep them after all
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Let nodes be away, as for a reboot, without being replaced. They still count against f
    Maintenance {
        #[command(flatten)]
        choice: Choice,
        /// For how long from now; a day at most
        #[arg(long = "for", default_value = "1h", value_parser = protocol::parse_duration)]
        time: Duration,
        /// End it now
        #[arg(long)]
        end: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Set what each node may spend a second on handoff and repair, also during a change
    RepairRate {
        /// Such as 50MB, or `auto` for what makes each change fit the epoch
        rate: RepairRate,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Status { watch: true, output, cluster } => {
                watch::run(&cluster.open()?, output).await
            }
            Command::Status { watch: false, output, cluster } => {
                let mut status = cluster.open()?.status().await?;
                // As in the table, and not in the order in which they happened to join.
                status.nodes =
                    nodes::in_order(status.nodes.iter().collect()).into_iter().cloned().collect();
                output.show(&status, status::describe(&status))
            }
            Command::Nodes { filter, output, cluster } => {
                let all = cluster.open()?.status().await?.nodes;
                let chosen = filter.apply(&all)?;
                output.show(&chosen, nodes::list(&chosen))
            }
            Command::Retire { choice, undo, output, cluster } => {
                let api = cluster.open()?;
                let (names, retired) = match undo {
                    true => choice.names_to_keep(&api).await?,
                    false => (choice.names_to_retire(&api).await?, vec![]),
                };
                if !retired.is_empty() {
                    let why = format!(
                        "{}: retired already, and left so; to revive such a node and its secret, \
                         give its name",
                        few(&retired, 8)
                    );
                    anyhow::ensure!(!names.is_empty(), why);
                    eprintln!("{why}");
                }
                let retire = Retire { names, undo };
                let retired: Retired =
                    api.for_commands().await?.post("/v1/nodes/retire", &retire).await?;
                retired.warning.iter().for_each(|warning| eprintln!("Warning: {warning}"));
                let outcome = match undo {
                    true => "will stay",
                    false => "will leave at the next epoch; `shardtide epoch plan` shows how",
                };
                output.show(&retired, format!("{} {outcome}.", few(&retire.names, 8)))
            }
            Command::Maintenance { choice, time: lasts, end, output, cluster } => {
                let (api, seconds) = (cluster.open()?, if end { 0 } else { lasts.as_secs() });
                let maintain = Maintain { names: choice.names(&api).await?, seconds };
                api.for_commands()
                    .await?
                    .tell::<Maintain>(Method::POST, "/v1/nodes/maintenance", &maintain)
                    .await?;
                let names = few(&maintain.names, 8);
                let done = match seconds {
                    0 => format!("Maintenance is over for {names}."),
                    _ => format!("{names} may be away for {}.", time(seconds as f64)),
                };
                output.show(&maintain, done)
            }
            Command::RepairRate { rate, output, cluster } => {
                let set = SetRepairRate { bytes_per_second: rate.0 };
                settings::change(&cluster.open()?, "repair-rate", rate.to_string()).await?;
                let rate =
                    rate.0.map_or("the derived rate".into(), |it| format!("up to {}/s", size(it)));
                output.show(&set, format!("Each node repairs at {rate}."))
            }
        }
    }
}
