//! Liveness: what is known of each node. A node calls only one coordinator, so the coordinators
//! merge what they have seen in the ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledger::{Prefetch, Txn};
use protocol::{
    CommitNumber, Incarnation, NodeId,
    fleet::{Evidence, Fleet, Member, Observation},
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
    /// The newest commit that each node has vouched for (rule 6), by [`NodeId`].
    #[serde(default)]
    vouched_by: Vec<CommitNumber>,
    /// The newest that enough of them have.
    #[serde(default)]
    pub vouched: CommitNumber,
    /// The ledger's time at the last update.
    #[serde(default)]
    pub updated: Duration,
    /// Each node's [process](Member::process), and the highest [number](Heartbeat::number) that has
    /// been heard from that, by [`NodeId`].
    #[serde(default)]
    newest_heartbeats: Vec<(Option<u64>, u64)>,
}

/// What this coordinator has seen since its last liveness update.
#[derive(Default)]
pub struct Sightings {
    /// Each with its heartbeat's number, or 0.
    observations: Vec<(NodeId, Incarnation, Instant, u64, Observation)>,
    /// Each run's latest heartbeat that the ledger cache was too old to check.
    unchecked: BTreeMap<(NodeId, Incarnation), (Instant, Heartbeat)>,
    /// With their heartbeat's run and number.
    vitals: BTreeMap<NodeId, (Incarnation, u64, Vitals)>,
    vouched: Vec<(NodeId, CommitNumber)>,
    /// The nodes that every gateway has failed to call, of those that have reported.
    cut_off: Option<BTreeSet<NodeId>>,
}

impl Sightings {
    pub fn note(&mut self, node: NodeId, run: Incarnation, seen: Observation) {
        self.observations.push((node, run, Instant::now(), 0, seen));
    }

    pub fn note_heartbeat(&mut self, heartbeat: Heartbeat) {
        let word = heartbeat.word();
        let Heartbeat { node, incarnation: run, number, high_water, condition, vitals, .. } =
            heartbeat;
        let observation = Observation::Heartbeat { condition, high_water, word };
        self.observations.push((node, run, Instant::now(), number, observation));
        let is_newer = |it: &(Incarnation, u64, _)| number > 0 && (it.0, it.1) > (run, number);
        if !self.vitals.get(&node).is_some_and(is_newer) {
            self.vitals.insert(node, (run, number, vitals));
        }
    }

    pub fn note_unchecked(&mut self, heartbeat: Heartbeat) {
        self.unchecked.insert((heartbeat.node, heartbeat.incarnation), (Instant::now(), heartbeat));
    }

    /// For a heartbeat that named this commit, and whose marks the ledger has.
    pub fn note_vouched(&mut self, node: NodeId, commit_number: CommitNumber) {
        self.vouched.push((node, commit_number));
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
    liveness.updated = now;
    txn.fleet_mut().diagnose(&mut liveness.evidence, now);
    let vouched = txn.fleet().vouched(|node| liveness.vouched_by[node.index()]);
    if let Some(vouched) = vouched.filter(|&it| it > liveness.vouched) {
        liveness.vouched = vouched;
        txn.note_vouched(vouched);
    }
    txn.forget_old_commits(liveness.vouched);
    txn.set_document(DOCUMENT, &liveness).await?;
    Ok(liveness)
}

impl Liveness {
    fn add(&mut self, txn: &Txn, mut seen: Sightings, now: Duration) {
        self.evidence.note_joins(txn.fleet(), now);
        let Fleet { cluster, history, members, .. } = txn.fleet();
        for ((node, run), (when, heartbeat)) in seen.unchecked {
            let is_ours = heartbeat.cluster == *cluster
                && !history.was_recovered_after(heartbeat.commit_number)
                && members.get(node.index()).is_some_and(|it| it.incarnation == run);
            if is_ours && !heartbeat.all_seen().any(|it| txn.lacks(it)) {
                let word = heartbeat.word();
                let Heartbeat { commit_number, high_water, condition, number, .. } = heartbeat;
                let observation = Observation::Heartbeat { condition, high_water, word };
                seen.observations.push((node, run, when, number, observation));
                seen.vouched.push((node, commit_number));
            }
        }
        self.vouched_by.resize(members.len(), CommitNumber(0));
        for (node, commit_number) in seen.vouched {
            if let Some(newest) = self.vouched_by.get_mut(node.index()) {
                *newest = commit_number.max(*newest);
            }
        }
        for (node, run, when, number, observation) in seen.observations {
            if !self.is_newest(txn.fleet(), node, run, number) {
                continue;
            }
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
        self.vitals.resize(members.len(), Vitals::default());
        for (node, (run, number, vitals)) in seen.vitals {
            if self.is_newest(txn.fleet(), node, run, number) {
                self.vitals[node.index()] = vitals;
            }
        }
    }

    /// Whether this is of the node's present run, and no later heartbeat has been taken in. One that
    /// was held up must not take back what a later one has said: that a stripe is lost, say.
    fn is_newest(&mut self, fleet: &Fleet, node: NodeId, run: Incarnation, number: u64) -> bool {
        let member = fleet.members.get(node.index());
        let Some(member) = member.filter(|it| it.incarnation == run) else { return false };
        self.newest_heartbeats.resize(fleet.members.len(), (None, 0));
        let (process, newest) = &mut self.newest_heartbeats[node.index()];
        if *process != member.process {
            (*process, *newest) = (member.process, 0);
        }
        *newest = number.max(*newest);
        number == 0 || number == *newest
    }
}
