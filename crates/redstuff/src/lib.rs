//! Red Stuff, a two-dimensional erasure code.

use serde::{Deserialize, Serialize};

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
