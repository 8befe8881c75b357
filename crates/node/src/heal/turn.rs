//! Waiting for a [turn](protocol::repair_turns) to repair missed writes.

use std::{sync::Arc, time::Duration};

use protocol::{
    NodeId,
    repair_turns::{EndRepairTurn, TakeRepairTurn},
};
use tokio::time::{Instant, sleep_until};

use crate::Node;

/// What a node lacks counts against f, so in the end it goes ahead without one.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// Dropping it ends the turn.
pub struct Turn {
    node: Arc<Node>,
    me: NodeId,
}

impl Node {
    /// There is none if a change is waiting for this node, or if no coordinator can give one.
    pub(super) async fn turn_to_repair(self: &Arc<Self>, me: NodeId) -> Option<Turn> {
        let give_up = Instant::now() + LONGEST_WAIT;
        while Instant::now() < give_up && !self.holds_up_a_change() {
            match self.coordinators.call(&TakeRepairTurn { node: me }).await.ok()? {
                Some(wait) => sleep_until(give_up.min(Instant::now() + wait)).await,
                None => return Some(Turn { node: self.clone(), me }),
            }
        }
        None
    }

    fn holds_up_a_change(&self) -> bool {
        let state = self.state.lock();
        let readiness = state.readiness().0;
        let is_ready = readiness.epoch == state.assignments.epoch && readiness.unready.is_empty();
        state.due().is_some() && !is_ready
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (node, end) = (self.node.clone(), EndRepairTurn { node: self.me });
        host::spawn(async move { node.coordinators.call(&end).await.ok() });
    }
}
