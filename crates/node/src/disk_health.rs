//! Whether the disk works. Real reads and writes show that best, and spot checks stand in for them
//! on a node that is idle, or that gets no more work because it has failed.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use protocol::{fleet::DiskCondition, to_node::Put};
use store::Store;
use tokio::time::{Instant, sleep};

use crate::{background::Threads, serve::unblock, watchdog::Watchdog};

/// A disk that keeps one call waiting for as long as an upload may has failed. The store times
/// them: a request for many, or behind many, can be overdue on a disk that is only busy.
const HUNG_AFTER: Duration = Put::WITHIN;

/// No sound disk keeps one call for this long. It may yet answer, so that is no diagnosis, but it
/// shows well within the shortest bound of a change.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// Uploads go round a disk that has kept one write for this long, if they can't do without it.
const GONE_ROUND_AFTER: Duration = Duration::from_secs(3);

/// Between spot checks, at most. They take about three seeks, which is 0.3% of a hard disk.
const CHECK_EVERY: Duration = Duration::from_secs(10);

/// A spot check needs only a block, so without a real write only time ends a disk's being full.
const FULL_FOR: Duration = Duration::from_secs(30);

pub struct DiskHealth {
    store: Store,
    /// For writes that somebody is waiting for.
    pub writes: Watchdog,
    state: Mutex<State>,
}

struct State {
    dead_after: Duration,
    reads: Outcomes,
    writes: Outcomes,
    /// Of the identity and the record of edits, for which no write of slivers can answer. Only a
    /// spot check counts as a success, since it tries them all.
    records: Outcomes,
    /// The store's count, when it was last looked at.
    read_errors: u64,
    full_at: Option<Instant>,
}

/// When one kind of I/O last worked, and its latest streak of failures.
#[derive(Default)]
struct Outcomes {
    worked: Option<Instant>,
    /// The first and the last. Half of dead-after without one ends a streak.
    failed: Option<(Instant, Instant)>,
}

impl Outcomes {
    fn note(&mut self, worked: bool, dead_after: Duration) {
        let now = Instant::now();
        if worked {
            self.worked = Some(now);
        } else {
            let streak = self.failed.filter(|&(_, last)| now < last + dead_after / 2);
            self.failed = Some((streak.map_or(now, |(first, _)| first), now));
        }
    }

    /// From a failure until the next success. Once a streak has lasted dead-after, successes no
    /// longer interrupt it, so a disk that fails only now and then is replaced too.
    fn is_failing(&self, dead_after: Duration) -> bool {
        self.failed.is_some_and(|(first, last)| {
            self.worked <= Some(last)
                || last >= first + dead_after && last.elapsed() < dead_after / 2
        })
    }

    fn has_just_failed(&self) -> bool {
        self.failed.is_some_and(|(_, last)| self.worked <= Some(last))
    }

    fn needs_check(&self, every: Duration) -> bool {
        let failed = self.failed.map(|(_, last)| last);
        self.worked <= failed || self.worked.is_some_and(|at| at.elapsed() >= every)
    }
}

impl State {
    fn note_read(&mut self, worked: bool) {
        self.reads.note(worked, self.dead_after);
    }

    fn note_write(&mut self, worked: bool) {
        self.writes.note(worked, self.dead_after);
    }
}

impl DiskHealth {
    pub fn new(store: Store) -> DiskHealth {
        let (reads, writes, records, read_errors, full_at) = Default::default();
        let state = State { dead_after: CHECK_EVERY, reads, writes, records, read_errors, full_at };
        DiskHealth { store, writes: Watchdog::for_uploads(), state: Mutex::new(state) }
    }

    pub fn set_dead_after(&self, dead_after: Duration) {
        self.state.lock().dead_after = dead_after;
    }

    pub fn condition(&self) -> DiskCondition {
        let (mut state, read_errors) = (self.state.lock(), self.store.stats().read_errors);
        if std::mem::replace(&mut state.read_errors, read_errors) != read_errors {
            state.note_read(false);
        }
        DiskCondition {
            reads_fail: state.reads.is_failing(state.dead_after) || self.reads_hang(),
            writes_fail: [&state.writes, &state.records]
                .iter()
                .any(|it| it.is_failing(state.dead_after))
                || self.writes_hang(),
            full: state.full_at.is_some_and(|at| at.elapsed() < FULL_FOR),
        }
    }

    pub fn reads_hang(&self) -> bool {
        self.store.longest_read() >= HUNG_AFTER
    }

    /// A write that is overdue has hung unless the disk is ending one call after another.
    fn writes_hang(&self) -> bool {
        let stood_still = self.store.longest_write().max(self.store.since_last_write());
        self.writes.check().is_err() && stood_still >= HUNG_AFTER
    }

    pub fn is_stuck(&self) -> bool {
        self.store.longest_read().max(self.store.longest_write()) >= STUCK_AFTER
    }

    /// It may be stuck in a call that the store doesn't time, such as one for a file's length.
    pub fn has_stuck_write(&self) -> bool {
        let stood_still = self.writes.stalled_for().min(self.store.since_last_write());
        self.store.longest_write().max(stood_still) >= GONE_ROUND_AFTER
    }

    /// Takes in how a write of slivers went.
    pub fn note_put<T>(&self, outcome: &Result<T, store::Error>) {
        if outcome.is_ok() {
            self.state.lock().full_at = None;
        }
        self.note_write(outcome);
    }

    /// Takes in how a read or write of the identity or of the record of edits went.
    pub fn note_record<T>(&self, outcome: &Result<T, store::Error>) {
        if let Err(error @ store::Error::Disk(_)) = outcome {
            let State { records, dead_after, .. } = &mut *self.state.lock();
            if records.failed.is_none_or(|(_, last)| last.elapsed() >= *dead_after / 2) {
                tracing::error!("can't use the identity files or the record of edits: {error}");
            }
            records.note(false, *dead_after);
        }
    }

    fn note_write<T>(&self, outcome: &Result<T, store::Error>) {
        let mut state = self.state.lock();
        match outcome {
            Ok(_) => state.note_write(true),
            Err(store::Error::Full) => {
                state.full_at = Some(Instant::now());
                state.note_write(true);
            }
            Err(
                error @ (store::Error::Disk(_) | store::Error::Stopped | store::Error::OutOfPlace),
            ) => {
                if !state.writes.is_failing(state.dead_after) {
                    tracing::error!("a write failed: {error}");
                }
                state.note_write(false);
            }
            Err(_) => {} // The caller's fault.
        }
    }

    /// Keeps the disk's speed known, for a change's bound. A failure is for the spot checks to find.
    pub async fn run_speed_tests(&self) {
        // A simulated disk's requests take no time.
        while host::simulated().is_none() {
            _ = self.store.test_speed_if_due().await;
            host::sleep_roughly(Duration::from_secs(1)).await;
        }
        std::future::pending().await
    }

    pub async fn run_spot_checks(&self, threads: &Arc<Threads>) {
        loop {
            let (every, reads) = {
                let state = self.state.lock();
                let every = state.dead_after.min(CHECK_EVERY);
                (every, state.reads.needs_check(every))
            };
            self.check_writes(every).await;
            self.check_records().await;
            // Real reads don't stand in for this one, since the page cache may have served them.
            if reads {
                let store = self.store.clone();
                // It may never end, and a node that only reads back has no other writes.
                let meanwhile = async {
                    loop {
                        sleep(every / 8).await;
                        self.check_writes(every).await;
                    }
                };
                let worked = tokio::select! {
                    biased;
                    worked = threads.clone().run(move || store.check_reads()) => worked,
                    never = meanwhile => never,
                };
                let mut state = self.state.lock();
                if worked && state.reads.has_just_failed() {
                    self.store.look_again_soon();
                }
                state.note_read(worked);
            }
            host::sleep_roughly(every / 10).await;
        }
    }

    async fn check_records(&self) {
        if self.state.lock().records.has_just_failed() {
            let store = self.store.clone();
            match self.writes.watch(unblock(move || store.check_records())).await {
                Ok(Ok(Ok(()) | Err(store::Error::Full))) => {
                    let State { records, dead_after, .. } = &mut *self.state.lock();
                    records.note(true, *dead_after);
                }
                Ok(Ok(failed)) => self.note_record(&failed),
                _ => {}
            }
        }
    }

    async fn check_writes(&self, every: Duration) {
        if self.state.lock().writes.needs_check(every) {
            let store = self.store.clone();
            let check = self.writes.watch(async move { store.check_writes().await });
            check.await.iter().for_each(|outcome| self.note_write(outcome));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEAD_AFTER: Duration = Duration::from_secs(10);

    #[tokio::test(start_paused = true)]
    async fn time_alone_ends_no_failure() {
        let mut writes = Outcomes::default();
        writes.note(false, DEAD_AFTER);
        sleep(100 * DEAD_AFTER).await;
        assert!(writes.is_failing(DEAD_AFTER));
        writes.note(true, DEAD_AFTER);
        assert!(!writes.is_failing(DEAD_AFTER));
    }

    #[tokio::test(start_paused = true)]
    async fn two_failures_far_apart_are_no_streak() {
        let mut writes = Outcomes::default();
        for _ in 0..2 {
            writes.note(false, DEAD_AFTER);
            sleep(DEAD_AFTER / 10).await;
            writes.note(true, DEAD_AFTER);
            assert!(!writes.is_failing(DEAD_AFTER));
            sleep(DEAD_AFTER).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn successes_end_a_streak_of_failures_only_until_it_has_lasted_dead_after() {
        let mut writes = Outcomes::default();
        for quarters in 0..8 {
            writes.note(false, DEAD_AFTER);
            sleep(DEAD_AFTER / 4).await;
            writes.note(true, DEAD_AFTER);
            assert_eq!(writes.is_failing(DEAD_AFTER), quarters >= 4);
        }
        sleep(DEAD_AFTER / 4).await;
        assert!(!writes.is_failing(DEAD_AFTER));
    }
}
