//! Who is alive. A node calls one coordinator, so they pool what they have heard in the ledger.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::{Fact, Txn};
use protocol::{Incarnation, NodeId, to_coordinator::Vitals};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const DOCUMENT: &str = "census";

/// When any coordinator last heard a node, in the ledger's time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sighting {
    pub at: Duration,
    incarnation: Option<Incarnation>,
    pub vitals: Vitals,
}

/// By [`NodeId`].
pub type Census = Arc<Vec<Sighting>>;

/// Each node's newest heartbeat to this coordinator since its last census.
pub type Heard = BTreeMap<NodeId, (Instant, Incarnation, Vitals)>;

/// What [`take`] reads.
pub fn fact() -> Fact {
    Fact::document(DOCUMENT)
}

/// Adds what this coordinator has heard to what the others have, and judges who is dead.
pub async fn take(txn: &mut Txn, heard: &Heard) -> ledger::Result<Census> {
    let now = txn.now();
    let mut census: Vec<Sighting> = txn.document(DOCUMENT).await?.unwrap_or_default();
    census.resize(txn.fleet().members.len(), Sighting::default());
    for (node, (when, incarnation, vitals)) in heard {
        let at = now.saturating_sub(when.elapsed());
        if let Some(sighting) = census.get_mut(node.index()).filter(|sighting| sighting.at <= at) {
            *sighting = Sighting { at, incarnation: Some(*incarnation), vitals: vitals.clone() };
        }
    }
    for (sighting, member) in census.iter_mut().zip(&txn.fleet().members) {
        if sighting.incarnation != Some(member.incarnation) {
            // It has just joined, which is as good as a heartbeat.
            (sighting.at, sighting.incarnation) = (now, Some(member.incarnation));
        }
    }
    txn.set_document(DOCUMENT, &census).await?;

    let dead_after = txn.fleet().settings.dead_after;
    let silent = |node: NodeId| now > census[node.index()].at + dead_after;
    for (node, member) in txn.fleet().nodes() {
        match (member.is_dead(), silent(node)) {
            (false, true) => tracing::warn!("{} counts as dead", member.profile.name),
            (true, false) => tracing::info!("{} is back", member.profile.name),
            _ => {}
        }
    }
    txn.fleet_mut().observe(silent, now);
    Ok(Arc::new(census))
}
