//! The ledger's clock stands still while no coordinator can reach it. By that clock, what a node
//! said before such a blackout would pass for fresh after it, however long it had lasted (rule 4).

use std::time::Duration;

use tokio::time::Instant;

/// The clock also loses a little whenever the ledger is slow, which must not keep a change running.
const BLACKOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Blackouts {
    /// The last reading of this process's clock, and of the ledger's.
    last: Option<(Instant, Duration)>,
    ended: Duration,
}

impl Blackouts {
    /// Takes in the ledger's time, and gives the time since which its clock is known to have run.
    pub fn clock_has_run_since(&mut self, now: Duration) -> Duration {
        let has_run = self.last.replace((Instant::now(), now)).is_some_and(|(at, then)| {
            now.checked_sub(then).is_some_and(|gained| at.elapsed() < gained + BLACKOUT)
        });
        if !has_run {
            self.ended = now;
        }
        self.ended
    }
}
