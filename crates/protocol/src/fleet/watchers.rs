//! Which nodes probe which. Repair needs nodes to call each other, and a firewall may stop that
//! while it lets coordinators and gateways through.

use super::Fleet;
use crate::{NodeId, report::NodeState};

/// Enough that a node is seldom judged by its own subnet alone, or by nodes that can't call out.
const WATCHERS: usize = 7;

impl Fleet {
    /// By [`NodeId`], the peers that each node is to probe. Every node that is alive and not retired
    /// is watched by holders from all over the fleet.
    pub fn watched(&self) -> Vec<Vec<NodeId>> {
        let shares = self.shares();
        let living = self.nodes().filter(|(node, member)| {
            !matches!(member.state(shares[node.index()]), NodeState::Dead | NodeState::Retired)
        });
        let living = Vec::from_iter(living.map(|(node, _)| node));
        let holders = Vec::from_iter(living.iter().filter(|node| shares[node.index()].held > 0));
        let mut watched = vec![vec![]; self.members.len()];
        for &node in &living {
            let after = holders.partition_point(|&&holder| holder <= node);
            let others = holders.len() - usize::from(shares[node.index()].held > 0);
            let count = WATCHERS.min(others);
            for nth in 0..count {
                let watcher = holders[(after + nth * others / count) % holders.len()];
                watched[watcher.index()].push(node);
            }
        }
        watched
    }
}
