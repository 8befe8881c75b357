//! Which nodes may repair missed writes just now: see [`protocol::repair_turns`].
//!
//! A turn ends with the node's pass, so repairs go as fast as the fleet can take them, with no rate
//! to set. Nothing is stored, and each coordinator counts by itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use protocol::{
    NodeId, RpcError,
    repair_turns::{EndRepairTurn, TakeRepairTurn},
};
use tokio::time::Instant;

use crate::Coordinator;

/// So a node that has gone, or has much to repair, holds up nobody for long.
const LAPSES_AFTER: Duration = Duration::from_secs(3);

/// Between one question and the next, from all who wait together.
const ASK_EVERY: Duration = Duration::from_millis(20);

fn at_once(nodes: usize) -> usize {
    2 + nodes / 50
}

#[derive(Default)]
pub struct RepairTurns {
    lapse_at: BTreeMap<NodeId, Instant>,
    /// When the last of those who wait is to ask again.
    last_asks_at: Option<Instant>,
}

impl RepairTurns {
    /// Those who wait ask again in the order in which they came.
    fn take(&mut self, node: NodeId, nodes: usize, now: Instant) -> Option<Duration> {
        self.lapse_at.retain(|_, lapses| now < *lapses);
        if self.lapse_at.len() < at_once(nodes) || self.lapse_at.contains_key(&node) {
            self.lapse_at.entry(node).or_insert(now + LAPSES_AFTER);
            return None;
        }
        let next = self.last_asks_at.map_or(now, |last| last.max(now)) + ASK_EVERY;
        let wait = (next - now).min(ASK_EVERY * nodes as u32);
        self.last_asks_at = Some(now + wait);
        Some(wait)
    }
}

impl Coordinator {
    pub(crate) async fn take_repair_turn(
        self: Arc<Self>,
        TakeRepairTurn { node }: TakeRepairTurn,
    ) -> Result<Option<Duration>, RpcError> {
        let nodes = self.ledger.cache().view().fleet.members.len();
        Ok(self.repair_turns.lock().take(node, nodes, Instant::now()))
    }

    pub(crate) async fn end_repair_turn(
        self: Arc<Self>,
        EndRepairTurn { node }: EndRepairTurn,
    ) -> Result<(), RpcError> {
        self.repair_turns.lock().lapse_at.remove(&node);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_repair_at_once_and_the_rest_ask_again_one_after_another() {
        let (mut turns, start) = (RepairTurns::default(), Instant::now());
        let mut take = |node, after| turns.take(NodeId(node), 20, start + after);
        let waits = [0, 1, 2, 3, 0].map(|node| take(node, Duration::ZERO));
        assert_eq!(waits, [None, None, Some(ASK_EVERY), Some(2 * ASK_EVERY), None]);
        // To ask again doesn't make a turn last longer.
        assert_eq!([0, 2].map(|node| take(node, LAPSES_AFTER / 2)), [None, Some(ASK_EVERY)]);
        assert_eq!([2, 3, 0].map(|node| take(node, LAPSES_AFTER)), [None, None, Some(ASK_EVERY)]);
        assert_eq!((0..100).filter_map(|_| take(9, LAPSES_AFTER)).max(), Some(20 * ASK_EVERY));
    }
}
