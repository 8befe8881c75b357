//! Whether a job waits for silent nodes, or counts what they hold as lacking.
//!
//! After a power cut they come back one by one, and a job that went on would list sound blobs as
//! unreadable. But they may be gone for good, and then an operator needs that list.

use std::time::Duration;

use tokio::time::Instant;

/// Enough for a machine to boot, and little beside a job of days.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// Who has not answered.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Silence {
    None,
    WithinF,
    BeyondF,
    /// Nothing can be said of any blob, and the coordinator may be the one that is cut off.
    Total,
}

#[derive(Default)]
pub struct Outage {
    is_beyond_f: bool,
    until: Option<Instant>,
}

impl Outage {
    /// Once over f shards have fallen silent it waits for them all, for as long as the job has taken.
    pub fn waits(&mut self, silence: Silence, age: Duration, now: Instant) -> bool {
        let is_beyond_f = matches!(silence, Silence::BeyondF | Silence::Total);
        if silence == Silence::Total || is_beyond_f && !self.is_beyond_f {
            self.until = Some(now + age.min(LONGEST_WAIT));
        }
        if silence != Silence::None {
            self.is_beyond_f = is_beyond_f;
        }
        silence == Silence::Total || silence != Silence::None && Some(now) < self.until
    }

    /// Every node has answered.
    pub fn end(&mut self) {
        *self = Outage::default();
    }
}

#[cfg(test)]
mod tests {
    use super::{Silence::*, *};

    #[test]
    fn a_job_waits_out_a_power_cut_and_not_nodes_that_are_gone() {
        let (start, age) = (Instant::now(), Duration::from_secs(10));
        for steps in [
            &[(0, WithinF, false), (1, None, false)][..],
            &[(0, Total, true), (99, Total, true), (100, BeyondF, true), (101, WithinF, true)],
            &[(0, Total, true), (1, None, false)],
            &[(0, BeyondF, true), (10, BeyondF, false), (11, None, false), (12, BeyondF, false)],
            &[(0, BeyondF, true), (10, WithinF, false), (11, BeyondF, true)],
        ] {
            let mut outage = Outage::default();
            for &(at, silence, waits) in steps {
                let now = start + Duration::from_secs(at);
                assert_eq!(outage.waits(silence, age, now), waits, "at {at} of {steps:?}");
            }
        }
    }
}
