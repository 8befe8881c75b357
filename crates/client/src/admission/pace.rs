//! How fast work may start while editors give way to [repair](protocol::repair_share).
//!
//! A lower [limit](super::limit) wouldn't do: one stripe wakes a thread on every node, and so fills
//! the processors for as long as it is under way.

use std::time::Duration;

use tokio::time::Instant;

use super::FIXED_COST;

/// The rate's change with each sample in which repair is starved, and with each other one.
const CUT: f64 = 0.6;
const GROWTH: f64 = 1.3;

/// Editors keep this part of what they had before, and two small stripes a second at least.
const KEPT: f64 = 0.25;
const LEAST_RATE: f64 = 2.0 * FIXED_COST as f64;

/// The recent rate is a mean over about this long.
const MEMORY: Duration = Duration::from_secs(3);

/// A rate that goes unused can be saved up for this long.
const BURST: Duration = Duration::from_millis(250);

/// Rates are costs a second.
pub struct Pace {
    /// The rate at which work has been starting, as of that time.
    recent: (f64, Instant),
    cap: Option<Cap>,
}

#[derive(Clone, Copy)]
struct Cap {
    rate: f64,
    least_rate: f64,
    next_start: Instant,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { recent: (0.0, Instant::now()), cap: None }
    }
}

impl Pace {
    pub fn cap(&self) -> Option<f64> {
        self.cap.map(|cap| cap.rate)
    }

    pub fn allows_start(&self, now: Instant) -> bool {
        self.cap.is_none_or(|cap| cap.next_start <= now)
    }

    pub fn note_start(&mut self, cost: usize, now: Instant) {
        self.recent = (self.recent_rate(now) + cost as f64 / MEMORY.as_secs_f64(), now);
        if let Some(Cap { rate, next_start, .. }) = &mut self.cap {
            let unused = now.saturating_duration_since(*next_start).saturating_sub(BURST);
            *next_start += unused + Duration::from_secs_f64(cost as f64 / *rate);
        }
    }

    pub fn slow_down(&mut self, now: Instant) {
        let recent = self.recent_rate(now);
        let least_rate = LEAST_RATE.max(KEPT * recent);
        let cap = self.cap.get_or_insert(Cap { rate: recent, least_rate, next_start: now });
        cap.least_rate = cap.least_rate.max(least_rate);
        cap.rate = cap.least_rate.max(CUT * cap.rate);
    }

    /// The cap goes once it is far above what is used.
    pub fn speed_up(&mut self, now: Instant) {
        let recent = self.recent_rate(now);
        self.cap.take_if(|cap| {
            cap.rate *= GROWTH;
            KEPT * cap.rate > recent
        });
    }

    pub fn lift(&mut self) {
        self.cap = None;
    }

    fn recent_rate(&self, now: Instant) -> f64 {
        let (rate, at) = self.recent;
        rate * (-(now - at).div_duration_f64(MEMORY)).exp()
    }
}
