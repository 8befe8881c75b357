//! How long a transaction may take. A limit that slow commits outlast would turn slowness into an
//! outage, since no work that it cuts short is kept (`journal/slow-commits.md`).

use std::time::Duration;

/// The timeout of a transaction on a sound ledger. It is longer than the wait for a frozen
/// coordinator's lock.
pub const COMMIT_WITHIN: Duration = Duration::from_secs(5);

/// No gateway waits for longer.
const LONGEST: Duration = Duration::from_secs(15);

/// How long a transaction goes on taking decisions, once it has waited so long for the lock and its reads.
///
/// Where turns are slow to come, one must get more done, or the queue outgrows them
/// (`journal/bugs/peak-ledger.md`). Yet three coordinators all have theirs well within a second.
pub fn time_to_decide(waited: Duration) -> Duration {
    waited.clamp(Duration::from_millis(50), Duration::from_millis(250))
}

/// The time of the slowest of the recent transactions, with its wait for the lock.
#[derive(Clone, Copy, Default)]
pub struct Pace(Duration);

impl Pace {
    /// One that failed counts too, or a coordinator whose turn always came too late would never learn.
    pub fn after(self, took: Duration) -> Pace {
        Pace(took.min(LONGEST).max(self.0 / 2))
    }

    /// For taking the lock, and again for deciding and committing.
    pub fn limit(self) -> Duration {
        (3 * self.0).clamp(COMMIT_WITHIN, LONGEST)
    }

    /// The server gives up first, so that it says why, and the queue for the lock has no ghosts.
    pub fn lock_limit(self) -> Duration {
        self.limit() - Duration::from_secs(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_rises_at_once_and_falls_again() {
        let mut pace = Pace::default();
        for (took, limit) in [(0, 5), (1, 5), (4, 12), (0, 6), (0, 5), (3600, 15), (0, 15), (0, 11)]
        {
            pace = pace.after(Duration::from_secs(took));
            assert_eq!(pace.limit().as_secs(), limit, "after {took} s");
        }
    }
}
