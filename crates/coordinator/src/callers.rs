//! What a node's own secret opens here, and what becomes of it when the node has retired.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use protocol::{
    Call, ClusterId, CommitNumber, NodeId, Party, RpcError, Seal,
    edits::{CopyEdits, CopyUnsaved},
    fixity::SyncScrubs,
    fleet::{Condition, Fleet, Observation},
    repair_turns::{EndRepairTurn, TakeRepairTurn},
    to_coordinator::{Describe, GetNewStripes, GetRoster, Heartbeat, Join, Joined, Vitals},
};
use tokio::time::Instant;
use wire::ForNodes;

use crate::Coordinator;

/// A retired node is heard only this often.
const NOTED_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Callers {
    retired_noted: BTreeMap<(NodeId, u16), Instant>,
}

pub fn has_ended(caller: &Party, fleet: &Fleet) -> bool {
    matches!(caller, Party::Node(who) if fleet.has_ended(who))
}

pub fn unsealed() -> RpcError {
    RpcError::unavailable(
        "this node has seen a commit that the ledger lacks, and has no seal to prove it; if the \
         ledger was restored from a backup, run `shardtide ledger rebuild`",
    )
}

impl Coordinator {
    /// Every other call takes the join secret.
    pub(crate) fn for_nodes(self: &Arc<Self>) -> ForNodes {
        let this = self.clone();
        ForNodes {
            working: &[
                GetRoster::KIND,
                Describe::KIND,
                GetNewStripes::KIND,
                SyncScrubs::KIND,
                CopyEdits::KIND,
                CopyUnsaved::KIND,
                protocol::handed_edits::FindRows::KIND,
                TakeRepairTurn::KIND,
                EndRepairTurn::KIND,
                protocol::processes::Register::KIND,
            ],
            any: &[Join::KIND, Heartbeat::KIND],
            is_working: Arc::new(move |serial| this.derived().is_working(serial)),
        }
    }

    /// Whether a ledger that lacks this commit must stop on the caller's word. A mark that can't be
    /// believed still keeps its node from joining such a ledger, and from vouching for it.
    pub(crate) fn believes(
        &self,
        caller: &Party,
        cluster: ClusterId,
        seen: CommitNumber,
        seal: Option<Seal>,
    ) -> bool {
        *caller == Party::Cluster || self.seal_keys.made(seal, cluster, seen)
    }

    /// Says whether it is time for another call of this kind by a retired node.
    fn take_turn<C: Call>(&self, node: NodeId) -> bool {
        let noted = &mut self.callers.lock().retired_noted;
        let is_due = noted.get(&(node, C::KIND)).is_none_or(|at| at.elapsed() >= NOTED_EVERY);
        noted.extend(is_due.then(|| ((node, C::KIND), Instant::now())));
        is_due
    }

    /// So that a crash loop is known by the time that its retirement is undone.
    pub(crate) fn note_retired_restart(&self, fleet: &Fleet, node: NodeId) {
        if self.take_turn::<Join>(node) {
            let run = fleet.member(node).incarnation;
            self.reconciler.lock().note_probe(node, run, Observation::Restarted, false);
        }
    }

    /// Notes only how a retired node is, and how far it has cleaned up. Nothing that it says of
    /// blobs or of other nodes is believed.
    pub(crate) fn hear_retired(&self, fleet: &Fleet, call: Heartbeat) -> Result<(), RpcError> {
        if !self.take_turn::<Heartbeat>(call.node) {
            return Err(RpcError::unavailable("this node has retired, and calls too often"));
        }
        self.reconciler.lock().hear(harmless(fleet, call));
        Ok(())
    }
}

/// What is believed of a retired node's heartbeat.
fn harmless(fleet: &Fleet, call: Heartbeat) -> Heartbeat {
    let Heartbeat { cluster, node, commit_number, high_water, sent_after, condemned_by, .. } = call;
    let (incarnation, code) = (fleet.member(node).incarnation, fleet.code);
    let joined =
        Joined { node, incarnation, cluster, code, commit_number, seal: None, rebuilt: None };
    let Vitals { stored_bytes, space, file_system, is_weighing, .. } = call.vitals;
    let vitals = Vitals { stored_bytes, space, file_system, is_weighing, ..Vitals::default() };
    // It may call no peer, so it can't tell whether its repairs would stall.
    let condition = Condition { disk: call.condition.disk, ..Condition::default() };
    Heartbeat {
        high_water,
        oldest_promise: call.oldest_promise,
        sent_after,
        condemned_by,
        vitals,
        condition,
        ..Heartbeat::first(joined)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harms::tests::fleet;

    #[test]
    fn a_retired_node_is_not_taken_for_stalled() {
        let (fleet, node) = (fleet(10, 10), NodeId(0));
        let (incarnation, commit_number) = (fleet.member(node).incarnation, CommitNumber(1));
        let Fleet { cluster, code, .. } = fleet;
        let joined =
            Joined { node, incarnation, cluster, code, commit_number, seal: None, rebuilt: None };
        let mut call = Heartbeat::first(joined);
        (call.condition.stalled, call.condition.disk.full) = (true, true);
        let believed = harmless(&fleet, call).condition;
        assert!(believed.disk.full && !believed.stalled);
    }
}
