//! `undelete`: bringing back objects that have been deleted or overwritten.

use std::{
    io::{self, IsTerminal},
    mem,
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, stream};
use protocol::{
    catalog::{
        Action, Alternative, Candidate, Choice, DeleteObjects, HiddenPage, HiddenVersion, Purges,
        Reason, Restoration, Restored, Selection, Step,
    },
    fixity::Date,
};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::{
    api::{Api, Connection},
    bucket::Bucket,
    failure::{Failures, later, usage},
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
    /// Undo only what was done within this time, such as 1h, or from this date on, as a plan prints it
    #[arg(long, value_name = "TIME", value_parser = Since::parse)]
    since: Option<Since>,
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

#[derive(Clone, Copy)]
enum Since {
    Ago(Duration),
    Date(Date),
}

impl Since {
    fn parse(text: &str) -> Result<Since, String> {
        let date = humantime::parse_rfc3339(text).map(|it| Since::Date(it.into()));
        date.or_else(|_| protocol::parse_duration(text).map(Since::Ago))
    }

    /// Or a key would get a later value than it had then.
    fn within_reach_of(self, page: &HiddenPage) -> Result<Date> {
        let since = self.as_of(page.now);
        if let Some(reach) = page.reach_seconds
            && since < Since::Ago(Duration::from_secs(reach)).as_of(page.now)
        {
            bail!(
                "the grace period of what was done at {since} is over, so nothing was changed; give at most \
                 --since {reach}s. With versioning, copy an older version onto its key"
            );
        }
        Ok(since)
    }

    fn as_of(self, now: Date) -> Date {
        match self {
            Since::Ago(time) => {
                Date(now.0.saturating_sub(time.as_millis().try_into().unwrap_or(u64::MAX)))
            }
            Since::Date(date) => date,
        }
    }
}

/// What is to become of one key.
#[derive(Serialize)]
struct Planned {
    step: Step,
    /// Its `hidden` and `reason` are those of the edit that is undone.
    #[serde(flatten)]
    version: HiddenVersion,
    kept_because: Option<&'static str>,
    in_doubt: Vec<Alternative>,
    #[serde(skip)]
    restoration: Restoration,
}

impl Planned {
    fn new(selection: &Selection, chosen: &Candidate, purges: &Purges) -> Option<Planned> {
        let step = selection.step(chosen, purges)?;
        let kept_because = selection.reason_to_keep(chosen, purges);
        let Candidate { version, spell, mut in_doubt } = chosen.clone();
        if kept_because.is_some_and(|it| it != Selection::IS_IN_DOUBT) {
            in_doubt.clear();
        }
        let version = HiddenVersion { hidden: spell.ended, reason: spell.reason, ..version };
        Some(Planned {
            step,
            version,
            kept_because,
            in_doubt,
            restoration: selection.restoration(chosen),
        })
    }
}

#[derive(Default)]
struct Plan {
    keys: Vec<Planned>,
    /// The bucket's deletion, if that is to be undone.
    bucket: Option<Action>,
    has_more_for_admins: bool,
    /// An undelete that is left alone, though it was in that time and by that token.
    other_undelete: Option<Action>,
    /// The noncurrent versions that the selected edits have removed.
    pruned: usize,
    since: Option<Date>,
    is_unconfirmed: bool,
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
        let plan = self.filter.plan(&api, bucket, prefix).await?;
        let Plan { keys, bucket: deleted, other_undelete, pruned, since, .. } = plan;
        for planned in &keys {
            self.output.show(planned, describe(planned))?;
        }
        if plan.has_more_for_admins {
            eprintln!(
                "An earlier bucket of that name had more, which only an admin can bring back."
            );
        }
        if let Some(action) = other_undelete {
            eprintln!("Add --undo to see what an undelete overwrote here, {}.", when(&action));
        }
        if pruned > 0 {
            eprintln!(
                "Noncurrent versions were removed too ({pruned}). They can be brought back by their \
                 IDs, which GET /v1/buckets/{bucket}/hidden lists."
            );
        }
        let (kept, wanted): (Vec<_>, Vec<_>) = keys.iter().partition(|it| it.step == Step::Keep);
        let mut summary = Summary { kept: kept.len(), ..Summary::default() };
        let mut failures = Failures::default();
        for it in kept.iter().filter(|it| it.kept_because == Some(Selection::IS_LOST)) {
            let (key, id) = (printable(&it.version.key), it.version.id);
            failures.note::<()>(Err(later(format!(
                "{key}: run this again when the nodes are back; `shardtide restore {id}` keeps \
                 the blob beyond its grace"
            ))));
        }
        for it in wanted.iter().filter(|it| it.version.lost) {
            let (key, why) = (printable(&it.version.key), Selection::IS_LOST);
            failures
                .note::<()>(Err(later(format!("{key}: only its name can come back, since {why}"))));
        }
        if let count @ 1.. = keys.iter().filter(|it| !it.in_doubt.is_empty()).count() {
            failures.note::<()>(Err(anyhow!(
                "it can't tell which version is wanted of {}, since several were removed by their IDs. \
                 After a purge that is the newest, which `restore` brings back. To choose one, give --since \
                 the date until which it was current, or send its ID to POST /v1/buckets/{bucket}/undelete",
                objects(count)
            )));
        }
        if wanted.is_empty() && deleted.is_none() {
            if plan.is_unconfirmed {
                return Err(later(
                    "nothing is left to bring back, but too few nodes have stored the last edits; \
                     run this again when they can",
                ));
            }
            let text = if kept.is_empty() {
                "There is nothing to bring back."
            } else {
                "Nothing was changed."
            };
            self.output.show(&summary, text)?;
            return failures.into_result();
        }
        eprintln!("{}", outline(&wanted, deleted.as_ref(), self.filter.undo));
        if let Some(since) = since {
            eprintln!("To run this plan later, or again, give --since {since}.");
        }
        if self.dry_run {
            return failures.into_result();
        }
        if !self.yes {
            confirm()?;
        }

        let wanted = Vec::from_iter(wanted.iter().map(|it| it.restoration.clone()));
        let path = format!("/v1/buckets/{bucket}/undelete");
        let post = async |batch| api.post::<Vec<Restored>>(&path, &without_nulls(batch)?).await;
        let send = async |batch| (batch, post(batch).await);
        let mut answers = stream::iter(batches(&wanted)?).map(&send).buffered(AT_ONCE);
        while let Some((batch, answers)) = answers.next().await {
            for (Restoration { key, .. }, answer) in batch.iter().zip(answers?) {
                let why = match answer {
                    Restored::Restored => {
                        summary.restored += 1;
                        continue;
                    }
                    Restored::Changed => "it has just been changed, and was left alone",
                    Restored::Gone => "its grace has just ended",
                    Restored::Lost => Selection::IS_LOST,
                };
                summary.failed += 1;
                let why = anyhow!("{}: {why}", printable(key));
                failures.note::<()>(Err(if answer == Restored::Lost { later(why) } else { why }));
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
        let since_is_exact = matches!(self.since, Some(Since::Date(_)));
        let mut selection = Selection { since: None, since_is_exact, by, undeletes, may_overwrite };
        let (bucket, mut plan) = (Bucket { name: bucket.into() }, Plan::default());
        let (mut after, mut last_key, mut choice) = (None, String::new(), Choice::default());
        let mut chosen = vec![];
        let deleted = loop {
            let page = bucket.hidden(api, prefix, after).await?;
            // By the cluster's clock, since this machine's may be wrong.
            if let Some(since) = selection.since.map(Since::Date).or(self.since) {
                selection.since = Some(since.within_reach_of(&page)?);
            }
            for version in page.versions {
                if mem::replace(&mut last_key, version.key.clone()) != version.key {
                    chosen.extend(mem::take(&mut choice).made());
                }
                choice.consider(&selection, &version);
                if selection.covers(&version.hidden) {
                    plan.pruned += usize::from(version.was_pruned);
                    let is_own = self.by.is_none() || self.by == version.written.by;
                    if version.reason == Reason::Displaced && is_own && !self.undo {
                        plan.other_undelete = Some(version.hidden);
                    }
                }
            }
            plan.has_more_for_admins |= page.has_more_for_admins;
            plan.is_unconfirmed |= page.is_unconfirmed;
            after = page.next;
            if after.is_none() {
                break page.bucket_deleted;
            }
        };
        chosen.extend(choice.made());
        let purges = Purges::among(&chosen);
        plan.keys.extend(chosen.iter().filter_map(|it| Planned::new(&selection, it, &purges)));
        plan.since = selection.since;
        plan.bucket =
            deleted.filter(|it| !plan.keys.is_empty() || prefix.is_empty() && selection.covers(it));
        Ok(plan)
    }
}

/// A gateway of the release before refuses a field that it doesn't know, even with no value.
fn without_nulls(batch: &[Restoration]) -> Result<Vec<Map<String, Value>>> {
    let mut all: Vec<Map<_, _>> = serde_json::from_value(serde_json::to_value(batch)?)?;
    all.iter_mut().for_each(|fields| fields.retain(|_, value| !value.is_null()));
    Ok(all)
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

fn outline(wanted: &[&Planned], bucket: Option<&Action>, is_undo: bool) -> String {
    let bytes = output::size(wanted.iter().map(|it| it.version.size).sum());
    let bucket =
        bucket.map_or(String::new(), |it| format!("the bucket, deleted {}, and ", when(it)));
    let mut text = format!("This brings back {bucket}{} ({bytes}).", objects(wanted.len()));
    if let replaced @ 1.. = wanted.iter().filter(|it| it.step == Step::Replace).count() {
        text += &format!(
            " It overwrites {}, which {} can bring back within the grace period.",
            objects(replaced),
            if is_undo { "the API" } else { "--undo" }
        );
    }
    text
}

fn describe(Planned { step, version, kept_because, in_doubt, .. }: &Planned) -> String {
    let step = match step {
        Step::Restore => "restore",
        Step::Replace => "replace",
        Step::Keep => "keep   ",
    };
    let how = if version.reason == Reason::Deleted { "deleted" } else { "overwritten" };
    let (key, size) = (printable(&version.key), output::size(version.size));
    let mut line = format!("{step} {key}  ({size}, {how} {}", when(&version.hidden));
    if let Some(current) = &version.current {
        line += &format!("; last written {}", when(&current.written));
    }
    line.extend(kept_because.map(|why| format!("; version {}; {why}", version.version)));
    line += if version.is_of_earlier_bucket { "; from an earlier bucket" } else { "" };
    line += if version.lost { "; LOST)" } else { ")" };
    for Alternative { version, size, written, current_until, .. } in in_doubt {
        line += &format!("\n        {version}  {}, written {}", output::size(*size), when(written));
        line.extend(current_until.map(|date| format!(", current until {date}")));
    }
    line
}

fn when(Action { at, by }: &Action) -> String {
    by.as_ref().map_or(at.to_string(), |by| format!("{at} by {}", printable(by)))
}

fn objects(count: usize) -> String {
    format!("{count} object{}", if count == 1 { "" } else { "s" })
}
