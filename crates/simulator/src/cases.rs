//! Bugs that the simulator has found. Each case narrows a drawn scenario until many seeds meet its
//! bug, so that its test doesn't depend on what one seed happens to do.

use clap::ValueEnum;
use protocol::Code;
use testkit::fault::Kind;

use crate::{
    scenario::{FaultMix, Load, Scenario},
    world::Latency,
};

#[derive(Clone, Copy, ValueEnum)]
pub enum Case {
    /// Calls take no time, so a gateway that renews its session without pausing stops the clock
    InstantCalls,
    /// A ledger recovery keeps the stripes of failed uploads, and a wipe loses them before repair
    FragileStripes,
}

impl Case {
    pub fn narrow(self, mut scenario: Scenario) -> Scenario {
        match self {
            Case::InstantCalls => {
                (scenario.timing.network, scenario.timing.ledger) = (Latency(0), Latency(0));
                (scenario.coordinators, scenario.gateways) = (3, 3);
                (scenario.changes.count, scenario.faults) = (1, FaultMix::default());
            }
            Case::FragileStripes => {
                (scenario.code, scenario.nodes) = (Code::red_stuff(5, 1).expect("n is over 3f"), 6);
                (scenario.domains, scenario.changes.count) = (None, 20);
                // The ending waits for this, so that the last change's bound passes.
                scenario.grace_seconds = 30;
                scenario.load =
                    Load { requests_per_second: 5.0, largest_blob: 2000, blobs_kept: 3 };
                scenario.faults = FaultMix {
                    kinds: vec![Kind::Kill],
                    per_second: 2.0,
                    beyond_f: true,
                    restores: 1,
                    wipes_after_recovery: true,
                    ..FaultMix::default()
                };
            }
        }
        scenario
    }
}
