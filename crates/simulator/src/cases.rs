//! Bugs that the simulator has found. Each case narrows a drawn scenario until most seeds meet its
//! bug, so that its test doesn't depend on what one seed happens to do.

use clap::ValueEnum;

use crate::{
    scenario::{FaultMix, Scenario},
    world::Latency,
};

#[derive(Clone, Copy, ValueEnum)]
pub enum Case {
    /// Calls take no time, so a gateway that renews its session without pausing stops the clock
    InstantCalls,
}

impl Case {
    pub fn narrow(self, mut scenario: Scenario) -> Scenario {
        match self {
            Case::InstantCalls => {
                (scenario.timing.network, scenario.timing.ledger) = (Latency(0), Latency(0));
                (scenario.coordinators, scenario.gateways) = (3, 3);
                (scenario.changes.count, scenario.faults) = (1, FaultMix::default());
            }
        }
        scenario
    }
}
