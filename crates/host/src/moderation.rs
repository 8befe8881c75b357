//! Limits how often a thread wakes while the processors are full, as a network card moderates its
//! interrupts.
//!
//! A node wakes with cold caches, so its first call costs several times what the next does. The
//! scheduler runs it at once for each call, however full the machine is. If it sleeps on for a
//! moment, the calls that come meanwhile share a waking and a sync (`journal/full-processors.md`).
//!
//! An upload makes several rounds of calls, and only the first is worth delaying. So the others come on
//! connections that [end the pause](wake_for) (`journal/calls-at-the-peak.md`).

use std::{
    cell::RefCell,
    io,
    mem::{MaybeUninit, take},
    os::fd::{AsFd, OwnedFd},
    sync::OnceLock,
    time::{Duration, Instant},
};

use rustix::event::epoll;

use crate::scheduling::{ProcessorTicks, set_batch_policy};

/// The interval between wakings with no processor idle. It is short beside any timeout.
const LONGEST: Duration = Duration::from_millis(140);

/// There is none if the processors are idle for this part of the time.
const ROOMY: f64 = 0.35;

/// So many wakings can be saved up, so that the rounds of a lone request don't wait.
const BURST: u32 = 4;

/// How long the idle time is measured for. The first look is short, since a backlog grows until it ends.
const FIRST_PERIOD: Duration = Duration::from_millis(150);
const PERIOD: Duration = Duration::from_millis(600);

/// With fewer calls a second, few would share a waking, and it is not they that fill the processors.
const LEAST_RATE: f64 = 30.0;

/// An epoll instance, in a process that has a moderated thread.
static URGENT: OnceLock<OwnedFd> = OnceLock::new();

thread_local! {
    static MODERATOR: RefCell<Option<Moderator>> = const { RefCell::new(None) };
}

struct Moderator {
    /// Other wakings are not limited, or timers would use up a lone request's.
    has_had_call: bool,
    calls: u32,
    since: Instant,
    /// Read only while there are many calls.
    ticks: Option<ProcessorTicks>,
    limit: WakingLimit,
}

/// From now on, [`pause_before_parking`] has an effect on this thread.
pub fn moderate_this_thread() -> io::Result<()> {
    ProcessorTicks::read()?;
    URGENT.set(epoll::create(epoll::CreateFlags::CLOEXEC)?).ok();
    let since = Instant::now();
    let limit = WakingLimit::new(since);
    MODERATOR.set(Some(Moderator { has_had_call: false, calls: 0, since, ticks: None, limit }));
    Ok(())
}

/// For a runtime to call when it has run out of work.
pub fn pause_before_parking() {
    MODERATOR.with_borrow_mut(|moderator| {
        let Some(moderator) = moderator else { return };
        let pause = moderator.pause();
        if !pause.is_zero() && is_interrupted(pause) {
            moderator.limit.take_turn_early(Instant::now());
        }
    });
}

/// Has any byte that comes on this socket end a pause, for as long as it is open.
pub fn wake_for(socket: impl AsFd) {
    if let Some(urgent) = URGENT.get() {
        // If this fails, its calls only wait with the rest.
        epoll::add(urgent, socket, epoll::EventData::new_u64(0), epoll::EventFlags::IN).ok();
    }
}

fn is_interrupted(pause: Duration) -> bool {
    let urgent = URGENT.get().expect("it is made with the moderator");
    let (mut events, pause) = ([MaybeUninit::uninit()], pause.try_into().expect("it is short"));
    !epoll::wait(urgent, &mut events, Some(&pause)).is_ok_and(|(events, _)| events.is_empty())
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
        if !take(&mut self.has_had_call) {
            return Duration::ZERO;
        }
        let now = Instant::now();
        if now >= self.since + if self.limit.idle_part.is_some() { PERIOD } else { FIRST_PERIOD } {
            let was_on = self.limit.is_on();
            let is_busy = f64::from(self.calls) >= LEAST_RATE * (now - self.since).as_secs_f64();
            let ticks = is_busy.then(ProcessorTicks::read).and_then(Result::ok);
            self.limit.note(ticks.zip(self.ticks).map(|(it, earlier)| it.idle_part_since(earlier)));
            if self.limit.is_on() != was_on {
                set_batch_policy(!was_on);
            }
            (self.calls, self.since, self.ticks) = (0, now, ticks);
        }
        self.limit.pause(now)
    }
}

/// A token bucket. Its interval follows from the idle time alone, so all of a machine's nodes have about
/// the same. A request waits for the one with the longest.
struct WakingLimit {
    /// Smoothed, since the interval changes it.
    idle_part: Option<f64>,
    last_turn: Instant,
}

impl WakingLimit {
    fn new(now: Instant) -> WakingLimit {
        WakingLimit { idle_part: None, last_turn: now }
    }

    fn interval(&self) -> Duration {
        LONGEST.mul_f64(self.idle_part.map_or(0.0, |it| (1.0 - it / ROOMY).max(0.0)))
    }

    fn is_on(&self) -> bool {
        !self.interval().is_zero()
    }

    /// `None` if it has had too few calls to look.
    fn note(&mut self, idle_part: Option<f64>) {
        let new = idle_part.filter(|it| it.is_finite());
        self.idle_part = new.map(|new| self.idle_part.map_or(new, |old| old.midpoint(new)));
    }

    /// The calls that had gathered are served with the urgent one.
    fn take_turn_early(&mut self, now: Instant) {
        self.last_turn = self.last_turn.min(now);
    }

    fn pause(&mut self, now: Instant) -> Duration {
        let interval = self.interval();
        self.last_turn = self.last_turn.max(now - BURST * interval) + interval;
        self.last_turn.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::net::UnixStream};

    use super::*;

    /// The pauses in ms of a thread that always has more to do, after it has rested for a second.
    fn pauses(limit: &mut WakingLimit) -> [u128; 6] {
        let mut now = limit.last_turn + Duration::from_secs(1);
        [(); 6].map(|()| {
            let pause = limit.pause(now);
            now += pause;
            (pause.as_micros() + 500) / 1000
        })
    }

    #[test]
    fn a_thread_pauses_only_while_the_processors_are_full_and_never_for_a_lone_request() {
        let mut limit = WakingLimit::new(Instant::now());
        for (idle_part, times, pause) in [
            (Some(0.4), 9, 0),
            (None, 1, 0),
            (Some(0.0), 1, 140),
            (Some(0.2), 1, 100),
            (Some(0.2), 20, 60),
            (Some(0.6), 1, 0),
            (Some(0.0), 20, 140),
            (Some(f64::NAN), 1, 0),
        ] {
            (0..times).for_each(|_| limit.note(idle_part));
            assert_eq!(pauses(&mut limit), [0, 0, 0, 0, pause, pause], "{idle_part:?}");
        }
    }

    #[test]
    fn nodes_that_have_seen_different_loads_come_to_pause_alike() {
        let settled = |first| {
            let mut limit = WakingLimit::new(Instant::now());
            [first].into_iter().chain([0.1; 12]).for_each(|it| limit.note(Some(it)));
            pauses(&mut limit)
        };
        assert_eq!(settled(0.0), settled(0.9));
    }

    #[test]
    fn urgent_calls_never_make_a_pause_longer_than_the_interval() {
        let now = Instant::now();
        let mut limit = WakingLimit { idle_part: Some(0.0), last_turn: now };
        for _ in 0..9 {
            assert_eq!(limit.pause(now), LONGEST);
            limit.take_turn_early(now);
        }
    }

    #[test]
    fn only_a_socket_that_is_urgent_and_open_ends_a_pause() {
        moderate_this_thread().unwrap();
        let [(mut to_urgent, urgent), (mut to_other, _other)] =
            [(); 2].map(|()| UnixStream::pair().unwrap());
        wake_for(&urgent);
        to_other.write_all(b"put").unwrap();
        assert!(!is_interrupted(Duration::from_millis(1)));
        to_urgent.write_all(b"mark").unwrap();
        assert!(is_interrupted(Duration::from_secs(60)));
        drop(urgent);
        assert!(!is_interrupted(Duration::from_millis(1)));
    }
}
