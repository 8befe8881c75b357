//! Keeping the end of the [chain](protocol::chain) attested.
//!
//! Until this ledger has an attested row of its own, a rebuild can't tell it from a stale copy, and
//! merges the two. An edit that displaces anything is attested before it is answered. This does it for
//! all else: a new run of the ledger, holds, answers that changed nothing, and idle times.

use std::time::Duration;

use protocol::CommitNumber;
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, LEDGER_TIMEOUT};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Under load that is two rounds in this time, and it bounds the tail that a rebuild takes on trust.
const AFTER_A_CONFIRMATION: Duration = Duration::from_secs(5);

/// A machine that is cloned with its memory begins no run. Its rows must be dead long before the
/// nodes delete their slivers.
const WHEN_IDLE: Duration = Duration::from_secs(600);

const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Attestations {
    /// The last run of the ledger in which this gateway has had a row attested.
    run: Option<CommitNumber>,
    /// The first confirmation since it last attested every row.
    confirmed: Option<Instant>,
    /// When that was.
    attested: Option<Instant>,
}

impl Attestations {
    pub fn covers(&self, run: CommitNumber) -> bool {
        self.run == Some(run)
    }

    pub fn note_run(&mut self, run: CommitNumber) {
        self.run = Some(run);
        self.attested.get_or_insert_with(Instant::now);
    }

    pub fn note_confirmation(&mut self) {
        self.confirmed.get_or_insert_with(Instant::now);
    }

    fn is_due(&self, run: CommitNumber) -> bool {
        !self.covers(run)
            || self.confirmed.is_some_and(|it| it.elapsed() >= AFTER_A_CONFIRMATION)
            || self.attested.is_some_and(|it| it.elapsed() >= WHEN_IDLE)
    }
}

impl Client {
    /// The commit with which the ledger's last run began, once it has nodes.
    pub(crate) fn ledgers_run(&self) -> Option<CommitNumber> {
        let fleet = self.view().ok()?.fleet;
        fleet.founded().map(|_| fleet.history.last_skip())
    }

    /// Never returns.
    #[crate::boxed]
    pub async fn keep_attesting(&self) {
        let attestations = &self.mark_replicator.attestations;
        loop {
            sleep(LOOK_EVERY).await;
            let Some(run) = self.ledgers_run().filter(|&it| attestations.lock().is_due(it)) else {
                continue;
            };
            let confirmed = attestations.lock().confirmed.take();
            match timeout(LEDGER_TIMEOUT, self.attest_a_new_row()).await {
                Ok(Ok(())) => {
                    let mut attestations = attestations.lock();
                    (attestations.run, attestations.attested) = (Some(run), Some(Instant::now()));
                }
                // Every request says what is wrong with the ledger or the nodes.
                _ => {
                    confirmed.inspect(|&it| attestations.lock().confirmed = Some(it));
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}
