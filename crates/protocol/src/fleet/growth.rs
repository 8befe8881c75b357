//! How fast the archive grows, and so whether its room will last.
//!
//! New disks make room only when a change has finished. So the room must last from one finish to the
//! next, which is longest if the next change takes all its bound.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Fleet, Plan, Usage};
use crate::NodeId;

const DAY: Duration = Duration::from_secs(24 * 3600);
const WEEK: Duration = DAY.saturating_mul(7);

/// So a week has 42, and deletions can hide the uploads of only a few hours.
const SAMPLE_EVERY: Duration = Duration::from_secs(4 * 3600);

/// The size of all blobs together over the last week, by the ledger's time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Growth {
    samples: Vec<(Duration, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct GrowthRate {
    /// The share of what is stored now that is added each second.
    pub share: f64,
    /// It goes by a day or more. Less may be only a burst, so nobody is warned by that.
    pub is_known: bool,
}

impl Growth {
    pub fn note(&mut self, now: Duration, bytes: u64) {
        if self.samples.last().is_none_or(|&(at, _)| now >= at + SAMPLE_EVERY) {
            self.samples.retain(|&(at, _)| now <= at + WEEK);
            self.samples.push((now, bytes));
        }
    }

    /// Only rises count, since one large deletion says nothing of next week.
    pub fn rate(&self, now: Duration, bytes: u64) -> GrowthRate {
        let sizes = Vec::from_iter(self.samples.iter().map(|it| it.1).chain([bytes]));
        let added: f64 = sizes.windows(2).map(|it| it[1].saturating_sub(it[0]) as f64).sum();
        let span = self.samples.first().map_or(Duration::ZERO, |it| now.saturating_sub(it.0));
        let share = added / bytes.max(1) as f64 / span.max(DAY).as_secs_f64();
        GrowthRate { share, is_known: span >= DAY }
    }
}

impl Fleet {
    /// The [fill](Fleet::fill) just before the planned change finishes, if that takes its whole bound.
    pub fn fill_at_bound(&self, plan: &Plan, usage: &Usage) -> f64 {
        let fills = self.fills_in_change(&plan.holders, usage);
        self.fill_later(&plan.holders, fills, usage, plan.forecast.bound_seconds)
    }

    /// The most that the fill comes to until a change that has yet to begin can have made room, and in how
    /// long that is. `None` if the growth is not known.
    pub fn fill_ahead(&self, usage: &Usage, now: Duration) -> Option<(f64, Duration)> {
        let last = self.changes.last().filter(|_| usage.growth.is_known)?;
        let (holders, epoch) = (self.holders(), self.epoch_length());
        // An operator needs a day to add nodes. The last bound may be of a fleet that held much less.
        let next = (last.began + epoch).saturating_sub(now).max(DAY.min(epoch));
        let time = next + last.due.saturating_sub(last.began).max(epoch);
        let usual = self.usual_holders();
        let later =
            |fills, time: Duration| self.fill_later(&usual, fills, usage, time.as_secs_f64());
        let fill = match last.finished {
            Some(_) => later(self.measured_fills(usage), time),
            None => later(self.fills_in_change(&holders, usage), last.due.saturating_sub(now))
                .max(later(self.fills_after(&holders, usage), time)),
        };
        Some((fill, time))
    }

    fn measured_fills(&self, usage: &Usage) -> Vec<f64> {
        self.nodes().map(|(node, _)| usage.disk(node).map_or(0.0, |it| it.fill())).collect()
    }

    /// A node keeps what it hands over until the finish, and has what it receives by then.
    fn fills_in_change(&self, holders: &[Vec<NodeId>], usage: &Usage) -> Vec<f64> {
        let both = self.measured_fills(usage).into_iter().zip(self.fills_after(holders, usage));
        both.map(|(before, after)| before.max(after)).collect()
    }

    /// From these fills, once uploads have gone evenly to these holders' slices for so long.
    fn fill_later(
        &self,
        holders: &[Vec<NodeId>],
        mut fills: Vec<f64>,
        usage: &Usage,
        seconds: f64,
    ) -> f64 {
        let stored = usage.slice_bytes.iter().map(|&it| it as f64).sum::<f64>();
        let added = stored * self.overhead(usage) * usage.growth.share * seconds;
        for &holder in holders.iter().flatten() {
            let size = self.size_of(holder, usage).max(1) as f64;
            fills[holder.index()] += added / holders.len() as f64 / size;
        }
        self.fullest_needed(holders, &fills).map_or(0.0, |(fill, _)| fill)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Space,
        fleet::tests::{NOW, add, formed},
    };

    #[test]
    fn the_rate_is_of_the_last_weeks_rises() {
        let (mut growth, hour) = (Growth::default(), Duration::from_secs(3600));
        let a_day = |growth: &Growth, hours, bytes| {
            let GrowthRate { share, is_known } = growth.rate(hour * hours, bytes);
            ((share * bytes as f64 * DAY.as_secs_f64()).round(), is_known)
        };
        growth.note(Duration::ZERO, 0);
        assert_eq!(a_day(&growth, 1, 5000), (5000.0, false), "a burst counts as a day's");
        // Ten an hour, after a first week of a thousand. Half of all goes on day 12.
        let mut bytes = 0;
        for hours in 1..=16 * 24 {
            bytes += if hours <= 7 * 24 { 1000 } else { 10 };
            bytes /= if hours == 12 * 24 { 2 } else { 1 };
            growth.note(hour * hours, bytes);
        }
        assert_eq!(a_day(&growth, 16 * 24, bytes), (234.0, true));
        assert_eq!(growth.samples.len(), 43);
    }

    /// Each of the ten disks is so many percent full, and uploads add 1% a day.
    fn growing(fleet: &Fleet, percent: u64) -> Usage {
        let (stored, size) = (16_000 * percent, 1_600_000);
        let disk = |stored| Some(Space { stored, condemned: 0, free: size - stored });
        let mut disks = vec![disk(stored); 10];
        disks.resize(fleet.members.len(), disk(0));
        let growth = GrowthRate { share: 1.0 / percent as f64 / DAY.as_secs_f64(), is_known: true };
        let slice_bytes = vec![stored / 16; fleet.committee.len()];
        Usage { slice_bytes, disks, growth, ..Usage::default() }
    }

    fn percent(fill: f64) -> f64 {
        (100.0 * fill).round()
    }

    #[test]
    fn new_disks_make_no_room_until_their_change_has_finished() {
        let mut fleet = formed();
        (10..20).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
        let usage = growing(&fleet, 75);
        let mut plan = fleet.plan_to_fit(&usage, NOW).unwrap();
        plan.forecast.bound_seconds = 12.0 * DAY.as_secs_f64();
        assert!(fleet.fill_after(&plan, &usage).unwrap().0 < 0.4);
        // But they take half of the uploads from its start.
        assert_eq!(percent(fleet.fill_at_bound(&plan, &usage)), 81.0);
    }

    #[test]
    fn the_room_must_last_until_the_next_change_has_taken_its_bound() {
        let mut fleet = formed();
        fleet.settings.auto_epoch = Some(WEEK);
        let last = fleet.changes.last_mut().unwrap();
        (last.began, last.due, last.finished) = (NOW, NOW + 9 * DAY, Some(NOW + 3 * DAY));
        let mut usage = growing(&fleet, 69);
        let ahead = |usage: &Usage, days| {
            fleet.fill_ahead(usage, NOW + days * DAY).map(|(fill, time)| (percent(fill), time))
        };
        assert_eq!(ahead(&usage, 3), Some((82.0, 13 * DAY)));
        assert_eq!(ahead(&usage, 20), Some((79.0, 10 * DAY)), "no change has begun in time");
        usage.growth.is_known = false;
        assert_eq!(ahead(&usage, 3), None);
    }
}
