//! Probing a few other nodes, so that one which only its peers can't call is noticed before a repair
//! needs it.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{NodeId, RpcError, to_coordinator::Watched, to_node::Probe};
use tokio::time::{Instant, timeout};
use wire::{Error, Network};

use crate::callers::KnownPeers;

/// A connection times out sooner on a silent peer. This is for one that talks, and never answers.
const PROBE_WITHIN: Duration = Duration::from_secs(10);

pub struct PeerWatch {
    /// Not repair's own, which a busy node may keep waiting.
    network: Network,
    probes: Mutex<BTreeMap<Watched, Probes>>,
}

#[derive(Default)]
struct Probes {
    passed: Option<bool>,
    /// When the latest began, and whether it has passed, once it is over.
    latest: Option<(Instant, Arc<OnceLock<bool>>)>,
}

impl PeerWatch {
    pub fn new(network: Network) -> PeerWatch {
        PeerWatch { network, probes: Mutex::default() }
    }

    /// To be called with each heartbeat response. A peer is probed once in `period`, and again at
    /// the next call if it fails. A switch gives many nodes new peers, so a first probe waits
    /// until the node `may_dial`.
    pub fn watch(&self, watched: &[Watched], known: &KnownPeers, period: Duration, may_dial: bool) {
        let mut all = self.probes.lock();
        all.retain(|peer, _| watched.contains(peer));
        for peer in watched {
            let probes = all.entry(peer.clone()).or_default();
            probes.passed = probes.verdict();
            let is_due = probes.latest.as_ref().map_or(may_dial, |(began, outcome)| {
                outcome.get().is_some_and(|&passed| !passed || began.elapsed() >= period)
            });
            if is_due {
                let outcome = probes.latest.insert((Instant::now(), Arc::default())).1.clone();
                let link = known.peer(&self.network, peer.node, &peer.address);
                let probe = Probe(peer.name.clone());
                host::spawn(async move {
                    let answer = timeout(PROBE_WITHIN, link.call(&probe)).await;
                    // One that can't vouch for this node just now has been reached all the same.
                    let passed = matches!(
                        answer,
                        Ok(Ok(()) | Err(Error::Refused(RpcError::Unavailable(_))))
                    );
                    outcome.get_or_init(|| passed);
                });
            }
        }
    }

    /// Whether each peer passed its last probe.
    pub fn verdicts(&self) -> Vec<(NodeId, bool)> {
        let all = self.probes.lock();
        all.iter().filter_map(|(peer, probes)| Some((peer.node, probes.verdict()?))).collect()
    }
}

impl Probes {
    fn verdict(&self) -> Option<bool> {
        self.latest.as_ref().and_then(|(_, outcome)| outcome.get().copied()).or(self.passed)
    }
}
