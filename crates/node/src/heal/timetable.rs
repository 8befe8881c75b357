//! Whether a volume's healing is fast enough for its change's bound.

use std::time::Duration;

use tokio::time::Instant;

/// One part in so many of the time is for getting started, and another is kept in reserve.
const PARTS: u32 = 8;

/// A short change needs this long for each. The reserve is for finding a slow peer, and another pass.
const LEAST_START: Duration = Duration::from_secs(4);
const LEAST_RESERVE: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub struct Timetable {
    /// On the ledger's clock and on this node's.
    due: (Duration, Instant),
    began: Instant,
    /// The most slivers that the volume has been found to lack, and the last count.
    most: u64,
    missing: u64,
}

impl Timetable {
    /// For a pass that begins with so many slivers missing. It begins anew when the bound changes.
    pub fn next(
        last: Option<Timetable>,
        due: Option<(Duration, Instant)>,
        missing: u64,
        now: Instant,
    ) -> Option<Timetable> {
        let due = due?;
        let last = last.filter(|it| it.due.0 == due.0);
        let (began, most) = last.map_or((now, 0), |it| (it.began, it.most));
        Some(Timetable { due, began, most: most.max(missing), missing })
    }

    /// Whether a quarter of the time has gone, at a pace that would take over twice the bound.
    pub fn is_hopeless(&self, now: Instant) -> bool {
        let gone = (now - self.began).div_duration_f64(self.due.1 - self.began);
        (0.25..1.0).contains(&gone) && self.missing as f64 > self.most as f64 * (1.0 - gone / 2.0)
    }

    /// Whether the bound is at risk, if so many slivers have arrived since the pass began.
    pub fn is_behind(&self, arrived: u64, now: Instant) -> bool {
        let time = self.due.1.saturating_duration_since(self.began);
        let start = self.began + LEAST_START.max(time / PARTS);
        let end = self.due.1 - LEAST_RESERVE.max(time / PARTS).min(time / 2);
        let left = self.missing.saturating_sub(arrived) as f64 / self.most as f64;
        now >= end || now >= start && left > (end - now).div_duration_f64(end - start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn healing_is_behind_only_if_its_pace_puts_the_bound_at_risk() {
        let began = Instant::now();
        let at = |seconds| began + Duration::from_secs(seconds);
        // The bound, the time, and how many of 100 slivers have arrived.
        for (bound, now, arrived, is_behind) in [
            (800, 99, 0, false),
            (800, 101, 0, true),
            (800, 400, 49, true),
            (800, 400, 51, false),
            (800, 650, 95, false),
            (800, 700, 99, true),
            (20, 3, 0, false),
            (20, 5, 10, true),
            (20, 5, 30, false),
            (20, 10, 99, true),
            (0, 0, 0, true),
        ] {
            let due = Some((Duration::from_secs(bound), at(bound)));
            let timetable = Timetable::next(None, due, 100, began);
            assert_eq!(timetable.unwrap().is_behind(arrived, at(now)), is_behind);
            let later = Timetable::next(timetable, due, 100 - arrived, at(now));
            assert_eq!(later.unwrap().is_behind(0, at(now)), is_behind, "{now} s of {bound}");
        }
    }
}
