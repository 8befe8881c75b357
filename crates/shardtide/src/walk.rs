//! Going through a bucket's objects while they are being renamed.
//!
//! One that moves from a key that is still to come to one that has been passed is in no page. The
//! bucket's events show such moves, and those objects follow the last page.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use protocol::{ContentId, EventCursor, events::EventKind};

use crate::{api::Api, bucket::Bucket};

/// What a listing says of an object.
pub trait Entry: Sized {
    fn key_and_id(&self) -> (&str, ContentId);

    /// With the `after` of the next page, if there is one.
    async fn page(
        api: &Api,
        bucket: &Bucket,
        prefix: &str,
        after: &str,
    ) -> Result<(Vec<Self>, Option<String>)>;
}

pub struct Walk<'a> {
    api: &'a Api,
    bucket: &'a Bucket,
    prefix: &'a str,
    /// `None` after the last page.
    after: Option<String>,
    /// One page is one snapshot, so a walk with no more needs none.
    cursor: Option<EventCursor>,
    /// Bytes that have been put behind the walk, and where.
    arrived: BTreeMap<ContentId, BTreeSet<String>>,
    /// The keys of those that have then left another.
    moved: BTreeSet<String>,
}

impl<'a> Walk<'a> {
    pub fn new(api: &'a Api, bucket: &'a Bucket, prefix: &'a str, after: String) -> Walk<'a> {
        let (cursor, arrived, moved) = Default::default();
        Walk { api, bucket, prefix, after: Some(after), cursor, arrived, moved }
    }

    /// There is at least one, and any may be empty.
    pub async fn next_page<T: Entry>(&mut self) -> Result<Option<Vec<T>>> {
        let Walk { api, bucket, prefix, .. } = *self;
        let mut looked_up = None;
        let entries = if let Some(after) = &self.after {
            let mut page = T::page(api, bucket, prefix, after).await?;
            if page.1.is_some() && self.cursor.is_none() {
                self.cursor = Some(bucket.end_of_events(api, prefix).await?.next);
                page = T::page(api, bucket, prefix, after).await?;
            }
            self.after = page.1;
            page.0
        } else if let Some(key) = self.moved.pop_first() {
            let (mut entries, _) = T::page(api, bucket, &key, "").await?;
            entries.retain(|it| it.key_and_id().0 == key);
            looked_up = Some(key);
            entries
        } else {
            return Ok(None);
        };
        let listed = BTreeSet::from_iter(entries.iter().map(T::key_and_id));
        self.look_for_moves(&listed, looked_up)
            .await
            .context("can't tell what has been renamed meanwhile")?;
        Ok(Some(entries))
    }

    async fn look_for_moves(
        &mut self,
        just_listed: &BTreeSet<(&str, ContentId)>,
        looked_up: Option<String>,
    ) -> Result<()> {
        let mut has_more = self.cursor.is_some();
        while has_more {
            let page = self.bucket.events(self.api, self.prefix, self.cursor, None).await?;
            (self.cursor, has_more) = (Some(page.next), page.has_more);
            for event in page.events.into_iter().map(|it| it.event) {
                let Some(key) = event.key else { continue };
                let is_behind = self.after.as_ref().is_none_or(|after| key <= *after);
                let (came, left) = match event.what {
                    EventKind::Put | EventKind::Undelete if event.id != event.replaced => {
                        (event.id, event.replaced)
                    }
                    // It may have uncovered an older version, which it doesn't name.
                    EventKind::DeleteVersion if is_behind => (
                        self.bucket.object(self.api, &key).await?.map(|it| it.summary.id),
                        event.id,
                    ),
                    EventKind::Delete | EventKind::DeleteVersion => (None, event.id),
                    _ => continue,
                };
                // After the last page only these count, or a busy bucket's walk would never end.
                let was_to_come =
                    looked_up.as_ref().is_none_or(|it| *it == key) || self.moved.contains(&key);
                if let Some(keys) =
                    left.filter(|_| was_to_come).and_then(|id| self.arrived.remove(&id))
                {
                    self.moved.extend(keys.into_iter().filter(|other| *other != key));
                }
                if let Some(id) = came.filter(|&id| is_behind && !just_listed.contains(&(&key, id)))
                {
                    self.arrived.entry(id).or_default().insert(key);
                }
            }
        }
        Ok(())
    }
}
