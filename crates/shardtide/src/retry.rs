//! Bearing with failures that may pass: for a while, and not in silence.

use std::time::Duration;

use anyhow::{Error, Result};
use tokio::time::Instant;

use crate::failure::{is_ledger_away, may_pass};

/// A hiccup isn't worth a word, but after this long the command would seem to have hung.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);

/// A gateway may take every try's bytes, and refuse each.
const MOST_FRESH_STARTS: u32 = 5;

/// By default an upload waits so long for the ledger, which outlasts a failover that needs a restart or two.
pub const LEDGER_WAIT: Duration = Duration::from_secs(600);

pub struct RetryDeadline {
    lasts: Duration,
    /// An outage of the ledger may last so long besides.
    ledger_wait: Duration,
    ledger_went: Option<Instant>,
    first_failure: Option<Instant>,
    explained: bool,
    fresh_starts: u32,
}

impl RetryDeadline {
    pub fn new(lasts: Duration) -> RetryDeadline {
        let (ledger_wait, ledger_went, first_failure) = Default::default();
        RetryDeadline {
            lasts,
            ledger_wait,
            ledger_went,
            first_failure,
            explained: false,
            fresh_starts: 0,
        }
    }

    pub fn waiting_for_ledger(self, ledger_wait: Duration) -> RetryDeadline {
        RetryDeadline { ledger_wait, ..self }
    }

    /// A gateway has been at work meanwhile, so the earlier failures were another outage's.
    pub fn start_again(&mut self) {
        if self.fresh_starts < MOST_FRESH_STARTS && self.first_failure.take().is_some() {
            self.fresh_starts += 1;
        }
    }

    /// Gives the error back, unless it is worth trying again.
    pub fn retry_or_fail(&mut self, error: Error) -> Result<()> {
        let waited = self.first_failure.get_or_insert_with(Instant::now).elapsed();
        let away = is_ledger_away(&error)
            .then(|| self.ledger_went.get_or_insert_with(Instant::now).elapsed());
        if away.is_some_and(|away| away < self.ledger_wait) {
            self.first_failure = None;
        } else if !may_pass(&error) || waited >= self.lasts {
            return Err(error);
        }
        if waited.max(away.unwrap_or_default()) >= EXPLAIN_AFTER && !self.explained {
            eprintln!("{error:#}; trying again");
            self.explained = true;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure::later;

    #[tokio::test(start_paused = true)]
    async fn only_an_outage_of_the_ledger_is_waited_for_longer() {
        for (away, gives_up_at) in [(0, 30), (120, 150), (9000, 630)] {
            let began = Instant::now();
            let mut deadline =
                RetryDeadline::new(Duration::from_secs(30)).waiting_for_ledger(LEDGER_WAIT);
            let failure = || match began.elapsed().as_secs() < away {
                true => crate::failure::Failure::LedgerAway("away".into(), Duration::ZERO).into(),
                false => later("reset"),
            };
            while deadline.retry_or_fail(failure()).is_ok() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(began.elapsed().as_secs(), gives_up_at);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_try_that_was_sending_starts_the_time_again_but_not_for_ever() {
        let (mut deadline, mut tries) = (RetryDeadline::new(Duration::from_secs(30)), 1);
        while deadline.retry_or_fail(later("reset")).is_ok() {
            tokio::time::sleep(Duration::from_secs(40)).await;
            deadline.start_again();
            tries += 1;
        }
        assert_eq!(tries, MOST_FRESH_STARTS + 2);
    }
}
