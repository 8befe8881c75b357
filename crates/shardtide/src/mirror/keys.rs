//! Bringing a round's keys in step, some of which have to wait for others.

use std::{cell::Cell, collections::BTreeMap, mem, pin::pin};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    history::History,
    key::{Copier, KeyJob},
    sites::Sites,
};
use crate::failure::{Failures, later, may_pass};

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
    /// They wait for keys that a later page may have, as in a long chain of renames.
    pub deferred: Keys,
}

/// Fails only if a site is out.
pub async fn bring_in_step(
    copier: &Copier<'_>,
    sites: &Sites<'_>,
    keys: Keys,
    has_more_pages: bool,
    failures: &mut Failures,
) -> Result<Left> {
    let mut passes =
        Passes { copier, sites, failures, waiting: BTreeMap::new(), failed: Keys::new() };
    passes.run(keys.into_iter().map(|(key, history)| KeyJob::new(key, history)).collect()).await?;
    for _ in 1..MOST_PASSES {
        passes.run_awaited().await?;
        passes.run_waiting().await?;
    }
    if has_more_pages && passes.waiting.len() <= MOST_DEFERRED {
        let deferred = passes.waiting.into_iter().map(|(key, job)| (key, job.history)).collect();
        return Ok(Left { failed: passes.failed, deferred });
    }
    for job in mem::take(&mut passes.waiting).into_values() {
        let awaited = sites.bucket.url(job.awaited.first().unwrap_or(&job.key));
        passes.fail(job, later(format!("it waits until {awaited} has been copied")));
    }
    Ok(Left { failed: passes.failed, deferred: Keys::new() })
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
        let mut keys = Vec::from_iter(self.waiting.values().flat_map(|it| it.awaited.clone()));
        keys.retain(|key| !self.waiting.contains_key(key) && !self.failed.contains_key(key));
        keys.sort_unstable();
        keys.dedup();
        self.run(keys.into_iter().map(|key| KeyJob::new(key, History::default())).collect()).await
    }

    async fn run_waiting(&mut self) -> Result<()> {
        let waiting = mem::take(&mut self.waiting);
        let again = |job: &KeyJob| KeyJob {
            has_waited: true,
            may_use_spare: job.awaited.iter().any(|key| waiting.contains_key(key)),
            ..KeyJob::new(job.key.clone(), job.history.clone())
        };
        self.run(waiting.values().map(again).collect()).await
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
