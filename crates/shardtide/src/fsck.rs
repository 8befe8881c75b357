//! `fsck` and `fixity`: checking what is stored, and showing when it was last checked.

use std::{
    io::{self, IsTerminal},
    mem,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use indicatif::ProgressBar;
use protocol::{
    ContentId,
    fixity::{FixityPage, ObjectFixity},
    fsck::{Finding, Fsck, FsckJob, FsckScope, FsckState, StartFsck},
};
use reqwest::Method;

use crate::{
    api::{Api, Connection},
    bucket::Bucket,
    failure::{Failure, usage},
    output::{self, Output, few, percent, printable, size},
    walk::Listed,
};

/// How long a command that waits for a job tries the gateways before it leaves the job to itself.
const RETRY_FOR: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have the nodes read and check what they hold, and wait for the result
    ///
    /// It runs in the background, and goes on if this command or any server is stopped.
    Fsck(FsckArgs),
    /// Print, as CSV, when each of a bucket's objects was certified and last checked
    Fixity {
        #[arg(value_name = "s3://BUCKET[/PREFIX]")]
        url: String,
        /// Go on from the last key of a report that was cut short
        #[arg(long, value_name = "KEY", default_value = "", hide_default_value = true)]
        after: String,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("action").args(["only", "nodes", "jobs", "resume", "findings", "cancel"]))]
pub struct FsckArgs {
    /// Check only these blobs, or those under one s3://BUCKET[/PREFIX]
    #[arg(value_name = "ID")]
    only: Vec<String>,
    /// Check only what these nodes hold
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Start it, and don't wait
    #[arg(long, conflicts_with_all = ["jobs", "resume", "findings", "cancel"])]
    detach: bool,
    /// List the running jobs and the latest others
    #[arg(long)]
    jobs: bool,
    /// Wait for a job that has been started
    #[arg(long, value_name = "JOB")]
    resume: Option<u32>,
    /// List the blobs that a job has found degraded or unreadable, with their names and nodes
    #[arg(long, value_name = "JOB")]
    findings: Option<u32>,
    /// Stop a job
    #[arg(long, value_name = "JOB")]
    cancel: Option<u32>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Fsck(args) => args.run().await,
            Command::Fixity { url, after, output, cluster } => {
                report(&cluster.open()?, &url, after, output).await
            }
        }
    }
}

impl FsckArgs {
    async fn run(self) -> Result<()> {
        let (api, output) = (self.cluster.open()?, self.output);
        if self.jobs {
            let jobs: Vec<FsckJob> = api.get("/v1/fsck").await?;
            return jobs.iter().try_for_each(|job| output.show(job, describe_job(job)));
        }
        if let Some(id) = self.findings {
            return list_findings(&api, id, output).await;
        }
        if let Some(id) = self.cancel {
            let job = api.ask(|to| to.request(Method::DELETE, &format!("/v1/fsck/{id}"))).await?;
            return output.show(&job, describe_job(&job));
        }
        let id = match self.resume {
            Some(id) => id,
            None => {
                let job = start(&api, scope(self.only, self.nodes)?).await?;
                if self.detach {
                    return output.show(&job, describe_job(&job));
                }
                job.id
            }
        };
        let job = wait(&api, id).await?;
        output.show(&job.found, describe_result(&job))?;
        ensure!(
            job.found.degraded + job.found.unreadable == 0,
            "some blobs lack slivers; `shardtide fsck --findings {id}` lists them"
        );
        let unchecked = &job.unchecked_nodes;
        ensure!(unchecked.is_empty(), "some nodes could not be checked: {}", few(unchecked, 8));
        ensure!(
            job.has_passed(),
            "{} of the blobs were not checked, since they were deleted or replaced meanwhile",
            job.blobs_missed()
        );
        if let FsckScope::Prefix { bucket, prefix } = &job.scope {
            ensure!(job.found.blobs > 0 || prefix.is_empty(), nothing_under(bucket, prefix));
        }
        Ok(())
    }
}

fn scope(only: Vec<String>, nodes: Vec<String>) -> Result<FsckScope> {
    Ok(match &only[..] {
        [] if nodes.is_empty() => FsckScope::Everything,
        [] => FsckScope::Nodes(nodes),
        [url] if url.starts_with("s3://") => {
            let (bucket, prefix) = bucket_and_prefix(url)?;
            FsckScope::Prefix { bucket: bucket.into(), prefix: prefix.into() }
        }
        ids => {
            let ids: Result<Vec<ContentId>, _> = ids.iter().map(|id| id.parse()).collect();
            FsckScope::Blobs(ids.map_err(|_| usage("give content IDs, or one s3://BUCKET/PREFIX"))?)
        }
    })
}

pub fn bucket_and_prefix(url: &str) -> Result<(&str, &str)> {
    let path = url.strip_prefix("s3://").filter(|path| path.starts_with(char::is_alphanumeric));
    let path = path.ok_or_else(|| usage("give s3://BUCKET, or s3://BUCKET/PREFIX"))?;
    Ok(path.split_once('/').unwrap_or((path, "")))
}

pub async fn start(api: &Api, scope: FsckScope) -> Result<FsckJob> {
    api.for_commands().await?.post("/v1/fsck", &StartFsck { scope }).await
}

/// Shows a job's progress until it has finished.
pub async fn wait(api: &Api, id: u32) -> Result<FsckJob> {
    let (api, path) = (api.retrying_for(RETRY_FOR), format!("/v1/fsck/{id}?wait=true"));
    let mut line: Option<ProgressBar> = None;
    loop {
        let job: FsckJob = api.get(&path).await?;
        match job.state {
            FsckState::Finished => return Ok(job),
            FsckState::Cancelled => bail!("fsck {id} was cancelled"),
            FsckState::Scrubbing | FsckState::Checking => {}
        }
        let line = line.get_or_insert_with(|| {
            eprintln!("fsck {id} goes on if this command is stopped. `shardtide fsck --resume {id}` waits again.");
            output::line()
        });
        line.set_message(progress(&job));
    }
}

async fn list_findings(api: &Api, id: u32, output: Output) -> Result<()> {
    // Beforehand, since a job that runs now may find more than is listed.
    let job: FsckJob = api.get(&format!("/v1/fsck/{id}")).await?;
    let left_out = job.found.degraded.saturating_sub(job.findings.into());
    if job.state != FsckState::Finished {
        eprintln!("fsck {id} has not gone through all its blobs, so there may be more.");
    }
    if left_out > 0 {
        eprintln!("{left_out} more blobs are degraded, and are not listed.");
    }
    let mut from = 0;
    loop {
        let page: Vec<Finding> = api.get(&format!("/v1/fsck/{id}/findings?from={from}")).await?;
        for finding in &page {
            if !output.offer(finding, describe_finding(finding))? {
                return Ok(());
            }
        }
        if page.is_empty() {
            return Ok(());
        }
        from += page.len();
    }
}

impl Listed for ObjectFixity {
    async fn page(
        api: &Api,
        bucket: &Bucket,
        prefix: &str,
        after: &str,
    ) -> Result<(Vec<Self>, Option<String>)> {
        let query = [("prefix", prefix), ("after", after), ("paged", "true")];
        let page: FixityPage =
            api.ask(|to| bucket.request(to, Method::GET, "/fixity").query(&query)).await?;
        Ok((page.objects, page.next))
    }
}

/// Page by page, since behind a proxy a stream that is cut may look whole.
async fn report(api: &Api, url: &str, after: String, output: Output) -> Result<()> {
    let (bucket, prefix) = Bucket::parse(url)?;
    let mut may_be_mistyped = !prefix.is_empty() && after.is_empty();
    let (mut walk, mut needs_head) =
        (ObjectFixity::walk(api, &bucket, prefix, after), !output.is_json());
    while let Some(page) = walk.next_page().await? {
        may_be_mistyped &= page.is_empty();
        if mem::take(&mut needs_head) {
            output.show(&(), ObjectFixity::COLUMNS)?;
        }
        for object in &page {
            // A file gets the keys exactly as they are.
            let row =
                if io::stdout().is_terminal() { printable(object.row()) } else { object.row() };
            if !output.offer(object, row)? {
                return Ok(());
            }
        }
    }
    ensure!(!may_be_mistyped, nothing_under(&bucket.name, prefix));
    Ok(())
}

/// Or a check of a mistyped prefix would pass. An empty bucket is known to exist.
fn nothing_under(bucket: &str, prefix: &str) -> Failure {
    Failure::NotFound(printable(format!("there is nothing in s3://{bucket}/{prefix}")))
}

fn describe_counts(Fsck { blobs, degraded, unreadable }: Fsck) -> String {
    format!("{blobs} blobs checked: {degraded} degraded, {unreadable} unreadable.")
}

pub fn describe_result(job: &FsckJob) -> String {
    let mut lines = vec![describe_counts(job.found)];
    let mut nodes = Vec::from_iter(&job.degraded_by_node);
    nodes.sort_by_key(|&(_, blobs)| std::cmp::Reverse(blobs));
    let nodes = Vec::from_iter(nodes.iter().map(|(name, blobs)| format!("{name} ({blobs})")));
    if !nodes.is_empty() {
        lines.push(format!("Nodes that lack slivers, and of how many blobs: {}.", few(&nodes, 8)));
    }
    if !job.unchecked_nodes.is_empty() {
        lines.push(format!("Nodes that could not be checked: {}.", few(&job.unchecked_nodes, 8)));
    }
    lines.join("\n")
}

fn progress(job: &FsckJob) -> String {
    let part = |done: u64, of: u64| percent((done as f64 / of.max(1) as f64).min(1.0));
    let counts = describe_counts(job.found);
    match (job.state, job.expected_blobs) {
        _ if job.is_running() && !job.waiting_for.is_empty() => {
            format!("waiting for {}, which don't answer: {counts}", few(&job.waiting_for, 3))
        }
        (FsckState::Scrubbing, _) => {
            let read = job.scrub_bytes.saturating_sub(job.scrub_left_bytes);
            format!("scrubbing, {}: {} read.", part(read, job.scrub_bytes), size(read))
        }
        (FsckState::Checking, Some(all)) => {
            format!("checking, {}: {counts}", part(job.found.blobs, all))
        }
        (FsckState::Checking, None) => format!("checking: {counts}"),
        (FsckState::Finished, _) if !job.unchecked_nodes.is_empty() => {
            format!("finished without {}: {counts}", few(&job.unchecked_nodes, 3))
        }
        (FsckState::Finished, _) => format!("finished: {counts}"),
        (FsckState::Cancelled, _) => format!("cancelled: {counts}"),
    }
}

fn describe_job(job: &FsckJob) -> String {
    let scope = match &job.scope {
        FsckScope::Everything => "everything".into(),
        FsckScope::Prefix { bucket, prefix } => printable(format!("s3://{bucket}/{prefix}")),
        FsckScope::Blobs(ids) => format!("{} blobs", ids.len()),
        FsckScope::Nodes(names) => few(names, 3),
    };
    format!("fsck {} of {scope}, started {}, {}", job.id, job.started, progress(job))
}

fn describe_finding(finding: &Finding) -> String {
    let Finding { id, size: bytes, unreadable, nodes, names, more_nodes, more_names } = finding;
    let state = if *unreadable { "unreadable" } else { "degraded" };
    let mut nodes = nodes.clone();
    // Only their number is shown.
    nodes.resize(nodes.len() + *more_nodes as usize, String::new());
    let names = String::from_iter(names.iter().map(|name| format!("  s3://{}", printable(name))));
    let more = if *more_names { " and more names" } else { "" };
    format!("{id}  {:>9}  {state:10}  lacking on {}{names}{more}", size(*bytes), few(&nodes, 8))
}
