//! Finding the keys to compare: all of them once, and then those that either cluster's events name.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use futures::TryStreamExt;
use protocol::{
    events::{EventKind, EventPage, ListedEvent},
    fixity::Date,
    objects::{ObjectPage, VersioningStatus},
};
use tokio::{sync::Mutex, time::Instant};

use super::{
    checkpoint::{self, Checkpoint},
    conflicts::Conflicts,
    history::History,
    key::Copier,
    keys::{Keys, Left, bring_in_step},
    last_name::spare_folder,
    meters::{Meters, uptime},
    rebuilt::Rebuild,
    removals::LaterRemovals,
    sites::{Buckets, Sites},
};
use crate::{failure::Failures, output::Output, transfer::SendWindow};

const RETRY_KEYS_EVERY: Duration = Duration::from_secs(10);

/// With so many keys waiting for a retry, it takes on no others. Those that wait for a rule don't count.
const MOST_FAILED: usize = 10_000;

/// A cluster refuses a call that has been held up for an hour. The rest is for the clocks.
const HELD_UP_SECONDS: u64 = 4000;

pub struct Mirror<'a> {
    pub sites: Sites<'a>,
    pub passes_deletions: bool,
    pub overwrites: bool,
    /// Only then does it keep its checkpoint, and try keys again.
    pub follow: bool,
    pub window: &'a SendWindow,
    pub meters: &'a Meters,
    pub output: Output,
}

/// All of it holds for one generation of each bucket.
pub struct Place {
    path: PathBuf,
    checkpoint: Checkpoint,
    rebuild: Option<Rebuild>,
    later_removals: Mutex<LaterRemovals>,
    conflicts: Conflicts,
    /// Those of the checkpoint's failed keys that only wait for the next round.
    deferred: Vec<String>,
    retry_at: Instant,
    /// The copy's objects after this are the next to be searched for lost ones, which leave no event.
    searched_to: String,
}

/// The keys of a round, and the checkpoint that follows it.
struct Round {
    keys: Keys,
    next: Checkpoint,
}

impl Round {
    fn examine(&mut self, key: &str) -> &mut History {
        let earlier = || self.next.failed.remove(key).unwrap_or_default();
        self.keys.entry(key.into()).or_insert_with(earlier)
    }
}

impl Mirror<'_> {
    pub async fn once(&self) -> Result<()> {
        let (mut place, mut failures) = (None, Failures::default());
        while self.round(&mut place, &mut failures).await? {}
        failures.into_result()
    }

    /// Takes a page of each cluster's events and a page of keys. Says whether there are more.
    pub async fn round(&self, place: &mut Option<Place>, failures: &mut Failures) -> Result<bool> {
        let Mirror { ref sites, passes_deletions, window, meters, output, .. } = *self;
        let (Sites { from, to, bucket, prefix }, began) = (sites, uptime());
        let mut buckets = sites.buckets().await?;
        let generations = [&buckets.original, &buckets.copy].map(|it| &it.generation);
        let path = checkpoint::path_for(&(generations, &bucket.name, prefix, passes_deletions));
        let place = match place.take().filter(|it| it.path == path) {
            Some(known) => place.insert(known),
            None => {
                *meters.in_step_at.lock() = None;
                place.insert(self.begin(&buckets, &path).await?)
            }
        };
        let versioned_since = &mut place.checkpoint.versioned_since;
        let has_versions = buckets.original.versioning != VersioningStatus::Off;
        if passes_deletions && has_versions && versioned_since.is_none() {
            *versioned_since = Some(sites.beginning_of_versioning(&buckets).await?);
        }
        buckets.versioned_since = *versioned_since;
        let buckets = &buckets;

        let mut round = Round { keys: Keys::new(), next: place.checkpoint.clone() };
        place.deferred.iter().for_each(|key| _ = round.examine(key));
        let has_room =
            round.next.failed.values().filter(|it| !it.has_expired).count() < MOST_FAILED;
        let (is_retry, mut has_more) = (place.retry_at <= Instant::now(), false);
        if is_retry {
            round.keys.append(&mut round.next.failed);
        }
        let of_copy = bucket.events(to, prefix, Some(round.next.copys_cursor), None).await?;
        let (copys_clock, mut searched_to) = ((of_copy.now, Instant::now()), None);
        if has_room {
            // The comparison finds all that earlier events would, but for deletions and held-up calls.
            let is_first = round.next.cursor.is_none() && !passes_deletions;
            let since = is_first.then_some(HELD_UP_SECONDS);
            let page = bucket.events(from, prefix, round.next.cursor, since).await?;
            self.note_events(&mut round, &page, buckets, place.rebuild.as_ref());
            of_copy
                .events
                .iter()
                .flat_map(|it| &it.event.key)
                .for_each(|key| _ = round.examine(key));
            (round.next.cursor, round.next.copys_cursor) = (Some(page.next), of_copy.next);
            // Only events from after the last page of keys show what has moved out of its way.
            has_more = page.has_more || of_copy.has_more || round.next.compared_to.is_some();
            if let Some(after) = &round.next.compared_to {
                let listed = bucket.keys(from, prefix, after).await?;
                listed.keys.iter().for_each(|key| _ = round.examine(key));
                round.next.compared_to = listed.next;
            } else if is_retry && self.follow {
                let listed = bucket.page(to, prefix, "", Some(&place.searched_to)).await?;
                listed
                    .objects
                    .iter()
                    .filter(|it| it.lost)
                    .for_each(|it| _ = round.examine(&it.key));
                searched_to = Some(listed.next.unwrap_or_default());
            }
        }

        let known_since = match (&place.rebuild, buckets.original.versioning) {
            (Some(rebuild), _) => rebuild.date(),
            (None, VersioningStatus::Enabled) => buckets.created,
            (None, _) => Date(0),
        };
        place.later_removals.get_mut().begin_round(round.next.cursor);
        let copier = Copier {
            buckets,
            rebuild: place.rebuild.as_ref(),
            later_removals: &place.later_removals,
            conflicts: Some(&place.conflicts).filter(|_| !self.overwrites),
            passes_deletions,
            known_since,
            copys_clock,
            window,
            meters,
            output,
        };
        let Round { keys, mut next } = round;
        let Left { failed, deferred } =
            bring_in_step(&copier, sites, keys, has_more, failures).await?;
        place.deferred = deferred.keys().cloned().collect();
        deferred
            .into_iter()
            .for_each(|(key, history)| _ = next.failed.entry(key).or_insert(history));
        if self.follow {
            failed
                .into_iter()
                .for_each(|(key, history)| _ = next.failed.entry(key).or_insert(history));
            if has_room && !has_more && next.failed.is_empty() {
                *meters.in_step_at.lock() = Some(began);
                place.conflicts.free_memory();
            }
        }
        meters.failed_keys.set(next.failed.len() as i64);
        if is_retry {
            place.retry_at = Instant::now() + RETRY_KEYS_EVERY;
        }
        if let Some(key) = searched_to {
            place.searched_to = key;
        }
        // First, so that a full disk doesn't keep it at one page.
        place.checkpoint = next;
        if self.follow {
            checkpoint::save(&place.checkpoint, &path)?;
        }
        Ok(has_more)
    }

    fn note_events(
        &self,
        round: &mut Round,
        page: &EventPage,
        buckets: &Buckets,
        rebuild: Option<&Rebuild>,
    ) {
        let (versioning, began) = (buckets.original.versioning, round.next.began);
        // Any event says where to look, whichever bucket it is of.
        page.events.iter().flat_map(|it| &it.event.key).for_each(|key| _ = round.examine(key));
        for (key, &ListedEvent { cursor, ref event }) in buckets.events_of_keys(page) {
            let history = round.examine(key);
            if rebuild.is_some_and(|it| !it.proves(key, cursor, versioning)) {
                history.deletions.note_doubtful(event);
            } else if self.passes_deletions {
                history.deletions.note(event, buckets.had_versions_at(cursor));
            }
            let is_recent = cursor > began || event.at.0 + 1000 * HELD_UP_SECONDS > page.now.0;
            match event.what {
                EventKind::Put | EventKind::EarlierPut | EventKind::Lock => {}
                EventKind::Delete if !self.passes_deletions => {}
                EventKind::Tag => history.needs_tag_fence |= is_recent,
                _ => history.needs_fence |= is_recent,
            }
            if cursor > began && matches!(event.what, EventKind::Put | EventKind::Undelete) {
                history.arrived.extend(event.id);
            }
        }
    }

    async fn begin(&self, buckets: &Buckets, path: &Path) -> Result<Place> {
        let Sites { from, to, bucket, prefix } = &self.sites;
        let rebuild = match buckets.is_rebuilt && self.passes_deletions {
            true => Some(Rebuild::study(&self.sites, buckets).await?),
            false => None,
        };
        let end = bucket.end_of_events(from, prefix).await?;
        let is_usable = |it: &Checkpoint| self.follow && !it.may_have_expired(end.next);
        let mut checkpoint = match checkpoint::load(path).filter(is_usable) {
            Some(known) => known,
            None => Checkpoint {
                cursor: None,
                began: end.next,
                copys_cursor: bucket.end_of_events(to, prefix).await?.next,
                compared_to: Some(String::new()),
                failed: BTreeMap::new(),
                versioned_since: None,
            },
        };
        // A mirror that was killed may have left some.
        let spares: Vec<ObjectPage> =
            bucket.pages(to, &spare_folder(prefix), "").try_collect().await?;
        let spares = spares.into_iter().flat_map(|it| it.objects);
        checkpoint.failed.extend(spares.map(|it| (it.key, History::default())));
        let (path, searched_to) = (path.into(), String::new());
        Ok(Place {
            path,
            checkpoint,
            rebuild,
            later_removals: Mutex::default(),
            conflicts: Conflicts::new(&self.sites, buckets).await?,
            deferred: vec![],
            retry_at: Instant::now(),
            searched_to,
        })
    }
}
