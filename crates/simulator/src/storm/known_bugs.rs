//! Changes that show bugs which are still open. Each is held to the right limit, and so fails.

use clap::ValueEnum;
use protocol::Scheme;

use super::{Shape, Storm, in_order};
use crate::report::Failure;

#[derive(Clone, Copy, ValueEnum)]
pub enum KnownBug {
    /// simulator-6b, on the grid: leavers crash while the whole fleet is replaced, at a few KB/s
    AllLeaveSlowly,
    /// change-7b, under Red Stuff: leavers crash one after another, with several small volumes
    OneByOneInVolumes,
}

impl KnownBug {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        match self {
            KnownBug::OneByOneInVolumes => {
                let shape = Shape { shards: 120, ..Storm::OneByOneLonger.shape() };
                in_order::one_by_one(shape, scheme, 2.0).await
            }
            KnownBug::AllLeaveSlowly => {
                in_order::all_leave(Storm::AllLeaveInOrder.shape(), scheme, 4).await
            }
        }
    }
}
