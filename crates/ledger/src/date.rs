//! The date of what no gateway has asked for, and so dated.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// Gateways repeat it each second while this machine's clock is wrong. This covers their restart.
const HOLDS_FOR: Duration = Duration::from_secs(30);

/// From a gateway to the ledger, through a failover.
const EDIT_TAKES: Duration = Duration::from_secs(60);

/// The date by most machines' clocks, as a gateway has last reported it.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReportedDate {
    report: Option<(SystemTime, Instant)>,
    holds_for: Duration,
}

impl ReportedDate {
    pub fn of(date: SystemTime) -> ReportedDate {
        ReportedDate { report: Some((date, Instant::now())), holds_for: HOLDS_FOR }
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
        self.after_wait(date, Duration::ZERO)
    }

    /// The same, if the ledger's clock shows that the edit has been on its way for this long.
    pub fn after_wait(self, date: SystemTime, waited: Duration) -> SystemTime {
        let now = self.now();
        if now.duration_since(date).is_ok_and(|it| it < waited + EDIT_TAKES) { now } else { date }
    }

    /// For what can't be taken back if it is too late.
    pub fn at_least(self) -> SystemTime {
        self.now().min(host::now())
    }
}
