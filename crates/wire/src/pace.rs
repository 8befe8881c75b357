//! How fast a background pool turns to peers that it isn't already talking to.
//!
//! TCP slows a busy connection down, but a thousand quiet ones that each send a packet are beyond
//! its sight. If those swamp a machine, and silence has them all dialled again, it never recovers.
//! So they take turns, at a rate that follows the rate at which peers are heard from.
//!
//! Only peers that answer have a say. A frozen one costs a turn, and shows nothing.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::socket::BEAT;

/// A living peer is heard from within a beat. One that takes two met a queue, or lost a packet.
const LATE: Duration = BEAT.saturating_mul(2);

/// Turns a second at first: a fleet of 2,000 is reached in a second, by doubling.
const FIRST_RATE: f64 = 256.0;

/// Even so a fleet of 2,000 is reached in four minutes.
const LEAST_RATE: f64 = 8.0;

/// The rate is judged after this long and this many answers, and this long's turns can be saved up.
const ROUND: Duration = Duration::from_millis(250);
const ROUND_ANSWERS: u32 = 8;

/// A packet that is lost again waits twice as long, so the next delay may be a few times the last.
const LAGS_OF_PATIENCE: u32 = 3;
const MOST_PATIENCE: Duration = Duration::from_secs(30);

/// What is known of the network is stale after this long.
const MEMORY: Duration = Duration::from_secs(30);

pub struct Pace {
    state: Mutex<State>,
    /// When the last turn was. Those who wait for the lock get it in order.
    last_turn: tokio::sync::Mutex<Instant>,
}

struct State {
    rate: f64,
    waiting: u32,
    round: Option<Round>,
    /// The longest lag of a congested round, and when that was.
    worst: Option<(Duration, Instant)>,
}

struct Round {
    began: Instant,
    heard: u32,
    late: u32,
    longest: Duration,
}

impl Pace {
    pub fn new() -> Pace {
        let state = State { rate: FIRST_RATE, waiting: 0, round: None, worst: None };
        Pace { state: Mutex::new(state), last_turn: Instant::now().into() }
    }

    pub async fn turn(&self) {
        self.state.lock().waiting += 1;
        let _waiting = scopeguard::guard((), |()| self.state.lock().waiting -= 1);
        let mut last_turn = self.last_turn.lock().await;
        let (now, rate) = (Instant::now(), {
            let mut state = self.state.lock();
            if last_turn.elapsed() > MEMORY {
                (state.rate, state.round) = (FIRST_RATE, None);
            }
            state.rate
        });
        let turn = (*last_turn).max(now - ROUND) + Duration::from_secs_f64(1.0 / rate);
        if turn > now {
            sleep_until(turn).await;
        }
        *last_turn = turn;
    }

    /// Notes that a peer showed its first sign of life this long after its turn.
    pub fn heard(&self, lag: Duration) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let round =
            state.round.get_or_insert(Round { began: now, heard: 0, late: 0, longest: lag });
        round.heard += 1;
        round.late += u32::from(lag > LATE);
        round.longest = round.longest.max(lag);
        if round.heard < ROUND_ANSWERS || now < round.began + ROUND {
            return;
        }
        let Round { began, heard, late, longest } = *round;
        let answers_a_second = f64::from(heard) / (now - began).as_secs_f64();
        state.round = None;
        // A tenth of the peers may be slow for reasons of their own.
        if 4 * late > heard {
            state.rate = state.rate.min(0.75 * answers_a_second).max(LEAST_RATE);
            if longest >= state.lag() {
                state.worst = Some((longest, now));
            }
        } else {
            let growth = if state.lag().is_zero() { 2.0 } else { 1.25 };
            state.rate = state.rate.max(growth * answers_a_second);
        }
    }

    /// How much longer than usual a living peer may be silent.
    pub fn patience(&self) -> Duration {
        MOST_PATIENCE.min(LAGS_OF_PATIENCE * self.state.lock().lag())
    }

    /// How long it would take to get a turn.
    pub fn backlog(&self) -> Duration {
        let state = self.state.lock();
        Duration::from_secs_f64(f64::from(state.waiting) / state.rate)
    }
}

impl State {
    /// The worst lag, fading to nothing.
    fn lag(&self) -> Duration {
        let Some((lag, at)) = self.worst else { return Duration::ZERO };
        lag.mul_f64(MEMORY.saturating_sub(at.elapsed()).div_duration_f64(MEMORY))
    }
}
