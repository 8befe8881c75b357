//! Repair's share of the nodes' processors.
//!
//! Repair's threads yield to the editors', so on full processors they would get almost none. Nodes
//! say how they fare, and gateways hold editors back while a change is starved.

use std::{iter::Sum, time::Duration};

use serde::{Deserialize, Serialize};

use crate::call::calls;

calls! {
    395: TimeRepair => RepairTimes, Control;
}

/// Has a node time its threads for [`TimeRepair::SPAN`].
#[derive(Debug, Serialize, Deserialize)]
pub struct TimeRepair {}

impl TimeRepair {
    pub const SPAN: Duration = Duration::from_millis(500);
}

/// Of one node, or the sum for several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RepairTimes {
    pub elapsed: Duration,
    /// The longest that any one of repair's threads has spent waiting for a processor.
    pub repair_waited: Duration,
    pub repair_ran: Duration,
    pub all_ran: Duration,
}

impl RepairTimes {
    /// Repair that waits for less of the time than this is held up by something else, or is done.
    const WAITING: f64 = 0.15;

    /// What repair may claim of the processor time that nodes get.
    const SHARE: f64 = 2.0 / 3.0;

    pub fn is_starved(self) -> bool {
        self.repair_waited > self.elapsed.mul_f64(Self::WAITING)
            && self.repair_ran < self.all_ran.mul_f64(Self::SHARE)
    }
}

impl Sum for RepairTimes {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| RepairTimes {
            elapsed: a.elapsed.saturating_add(b.elapsed),
            repair_waited: a.repair_waited.saturating_add(b.repair_waited),
            repair_ran: a.repair_ran.saturating_add(b.repair_ran),
            all_ran: a.all_ran.saturating_add(b.all_ran),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_is_starved_if_it_waits_for_processors_that_others_have() {
        for (why, nodes, is_starved) in [
            ("no answers", &[][..], false),
            ("it has little to do", &[(20, 1, 400)], false),
            ("editors fill them", &[(400, 10, 50)], true),
            ("it fills them itself", &[(400, 40, 50)], false),
            ("only successors still work", &[(500, 5, 10), (0, 0, 5)], true),
            ("successors share a small machine", &[(500, 25, 26), (0, 0, 2)], false),
        ] {
            let times = nodes.iter().map(|&(waited, ran, all)| {
                let [elapsed, repair_waited, repair_ran, all_ran] =
                    [500, waited, ran, all].map(Duration::from_millis);
                RepairTimes { elapsed, repair_waited, repair_ran, all_ran }
            });
            assert_eq!(times.sum::<RepairTimes>().is_starved(), is_starved, "{why}");
        }
    }
}
