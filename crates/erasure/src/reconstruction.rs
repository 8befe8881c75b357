//! Carrying out a [`Plan`] for a reader, who wants a few primaries and checks them against the root.

use std::collections::BTreeMap;

use crate::{
    Axis, Error, Layout, Plan, SliverIndex,
    redstuff::{self, Rebuild, Source},
    rs,
};

impl Layout {
    /// What each of these helping slivers gives towards the primaries of `rows`, end to end.
    ///
    /// # Panics
    /// If a row is not below n.
    pub fn contributions<'a>(
        self,
        slivers: impl Iterator<Item = &'a [u8]>,
        rows: &[SliverIndex],
    ) -> Vec<u8> {
        let bodies = slivers.map(|sliver| self.split(sliver).0);
        if self.code.grid.is_some() {
            return Vec::from_iter(bodies).concat();
        }
        let sources = bodies.map(|body| Source { layout: self, body, wanted: rows });
        redstuff::symbols(Axis::Secondary, &Vec::from_iter(sources)).concat()
    }
}

/// Some primaries of one stripe, on their way back from what helpers [give](Layout::contributions).
pub struct Reconstruction {
    layout: Layout,
    rows: Vec<SliverIndex>,
    progress: Progress,
}

enum Progress {
    Symbols(Rebuild),
    Sums {
        bodies: Vec<Vec<u8>>,
        /// The terms that have yet to come, each with the bodies that it goes into.
        awaited: BTreeMap<SliverIndex, Vec<usize>>,
    },
}

impl Reconstruction {
    /// `plan` is the one for these rows. `None` if it takes no helpers.
    pub fn new(layout: Layout, rows: &[SliverIndex], plan: &Plan) -> Option<Reconstruction> {
        let progress = match plan {
            Plan::Symbols(_) => Progress::Symbols(Rebuild::new(layout, Axis::Primary, rows.len())),
            Plan::Sums(sums) => {
                let mut awaited = BTreeMap::<_, Vec<_>>::new();
                for (place, sum) in sums.iter().enumerate() {
                    sum.terms.iter().for_each(|&term| awaited.entry(term).or_default().push(place));
                }
                let zeros = |&row: &SliverIndex| vec![0; layout.body_len(Axis::Primary, row)];
                Progress::Sums { bodies: rows.iter().map(zeros).collect(), awaited }
            }
            Plan::Decode | Plan::TooFew => return None,
        };
        Some(Reconstruction { layout, rows: rows.into(), progress })
    }

    /// The length of one helping sliver's contribution.
    pub fn contribution_len(&self) -> usize {
        match self.progress {
            Progress::Symbols(_) => self.rows.len() * self.layout.symbol_len(),
            Progress::Sums { .. } => self.layout.body_len(Axis::Primary, SliverIndex(0)),
        }
    }

    /// How many more helpers are needed.
    pub fn missing(&self) -> usize {
        match &self.progress {
            Progress::Symbols(rebuild) => rebuild.missing(),
            Progress::Sums { awaited, .. } => awaited.len(),
        }
    }

    /// One that isn't needed, or has been added already, is ignored.
    pub fn add(&mut self, helper: SliverIndex, contribution: &[u8]) -> Result<(), Error> {
        let (expected, got) = (self.contribution_len(), contribution.len());
        match &mut self.progress {
            _ if got != expected => Err(Error::WrongLength { index: helper, expected, got }),
            Progress::Symbols(rebuild) => rebuild.add(helper, contribution),
            Progress::Sums { bodies, awaited } => {
                for place in awaited.remove(&helper).unwrap_or_default() {
                    rs::add(&mut bodies[place], contribution);
                }
                Ok(())
            }
        }
    }

    /// The primaries, in order.
    pub fn finish(self) -> Result<Vec<Vec<u8>>, Error> {
        let bodies = match self.progress {
            Progress::Symbols(rebuild) => redstuff::rebuild(&[rebuild])?.remove(0),
            Progress::Sums { bodies, awaited } if awaited.is_empty() => bodies,
            Progress::Sums { awaited, .. } => return Err(Error::TooFew { missing: awaited.len() }),
        };
        Ok(self
            .rows
            .iter()
            .zip(bodies)
            .map(|(&row, body)| self.layout.primary(row, &body))
            .collect())
    }
}
