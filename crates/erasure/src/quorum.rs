//! The arithmetic of the promises, which is the same under every code.

use serde::{Deserialize, Serialize};

use crate::Unworkable;

pub(crate) const MOST_SHARDS: usize = 4096;

/// A choice of n and f that works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(usize, usize)", into = "(usize, usize)")]
pub struct Quorum {
    shards: u16,
    tolerance: u16,
}

impl Quorum {
    pub fn new(shards: usize, tolerance: usize) -> Result<Quorum, Unworkable> {
        if tolerance == 0 || shards > MOST_SHARDS || tolerance > shards.saturating_sub(1) / 3 {
            return Err(Unworkable::Quorum { shards, tolerance });
        }
        Ok(Quorum { shards: shards as u16, tolerance: tolerance as u16 })
    }

    /// n.
    pub fn shards(self) -> usize {
        self.shards.into()
    }

    /// f.
    pub fn tolerance(self) -> usize {
        self.tolerance.into()
    }

    /// n − f: a stripe is saved once this many shards have acknowledged it.
    pub fn to_write(self) -> usize {
        self.shards() - self.tolerance()
    }

    /// n − 2f: this many of those are left after f failures, and any this many give the stripe.
    pub fn to_read(self) -> usize {
        self.shards() - 2 * self.tolerance()
    }
}

impl TryFrom<(usize, usize)> for Quorum {
    type Error = Unworkable;

    fn try_from((shards, tolerance): (usize, usize)) -> Result<Quorum, Unworkable> {
        Quorum::new(shards, tolerance)
    }
}

impl From<Quorum> for (usize, usize) {
    fn from(quorum: Quorum) -> Self {
        (quorum.shards(), quorum.tolerance())
    }
}
