//! A cluster's code: its quorum, the scheme by which it repairs, and the size of its stripes.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{
    Axis, Quorum, SliverIndex,
    grid::{self, Grid},
    quorum::MOST_SHARDS,
    redstuff,
};

/// What an operator chooses, besides n and f, when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scheme {
    RedStuff,
    /// With this many shards in a column.
    Grid {
        column: u16,
    },
}

/// A quorum, and a scheme that suits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Choice", into = "Choice")]
pub struct Code {
    quorum: Quorum,
    /// `None` for Red Stuff.
    pub(crate) grid: Option<Grid>,
    stripe_size: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unworkable {
    #[error(
        "{shards} shards can't tolerate {tolerance}: f must be at least 1, and n from 3f + 1 to \
         {MOST_SHARDS}"
    )]
    Quorum { shards: usize, tolerance: usize },
    #[error("a column of the grid has {least} to {most} shards, not {0}", least = grid::COLUMNS.start(), most = grid::COLUMNS.end())]
    Column(usize),
    #[error("{shards} shards don't make a grid with columns of {column}: try {nearby} shards")]
    Grid { shards: usize, column: usize, nearby: usize },
}

impl Code {
    /// `journal/stripe-size.md` has the reasons for the greatest, which is the default. Smaller
    /// stripes make a small cluster a scale model of a large one.
    pub const STRIPE_SIZES: RangeInclusive<usize> = 2048..=24_000_000;

    pub fn new(quorum: Quorum, scheme: Scheme) -> Result<Code, Unworkable> {
        let grid = match scheme {
            Scheme::RedStuff => None,
            Scheme::Grid { column } => Some(Grid::new(quorum, column.into())?),
        };
        Ok(Code { quorum, grid, stripe_size: 0 }.with_stripe_size(usize::MAX))
    }

    /// Rounds the size to the nearest that needs no padding.
    pub fn with_stripe_size(self, bytes: usize) -> Code {
        let (least, most) = Code::STRIPE_SIZES.into_inner();
        let at_most = most.min(bytes.clamp(least, most) + self.exact_fit(0) / 2);
        Code { stripe_size: self.exact_fit(at_most) as u32, ..self }
    }

    /// The payload of a full stripe.
    pub fn stripe_size(self) -> usize {
        self.stripe_size as usize
    }

    pub fn red_stuff(shards: usize, tolerance: usize) -> Result<Code, Unworkable> {
        Code::new(Quorum::new(shards, tolerance)?, Scheme::RedStuff)
    }

    pub fn grid(shards: usize, tolerance: usize, column: u16) -> Result<Code, Unworkable> {
        Code::new(Quorum::new(shards, tolerance)?, Scheme::Grid { column })
    }

    pub fn quorum(self) -> Quorum {
        self.quorum
    }

    pub fn scheme(self) -> Scheme {
        self.grid.map_or(Scheme::RedStuff, |grid| Scheme::Grid { column: grid.column() as u16 })
    }

    /// n.
    pub fn shards(self) -> usize {
        self.quorum.shards()
    }

    /// f.
    pub fn tolerance(self) -> usize {
        self.quorum.tolerance()
    }

    /// Every sliver's index, in order.
    pub fn indices(self) -> impl Iterator<Item = SliverIndex> + Clone {
        (0..self.shards()).map(SliverIndex::at)
    }

    /// The slivers that each shard stores of a stripe.
    pub fn axes(self) -> &'static [Axis] {
        if self.grid.is_some() { &[Axis::Primary] } else { &Axis::BOTH }
    }

    /// The axis of the slivers that help to rebuild one of `axis`.
    pub fn helping(self, axis: Axis) -> Axis {
        if self.grid.is_some() { axis } else { axis.other() }
    }

    /// The shards stand in this many bands of equal length. Losses within one band are the
    /// cheapest to repair, so a node had better keep to one.
    pub fn bands(self) -> usize {
        self.grid.map_or(1, Grid::column)
    }

    /// The slivers that carry this one's checksum, itself included. On the grid they XOR to zero.
    pub fn column_of(
        self,
        index: SliverIndex,
    ) -> impl ExactSizeIterator<Item = SliverIndex> + Clone {
        let width = self.width();
        (index.position() % width..self.shards()).step_by(width).map(SliverIndex::at)
    }

    /// The most slivers in a column.
    pub(crate) fn height(self) -> usize {
        self.grid.map_or(redstuff::COLUMN, Grid::column)
    }

    /// The number of columns.
    pub(crate) fn width(self) -> usize {
        self.shards().div_ceil(self.height())
    }
}

impl Scheme {
    /// As an operator spells it.
    pub fn name(self) -> &'static str {
        match self {
            Scheme::RedStuff => "redstuff",
            Scheme::Grid { .. } => "grid",
        }
    }

    pub fn column(self) -> Option<u16> {
        if let Scheme::Grid { column } = self { Some(column) } else { None }
    }
}

/// A code as it is stored and sent.
#[derive(Serialize, Deserialize)]
struct Choice {
    quorum: Quorum,
    scheme: Scheme,
    stripe_size: u32,
}

impl TryFrom<Choice> for Code {
    type Error = Unworkable;

    fn try_from(Choice { quorum, scheme, stripe_size }: Choice) -> Result<Code, Unworkable> {
        Ok(Code::new(quorum, scheme)?.with_stripe_size(stripe_size as usize))
    }
}

impl From<Code> for Choice {
    fn from(code: Code) -> Choice {
        Choice { quorum: code.quorum, scheme: code.scheme(), stripe_size: code.stripe_size }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stripe_size_is_rounded_to_the_nearest_that_fits_and_stays_so() {
        let (grid, small) = (Code::grid(1000, 100, 5).unwrap(), Code::red_stuff(4, 1).unwrap());
        for (code, asked, size) in [
            (grid, 460_000, 460_800),
            (grid, 530_000, 460_800),
            (grid, 0, 153_600),
            (grid, usize::MAX, grid.stripe_size()),
            (small, 0, 2052),
        ] {
            let code = code.with_stripe_size(asked);
            assert_eq!(code.stripe_size(), size);
            assert_eq!(Code::try_from(Choice::from(code)), Ok(code));
        }
    }
}
