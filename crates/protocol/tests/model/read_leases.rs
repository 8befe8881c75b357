//! [Read leases](protocol::read_leases), with two copies of the ledger and the real `Fleet`'s quorums.
//!
//! There are six nodes with f = 1, and groups of four with a quorum of three. So one member may be put
//! back with its memory, as two of nine may. Each call is one step, in any order, and may never arrive.
//! Time is one event for each lease: it ends, and only then may the promises behind it.
//!
//! The first copy confirms something. The second must then not read without it, nor confirm anything.
//! A copy that is shown the other's mark stops, so only the runs in which none is are searched.

mod steps;

use std::{collections::BTreeMap, time::Duration};

use protocol::{
    CommitNumber, NodeId,
    fleet::{Fleet, MarkTally},
    read_leases::PROMISE_LASTS,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::steps::{Faults, NODES, State};
use crate::marks::{founded, switch, take_for_dead};

const SAFE: &str = "the second copy never misses what the first has confirmed";
const CONFIRMS: &str = "the first copy can confirm while a quorum of members has a lease";

const SWITCHED: CommitNumber = CommitNumber(1);

/// A bit for each node.
type Nodes = u8;

/// What the first copy does. The second reads, unless this says otherwise.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Story {
    Write,
    /// The second writes too.
    Fork,
    /// It replaces every node, and confirms on the new ones alone once it has dismissed the old.
    Switch,
    /// It writes, while the second replaces every node, and hears the old ones only as witnesses.
    Escape,
    /// It deletes, once the nodes have vouched for it. The second writes.
    Delete,
    /// It fences the nodes, and then confirms on others.
    CatchUp,
}

/// A way in which a gateway, a node or a ledger goes around the rules.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    /// A node answers a gateway that knows nothing of leases at once.
    OldGateway,
    RestartedNodeCountsAtOnce,
    CountsFromTheGrant,
    DismissesAtOnce,
    HearsBeforeItWaits,
    TellsWhileItStores,
    /// The old committee goes after dead-after, whatever it has promised.
    DismissesOnTime,
    CatchesUpAtOnce,
    /// A node's answer to a store leaves out the commit that it has vouched for.
    HidesWhatItVouchedFor,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    story: Story,
    /// Two are of one group, unless both copies write: then each has its own, which runs at the start.
    leases: usize,
    /// Whether the second copy takes node 0 for dead. It may answer all the same.
    has_a_dead_node: bool,
    faults: Faults,
    lapse: Option<Lapse>,
}

/// What the real `Fleet` takes to be enough, by set of nodes.
struct Search {
    case: Case,
    stores: Vec<bool>,
    vouches: Vec<bool>,
    fences: Vec<bool>,
    /// For the second copy: by the nodes that it has informed of its switch, and then by those heard.
    hears: Vec<Vec<bool>>,
    /// By the nodes that have reported the first copy's switch, and then by those that have no earlier
    /// promise left.
    dismisses: Vec<Vec<bool>>,
}

/// Newcomers are in every set.
fn has(nodes: Nodes, node: NodeId) -> bool {
    node.index() >= NODES || nodes & 1 << node.0 != 0
}

fn table<T>(of: impl Fn(Nodes) -> T) -> Vec<T> {
    (0..1 << NODES).map(of).collect()
}

fn is_enough(mut tally: MarkTally, nodes: Nodes) -> bool {
    tally.replicas().into_iter().filter(|&it| has(nodes, it)).for_each(|it| tally.count(it));
    tally.is_enough()
}

fn marks(nodes: Nodes) -> BTreeMap<NodeId, CommitNumber> {
    (0..NODES as u32).map(NodeId).filter(|&it| has(nodes, it)).map(|it| (it, SWITCHED)).collect()
}

fn replaced(mut fleet: Fleet) -> Fleet {
    fleet.retain_mark_replicas(SWITCHED, Duration::ZERO);
    switch(&mut fleet, [6, 7, 8, 9, 10, 11]);
    fleet
}

/// At any time that the ledger's clock may show while a lease runs. With too few informed, a dismissal
/// is unsafe with no lease too, and is beyond f.
fn dismisses(reported: Nodes, cleared: Nodes, lapse: Option<Lapse>) -> bool {
    let mut fleet = replaced(founded());
    let (dead_after, is_informed) =
        (fleet.settings.dead_after, reported.count_ones() as usize >= fleet.mark_quorum());
    fleet.note_marks_despite_promises(&marks(reported));
    fleet.note_marks(&marks(if lapse == Some(Lapse::DismissesAtOnce) {
        reported
    } else {
        cleared
    }));
    let is_dismissed = |dead, now| {
        let mut fleet = fleet.clone();
        take_for_dead(&mut fleet, dead);
        fleet.dismiss_mark_replicas(now);
        fleet.outgoing.is_empty()
    };
    // If they all die, the ledger's clock has to be right. If none does, it may leap.
    let is_timed_out = lapse == Some(Lapse::DismissesOnTime)
        || is_dismissed(Nodes::MAX, dead_after + PROMISE_LASTS)
        || is_dismissed(0, 1000 * PROMISE_LASTS);
    is_dismissed(0, Duration::ZERO) || is_informed && is_timed_out
}

impl Search {
    fn new(case: Case) -> Search {
        let (first, mut second) = (founded(), founded());
        take_for_dead(&mut second, Nodes::from(case.has_a_dead_node));
        let hears = |informed| {
            let mut fleet = second.clone();
            if case.story == Story::Escape {
                fleet = replaced(fleet);
                fleet.note_marks_despite_promises(&marks(informed));
                fleet.dismiss_mark_replicas(Duration::ZERO);
            }
            table(|heard| is_enough(fleet.mark_tally(), heard))
        };
        let stores = |nodes| {
            let count = |set: &BTreeMap<_, _>| set.keys().filter(|&&it| has(nodes, it)).count();
            first.mark_replicas().iter().all(|set| count(set) >= first.mark_quorum())
        };
        let dismisses = |reported| {
            table(|cleared| case.story == Story::Switch && dismisses(reported, cleared, case.lapse))
        };
        Search {
            case,
            stores: table(stores),
            vouches: table(|nodes| first.vouched(|it| has(nodes, it)) == Some(true)),
            fences: table(|nodes| first.is_fenced_by(|it| has(nodes, it))),
            hears: table(hears),
            dismisses: table(dismisses),
        }
    }
}

impl Model for Search {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![self.start()]
    }

    fn actions(&self, state: &State, next: &mut Vec<State>) {
        self.successors(state, next);
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Search>> {
        vec![
            Property::always(SAFE, |_, state: &State| !state.have_both_finished()),
            Property::sometimes(CONFIRMS, |_, state: &State| state.has_confirmed_under_a_lease()),
        ]
    }
}

fn discoveries(case: Case) -> Vec<&'static str> {
    let checker = Search::new(case).checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    println!("{} states: {case:?}", checker.unique_state_count());
    checker.discoveries().into_keys().collect()
}

fn assert_holds(case: Case) {
    assert_eq!(discoveries(case), [CONFIRMS], "{case:?}");
}

fn assert_breaks(case: Case) {
    assert!(discoveries(case).contains(&SAFE), "{case:?}");
}

const NONE: Faults = Faults { wipes: 0, restarts: 0, put_back: 0, member_restarts: 0, stopped: 0 };
const WIPE: Faults = Faults { wipes: 1, ..NONE };

fn case(story: Story, faults: Faults) -> Case {
    Case { story, leases: 1, has_a_dead_node: false, faults, lapse: None }
}

#[test]
fn a_read_sees_a_write_whatever_fails() {
    let faults = Faults { restarts: 3, put_back: 1, member_restarts: 1, ..WIPE };
    assert_holds(case(Story::Write, faults));
    assert_holds(case(Story::Write, Faults { stopped: 2, ..WIPE }));
    assert_holds(Case { has_a_dead_node: true, ..case(Story::Write, NONE) });
}

#[test]
fn so_it_does_across_a_renewal() {
    assert_holds(Case { leases: 2, ..case(Story::Write, NONE) });
}

/// A scan restarts every node that it has found, and may have found none of the members.
#[test]
fn so_it_does_across_a_rebuild_of_either_kind() {
    assert_holds(case(Story::Write, Faults { restarts: NODES as u8, ..WIPE }));
    assert_holds(case(Story::CatchUp, Faults { restarts: 2, ..WIPE }));
}

#[test]
fn so_it_does_across_a_switch_by_either_copy() {
    assert_holds(case(Story::Switch, Faults { restarts: 1, ..WIPE }));
    assert_holds(case(Story::Escape, WIPE));
}

#[test]
fn at_most_one_copy_confirms() {
    assert_holds(case(Story::Fork, Faults { put_back: 1, ..WIPE }));
    assert_holds(Case { leases: 2, ..case(Story::Fork, NONE) });
}

#[test]
fn no_copy_confirms_what_the_other_deletes() {
    assert_holds(case(Story::Delete, WIPE));
}

#[test]
fn each_half_of_the_assumption_is_needed() {
    assert_breaks(case(Story::Write, Faults { stopped: 3, ..NONE }));
    assert_breaks(case(Story::Write, Faults { put_back: 2, ..NONE }));
}

#[test]
fn each_lapse_gives_a_stale_answer() {
    for (lapse, story, faults) in [
        (Lapse::OldGateway, Story::Write, NONE),
        (Lapse::RestartedNodeCountsAtOnce, Story::Write, Faults { restarts: 2, ..NONE }),
        (Lapse::CountsFromTheGrant, Story::Write, NONE),
        (Lapse::DismissesAtOnce, Story::Switch, NONE),
        (Lapse::HearsBeforeItWaits, Story::Fork, NONE),
        (Lapse::TellsWhileItStores, Story::Write, NONE),
        (Lapse::DismissesOnTime, Story::Switch, NONE),
        (Lapse::CatchesUpAtOnce, Story::CatchUp, NONE),
        (Lapse::HidesWhatItVouchedFor, Story::Delete, NONE),
    ] {
        assert_breaks(Case { lapse: Some(lapse), ..case(story, faults) });
    }
}
