//! `epoch plan` and `epoch advance`.

use std::{
    io::{IsTerminal, stderr},
    time::Duration,
};

use anyhow::Result;
use protocol::{
    Epoch,
    report::{Advanced, Forecast, Progress, Status},
    to_coordinator::Advance,
};
use tokio::time::{Instant, sleep};

use crate::{
    api::{Api, Connection},
    failure::later,
    output::{self, Output, size, time},
};

/// Long enough to sit out a restart of the gateways, or a failover of the ledger.
const TIMEOUT: Duration = Duration::from_secs(120);

const POLL_EVERY: Duration = Duration::from_millis(250);

/// How often progress is printed where there is no terminal to draw it on.
const LOG_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what the next change would do
    Plan {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Start the change
    Advance {
        /// Return once it has finished
        #[arg(long)]
        wait: bool,
        /// Do nothing if the cluster is already past this epoch, so that a retry is safe
        #[arg(long, value_name = "EPOCH")]
        from: Option<u32>,
        /// Refuse if its bound is longer, as it can be if a node's health has changed since the plan
        #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
        max_bound: Option<Duration>,
        /// Take the place of a change that can't finish
        #[arg(long)]
        supersede: bool,
        /// Go ahead though too few nodes are left to check the ledger. Never after a restore
        #[arg(long)]
        trust_ledger: bool,
        /// Form a first committee though another cluster's nodes have called. Never if its ledger is lost
        #[arg(long)]
        new_cluster: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Plan { output, cluster } => {
                let forecast: Forecast = cluster.open()?.get("/v1/epoch/plan").await?;
                output.show(&forecast, describe_forecast(&forecast))
            }
            Command::Advance {
                wait,
                from,
                max_bound,
                supersede,
                trust_ledger,
                new_cluster,
                output,
                cluster,
            } => {
                let api = cluster.open()?;
                let (from, max_bound_seconds) =
                    (from.map(Epoch), max_bound.map(|it| it.as_secs_f64()));
                let command = Advance {
                    from,
                    supersede,
                    trust_ledger,
                    new_cluster,
                    max_bound_seconds,
                    previewed: None,
                };
                let advanced @ Advanced { epoch, bound_seconds } = advance(&api, command).await?;
                let bound = bound_seconds.map_or("`shardtide status` has its bound".into(), |it| {
                    format!("takes at most {}", time(it))
                });
                let begun = format!("The change to epoch {epoch} has begun, and {bound}.");
                if !wait {
                    return output.show(&advanced, begun);
                }
                eprintln!("{begun}");
                let status = finish(&api, epoch).await?;
                let (epoch, last) = (status.epoch, status.changes.last());
                let done = format!("The change to epoch {epoch} has finished{}.", without(&status));
                output
                    .show(&Advanced { epoch, bound_seconds: last.map(|it| it.bound_seconds) }, done)
            }
        }
    }
}

pub async fn advance(api: &Api, command: Advance) -> Result<Advanced> {
    let status = api.status().await?;
    let from = command.from.unwrap_or(status.epoch);
    if status.changing && from == status.epoch && !command.supersede {
        return Err(later(format!(
            "the change to epoch {from} is still running; wait for it, or use --supersede"
        )));
    }
    if from == status.epoch {
        status.plan_warnings.iter().for_each(|warning| eprintln!("Warning: {warning}"));
    }
    // Giving up on a lost answer would leave the caller unsure whether the change has begun.
    let command = Advance { from: Some(from), ..command };
    api.retrying_for(TIMEOUT).post("/v1/epoch/advance", &command).await
}

/// Shows progress until the change to this epoch has finished, or one that superseded it.
pub async fn finish(api: &Api, epoch: Epoch) -> Result<Status> {
    let api = api.retrying_for(TIMEOUT);
    let bar = output::bar(format!("epoch {epoch}"), "{wide_msg}");
    let mut logged = Instant::now();
    loop {
        let status = api.status().await?;
        if status.epoch >= epoch && !status.changing {
            return Ok(status);
        }
        if let Some(change) = &status.change {
            bar.set_length(change.total_bytes);
            bar.set_position(change.total_bytes.saturating_sub(change.left_bytes));
            bar.set_message(eta(change));
            if !stderr().is_terminal() && logged.elapsed() >= LOG_EVERY {
                eprintln!("Epoch {}, {}", status.epoch, describe_progress(change));
                logged = Instant::now();
            }
        }
        sleep(POLL_EVERY).await;
    }
}

/// Words to follow "finished", if the last change gave up on any nodes.
pub fn without(status: &Status) -> String {
    match status.changes.last().map_or(&[][..], |change| &change.gave_up_on) {
        [] => String::new(),
        names => format!(" without waiting for {}", output::few(names, 3)),
    }
}

pub fn time_taken(change: &Progress) -> String {
    let (elapsed, bound) = (time(change.elapsed_seconds), time(change.bound_seconds));
    match change.late {
        true => format!("LATE: changing for {elapsed}, past its bound of {bound}"),
        false => format!("changing for {elapsed} of at most {bound}"),
    }
}

pub fn time_left(change: &Progress) -> String {
    match change.blocked {
        true => "it can't finish".into(),
        false => format!("about {} left", time(change.left_seconds.max(1.0))),
    }
}

fn eta(change: &Progress) -> String {
    format!("{}; waiting for {}", time_left(change), change.waiting_for)
}

fn describe_progress(change: &Progress) -> String {
    format!(
        "{}: {} of {} to go, {}",
        time_taken(change),
        size(change.left_bytes),
        size(change.total_bytes),
        eta(change)
    )
}

pub fn describe_forecast(forecast: &Forecast) -> String {
    let list = |names| output::few(names, 8);
    let facts = [
        ("Joining", list(&forecast.joining)),
        ("Leaving", list(&forecast.leaving)),
        ("Slices to move", forecast.moved_slices.to_string()),
        ("To copy", size(forecast.move_bytes)),
        ("To rebuild", describe_rebuild(forecast)),
        ("Repair rate", format!("{}/s a node", size(forecast.repair_rate))),
        (
            "Disks deliver",
            forecast.disk_rate.map_or("not yet measured".into(), |it| size(it) + "/s"),
        ),
        ("Reads back", describe_reading_back(forecast)),
        ("A disk's year", describe_year(forecast)),
        ("Takes at most", time(forecast.bound_seconds)),
        ("Full by then", forecast.fill_at_bound.map_or("not known".into(), describe_fill)),
    ];
    let table = output::table(&facts.map(|(label, fact)| [label.into(), fact]));
    table
        + &forecast
            .warning
            .as_ref()
            .map_or(String::new(), |warning| format!("\n\nWarning: {warning}"))
}

fn describe_reading_back(forecast: &Forecast) -> String {
    match forecast.read_back_turns {
        1 => "everything".into(),
        turns => format!(
            "1/{turns} of the slivers; rot that it finds can raise the bound to {}",
            time(forecast.bound_with_rot_seconds)
        ),
    }
}

fn describe_fill(fill: f64) -> String {
    format!("{:.0}%, with uploads like last week's", 100.0 * fill)
}

fn describe_year(forecast: &Forecast) -> String {
    let [read, written] = [forecast.yearly_read_bytes, forecast.yearly_written_bytes].map(size);
    format!("{read} read and {written} written, beside editors' uploads and reads")
}

fn describe_rebuild(forecast: &Forecast) -> String {
    let [stored, sent, read] =
        [forecast.rebuild_bytes, forecast.rebuild_network_bytes, forecast.rebuild_read_bytes]
            .map(size);
    match forecast.rebuild_bytes {
        0 => stored,
        _ => format!("{stored}, for which nodes read {read} and send {sent}"),
    }
}
