//! Bearing with failures that may pass: for a while, and not in silence.

use std::time::Duration;

use anyhow::{Error, Result};
use tokio::time::Instant;

use crate::failure::may_pass;

/// A hiccup isn't worth a word, but after this long the command would seem to have hung.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);

pub struct RetryDeadline {
    lasts: Duration,
    first_failure: Option<Instant>,
    explained: bool,
}

impl RetryDeadline {
    pub fn new(lasts: Duration) -> RetryDeadline {
        RetryDeadline { lasts, first_failure: None, explained: false }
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
