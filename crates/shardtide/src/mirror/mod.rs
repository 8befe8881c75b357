//! `mirror`: keeping the same bucket of another cluster in step.
//!
//! It compares every key once, and from then on those that events name. An event only says where to
//! look, so one that is handled twice does no harm.

mod checkpoint;
mod conflicts;
mod edits;
mod everything;
mod evidence;
mod expired;
mod history;
mod key;
mod keys;
mod last_name;
mod meters;
mod past;
mod plan;
mod rebuilt;
mod removals;
mod rounds;
mod settings;
mod sites;

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::Result;
use reqwest::Url;
use serde_json::json;
use tokio::time::sleep;

use self::{everything::Everything, meters::Meters, rounds::Mirror, sites::Sites};
use crate::{
    api::Connection,
    bucket::Bucket,
    failure::{Failures, may_pass},
    output::{self, Output},
    transfer::SendWindow,
};

const POLL_EVERY: Duration = Duration::from_secs(1);

/// For anything but an outage of a ledger.
const RETRY_FOR: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Command {
    /// The bucket, or only its keys that begin with a prefix. `s3://` alone is every bucket, with its
    /// settings, and the tokens and groups
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    url: String,
    /// The other cluster: a gateway's URL, or several with commas
    #[arg(long, required = true, value_name = "URL", value_delimiter = ',')]
    to: Vec<Url>,
    /// Its token. Other users can see flags, so prefer the variable, or --config
    #[arg(long, env = "SHARDTIDE_TO_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    to_token: Option<String>,
    /// The authority that signed its HTTPS certificates, if it isn't a public one
    #[arg(long, env = "SHARDTIDE_TO_CA_FILE", value_name = "FILE.pem")]
    to_ca_file: Option<PathBuf>,
    /// Keep going, through any outage. Started again, it goes on from where it was
    #[arg(long)]
    follow: bool,
    /// Pass on the deletions that the original's events record, past ones too
    #[arg(long)]
    delete: bool,
    /// Undo what has been saved, tagged or deleted at the copy, as by an editor there
    #[arg(long, conflicts_with = "follow")]
    overwrite: bool,
    /// Serve /metrics here, to anyone
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let Command {
            url,
            to,
            to_token,
            to_ca_file,
            follow,
            delete,
            overwrite,
            metrics,
            output,
            cluster,
        } = self;
        let only = (url != "s3://").then(|| Bucket::parse(&url)).transpose()?;
        let to = Connection { endpoint: to, token: to_token, ca_file: to_ca_file };
        let clusters = [cluster.open()?, to.open_from("--to", "SHARDTIDE_TO_TOKEN or --to-token")?];
        let [from, to] =
            clusters.map(|api| api.retrying_for(RETRY_FOR).waiting_for_ledger().sticky());
        let (meters, window) = (&Meters::default(), SendWindow::default());
        if let Some(address) = metrics {
            meters.serve(address).await?;
        }
        let (passes_deletions, overwrites) = (delete, overwrite);
        if let Some((bucket, prefix)) = &only {
            let (sites, window) =
                (Sites { from, to, bucket, prefix, is_everything: false }, &window);
            let mirror =
                Mirror { sites, passes_deletions, overwrites, follow, window, meters, output };
            if follow { keep_following(&mirror).await } else { mirror.once().await }?
        } else {
            let all = Everything {
                from,
                to,
                passes_deletions,
                overwrites,
                follow,
                window,
                meters,
                output,
            };
            if follow { all.keep_following().await } else { all.once().await }?
        }
        let (changes, bytes) = (meters.changes.get(), meters.sent_bytes.get());
        let is_exact = meters.inexact_keys.get() == 0;
        let verdict = match is_exact {
            true => "The copy is in step.",
            false => "The copy has every version, but some with another date or ETag.",
        };
        let mut text = format!("{verdict} Changes: {changes}. Sent: {}.", output::size(bytes));
        if meters.own_keys.get() > 0 {
            text += " It also has keys of its own, which a run the other way would copy.";
        }
        output.show(&json!({"changes": changes, "sent_bytes": bytes, "exact": is_exact}), text)
    }
}

/// A follower says each trouble once, and goes on. Even a bucket or a token that has gone may come back.
#[derive(Default)]
struct Troubles {
    last: Option<String>,
}

impl Troubles {
    /// Says whether there was none.
    fn report(&mut self, outcome: Result<()>) -> bool {
        let why = outcome.err().map(|error| format!("{error:#}"));
        if let Some(why) = why.as_ref().filter(|_| why != self.last) {
            eprintln!("{why}; trying again");
        }
        self.last = why;
        self.last.is_none()
    }
}

async fn keep_following(mirror: &Mirror<'_>) -> Result<()> {
    let (mut place, mut has_worked, mut troubles) = (None, false, Troubles::default());
    loop {
        let outcome = match mirror.round(&mut place, false, &mut Failures::default()).await {
            Err(error) if !has_worked && !may_pass(&error) => return Err(error),
            outcome => outcome,
        };
        let has_more = matches!(outcome, Ok(true));
        has_worked |= troubles.report(outcome.map(drop));
        if !has_more {
            sleep(POLL_EVERY).await;
        }
    }
}
