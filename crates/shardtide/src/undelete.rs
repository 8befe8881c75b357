//! `undelete`: bringing back objects that have been deleted or overwritten.

use std::io::{self, IsTerminal};

use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, stream};
use protocol::{
    catalog::{
        Action, DeleteObjects, HiddenPage, HiddenVersion, Reason, Restoration, Restored, Selection,
        Step,
    },
    fixity::Date,
};
use reqwest::Method;
use serde::Serialize;

use crate::{
    api::{Api, Connection},
    failure::{Failures, usage},
    fsck::bucket_and_prefix,
    output::{self, Output, printable},
};

/// As many batches as a coordinator decides at a time.
const AT_ONCE: usize = 4;

/// Of the 256 KiB that a gateway takes in one request.
const BATCH_BYTES: usize = 200_000;

#[derive(clap::Args)]
pub struct Command {
    /// The keys that begin with this prefix. The bucket may have been deleted
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    url: String,
    #[command(flatten)]
    filter: Filter,
    /// Don't ask
    #[arg(long)]
    yes: bool,
    /// Only show what it would do
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

#[derive(clap::Args)]
struct Filter {
    /// Undo only what was done within this time, such as 1h
    #[arg(long, value_name = "TIME")]
    since: Option<humantime::Duration>,
    /// Undo only what the token of this name did
    #[arg(long, value_name = "TOKEN")]
    by: Option<String>,
    /// Leave alone every key that has an object now
    #[arg(long)]
    no_overwrite: bool,
    /// Bring back what an earlier undelete has overwritten
    #[arg(long)]
    undo: bool,
}

/// What is to become of one key.
#[derive(Serialize)]
struct Planned {
    step: Step,
    #[serde(flatten)]
    version: HiddenVersion,
}

#[derive(Default)]
struct Plan {
    keys: Vec<Planned>,
    /// The bucket's deletion, if that is to be undone.
    bucket: Option<Action>,
    has_more_for_admins: bool,
    /// An undelete that is left alone, though it was in that time and by that token.
    other_undelete: Option<Action>,
}

#[derive(Default, Serialize)]
struct Summary {
    restored: usize,
    bucket_restored: bool,
    /// As the plan has shown.
    kept: usize,
    /// They changed or expired after the plan was made.
    failed: usize,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let (bucket, prefix) = bucket_and_prefix(&self.url)?;
        let api = self.cluster.open()?.for_commands().await?;
        let Plan { keys, bucket: deleted, has_more_for_admins, other_undelete } =
            self.filter.plan(&api, bucket, prefix).await?;
        for planned in &keys {
            self.output.show(planned, describe(planned))?;
        }
        if has_more_for_admins {
            eprintln!(
                "An earlier bucket of that name had more, which only an admin can bring back."
            );
        }
        if let Some(action) = other_undelete {
            eprintln!("Add --undo to see what an undelete overwrote here, {}.", when(&action));
        }
        let (kept, wanted): (Vec<_>, Vec<_>) = keys.iter().partition(|it| it.step == Step::Keep);
        let mut summary = Summary { kept: kept.len(), ..Summary::default() };
        if wanted.is_empty() && deleted.is_none() {
            return self.output.show(&summary, "There is nothing to bring back.");
        }
        eprintln!("{}", outline(&wanted, deleted.as_ref()));
        if self.dry_run {
            return Ok(());
        }
        if !self.yes {
            confirm()?;
        }

        let wanted = Vec::from_iter(wanted.iter().map(|Planned { version: it, .. }| Restoration {
            key: it.key.clone(),
            version: it.version,
            replaces: it.current.as_ref().map(|current| current.version),
        }));
        let path = format!("/v1/buckets/{bucket}/undelete");
        let send = async |batch| (batch, api.post::<Vec<Restored>>(&path, &batch).await);
        let (mut answers, mut failures) =
            (stream::iter(batches(&wanted)?).map(&send).buffered(AT_ONCE), Failures::default());
        while let Some((batch, answers)) = answers.next().await {
            for (Restoration { key, .. }, answer) in batch.iter().zip(answers?) {
                let why = match answer {
                    Restored::Restored => {
                        summary.restored += 1;
                        continue;
                    }
                    Restored::Changed => "it has just been changed, and was left alone",
                    Restored::Gone => "its grace has just ended",
                };
                summary.failed += 1;
                failures.note::<()>(Err(anyhow!("{}: {why}", printable(key))));
            }
        }
        summary.bucket_restored = deleted.is_some();
        let and_bucket = if summary.bucket_restored { "the bucket and " } else { "" };
        self.output
            .show(&summary, format!("Brought back {and_bucket}{}.", objects(summary.restored)))?;
        failures.into_result()
    }
}

impl Filter {
    async fn plan(&self, api: &Api, bucket: &str, prefix: &str) -> Result<Plan> {
        let (by, undeletes, may_overwrite) = (self.by.clone(), self.undo, !self.no_overwrite);
        let mut selection = Selection { since: None, by, undeletes, may_overwrite };
        let (path, mut plan) = (format!("/v1/buckets/{bucket}/hidden"), Plan::default());
        let (mut after, mut chosen) = (None, Vec::<HiddenVersion>::new());
        let deleted = loop {
            let (key, version) = after.unzip();
            let page: HiddenPage = api
                .ask(|to| {
                    let request = to.request(Method::GET, &path).query(&[("prefix", prefix)]);
                    request.query(&[("after_key", &key)]).query(&[("after_version", version)])
                })
                .await?;
            // By the cluster's clock, since this machine's may be wrong.
            let ago = |time: humantime::Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
            let since = self.since.map(|time| Date(page.now.0.saturating_sub(ago(time))));
            selection.since = selection.since.or(since);
            for version in page.versions {
                if selection.rank(&version).is_none() {
                    if version.reason == Reason::Displaced && selection.covers(&version.hidden) {
                        plan.other_undelete = Some(version.hidden);
                    }
                    continue;
                }
                match chosen.last_mut().filter(|last| last.key == version.key) {
                    Some(last) if selection.rank(last) < selection.rank(&version) => {
                        *last = version
                    }
                    Some(_) => {}
                    None => chosen.push(version),
                }
            }
            plan.has_more_for_admins |= page.has_more_for_admins;
            after = page.next;
            if after.is_none() {
                break page.bucket_deleted;
            }
        };
        let planned = |version| Some(Planned { step: selection.step(&version)?, version });
        plan.keys = chosen.into_iter().filter_map(planned).collect();
        plan.bucket =
            deleted.filter(|it| !plan.keys.is_empty() || prefix.is_empty() && selection.covers(it));
        Ok(plan)
    }
}

/// With no version there is one that is empty, which brings back the bucket alone.
fn batches(all: &[Restoration]) -> Result<Vec<&[Restoration]>> {
    let mut longest = 1;
    for it in all {
        longest = longest.max(serde_json::to_vec(it)?.len());
    }
    let count = (BATCH_BYTES / longest).clamp(1, DeleteObjects::MOST_KEYS);
    Ok(if all.is_empty() { vec![all] } else { all.chunks(count).collect() })
}

fn confirm() -> Result<()> {
    eprintln!("Go ahead? [y/N]");
    let mut answer = String::new();
    if io::stdin().read_line(&mut answer)? == 0 && !io::stdin().is_terminal() {
        return Err(usage("nothing was changed, since nobody answered; add --yes to go ahead"));
    }
    if !["y", "yes"].contains(&answer.trim().to_lowercase().as_str()) {
        bail!("nothing was changed");
    }
    Ok(())
}

fn outline(wanted: &[&Planned], bucket: Option<&Action>) -> String {
    let bytes = output::size(wanted.iter().map(|it| it.version.size).sum());
    let bucket =
        bucket.map_or(String::new(), |it| format!("the bucket, deleted {}, and ", when(it)));
    let mut text = format!("This brings back {bucket}{} ({bytes}).", objects(wanted.len()));
    if let replaced @ 1.. = wanted.iter().filter(|it| it.step == Step::Replace).count() {
        text += &format!(
            " It overwrites {}, which --undo can bring back within the grace period.",
            objects(replaced)
        );
    }
    text
}

fn describe(Planned { step, version }: &Planned) -> String {
    let step = match step {
        Step::Restore => "restore",
        Step::Replace => "replace",
        Step::Keep => "keep   ",
    };
    let how = if version.reason == Reason::Deleted { "deleted" } else { "overwritten" };
    let (key, size) = (printable(&version.key), output::size(version.size));
    let mut line = format!("{step} {key}  ({size}, {how} {}", when(&version.hidden));
    if let Some(current) = version.current.as_ref().filter(|it| it.written.by != version.hidden.by)
    {
        line += &format!("; last written {}", when(&current.written));
    }
    line += if version.is_of_earlier_bucket { "; from an earlier bucket" } else { "" };
    line + if version.lost { "; LOST)" } else { ")" }
}

fn when(Action { at, by }: &Action) -> String {
    by.as_ref().map_or(at.to_string(), |by| format!("{at} by {}", printable(by)))
}

fn objects(count: usize) -> String {
    format!("{count} object{}", if count == 1 { "" } else { "s" })
}
