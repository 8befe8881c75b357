//! Liveness: what is known of each node. A node calls only one coordinator, so the coordinators
//! merge what they have seen in the ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledger::{Prefetch, Txn};
use protocol::{
    Incarnation, NodeId,
    fleet::{Evidence, Member, Observation},
    to_coordinator::{Heartbeat, Vitals},
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const DOCUMENT: &str = "liveness";

#[derive(Default, Serialize, Deserialize)]
pub struct Liveness {
    pub evidence: Evidence,
    /// By [`NodeId`].
    pub vitals: Vec<Vitals>,
}

/// What this coordinator has seen since its last liveness update.
#[derive(Default)]
pub struct Sightings {
    observations: Vec<(NodeId, Incarnation, Instant, Observation)>,
    /// Each run's latest heartbeat that the ledger cache was too old to check.
    unchecked: BTreeMap<(NodeId, Incarnation), (Instant, Heartbeat)>,
    vitals: BTreeMap<NodeId, Vitals>,
    /// The nodes that every gateway has failed to call, of those that have reported.
    cut_off: Option<BTreeSet<NodeId>>,
}

impl Sightings {
    pub fn note(&mut self, node: NodeId, run: Incarnation, seen: Observation) {
        self.observations.push((node, run, Instant::now(), seen));
    }

    pub fn note_unchecked(&mut self, heartbeat: Heartbeat) {
        self.unchecked.insert((heartbeat.node, heartbeat.incarnation), (Instant::now(), heartbeat));
    }

    pub fn note_vitals(&mut self, node: NodeId, vitals: Vitals) {
        self.vitals.insert(node, vitals);
    }

    pub fn note_gateway(&mut self, unreachable: BTreeSet<NodeId>) {
        let others = self.cut_off.take();
        self.cut_off = Some(others.map(|others| &others & &unreachable).unwrap_or(unreachable));
    }
}

/// What [`read`] and [`update`] read.
pub fn prefetch() -> Prefetch {
    Prefetch::document(DOCUMENT)
}

pub async fn read(txn: &mut Txn) -> ledger::Result<Liveness> {
    Ok(txn.document(DOCUMENT).await?.unwrap_or_default())
}

/// Adds what this coordinator has seen to what the others have, and diagnoses every node.
pub async fn update(txn: &mut Txn, seen: Sightings) -> ledger::Result<Liveness> {
    let now = txn.now();
    let mut liveness = read(txn).await?;
    liveness.add(txn, seen, now);
    txn.fleet_mut().diagnose(&mut liveness.evidence, now);
    txn.set_document(DOCUMENT, &liveness).await?;
    Ok(liveness)
}

impl Liveness {
    fn add(&mut self, txn: &Txn, mut seen: Sightings, now: Duration) {
        self.evidence.note_joins(txn.fleet(), now);
        // The rollback check takes a node that was heard to have vouched for the ledger (rule 6).
        let (cluster, history) = (txn.fleet().cluster, &txn.fleet().history);
        let has = |commit| !history.lacks(commit, txn.commit_number());
        for ((node, run), (when, heartbeat)) in seen.unchecked {
            let word = heartbeat.word();
            let Heartbeat { commit_number, high_water, condition, .. } = heartbeat;
            let is_ours =
                heartbeat.cluster == cluster && !history.was_recovered_after(commit_number);
            if is_ours && has(commit_number) && has(high_water) {
                let observation = Observation::Heartbeat { condition, high_water, word };
                seen.observations.push((node, run, when, observation));
            }
        }
        for (node, run, when, observation) in seen.observations {
            // It may have been sent before the node died. A node that is back is asked for another.
            if let Observation::Heartbeat { word, .. } = &observation
                && word.sent_after < txn.fleet().word_counts_from(now)
                && txn.fleet().members.get(node.index()).is_some_and(Member::is_dead)
            {
                continue;
            }
            self.evidence.note(node, run, now.saturating_sub(when.elapsed()), observation);
        }
        if let Some(cut_off) = seen.cut_off {
            self.evidence.note_gateways(|node| !cut_off.contains(&node), now);
        }
        self.vitals.resize(txn.fleet().members.len(), Vitals::default());
        for (node, vitals) in (0..).map(NodeId).zip(&mut self.vitals) {
            if let Some(newer) = seen.vitals.remove(&node) {
                *vitals = newer;
            }
        }
    }
}
