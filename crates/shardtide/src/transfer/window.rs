//! How many bytes to have on their way at once. A request's answer waits for the nodes' disks, and
//! the others keep the line busy meanwhile. But an interruption loses all that are unanswered.

use std::time::Duration;

use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

const AT_FIRST: u64 = 8_000_000;

/// A gateway holds each part in memory while it arrives.
const MOST: u64 = 384_000_000;

/// What a request counts as, besides its body.
const OVERHEAD: u64 = 16_000;

/// Requests that take longer than this are sharing a slow line, which fewer would fill as well.
const SLOW: Duration = Duration::from_secs(4);

/// After so many requests have got through, those of the next file may be twice as long again.
const GROWS_AFTER: u32 = 256;

#[derive(Default)]
pub struct SendWindow {
    state: watch::Sender<State>,
    /// First come, first served.
    queue: Mutex<()>,
}

struct State {
    in_flight: u64,
    limit: u64,
    /// The most for one request.
    longest: u64,
    /// Since that last changed.
    successes: u32,
}

impl Default for State {
    fn default() -> State {
        State { in_flight: 0, limit: AT_FIRST, longest: u64::MAX, successes: 0 }
    }
}

impl State {
    fn has_room(&self) -> bool {
        self.in_flight <= self.limit
    }

    fn note_success(&mut self) {
        self.successes = (self.successes + 1) % GROWS_AFTER;
        if self.successes == 0 {
            self.longest = self.longest.saturating_mul(2);
        }
    }

    fn end(&mut self, bytes: u64, is_quick: bool) {
        if !is_quick {
            self.limit = self.limit.saturating_sub(bytes);
        } else if 2 * self.in_flight >= self.limit {
            // A window that is mostly unused has shown nothing about the line.
            self.limit = (self.limit + bytes).min(MOST);
        }
        self.in_flight -= bytes;
    }
}

struct Slot<'a> {
    state: &'a watch::Sender<State>,
    bytes: u64,
    is_quick: bool,
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.state.send_modify(|state| state.end(self.bytes, self.is_quick));
    }
}

impl SendWindow {
    /// The most to send in one request, if there is a choice.
    pub fn longest(&self) -> u64 {
        self.state.borrow().longest
    }

    /// Longer requests don't get through. Nor might these, if they shared the line.
    pub fn shorten(&self, longest: u64) {
        self.state.send_modify(|it| {
            (it.longest, it.limit, it.successes) = (longest.min(it.longest), 0, 0)
        });
    }

    /// Begins a request with so many bytes once there is room for it.
    pub async fn send<T, E>(
        &self,
        bytes: u64,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (turn, bytes) = (self.queue.lock().await, bytes + OVERHEAD);
        self.state.subscribe().wait_for(State::has_room).await.expect("this is its sender");
        self.state.send_modify(|state| state.in_flight += bytes);
        let mut slot = Slot { state: &self.state, bytes, is_quick: false };
        drop(turn);
        let began = Instant::now();
        let outcome = request.await;
        slot.is_quick = outcome.is_ok() && began.elapsed() <= SLOW;
        drop(slot);
        if outcome.is_ok() {
            self.state.send_modify(State::note_success);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many requests of this size end up in flight on a line, if so many are ready to go.
    fn settle(state: &mut State, bytes: u64, ready: u64, megabytes_a_second: f64) -> u64 {
        let mut at_once = 0;
        for _ in 0..5000 {
            while state.has_room() && state.in_flight < ready * bytes {
                state.in_flight += bytes;
            }
            at_once = state.in_flight / bytes;
            let seconds = state.in_flight as f64 / 1e6 / megabytes_a_second;
            state.end(bytes, seconds <= SLOW.as_secs_f64());
        }
        state.in_flight = 0;
        at_once
    }

    #[test]
    fn a_slow_line_carries_one_part_at_a_time_and_a_fast_one_many() {
        let part = 23_000_000;
        let most = MOST.div_ceil(part);
        for (speed, settled) in [(2.5, 1..=1), (20.0, 3..=4), (1000.0, most..=most)] {
            let at_once = settle(&mut State::default(), part, 100, speed);
            assert!(settled.contains(&at_once), "{at_once} at {speed} MB/s");
        }
    }

    #[test]
    fn sidecars_do_not_open_a_slow_line_for_the_masters_after_them() {
        let mut state = State::default();
        settle(&mut state, 20_000, 100, 1.0);
        assert_eq!(state.limit, AT_FIRST);
    }
}
