//! Two copies of the ledger, each with a gateway, and the high-water marks of the nodes that they
//! share (rule 6). A restore is the case in which one copy acts only once the other has stopped.
//!
//! Each copy may have made a switch, and then wants to confirm one edit. A node that has a mark of
//! one copy stops the other if it answers it, so only the runs in which none does are searched.

mod old_release;

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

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

/// Who has made a copy's switch.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Current,
    /// Release 0.2.0, in a fleet that had a narrow set or got it then. The fleet has since been widened.
    Widened {
        was_narrow: bool,
    },
}

use Stage::*;

const STAGES: &[Stage] = &[Current, Widened { was_narrow: true }, Widened { was_narrow: false }];

#[derive(Clone, Copy, Debug)]
struct History {
    stage: Stage,
    switch: Option<Committee>,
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
    /// A copy does without hearing the old committee.
    SkipsWitnesses,
}

/// What a copy's real `Fleet` takes to be enough, by set of nodes.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Quorums {
    stores: Vec<bool>,
    hears_by_storing: Vec<bool>,
    /// By the nodes that have its mark, and then by those that it has heard.
    hears: Vec<Vec<bool>>,
}

fn has(nodes: Nodes, node: NodeId) -> bool {
    node.0 >= SHARED || nodes & 1 << node.0 != 0
}

pub fn switch(fleet: &mut Fleet, committee: Committee) {
    fleet.switch(&Plan { holders: vec![committee.map(NodeId).into()], ..Plan::default() }, NOW);
}

pub fn take_for_dead(fleet: &mut Fleet, dead: Nodes) {
    for node in (0..SHARED).filter(|&it| has(dead, NodeId(it))) {
        fleet.members[node as usize].diagnosis =
            Some(Diagnosis { fault: Fault::Silent, since: NOW });
    }
}

pub fn founded() -> Fleet {
    let settings = Settings {
        repair_rate: Some(1),
        dead_after: Duration::from_secs(1),
        delete_after: Duration::ZERO,
        auto_epoch: None,
        read_leases: Default::default(),
        rewrite_plain: false,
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
    switch(&mut fleet, FIRST);
    fleet
}

impl History {
    fn fleet(self, faults: Faults) -> Fleet {
        let mut fleet = founded();
        take_for_dead(&mut fleet, if faults.die_later { 0 } else { faults.dead });
        match (self.switch, self.stage) {
            (None, _) => {}
            (Some(committee), Widened { was_narrow }) => {
                old_release::switch(&mut fleet, committee, was_narrow);
            }
            (Some(committee), Current) => {
                fleet.retain_mark_replicas(SWITCHED, NOW);
                switch(&mut fleet, committee);
            }
        }
        take_for_dead(&mut fleet, faults.dead);
        if self.stage != Current {
            fleet.widen_narrow_sets();
            fleet.dismiss_mark_replicas(NOW);
        }
        fleet
    }
}

impl Quorums {
    fn of(history: History, copy: usize, faults: Faults, lapse: Option<Lapse>) -> Quorums {
        let mut fleet = history.fleet(if copy == 0 { faults } else { NO_FAULT });
        if lapse == Some(Lapse::SkipsWitnesses) {
            fleet.witnesses.clear();
        }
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
        let hears_by_storing =
            |fleet: &Fleet, nodes| stores(fleet, nodes) && lapse == Some(Lapse::QuorumHears);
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
                test(&fleet, nodes) || test(&later, nodes)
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
    fn new(histories: [History; 2], faults: Faults, lapse: Option<Lapse>) -> Fork {
        let quorums = [0, 1].map(|copy| Quorums::of(histories[copy], copy, faults, lapse));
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

/// Every pair of histories in these stages, but only one of those that have the same quorums.
fn pairs(stages: &[Stage], faults: Faults) -> Vec<[History; 2]> {
    let [firsts, seconds] = [0, 1].map(|copy| {
        let each = |&stage| SWITCHES.map(|switch| History { stage, switch });
        let (all, mut seen) = (stages.iter().flat_map(each), HashSet::new());
        Vec::from_iter(
            all.filter(|&it| seen.insert((it.switch, Quorums::of(it, copy, faults, None)))),
        )
    });
    firsts.iter().flat_map(|&first| seconds.iter().map(move |&second| [first, second])).collect()
}

fn assert_holds_within_f(stages: &[Stage]) {
    for faults in WITHIN_F {
        for histories in pairs(stages, faults) {
            let found = Fork::new(histories, faults, None).discoveries();
            assert!(found.keys().eq([&CONFIRMS]), "{histories:?}, {faults:?}: {found:?}");
        }
    }
}

#[test]
fn marks_on_a_whole_committee_show_every_fork_within_f() {
    assert_holds_within_f(&[Current]);
}

#[test]
fn so_do_marks_on_a_set_that_has_been_widened() {
    assert_holds_within_f(STAGES);
}

#[test]
fn beyond_f_a_widened_set_shows_every_fork_that_a_whole_committee_does() {
    for faults in BEYOND_F {
        let mut wholes = BTreeMap::new();
        for histories in pairs(STAGES, faults) {
            let whole = wholes.entry(histories.map(|it| it.switch)).or_insert_with(|| {
                let whole = histories.map(|it| History { stage: Current, ..it });
                Fork::new(whole, faults, None).discoveries()
            });
            let mut found = Fork::new(histories, faults, None).discoveries();
            found.retain(|&property, _| property != CONFIRMS && !whole.contains_key(property));
            assert!(found.is_empty(), "{histories:?}, {faults:?}: {found:?}");
        }
    }
}

#[test]
fn a_copy_confirms_without_the_2f_and_one_that_it_has_replaced() {
    let (faults, up) = (Faults { dead: 0b111, ..NO_FAULT }, 0b111000);
    for &stage in STAGES {
        let quorums = Quorums::of(History { stage, switch: SWITCHES[2] }, 0, faults, None);
        assert!(quorums.stores[up] && quorums.hears[up][up], "{stage:?}");
    }
}

#[test]
fn each_lapse_lets_both_copies_confirm() {
    for (lapse, switch) in [
        (Lapse::QuorumHears, None),
        (Lapse::HearsBeforeStoring, None),
        (Lapse::SkipsWitnesses, SWITCHES[3]),
    ] {
        let histories = [switch, None].map(|switch| History { stage: Current, switch });
        let found = Fork::new(histories, WITHIN_F[0], Some(lapse)).discoveries();
        println!("{lapse:?}: {:?}", found.get(ONE_CONFIRMS).expect("a counterexample"));
    }
}
