//! Turns for repairs that no change is waiting for.
//!
//! To repair one missed write, a node may dial and ask hundreds of others. An overload has many
//! nodes miss writes at once, and their repairs together would keep it going after the load has gone.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeId, call::calls};

calls! {
    108: TakeRepairTurn => Option<Duration>, Control;
    109: EndRepairTurn => (), Control;
}

/// The answer is how long to wait before asking again, unless the node has its turn.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeRepairTurn {
    pub node: NodeId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EndRepairTurn {
    pub node: NodeId,
}
