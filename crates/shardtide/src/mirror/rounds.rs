//! Finding the keys to compare: all of them once, and then those that either cluster's events name.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use futures::TryStreamExt;
use protocol::{
    edits::RowId,
    events::{EventKind, EventPage, ListedEvent},
    fixity::Date,
    objects::{ObjectPage, VersioningStatus},
};
use tokio::{sync::Mutex, time::Instant};

use super::{
    checkpoint::{self, Checkpoint},
    evidence::Evidence,
    history::History,
    key::Copier,
    keys::{Keys, Left, bring_in_step},
    last_name::spare_folder,
    meters::{Meters, uptime},
    rebuilt::Rebuild,
    removals::LaterRemovals,
    settings::copy_settings,
    sites::{Buckets, Sites},
};
use crate::{failure::Failures, output::Output, transfer::SendWindow};

const RETRY_KEYS_EVERY: Duration = Duration::from_secs(10);

/// With so many keys waiting for a retry, it takes on no others. Those that are stuck don't count.
const MOST_FAILED: usize = 10_000;

/// A retry takes so many of the keys that are stuck, in turn. An event that names one has it compared at once.
const STUCK_AT_ONCE: usize = 256;

/// A checkpoint with many failed keys is saved less often, so that it takes no more than this part of the time.
const SAVING_SHARE: u32 = 10;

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
    evidence: Evidence,
    /// Those of the checkpoint's failed keys that only wait for the next round.
    deferred: Vec<String>,
    retry_at: Instant,
    /// The stuck keys after this are the next to be tried again.
    retried_to: String,
    save_at: Instant,
    /// The copy's objects after this are the next to be searched for lost ones, which leave no event.
    searched_to: String,
}

impl Place {
    pub fn has_deferred_keys(&self) -> bool {
        !self.deferred.is_empty()
    }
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

    /// Gives the last of the stuck keys that it has taken, unless it has reached their end.
    fn retry(&mut self, after: &str) -> Option<String> {
        let failed = &self.next.failed;
        let stuck = failed.iter().filter(|it| it.1.is_stuck && it.0.as_str() > after);
        let mut keys = Vec::from_iter(stuck.take(STUCK_AT_ONCE).map(|it| it.0.clone()));
        let last = keys.get(STUCK_AT_ONCE - 1).cloned();
        keys.extend(failed.iter().filter(|it| !it.1.is_stuck).map(|it| it.0.clone()));
        keys.iter().for_each(|key| _ = self.examine(key));
        last
    }
}

impl Mirror<'_> {
    pub async fn once(&self) -> Result<()> {
        let (mut place, mut failures) = (None, Failures::default());
        while self.round(&mut place, false, &mut failures).await? {}
        failures.into_result()
    }

    /// Takes a page of each cluster's events and a page of keys. Says whether there are more.
    /// If the caller `has_more_passes`, a key that waits for another is left for the next.
    pub async fn round(
        &self,
        place: &mut Option<Place>,
        has_more_passes: bool,
        failures: &mut Failures,
    ) -> Result<bool> {
        let Mirror { ref sites, passes_deletions, window, meters, output, .. } = *self;
        let (Sites { from, to, bucket, prefix, .. }, began) = (sites, uptime());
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
        let has_room = round.next.failed.values().filter(|it| !it.is_stuck).count() < MOST_FAILED;
        let (is_retry, mut has_more) = (place.retry_at <= Instant::now(), false);
        let retried_to = is_retry.then(|| round.retry(&place.retried_to).unwrap_or_default());
        let of_copy = bucket.events(to, prefix, Some(round.next.copys_cursor), None).await?;
        let (copys_clock, mut searched_to) = ((of_copy.now, Instant::now()), None);
        if has_room {
            // The comparison finds all that earlier events would, but for deletions and held-up calls.
            let is_first = round.next.cursor.is_none() && !passes_deletions;
            let since = is_first.then_some(HELD_UP_SECONDS);
            let page = bucket.events(from, prefix, round.next.cursor, since).await?;
            self.note_events(&mut round, &page, buckets, place.rebuild.as_ref());
            // Or the objects that follow would lack a new default retention.
            let is_setting = |it: &ListedEvent| {
                it.cursor > round.next.began && it.event.what == EventKind::ConfigureBucket
            };
            if sites.is_everything && page.events.iter().any(is_setting) {
                copy_settings(sites, self.overwrites, meters).await?;
            }
            of_copy
                .events
                .iter()
                .flat_map(|it| &it.event.key)
                .for_each(|key| _ = round.examine(key));
            (round.next.cursor, round.next.copys_cursor) = (Some(page.next), of_copy.next);
            // Only events from after the last page of keys show what has moved out of its way.
            has_more = page.has_more || of_copy.has_more || round.next.compared_to.is_some();
            if let Some(after) = &round.next.compared_to {
                let pages: [_; 2] = tokio::try_join!(
                    bucket.keys(from, prefix, after),
                    bucket.keys(to, prefix, after)
                )?
                .into();
                let end = pages.iter().filter_map(|it| it.next.clone()).min();
                let keys = pages.iter().flat_map(|it| &it.keys);
                keys.filter(|&key| end.as_ref().is_none_or(|end| key <= end))
                    .for_each(|key| _ = round.examine(key));
                round.next.compared_to = end;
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
            evidence: Some(&place.evidence).filter(|_| !self.overwrites),
            read_after: round.next.cursor.max(Some(round.next.began)).expect("it has one"),
            passes_deletions,
            known_since,
            copys_clock,
            window,
            meters,
            output,
        };
        let Round { keys, mut next } = round;
        let Left { failed, deferred } =
            bring_in_step(&copier, sites, keys, (has_more, has_more_passes), failures).await?;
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
                place.evidence.free_memory();
            }
        }
        meters.failed_keys.set(next.failed.len() as i64);
        if let Some(key) = retried_to {
            place.retried_to = key;
            place.retry_at = Instant::now() + RETRY_KEYS_EVERY;
        }
        if let Some(key) = searched_to {
            place.searched_to = key;
        }
        // First, so that a full disk doesn't keep it at one page.
        place.checkpoint = next;
        let saving = Instant::now();
        if self.follow && (place.save_at <= saving || place.checkpoint.failed.len() < MOST_FAILED) {
            checkpoint::save(&place.checkpoint, &path)?;
            place.save_at = saving + saving.elapsed() * SAVING_SHARE;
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
        let Sites { from, to, bucket, prefix, .. } = &self.sites;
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
        let is_settled = checkpoint.compared_to.is_none() && checkpoint.failed.is_empty();
        let since_1970 = checkpoint.copys_cursor.row().since(RowId::default());
        let settled_at = is_settled.then_some(Date(since_1970.as_millis() as u64));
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
            evidence: Evidence::new(buckets, settled_at),
            deferred: vec![],
            retry_at: Instant::now(),
            retried_to: String::new(),
            save_at: Instant::now(),
            searched_to,
        })
    }
}
