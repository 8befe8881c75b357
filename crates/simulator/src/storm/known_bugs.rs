//! Changes that show bugs which are still open. Each is held to the right limit, and so fails.

use clap::ValueEnum;
use protocol::Scheme;

use super::{Storm, in_order};
use crate::report::Failure;

#[derive(Clone, Copy, ValueEnum)]
pub enum KnownBug {
    /// simulator-6b, on the grid: leavers crash while the whole fleet is replaced, at a few KB/s
    AllLeaveSlowly,
}

impl KnownBug {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        match self {
            KnownBug::AllLeaveSlowly => {
                in_order::all_leave(Storm::AllLeaveInOrder.shape(), scheme, 4).await
            }
        }
    }
}
