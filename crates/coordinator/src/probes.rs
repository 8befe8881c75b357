//! Calling nodes back. A heartbeat shows only that a node can call out.
//!
//! A coordinator probes the nodes that send it their heartbeats, and those that have failed a
//! probe by any coordinator. A probe touches no disk, so a busy node passes it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use protocol::{
    NodeId, Serial,
    fleet::{Fleet, Member, Observation, Profile},
    to_node::{Fitness, GetFitness, Probe},
};
use tokio::time::{Instant, timeout};
use wire::Network;

use crate::Coordinator;

/// A connection times out sooner on a silent peer. This is for one that talks, and never answers.
const PROBE_WITHIN: Duration = Duration::from_secs(10);

pub struct Prober {
    network: Network,
    /// When each node's last probe ended, or `None` while one is under way.
    ended: Mutex<BTreeMap<NodeId, Option<Instant>>>,
}

impl Prober {
    pub fn new(network: Network) -> Prober {
        Prober { network, ended: Mutex::default() }
    }

    /// Whether the node of that name answers at that address.
    pub async fn probe(
        &self,
        Profile { name, address, .. }: &Profile,
        serial: Option<Serial>,
    ) -> bool {
        let (peer, probe) = (self.network.peer(address).expecting(serial), Probe(name.clone()));
        let answer = timeout(PROBE_WITHIN, peer.call(&probe)).await;
        let passed = matches!(answer, Ok(Ok(())));
        if !passed {
            tracing::debug!(node = name, ?answer, "a probe failed");
        }
        passed
    }

    /// What an upload to that node would run into, if it answers.
    pub async fn fitness(&self, fleet: &Fleet, node: NodeId) -> Option<Fitness> {
        let Member { profile, serial, .. } = fleet.member(node);
        let call = GetFitness { cluster: fleet.cluster, node: profile.name.clone() };
        self.network.peer(&profile.address).expecting(*serial).call(&call).await.ok()
    }

    /// Says whether a probe may begin, and if so records that it has.
    fn begin(&self, node: NodeId, pause: Duration) -> bool {
        let mut ended = self.ended.lock();
        let is_due = ended.get(&node).is_none_or(|at| at.is_some_and(|at| at.elapsed() >= pause));
        if is_due {
            ended.insert(node, None);
        }
        is_due
    }
}

impl Coordinator {
    /// Probes a node in the background, unless this coordinator has done so lately.
    pub(crate) fn probe_if_due(self: &Arc<Self>, fleet: &Arc<Fleet>, node: NodeId) {
        let (liveness, run) = (self.liveness(), fleet.member(node).incarnation);
        let is_new = !liveness.evidence.was_probed(node, run, fleet.epoch);
        let pause = match (liveness.evidence.is_failing_probes(node), is_new) {
            (true, _) => fleet.settings.heartbeat() / 2,
            (false, true) => Duration::ZERO,
            (false, false) => fleet.settings.dead_after / 3,
        };
        if !self.prober.begin(node, pause) {
            return;
        }
        let (this, fleet) = (self.clone(), fleet.clone());
        host::spawn(async move {
            let member = fleet.member(node);
            let seen = match this.prober.probe(&member.profile, member.serial).await {
                true => Observation::ProbePassed(fleet.epoch),
                false => Observation::ProbeFailed,
            };
            this.prober.ended.lock().insert(node, Some(Instant::now()));
            this.reconciler.lock().note_probe(node, run, seen, is_new);
        });
    }

    /// The fault may be in the link from the coordinator that tried first.
    pub(crate) fn probe_suspects(self: &Arc<Self>) {
        let (fleet, liveness) = (self.ledger.cache().view().fleet.clone(), self.liveness());
        for (node, member) in fleet.nodes() {
            if liveness.evidence.is_failing_probes(node) && !member.is_dead() {
                self.probe_if_due(&fleet, node);
            }
        }
    }
}
