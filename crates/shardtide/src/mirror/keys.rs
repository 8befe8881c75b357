//! Bringing a round's keys in step, some of which have to wait for others.

use std::{cell::Cell, collections::BTreeMap, mem, pin::pin};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::catalog::Name;

use super::{
    history::History,
    key::{Copier, KeyJob},
    sites::Sites,
};
use crate::{
    bucket::Bucket,
    failure::{Failures, later, may_pass},
};

/// Each takes several round trips between the sites.
const KEYS_AT_ONCE: usize = 64;

/// A swap takes three. More are needed only while files go on being renamed.
const MOST_PASSES: usize = 6;

pub type Keys = BTreeMap<String, History>;

/// Keys that wait for good would otherwise pile up, and be tried in every round.
const MOST_DEFERRED: usize = 2000;

/// Those that are not in step.
pub struct Left {
    /// The reasons have been noted.
    pub failed: Keys,
    /// They wait for keys that a later page may have, as in a long chain of renames, or another bucket.
    pub deferred: Keys,
}

/// Fails only if a site is out. More passes over all the buckets may follow its pages.
pub async fn bring_in_step(
    copier: &Copier<'_>,
    sites: &Sites<'_>,
    keys: Keys,
    (has_more_pages, has_more_passes): (bool, bool),
    failures: &mut Failures,
) -> Result<Left> {
    let mut passes =
        Passes { copier, sites, failures, waiting: BTreeMap::new(), failed: Keys::new() };
    passes.run(keys.into_iter().map(|(key, history)| KeyJob::new(key, history)).collect()).await?;
    for _ in 1..MOST_PASSES {
        passes.run_awaited().await?;
        passes.run_waiting().await?;
    }
    let (has_room, mut deferred) = (passes.waiting.len() <= MOST_DEFERRED, Keys::new());
    for mut job in mem::take(&mut passes.waiting).into_values() {
        if has_more_pages && has_room || has_more_passes {
            deferred.insert(job.key, job.history);
            continue;
        }
        let awaited = match job.awaited.first() {
            Some(Name { bucket, key }) => Bucket { name: bucket.clone() }.url(key),
            None => sites.bucket.url(&job.key),
        };
        // The key that it waits for is counted, if that should be.
        job.history.is_stuck = true;
        passes.fail(job, later(format!("it waits until {awaited} has been copied")));
    }
    Ok(Left { failed: passes.failed, deferred })
}

struct Passes<'a> {
    copier: &'a Copier<'a>,
    sites: &'a Sites<'a>,
    failures: &'a mut Failures,
    waiting: BTreeMap<String, KeyJob>,
    failed: Keys,
}

impl Passes<'_> {
    async fn run_awaited(&mut self) -> Result<()> {
        let awaited = self.waiting.values().flat_map(|it| &it.awaited);
        let own = awaited.filter(|it| it.bucket == self.sites.bucket.name);
        let mut keys = Vec::from_iter(own.map(|it| it.key.clone()));
        keys.retain(|key| !self.waiting.contains_key(key) && !self.failed.contains_key(key));
        keys.sort_unstable();
        keys.dedup();
        self.run(keys.into_iter().map(|key| KeyJob::new(key, History::default())).collect()).await
    }

    async fn run_waiting(&mut self) -> Result<()> {
        let waiting = mem::take(&mut self.waiting);
        // Another bucket's key may be waiting too.
        let may_wait =
            |it: &Name| it.bucket != self.sites.bucket.name || waiting.contains_key(&it.key);
        let again = |job: &KeyJob| KeyJob {
            has_waited: true,
            may_use_spare: job.awaited.iter().any(may_wait),
            ..KeyJob::new(job.key.clone(), job.history.clone())
        };
        let jobs = waiting.values().map(again).collect();
        self.run(jobs).await
    }

    async fn run(&mut self, jobs: Vec<KeyJob>) -> Result<()> {
        let Passes { copier, sites, .. } = *self;
        let hurried = &sites.without_retries();
        // Then the time for retries has been spent.
        let was_last_put_off = &Cell::new(false);
        let work = async |mut job: KeyJob| {
            let sites = if was_last_put_off.get() { hurried } else { sites };
            let outcome = copier.run(sites, &mut job).await;
            was_last_put_off.set(outcome.as_ref().is_err_and(may_pass));
            if was_last_put_off.get() {
                hurried.buckets().await?;
            }
            anyhow::Ok((job, outcome))
        };
        let mut ended = pin!(stream::iter(jobs).map(&work).buffer_unordered(KEYS_AT_ONCE));
        while let Some((job, outcome)) = ended.try_next().await? {
            if let Some(key) = &job.spare {
                self.waiting.insert(key.clone(), KeyJob::new(key.clone(), History::default()));
            }
            match outcome {
                Err(error) => self.fail(job, error),
                Ok(()) if job.awaited.is_empty() => {}
                Ok(()) => _ = self.waiting.insert(job.key.clone(), job),
            }
        }
        Ok(())
    }

    fn fail(&mut self, job: KeyJob, error: anyhow::Error) {
        self.failures.note::<()>(Err(error).context(self.sites.bucket.url(&job.key)));
        self.failed.insert(job.key, job.history);
    }
}
