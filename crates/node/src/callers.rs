//! Which other nodes this one serves and calls. Coordinators and gateways have the join secret, and
//! need no list.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::RwLock;
use protocol::{
    Call, Many, NodeId, Serial,
    fleet::{Ended, Roll},
    to_node::{DescribeHeld, FetchForDecode, Handoff, InventoryQuery, Probe, Recheck, Symbols},
    to_survivor::{AddUp, Decode, DecodeChecksums, Deliver},
};
use tokio::time::{Instant, sleep};
use wire::{ForNodes, Network, Peer};

/// All that repair needs. Every other call takes the join secret.
const FOR_PEERS: &[u16] = &[
    Handoff::KIND,
    FetchForDecode::KIND,
    Many::<InventoryQuery>::KIND,
    Many::<Symbols>::KIND,
    AddUp::KIND,
    Decode::KIND,
    DecodeChecksums::KIND,
    Deliver::KIND,
    DescribeHeld::KIND,
    Recheck::KIND,
    Probe::KIND,
];

/// A node that hears from no coordinator hears of no retirement. So after dead-after, but within
/// these limits, it serves no peer.
const BELIEVED_FOR: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));

/// The [`Roll`] of the last heartbeat response.
#[derive(Clone, Default)]
pub struct KnownPeers(Arc<RwLock<Known>>);

#[derive(Default)]
struct Known {
    roll: Arc<Roll>,
    digest: u64,
    working: BTreeSet<Serial>,
    until: Option<Instant>,
}

impl KnownPeers {
    /// Takes in the response to a heartbeat that was sent at `asked`.
    pub fn adopt(&self, roll: Option<Arc<Roll>>, asked: Instant, dead_after: Duration) {
        let mut known = self.0.write();
        if let Some(roll) = roll {
            let (digest, working) =
                (roll.digest(), roll.working.iter().flatten().copied().collect());
            *known = Known { roll, digest, working, until: None };
        }
        known.until = Some(asked + dead_after.clamp(BELIEVED_FOR.0, BELIEVED_FOR.1));
    }

    /// Until then, no peer that has a secret of its own can be called.
    pub async fn await_first(&self) {
        while self.0.read().until.is_none() {
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub fn digest(&self) -> u64 {
        self.0.read().digest
    }

    pub fn ended(&self) -> Ended {
        self.0.read().roll.ended.clone()
    }

    pub fn serial_of(&self, node: NodeId) -> Option<Serial> {
        self.0.read().roll.of(node)
    }

    /// That node, and no other that may have its address.
    pub fn peer(&self, network: &Network, node: NodeId, address: &str) -> Peer {
        network.peer(address).expecting(self.serial_of(node))
    }

    pub fn permissions(&self) -> ForNodes {
        let known = self.0.clone();
        let is_working = Arc::new(move |serial| {
            let known = known.read();
            known.until.is_some_and(|it| Instant::now() < it) && known.working.contains(&serial)
        });
        ForNodes { working: FOR_PEERS, any: &[], is_working }
    }
}
