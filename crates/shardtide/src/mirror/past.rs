//! Looking a key up in a site's events.
//!
//! A cluster has no index of events by key, so to ask it about one reads those of the whole bucket. They are
//! read once for all keys instead, and only as far back as some question needs.

use std::collections::HashMap;

use anyhow::Result;
use protocol::{ClusterId, EventCursor, events::KEPT_FOR, fixity::Date};
use tokio::{sync::Mutex, time::Instant};

use super::edits::{Author, Edit};
use crate::{api::Api, bucket::Bucket};

/// A follower seldom needs more. Each further look goes back `WIDENING` times as far.
const FIRST_SECONDS: u64 = 60;
const WIDENING: u64 = 16;

/// A key's hash. Keys may be long, and there may be millions.
type Subject = [u8; 16];

fn subject_of(key: &str) -> Subject {
    *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("it is longer")
}

/// The edits of one bucket that may bear on a conflict.
pub struct Past {
    /// The other site.
    peer: ClusterId,
    /// When the bucket was made. An earlier one of its name has seen nothing of it.
    created: Date,
    /// Then the mirror's own edits matter only where they follow another's.
    is_copy: bool,
    read: Mutex<Read>,
}

#[derive(Default)]
struct Read {
    edits: HashMap<Subject, Vec<Edit>>,
    /// How far back the last look went.
    seconds: u64,
    to: Option<EventCursor>,
    /// It has every event from before this moment.
    as_of: Option<Instant>,
}

/// Whose events.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub api: &'a Api,
    pub bucket: &'a Bucket,
    pub prefix: &'a str,
}

#[derive(Default)]
pub struct Found {
    /// The oldest first.
    pub edits: Vec<Edit>,
    /// They reach back at least so far.
    pub seconds: u64,
}

impl Found {
    pub fn is_whole(&self) -> bool {
        self.seconds >= KEPT_FOR.as_secs()
    }
}

impl Past {
    pub fn new(peer: ClusterId, created: Date, is_copy: bool) -> Past {
        Past { peer, created, is_copy, read: Mutex::default() }
    }

    pub fn forget(&mut self) {
        *self.read.get_mut() = Read::default();
    }

    /// From at least so many seconds ago until now.
    pub async fn of_key(&self, source: Source<'_>, key: &str, seconds: u64) -> Result<Found> {
        let (asked, wanted) = (Instant::now(), seconds.clamp(FIRST_SECONDS, KEPT_FOR.as_secs()));
        let read = &mut *self.read.lock().await;
        if read.seconds < wanted {
            // A look that fails half way must leave no gap.
            let mut wider =
                Read { seconds: wanted.max(read.seconds * WIDENING), ..Read::default() };
            let within = Some(wider.seconds).filter(|&it| it < KEPT_FOR.as_secs());
            self.read_on(source, &mut wider, within).await?;
            *read = wider;
        // The keys that have waited for one request share the next.
        } else if read.as_of.is_some_and(|it| it <= asked) {
            self.read_on(source, read, None).await?;
        }
        let edits = read.edits.get(&subject_of(key)).cloned().unwrap_or_default();
        Ok(Found { edits, seconds: read.seconds })
    }

    /// Up to the present.
    async fn read_on(
        &self,
        Source { api, bucket, prefix }: Source<'_>,
        read: &mut Read,
        mut within: Option<u64>,
    ) -> Result<()> {
        let began = Instant::now();
        loop {
            let page = bucket.events(api, prefix, read.to, within.take()).await?;
            let own = page.events.iter().filter(|it| it.event.bucket_created == Some(self.created));
            for (key, edit) in
                own.filter_map(|it| it.event.key.as_ref().zip(Edit::of(it, self.peer)))
            {
                let subject = subject_of(key);
                if self.is_news(&edit) || edit.is_peers() && read.edits.contains_key(&subject) {
                    read.edits.entry(subject).or_insert_with(|| Vec::with_capacity(1)).push(edit);
                }
            }
            read.to = Some(page.next);
            if !page.has_more {
                read.as_of = Some(began);
                return Ok(());
            }
        }
    }

    fn is_news(&self, edit: &Edit) -> bool {
        match edit.author {
            Author::Peer(_) if self.is_copy => false,
            Author::Peer(Some(_)) => true,
            _ => edit.displaced.is_some() || edit.undeleted.is_some(),
        }
    }
}
