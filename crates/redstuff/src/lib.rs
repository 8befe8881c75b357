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

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod bundle;
mod decode;
mod encode;
mod kernel;
mod layout;
mod line;
mod repair;
mod tile;
mod worker_pool;

use serde::{Deserialize, Serialize};

pub use layout::Layout;
pub use repair::{Rebuild, Source, rebuild, symbols};
pub use worker_pool::{JOB_BYTES, Job, WorkerPool};

/// Why slivers or symbols could not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{missing} more slivers are needed")]
    TooFew { missing: usize },
    #[error("sliver {} gave {got} bytes, not {expected}", .index.0)]
    WrongLength { index: SliverIndex, expected: usize, got: usize },
    #[error("the code has no sliver {}", .0.0)]
    NoSuchSliver(SliverIndex),
}

/// The two slivers of a pair: a row of the extended matrix, and a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Axis {
    Primary,
    Secondary,
}

impl Axis {
    pub const BOTH: [Axis; 2] = [Axis::Primary, Axis::Secondary];

    /// The axis whose slivers give the symbols that rebuild this one's.
    pub fn other(self) -> Axis {
        match self {
            Axis::Primary => Axis::Secondary,
            Axis::Secondary => Axis::Primary,
        }
    }
}

/// A sliver's position in the code, below n.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SliverIndex(pub u16);

impl SliverIndex {
    fn position(self) -> usize {
        self.0.into()
    }
}

/// A choice of n and f that works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(usize, usize)", into = "(usize, usize)")]
pub struct Code {
    shards: u16,
    tolerance: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} shards can't tolerate {1}: f must be at least 1, and n from 3f + 1 to 4096")]
pub struct Unworkable(usize, usize);

impl Code {
    pub fn new(shards: usize, tolerance: usize) -> Result<Code, Unworkable> {
        if tolerance == 0 || shards > 4096 || tolerance > shards.saturating_sub(1) / 3 {
            return Err(Unworkable(shards, tolerance));
        }
        Ok(Code { shards: shards as u16, tolerance: tolerance as u16 })
    }

    /// n.
    pub fn shards(self) -> usize {
        self.shards.into()
    }

    /// f.
    pub fn tolerance(self) -> usize {
        self.tolerance.into()
    }

    /// n − 2f: this many primary slivers give the stripe.
    pub fn rows(self) -> usize {
        self.shards() - 2 * self.tolerance()
    }

    /// n − f.
    pub fn columns(self) -> usize {
        self.shards() - self.tolerance()
    }
}

impl TryFrom<(usize, usize)> for Code {
    type Error = Unworkable;

    fn try_from((shards, tolerance): (usize, usize)) -> Result<Code, Unworkable> {
        Code::new(shards, tolerance)
    }
}

impl From<Code> for (usize, usize) {
    fn from(code: Code) -> Self {
        (code.shards(), code.tolerance())
    }
}
