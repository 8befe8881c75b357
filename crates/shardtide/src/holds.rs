//! `ls`, `stat`, `rm`, `restore` and `retention`: seeing and deciding what is kept.

use std::{fmt, str::FromStr, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, stream};
use protocol::{
    ContentId,
    catalog::{BlobReferences, ChangeRetention, Listed, PAGE, Retention},
    fixity::{Date, Fixity},
};
use reqwest::Method;
use serde::Serialize;

use crate::{
    api::{Api, Connection},
    bucket::Bucket,
    failure::{Failure, Failures, later},
    listing,
    output::{self, Output, printable},
};

/// In an outage each blob takes 15 s, while the others' grace runs.
const AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the blobs that you hold, or the objects in a bucket
    Ls {
        /// The keys that begin with this prefix. `s3://` alone lists the buckets
        #[arg(value_name = "s3://BUCKET/PREFIX", conflicts_with_all = ["holder", "all"])]
        url: Option<String>,
        /// List what is in the folders too
        #[arg(short, long)]
        recursive: bool,
        #[command(flatten)]
        whose: Whose,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Show blobs' sizes, when they were certified and last checked, and what refers to them.
    /// Exit with 75 if one is lost, or may be
    Stat {
        #[arg(required = true, value_name = "ID|s3://BUCKET/KEY")]
        blobs: Vec<BlobOrKey>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Drop your hold on blobs. One with no hold and no name is deleted after a grace period
    Rm {
        #[command(flatten)]
        whose: Whose,
        /// Instead drop the parts that an interrupted `put` of yours has left
        #[arg(long, conflicts_with_all = ["holder", "all"])]
        unfinished: bool,
        #[command(flatten)]
        blobs: Blobs,
    },
    /// Hold blobs again, which ends their grace period
    Restore(Blobs),
    /// Show or change how long unreferenced blobs and unfinished uploads are kept
    Retention {
        /// From a blob's losing its last hold or name to its deletion
        #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
        grace: Option<Duration>,
        /// From an unfinished upload's last part to its expiry
        #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
        abandon_after: Option<Duration>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

#[derive(clap::Args)]
pub struct Blobs {
    #[arg(required = true, value_name = "ID")]
    ids: Vec<ContentId>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

#[derive(clap::Args, Serialize)]
pub struct Whose {
    /// Another token's, instead of yours
    #[arg(long, value_name = "NAME")]
    holder: Option<String>,
    /// Everybody's
    #[arg(long, conflicts_with = "holder")]
    all: bool,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Ls { url: Some(url), recursive, output, cluster, .. } => {
                listing::list(&cluster.open()?, &url, recursive, output).await
            }
            Command::Ls { whose, output, cluster, .. } => {
                list(&cluster.open()?, &whose, output).await
            }
            Command::Stat { blobs, output, cluster } => stat(&cluster.open()?, blobs, output).await,
            Command::Rm { unfinished: true, blobs: Blobs { ids, output, cluster }, .. } => {
                let api = cluster.open()?;
                try_all(ids, output, async |id| {
                    let path = format!("/v1/uploads/{id}");
                    api.attempt(async |to| to.send(to.request(Method::DELETE, &path)).await)
                        .await?;
                    Ok((serde_json::json!({"id": id}), format!("{id} has no parts left."), None))
                })
                .await
            }
            Command::Rm { whose, blobs, .. } => blobs.each(Method::DELETE, "", Some(whose)).await,
            Command::Restore(blobs) => blobs.each(Method::PUT, "/hold", None).await,
            Command::Retention { grace, abandon_after, output, cluster } => {
                let api = cluster.open()?;
                if grace.is_some() || abandon_after.is_some() {
                    let grace_seconds = grace.map(|time| time.as_secs());
                    let abandon_seconds = abandon_after.map(|time| time.as_secs());
                    let change = ChangeRetention { grace_seconds, abandon_seconds };
                    api.for_commands()
                        .await?
                        .tell::<Retention>(Method::PATCH, "/v1/retention", &change)
                        .await?;
                }
                let now: Retention = api.get("/v1/retention").await?;
                let [grace, abandon] = [now.grace_seconds, now.abandon_seconds].map(time);
                let text = format!(
                    "A blob is deleted {grace} after it loses its last hold or name.\n\
                     An unfinished upload expires {abandon} after its last part."
                );
                output.show(&now, text)
            }
        }
    }
}

#[derive(Serialize)]
struct Stat {
    #[serde(flatten)]
    references: BlobReferences,
    certified: Date,
    last_checked: Option<Date>,
    lost: Option<bool>,
}

#[derive(Clone)]
pub enum BlobOrKey {
    Blob(ContentId),
    Url(String),
}

impl FromStr for BlobOrKey {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<BlobOrKey> {
        if !text.starts_with("s3://") {
            return text.parse().map(BlobOrKey::Blob).map_err(|why| anyhow!("{why}"));
        }
        ensure!(!Bucket::parse(text)?.1.is_empty(), "it names no key");
        Ok(BlobOrKey::Url(text.into()))
    }
}

impl fmt::Display for BlobOrKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            BlobOrKey::Blob(id) => id.fmt(f),
            BlobOrKey::Url(url) => printable(url).fmt(f),
        }
    }
}

impl BlobOrKey {
    async fn id(&self, api: &Api) -> Result<ContentId> {
        let (bucket, key) = match self {
            BlobOrKey::Blob(id) => return Ok(*id),
            BlobOrKey::Url(url) => Bucket::parse(url)?,
        };
        let object = bucket.object(api, key).await?;
        Ok(object.ok_or(Failure::NotFound("there is no such object".into()))?.summary.id)
    }
}

async fn stat(api: &Api, blobs: Vec<BlobOrKey>, output: Output) -> Result<()> {
    let stat = async |blob: BlobOrKey| {
        let id = blob.id(api).await?;
        let paths = ["references", "fixity"].map(|what| format!("/v1/blobs/{id}/{what}"));
        let (references, Fixity { certified, last_checked, lost, .. }) =
            tokio::try_join!(api.get(&paths[0]), api.get(&paths[1]))?;
        let checked = last_checked
            .map_or("not checked yet".into(), |date| format!("all of it checked since {date}"));
        let mut text = format!("{}\n  certified {certified}\n  {checked}", describe(&references));
        text += match lost {
            Some(false) => "",
            Some(true) => "\n  LOST: too few nodes have it; unless they come back, put it again",
            None => "\n  it is not known whether it can be read now",
        };
        let doubt = (lost != Some(false)).then_some("it can't be shown to be readable");
        Ok((Stat { references, certified, last_checked, lost }, text, doubt))
    };
    try_all(blobs, output, stat).await
}

impl Blobs {
    async fn each(self, method: Method, path: &str, whose: Option<Whose>) -> Result<()> {
        let api = self.cluster.open()?.for_commands().await?;
        let edit = async |id| {
            let path = format!("/v1/blobs/{id}{path}");
            let references: BlobReferences =
                api.ask(|to| to.request(method.clone(), &path).query(&whose)).await?;
            let text = describe(&references);
            Ok((references, text, None))
        };
        try_all(self.ids, self.output, edit).await
    }
}

/// Does the work for every blob, whatever becomes of the others, and shows the answers in order.
/// One that comes with a doubt is shown, and yet is no success.
async fn try_all<B: Clone + fmt::Display, T: Serialize>(
    ids: Vec<B>,
    output: Output,
    work: impl AsyncFn(B) -> Result<(T, String, Option<&'static str>)>,
) -> Result<()> {
    let work = async |id: B| (id.clone(), work(id).await);
    let (mut answers, mut failures) =
        (stream::iter(ids).map(&work).buffered(AT_ONCE), Failures::default());
    while let Some((id, answer)) = answers.next().await {
        let shown = answer.and_then(|(answer, text, doubt)| {
            output.show(&answer, text)?;
            doubt.map_or(Ok(()), |why| Err(later(why)))
        });
        failures.note(shown.with_context(|| id.to_string()));
    }
    failures.into_result()
}

async fn list(api: &Api, whose: &Whose, output: Output) -> Result<()> {
    let mut after = None;
    loop {
        let query = [("after", after)];
        let page: Vec<Listed> =
            api.ask(|to| to.request(Method::GET, "/v1/blobs").query(whose).query(&query)).await?;
        for blob in &page {
            let (size, note) = (output::size(blob.size), if blob.lost { "  LOST" } else { "" });
            if !output.offer(blob, format!("{}  {size:>9}{note}", blob.id))? {
                return Ok(());
            }
        }
        let Some(last) = page.get(PAGE - 1) else { return Ok(()) };
        after = Some(last.id);
    }
}

fn describe(references: &BlobReferences) -> String {
    let BlobReferences { id, size, holds, names, grace_left_seconds, more_holds, more_names } =
        references;
    let more = |what| format!("\n  and more {what}, which are not shown");
    let holds = holds.iter().map(|holder| format!("\n  held by {}", printable(holder)));
    let names = names.iter().map(|name| format!("\n  named s3://{}", printable(name)));
    let outcome = grace_left_seconds.map(|left| {
        format!("\n  nothing refers to it: it is deleted in {}, unless it is restored", time(left))
    });
    format!(
        "{id}  {}{}",
        output::size(*size),
        String::from_iter(
            (holds.chain(more_holds.then(|| more("holds"))))
                .chain(names.chain(more_names.then(|| more("names"))))
                .chain(outcome)
        )
    )
}

fn time(seconds: u64) -> String {
    output::time(seconds as f64)
}
