//! `reads`: searching the record of who has fetched what.

use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use protocol::{
    ContentId,
    reads::{FoundReads, Read, ReadGap},
};
use reqwest::Method;
use serde_json::json;
use tokio::time::Instant;

use crate::{
    api::Connection,
    failure::usage,
    fsck::bucket_and_prefix,
    output::{self, Output, printable},
};

/// A search waits for a failover.
const RETRY_FOR: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Command {
    /// Only the keys that begin with this prefix, or only this blob
    #[arg(value_name = "s3://BUCKET/PREFIX or ID")]
    what: Option<String>,
    /// Only what the token of this name has fetched, and its links
    #[arg(long, value_name = "TOKEN")]
    by: Option<String>,
    /// Begin this long ago, such as 90d
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    since: Option<Duration>,
    /// End this long ago
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    until: Option<Duration>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let Command { what, by, since, until, output, cluster } = self;
        let (id, (bucket, prefix)) = match what.as_deref() {
            Some(url) if url.starts_with("s3://") => (None, Some(bucket_and_prefix(url)?).unzip()),
            id => {
                let id = id.map(str::parse::<ContentId>).transpose();
                (id.map_err(|_| usage("give s3://BUCKET/PREFIX, or a content ID"))?, (None, None))
            }
        };
        let filter = [("bucket", bucket), ("prefix", prefix), ("by", by.as_deref())];
        let (api, began, mut after) =
            (cluster.open()?.retrying_for(RETRY_FOR), Instant::now(), None);
        loop {
            // Both are from when the command began. They are rounded so as to leave nothing out.
            let ago = |time: Duration| time.saturating_add(began.elapsed()).as_secs();
            let ask = api.ask::<FoundReads>(|to| {
                let since = since.map(|it| ago(it).saturating_add(1));
                let times = [("since_seconds", since), ("until_seconds", until.map(ago))];
                let request = to.request(Method::GET, "/v1/reads").query(&filter).query(&times);
                request.query(&[("after", after)]).query(&[("id", id)])
            });
            let FoundReads { reads, gaps, next } = ask.await?;
            let gaps = gaps.iter().map(|it| (json!({"gap": it}), describe_gap(it)));
            for (value, words) in gaps.chain(reads.iter().map(|it| (json!(it), describe(it)))) {
                if !output.offer(&value, printable(words))? {
                    return Ok(());
                }
            }
            let Some(next) = next else { return Ok(()) };
            after = Some(next);
        }
    }
}

fn describe(read: &Read) -> String {
    let who = match read.link {
        Some(link) => format!("the link {link} of {}", read.by),
        None => read.by.clone(),
    };
    let from = read.address.map(|address| format!(" from {address}")).unwrap_or_default();
    let names = read.names.iter().map(|name| format!("s3://{name}")).join(", ");
    let what = match (read.is_by_id, read.names.is_empty()) {
        (true, true) => read.id.to_string(),
        (true, false) => format!("{names} by its ID"),
        (false, _) => names,
    };
    let requests = Some(read.requests).filter(|&it| it > 1).map(|it| format!(" in {it} requests"));
    let (verb, size) = (if read.is_copy { "copy" } else { "read" }, output::size(read.bytes));
    format!("{}  {who}{from}: {verb} {what} ({size}{})", read.at, requests.unwrap_or_default())
}

fn describe_gap(ReadGap { gateway, before, reads }: &ReadGap) -> String {
    let count = reads.map_or("some".into(), |it| it.to_string());
    format!(
        "{before}  GAP: {count} of the reads through {gateway} before this time are not on record"
    )
}
