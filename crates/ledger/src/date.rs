//! The date of what no gateway has asked for, and so dated.

use std::time::{Duration, SystemTime};

use protocol::fleet::Fleet;
use tokio::time::Instant;

use crate::pace::COMMIT_WITHIN;

/// Gateways repeat it each second while this machine's clock is wrong. This covers their restart.
const HOLDS_FOR: Duration = Duration::from_secs(30);

/// From a gateway to the ledger, through a failover.
const EDIT_TAKES: Duration = Duration::from_secs(60);

/// More than the ledger's clock loses to slow commits between two changes.
const LEDGER_LOSES: Duration = Duration::from_secs(60);

/// The date by most machines' clocks, as a gateway has last reported it.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReportedDate {
    report: Option<(SystemTime, Instant)>,
    holds_for: Duration,
    /// When a gateway last compared this machine's clock, whether that was right or wrong.
    pub checked: Option<Instant>,
}

impl ReportedDate {
    pub fn of(date: SystemTime) -> ReportedDate {
        let now = Instant::now();
        ReportedDate { report: Some((date, now)), holds_for: HOLDS_FOR, checked: Some(now) }
    }

    /// A rebuild asks the nodes once, and nobody repeats it.
    pub fn of_rebuild(date: SystemTime) -> ReportedDate {
        ReportedDate { holds_for: Duration::MAX, ..ReportedDate::of(date) }
    }

    pub fn now(self) -> SystemTime {
        let recent = self.report.filter(|(_, at)| at.elapsed() < self.holds_for);
        recent.map_or_else(host::now, |(date, at)| date + at.elapsed())
    }

    /// For an edit that a gateway has dated. A coordinator that has just started has had no report.
    pub fn soon_after(self, date: SystemTime) -> SystemTime {
        let now = self.now();
        if now.duration_since(date).is_ok_and(|it| it < EDIT_TAKES) { now } else { date }
    }

    /// For an edit that has been on its way for this long by the ledger's clock. That stands still in a
    /// failover, but only a clock that has been checked may show a longer wait.
    pub fn after_wait(self, date: SystemTime, waited: Duration) -> SystemTime {
        let least = self.now().clamp(date, date + waited);
        if self.is_checked() { self.soon_after(least) } else { least }
    }

    fn is_checked(self) -> bool {
        self.checked.is_some_and(|at| at.elapsed() < HOLDS_FOR)
    }

    /// For when slivers began to be verified, which must not be too late. A clock that nobody has checked
    /// counts only as far as the ledger's has run since the last change, since that never runs fast.
    pub fn of_check(self, fleet: &Fleet, ledger_now: Duration) -> SystemTime {
        let last = fleet.changes.last().filter(|_| fleet.read_back.began.date.0 > 0);
        let by_ledger = last.map(|it| {
            // The change's transaction read the ledger's clock first, and the date some time later.
            let since = ledger_now.saturating_sub(it.began + COMMIT_WITHIN);
            SystemTime::from(fleet.read_back.began.date) + since
        });
        let is_in_doubt =
            |least: &SystemTime| !self.is_checked() && self.now() > *least + LEDGER_LOSES;
        by_ledger.filter(is_in_doubt).unwrap_or(self.now())
    }

    /// For what can't be taken back if it is too late.
    pub fn at_least(self) -> SystemTime {
        self.now().min(host::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_checked_clock_dates_an_edit_later_than_its_wait_explains() {
        let (sent, waited) = (host::now() - Duration::from_secs(40), Duration::from_secs(1));
        let unchecked = ReportedDate::default();
        assert_eq!(unchecked.after_wait(sent, waited), sent + waited);
        let checked = ReportedDate { checked: Some(Instant::now()), ..unchecked };
        assert!(checked.after_wait(sent, waited) > sent + 30 * waited);
    }
}
