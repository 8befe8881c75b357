//! `mirror`: keeping the same bucket of another cluster in step.
//!
//! It compares every key once, and from then on those that the original's events name. An event only
//! says where to look, so one that is handled twice does no harm.

mod checkpoint;
mod keys;
mod meters;
mod plan;

use std::{
    collections::BTreeMap,
    mem,
    net::SocketAddr,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use protocol::{EventCursor, events::EventPage, objects::VersioningStatus};
use reqwest::{Method, Url};
use serde_json::json;
use tokio::time::{Instant, sleep};

use self::{checkpoint::Checkpoint, keys::Copier, meters::Meters};
use crate::{
    api::{Api, Connection},
    bucket::Bucket,
    failure::{Failures, is_forbidden, may_pass, usage},
    output::{self, Output},
    transfer::SendWindow,
};

const POLL_EVERY: Duration = Duration::from_secs(1);

/// Outlasts a failover.
const RETRY_FOR: Duration = Duration::from_secs(30);

const RETRY_KEYS_EVERY: Duration = Duration::from_secs(10);

/// With so many keys waiting for a retry, it takes on no others.
const MOST_FAILED: usize = 10_000;

#[derive(clap::Args)]
pub struct Command {
    /// The bucket, or only its keys that begin with a prefix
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
        let Command { url, to, to_token, to_ca_file, follow, delete, metrics, output, cluster } =
            self;
        let (bucket, prefix) = Bucket::parse(&url)?;
        let to = Connection { endpoint: to, token: to_token, ca_file: to_ca_file };
        let clusters = [cluster.open()?, to.open_from("--to", "SHARDTIDE_TO_TOKEN or --to-token")?];
        let ([from, to], meters) =
            &(clusters.map(|api| api.retrying_for(RETRY_FOR).sticky()), Meters::default());
        if let Some(address) = metrics {
            meters.serve(address).await?;
        }
        let (bucket, window) = (&bucket, SendWindow::default());
        let copier = Copier { from, to, bucket, passes_deletions: delete, window, meters, output };
        let mut mirror = Mirror { copier, prefix, follow, place: None, retry_at: Instant::now() };
        if follow {
            return mirror.follow().await;
        }
        let mut failures = Failures::default();
        while mirror.round(&mut failures).await? {}
        failures.into_result()?;
        let (changes, bytes) = (meters.changes.get(), meters.sent_bytes.get());
        let text =
            format!("The copy is in step. Changes: {changes}. Sent: {}.", output::size(bytes));
        output.show(&json!({"changes": changes, "sent_bytes": bytes}), text)
    }
}

struct Mirror<'a> {
    copier: Copier<'a>,
    prefix: &'a str,
    /// Only then does it keep its checkpoint, and try keys again.
    follow: bool,
    place: Option<(PathBuf, Checkpoint)>,
    retry_at: Instant,
}

impl Mirror<'_> {
    async fn follow(&mut self) -> Result<()> {
        let (mut has_worked, mut last_trouble) = (false, None);
        loop {
            match self.round(&mut Failures::default()).await {
                Ok(has_more) => {
                    (has_worked, last_trouble) = (true, None);
                    if has_more {
                        continue;
                    }
                }
                Err(error) if !has_worked && !may_pass(&error) => return Err(error),
                // Even a bucket or a token that has gone may come back.
                Err(error) => {
                    let why = format!("{error:#}");
                    if last_trouble.replace(why.clone()).is_none_or(|last| last != why) {
                        eprintln!("{why}; trying again");
                    }
                }
            }
            sleep(POLL_EVERY).await;
        }
    }

    /// Takes a page of events and a page of keys. Says whether there are more.
    async fn round(&mut self, failures: &mut Failures) -> Result<bool> {
        let (Copier { from, bucket, meters, .. }, began) = (&self.copier, SystemTime::now());
        let (path, copy_keeps_versions) = self.prepare_copy().await?;
        let mut next = self.checkpoint_at(&path).await?;
        *meters.in_step_at.lock() = next.in_step_at;
        let (mut keys, mut has_more) = (BTreeMap::new(), false);
        let has_room = next.failed.len() < MOST_FAILED;
        let is_retry = self.retry_at <= Instant::now();
        if is_retry {
            keys = mem::take(&mut next.failed);
        }
        if has_room {
            let mut examine = |key: &String, event| {
                let earlier = || next.failed.remove(key).unwrap_or_default();
                let deletions = keys.entry(key.clone()).or_insert_with(earlier);
                Option::into_iter(event).for_each(|event| deletions.note(event));
            };
            let page = self.events(next.cursor, None).await?;
            for event in page.events.iter().map(|it| &it.event) {
                event.key.iter().for_each(|key| examine(key, Some(event)));
            }
            if let Some(after) = &next.compared_to {
                let listed = bucket.keys(from, self.prefix, after).await?;
                listed.keys.iter().for_each(|key| examine(key, None));
                next.compared_to = listed.next;
            }
            (next.cursor, has_more) =
                (Some(page.next), page.has_more || next.compared_to.is_some());
        }
        let failed = self.copier.bring_in_step(keys, copy_keeps_versions, failures).await?;
        if self.follow {
            next.failed.extend(failed);
            if has_room && !has_more && next.failed.is_empty() {
                next.in_step_at = Some(began);
            }
            next.save(&path)?;
        }
        *meters.in_step_at.lock() = next.in_step_at;
        meters.failed_keys.set(next.failed.len() as i64);
        if is_retry {
            self.retry_at = Instant::now() + RETRY_KEYS_EVERY;
        }
        self.place = Some((path, next));
        Ok(has_more)
    }

    /// Gives the path of the checkpoint for the buckets as they are now, and whether the copy has versioning.
    async fn prepare_copy(&self) -> Result<(PathBuf, bool)> {
        let Copier { from, to, bucket, passes_deletions, .. } = self.copier;
        let original = bucket.details(from).await.context("the original")?;
        let has_versions = original.versioning != VersioningStatus::Off;
        let copy = bucket.make(to, has_versions).await.map_err(|error| {
            match has_versions && is_forbidden(&error) {
                true => error.context("the copy needs versioning, which only an admin can enable"),
                false => error.context("the copy"),
            }
        })?;
        ensure!(original.generation != copy.generation, usage("--to names the same cluster"));
        let identity =
            (original.generation, copy.generation, &bucket.name, self.prefix, passes_deletions);
        Ok((checkpoint::path_for(&identity), copy.versioning == VersioningStatus::Enabled))
    }

    async fn checkpoint_at(&self, path: &PathBuf) -> Result<Checkpoint> {
        let known = self.place.as_ref().filter(|it| it.0 == *path).map(|it| it.1.clone());
        if let Some(known) = known.or_else(|| Checkpoint::load(path).filter(|_| self.follow)) {
            return Ok(known);
        }
        // The comparison finds all that earlier events would, but for deletions.
        let cursor = match self.copier.passes_deletions {
            true => None,
            false => Some(self.events(None, Some(0)).await?.next),
        };
        Ok(Checkpoint {
            cursor,
            compared_to: Some(String::new()),
            failed: BTreeMap::new(),
            in_step_at: None,
        })
    }

    async fn events(&self, after: Option<EventCursor>, since: Option<u64>) -> Result<EventPage> {
        let filter = [("bucket", &*self.copier.bucket.name), ("prefix", self.prefix)];
        let from: &Api = self.copier.from;
        from.ask(|to| {
            let request = to.request(Method::GET, "/v1/events").query(&filter);
            request.query(&[("after", after)]).query(&[("since_seconds", since)])
        })
        .await
    }
}
