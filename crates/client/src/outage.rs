//! What a read does while the ledger is away.

use std::{future::pending, time::Duration};

use protocol::Cause;
use tokio::time::sleep;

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
        let began = tokio::time::Instant::now();
        let is_brief = |away: Duration| away.max(began.elapsed()) < SWITCHOVER_TAKES;
        loop {
            match attempt().await {
                Err(Error::Unavailable(Cause::Coordinator, why))
                    if why != RESTORED && self.clock.unheard_for().is_some_and(is_brief) =>
                {
                    sleep(PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }
}
