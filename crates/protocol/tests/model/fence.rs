//! A copy of the ledger that catches up, beside one that goes on (rule 6). Both use the real `Fleet`'s
//! quorums, and the nodes the real check of a fence.
//!
//! [`Race`] has the other copy confirm an edit meanwhile. [`Turns`] has both try to catch up.

use std::{collections::BTreeMap, time::Duration};

use protocol::{
    ClusterId, Code, CommitNumber, NodeId,
    fence::{Fence, is_superseded},
    fleet::{Diagnosis, Fault, Fleet, Plan, Profile, Settings},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

/// With f = 1, the fewest of which two sets of 2f + 1 need not meet.
const SHARDS: u32 = 6;

/// A switch replaces half of the first committee with three newcomers.
const NODES: u32 = 9;
const FIRST: [u32; SHARDS as usize] = [0, 1, 2, 3, 4, 5];
const SECOND: [u32; SHARDS as usize] = [6, 7, 8, 3, 4, 5];

/// A bit for each node.
type Nodes = u16;

const NOW: Duration = Duration::ZERO;
const SWITCHED: CommitNumber = CommitNumber(1);

const NONE_IS_LOST: &str = "a copy that has caught up has every confirmed edit";
const NO_TURNS: &str = "only one copy catches up unasked";
const CATCHES_UP: &str = "a copy can catch up";

/// A way in which a copy or a node goes around the rules.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    /// The fence is on as many shards as a write is.
    FencesAQuorum,
    /// It is only on the new committee.
    SkipsOldCommittee,
    /// It is only on the committee that the ledger has, though a node knows of a switch.
    IgnoresSwitch,
    /// It ignores a switch that no row records, though only all but 2f shards are without it.
    IgnoresSwitchOfAFew,
    /// The rows are fetched before the fence.
    FetchesFirst,
    /// A node forgets the fence when it restarts.
    DoesNotSync,
    /// A copy catches up unasked whenever it lacks a mark.
    IgnoresTerm,
    /// A node takes any higher term.
    DoesNotCompare,
    /// A copy takes every term below the one that it has tried for its own.
    TrustsItsTry,
}

fn has(nodes: Nodes, node: NodeId) -> bool {
    nodes & 1 << node.0 != 0
}

fn switch(fleet: &mut Fleet, committee: [u32; SHARDS as usize]) {
    fleet.switch(&Plan { holders: vec![committee.map(NodeId).into()], ..Plan::default() }, NOW);
}

fn founded() -> Fleet {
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
    let mut fleet =
        Fleet::new(ClusterId([0; 16]), Code::red_stuff(SHARDS as usize, 1).unwrap(), settings);
    for name in (0..NODES).map(|it| it.to_string()) {
        fleet.join(Profile { address: name.clone(), domain: name.clone(), name, capacity: 1 });
    }
    switch(&mut fleet, FIRST);
    fleet
}

/// The old holders that are `informed` have stored the switch's commit number.
fn switched(informed: Nodes) -> Fleet {
    let mut fleet = founded();
    fleet.retain_mark_replicas(SWITCHED, NOW);
    switch(&mut fleet, SECOND);
    let informed = (0..NODES).map(NodeId).filter(|&it| has(informed, it));
    fleet.note_marks(&informed.map(|node| (node, SWITCHED)).collect());
    fleet.dismiss_mark_replicas(NOW);
    fleet
}

/// By set of nodes.
fn table(is_enough: impl Fn(Nodes) -> bool) -> Vec<bool> {
    (0..1 << NODES).map(is_enough).collect()
}

fn stores(fleet: &Fleet) -> Vec<bool> {
    let sets = fleet.mark_replicas();
    table(|nodes| {
        sets.iter()
            .all(|set| set.keys().filter(|&&it| has(nodes, it)).count() >= fleet.mark_quorum())
    })
}

fn with_dead(mut fleet: Fleet, dead: Nodes) -> Fleet {
    for node in (0..NODES).filter(|&it| has(dead, NodeId(it))) {
        fleet.members[node as usize].diagnosis =
            Some(Diagnosis { fault: Fault::Silent, since: NOW });
    }
    fleet
}

fn ignores(fleet: Fleet, lapse: Option<Lapse>) -> Vec<bool> {
    table(|nodes| match lapse {
        Some(Lapse::IgnoresSwitchOfAFew) => (nodes & 0b111111).count_ones() >= SHARDS - 2,
        _ => {
            fleet.may_ignore_switch(fleet.epoch.next(), |it| has(nodes, it).then_some(fleet.epoch))
        }
    })
}

fn fences(fleet: Fleet, dead: Nodes, lapse: Option<Lapse>) -> Vec<bool> {
    let mut fleet = with_dead(fleet, dead);
    if lapse == Some(Lapse::SkipsOldCommittee) {
        fleet.witnesses.clear();
    }
    match lapse {
        Some(Lapse::FencesAQuorum) => stores(&fleet),
        _ => table(|nodes| fleet.is_fenced_by(|node| has(nodes, node))),
    }
}

fn discoveries<M: Model<Action = Step> + Send + Sync + 'static>(
    model: M,
) -> BTreeMap<&'static str, Vec<Step>>
where
    M::State: std::hash::Hash + Clone + PartialEq + Send + Sync,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.discoveries().into_iter().map(|(it, path)| (it, path.into_actions())).collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The copy that is ahead has a node store its edit, and the node shows no fence.
    Store(u32),
    /// The other fences a node, and fetches its rows.
    Fence(u32),
    FetchEarly,
    Restart(u32),
    Wipe(u32),
    /// A copy asks all but this node for their terms.
    Survey {
        copy: usize,
        without: u32,
    },
    FenceBy {
        copy: usize,
        node: u32,
    },
}

/// Who has made the switch.
#[derive(Clone, Copy, Debug)]
enum Switch {
    Neither,
    /// These old holders know of it, so the copy that is ahead may write only to the new ones.
    Ahead {
        informed: Nodes,
    },
    /// The same, but they have no row of it unless they store the edit.
    Unrecorded {
        informed: Nodes,
    },
    Behind,
}

struct Race {
    stores: Vec<bool>,
    /// By whether a node has told the copy that is behind of a switch. It then has that row, or stops.
    fences: [Vec<bool>; 2],
    /// By the fenced nodes whose marks show no switch: whether it goes on without that row.
    ignores: Vec<bool>,
    /// Those that would tell it, if they have stored the edit or in any case.
    tells: Option<Nodes>,
    /// Those that have the switch in their marks, and not its row.
    marked: Nodes,
    may_wipe: bool,
    lapse: Option<Lapse>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct RaceState {
    /// Those that have answered each copy.
    stored: Nodes,
    fenced: Nodes,
    /// Those that have forgotten both since.
    forgotten: Nodes,
    has_wiped: bool,
    has_fetched: bool,
    has_the_edit: bool,
    knows_of_switch: bool,
    /// The fenced nodes whose marks have shown a switch.
    shown: Nodes,
}

impl Race {
    fn new(switch: Switch, dead: Nodes, may_wipe: bool, lapse: Option<Lapse>) -> Race {
        let (ahead, behind, tells) = match switch {
            Switch::Neither => (founded(), founded(), None),
            Switch::Ahead { informed } => (switched(informed), founded(), Some(informed)),
            Switch::Unrecorded { informed } => (switched(informed), founded(), Some(0)),
            Switch::Behind => (founded(), switched(0), None),
        };
        let marked = if let Switch::Unrecorded { informed } = switch { informed } else { 0 };
        let tells = tells.filter(|_| lapse != Some(Lapse::IgnoresSwitch));
        let ignores = ignores(with_dead(behind.clone(), dead), lapse);
        let fences = [behind, switched(0)].map(|it| fences(it, dead, lapse));
        Race { stores: stores(&ahead), fences, ignores, tells, marked, may_wipe, lapse }
    }

    fn has_caught_up(&self, state: &RaceState) -> bool {
        self.fences[usize::from(state.knows_of_switch)][usize::from(state.fenced)]
            && (state.knows_of_switch
                || state.shown == 0
                || self.ignores[usize::from(state.fenced & !state.shown)])
    }
}

impl Model for Race {
    type State = RaceState;
    type Action = Step;

    fn init_states(&self) -> Vec<RaceState> {
        vec![RaceState::default()]
    }

    fn actions(&self, state: &RaceState, steps: &mut Vec<Step>) {
        if self.lapse == Some(Lapse::FetchesFirst) && !state.has_fetched {
            return steps.push(Step::FetchEarly);
        }
        for node in 0..NODES {
            let [stored, fenced, forgotten] =
                [state.stored, state.fenced, state.forgotten].map(|it| has(it, NodeId(node)));
            steps.extend((!stored && (!fenced || forgotten)).then_some(Step::Store(node)));
            steps.extend((!fenced).then_some(Step::Fence(node)));
            let has_news = stored || !fenced && has(self.marked, NodeId(node));
            steps.extend(
                (self.may_wipe && !state.has_wiped && has_news != fenced)
                    .then_some(Step::Wipe(node)),
            );
            let forgets = self.lapse == Some(Lapse::DoesNotSync) && fenced && !stored && !forgotten;
            steps.extend(forgets.then_some(Step::Restart(node)));
        }
    }

    fn next_state(&self, state: &RaceState, step: Step) -> Option<RaceState> {
        let mut state = *state;
        match step {
            Step::Store(node) => state.stored |= 1 << node,
            Step::Fence(node) => {
                let remembers = |nodes: Nodes| has(nodes & !state.forgotten, NodeId(node));
                state.has_the_edit |= remembers(state.stored) && !state.has_fetched;
                state.knows_of_switch |= self.tells.is_some_and(|it| remembers(it | state.stored));
                state.shown |= Nodes::from(remembers(self.marked)) << node;
                state.fenced |= 1 << node;
            }
            Step::FetchEarly => state.has_fetched = true,
            Step::Restart(node) => state.forgotten |= 1 << node,
            Step::Wipe(node) => {
                (state.forgotten, state.has_wiped) = (state.forgotten | 1 << node, true)
            }
            Step::Survey { .. } | Step::FenceBy { .. } => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Race>> {
        vec![
            Property::always(NONE_IS_LOST, |race: &Race, state| {
                !race.has_caught_up(state)
                    || !race.stores[usize::from(state.stored)]
                    || state.has_the_edit
            }),
            Property::sometimes(CATCHES_UP, |race: &Race, state| {
                race.has_caught_up(state) && state.has_the_edit
            }),
        ]
    }
}

/// Two copies of one term, each of which has just been promoted, and tries twice.
struct Turns {
    fences: Vec<bool>,
    lapse: Option<Lapse>,
}

type Terms = [u8; SHARDS as usize];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Try {
    tried: Vec<CommitNumber>,
    /// What each node showed, if it has answered.
    shown: [Option<u8>; SHARDS as usize],
    fenced: Nodes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct TurnsState {
    terms: Terms,
    copies: [Try; 2],
}

impl Turns {
    fn has_caught_up(&self, copy: &Try) -> bool {
        self.fences[usize::from(copy.fenced)]
    }

    fn is_superseded(&self, tried: &[CommitNumber], seen: CommitNumber) -> bool {
        match self.lapse {
            Some(Lapse::IgnoresTerm) => false,
            Some(Lapse::TrustsItsTry) => {
                is_superseded(tried.last().copied().unwrap_or_default(), &[], seen)
            }
            _ => is_superseded(CommitNumber(0), tried, seen),
        }
    }
}

impl Model for Turns {
    type State = TurnsState;
    type Action = Step;

    fn init_states(&self) -> Vec<TurnsState> {
        vec![TurnsState::default()]
    }

    fn actions(&self, state: &TurnsState, steps: &mut Vec<Step>) {
        for (copy, it) in state.copies.iter().enumerate().filter(|(_, it)| !self.has_caught_up(it))
        {
            // The nodes are alike, so two will do for those that may be left out.
            steps.extend(
                [0, 1]
                    .map(|without| Step::Survey { copy, without })
                    .into_iter()
                    .filter(|_| it.tried.len() < 2),
            );
            let due = (0..SHARDS)
                .filter(|&node| it.shown[node as usize].is_some() && !has(it.fenced, NodeId(node)));
            steps.extend(due.map(|node| Step::FenceBy { copy, node }));
        }
    }

    fn next_state(&self, state: &TurnsState, step: Step) -> Option<TurnsState> {
        let (mut state, number) = (state.clone(), |term: u8| CommitNumber(term.into()));
        match step {
            Step::Survey { copy, without } => {
                let mut shown = state.terms.map(Some);
                shown[without as usize] = None;
                let it = &mut state.copies[copy];
                let newest = shown.iter().flatten().map(|&it| number(it));
                if newest.clone().any(|seen| self.is_superseded(&it.tried, seen)) {
                    return None;
                }
                // Above all that it has seen, and unlike any of the other's.
                let newest = newest.chain(it.tried.clone()).max().unwrap_or_default();
                it.tried.push(CommitNumber((newest.0 / 2 + 1) * 2 + copy as u64));
                (it.shown, it.fenced) = (shown, 0);
            }
            Step::FenceBy { copy, node } => {
                let (it, theirs) = (&mut state.copies[copy], &mut state.terms[node as usize]);
                let over = if self.lapse == Some(Lapse::DoesNotCompare) {
                    *theirs
                } else {
                    it.shown[node as usize]?
                };
                let (cluster, term, over) = (ClusterId([0; 16]), *it.tried.last()?, number(over));
                Fence { cluster, node: String::new(), term, seal: Default::default(), over }
                    .check(number(*theirs))
                    .ok()?;
                (*theirs, it.fenced) = (term.0 as u8, it.fenced | 1 << node);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Turns>> {
        vec![
            Property::always(NO_TURNS, |turns: &Turns, state: &TurnsState| {
                !state.copies.iter().all(|it| turns.has_caught_up(it))
            }),
            Property::sometimes(CATCHES_UP, |turns: &Turns, state: &TurnsState| {
                state.copies.iter().any(|it| turns.has_caught_up(it) && it.tried.len() == 2)
            }),
        ]
    }
}

const ALL_INFORMED: Switch = Switch::Ahead { informed: 0b111111 };

#[test]
fn a_copy_that_catches_up_has_every_edit_that_the_other_confirms() {
    let ahead = [0, 0b000111, 0b111000, 0b101001].map(|informed| Switch::Ahead { informed });
    for switch in [Switch::Neither, Switch::Behind, ALL_INFORMED].into_iter().chain(ahead) {
        // It may take a node for dead that answers the other copy. Or a node may lose its disk.
        for (dead, may_wipe) in
            [(0, true), (0b000001, false), (0b100000, false), (0b1000000, false)]
        {
            let found = discoveries(Race::new(switch, dead, may_wipe, None));
            assert!(found.keys().eq([&CATCHES_UP]), "{switch:?}, {dead:b}: {found:?}");
        }
    }
}

#[test]
fn each_lapse_in_the_fence_loses_a_confirmed_edit() {
    for (lapse, switch) in [
        (Lapse::FencesAQuorum, Switch::Neither),
        (Lapse::SkipsOldCommittee, Switch::Behind),
        (Lapse::IgnoresSwitch, ALL_INFORMED),
        (Lapse::FetchesFirst, Switch::Neither),
        (Lapse::DoesNotSync, Switch::Neither),
    ] {
        let found = discoveries(Race::new(switch, 0, false, Some(lapse)));
        println!("{lapse:?}: {:?}", found.get(NONE_IS_LOST).expect("a counterexample"));
    }
}

/// With three old holders informed, the edit may be on the newcomers alone.
#[test]
fn a_copy_ignores_a_switch_only_if_nothing_can_have_been_confirmed_after_it() {
    for informed in [0b000001, 0b100000, 0b000011, 0b000111, 0b111000] {
        for (dead, may_wipe) in [(0, true), (0b000001, false), (0b100000, false)] {
            let race = Race::new(Switch::Unrecorded { informed }, dead, may_wipe, None);
            let one_has_heard = RaceState { fenced: 0b111111, shown: 1, ..RaceState::default() };
            assert!(race.has_caught_up(&one_has_heard));
            let found = discoveries(race);
            assert!(!found.contains_key(NONE_IS_LOST), "{informed:b}, {dead:b}: {found:?}");
        }
    }
    let (switch, lapse) = (Switch::Unrecorded { informed: 0b000111 }, Lapse::IgnoresSwitchOfAFew);
    assert!(discoveries(Race::new(switch, 0, true, Some(lapse))).contains_key(NONE_IS_LOST));
}

#[test]
fn two_copies_never_take_turns() {
    let found = discoveries(Turns { fences: fences(founded(), 0, None), lapse: None });
    assert!(found.keys().eq([&CATCHES_UP]), "{found:?}");
}

#[test]
fn each_lapse_in_the_terms_lets_them() {
    for lapse in [Lapse::IgnoresTerm, Lapse::DoesNotCompare, Lapse::TrustsItsTry] {
        let found = discoveries(Turns { fences: fences(founded(), 0, None), lapse: Some(lapse) });
        println!("{lapse:?}: {:?}", found.get(NO_TURNS).expect("a counterexample"));
    }
}
