//! When a rebuilder calls each of its helpers.
//!
//! Without a schedule, every rebuilder calls a thousand helpers at the same instant, and clients
//! queue behind the burst. Instead each helper has its own time slot in a period. The RPCs are
//! spread evenly, and those for one helper, of all volumes and all rebuilders, reach it together,
//! which costs it far less than waking for each.

use std::time::{Duration, UNIX_EPOCH};

use protocol::NodeId;
use tokio::time::sleep;

use crate::heal::BYTES_RESERVED;

const PER_HELPER: Duration = Duration::from_millis(2);

/// A rebuild waits for two or three periods in all, which has to fit in the fixed part of a
/// change's time bound.
const LONGEST: Duration = Duration::from_secs(2);

/// Rounding up can double a period, and reserved bytes wait for helpers' disks as well.
const HEADROOM: usize = 4;

#[derive(Clone, Copy)]
pub struct HelperSchedule {
    period_ms: u64,
}

impl HelperSchedule {
    /// No waiting.
    pub const AT_ONCE: HelperSchedule = HelperSchedule { period_ms: 1 };

    /// The period is short enough that the bytes that can be reserved at once still fill the repair
    /// rate. It is a power of two, so that rebuilders with about as many helpers agree on it.
    pub fn new(helpers: usize, repair_rate: u64) -> HelperSchedule {
        let bytes_a_period = (BYTES_RESERVED / HEADROOM) as f64;
        let affordable = Duration::from_secs_f64(bytes_a_period / repair_rate as f64);
        let period = (PER_HELPER * helpers as u32).min(affordable).min(LONGEST);
        HelperSchedule { period_ms: (period.as_millis() as u64).next_power_of_two() }
    }

    pub fn period(self) -> Duration {
        Duration::from_millis(self.period_ms)
    }

    /// Waits for a helper's time slot. Clock skew only gives the helper more slots.
    pub async fn turn_of(self, helper: NodeId) {
        let now = host::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let wait = self.wait_ms(helper, now);
        if wait > 0 {
            sleep(Duration::from_millis(wait)).await;
        }
    }

    fn wait_ms(self, helper: NodeId, now: u64) -> u64 {
        // Multiples of the golden ratio are evenly spread, however many of them are taken.
        let slot = (u64::from(helper.0.wrapping_mul(0x9e37_79b9)) * self.period_ms) >> 32;
        slot.wrapping_sub(now) % self.period_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_spread_out_and_each_helper_keeps_its_time_slot() {
        let schedule = HelperSchedule::new(1000, 500_000);
        let mut by_16_ms = [0; 128];
        for helper in (0..1000).map(NodeId) {
            let at = |now| now + schedule.wait_ms(helper, now);
            assert_eq!(at(5000) % 2048, at(77_777) % 2048);
            by_16_ms[(at(0) / 16) as usize] += 1;
        }
        assert!(by_16_ms.iter().all(|calls| (6..=10).contains(calls)), "{by_16_ms:?}");
    }

    #[test]
    fn a_high_repair_rate_waits_for_nobody() {
        assert_eq!(HelperSchedule::new(1000, 100_000_000_000).wait_ms(NodeId(7), 12_345), 0);
    }
}
