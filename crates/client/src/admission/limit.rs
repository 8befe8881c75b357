//! How much work may be under way at once, so that each piece of it takes about [`TARGET`].
//!
//! By Little's law, work that took a delay d under a load L would have taken the target under a load
//! of L × target / d. The limit follows that, a round at a time, as TCP's window does. It needs no
//! knowledge of where the work waited, or of what other gateways are doing.
//!
//! That holds only for a queue. A wait for a few slow nodes, or for the ledger, is as a rule as long
//! under any load, so it is [excused](EXCUSED). If it does grow with the load, it soon outgrows that
//! (`journal/slow-is-not-full.md`).

use std::time::Duration;

use super::FIXED_COST;

/// Long enough for disks' commits and rounds of marks to be shared, and short beside any client's timeout.
pub const TARGET: Duration = Duration::from_millis(1500);

/// Gateways can't tell a slow cluster from each other's queues, so they may all come to this.
const LONGEST_TARGET: Duration = Duration::from_secs(3);

/// But a delay that stays as it is while the load falls by a quarter is no queue.
const SLOWEST_TARGET: Duration = Duration::from_secs(8);

/// So much of a wait for the slower nodes and the ledger comes on top of the target. The two together
/// are within the shortest timeouts.
pub const EXCUSED: Duration = Duration::from_secs(3);

/// And up to this much while less gets done than usual, as is never so in a flood.
const EXCUSED_IF_STARVED: Duration = Duration::from_secs(10);

/// With a queue of this length in the gateway or at most nodes, the slower ones and the rounds of marks
/// are presumably waiting in the same.
const PROMPT: Duration = Duration::from_millis(750);

/// The usual rate is the mean over about this long.
const USUAL_OVER: Duration = Duration::from_secs(30);

/// A delay is excused for up to this many times the usual rate, which drains a backlog, and lets three
/// gateways do the work of four.
const HEADROOM: f64 = 1.5;

/// Clients that have given up won't wait for what is excused. They count for this long.
const STRICT_FOR: Duration = Duration::from_secs(60);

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
#[derive(Clone, Copy, Debug, Default)]
pub struct Round {
    /// The medians.
    pub delay: Duration,
    pub load: usize,
    /// The part of the delay that was spent on the slower nodes and the ledger.
    pub held_up: Duration,
    /// That of the work which ended the round. It has met no queue that was gone by its start.
    pub last_delay: Duration,
    /// The limit has held something back.
    pub was_limited: bool,
    /// The cost of the work that was finished, and how long the round was.
    pub finished: usize,
    pub lasted: Duration,
    /// Much of the work was given up, so its clients won't wait for this delay.
    pub was_abandoned: bool,
}

impl Round {
    /// The part of the delay that was spent in the gateway, and at most of the nodes.
    fn common_delay(self) -> Duration {
        self.delay.saturating_sub(self.held_up)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit {
    pub size: usize,
    /// It rises only if work is late even with the least load.
    pub target: Duration,
    /// That of the last round, and the part of it that was excused.
    pub delay: Duration,
    excused: Duration,
    /// For so long it excuses nothing, and keeps no room.
    strict_for: Duration,
    usual: Usual,
    late_rounds: u32,
    cuts: Option<Cuts>,
}

impl Default for Limit {
    fn default() -> Limit {
        Limit {
            size: FIRST,
            target: TARGET,
            delay: Duration::ZERO,
            excused: Duration::ZERO,
            strict_for: Duration::ZERO,
            usual: Usual::default(),
            late_rounds: 0,
            cuts: None,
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
        (self.size as f64 * TARGET.div_duration_f64(self.allowed())) as usize
    }

    /// The delay beyond which work is late.
    pub fn allowed(&self) -> Duration {
        self.target + self.excused
    }

    /// Nothing is under way, and nothing waits.
    pub fn idle(self) -> Limit {
        Limit { late_rounds: 0, ..self }
    }

    /// It is not cut below `share`, which keeps one kind of work from crowding out another.
    pub fn after(self, round: Round, share: usize) -> Limit {
        let Round { delay, load, last_delay, was_limited, finished, lasted, .. } = round;
        let strict_for = match round.was_abandoned {
            true => STRICT_FOR,
            false => self.strict_for.saturating_sub(lasted),
        };
        let mut next =
            Limit { delay, strict_for, usual: self.usual.after(finished, lasted), ..self };
        next.excused = next.excuse_for(round);
        let is_cut = was_limited && delay > next.allowed();
        let unexcused = delay - next.excused;

        // By then a round has only a dozen stripes, so its median is rough.
        let is_as_before = |it: &Cuts| (0.75..1.33).contains(&delay.div_duration_f64(it.delay));
        let cuts = self.cuts.filter(is_as_before).unwrap_or(Cuts { delay, load, at_least: 0 });
        let at_least = if self.size == LEAST { cuts.at_least + 1 } else { 0 };
        next.cuts = is_cut.then_some(Cuts { at_least, ..cuts });
        // They have cost throughput, and gained no time.
        let were_in_vain = is_cut && load < (cuts.load * 3 / 4).min(next.usual_load_for(delay) / 2);
        next.target = match is_cut {
            true if were_in_vain => (unexcused + TARGET).min(SLOWEST_TARGET),
            true if at_least >= ROUNDS_AT_LEAST => {
                unexcused.mul_f64(1.5).clamp(TARGET, LONGEST_TARGET)
            }
            // A raised target sinks again while it is what sets the delay, in case it was a mistake.
            true => self.target.mul_f64(0.98).clamp(TARGET, LONGEST_TARGET),
            false => self.target.min(unexcused.mul_f64(1.5).max(TARGET)),
        };

        let restored = if were_in_vain { next.usual_load_for(next.allowed()) } else { 0 };
        next.size = next.size_after(round, share).max(restored);
        let queueing_from = next.allowed() - next.target.min(LONGEST_TARGET) / 2;
        let is_queueing = was_limited && delay.min(last_delay) > queueing_from;
        next.late_rounds = if is_queueing { self.late_rounds.saturating_add(1) } else { 0 };
        next
    }

    /// There is none for more load than the usual rate needs, nor for so much that most nodes are slow too.
    fn excuse_for(&self, round: Round) -> Duration {
        let needed = HEADROOM * self.usual_load_for(round.delay) as f64;
        let growth =
            (needed / round.load as f64).min(PROMPT.div_duration_f64(round.common_delay()));
        let bearable = round.delay.mul_f64(growth.min(8.0));
        // In a flood each excuse would lengthen the queue, and so earn the next.
        let most = match self.is_congested() {
            true => self.excused,
            false if round.load < self.usual_load_for(round.delay) => EXCUSED_IF_STARVED,
            false => self.excused.max(EXCUSED),
        };
        round.held_up.min(most).min(bearable.saturating_sub(self.target))
    }

    fn size_after(&self, round: Round, share: usize) -> usize {
        let Round { delay, load, was_limited, .. } = round;
        let (allowed, old) = (self.allowed(), self.size);
        let fitting_for =
            |target: Duration| (load as f64 * target.div_duration_f64(delay)) as usize;
        let (fitting, least) =
            (fitting_for(allowed), fitting_for(LONGEST_TARGET).clamp(LEAST / 4, LEAST));
        // The limit learns of a delay only when that is over, so the room for it must be there before.
        let room = match round.common_delay() < PROMPT {
            true => self.usual_load_for(allowed.max(2 * TARGET)),
            false => 0,
        };
        match (was_limited, delay > allowed) {
            (false, false) => old.max(room),
            // A trickle is hardly what makes the cluster slow, but those of many gateways may be.
            (false, true) if delay < 2 * allowed => old.min(fitting.max(FIRST).max(room)),
            (false, true) => old.min(load.max(LEAST).max(share).max(room)),
            // The step is the same for all gateways, which evens out their limits.
            (true, false) => fitting.saturating_add(FIXED_COST).max(room).clamp(old, 2 * old),
            (true, true) => {
                // It may have been a stall, whose backlog now needs the room.
                let kept = if self.late_rounds == 0 { share.max(room) } else { share };
                fitting.clamp(old / 8, old - old / 10).max(least).max(kept.min(old))
            }
        }
    }

    /// With which work that takes this long gets done at the usual rate.
    fn usual_load_for(&self, delay: Duration) -> usize {
        if self.strict_for.is_zero() {
            (self.usual.rate() * delay.as_secs_f64()) as usize
        } else {
            0
        }
    }
}

/// Rounds in a row that have had the limit cut, and have all had about one delay.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Cuts {
    /// Those of the first.
    delay: Duration,
    load: usize,
    /// How many of the last were at the least limit.
    at_least: u32,
}

/// The cost that has lately been finished, and in how many seconds. Older rounds count for less.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Usual {
    finished: f64,
    seconds: f64,
}

impl Usual {
    fn after(self, finished: usize, lasted: Duration) -> Usual {
        let kept = (-lasted.div_duration_f64(USUAL_OVER)).exp();
        Usual {
            finished: kept * self.finished + finished as f64,
            seconds: kept * self.seconds + lasted.min(USUAL_OVER).as_secs_f64(),
        }
    }

    /// A first burst says little.
    fn rate(self) -> f64 {
        self.finished / self.seconds.max(USUAL_OVER.as_secs_f64() / 3.0)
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
            let round = Round {
                delay,
                load: load * FIXED_COST,
                last_delay,
                was_limited,
                ..Round::default()
            };
            assert_eq!(
                Limit { cuts: None, ..limit(before).after(round, share * FIXED_COST) },
                Limit { delay, ..limit(after) },
                "{why}"
            );
        }
    }

    #[test]
    fn a_wait_for_others_is_excused_for_the_usual_rate_while_clients_put_up_with_it() {
        let usual = Usual { finished: 400.0 * FIXED_COST as f64, seconds: 20.0 };
        for (why, (load, delay, held_up, was_abandoned), late_rounds, size) in [
            ("slow nodes", (60, 2000, 1800, false), 1, 85),
            ("in a flood", (60, 2000, 1800, false), 2, 30),
            ("a queue at all of them", (60, 2000, 0, false), 1, 30),
            ("too slow for clients", (60, 2000, 1800, true), 1, 30),
            ("more than the usual rate needs", (120, 2000, 1800, false), 1, 90),
            ("beyond any excuse", (120, 4000, 3800, false), 1, 90),
        ] {
            let (delay, held_up) = (time(delay), time(held_up));
            let round = Round {
                delay,
                load: load * FIXED_COST,
                held_up,
                last_delay: delay,
                was_limited: true,
                was_abandoned,
                ..Round::default()
            };
            let after = Limit { usual, ..limit((load, 1000, late_rounds)) }.after(round, 0);
            assert_eq!((after.size + FIXED_COST / 2) / FIXED_COST, size, "{why}");
        }
    }

    #[test]
    fn the_target_rises_only_if_the_least_load_is_late_again_and_again() {
        for (delay, raised) in [(1200, 1800), (1900, 2000)] {
            let delay = time(delay);
            let round = Round {
                delay,
                load: LEAST,
                last_delay: delay,
                was_limited: true,
                ..Round::default()
            };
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
                let round = Round {
                    delay,
                    load: limit.size,
                    last_delay: delay,
                    was_limited: true,
                    ..Round::default()
                };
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
