//! Two copies of the ledger, each with a gateway, and the high-water marks of the nodes that they
//! share (rule 6). A restore is the case in which one copy acts only once the other has stopped.
//!
//! Each copy may have made a switch, and then wants to confirm one edit. A node that has a mark of
//! one copy stops the other if it answers it, so only the runs in which none does are searched.

use std::{collections::BTreeMap, time::Duration};

use protocol::{
    ClusterId, Code, CommitNumber, NodeId,
    fleet::{Diagnosis, Fault, Fleet, MarkTally, Plan, Profile, Settings},
};
use stateright::{Checker, Model, Property};

/// With f = 1, the fewest of which 4f + 1 are not all. Higher numbers are newcomers, which only one
/// copy knows, and which always answer it.
const SHARED: u32 = 6;

/// A bit for each shared node.
type Nodes = u8;
const ALL: Nodes = (1 << SHARED) - 1;

type Committee = [u32; SHARED as usize];
const FIRST: Committee = [0, 1, 2, 3, 4, 5];

/// No switch, one that only changes which nodes come first, and two that replace some or all.
const SWITCHES: [Option<Committee>; 4] =
    [None, Some([5, 4, 3, 2, 1, 0]), Some([6, 7, 8, 3, 4, 5]), Some([6, 7, 8, 9, 10, 11])];

const NOW: Duration = Duration::ZERO;
const SWITCHED: CommitNumber = CommitNumber(1);

const ONE_CONFIRMS: &str = "at most one copy confirms";
const NONE_DENIES: &str = "neither denies what the other has confirmed";
const CONFIRMS: &str = "the first copy can confirm";

/// Which shards have the mark replicas.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Scheme {
    Whole,
    /// All at first, as in a committee of an earlier release, and 4f + 1 after a switch.
    Upgraded,
    Narrow,
}

#[derive(Clone, Copy, Debug)]
struct Faults {
    /// Those that the first copy takes for dead. They may answer all the same.
    dead: Nodes,
    /// Whether it does so only after its switch.
    die_later: bool,
    /// Whether a node may come back with an empty disk.
    may_wipe: bool,
    /// Whether gateways make do with all but 2f shards, as they do after a second.
    are_impatient: bool,
}

const NO_FAULT: Faults =
    Faults { dead: 0, die_later: false, may_wipe: false, are_impatient: false };

const WITHIN_F: [Faults; 3] = [
    Faults { may_wipe: true, ..NO_FAULT },
    Faults { dead: 0b1, ..NO_FAULT },
    Faults { dead: 0b100000, ..NO_FAULT },
];

const BEYOND_F: [Faults; 7] = [
    Faults { are_impatient: true, ..NO_FAULT },
    Faults { dead: 0b11, ..NO_FAULT },
    Faults { dead: 0b111, ..NO_FAULT },
    Faults { dead: 0b110001, ..NO_FAULT },
    Faults { dead: 0b11, die_later: true, ..NO_FAULT },
    Faults { dead: 0b111, die_later: true, ..NO_FAULT },
    Faults { dead: 0b111, are_impatient: true, ..NO_FAULT },
];

/// A way in which a copy goes around the rules.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    /// Any 2f + 1 answers to a mark count as a collection of marks.
    QuorumHears,
    /// Answers from before a node had the mark count as answers to it.
    HearsBeforeStoring,
    /// Answers to a mark count though the old committee has yet to be heard.
    SkipsWitnesses,
    /// The second copy narrows the set with no switch, as a new release might on an old backup.
    NarrowsUnrecorded,
    /// A switch forgets an old set that it takes for dead.
    DismissesUntold,
}

/// What a copy's real `Fleet` takes to be enough, by set of nodes.
struct Quorums {
    stores: Vec<bool>,
    hears_by_storing: Vec<bool>,
    /// By the nodes that have its mark, and then by those that it has heard.
    hears: Vec<Vec<bool>>,
}

fn has(nodes: Nodes, node: NodeId) -> bool {
    node.0 >= SHARED || nodes & 1 << node.0 != 0
}

fn switch(fleet: &mut Fleet, committee: Committee, is_narrow: bool) {
    fleet.switch(&Plan { holders: vec![committee.map(NodeId).into()], ..Plan::default() }, NOW);
    if is_narrow {
        fleet.narrow_mark_replicas();
    }
}

fn take_for_dead(fleet: &mut Fleet, dead: Nodes) {
    for node in (0..SHARED).filter(|&it| has(dead, NodeId(it))) {
        fleet.members[node as usize].diagnosis =
            Some(Diagnosis { fault: Fault::Silent, since: NOW });
    }
}

fn founded(is_narrow: bool) -> Fleet {
    let settings = Settings {
        repair_rate: Some(1),
        dead_after: Duration::from_secs(1),
        delete_after: Duration::ZERO,
        auto_epoch: None,
        page_size: Default::default(),
        least_grace: Duration::ZERO,
        longest_lock: Settings::LONGEST_LOCK,
        read_back_turns: Default::default(),
        scale_model: false,
    };
    let code = Code::red_stuff(SHARED as usize, 1).unwrap();
    let mut fleet = Fleet::new(ClusterId([0; 16]), code, settings);
    for name in (0..2 * SHARED).map(|it| it.to_string()) {
        fleet.join(Profile { address: name.clone(), domain: name.clone(), name, capacity: 1 });
    }
    switch(&mut fleet, FIRST, is_narrow);
    fleet
}

impl Quorums {
    fn of(fleet: &Fleet, faults: Faults, lapse: Option<Lapse>) -> Quorums {
        let after = |mut tally: MarkTally, nodes| {
            let answers = tally.replicas().into_iter().filter(|&node| has(nodes, node));
            answers.for_each(|node| tally.count(node));
            tally
        };
        let stores = |fleet: &Fleet, nodes| {
            fleet.mark_replicas().iter().all(|set| {
                set.keys().filter(|&&node| has(nodes, node)).count() >= fleet.mark_quorum()
            })
        };
        let hears_by_storing = |fleet: &Fleet, nodes| {
            let mut fleet = fleet.clone();
            if lapse == Some(Lapse::SkipsWitnesses) {
                fleet.witnesses.clear();
            }
            stores(&fleet, nodes)
                && fleet.mark_tally_by_storing().is_some_and(|tally| {
                    lapse == Some(Lapse::QuorumHears) || after(tally, nodes).is_enough()
                })
        };
        let hears = |fleet: &Fleet, nodes| {
            let tally = after(fleet.mark_tally(), nodes);
            tally.is_enough() || faults.are_impatient && tally.meets_every_mark()
        };
        let mut quorums = Quorums { stores: vec![], hears_by_storing: vec![], hears: vec![] };
        for marked in 0..=ALL {
            // Their heartbeats may have reached the ledger and the gateway's view, or not yet.
            let informed = fleet.nodes().map(|(node, _)| node).filter(|&node| has(marked, node));
            let mut later = fleet.clone();
            later.note_marks(&BTreeMap::from_iter(informed.map(|node| (node, SWITCHED))));
            later.dismiss_mark_replicas(NOW);
            let either = |test: &dyn Fn(&Fleet, Nodes) -> bool, nodes| {
                test(fleet, nodes) || test(&later, nodes)
            };
            quorums.stores.push(either(&stores, marked));
            quorums.hears_by_storing.push(either(&hears_by_storing, marked));
            quorums.hears.push((0..=ALL).map(|heard| either(&hears, heard)).collect());
        }
        quorums
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    /// The nodes that have stored its mark, and shown no other.
    stored: Nodes,
    /// Those that have shown no other since a quorum had it. A gateway hears each as soon as it can,
    /// which can only confirm more.
    heard: Nodes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    copies: [Progress; 2],
    /// For each copy, the nodes that have its mark now.
    marked: [Nodes; 2],
    has_wiped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Store { copy: usize, node: u32 },
    Wipe(u32),
}

struct Fork {
    quorums: [Quorums; 2],
    may_wipe: bool,
    lapse: Option<Lapse>,
}

impl Fork {
    fn new(
        scheme: Scheme,
        switches: [Option<Committee>; 2],
        faults: Faults,
        lapse: Option<Lapse>,
    ) -> Fork {
        let quorums = [0, 1].map(|copy| {
            let unrecorded = copy == 1 && lapse == Some(Lapse::NarrowsUnrecorded);
            let mut fleet = founded(scheme == Scheme::Narrow || unrecorded);
            let dead = if copy == 0 { faults.dead } else { 0 };
            take_for_dead(&mut fleet, if faults.die_later { 0 } else { dead });
            if let Some(committee) = switches[copy] {
                fleet.retain_mark_replicas(SWITCHED, NOW);
                switch(&mut fleet, committee, scheme != Scheme::Whole);
            }
            take_for_dead(&mut fleet, dead);
            if lapse == Some(Lapse::DismissesUntold) && fleet.awaits_dead_mark_replicas() {
                fleet.outgoing.clear();
            }
            Quorums::of(&fleet, faults, lapse)
        });
        Fork { quorums, may_wipe: faults.may_wipe, lapse }
    }

    fn has_confirmed(&self, state: &State, copy: usize) -> bool {
        let (quorums, Progress { stored, heard }) = (&self.quorums[copy], state.copies[copy]);
        let (stored, heard) = (usize::from(stored), usize::from(heard));
        quorums.hears_by_storing[stored] || quorums.stores[stored] && quorums.hears[stored][heard]
    }

    /// Whether a collection of marks that began now could pass.
    fn may_deny(&self, state: &State, copy: usize) -> bool {
        let unaware = ALL & !state.marked[1 - copy];
        self.quorums[copy].hears[usize::from(state.copies[copy].stored)][usize::from(unaware)]
    }

    fn hear(&self, mut state: State) -> State {
        for (copy, progress) in state.copies.iter_mut().enumerate() {
            if self.quorums[copy].stores[usize::from(progress.stored)]
                || self.lapse == Some(Lapse::HearsBeforeStoring)
            {
                progress.heard |= ALL & !state.marked[1 - copy];
            }
        }
        state
    }

    fn discoveries(self) -> BTreeMap<&'static str, Vec<Step>> {
        let found = self.checker().spawn_bfs().join().discoveries();
        found.into_iter().map(|(property, path)| (property, path.into_actions())).collect()
    }
}

impl Model for Fork {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.hear(State::default())]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for node in 0..SHARED {
            if !has(state.marked[0] | state.marked[1], NodeId(node)) {
                steps.extend([0, 1].map(|copy| Step::Store { copy, node }));
            } else if self.may_wipe && !state.has_wiped {
                steps.push(Step::Wipe(node));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = *state;
        match step {
            Step::Store { copy, node } => {
                state.copies[copy].stored |= 1 << node;
                state.marked[copy] |= 1 << node;
            }
            Step::Wipe(node) => {
                (state.marked, state.has_wiped) = (state.marked.map(|it| it & !(1 << node)), true);
            }
        }
        Some(self.hear(state))
    }

    fn properties(&self) -> Vec<Property<Fork>> {
        vec![
            Property::always(ONE_CONFIRMS, |fork: &Fork, state| {
                !fork.has_confirmed(state, 0) || !fork.has_confirmed(state, 1)
            }),
            Property::always(NONE_DENIES, |fork: &Fork, state| {
                (0..2).all(|it| !fork.has_confirmed(state, it) || !fork.may_deny(state, 1 - it))
            }),
            Property::sometimes(CONFIRMS, |fork: &Fork, state| fork.has_confirmed(state, 0)),
        ]
    }
}

fn all_switches() -> impl Iterator<Item = [Option<Committee>; 2]> {
    SWITCHES.into_iter().flat_map(|first| SWITCHES.map(|second| [first, second]))
}

fn assert_holds_within_f(scheme: Scheme) {
    for faults in WITHIN_F {
        for switches in all_switches() {
            let found = Fork::new(scheme, switches, faults, None).discoveries();
            assert!(found.keys().eq([&CONFIRMS]), "{switches:?}, {faults:?}: {found:?}");
        }
    }
}

#[test]
fn marks_on_a_whole_committee_show_every_fork_within_f() {
    assert_holds_within_f(Scheme::Whole);
}

#[test]
fn so_do_marks_on_a_narrow_set() {
    assert_holds_within_f(Scheme::Narrow);
}

#[test]
fn so_do_marks_across_the_switch_that_first_narrows_it() {
    assert_holds_within_f(Scheme::Upgraded);
}

/// The first case beyond f in which a fork goes unnoticed, though a whole committee would show it.
fn worse_than_whole(scheme: Scheme, lapse: Option<Lapse>) -> Option<String> {
    let cases = BEYOND_F.into_iter().flat_map(|faults| all_switches().map(move |it| (faults, it)));
    cases.into_iter().find_map(|(faults, switches)| {
        let whole = Fork::new(Scheme::Whole, switches, faults, None).discoveries();
        let mut found = Fork::new(scheme, switches, faults, lapse).discoveries();
        found.retain(|&property, _| property != CONFIRMS && !whole.contains_key(property));
        (!found.is_empty()).then(|| format!("{switches:?}, {faults:?}: {found:?}"))
    })
}

#[test]
fn beyond_f_a_narrow_set_shows_every_fork_that_a_whole_committee_does() {
    assert_eq!(worse_than_whole(Scheme::Narrow, None), None);
}

#[test]
fn and_so_it_does_across_the_switch_that_first_narrows_it() {
    assert_eq!(worse_than_whole(Scheme::Upgraded, None), None);
}

#[test]
fn but_not_if_a_switch_dismisses_it_untold() {
    let case = worse_than_whole(Scheme::Narrow, Some(Lapse::DismissesUntold));
    println!("{}", case.expect("a counterexample"));
}

#[test]
fn with_2f_shards_down_a_narrow_set_stores_and_is_heard() {
    let quorums = Quorums::of(&founded(true), BEYOND_F[0], None);
    for up in (0..=usize::from(ALL)).filter(|up| up.count_ones() == SHARED - 2) {
        assert!(quorums.stores[up] && quorums.hears[up][up], "{up:b}");
    }
}

#[test]
fn each_lapse_lets_both_copies_confirm() {
    for (lapse, scheme, switch) in [
        (Lapse::QuorumHears, Scheme::Narrow, None),
        (Lapse::HearsBeforeStoring, Scheme::Narrow, None),
        (Lapse::SkipsWitnesses, Scheme::Narrow, SWITCHES[3]),
        (Lapse::NarrowsUnrecorded, Scheme::Whole, None),
    ] {
        let found = Fork::new(scheme, [switch, None], WITHIN_F[0], Some(lapse)).discoveries();
        println!("{lapse:?}: {:?}", found.get(ONE_CONFIRMS).expect("a counterexample"));
    }
}
