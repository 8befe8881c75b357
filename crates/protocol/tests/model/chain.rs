//! Two copies of the ledger commit, confirm and are rebuilt, and each rebuild drops what the real
//! [`Chain`] calls dead (rule 8).
//!
//! The second copy is a standby that lacks the last row, or a machine that is cloned with its memory.
//! Either copy may wake at any time. That two copies never both pass the check of the nodes' marks is
//! taken from [`crate::marks`], and that a fence ends both from [`crate::fence`].

use std::collections::{BTreeMap, BTreeSet};

use protocol::{
    CommitNumber,
    chain::{Chain, Link},
    edits::RowId,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

/// A bit for each row, in the order in which they were made.
type Rows = u16;

/// Beside the first, and those of rebuilds.
const ROWS: usize = 5;
const REBUILDS: u8 = 2;

const NONE_IS_LOST: &str = "a rebuild has every row that anybody was told of";
const NONE_IS_MERGED: &str = "a rebuild has no row that the attested ledger lacked";
const DROPS: &str = "a rebuild drops a row";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    /// It replays every row, as release 0.3.0 does.
    Merges,
    /// It keeps only what is attested.
    DropsTheTail,
    /// The chain leads to the attestation, and not to the row that it covers.
    EndsAtTheAttestation,
    /// A rebuild doesn't say what it has kept.
    NamesNoTips,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Ledger {
    rows: Rows,
    /// The last that has passed the check of the marks, and is yet to be attested.
    checked: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    links: Vec<Link>,
    copies: [Option<Ledger>; 2],
    term: u64,
    /// Any other row may be on no node, on one that is away, or on one that answers.
    on_a_quorum: Rows,
    /// Those that a client has been told of, or that were served when one was.
    told: Rows,
    /// Those that were apart from a row when its attestation was stored.
    ended: Rows,
    is_lost: bool,
    is_merged: bool,
    has_dropped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// With whether the new copy lacks the last row.
    Fork(bool),
    Commit(usize),
    /// A hold is answered after this. On full disks nothing more may follow.
    Check(usize),
    Attest(usize),
    StoreAttestation(usize),
    /// From the first backup, with the rows that the nodes which answer have.
    Rebuild(Rows),
}

fn id(row: usize) -> RowId {
    RowId([row as u8 + 1; 16])
}

fn each(rows: Rows) -> impl DoubleEndedIterator<Item = usize> {
    (0..Rows::BITS as usize).filter(move |row| rows & 1 << row != 0)
}

fn last(rows: Rows) -> usize {
    each(rows).next_back().expect("every ledger has the first row")
}

impl State {
    fn all(&self) -> Rows {
        (1 << self.links.len()) - 1
    }

    fn add(&mut self, to: Rows, link: Link) -> Rows {
        let (term, commit) = (CommitNumber(self.term), CommitNumber(self.links.len() as u64));
        let (previous, row) = (id(last(to)), self.links.len());
        self.links.push(Link { previous, term: Some(term), commit: Some(commit), ..link });
        to | 1 << row
    }

    /// The row, and those that it follows.
    fn path(&self, row: usize) -> Rows {
        let previous = (0..row).find(|&it| id(it) == self.links[row].previous);
        1 << row | previous.map_or(0, |it| self.path(it))
    }

    fn rebuild(&mut self, found: Rows, lapse: Option<Lapse>) {
        let mut chain = Chain::default();
        for row in each(found) {
            let mut link = self.links[row].clone();
            if lapse == Some(Lapse::EndsAtTheAttestation) {
                link.attests = link.attests.and(link.commit);
            }
            chain.add(id(row), link);
        }
        let dead = match lapse {
            Some(Lapse::Merges) => BTreeSet::new(),
            Some(Lapse::DropsTheTail) => {
                let end = chain.attested().max().unwrap_or(id(0));
                each(found).map(id).filter(|&it| it > end).chain(chain.dead()).collect()
            }
            _ => chain.dead(),
        };
        let kept: Rows = each(found).filter(|&it| !dead.contains(&id(it))).map(|it| 1 << it).sum();
        self.is_lost |= self.told & !kept != 0;
        self.is_merged |= self.ended & kept != 0;
        self.has_dropped |= kept != found;
        let tips = chain.tips_without(&dead).into_iter();
        let tips = tips.filter(|_| lapse != Some(Lapse::NamesNoTips)).collect();
        self.term += 1;
        let rows = self.add(kept, Link { tips, ..Link::default() });
        self.copies = [Some(Ledger { rows, checked: None }), None];
    }
}

struct Forks(Option<Lapse>);

impl Model for Forks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let zero = Some(CommitNumber(0));
        vec![State {
            links: vec![Link { term: zero, commit: zero, ..Link::default() }],
            copies: [Some(Ledger { rows: 1, checked: None }), None],
            term: 0,
            on_a_quorum: 1,
            told: 1,
            ended: 0,
            is_lost: false,
            is_merged: false,
            has_dropped: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.term == u64::from(REBUILDS) {
            return;
        }
        if state.copies[1].is_none() {
            steps.extend([Step::Fork(false), Step::Fork(true)]);
        }
        for copy in (0..2).filter(|&it| state.copies[it].is_some()) {
            steps.extend([Step::Check(copy), Step::StoreAttestation(copy)]);
            if state.links.len() <= ROWS + state.term as usize {
                steps.extend([Step::Commit(copy), Step::Attest(copy)]);
            }
        }
        // A page has all the rows since the last that a quorum has.
        let is_whole = |found: Rows| each(found).all(|row| state.path(row) & !found == 0);
        let found = BTreeSet::from_iter((0..=state.all()).map(|it| it | state.on_a_quorum));
        steps.extend(found.into_iter().filter(|&it| is_whole(it)).map(Step::Rebuild));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Fork(is_lossy) => {
                let original = state.copies[0]?;
                let newest = last(original.rows);
                let is_first_of_term = newest == 0
                    || state.links[last(original.rows & !(1 << newest))].term
                        != state.links[newest].term;
                state.copies[1] = Some(match is_lossy {
                    true if is_first_of_term => return None,
                    true => Ledger { rows: original.rows & !(1 << newest), checked: None },
                    false => original,
                });
            }
            Step::Commit(copy) => {
                let ledger = state.copies[copy]?;
                let rows = state.add(ledger.rows, Link::default());
                state.copies[copy] = Some(Ledger { rows, ..ledger });
            }
            Step::Check(copy) => {
                let rows = state.copies[copy]?.rows;
                if state.told & !rows != 0 {
                    return None;
                }
                (state.on_a_quorum, state.told) = (state.on_a_quorum | rows, rows);
                state.copies[copy] = Some(Ledger { rows, checked: Some(last(rows)) });
            }
            Step::Attest(copy) => {
                let Ledger { rows, checked } = state.copies[copy]?;
                let attests = Some(CommitNumber(checked? as u64));
                let rows = state.add(rows, Link { attests, ..Link::default() });
                state.copies[copy] = Some(Ledger { rows, checked: None });
            }
            Step::StoreAttestation(copy) => {
                let rows = state.copies[copy]?.rows;
                let end = state.links[last(rows)].attests?.0 as usize;
                state.on_a_quorum |= rows;
                let paths = BTreeMap::from_iter(each(state.all()).map(|it| (it, state.path(it))));
                let is_apart = |(row, path): &(&usize, &Rows)| match state.links[**row].term
                    == state.links[end].term
                {
                    true => *path & 1 << end == 0 && paths[&end] & 1 << **row == 0,
                    false => rows & 1 << **row == 0,
                };
                state.ended |= paths.iter().filter(is_apart).map(|it| 1 << it.0).sum::<Rows>();
            }
            Step::Rebuild(found) => state.rebuild(found, self.0),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Forks>> {
        vec![
            Property::always(NONE_IS_LOST, |_, state: &State| !state.is_lost),
            Property::always(NONE_IS_MERGED, |_, state: &State| !state.is_merged),
            Property::sometimes(DROPS, |_, state: &State| state.has_dropped),
        ]
    }
}

#[test]
fn a_rebuild_keeps_all_that_was_confirmed_and_nothing_of_a_dead_history() {
    let checker = Forks(None).checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_part_of_the_rule_can_be_left_out() {
    for (lapse, property) in [
        (Lapse::Merges, NONE_IS_MERGED),
        (Lapse::DropsTheTail, NONE_IS_LOST),
        (Lapse::EndsAtTheAttestation, NONE_IS_LOST),
        (Lapse::NamesNoTips, NONE_IS_MERGED),
    ] {
        let until = HasDiscoveries::AnyOf([property].into());
        let checker = Forks(Some(lapse)).checker().finish_when(until).spawn_bfs().join();
        let steps = checker.discovery(property).expect("a counterexample").into_actions();
        println!("{lapse:?}, after {} states: {steps:?}", checker.unique_state_count());
    }
}
