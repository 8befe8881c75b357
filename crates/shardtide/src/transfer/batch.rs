//! Transferring many files at once, and reporting them in order.

use std::pin::pin;

use anyhow::Result;
use futures::{Stream, TryStreamExt};
use tokio::sync::{Semaphore, watch};

use crate::{
    api::Api,
    failure::{later, may_pass},
};

/// Once so many files in a row have been put off, the rest are not tried.
const OUTAGE: usize = 3;

/// The files in progress have about this many bytes, or are two. More large ones would only push each
/// other out of the page cache, and none would be finished sooner.
const BYTES_AT_ONCE: u64 = 1 << 30;

/// So many may have ended, and wait to be reported after one that is slow.
const MOST_AHEAD: usize = 2000;

pub trait Job {
    /// `None` if it must run alone.
    fn size(&self) -> Option<u64>;

    fn is_tried_in_an_outage(&self) -> bool {
        false
    }
}

pub struct Batch<'a> {
    api: &'a Api,
    most_at_once: u64,
    /// How many in a row have failed in a way that may pass.
    put_off: watch::Sender<usize>,
}

impl Batch<'_> {
    pub fn new(api: &Api, most_at_once: u64) -> Batch<'_> {
        Batch { api, most_at_once, put_off: watch::Sender::new(0) }
    }

    /// Fails only if `jobs` or `report` does.
    pub async fn run<J: Job, T>(
        &self,
        jobs: impl Stream<Item = Result<J>>,
        work: impl AsyncFn(&Api, &J) -> Result<T>,
        mut report: impl FnMut(J, Result<T>) -> Result<()>,
    ) -> Result<()> {
        let (room, work) = (&Semaphore::new(BYTES_AT_ONCE as usize), &work);
        let begin = |job: J| async move {
            let weigh =
                |size: u64| size.clamp(BYTES_AT_ONCE / self.most_at_once, BYTES_AT_ONCE * 2 / 5);
            let mut place =
                room.acquire_many(job.size().map_or(BYTES_AT_ONCE, weigh) as u32).await?;
            Ok(Box::pin(async move {
                let outcome = self.unless_in_an_outage(&job, work).await;
                // One that runs alone also waits for the reports before it.
                anyhow::Ok((job, outcome, place.split(1)))
            }))
        };
        let mut ended = pin!(jobs.and_then(begin).try_buffered(MOST_AHEAD));
        while let Some((job, outcome, _place)) = ended.try_next().await? {
            report(job, outcome)?;
        }
        Ok(())
    }

    async fn unless_in_an_outage<J: Job, T>(
        &self,
        job: &J,
        work: &impl AsyncFn(&Api, &J) -> Result<T>,
    ) -> Result<T> {
        // The time for retries has been spent.
        let hurried = self.api.retrying_for(Default::default());
        let mut put_off = self.put_off.subscribe();
        let api = if *put_off.borrow() == 0 { self.api } else { &hurried };
        let mut has_begun = false;
        // Work is never begun again, since what was dropped may have taken effect.
        let outcome = tokio::select! {
            biased;
            _ = put_off.wait_for(|&in_a_row| in_a_row >= OUTAGE), if !job.is_tried_in_an_outage() => {
                return Err(later(match has_begun {
                    true => "stopped, since other files failed; it may have been saved",
                    false => "not tried, since the files before it failed",
                }));
            }
            outcome = async {
                has_begun = true;
                work(api, job).await
            } => outcome,
        };
        let is_put_off = outcome.as_ref().is_err_and(may_pass);
        self.put_off.send_if_modified(|in_a_row| {
            *in_a_row = if is_put_off { *in_a_row + 1 } else { 0 };
            is_put_off
        });
        outcome
    }
}
