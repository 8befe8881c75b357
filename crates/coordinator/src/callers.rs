//! What a node's own secret opens here, and what becomes of it when the node has retired.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use protocol::{
    Call, ClusterId, CommitNumber, NodeId, Party, RpcError, Seal, Serial,
    edits::CopyEdits,
    fixity::SyncScrubs,
    fleet::{Condition, Fleet, Observation, Roll},
    repair_turns::{EndRepairTurn, TakeRepairTurn},
    to_coordinator::{Describe, GetNewStripes, GetRoster, Heartbeat, Join, Joined, View, Vitals},
};
use tokio::time::Instant;
use wire::ForNodes;

use crate::Coordinator;

/// A retired node is heard only this often.
const NOTED_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Callers {
    roll: Option<Arc<RollOfView>>,
    retired_noted: BTreeMap<(NodeId, u16), Instant>,
}

/// Worked out once for each view, and not once for each call.
pub struct RollOfView {
    view: CommitNumber,
    pub roll: Arc<Roll>,
    pub digest: u64,
    working: BTreeSet<Serial>,
}

/// The member whose secret the caller has, if that has retired.
pub fn retired(caller: &Party, fleet: &Fleet, roll: &Roll) -> Option<NodeId> {
    let Party::Node(who) = caller else { return None };
    fleet.owner_of(who).filter(|&node| roll.of(node).is_none())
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
                TakeRepairTurn::KIND,
                EndRepairTurn::KIND,
            ],
            any: &[Join::KIND, Heartbeat::KIND],
            is_working: Arc::new(move |serial| {
                let view = this.ledger.cache().view().clone();
                this.roll(&view).working.contains(&serial)
            }),
        }
    }

    pub(crate) fn roll(&self, view: &View) -> Arc<RollOfView> {
        let mut callers = self.callers.lock();
        let known = callers.roll.take().filter(|it| it.view == view.commit_number);
        let of_view = known.unwrap_or_else(|| {
            let roll = Arc::new(view.fleet.roll());
            let (digest, working) =
                (roll.digest(), roll.working.iter().flatten().copied().collect());
            Arc::new(RollOfView { view: view.commit_number, roll, digest, working })
        });
        callers.roll.insert(of_view).clone()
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
    let joined = Joined { node, incarnation, cluster, code, commit_number, seal: None };
    let Vitals { stored_bytes, space, file_system, is_weighing, .. } = call.vitals;
    let vitals = Vitals { stored_bytes, space, file_system, is_weighing, ..Vitals::default() };
    // It may call no peer, so it can't tell whether its repairs would stall.
    let condition = Condition { disk: call.condition.disk, ..Condition::default() };
    Heartbeat {
        high_water,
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
        let joined = Joined { node, incarnation, cluster, code, commit_number, seal: None };
        let mut call = Heartbeat::first(joined);
        (call.condition.stalled, call.condition.disk.full) = (true, true);
        let believed = harmless(&fleet, call).condition;
        assert!(believed.disk.full && !believed.stalled);
    }
}
