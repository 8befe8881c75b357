//! The erasure codes: what each shard stores of a stripe, and how to get back what is lost.
//!
//! Both codes begin alike. A stripe's payload is cut into n − 2f rows, which Reed-Solomon extends
//! to n **primaries**. Any n − 2f of those give the payload, and every promise rests on that alone.
//! The codes differ in what they add so that one lost sliver can be rebuilt without a whole stripe:
//! [`redstuff`] a second sliver for each shard, and the [`grid`] XOR parity within the first.
//!
//! Callers needn't know which code they have. They ask a [`Code`] for a stripe's [`Layout`], and ask
//! that for the slivers, for whether some of them can decode, and for a [`Plan`]. Nothing here does I/O.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod grid;
pub mod redstuff;

mod arrangement;
mod checksums;
mod code;
mod encode;
mod fold;
mod layout;
mod payload;
mod plan;
mod quorum;
mod reconstruction;
mod rs;
mod summary;
mod vectors;
mod worker_pool;

use serde::{Deserialize, Serialize};

pub use arrangement::Arrangement;
pub use checksums::Key;
pub use code::{Code, Scheme, Unworkable};
pub use encode::{Miscoded, Slivers};
pub use fold::Fold;
pub use grid::Sum;
pub use layout::Layout;
pub use payload::Payload;
pub use plan::Plan;
pub use quorum::Quorum;
pub use reconstruction::Reconstruction;
pub use summary::{Summaries, Summary};
pub use worker_pool::{JOB_BYTES, WorkerPool};

/// Why slivers or symbols could not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{missing} more slivers are needed")]
    TooFew { missing: usize },
    #[error("sliver {} gave {got} bytes, not {expected}", .index.0)]
    WrongLength { index: SliverIndex, expected: usize, got: usize },
    #[error("sliver {} doesn't match the checksum that it was uploaded with", .0.0)]
    WrongChecksum(SliverIndex),
    #[error("the code has no sliver {}", .0.0)]
    NoSuchSliver(SliverIndex),
}

/// Which of a shard's slivers is meant. [`Code::axes`] says which there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Axis {
    /// The sliver that contains the shard's primary.
    Primary,
    Secondary,
}

impl Axis {
    pub const BOTH: [Axis; 2] = [Axis::Primary, Axis::Secondary];

    /// Under Red Stuff, the axis whose slivers give the symbols that rebuild this one's.
    pub fn other(self) -> Axis {
        match self {
            Axis::Primary => Axis::Secondary,
            Axis::Secondary => Axis::Primary,
        }
    }
}

/// A sliver's position in the code, below n. An [`Arrangement`] says which shard holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SliverIndex(pub u16);

impl SliverIndex {
    pub fn position(self) -> usize {
        self.0.into()
    }

    fn at(position: usize) -> SliverIndex {
        SliverIndex(position as u16)
    }
}
