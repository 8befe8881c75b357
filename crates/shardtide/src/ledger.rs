//! `ledger rebuild`.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Result;
use indicatif::ProgressBar;
use protocol::{Volume, fleet::Schedule};
use recovery::{Abandoned, Config, Consent, Report, Status, rebuild};

use crate::{
    failure::usage,
    local,
    output::{self, Output, percent, size, time},
    parameters::SettingsArgs,
    rebuilt_holds::DropHolds,
    roles::secret,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Recover a lost or restored ledger from what the nodes hold
    ///
    /// A backup catches up from the nodes' record of edits, while everything runs. With no backup, or
    /// if the record doesn't reach back to it, every disk is scanned: stop every process first, then start
    /// only the nodes. If it is interrupted, run it again.
    Rebuild(Box<Rebuild>),
    /// Drop the hold `(rebuilt)`, which rebuilds have added, from each blob that has a name or another hold
    ///
    /// It takes an admin's token. If it is interrupted, run it again.
    DropHolds(DropHolds),
    /// What a coordinator starts, to write to SQLite for it
    #[command(hide = true)]
    Writer,
}

#[derive(clap::Args)]
pub struct Rebuild {
    /// An empty database, or better the latest backup; keep a URL with a password in --config
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// For a scan, every node that has data. One that it leaves out can't join until it is emptied
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = crate::text::address)]
    nodes: Vec<String>,
    /// In place of those three, a local cluster's directory. The cluster is restarted
    #[arg(long, value_name = "DIR", conflicts_with_all = ["ledger", "secret_file", "nodes"])]
    dir: Option<PathBuf>,
    /// Scan every disk, even if the backup could catch up without that
    #[arg(long)]
    scan: bool,
    /// Go on without the stripes of which too little is left to read. They are deleted later
    #[arg(long)]
    abandon_fragments: bool,
    /// Go on though blobs that have a hold or a name can't be put together. They then answer 503
    #[arg(long)]
    abandon_blobs: bool,
    /// Go on though these volumes lack more than f shards. Certified blobs may be lost
    #[arg(long, value_name = "VOLUME", value_delimiter = ',')]
    abandon_volumes: Vec<u16>,
    /// Go on though some edits are in neither a backup nor the nodes' record. Their names and locks are
    /// lost, and older tokens are dropped
    #[arg(long)]
    abandon_edits: bool,
    /// Listed nodes that had retired, by name or address, and `none` if no others had. They are only
    /// read from. It asks for this if it can't tell
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    retired: Option<Vec<String>>,
    #[command(flatten)]
    output: Output,
    #[command(flatten, next_help_heading = "If neither a backup nor the nodes have them")]
    settings: SettingsArgs,
    /// How often the epoch changes by itself, or `never`
    #[arg(long, default_value = "7d", value_name = "EVERY")]
    auto_epoch: Schedule,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let flags = match self {
            Command::Rebuild(flags) => flags,
            Command::DropHolds(command) => return command.run().await,
            Command::Writer => {
                // It ends with its coordinator, which has a last transaction to make when both are told
                // to stop.
                let _ignored = crate::process::interruption()?;
                return Ok(::ledger::serve_as_writer().await?);
            }
        };
        let (nodes, line) = (flags.nodes, output::line());
        let show = progress(line.clone());
        let consent = Consent {
            fragments: flags.abandon_fragments,
            blobs: flags.abandon_blobs,
            volumes: flags.abandon_volumes.into_iter().map(Volume).collect(),
            edits: flags.abandon_edits,
            record: flags.abandon_edits,
            others_stay: flags.retired.iter().flatten().any(|it| it == "none"),
            retired: flags.retired.map(|all| all.into_iter().filter(|it| it != "none").collect()),
            tell: Box::new(move |text| line.suspend(|| _ = writeln!(io::stderr(), "{text}."))),
        };
        let report = match (flags.dir, flags.ledger, flags.secret_file) {
            (Some(dir), ..) => local::recover_ledger(&dir, consent, flags.scan, show).await?,
            (None, Some(ledger), Some(secret_file)) => {
                let settings = flags.settings.check(flags.auto_epoch)?;
                let config = Config { ledger, nodes, settings, consent };
                rebuild(config, flags.scan, &secret::read(&secret_file)?, show).await?
            }
            _ => return Err(usage("give --ledger and --secret-file, or --dir")),
        };
        flags.output.show(&report, describe(&report))
    }
}

/// On a terminal it rewrites one line. Otherwise it writes one now and then, for a log.
fn progress(line: ProgressBar) -> impl FnMut(Status) {
    const LOG_EVERY: Duration = Duration::from_secs(30);
    let mut logged = Instant::now();
    move |Status { stage, doing, done, total }| {
        let mut text = format!("Stage {stage} of {}: {doing}", Status::STAGES);
        if total > 0 {
            text += &format!(
                ", {} ({done} of about {total})",
                percent((done as f64 / total as f64).min(1.0))
            );
        }
        if line.is_hidden() && logged.elapsed() >= LOG_EVERY {
            eprintln!("{text}");
            logged = Instant::now();
        }
        line.set_message(text);
    }
}

fn describe(report: &Report) -> String {
    let Report { nodes, blobs, bytes, spare_stripes, abandoned_fragments, .. } = report;
    if let Some(rows) = report.caught_up_rows {
        return format!(
            "Recovered {blobs} blobs, {} in all, from the backup and {rows} rows that {nodes} nodes had \
             recorded since.\nUploads that were in progress have ended. Nodes, gateways and \
             coordinators that are running go on by themselves.",
            size(*bytes)
        );
    }
    let Abandoned { incomplete_blobs, backed_up_blobs, some_blobs, weak_stripes, lost_blobs } =
        &report.abandoned;
    let mut text = format!(
        "Recovered {blobs} blobs, {} in all, from {nodes} nodes.\n\
         Kept {spare_stripes} stripes that no blob needs, and gave up {abandoned_fragments} fragments.\n",
        size(*bytes)
    );
    if *backed_up_blobs > 0 {
        text += &format!("Forgot {backed_up_blobs} blobs that had been deleted.\n");
    }
    if !some_blobs.is_empty() {
        text += &format!(
            "Gave up {lost_blobs} blobs that keep their holds and names, and {incomplete_blobs} that \
             lack a stripe, such as:\n"
        );
        text.extend(some_blobs.iter().map(|id| format!("  {id}\n")));
    }
    if *abandoned_fragments > 0 || !some_blobs.is_empty() {
        text += &format!(
            "The nodes keep what is left of all that for {}. If a missing disk turns up by then, \
             rebuild again with it, from the same backup. Erase no retired node meanwhile.\n",
            time(report.kept_seconds as f64)
        );
    }
    if *weak_stripes > 0 {
        text += &format!("{weak_stripes} stripes are on too few shards until they have healed.\n");
    }
    if !report.empty_nodes.is_empty() {
        text += &format!("Skipped as empty: {}.\n", report.empty_nodes.join(", "));
    }
    text += match report.lacks_edits {
        true => {
            "Some edits of buckets, names and holds are missing, and older tokens are dropped.\n\
             Check `shardtide retention` before anything is deleted: it may be out of date too.\n"
        }
        false => "Buckets, names, holds and tokens have every edit that the nodes had recorded.\n",
    };
    text + "Retirements are the backup's, and those that the nodes had recorded: check `status`."
}
