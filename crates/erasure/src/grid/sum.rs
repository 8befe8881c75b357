//! A lost sliver as the XOR of others.

use std::collections::BTreeSet;

use super::Grid;
use crate::{Axis, Code, Error, Key, Layout, SliverIndex, rs};

/// The body of `target` is the XOR of the bodies of `terms`, and so is any range of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sum {
    pub target: SliverIndex,
    /// In order.
    pub terms: Vec<SliverIndex>,
    /// Another sliver of the target's column. It is one of the terms if any of those is.
    pub checksums_from: SliverIndex,
}

impl Sum {
    /// The whole target, verified, from the whole slivers that the sum names.
    pub fn add_up<'a>(
        &self,
        layout: Layout,
        key: &Key,
        sliver: impl Fn(SliverIndex) -> Option<&'a [u8]>,
    ) -> Result<Vec<u8>, Error> {
        let expected = layout.sliver_len(Axis::Primary, self.target);
        let parts = |index| match sliver(index) {
            Some(bytes) if bytes.len() == expected => Ok(layout.split(bytes)),
            Some(bytes) => Err(Error::WrongLength { index, expected, got: bytes.len() }),
            None => Err(Error::TooFew { missing: 1 }),
        };
        let mut target = Vec::with_capacity(expected);
        target.resize(layout.body_len(Axis::Primary, self.target), 0);
        for &term in &self.terms {
            rs::add(&mut target, parts(term)?.0);
        }
        target.extend_from_slice(parts(self.checksums_from)?.1);
        layout.verify(key, Axis::Primary, self.target, &target)?;
        Ok(target)
    }
}

impl Code {
    /// The shortest sum for each wanted sliver, of those that somebody `has`. `None` if one of them
    /// has no sum, or the code has none at all.
    pub fn sums(
        self,
        wanted: &[SliverIndex],
        has: impl Fn(SliverIndex) -> bool,
    ) -> Option<Vec<Sum>> {
        let grid = self.grid?;
        let sum = |&target: &SliverIndex| {
            let terms = grid.terms(target, &has)?;
            let carriers = self.column_of(target).filter(|&other| other != target && has(other));
            let checksums_from = carriers.min_by_key(|other| !terms.contains(other))?;
            Some(Sum { target, terms: terms.into_iter().collect(), checksums_from })
        };
        wanted.iter().map(sum).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Along {
    Column,
    Row,
}

impl Grid {
    fn terms(
        self,
        target: SliverIndex,
        has: &impl Fn(SliverIndex) -> bool,
    ) -> Option<BTreeSet<SliverIndex>> {
        let by_column = self.terms_from(Along::Column, target, has);
        if by_column.as_ref().is_some_and(|terms| terms.len() < self.row()) {
            return by_column;
        }
        let by_row = self.terms_from(Along::Row, target, has);
        by_column.into_iter().chain(by_row).min_by_key(BTreeSet::len)
    }

    /// Starts from one of the target's two groups, and cancels each other loss in it by adding that
    /// loss's other group. This fails if it leads back to the target, as it does round a rectangle.
    fn terms_from(
        self,
        along: Along,
        target: SliverIndex,
        has: &impl Fn(SliverIndex) -> bool,
    ) -> Option<BTreeSet<SliverIndex>> {
        let (mut terms, mut added) = (BTreeSet::new(), BTreeSet::new());
        let mut losses = vec![(target, along)];
        while let Some((loss, along)) = losses.pop() {
            let at = loss.position();
            let (first, step, len, across) = match along {
                Along::Column => (at % self.width(), self.width(), self.column(), Along::Row),
                Along::Row if self.row() == 1 => return None,
                Along::Row => (at - at % self.row(), 1, self.row(), Along::Column),
            };
            if !added.insert((first, along)) {
                continue;
            }
            let group = (first..).step_by(step).take(len).map(SliverIndex::at);
            for member in group.filter(|&member| member != loss) {
                if member == target {
                    return None;
                } else if !has(member) {
                    losses.push((member, across));
                } else if !terms.insert(member) {
                    terms.remove(&member);
                }
            }
        }
        Some(terms)
    }
}
