//! What a read does while the ledger is away.

use std::{future::pending, time::Duration};

use protocol::Cause;
use tokio::time::{Instant, sleep};

use crate::{Client, Error, PAUSE, RESTORED, Result};

/// A ledger that works commits at least once a second.
const SILENT_AFTER: Duration = Duration::from_secs(3);

/// A planned switchover is over by then.
const SWITCHOVER_TAKES: Duration = Duration::from_secs(10);

impl Client {
    /// Lookups that queue behind a silent ledger are shed before it counts as away.
    pub(crate) fn is_ledger_overdue(&self) -> bool {
        self.clock.unheard_for() > Some(SILENT_AFTER / 2)
    }

    /// Ends once the ledger is known to be away, and not only slow.
    pub(crate) async fn absence_of_ledger(&self) -> Error {
        let silence = async {
            while let Some(age) = self.clock.unheard_for() {
                match SILENT_AFTER.checked_sub(age) {
                    Some(left) => sleep(left + PAUSE).await,
                    None => return,
                }
            }
            pending().await
        };
        tokio::select! {
            biased;
            why = self.session.failure_to_renew() => Error::unavailable(Cause::Coordinator, why),
            () = silence => Error::unavailable(Cause::Coordinator, "the ledger is silent"),
        }
    }

    /// Tries again while the ledger has only just gone, so that a switchover fails no read.
    pub(crate) async fn through_switchover<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        retry_while_brief(|| self.clock.unheard_for(), attempt).await
    }
}

async fn retry_while_brief<T, F: Future<Output = Result<T>>>(
    unheard_for: impl Fn() -> Option<Duration>,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let began = Instant::now();
    let is_brief = |away: Duration| away.max(began.elapsed()) < SWITCHOVER_TAKES;
    loop {
        match attempt().await {
            Err(Error::Unavailable(Cause::Coordinator, why))
                if why != RESTORED && unheard_for().is_some_and(is_brief) =>
            {
                sleep(PAUSE).await
            }
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_read_waits_out_a_switchover_but_not_an_outage() {
        for (seconds, succeeds) in [(1, true), (6, true), (9, true), (12, false)] {
            let went = Instant::now();
            let read = || async {
                let is_back = went.elapsed() >= Duration::from_secs(seconds);
                is_back.then_some(()).ok_or(Error::unavailable(Cause::Coordinator, "no primary"))
            };
            let outcome = retry_while_brief(|| Some(went.elapsed()), read).await;
            assert_eq!(outcome.is_ok(), succeeds, "{seconds} s");
        }
    }
}
