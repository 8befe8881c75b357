//! Which events prove a deletion, once the original's ledger has been rebuilt.
//!
//! As a rule, bytes that a key lacks have left it, so any event about them will do. But a rebuild may
//! forget old versions. An event may then be about a duplicate of one, or about a delete marker that
//! was removed again. So an event from before the rebuild counts only if the key's events account for
//! every version that they mention.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use protocol::{
    ContentId, EventCursor, VersionId,
    events::{Event, EventKind, ListedEvent},
    fixity::Date,
    objects::VersioningStatus,
};
use serde::{Deserialize, Serialize};

use super::{
    checkpoint,
    sites::{Buckets, Sites},
};

/// When this machine first saw the rebuilt ledger. The cluster doesn't tell when the rebuild was.
#[derive(Serialize, Deserialize)]
struct FirstSeen {
    cursor: EventCursor,
    date: Date,
}

pub struct Rebuild {
    first_seen: FirstSeen,
    /// The keys that had a version removed before then, and whether their events are complete.
    is_complete: BTreeMap<String, bool>,
}

impl Rebuild {
    pub async fn study(sites: &Sites<'_>, buckets: &Buckets) -> Result<Rebuild> {
        let path = checkpoint::path_for(&buckets.original.generation);
        let first_seen = match checkpoint::load(&path) {
            Some(known) => known,
            None => {
                let end = sites.bucket.end_of_events(&sites.from, sites.prefix).await?;
                let first_seen = FirstSeen { cursor: end.next, date: end.now };
                // Without it, the next run only doubts more.
                if let Err(error) = checkpoint::save(&first_seen, &path) {
                    eprintln!("{error:#}");
                }
                first_seen
            }
        };
        // Two passes, so that keys with no removal take no memory.
        let mut keys = BTreeMap::<String, Versions>::new();
        each_event(sites, buckets, first_seen.cursor, |key, event| {
            if event.what == EventKind::DeleteVersion {
                keys.entry(key.into()).or_default();
            }
        })
        .await?;
        if !keys.is_empty() {
            each_event(sites, buckets, first_seen.cursor, |key, event| {
                keys.get_mut(key).into_iter().for_each(|it| it.note(event));
            })
            .await?;
        }
        let is_complete = keys.into_iter().map(|(key, it)| (key, !it.has_others)).collect();
        Ok(Rebuild { first_seen, is_complete })
    }

    /// No later version can have been forgotten.
    pub fn date(&self) -> Date {
        self.first_seen.date
    }

    pub fn proves(&self, key: &str, cursor: EventCursor, versioning: VersioningStatus) -> bool {
        let is_complete = self.is_complete.get(key).copied();
        cursor > self.first_seen.cursor
            || is_complete.unwrap_or(versioning == VersioningStatus::Off)
    }
}

async fn each_event(
    sites: &Sites<'_>,
    buckets: &Buckets,
    end: EventCursor,
    mut take: impl FnMut(&str, &Event),
) -> Result<()> {
    let mut after = None;
    loop {
        let page = sites.bucket.events(&sites.from, sites.prefix, after, None).await?;
        for (key, ListedEvent { cursor, event }) in buckets.events_of_keys(&page) {
            if *cursor <= end {
                take(key, event);
            }
        }
        if !page.has_more || page.next >= end {
            return Ok(());
        }
        after = Some(page.next);
    }
}

/// Those that one key's events have made.
#[derive(Default)]
struct Versions {
    ids: BTreeSet<VersionId>,
    blobs: BTreeSet<ContentId>,
    /// An event mentions one that none has made.
    has_others: bool,
}

impl Versions {
    fn note(&mut self, event: &Event) {
        let is_new = |blob: Option<ContentId>| blob.is_some_and(|it| !self.blobs.contains(&it));
        let is_put = matches!(event.what, EventKind::Put | EventKind::EarlierPut);
        self.has_others |= is_new(event.replaced) || !is_put && is_new(event.id);
        if is_put || event.what == EventKind::Undelete {
            self.ids.extend(event.version);
            self.blobs.extend(event.id);
        } else if event.id.is_some() {
            self.has_others |= event.version.is_none_or(|it| !self.ids.contains(&it));
        }
    }
}
