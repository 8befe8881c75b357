//! Bearing with failures that may pass: for a while, and not in silence.

use std::time::Duration;

use anyhow::{Error, Result};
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure::later;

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
