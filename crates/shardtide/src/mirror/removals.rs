//! Removals of versions, from the events after a round's page.
//!
//! A key is compared as it is now, which may be many pages later. A plan that didn't know why a version has
//! gone would cover it at the copy with a duplicate of the one before.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use protocol::{
    ContentId, EventCursor,
    events::{EventKind, ListedEvent},
};

use super::{
    rebuilt::Rebuild,
    sites::{Buckets, Sites},
};

#[derive(Default)]
pub struct LaterRemovals {
    read_to: Option<EventCursor>,
    /// As in [`Deletions::removed`](super::history::Deletions::removed).
    by_key: BTreeMap<String, BTreeSet<Option<ContentId>>>,
}

impl LaterRemovals {
    /// Forgets them all once the rounds have caught up.
    pub fn begin_round(&mut self, cursor: Option<EventCursor>) {
        if cursor >= self.read_to {
            *self = LaterRemovals { read_to: cursor, by_key: BTreeMap::new() };
        }
    }

    /// Reads the events up to the present.
    pub async fn of_key(
        &mut self,
        sites: &Sites<'_>,
        buckets: &Buckets,
        rebuild: Option<&Rebuild>,
        key: &str,
    ) -> Result<BTreeSet<Option<ContentId>>> {
        loop {
            let page = sites.bucket.events(&sites.from, sites.prefix, self.read_to, None).await?;
            for (key, ListedEvent { cursor, event }) in buckets.events_of_keys(&page) {
                if event.what == EventKind::DeleteVersion
                    && buckets.had_versions_at(*cursor)
                    && rebuild.is_none_or(|it| it.proves(key, *cursor, buckets.original.versioning))
                {
                    self.by_key.entry(key.clone()).or_default().insert(event.id);
                }
            }
            self.read_to = Some(page.next);
            if !page.has_more {
                return Ok(self.by_key.get(key).cloned().unwrap_or_default());
            }
        }
    }
}
