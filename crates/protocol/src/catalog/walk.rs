//! Going through a bucket's objects while they are being renamed.
//!
//! One that moves from a key that is still to come to one that has been passed is in no page. The
//! bucket's events show such moves, and those objects follow the last page.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    ContentId, EventCursor,
    events::{EventKind, FoundEvents},
    fixity::ObjectFixity,
    objects::ObjectSummary,
};

/// What a listing says of an object.
pub trait Entry {
    fn key_and_id(&self) -> (&str, ContentId);
}

impl Entry for ObjectFixity {
    fn key_and_id(&self) -> (&str, ContentId) {
        (&self.key, self.fixity.id)
    }
}

impl Entry for ObjectSummary {
    fn key_and_id(&self) -> (&str, ContentId) {
        (&self.key, self.id)
    }
}

/// With the `after` of the next page, if there is one.
pub type Page<T> = (Vec<T>, Option<String>);

/// One bucket, as a gateway or a command reaches it.
pub trait Source {
    type Entry: Entry;
    type Error;

    fn page(
        &self,
        prefix: &str,
        after: &str,
    ) -> impl Future<Output = Result<Page<Self::Entry>, Self::Error>>;

    /// With no cursor, from the present on.
    fn events(
        &self,
        prefix: &str,
        after: Option<EventCursor>,
    ) -> impl Future<Output = Result<FoundEvents, Self::Error>>;

    /// What the key shows now.
    fn blob(&self, key: &str) -> impl Future<Output = Result<Option<ContentId>, Self::Error>>;
}

pub struct Walk<S> {
    pub source: S,
    prefix: String,
    /// `None` after the last page.
    after: Option<String>,
    /// One page is one snapshot, so a walk with no more needs none.
    cursor: Option<EventCursor>,
    /// Bytes that have been put behind the walk, and where.
    arrived: BTreeMap<ContentId, BTreeSet<String>>,
    /// The keys of those that have then left another.
    moved: BTreeSet<String>,
}

impl<S: Source> Walk<S> {
    pub fn new(source: S, prefix: String, after: String) -> Walk<S> {
        let (cursor, arrived, moved) = Default::default();
        Walk { source, prefix, after: Some(after), cursor, arrived, moved }
    }

    pub fn has_more(&self) -> bool {
        self.after.is_some() || !self.moved.is_empty()
    }

    /// There is at least one, and any may be empty.
    pub async fn next_page(&mut self) -> Result<Option<Vec<S::Entry>>, S::Error> {
        let (source, prefix) = (&self.source, &self.prefix);
        let mut looked_up = None;
        let entries = if let Some(after) = &self.after {
            let mut page = source.page(prefix, after).await?;
            if page.1.is_some() && self.cursor.is_none() {
                let mut end = source.events(prefix, None).await?;
                while end.has_more {
                    end = source.events(prefix, Some(end.next)).await?;
                }
                self.cursor = Some(end.next);
                page = source.page(prefix, after).await?;
            }
            self.after = page.1;
            page.0
        } else if let Some(key) = self.moved.pop_first() {
            let (mut entries, _) = source.page(&key, "").await?;
            entries.retain(|it| it.key_and_id().0 == key);
            looked_up = Some(key);
            entries
        } else {
            return Ok(None);
        };
        let listed = BTreeSet::from_iter(entries.iter().map(Entry::key_and_id));
        self.look_for_moves(&listed, looked_up).await?;
        Ok(Some(entries))
    }

    async fn look_for_moves(
        &mut self,
        just_listed: &BTreeSet<(&str, ContentId)>,
        looked_up: Option<String>,
    ) -> Result<(), S::Error> {
        let mut has_more = self.cursor.is_some();
        while has_more {
            let page = self.source.events(&self.prefix, self.cursor).await?;
            (self.cursor, has_more) = (Some(page.next), page.has_more);
            for (_, event) in page.events {
                let Some(key) = event.key else { continue };
                let is_behind = self.after.as_ref().is_none_or(|after| key <= *after);
                let (came, left) = match event.what {
                    EventKind::Put | EventKind::Undelete if event.id != event.replaced => {
                        (event.id, event.replaced)
                    }
                    // It may have uncovered an older version, which it doesn't name.
                    EventKind::DeleteVersion if is_behind => {
                        (self.source.blob(&key).await?, event.id)
                    }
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
