//! Bugs that the simulator has found. Each case narrows a drawn scenario until most seeds meet its
//! bug, so that its test doesn't depend on what one seed happens to do.

use clap::ValueEnum;
use testkit::fault::Kind;

use crate::{
    scenario::{Changes, FaultMix, Load, Scenario},
    world::Latency,
};

#[derive(Clone, Copy, ValueEnum)]
pub enum Case {
    /// Calls take no time, so a gateway that renews its session without pausing stops the clock
    InstantCalls,
    /// Repair is slow, while nodes miss uploads and previous holders are briefly away
    SlowRepair,
}

impl Case {
    pub fn narrow(self, mut scenario: Scenario) -> Scenario {
        match self {
            Case::InstantCalls => {
                (scenario.timing.network, scenario.timing.ledger) = (Latency(0), Latency(0));
                (scenario.coordinators, scenario.gateways) = (3, 3);
                (scenario.changes.count, scenario.faults) = (1, FaultMix::default());
            }
            Case::SlowRepair => {
                (scenario.settings.repair_rate, scenario.settings.auto_epoch) = (20_000, None);
                scenario.load =
                    Load { requests_per_second: 5.0, largest_blob: 100_000, blobs_kept: 12 };
                scenario.changes = Changes {
                    count: 8,
                    replaced: 2,
                    superseding: 0.3,
                    unattended: false,
                    ..scenario.changes
                };
                let kinds = vec![Kind::Restart, Kind::Kill, Kind::Partition];
                scenario.faults = FaultMix { kinds, per_second: 3.0, ..FaultMix::default() };
            }
        }
        scenario
    }
}
