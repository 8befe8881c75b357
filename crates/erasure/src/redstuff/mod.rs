//! Red Stuff, a two-dimensional erasure code.
//!
//! A stripe's payload fills a matrix of n − 2f rows by n − f columns of symbols, row by row.
//! Reed-Solomon extends every column to n symbols, and the n rows that result are the **primary**
//! slivers. It extends every row too, and the n columns that result are the **secondary** ones.
//!
//! ```text
//!              n − f       f
//!          ┌───────────┬───────┐
//!   n − 2f │  payload  │       │ ← parity secondaries, read downwards
//!          ├───────────┼╌╌╌╌╌╌╌┤
//!       2f │           │       ┆ ← never stored, but either axis can compute it
//!          └───────────┴╌╌╌╌╌╌╌┘
//!                ↑ parity primaries, read across
//! ```
//!
//! Both extensions are linear, so they agree where they cross. That is what makes repair cheap: the
//! holder of any sliver can compute the one symbol that it shares with a lost sliver of the other
//! axis ([`symbols`]), and enough such symbols decode to the lost sliver ([`rebuild`]).

mod bundle;
mod repair;
mod secondaries;

use crate::{Axis, Code, Layout, SliverIndex, rs::Line};

pub use repair::{Rebuild, Source, rebuild, symbols};

/// This many shards, evenly spaced, carry each other's checksums.
pub(crate) const COLUMN: usize = 5;

/// The code that extends a sliver of `axis` to one symbol for each sliver of the other axis.
pub(crate) fn line_along(code: Code, axis: Axis) -> Line {
    match axis {
        Axis::Primary => Line::new(code.quorum().to_write(), code.shards()),
        Axis::Secondary => Line::new(code.quorum().to_read(), code.shards()),
    }
}

impl Layout {
    /// The bytes where a primary and a secondary cross.
    pub fn symbol_len(self) -> usize {
        self.row_len() / self.code.quorum().to_write()
    }

    pub(crate) fn secondary_len(self) -> usize {
        self.primaries_needed() * self.symbol_len()
    }

    /// How many symbols at the start of a sliver of `axis` can be anything but zeros.
    fn symbols_used(self, axis: Axis) -> usize {
        match axis {
            Axis::Primary => self.row(0).len().div_ceil(self.symbol_len()),
            Axis::Secondary => self.primaries_needed(),
        }
    }

    /// The slivers that somebody `has` whose symbols help to rebuild one of `axis`, if they are enough.
    pub(crate) fn symbol_helpers(
        self,
        axis: Axis,
        has: impl Fn(SliverIndex) -> bool,
    ) -> Option<Vec<SliverIndex>> {
        let (used, data) = (self.symbols_used(axis), line_along(self.code, axis).data);
        let useful = (0..used).chain(data..self.code.shards()).map(SliverIndex::at);
        Some(Vec::from_iter(useful.filter(|&index| has(index)))).filter(|all| all.len() >= used)
    }
}
