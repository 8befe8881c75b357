//! Bearing with failures that may pass: for a while, and not in silence.

use std::{sync::OnceLock, time::Duration};

use anyhow::{Error, Result};
use protocol::IdempotencyKey;
use tokio::time::Instant;

use crate::failure::may_pass;

/// A hiccup isn't worth a word, but after this long the command would seem to have hung.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);

/// A gateway may take every try's bytes, and refuse each.
const MOST_FRESH_STARTS: u32 = 5;

pub struct RetryDeadline {
    lasts: Duration,
    first_failure: Option<Instant>,
    explained: bool,
    fresh_starts: u32,
}

impl RetryDeadline {
    pub fn new(lasts: Duration) -> RetryDeadline {
        RetryDeadline { lasts, first_failure: None, explained: false, fresh_starts: 0 }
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
        if !may_pass(&error) || waited >= self.lasts {
            return Err(error);
        }
        if waited >= EXPLAIN_AFTER && !self.explained {
            eprintln!("{error:#}; trying again");
            self.explained = true;
        }
        Ok(())
    }
}

/// The ledger's time at an edit's first try.
#[derive(Default)]
pub struct FirstStamp(OnceLock<IdempotencyKey>);

impl FirstStamp {
    /// The ledger remembers for an hour what has come of a try, and the next may be long on its way.
    const RENEWED_FOR: Duration = Duration::from_secs(1800);

    pub const TOO_LATE: &str = "an earlier try may have taken effect, long ago or before the ledger was \
        rebuilt, so another might undo a later edit; see what is there, and run this again if it is still wanted";

    /// The stamp for a try. Once the ledger may have forgotten that an earlier one has taken effect, it is the
    /// first again. So the try is refused if the key has been edited since then, or if nobody can tell.
    pub fn or(&self, fresh: IdempotencyKey) -> IdempotencyKey {
        let first = *self.0.get_or_init(|| fresh);
        let is_remembered =
            fresh.has_history_of(first) && fresh.issued() < first.issued() + Self::RENEWED_FOR;
        if is_remembered { fresh } else { first }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure::later;

    #[test]
    fn a_try_that_comes_an_hour_after_the_first_has_its_stamp() {
        let at = |minutes: u64| IdempotencyKey([0; 16]).reissue(Duration::from_secs(60 * minutes));
        let (stamps, first) = ([5, 6, 65].map(at), FirstStamp::default());
        assert_eq!(stamps.map(|it| first.or(it)), [stamps[0], stamps[1], stamps[0]]);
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
