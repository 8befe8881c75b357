//! What reads and uploads do while the ledger is away.

use std::{future::pending, time::Duration};

use protocol::Cause;
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Error, LEDGER_TIMEOUT, PAUSE, RESTORED, Result, may_pass};

/// A ledger that works commits at least once a second.
pub const SILENT_AFTER: Duration = Duration::from_secs(3);

/// A planned switchover is over by then.
const SWITCHOVER_TAKES: Duration = Duration::from_secs(10);

/// For how long a step of an upload is tried again while the ledger is away.
#[derive(Clone, Copy)]
pub struct Patience(Duration);

impl Patience {
    /// Each call still waits for [`LEDGER_TIMEOUT`].
    pub const NONE: Patience = Patience(Duration::ZERO);

    /// For a part of an upload, before its body. S3's clients try only a few times, and give each a minute.
    pub const OF_A_PART: Patience =
        Patience(Duration::from_secs(50).saturating_sub(LEDGER_TIMEOUT));

    /// Once a body has begun. The wait ends when the client hangs up, but a proxy may hide that. An
    /// edit's key lasts for twice as long.
    pub const OF_A_BODY: Patience = Patience(Duration::from_secs(1800));

    pub async fn wait<T, F: Future<Output = Result<T>>>(
        self,
        client: &Client,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let mut wait = self.begin();
        loop {
            let outcome = attempt().await;
            if !wait.goes_on(client, outcome.as_ref().err()).await {
                return outcome;
            }
        }
    }

    pub fn begin(self) -> Wait {
        Wait { until: Instant::now() + self.0, tried: Instant::now(), is_overtime: false }
    }
}

pub struct Wait {
    until: Instant,
    tried: Instant,
    is_overtime: bool,
}

impl Wait {
    /// Whether to try again after this failure. The session's renewals tell an outage from a refusal.
    pub async fn goes_on(&mut self, client: &Client, failure: Option<&Error>) -> bool {
        if !failure.is_some_and(may_pass) {
            return false;
        }
        let session = &client.session;
        if Instant::now() >= self.until {
            // A ledger that has only just come back may need some seconds more to choose its standby.
            let has_returned = session.was_away_since(self.tried) && !session.is_away();
            return has_returned && !std::mem::replace(&mut self.is_overtime, true);
        }
        let was_away = session.was_away_since(self.tried)
            || failure.map(Error::cause) == Some(Cause::Coordinator)
                && timeout(SILENT_AFTER, session.next_renewal()).await.is_err();
        if !was_away || session.check_renewed().is_err_and(|why| !may_pass(&why)) {
            return false;
        }
        sleep(PAUSE).await;
        self.tried = Instant::now();
        true
    }
}

impl Client {
    pub fn is_ledger_away(&self) -> bool {
        self.session.is_away()
    }

    /// For a new upload, so that no body is sent which the ledger may never take.
    pub(crate) async fn await_ledger(&self) -> Result<()> {
        if !self.session.is_away() {
            return Ok(());
        }
        let back = async {
            tokio::select! {
                biased;
                () = self.session.next_renewal() => Ok(()),
                why = self.session.lasting_failure() => Err(why),
            }
        };
        timeout(LEDGER_TIMEOUT, back).await.unwrap_or_else(|_| Err(self.session.why_away()))
    }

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
