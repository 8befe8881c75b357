//! The two clusters, and the bucket as each has it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use protocol::{
    ClusterId, ContentId, EventCursor, Grant, VersionId,
    catalog::Tags,
    events::{EventKind, EventPage, ListedEvent},
    fixity::Date,
    objects::{BucketDetails, VersioningStatus},
};
use reqwest::Method;

use crate::{
    api::{Api, Gateway},
    bucket::Bucket,
    failure::{is_forbidden, usage},
    transfer::unless_absent,
};

/// Two sites apply one rule after the same midnight, or the next.
const RULES_APART_SECONDS: u64 = 2 * 24 * 3600;

pub struct Sites<'a> {
    pub from: Api,
    pub to: Api,
    pub bucket: &'a Bucket,
    pub prefix: &'a str,
    /// The other buckets are mirrored too, and so are its settings.
    pub is_everything: bool,
}

#[derive(Clone, Copy)]
pub struct Clusters {
    pub original: ClusterId,
    pub copy: ClusterId,
}

pub struct Buckets {
    pub original: BucketDetails,
    pub copy: BucketDetails,
    pub clusters: Clusters,
    /// When the original was made.
    pub created: Date,
    pub copy_created: Date,
    /// Whether the original's ledger has ever been rebuilt.
    pub is_rebuilt: bool,
    /// Where the original's events show it to have been given versioning, if it has and that matters.
    pub versioned_since: Option<EventCursor>,
}

impl<'a> Sites<'a> {
    pub fn without_retries(&self) -> Sites<'a> {
        let [from, to] = [&self.from, &self.to].map(|it| it.retrying_for(Duration::ZERO));
        Sites { from, to, ..*self }
    }

    pub fn in_bucket<'b>(&self, bucket: &'b Bucket) -> Sites<'b> {
        let (from, to) = (self.from.clone(), self.to.clone());
        Sites { from, to, bucket, prefix: "", is_everything: self.is_everything }
    }

    /// An edit of the copy's key that changes nothing. After it the copy refuses any call for that key
    /// that is still held up, even a dead mirror's.
    pub async fn fence(&self, key: &str) -> Result<()> {
        unless_absent(self.bucket.delete(&self.to, key, Some(no_version())).await).map(drop)
    }

    /// The same for its tags.
    pub async fn fence_tags(&self, key: &str) -> Result<()> {
        unless_absent(self.bucket.tag(&self.to, key, no_version(), &Tags::new()).await).map(drop)
    }

    /// The bytes that lifecycle rules have taken from the copy's key within its grace period, and when the last
    /// version with each was written.
    pub async fn removed_by_rules(&self, key: &str) -> Result<BTreeMap<ContentId, Date>> {
        let (mut removed, mut after) = (BTreeMap::new(), None);
        loop {
            let page = match self.bucket.hidden(&self.to, key, after).await {
                // An `add` token is shown none.
                Err(error) if is_forbidden(&error) => return Ok(removed),
                page => page?,
            };
            let by_rules =
                page.versions.iter().filter(|it| it.key == key && it.hidden.by.is_none());
            removed.extend(by_rules.map(|it| (it.id, it.written.at)));
            after = page.next.filter(|it| it.0 == key);
            if after.is_none() {
                return Ok(removed);
            }
        }
    }

    /// Lately. Only the events tell of those.
    pub async fn markers_removed_by_rules(&self, key: &str) -> Result<usize> {
        let (mut count, mut after) = (0, None);
        loop {
            let page = self.bucket.events(&self.to, key, after, Some(RULES_APART_SECONDS)).await?;
            let removals = page
                .events
                .iter()
                .map(|it| &it.event)
                .filter(|it| it.what == EventKind::DeleteVersion);
            count += removals
                .filter(|it| it.key.as_deref() == Some(key) && it.id.is_none() && it.by.is_none())
                .count();
            if !page.has_more {
                return Ok(count);
            }
            after = Some(page.next);
        }
    }

    /// Before every event, if the one that tells of it has expired.
    pub async fn beginning_of_versioning(&self, buckets: &Buckets) -> Result<EventCursor> {
        let (name, mut after) = (&self.bucket.name, None);
        // A bucket's own events are under no prefix, so a token with one has to sift all that it is shown.
        let grant: Grant = self.from.get("/v1/whoami").await?;
        let filter =
            [("bucket", Some(name).filter(|it| grant.covers(protocol::Right::List, it, "")))];
        loop {
            let request = |to: &Gateway| {
                to.request(Method::GET, "/v1/events").query(&filter).query(&[("after", after)])
            };
            let page: EventPage = self.from.ask(request).await?;
            let found = page.events.iter().find(|ListedEvent { event, .. }| {
                (event.bucket.as_ref(), event.bucket_created) == (Some(name), Some(buckets.created))
                    && event.what == EventKind::ConfigureBucket
                    && event.command.as_ref().is_some_and(|it| {
                        it.starts_with("versioning") || it.starts_with("object lock")
                    })
            });
            match found {
                Some(it) => return Ok(it.cursor),
                None if page.has_more => after = Some(page.next),
                None => return Ok(EventCursor([0; 20])),
            }
        }
    }

    /// Makes the copy's, if need be.
    pub async fn buckets(&self) -> Result<Buckets> {
        let original = self.bucket.details(&self.from).await.context("the original")?;
        let has_versions = original.versioning != VersioningStatus::Off;
        let copy = self.bucket.make(&self.to, has_versions).await.map_err(|error| {
            match has_versions && is_forbidden(&error) {
                true => error.context("the copy needs versioning, which only an admin can enable"),
                false => error.context("the copy"),
            }
        })?;
        ensure!(original.generation != copy.generation, usage("--to names the same cluster"));
        let parts = |it: &BucketDetails| it.cluster().zip(it.rebuild_and_creation());
        let ((from, (last_rebuild, created)), (to, (_, copy_created))) =
            parts(&original).zip(parts(&copy)).context("a bucket's generation makes no sense")?;
        Ok(Buckets {
            original,
            copy,
            clusters: Clusters { original: from, copy: to },
            created,
            copy_created,
            is_rebuilt: last_rebuild.0 != 0,
            versioned_since: None,
        })
    }
}

/// It is of 1970, so no key has it. Two fences with the same one would refuse each other.
fn no_version() -> VersionId {
    VersionId(u128::from(rand::random::<u64>()).to_be_bytes())
}

impl Buckets {
    pub fn copy_keeps_versions(&self) -> bool {
        self.copy.versioning == VersioningStatus::Enabled
    }

    pub fn had_versions_at(&self, cursor: EventCursor) -> bool {
        self.versioned_since.is_some_and(|it| it < cursor)
    }

    /// Leaves out those of any other bucket that has had the original's name.
    pub fn events_of_keys<'a>(
        &self,
        page: &'a EventPage,
    ) -> impl Iterator<Item = (&'a String, &'a ListedEvent)> {
        let own = page.events.iter().filter(|it| it.event.bucket_created == Some(self.created));
        own.filter_map(|it| Some((it.event.key.as_ref()?, it)))
    }
}
