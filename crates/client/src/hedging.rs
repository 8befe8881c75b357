//! When a read stops waiting for a holder that is late.

use std::time::Duration;

use parking_lot::Mutex;

/// Going round a holder has others read several times as much, and may take a whole stripe. Doing so
/// sooner may add only one part in this many to what they read, or it would feed an overload.
const SHARE: usize = 4;

/// About eight stripes, for the reads that meet a node just as it falls silent.
const MOST_CREDIT: usize = 200 << 20;

pub struct Hedging(Mutex<State>);

struct State {
    /// How long fetches have been taking lately.
    latency: Duration,
    /// Bytes that early hedges may cost.
    credit: usize,
}

impl State {
    fn after(&self) -> Duration {
        Duration::from_millis(20) + 4 * self.latency
    }
}

/// Until it has timed some fetches, a gateway can't tell a late one from a slow fleet. So it begins
/// by waiting most of a second, as TCP does, and has learnt better within a few hundred fetches.
impl Default for Hedging {
    fn default() -> Hedging {
        Hedging(Mutex::new(State { latency: Duration::from_millis(200), credit: MOST_CREDIT }))
    }
}

impl Hedging {
    /// It grows with the load.
    pub fn after(&self) -> Duration {
        self.0.lock().after()
    }

    pub fn note_fetch(&self, bytes: usize, took: Duration) {
        let mut state = self.0.lock();
        // One very late answer says more about its node than about the rest.
        state.latency = (state.latency * 63 + took.min(state.after())) / 64;
        state.credit = MOST_CREDIT.min(state.credit + bytes / SHARE);
    }

    /// The bytes that early hedges may have the nodes read.
    pub fn credit(&self) -> usize {
        self.0.lock().credit
    }

    pub fn spend(&self, bytes: usize) {
        let credit = &mut self.0.lock().credit;
        *credit = credit.saturating_sub(bytes);
    }
}
