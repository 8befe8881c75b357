//! The same world, with a gateway that frees its stripe once it has a quorum, and has it certified
//! at any later time. It can then send nothing until it has read the stripe back.

use protocol::{Epoch, NodeId};
use stateright::{Checker, Model, Property};

use crate::{
    OUT_AND_BACK,
    steps::{self, SAFE, Scenario},
    world::{Books, Committee, NODES, World},
};

const KEPT: &str = "a freed stripe can be read back, until a later change has finished or its gateway has fallen silent";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    /// A holder that is asked again doesn't look whether it has the slivers.
    AcknowledgesUnseen,
    /// The ticket goes with the bytes, so the next renewal closes the extent.
    FreesTicket,
    /// A stripe that gets a new number keeps the acknowledgements of the old one.
    CopiesNothing,
}

struct Freeing {
    scenario: Scenario,
    lapse: Option<Lapse>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    world: World,
    /// While the gateway lacks the bytes, the committee that acknowledged them.
    freed: Option<Committee>,
    has_been_silent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Free,
    ReadBack,
    /// To a new number, since the extent has closed.
    Copy,
    Other(steps::Step),
}

impl State {
    fn can_read_back(&self, committee: Committee) -> bool {
        let World { stored, fleet, .. } = &self.world;
        let has_it = |&node: &NodeId| self.world.is_up(node) && stored[node.index()];
        committee.map(NodeId).into_iter().filter(has_it).count() >= fleet.code.quorum().to_read()
    }
}

impl Model for Freeing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |world| State { world, freed: None, has_been_silent: false };
        self.scenario.init_states().into_iter().map(state).collect()
    }

    fn actions(&self, state @ State { world, freed, .. }: &State, steps: &mut Vec<Step>) {
        let mut others = vec![];
        self.scenario.actions(world, &mut others);
        if freed.is_some() && self.lapse != Some(Lapse::AcknowledgesUnseen) {
            others.retain(|it| !matches!(it, steps::Step::Put(to) if !world.stored[to.index()]));
        }
        steps.extend(others.into_iter().map(Step::Other));
        match *freed {
            _ if world.books.live => {}
            Some(committee) => {
                steps.extend(state.can_read_back(committee).then_some(Step::ReadBack))
            }
            None if world.books.lease_closed => steps.push(Step::Copy),
            // The gateway doesn't know whether its epoch is still the ledger's.
            None if world.gateway.1.iter().filter(|&&it| it).count() >= 3 => steps.push(Step::Free),
            None => {}
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let other = |state: &State, step| self.scenario.next_state(&state.world, step);
        match step {
            Step::Free => {
                next.freed = Some(self.scenario.committees[state.world.gateway.0.index() - 1]);
                if self.lapse == Some(Lapse::FreesTicket) {
                    next.world = other(state, steps::Step::CloseLease)?;
                }
            }
            Step::ReadBack => next.freed = None,
            Step::Copy => {
                let World { books, stored, gateway, laggard, .. } = &mut next.world;
                (*books, *stored, next.has_been_silent) = (Books::default(), [false; NODES], false);
                laggard.response.iter_mut().for_each(|it| it.books = Books::default());
                if self.lapse != Some(Lapse::CopiesNothing) {
                    gateway.1 = [false; NODES];
                }
            }
            Step::Other(step) => {
                next.world = other(state, step)?;
                next.has_been_silent |= step == steps::Step::CloseLease;
                if state.freed.is_some() && matches!(step, steps::Step::Put(_)) {
                    next.world.stored = state.world.stored;
                }
                if next.world.gateway.0 == Epoch(0) {
                    next.freed = None;
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::always(SAFE, |_, State { world, .. }: &State| {
            !world.books.live || world.readable_shards() >= world.fleet.code.quorum().to_read()
        });
        let kept = Property::always(KEPT, |_, state: &State| {
            let counts = |it: &Committee| state.world.charged.iter().any(|(then, _)| then == it);
            state.has_been_silent
                || state.freed.filter(counts).is_none_or(|it| state.can_read_back(it))
        });
        match self.lapse {
            None => vec![safe, kept],
            Some(Lapse::FreesTicket) => vec![kept],
            Some(_) => vec![safe],
        }
    }
}

/// With one change. The second takes six million states, and shows nothing new.
fn freeing(lapse: Option<Lapse>) -> Freeing {
    Freeing {
        scenario: Scenario {
            committees: &OUT_AND_BACK[..2],
            laggard: 0,
            has_detour: false,
            lapse: None,
        },
        lapse,
    }
}

#[test]
fn the_rules_hold_for_a_stripe_that_is_freed_before_it_is_certified() {
    let checker = freeing(None).checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    if let Some((property, path)) = checker.discoveries().into_iter().next() {
        panic!("not so that {property}, after {:?}", path.into_actions());
    }
}

#[test]
fn each_short_cut_with_a_freed_stripe_loses_it() {
    use Lapse::*;
    for (lapse, property) in
        [(AcknowledgesUnseen, SAFE), (FreesTicket, KEPT), (CopiesNothing, SAFE)]
    {
        let checker = freeing(Some(lapse)).checker().spawn_bfs().join();
        let steps = checker.discovery(property).expect("a counterexample").into_actions();
        println!("{lapse:?}, after {} states: {steps:?}", checker.unique_state_count());
    }
}
