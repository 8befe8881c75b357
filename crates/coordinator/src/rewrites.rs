//! When joins and readiness reports may go into the ledger.
//!
//! Each transaction that has any rewrites the whole fleet under the lock, and every coordinator then
//! works out what follows from the new view. So they wait, and go together.

use std::time::Duration;

use tokio::time::Instant;

/// That makes a second for 4,000 nodes, and next to nothing for a small fleet.
const FOR_EACH_NODE: Duration = Duration::from_micros(250);
const LONGEST: Duration = Duration::from_secs(1);

pub struct RewriteSchedule {
    began: Instant,
    phase: Duration,
}

impl RewriteSchedule {
    /// Each coordinator's has a phase of its own, so that theirs seldom coincide.
    pub fn new(began: Instant) -> RewriteSchedule {
        RewriteSchedule { began, phase: LONGEST.mul_f64(rand::random()) }
    }

    /// The first moment after `now` for a fleet of so many nodes.
    pub fn next(&self, nodes: usize, now: Instant) -> Instant {
        let period = (FOR_EACH_NODE * nodes.max(1) as u32).min(LONGEST);
        let spent = (now - self.began + self.phase).as_nanos() % period.as_nanos();
        now + (period - Duration::from_nanos(spent as u64))
    }

    /// Reports come all through a change, beside uploads, and no operator waits for one as for a join.
    /// So they go half as often.
    pub fn next_for_reports(&self, nodes: usize, now: Instant) -> Instant {
        self.next(2 * nodes, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_come_within_a_period_wait_for_its_end() {
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let schedule = RewriteSchedule { began, phase: Duration::ZERO };
        for (nodes, now, next) in [
            (4000, 7001, 8000),
            (4000, 7999, 8000),
            (4000, 8000, 9000),
            (100_000, 7001, 8000),
            (20, 7001, 7005),
        ] {
            assert_eq!(schedule.next(nodes, began + ms(now)), began + ms(next));
        }
    }
}
