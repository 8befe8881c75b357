//! How fast a background pool turns to peers that it isn't already talking to.
//!
//! TCP slows a busy connection down, but a thousand quiet ones that each send a packet are beyond
//! its sight. If those swamp a machine, and silence has them all dialled again, it never recovers.
//! So they take turns, at a rate that follows the rate at which peers are heard from.
//!
//! Only peers that answer have a say. A frozen one costs a turn, and shows nothing.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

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
const TIMEOUT_IN_LAGS: u32 = 3;
const MAX_TIMEOUT: Duration = Duration::from_secs(30);

/// What is known of the network is stale after this long.
const MEMORY: Duration = Duration::from_secs(30);

pub struct CongestionControl {
    state: Mutex<State>,
    /// When the last turn was. Those who wait for the lock get it in order.
    last_turn: tokio::sync::Mutex<Instant>,
    /// Told of each peer that falls silent.
    pub silences: Notify,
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

impl CongestionControl {
    pub fn new() -> CongestionControl {
        let state = State { rate: FIRST_RATE, waiting: 0, round: None, worst: None };
        let (last_turn, silences) = (Instant::now().into(), Notify::new());
        CongestionControl { state: Mutex::new(state), last_turn, silences }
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
            // One round may only have caught this process stalling, so it can't cut too deep.
            let rate = (0.75 * answers_a_second).clamp(state.rate / 4.0, state.rate);
            state.rate = rate.max(LEAST_RATE);
            if longest >= state.lag() {
                state.worst = Some((longest, now));
            }
        } else {
            state.rate = state.rate.max(2.0 * answers_a_second);
        }
    }

    /// How much longer than usual a living peer may be silent.
    pub fn call_timeout(&self) -> Duration {
        MAX_TIMEOUT.min(TIMEOUT_IN_LAGS * self.state.lock().lag())
    }

    /// The same with the wait for a turn.
    pub fn allowance(&self) -> Duration {
        self.backlog() + self.call_timeout()
    }

    /// How long it would take to get a turn.
    fn backlog(&self) -> Duration {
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Calls 2,000 peers, each of which is heard from after the lag it is given, or never.
    /// Returns how long it took to get round them.
    async fn call_fleet(
        congestion: &CongestionControl,
        lag: impl Fn(u32) -> Option<Duration>,
    ) -> Duration {
        let began = Instant::now();
        let call = async |peer| {
            congestion.turn().await;
            let turn = began.elapsed();
            if let Some(lag) = lag(peer) {
                sleep(lag).await;
                congestion.heard(lag);
            }
            turn
        };
        join_all((0..2000).map(call)).await.into_iter().max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn callers_behind_one_bottleneck_keep_it_busy_and_its_queue_short() {
        const EACH: Duration = Duration::from_millis(2);
        let (began, free_at, lags) =
            (Instant::now(), Mutex::new(Instant::now()), Mutex::new(vec![]));
        let queue = |_| {
            let mut free_at = free_at.lock();
            *free_at = (*free_at).max(Instant::now()) + EACH;
            lags.lock().push(*free_at - Instant::now());
            Some(*free_at - Instant::now())
        };
        let controllers: Vec<_> = (0..10).map(|_| CongestionControl::new()).collect();
        join_all(controllers.iter().map(|congestion| call_fleet(congestion, queue))).await;

        assert!(began.elapsed() < EACH * 20_000 * 3 / 2, "{:?}", began.elapsed());
        // Without congestion control the last would wait for 40 s.
        let longest = *lags.lock()[10_000..].iter().max().unwrap();
        assert!(longest < 3 * LATE, "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_stall_costs_little_time() {
        let (congestion, stall) = (CongestionControl::new(), Duration::from_secs(2));
        congestion.heard(Duration::ZERO);
        sleep(stall).await;
        (1..ROUND_ANSWERS).for_each(|_| congestion.heard(stall));
        let took = call_fleet(&congestion, |_| Some(Duration::from_millis(2))).await;
        assert!(took < Duration::from_secs(3), "{took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn frozen_peers_lengthen_no_timeout_and_cost_little_time() {
        let (congestion, prompt) = (CongestionControl::new(), Duration::from_millis(2));
        let took = call_fleet(&congestion, |peer| (peer >= 200).then_some(prompt)).await;
        assert!(took < Duration::from_secs(2), "{took:?}");
        assert_eq!(congestion.call_timeout(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_path_that_is_only_slow_gets_longer_timeouts_for_a_while_and_keeps_much_of_its_rate()
    {
        let (congestion, lag) = (CongestionControl::new(), Duration::from_secs(4));
        let took = call_fleet(&congestion, |_| Some(lag)).await;
        assert!(took < Duration::from_secs(12), "{took:?}");
        assert!(congestion.call_timeout() > lag);
        sleep(MEMORY).await;
        assert_eq!(congestion.call_timeout(), Duration::ZERO);
    }
}
