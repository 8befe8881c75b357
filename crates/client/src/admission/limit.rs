//! How much work may be under way at once, so that each piece of it takes about [`TARGET`].
//!
//! By Little's law, work that took a delay d under a load L would have taken the target under a load
//! of L × target / d. The limit follows that, a round at a time, as TCP's window does. It needs no
//! knowledge of where the work waited, or of what other gateways are doing.

use std::time::Duration;

use super::FIXED_COST;

/// Long enough for disks' commits and rounds of marks to be shared, and short beside any client's timeout.
pub const TARGET: Duration = Duration::from_millis(1500);

/// Gateways can't tell a slow cluster from each other's queues, so they may all come to this.
const LONGEST_TARGET: Duration = Duration::from_secs(3);

/// Eight full stripes, or 32 small ones. Any cluster gets through that in a few seconds.
pub const FIRST: usize = 32 * FIXED_COST;

/// Three full stripes, or twelve small ones. Uploads share commits and rounds of marks, so with fewer
/// each costs more, and the delay hardly falls. It goes lower only to keep to [`LONGEST_TARGET`].
pub const LEAST: usize = 12 * FIXED_COST;

/// One stall makes one round slow. It takes a standing queue to make this many in a row.
const LATE_ROUNDS: u32 = 2;

/// If the delay doesn't fall in so many rounds at the least limit, it is not one that load causes.
const ROUNDS_AT_LEAST: u32 = 4;

/// What the work that ended in one round has met. The round ends with the first that began in it.
#[derive(Clone, Copy, Debug)]
pub struct Round {
    /// The medians.
    pub delay: Duration,
    pub load: usize,
    /// That of the work which ended the round. It has met no queue that was gone by its start.
    pub last_delay: Duration,
    /// The limit has held something back.
    pub was_limited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit {
    pub size: usize,
    /// It rises only if work is late even with the least load.
    pub target: Duration,
    /// That of the last round.
    pub delay: Duration,
    late_rounds: u32,
    rounds_at_least: u32,
}

impl Default for Limit {
    fn default() -> Limit {
        Limit {
            size: FIRST,
            target: TARGET,
            delay: Duration::ZERO,
            late_rounds: 0,
            rounds_at_least: 0,
        }
    }
}

impl Limit {
    /// Whether there is more work than the cluster can do, and not merely more than the limit has
    /// yet grown to.
    pub fn is_congested(&self) -> bool {
        self.late_rounds >= LATE_ROUNDS
    }

    /// The work that gets done in about [`TARGET`].
    pub fn throughput(&self) -> usize {
        (self.size as f64 * TARGET.div_duration_f64(self.target)) as usize
    }

    /// Nothing is under way, and nothing waits.
    pub fn idle(self) -> Limit {
        Limit { late_rounds: 0, ..self }
    }

    /// It is not cut below `share`, which keeps one kind of work from crowding out another.
    pub fn after(self, round: Round, share: usize) -> Limit {
        let Round { delay, load, last_delay, was_limited } = round;
        let patient = delay.mul_f64(1.5).clamp(TARGET, LONGEST_TARGET);
        let (is_late, old) = (delay > self.target, self.size);
        let fitting_for =
            |target: Duration| (load as f64 * target.div_duration_f64(delay)) as usize;
        let (fitting, least) =
            (fitting_for(self.target), fitting_for(LONGEST_TARGET).clamp(LEAST / 4, LEAST));
        let size = match (was_limited, is_late) {
            (false, false) => old,
            // A trickle is hardly what makes the cluster slow, but those of many gateways may be.
            (false, true) if delay < 2 * self.target => old.min(fitting.max(FIRST)),
            (false, true) => old.min(load.max(LEAST).max(share)),
            // The step is the same for all gateways, which evens out their limits.
            (true, false) => fitting.saturating_add(FIXED_COST).clamp(old, 2 * old),
            (true, true) => fitting.clamp(old / 8, old - old / 10).max(least).max(share.min(old)),
        };
        let rounds_at_least = match was_limited && is_late && old == LEAST {
            true if delay < self.delay.mul_f64(0.8) => 0,
            true => self.rounds_at_least.saturating_add(1),
            false => 0,
        };
        let target = match rounds_at_least {
            ROUNDS_AT_LEAST.. => patient,
            // A raised target sinks again while it is what sets the delay, in case it was a mistake.
            0 if is_late => self.target.mul_f64(0.98).max(TARGET),
            _ => self.target.min(patient),
        };
        let late_rounds = match was_limited && delay.min(last_delay) > self.target / 2 {
            true => self.late_rounds.saturating_add(1),
            false => 0,
        };
        Limit { size, target, delay, late_rounds, rounds_at_least }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time(thousandths_of_the_target: u64) -> Duration {
        TARGET * thousandths_of_the_target as u32 / 1000
    }

    /// Sizes are in small stripes.
    fn limit((size, target, late_rounds): (usize, u64, u32)) -> Limit {
        let (size, target) = (size * FIXED_COST, time(target));
        Limit { size, target, late_rounds, ..Limit::default() }
    }

    #[test]
    fn the_limit_follows_the_delay() {
        for (why, before, (load, delay, last_delay, was_limited), share, after) in [
            ("calm", (32, 1000, 0), (2, 50, 50, false), 0, (32, 1000, 0)),
            ("a burst", (32, 1000, 0), (32, 50, 50, true), 0, (64, 1000, 0)),
            ("no time at all", (32, 1000, 0), (32, 0, 0, true), 0, (64, 1000, 0)),
            ("nearly full", (32, 1000, 0), (32, 800, 800, true), 0, (41, 1000, 1)),
            ("late", (40, 1000, 0), (40, 1250, 1250, true), 0, (32, 1000, 1)),
            ("barely late", (40, 1000, 1), (40, 1001, 1001, true), 0, (36, 1000, 2)),
            ("very late", (40, 1000, 1), (40, 10_000, 10_000, true), 0, (8, 1000, 2)),
            ("at its level", (16, 1000, 2), (16, 800, 800, true), 0, (21, 1000, 3)),
            ("a stall is over", (40, 1000, 1), (40, 10_000, 50, true), 0, (8, 1000, 0)),
            ("the flood is over", (10, 1000, 9), (2, 900, 900, false), 0, (10, 1000, 0)),
            ("a trickle", (32, 1000, 0), (2, 1500, 1500, false), 0, (32, 1000, 0)),
            ("one of many", (32, 1000, 0), (19, 3000, 3000, false), 0, (19, 1000, 0)),
            ("from better days", (900, 1000, 0), (200, 1600, 1600, false), 0, (125, 1000, 0)),
            ("its share", (24, 1000, 2), (24, 2000, 2000, true), 20, (20, 1000, 3)),
            ("the least", (14, 1000, 2), (14, 2000, 2000, true), 0, (12, 1000, 3)),
            ("back to it", (6, 1000, 2), (9, 1200, 1200, true), 0, (12, 1000, 3)),
            ("a raised target", (20, 2000, 3), (20, 2100, 2100, true), 0, (18, 1960, 4)),
            ("quick again", (8, 2000, 3), (2, 100, 100, false), 0, (8, 1000, 0)),
        ] {
            let [delay, last_delay] = [delay, last_delay].map(time);
            let round = Round { delay, load: load * FIXED_COST, last_delay, was_limited };
            assert_eq!(
                limit(before).after(round, share * FIXED_COST),
                Limit { delay, ..limit(after) },
                "{why}"
            );
        }
    }

    #[test]
    fn the_target_rises_only_if_the_least_load_is_late_again_and_again() {
        for (delay, raised) in [(1200, 1800), (1900, 2000)] {
            let delay = time(delay);
            let round = Round { delay, load: LEAST, last_delay: delay, was_limited: true };
            let limits =
                std::iter::successors(Some(limit((12, 1000, 2))), |it| Some(it.after(round, 0)));
            let targets = Vec::from_iter(limits.take(5).map(|it| it.target));
            assert_eq!(targets, [1000, 1000, 1000, 1000, raised].map(time));
        }
    }

    /// Gateways that always have more to send, to a cluster that does so many stripes a second. Gives
    /// the mean delay and the part of that capacity which is used, once they have settled.
    fn settle(limits: &mut [Limit], stripes_a_second: f64, base: f64) -> (f64, f64) {
        let (mut seconds, mut stripes) = (0.0, 0.0);
        for round in -200..1000 {
            let load = limits.iter().map(|it| it.size).sum::<usize>() as f64 / FIXED_COST as f64;
            let delay = Duration::from_secs_f64(base.max(load / stripes_a_second));
            if round >= 0 {
                (seconds, stripes) = (seconds + delay.as_secs_f64(), stripes + load);
            }
            for limit in &mut *limits {
                let round = Round { delay, load: limit.size, last_delay: delay, was_limited: true };
                *limit = limit.after(round, 0);
            }
        }
        (seconds / 1000.0, stripes / seconds / stripes_a_second)
    }

    #[test]
    fn gateways_that_share_a_bottleneck_keep_it_busy_and_come_to_equal_shares() {
        let mut limits = [12, 30, 300].map(|size| limit((size, 1000, 0)));
        let (delay, used) = settle(&mut limits, 60.0, 0.05);
        assert!(
            (0.8..1.2).contains(&(delay / TARGET.as_secs_f64())) && used > 0.99,
            "{delay} {used}"
        );
        assert!(
            limits.iter().all(|it| it.is_congested() && it.size > 15 * FIXED_COST),
            "{limits:?}"
        );
    }

    #[test]
    fn a_cluster_that_is_slow_whatever_the_load_is_not_starved() {
        for base in [1.6, 2.0, 2.5] {
            let (_, used) = settle(&mut [Limit::default()], 100.0, base);
            assert!(used > 0.5, "{base}: {used}");
        }
    }
}
