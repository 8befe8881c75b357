//! `events`: searching and following the record of who did what.

mod post;

use std::time::Duration;

use anyhow::Result;
use protocol::{
    EventCursor,
    events::{Event, EventKind, EventPage},
    fixity::Date,
};
use reqwest::{Method, Url};
use tokio::time::sleep;

use crate::{
    api::Connection,
    fsck::bucket_and_prefix,
    output::{self, Output, printable},
};

const POLL_EVERY: Duration = Duration::from_millis(500);

/// A search waits for a failover. One that follows never gives up.
const RETRY_FOR: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Command {
    /// Only the keys that begin with this prefix
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    url: Option<String>,
    /// Only what the token of this name did
    #[arg(long, value_name = "TOKEN")]
    by: Option<String>,
    /// Begin this long ago, such as 1h
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    since: Option<Duration>,
    /// Begin after the event with this cursor, as --json shows it
    #[arg(long, value_name = "CURSOR")]
    after: Option<EventCursor>,
    /// Then wait for more
    #[arg(long)]
    follow: bool,
    /// Send each object's events there, in S3's JSON. It keeps its place, and from the second run on ignores
    /// --since and --after
    #[arg(long, value_name = "URL")]
    post: Option<Url>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let Command { url, by, since, mut after, follow, post, output, cluster } = self;
        let (bucket, prefix) = url.as_deref().map(bucket_and_prefix).transpose()?.unzip();
        let filter = [("bucket", bucket), ("prefix", prefix), ("by", by.as_deref())];
        let (api, mut seconds) = (cluster.open()?, since.map(|it| it.as_secs_f64().ceil() as u64));
        let api = api.retrying_for(if follow { Duration::MAX } else { RETRY_FOR });
        let mut receiver = match post {
            Some(url) => Some(post::Receiver::open(&api, url, &filter, follow).await?),
            None => None,
        };
        if let Some(saved) = receiver.as_ref().and_then(|it| it.cursor()) {
            (after, seconds) = (Some(saved), None);
        }
        let (began, mut oldest) = (tokio::time::Instant::now(), Date(0));
        loop {
            // The first answer may take a whole outage to come.
            let ago = || seconds.map(|it| it.saturating_add(began.elapsed().as_secs()));
            let ask = api.ask::<EventPage>(|to| {
                let request = to.request(Method::GET, "/v1/events").query(&filter);
                request.query(&[("after", after)]).query(&[("since_seconds", ago())])
            });
            let page = ask.await?;
            if let Some(seconds) = seconds.take() {
                let ago =
                    seconds.saturating_mul(1000).saturating_add(began.elapsed().as_millis() as u64);
                oldest = Date(page.now.0.saturating_sub(ago));
            }
            for listed in page.events {
                // From the first that is new enough, none is left out, whatever clock has dated it.
                if listed.event.at >= oldest {
                    oldest = Date(0);
                    if let Some(receiver) = &mut receiver
                        && !receiver.tell(&listed).await?
                    {
                        continue;
                    }
                    if !output.offer(&listed, describe(&listed.event))? {
                        return Ok(());
                    }
                }
            }
            after = Some(page.next);
            // Until then a restart must still leave out what is too old.
            if oldest == Date(0) || !page.has_more {
                receiver.iter_mut().try_for_each(|it| it.save_cursor(page.next))?;
            }
            match (page.has_more, follow) {
                (true, _) => {}
                (false, true) => {
                    oldest = Date(0);
                    sleep(POLL_EVERY).await;
                }
                (false, false) => return Ok(()),
            }
        }
    }
}

fn describe(event: &Event) -> String {
    let text = |field: &Option<String>| field.clone().unwrap_or_default();
    let bucket = format!("s3://{}", text(&event.bucket));
    let object =
        format!("{bucket}/{} ({})", text(&event.key), output::size(event.size.unwrap_or(0)));
    let version = text(&event.version.map(|id| id.to_string()));
    let what = match event.what {
        EventKind::Put if event.replaced.is_some() => format!("overwrite {object}"),
        EventKind::Put => format!("put {object}"),
        EventKind::EarlierPut => format!("put {object} before a later write"),
        EventKind::Delete => format!("delete {object}"),
        EventKind::Undelete => format!("undelete {object}"),
        EventKind::DeleteVersion => format!("delete version {version} of {object}"),
        EventKind::Tag => format!("tag {object}"),
        EventKind::Lock => format!("lock {object}: {}", text(&event.command)),
        EventKind::ConfigureBucket => format!("configure {bucket}: {}", text(&event.command)),
        EventKind::CreateBucket => format!("create bucket {bucket}"),
        EventKind::DeleteBucket => format!("delete bucket {bucket}"),
        EventKind::Hold => format!("hold {}", text(&event.id.map(|id| id.to_string()))),
        EventKind::DropHold | EventKind::Grant | EventKind::Revoke | EventKind::Command => {
            text(&event.command)
        }
    };
    let what = match (event.what, &event.command, &event.holder) {
        (EventKind::Put | EventKind::EarlierPut | EventKind::Undelete, Some(lock), _) => {
            format!("{what}: {lock}")
        }
        (EventKind::DropHold, _, Some(holder)) if what.starts_with("rm --all") => {
            format!("{what} (the hold of {holder})")
        }
        _ => what,
    };
    let is_expiry = matches!(event.what, EventKind::Delete | EventKind::DeleteVersion)
        && event.request.is_none();
    let by = event.by.as_deref().unwrap_or(if is_expiry {
        "a lifecycle rule"
    } else {
        "the join secret"
    });
    let from = event.address.map(|address| format!(" from {address}")).unwrap_or_default();
    printable(format!("{}  {by}{from}: {what}", event.at))
}
