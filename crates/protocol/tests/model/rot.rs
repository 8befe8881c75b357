//! Rot that only a change's own reading finds, over four changes. Nodes report at once here, but
//! may put off reading and healing for as long as they like.

use protocol::NodeId;
use stateright::{Checker, Model, Property};

use crate::{
    steps::SAFE,
    world::{Committee, LATE, NODES, World, nodes},
};

/// A slice leaves and comes back, and then nothing moves.
const COMMITTEES: &[Committee] =
    &[[0, 1, 2, 3], [4, 1, 2, 3], [0, 1, 2, 3], [0, 1, 2, 3], [0, 1, 2, 3]];

struct Rotting {
    /// Otherwise a node reports from its index alone.
    reads_back: bool,
}

/// [`World::stored`] has the sound copies.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    world: World,
    /// Copies that have rotted, and that their nodes' indexes still list.
    unnoticed: [bool; NODES],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Switch,
    Settle,
    Rot(NodeId),
    ReadBack(NodeId),
    Heal(NodeId),
}

impl Model for Rotting {
    type State = State;
    type Action = Step;

    /// The certificate lacks a shard.
    fn init_states(&self) -> Vec<State> {
        let mut world = World::new(COMMITTEES[0], NodeId(NODES as u32 - 1), protocol::Volume(0));
        world.books.live = true;
        world.stored[..3].fill(true);
        vec![State { world, unnoticed: [false; NODES] }]
    }

    fn actions(&self, State { world, unnoticed }: &State, steps: &mut Vec<Step>) {
        steps.extend((world.fleet.epoch.index() < COMMITTEES.len()).then_some(Step::Switch));
        steps.push(Step::Settle);
        for (node, response) in nodes().zip(world.fresh_response()) {
            let (at, assignments) = (node.index(), &response.assignments);
            steps.extend((world.stored[at] && world.may_fail(node)).then_some(Step::Rot(node)));
            steps.extend((!assignments.unread.is_empty()).then_some(Step::ReadBack(node)));
            let can_heal = !unnoticed[at] && world.can_heal(node, &response);
            steps.extend(can_heal.then_some(Step::Heal(node)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let State { world, unnoticed } = &mut next;
        match step {
            Step::Switch => world.switch(COMMITTEES[world.fleet.epoch.index()]),
            Step::Settle => world.settle(LATE),
            Step::Rot(node) => {
                world.charge(node);
                (world.stored[node.index()], unnoticed[node.index()]) = (false, true);
            }
            Step::ReadBack(node) => unnoticed[node.index()] &= !self.reads_back,
            Step::Heal(node) => world.stored[node.index()] = true,
        }
        for (node, response) in nodes().zip(world.fresh_response()) {
            if response.releases(node, world.volume, world.fleet.epoch) {
                (world.stored[node.index()], unnoticed[node.index()]) = (false, false);
            }
            let (run, mut readiness) = world.readiness(node, &response);
            readiness.unready.retain(|_| !unnoticed[node.index()]);
            if step != Step::ReadBack(node) {
                readiness.unread = response.assignments.unread;
            }
            world.report(node, (run, readiness));
        }
        world.forget_history();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFE, |_, State { world, .. }: &State| {
            world.readable_shards() >= world.fleet.code.quorum().to_read()
        })]
    }
}

fn loss(model: Rotting) -> Option<Vec<Step>> {
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.discovery(SAFE).map(|path| path.into_actions())
}

#[test]
fn rot_within_f_in_each_epoch_loses_nothing() {
    assert_eq!(loss(Rotting { reads_back: true }), None);
}

#[test]
fn without_reading_back_rot_adds_up_to_a_loss() {
    println!("{:?}", loss(Rotting { reads_back: false }).expect("a counterexample"));
}
