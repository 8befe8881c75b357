//! Which other nodes this one serves and calls. Coordinators and gateways have the join secret, and
//! need no list.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::RwLock;
use protocol::{
    Call, Many, NodeId, Serial,
    delta::{BadDelta, Diff, Digest, Update},
    fleet::{Ended, Roll, RollDelta},
    to_node::{
        DescribeHeld, Echo, FetchForDecode, Handoff, InventoryQuery, Probe, Recheck, Symbols,
    },
    to_survivor::{AddUp, Decode, DecodeChecksums, Deliver, GetLatePeers},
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
    GetLatePeers::KIND,
    DescribeHeld::KIND,
    Recheck::KIND,
    Probe::KIND,
    Echo::KIND,
    protocol::handed_edits::HandOnEdits::KIND,
];

/// A node that hears from no coordinator hears of no retirement. So after dead-after, but within
/// these limits, it serves no peer.
const BELIEVED_FOR: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));

/// The [`Roll`] of the last heartbeat response.
#[derive(Clone, Default)]
pub struct KnownPeers(Arc<RwLock<Known>>);

#[derive(Default)]
struct Known {
    roll: Roll,
    digest: Digest,
    /// An index of the roll.
    working: BTreeSet<(Serial, usize)>,
    until: Option<Instant>,
}

impl Known {
    fn update(&mut self, update: Update<Roll, RollDelta>) -> Result<(), BadDelta> {
        match update {
            Update::Whole(roll) => {
                self.roll = Arc::unwrap_or_clone(roll);
                self.working = entries(&self.roll, 0..self.roll.working.len()).collect();
            }
            Update::Deltas(deltas) => {
                for delta in deltas {
                    let changed = || delta.working.places.iter().copied();
                    let gone = changed().chain(delta.working.len..self.roll.working.len());
                    entries(&self.roll, gone).for_each(|entry| _ = self.working.remove(&entry));
                    self.roll.apply(&delta)?;
                    self.working.extend(entries(&self.roll, changed()));
                }
            }
        }
        Ok(())
    }

    fn is_working(&self, serial: Serial) -> bool {
        self.working.range((serial, 0)..).next().is_some_and(|it| it.0 == serial)
    }
}

fn entries(
    roll: &Roll,
    places: impl Iterator<Item = usize>,
) -> impl Iterator<Item = (Serial, usize)> {
    places.filter_map(|at| Some(((*roll.working.get(at)?)?, at)))
}

impl KnownPeers {
    /// Takes in the response to a heartbeat that was sent at `asked`, with the last digest.
    pub fn adopt(
        &self,
        roll: Option<(Digest, Update<Roll, RollDelta>)>,
        asked: Instant,
        dead_after: Duration,
    ) {
        let mut known = self.0.write();
        if let Some((digest, update)) = roll {
            known.digest = digest;
            if let Err(why) = known.update(update) {
                tracing::error!("this node asks for the whole roll again, since {why}");
                (known.digest, known.until) = Default::default();
                return;
            }
        }
        known.until = Some(asked + dead_after.clamp(BELIEVED_FOR.0, BELIEVED_FOR.1));
    }

    /// Until then, no peer that has a secret of its own can be called.
    pub async fn await_first(&self) {
        while self.0.read().until.is_none() {
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub fn digest(&self) -> Digest {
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
            known.until.is_some_and(|it| Instant::now() < it) && known.is_working(serial)
        });
        ForNodes { working: FOR_PEERS, any: &[], is_working }
    }
}

#[cfg(test)]
mod tests {
    use protocol::delta::DeltaLog;

    use super::*;

    #[test]
    fn a_node_that_follows_by_deltas_serves_exactly_the_secrets_that_work() {
        let serial = |date| Serial { date, random: 7 };
        let steps: [&dyn Fn(&mut Roll); 6] = [
            &|roll| roll.working.extend((0..20).map(serial).map(Some)),
            &|roll| roll.working.push(Some(serial(20))),
            &|roll| roll.ended.insert(roll.working[3].take().unwrap()),
            &|roll| roll.ended.insert(roll.working[4].replace(serial(21)).unwrap()),
            // As a ledger that has been rebuilt, or has gone back.
            &|roll| roll.working.swap(1, 9),
            &|roll| (_, roll.ended) = (roll.working.truncate(18), Ended::default()),
        ];
        let (peers, mut roll, mut log) = (KnownPeers::default(), Roll::default(), None);
        for (nth, step) in steps.into_iter().enumerate() {
            step(&mut roll);
            let next = DeltaLog::new(Arc::new(roll.clone()), log.as_ref());
            let update = protocol::encoding::encode(&next.since(peers.digest()));
            let update = protocol::encoding::decode(&update).unwrap();
            assert_eq!(matches!(update, Update::Whole(_)), nth == 0);
            peers.adopt(Some((next.digest(), update)), Instant::now(), Duration::MAX);
            assert_eq!(peers.0.read().roll, roll);
            for it in (0..22).map(serial) {
                assert_eq!((peers.permissions().is_working)(it), roll.working.contains(&Some(it)));
            }
            log = Some(next);
        }
    }
}
