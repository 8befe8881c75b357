//! Limits how often a thread wakes while the processors are full, as a network card moderates its
//! interrupts.
//!
//! A node wakes with cold caches, so its first call costs several times what the next does. The
//! scheduler runs it at once for each call, however full the machine is. If it sleeps on for a
//! moment, the calls that come meanwhile share a waking and a sync (`journal/full-processors.md`).

use std::{
    cell::RefCell,
    io, thread,
    time::{Duration, Instant},
};

use crate::scheduling::{ProcessorTicks, set_batch_policy};

/// The interval between wakings moves by this much at a time.
const STEP: Duration = Duration::from_millis(40);

/// Short beside any timeout.
const LONGEST: Duration = Duration::from_millis(200);

/// So many wakings can be saved up, so that the rounds of a lone request don't wait.
const BURST: u32 = 4;

/// The interval grows while the processors are idle for less than the first part of the time, shrinks
/// above the second, and ends above the third.
const FULL: f64 = 0.06;
const ROOMY: f64 = 0.15;
const LIGHTLY_USED: f64 = 0.4;

/// It is adjusted after so many intervals, once there are enough of the kernel's ticks to go by.
const INTERVALS: u32 = 6;
const SHORTEST_PERIOD: Duration = Duration::from_millis(400);

/// With fewer calls a second, few would share a waking, and it is not they that fill the processors.
const LEAST_RATE: f64 = 30.0;

thread_local! {
    static MODERATOR: RefCell<Option<Moderator>> = const { RefCell::new(None) };
}

struct Moderator {
    /// Other wakings are not limited, or timers would use up a lone request's.
    has_had_call: bool,
    calls: u32,
    since: Instant,
    ticks: Option<ProcessorTicks>,
    limit: WakingLimit,
}

/// From now on, [`pause_before_parking`] has an effect on this thread.
pub fn moderate_this_thread() -> io::Result<()> {
    let (ticks, since) = (Some(ProcessorTicks::read()?), Instant::now());
    let limit = WakingLimit::new(since);
    MODERATOR.set(Some(Moderator { has_had_call: false, calls: 0, since, ticks, limit }));
    Ok(())
}

/// For a runtime to call when it has run out of work.
pub fn pause_before_parking() {
    MODERATOR.with_borrow_mut(|it| it.iter_mut().for_each(|it| thread::sleep(it.pause())));
}

/// For a server to call with each call that it takes.
pub fn note_call() {
    MODERATOR.with_borrow_mut(|it| {
        it.iter_mut().for_each(|it| (it.has_had_call, it.calls) = (true, it.calls + 1))
    });
}

pub fn is_on() -> bool {
    MODERATOR.with_borrow(|it| it.as_ref().is_some_and(|it| it.limit.is_on()))
}

impl Moderator {
    fn pause(&mut self) -> Duration {
        if !std::mem::take(&mut self.has_had_call) {
            return Duration::ZERO;
        }
        let now = Instant::now();
        if now >= self.since + SHORTEST_PERIOD.max(INTERVALS * self.limit.interval) {
            let was_on = self.limit.is_on();
            let is_busy = f64::from(self.calls) >= LEAST_RATE * (now - self.since).as_secs_f64();
            let ticks = is_busy.then(ProcessorTicks::read).and_then(Result::ok);
            let idle_part = ticks.zip(self.ticks).map(|(it, earlier)| it.idle_part_since(earlier));
            self.limit.adjust(idle_part.unwrap_or(1.0));
            if self.limit.is_on() != was_on {
                set_batch_policy(!was_on);
            }
            (self.calls, self.since, self.ticks) = (0, now, ticks);
        }
        self.limit.pause(now)
    }
}

/// A token bucket.
struct WakingLimit {
    interval: Duration,
    last_turn: Instant,
}

impl WakingLimit {
    fn new(now: Instant) -> WakingLimit {
        WakingLimit { interval: Duration::ZERO, last_turn: now }
    }

    fn is_on(&self) -> bool {
        !self.interval.is_zero()
    }

    fn adjust(&mut self, idle_part: f64) {
        if idle_part < FULL {
            self.interval = LONGEST.min(self.interval + STEP);
        } else if idle_part > LIGHTLY_USED {
            self.interval = Duration::ZERO;
        } else if idle_part > ROOMY {
            self.interval = self.interval.saturating_sub(STEP);
        }
    }

    fn pause(&mut self, now: Instant) -> Duration {
        self.last_turn = self.last_turn.max(now - BURST * self.interval) + self.interval;
        self.last_turn.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pauses in ms of a thread that always has more to do, after it has rested for a second.
    fn pauses(limit: &mut WakingLimit) -> [u128; 6] {
        let mut now = limit.last_turn + Duration::from_secs(1);
        [(); 6].map(|()| {
            let pause = limit.pause(now);
            now += pause;
            pause.as_millis()
        })
    }

    #[test]
    fn a_thread_pauses_only_while_the_processors_are_full_and_never_for_a_lone_request() {
        let mut limit = WakingLimit::new(Instant::now());
        for (idle_part, times, pause) in
            [(0.1, 9, 0), (0.0, 1, 40), (0.0, 9, 200), (0.1, 9, 200), (0.2, 1, 160), (0.5, 1, 0)]
        {
            (0..times).for_each(|_| limit.adjust(idle_part));
            assert_eq!(pauses(&mut limit), [0, 0, 0, 0, pause, pause], "{idle_part}");
        }
    }
}
