//! Whether a stripe's slivers agree with each other, judged by a few bytes of each.
//!
//! A sliver's checksum shows only that it hasn't changed since it was made. This shows that it was
//! made right, at the cost of one XOR of its bytes (`journal/bugs/late-flip.md`).

use std::{
    collections::BTreeSet,
    ops::{BitXorAssign, Range},
};

use serde::{Deserialize, Serialize};

use crate::{
    Axis, Code, Fold, Layout, SliverIndex, fold,
    grid::Grid,
    redstuff::line_along,
    rs::{self, ELEMENT, Erasures, Line, Tile},
};

/// Of one sliver. Those of several stripes' slivers at one index can be added up, and checked as one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Of the bytes that Reed-Solomon covers, with their padding.
    coded: Fold,
    /// On the grid, of the whole body.
    body: Fold,
}

impl BitXorAssign for Summary {
    fn bitxor_assign(&mut self, other: Summary) {
        self.coded ^= other.coded;
        self.body ^= other.body;
    }
}

impl Layout {
    /// # Panics
    /// If the sliver is shorter than its body should be.
    pub fn summarize(self, axis: Axis, index: SliverIndex, sliver: &[u8]) -> Summary {
        let body = &sliver[..self.body_len(axis, index)];
        let Some(grid) = self.code.grid else {
            return Summary { coded: Fold::of(body), body: Fold::default() };
        };
        let (mut summary, mut coded, mut end) = (Summary::default(), 0, 0);
        for span in grid.spans(index, self.row_len()) {
            let fold = Fold::of(&body[span.clone()]);
            summary.coded ^= fold.at(coded);
            summary.body ^= fold.at(span.start) ^ Fold::of(&body[end..span.start]).at(end);
            (coded, end) = (coded + span.len(), span.end);
        }
        summary
    }
}

/// Those of a stripe's slivers, by axis and index. Some may be unknown.
pub struct Summaries {
    code: Code,
    known: [Vec<Option<Summary>>; 2],
    /// How many data slivers of each axis are more than zeros.
    used: [usize; 2],
}

impl Summaries {
    pub fn new(code: Code) -> Summaries {
        let known = Axis::BOTH.map(|_| vec![None; code.shards()]);
        Summaries { code, known, used: Axis::BOTH.map(|axis| line_across(code, axis).data) }
    }

    /// Those of one short stripe are checked sooner.
    pub(crate) fn of(layout: Layout) -> Summaries {
        let mut summaries = Summaries::new(layout.code);
        summaries.used[Axis::Primary as usize] = layout.primaries_needed().max(1);
        summaries
    }

    pub fn insert(&mut self, axis: Axis, index: SliverIndex, summary: Summary) {
        self.known[axis as usize][index.position()] = Some(summary);
    }

    /// The slivers that may be wrong, which is none if all that are known agree. A few wrong ones
    /// are told apart from the rest, or from all but their columns.
    pub fn suspects(&self) -> BTreeSet<(Axis, SliverIndex)> {
        let (mut suspects, mut totals) = (vec![], vec![]);
        for &axis in self.code.axes() {
            let folds = self.known[axis as usize].iter().map(|it| Some((*it)?.coded));
            let (line, used) = (line_across(self.code, axis), self.used[axis as usize]);
            match nearest_codeword(line, used, &Vec::from_iter(folds)) {
                Nearest::Found { word, misfits } => {
                    suspects.extend(misfits.into_iter().map(|at| (axis, at)));
                    totals.push(total(&word[..used]));
                }
                Nearest::TooFewKnown => {}
                Nearest::None => suspects.extend((0..self.code.shards()).map(|at| (axis, at))),
            }
        }
        // Each axis may be a sound codeword of other data. Both have every element of the payload once.
        if matches!(totals[..], [primaries, secondaries] if primaries != secondaries) {
            suspects.extend((0..self.code.shards()).map(|at| (Axis::Secondary, at)));
        }
        if let Some(grid) = self.code.grid.filter(|_| suspects.is_empty()) {
            suspects.extend(self.in_unbalanced_lines(grid).map(|at| (Axis::Primary, at)));
        }
        let known =
            suspects.into_iter().filter(|&(axis, at)| self.known[axis as usize][at].is_some());
        known.map(|(axis, at)| (axis, SliverIndex::at(at))).collect()
    }

    /// The fold of the payload that the data primaries hold.
    pub(crate) fn payload(&self, layout: Layout) -> Fold {
        let rows = self.known[Axis::Primary as usize][..layout.primaries_needed()].iter();
        let placed =
            rows.flatten().enumerate().map(|(row, it)| it.coded.at(row * layout.row_len()));
        placed.fold(Fold::default(), |sum, row| sum ^ row)
    }

    /// The members of the columns that don't XOR to zero, or if there are none, of such rows.
    fn in_unbalanced_lines(&self, grid: Grid) -> impl Iterator<Item = usize> {
        let (known, shards) = (&self.known[Axis::Primary as usize], self.code.shards());
        let is_unbalanced = |(line, step): &(Range<usize>, usize)| {
            let mut members = line.clone().step_by(*step);
            let sum = members.try_fold(Fold::default(), |sum, at| Some(sum ^ known[at]?.body));
            sum.is_some_and(|sum| sum != Fold::default())
        };
        let columns = (0..grid.width()).map(|first| (first..shards, grid.width()));
        let mut lines = Vec::from_iter(columns.filter(is_unbalanced));
        if lines.is_empty() && grid.row() > 1 {
            let rows = (0..shards).step_by(grid.row()).map(|it| (it..it + grid.row(), 1));
            lines.extend(rows.filter(is_unbalanced));
        }
        lines.into_iter().flat_map(|(line, step)| line.step_by(step))
    }
}

/// The code whose positions are the slivers of one axis.
fn line_across(code: Code, axis: Axis) -> Line {
    line_along(code, axis.other())
}

/// The XOR of all their elements.
fn total(folds: &[Fold]) -> [u8; ELEMENT] {
    let (all, mut total) = (folds.iter().fold(Fold::default(), |a, &b| a ^ b), [0; ELEMENT]);
    all.0.chunks(ELEMENT).for_each(|element| rs::add(&mut total, element));
    total
}

enum Nearest {
    /// No other codeword differs from the known positions in as few.
    Found {
        word: Vec<Fold>,
        misfits: Vec<usize>,
    },
    TooFewKnown,
    None,
}

/// Wrong data spoils all that is computed from it, so this does without the data a group at a time.
fn nearest_codeword(line: Line, used: usize, known: &[Option<Fold>]) -> Nearest {
    let informative = known[..used].iter().chain(&known[line.data..]).flatten().count();
    let Some(spare) = informative.checked_sub(used) else { return Nearest::TooFewKnown };
    let group = spare.div_ceil(2).max(1);
    let groups = (0..used).step_by(group).map(|first| first..used.min(first + group));
    let found = std::iter::once(0..0).chain(groups).find_map(|left_out| {
        let mut given = known.to_vec();
        given[left_out].fill(None);
        let word = codeword(line, used, &given)?;
        let misfits = (0..known.len()).filter(|&at| known[at].is_some_and(|it| it != word[at]));
        let misfits = Vec::from_iter(misfits);
        (2 * misfits.len() <= spare).then_some(Nearest::Found { word, misfits })
    });
    found.unwrap_or(Nearest::None)
}

/// The one that has the given data, and as much of the given parity as makes up for the rest.
fn codeword(line: Line, used: usize, given: &[Option<Fold>]) -> Option<Vec<Fold>> {
    let erasures = Erasures::new(line, used, |at| given[at].is_some()).ok()?;
    let given = Vec::from_iter(given.iter().map(|it| it.unwrap_or_default()));
    let load = |tile: &mut Tile, folds: &[Fold]| {
        tile.positions.clone().for_each(|at| tile.load(at, &folds[at].0))
    };
    let mut word = given[..used].to_vec();
    word.resize(given.len(), Fold::default());
    let (data, parity) = word.split_at_mut(line.data);
    line.recover(
        &erasures,
        used,
        fold::LEN,
        |tile| load(tile, &given[..line.data]),
        |tile| load(tile, &given[line.data..]),
        |at, tile| tile.store(at, &mut data[at].0),
    );
    let store =
        |tile: &Tile| tile.positions.clone().for_each(|at| tile.store(at, &mut parity[at].0));
    line.extend(used, fold::LEN, |tile| load(tile, data), store);
    Some(word)
}
