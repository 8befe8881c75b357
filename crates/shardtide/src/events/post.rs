//! `events --post`: telling a web server of each object's events, in the JSON that S3 sends.
//!
//! The cursor is saved after the server has answered, so it may get an event twice, but misses none.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::{
    EventCursor,
    events::{EventKind, ListedEvent},
};
use reqwest::{Client, Url};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    api::{Api, client_for},
    failure::{later, usage},
    process::state_home,
    saved_state,
};

const ANSWER_WITHIN: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// As in a form, but for the slashes. A space then becomes a plus.
const IN_A_KEY: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b' ');

pub struct Receiver {
    http: Client,
    url: Url,
    cursor_file: PathBuf,
    saved: Option<EventCursor>,
    keeps_trying: bool,
}

impl Receiver {
    /// Each cluster, search and server has its own cursor. A new password for the server changes nothing.
    pub async fn open(
        api: &Api,
        url: Url,
        search: &impl Serialize,
        keeps_trying: bool,
    ) -> Result<Receiver> {
        ensure!(
            ["http", "https"].contains(&url.scheme()),
            usage("--post takes an HTTP or HTTPS URL")
        );
        let server = url.origin().ascii_serialization() + url.path();
        let identity =
            serde_json::to_vec(&(api.status().await?.cluster, search, server, url.query()))?;
        let name = format!("shardtide/events/{:.32}.json", blake3::hash(&identity).to_hex());
        let cursor_file = state_home().join(name);
        // To begin again would start every job again.
        let saved = saved_state::load(&cursor_file);
        ensure!(
            saved.is_some() || !cursor_file.exists(),
            "can't read {}; remove it, and say where to go on with --after",
            cursor_file.display()
        );
        Ok(Receiver { http: client_for(&url, None)?, url, cursor_file, saved, keeps_trying })
    }

    pub fn cursor(&self) -> Option<EventCursor> {
        self.saved
    }

    pub fn save_cursor(&mut self, cursor: EventCursor) -> Result<()> {
        if self.saved.replace(cursor) != Some(cursor) {
            saved_state::save_durably(&cursor, &self.cursor_file)?;
        }
        Ok(())
    }

    /// Says whether S3 has such an event. No later one is sent until the server has taken it.
    pub async fn tell(&mut self, listed: &ListedEvent) -> Result<bool> {
        let Some(body) = notification(listed) else { return Ok(false) };
        let mut pause = FIRST_PAUSE;
        while let Err(why) = self.post(&body).await {
            let why =
                format!("{:#}", why.context(format!("can't post the event {}", listed.cursor)));
            ensure!(self.keeps_trying, later(why));
            eprintln!("{why}; trying again");
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        self.save_cursor(listed.cursor).map(|()| true)
    }

    async fn post(&self, body: &Value) -> Result<()> {
        let sent = self.http.post(self.url.clone()).json(body).timeout(ANSWER_WITHIN).send().await;
        // Its query may hold a secret.
        let status = sent.map_err(reqwest::Error::without_url).context("no answer")?.status();
        ensure!(status.is_success(), "the server has answered {status}");
        Ok(())
    }
}

fn notification(ListedEvent { cursor, event }: &ListedEvent) -> Option<Value> {
    use EventKind::*;
    let name = match event.what {
        Put if event.is_copy => "ObjectCreated:Copy",
        Put => "ObjectCreated:Put",
        Undelete => "ObjectCreated:Copy",
        Delete | DeleteVersion if event.request.is_none() => "LifecycleExpiration:Delete",
        Delete | DeleteVersion => "ObjectRemoved:Delete",
        Tag => "ObjectTagging:Put",
        // An earlier put leaves its key as it is.
        EarlierPut | Lock | CreateBucket | DeleteBucket | ConfigureBucket | Hold | DropHold
        | Grant | Revoke | Command => return None,
    };
    let (bucket, key) = (event.bucket.as_ref()?, event.key.as_ref()?);
    let key = utf8_percent_encode(key, IN_A_KEY).to_string().replace(' ', "+");
    Some(json!({"Records": [{
        "eventVersion": "2.1",
        "eventSource": "aws:s3",
        "awsRegion": s3::REGION,
        "eventTime": event.at,
        "eventName": name,
        "userIdentity": {"principalId": event.by},
        "requestParameters": {"sourceIPAddress": event.address},
        "responseElements": {"x-amz-request-id": event.request},
        "s3": {
            "s3SchemaVersion": "1.0",
            "bucket": {"name": bucket, "arn": format!("arn:aws:s3:::{bucket}")},
            "object": {
                "key": key,
                "size": event.size,
                // That would say that this version has gone, which with versioning it hasn't.
                "versionId": event.version.filter(|_| event.what != Delete),
                "sequencer": cursor,
                "contentId": event.id,
            },
        },
    }]}))
}
