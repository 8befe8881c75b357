//! Comparing the ledger's clock with this process's own, one stamp after another (rule 9).
//!
//! Either may stand still: the ledger's in a stall of any kind, and ours with a paused machine. So
//! neither is believed about how long something took. Nothing here depends on how the ledger's clock
//! steps, only on its not running fast.

use std::{
    ops::Range,
    time::{Duration, UNIX_EPOCH},
};

use protocol::catalog::Stamp;
use tokio::time::Instant;

/// A longer gap is a pause of the process or its machine.
pub const STOOD_STILL_AFTER: Duration = Duration::from_secs(2);

/// An answer that takes longer says too little about when its clock was read.
const SLOW_ANSWER: Duration = Duration::from_millis(500);

/// What one stamp has shown.
pub struct Comparison {
    /// This machine has been paused since the last, and its clock with it.
    pub was_paused: bool,
    /// Only a coordinator's date says so, and that is one machine's.
    pub is_by_date: bool,
    /// For an edit that has this stamp's key: see [`protocol::catalog::Order::steady_since`].
    pub steady_since: Duration,
}

pub struct LedgerClock {
    started: Instant,
    last: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    issued: Duration,
    ledger: Offset,
    /// Of the coordinator's wall clock.
    date: Offset,
    steady_since: Duration,
    /// The furthest that the ledger's clock has been ahead of ours since then.
    peak: i64,
}

/// Bounds on how far a clock is ahead of ours, in milliseconds.
#[derive(Clone, Copy)]
pub struct Offset {
    least: i64,
    most: i64,
}

fn ms(duration: Duration) -> i64 {
    duration.as_millis().min(1 << 60) as i64
}

impl Offset {
    /// Of a clock that showed this at some time in a call, against ours since it `started`.
    pub fn of(shown: Duration, call: Range<Instant>, started: Instant) -> Offset {
        let ahead = |ours: Instant| ms(shown) - ms(ours - started) + ms(started - ours);
        Offset { least: ahead(call.end), most: ahead(call.start) }
    }

    pub fn is_beyond(self, other: Offset) -> bool {
        self.least > other.most + ms(STOOD_STILL_AFTER)
    }

    /// Keeps the earlier upper bound, or a slow answer would hide a pause that follows it.
    pub fn narrowed_by(self, earlier: Offset) -> Offset {
        Offset { most: earlier.most.clamp(self.least, self.most), ..self }
    }

    /// Lets the upper bound gain no more than this on an earlier one.
    pub fn at_most(self, earlier: Offset, gain: Duration) -> Offset {
        Offset { most: self.most.min(earlier.most + ms(gain)), ..self }
    }
}

impl Default for LedgerClock {
    fn default() -> LedgerClock {
        LedgerClock { started: Instant::now(), last: None }
    }
}

impl LedgerClock {
    /// After a pause that something else has shown.
    pub fn forget(&mut self) {
        self.last = None;
    }

    /// Takes in a stamp that was asked for and answered at these times.
    pub fn compare(&mut self, stamp: &Stamp, call: Range<Instant>) -> Comparison {
        let (asked, answered) = (ms(call.start - self.started), ms(call.end - self.started));
        let (issued, date) = (stamp.key.issued(), stamp.date.duration_since(UNIX_EPOCH));
        let latest = issued.saturating_add(stamp.age);
        let ledger = Offset { least: ms(issued) - answered, most: ms(latest) - asked };
        let date = Offset::of(date.unwrap_or_default(), call.clone(), self.started);
        let mut next = Reading { issued, ledger, date, steady_since: latest, peak: ledger.most };

        let was_paused = self.last.is_some_and(|last| {
            // Only after a stall does the date count, since coordinators may disagree about it. One
            // that is behind may hide a pause too.
            let has_stalled = stamp.age > Stamp::STALL || stamp.resumed >= last.issued;
            ledger.is_beyond(last.ledger)
                || has_stalled && (date.is_beyond(last.date) || last.date.is_beyond(date))
        });
        let is_by_date = was_paused && self.last.is_some_and(|last| !ledger.is_beyond(last.ledger));
        if let Some(last) = self.last.filter(|_| !was_paused) {
            if ms(issued) - asked + ms(Stamp::STALL) >= last.peak {
                (next.steady_since, next.peak) = (last.steady_since, last.peak.max(ledger.least));
            }
            if call.end - call.start > SLOW_ANSWER {
                next.ledger = ledger.narrowed_by(last.ledger);
                next.date = date.narrowed_by(last.date);
            }
        }
        self.last = Some(next);
        Comparison { was_paused, is_by_date, steady_since: next.steady_since }
    }
}

#[cfg(test)]
pub mod tests {
    use protocol::IdempotencyKey;

    use super::*;

    fn millis(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// From a coordinator that has just read the ledger's time, and has seen no stall.
    pub fn stamp(ledger_ms: u64, date_ms: u64) -> Stamp {
        Stamp {
            key: IdempotencyKey::issue(millis(ledger_ms), &Default::default()),
            date: UNIX_EPOCH + millis(date_ms),
            age: Duration::ZERO,
            resumed: Duration::ZERO,
            commit_number: Default::default(),
        }
    }

    /// It has heard at its own time 0 that the ledger's is 100 s, and the date 500 s.
    fn clock() -> impl FnMut(Stamp, Range<u64>) -> Comparison {
        let mut clock = LedgerClock::default();
        let started = clock.started;
        let mut hear = move |stamp, call: Range<u64>| {
            clock.compare(&stamp, started + millis(call.start)..started + millis(call.end))
        };
        hear(stamp(100_000, 500_000), 0..0);
        hear
    }

    #[test]
    fn no_clock_is_steady_across_a_stall_whatever_it_gains() {
        for gained in [1, 1000, 5000] {
            let mut hear = clock();
            assert_eq!(hear(stamp(104_000, 504_000), 4200..4200).steady_since, millis(100_000));
            let after = 104_000 + gained;
            let first = hear(stamp(after, 518_000), 18_000..18_000);
            assert_eq!((first.steady_since, first.was_paused), (millis(after), false));
            assert_eq!(
                hear(stamp(after + 900, 519_000), 19_000..19_000).steady_since,
                millis(after)
            );
        }
    }

    #[test]
    fn nor_across_many_short_ones() {
        let mut hear = clock();
        for nth in 1..20 {
            let (ledger, own) = (100_000 + nth * 100, nth * 500);
            let steady_since = hear(stamp(ledger, 500_000 + own), own..own).steady_since;
            assert!(steady_since >= millis(ledger - 200));
        }
    }

    #[test]
    fn nor_is_it_while_the_stall_lasts_though_other_coordinators_saw_a_later_time() {
        let stale = Stamp { age: millis(9000), ..stamp(100_000, 509_000) };
        assert_eq!(clock()(stale, 9000..9000).steady_since, millis(109_000));
    }

    #[test]
    fn a_stall_hides_no_pause_of_a_machine_whose_clock_stood_still() {
        let during = Stamp { age: millis(14_000), ..stamp(100_000, 514_000) };
        let after = Stamp { resumed: millis(101_000), ..stamp(101_000, 514_000) };
        for stamp in [during, after] {
            assert!(clock()(stamp, 250..250).was_paused);
            assert!(clock()(stamp, 5000..5000).was_paused);
            assert!(!clock()(stamp, 14_000..14_000).was_paused);
        }
        let behind = Stamp { date: UNIX_EPOCH, ..after };
        assert!(clock()(behind, 250..250).was_paused);
        assert_eq!(clock()(after, 250..250).steady_since, millis(101_000));
    }

    #[test]
    fn while_the_ledger_runs_a_coordinators_date_is_no_sign_of_a_pause() {
        for date in [0, 900_000] {
            assert!(!clock()(stamp(100_250, date), 250..250).was_paused);
        }
    }

    #[test]
    fn a_slow_answer_is_no_pause_and_hides_none() {
        for (paused_for, was_paused) in [(0, false), (3000, true)] {
            let mut hear = clock();
            assert!(!hear(stamp(100_250, 500_250), 250..6000).was_paused);
            let next = stamp(106_250 + paused_for, 506_250 + paused_for);
            assert_eq!(hear(next, 6250..6250).was_paused, was_paused);
        }
    }
}
