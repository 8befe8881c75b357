//! Looking a key up in a site's events.
//!
//! A cluster has no index of events by key, so to ask it about one reads those of the whole bucket. They are
//! read once for all keys instead, and only as far back as some question needs.

use std::collections::HashMap;

use anyhow::Result;
use protocol::{
    EventCursor,
    events::{Event, KEPT_FOR},
    fixity::Date,
};
use serde::Serialize;
use tokio::{sync::Mutex, time::Instant};

use crate::{api::Api, bucket::Bucket};

/// A follower seldom needs more. Each further look goes back `WIDENING` times as far.
const FIRST_SECONDS: u64 = 60;
const WIDENING: u64 = 16;

/// A hash of a key, and of a blob or a version. Keys may be long, and there may be millions.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subject([u8; 16]);

impl Subject {
    pub fn of(key: &str, thing: impl Serialize) -> Subject {
        let hash = blake3::hash(&protocol::encoding::encode(&(key, thing)));
        Subject(*hash.as_bytes().first_chunk().expect("it is longer"))
    }
}

/// Of the events of one kind, the last about each subject.
pub struct Past<V> {
    pick: fn(&str, &Event) -> Option<(Subject, V)>,
    read: Mutex<Read<V>>,
}

struct Read<V> {
    last: HashMap<Subject, V>,
    /// How far back the last look went, and so the date from which it has every event.
    seconds: u64,
    since: Date,
    to: Option<EventCursor>,
    /// It has every event from before this moment.
    as_of: Option<Instant>,
}

impl<V> Default for Read<V> {
    fn default() -> Read<V> {
        Read { last: HashMap::new(), seconds: 0, since: Date(u64::MAX), to: None, as_of: None }
    }
}

/// Whose events.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub api: &'a Api,
    pub bucket: &'a Bucket,
    pub prefix: &'a str,
}

impl<V: Clone> Past<V> {
    pub fn new(pick: fn(&str, &Event) -> Option<(Subject, V)>) -> Past<V> {
        Past { pick, read: Mutex::default() }
    }

    pub fn forget(&mut self) {
        *self.read.get_mut() = Read::default();
    }

    /// As of now. It finds any since that date, and may find an earlier one.
    pub async fn last(
        &self,
        source: Source<'_>,
        subject: Subject,
        since: Date,
    ) -> Result<Option<V>> {
        let asked = Instant::now();
        let read = &mut *self.read.lock().await;
        // The keys that have waited for one request share the next.
        if read.as_of.is_some_and(|it| it <= asked) {
            self.read_on(source, read, None).await?;
        }
        while !read.last.contains_key(&subject) && read.since > since {
            // A look that fails half way must not leave an older event in the place of a later one.
            let seconds = FIRST_SECONDS.max(read.seconds * WIDENING);
            let mut wider = Read { seconds, ..Read::default() };
            let within = Some(seconds).filter(|&it| it < KEPT_FOR.as_secs());
            let now = self.read_on(source, &mut wider, within).await?;
            wider.since = Date(within.map_or(0, |it| now.0.saturating_sub(1000 * it)));
            *read = wider;
        }
        Ok(read.last.get(&subject).cloned())
    }

    /// The same, but any that is known and `will_do` saves the request.
    pub async fn any(
        &self,
        source: Source<'_>,
        subject: Subject,
        since: Date,
        will_do: impl Fn(&V) -> bool,
    ) -> Result<bool> {
        let is_known = self.read.lock().await.last.get(&subject).is_some_and(&will_do);
        Ok(is_known || self.last(source, subject, since).await?.as_ref().is_some_and(will_do))
    }

    /// Up to the present, whose date it gives.
    async fn read_on(
        &self,
        Source { api, bucket, prefix }: Source<'_>,
        read: &mut Read<V>,
        mut within: Option<u64>,
    ) -> Result<Date> {
        let began = Instant::now();
        loop {
            let page = bucket.events(api, prefix, read.to, within.take()).await?;
            let events = page.events.iter().map(|it| &it.event);
            read.last.extend(events.filter_map(|it| (self.pick)(it.key.as_ref()?, it)));
            read.to = Some(page.next);
            if !page.has_more {
                read.as_of = Some(began);
                return Ok(page.now);
            }
        }
    }
}
