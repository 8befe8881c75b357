//! Keeping the slivers that a holder has missed, and delivering them when it is back.
//!
//! In a large fleet each stripe's repair has other helpers. So a node that was away for seconds would
//! have the whole fleet dialled for a few megabytes, which the gateways had in hand. Nothing relies on
//! this: the node heals whatever doesn't come (`journal/a-fault-at-the-peak.md`).

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::{ClusterVersion, Epoch, Many, NodeId, to_node::Put};
use tokio::time::{Instant, sleep};
use wire::Peer;

use crate::{
    Client, PAUSE, SILENT_AFTER, failures::flatten, grouping::FULL_CALL, memory::MemoryPermit,
};

/// Fewer nodes than this soon have connections to each other, so their repairs cost little.
const LARGE_FLEET: usize = 256;

/// A reboot is over by then.
const KEPT_FOR: Duration = Duration::from_secs(120);

/// To one node. It begins to heal itself within seconds of its return.
const CALLS_AT_ONCE: usize = 4;

/// Of memory, beside a stripe's slivers.
const OVERHEAD: usize = 512;

#[derive(Default)]
pub struct Redelivery {
    /// Oldest first. A node is listed for as long as it has a task.
    owed: Mutex<BTreeMap<NodeId, VecDeque<Owed>>>,
    delivered: AtomicU64,
}

/// One stripe's slivers for one holder.
struct Owed {
    put: Put,
    body: Vec<Bytes>,
    since: Instant,
    memory: MemoryPermit,
}

impl Redelivery {
    /// Says whether the node needs a task.
    fn add(&self, node: NodeId, owed: Owed) -> bool {
        let mut all = self.owed.lock();
        let is_first = !all.contains_key(&node);
        all.entry(node).or_default().push_back(owed);
        is_first
    }

    /// Forgets what is too old, or was for another committee. If nothing is left, the task must end.
    fn owes(&self, node: NodeId, epoch: Option<Epoch>) -> bool {
        let mut all = self.owed.lock();
        let Entry::Occupied(mut line) = all.entry(node) else { return false };
        let is_stale = |it: &mut Owed| it.since.elapsed() > KEPT_FOR || Some(it.put.epoch) != epoch;
        while line.get_mut().pop_front_if(is_stale).is_some() {}
        let is_empty = line.get().is_empty();
        if is_empty {
            line.remove();
        }
        !is_empty
    }

    /// The oldest that fit in a call.
    fn take(&self, node: NodeId, epoch: Option<Epoch>) -> Vec<Owed> {
        let (mut all, mut taken, mut bytes) = (self.owed.lock(), vec![], 0);
        while taken.len() < Put::MOST_AT_ONCE
            && bytes < FULL_CALL
            && let Some(owed) = all.get_mut(&node).and_then(VecDeque::pop_front)
        {
            if Some(owed.put.epoch) == epoch {
                bytes += owed.memory.bytes();
                taken.push(owed);
            }
        }
        taken
    }

    /// Makes one call, and says whether it has worked. If not, its slivers are still owed.
    async fn deliver(&self, node: NodeId, peer: &Peer, owed: Vec<Owed>) -> bool {
        let call = Many(owed.iter().map(|it| it.put.clone()).collect());
        let body = owed.iter().flat_map(|it| it.body.iter().cloned()).collect();
        let Ok((acks, _)) = flatten(peer.within(Put::WITHIN, peer.exchange(&call, body)).await)
        else {
            let mut all = self.owed.lock();
            owed.into_iter().rev().for_each(|it| all.entry(node).or_default().push_front(it));
            return false;
        };
        self.delivered.fetch_add(acks.iter().flatten().count() as u64, Relaxed);
        true
    }
}

impl Client {
    /// How many times a holder that had missed a stripe has been given its slivers later.
    pub fn redeliveries(&self) -> u64 {
        self.redelivery.delivered.load(Relaxed)
    }

    /// For a stripe that has had its quorum without this holder. It takes only memory that is idle.
    pub(crate) fn redeliver(self: &Arc<Self>, node: NodeId, put: Put, body: Vec<Bytes>) {
        let is_worth_it = self.view().is_ok_and(|view| {
            view.fleet.members.len() >= LARGE_FLEET && view.fleet.version >= ClusterVersion::V13
        });
        let len = body.iter().map(Bytes::len).sum::<usize>();
        if is_worth_it
            && len > 0
            && let Some(memory) = self.memory.borrow_for_long(len + OVERHEAD)
        {
            let put = Put { sent_before: vec![], query: None, ..put };
            if self.redelivery.add(node, Owed { put, body, since: Instant::now(), memory }) {
                host::spawn(self.clone().deliver_owed(node));
            }
        }
    }

    async fn deliver_owed(self: Arc<Self>, node: NodeId) {
        let redelivery = &self.redelivery;
        loop {
            let fleet = self.view().ok().map(|it| it.fleet);
            let epoch = fleet.as_ref().map(|it| it.epoch);
            let Some(fleet) = redelivery.owes(node, epoch).then_some(fleet).flatten() else {
                return;
            };
            let peer = self.writing.member(fleet.member(node));
            if peer.is_down() || peer.quiet_for() >= SILENT_AFTER {
                sleep(PAUSE).await;
                continue;
            }
            let calls = (0..CALLS_AT_ONCE).map(|_| redelivery.take(node, epoch));
            let calls = Vec::from_iter(calls.filter(|it| !it.is_empty()));
            let calls = calls.into_iter().map(|owed| redelivery.deliver(node, &peer, owed));
            // It may be starting, or its disk may be full.
            if join_all(calls).await.contains(&false) {
                sleep(SILENT_AFTER).await;
            }
        }
    }
}
