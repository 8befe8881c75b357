//! What a coordinator keeps of the ledger in memory, to answer nodes and gateways from.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use protocol::{CommitNumber, LiveSet, LiveSetDelta, StripeSet, Volume, to_coordinator::View};
use tokio::time::Instant;

use crate::{Instance, leases::LeaseRow, txn::Head};

/// The ledger as of one committed transaction. It may be old, but it was true.
pub struct LedgerCache {
    pub(crate) head: Head,
    pub(crate) view: View,
    volumes: BTreeMap<Volume, CachedVolume>,
    updated: Instant,
}

/// What one transaction found and did.
pub struct Update {
    pub head: Head,
    pub view: View,
    /// In the order of their changes.
    pub leases: Vec<LeaseRow>,
}

#[derive(Default)]
struct CachedVolume {
    live_set: LiveSet,
    bytes: u64,
    blocks: BTreeMap<u32, CachedBlock>,
    by_commit: BTreeSet<(CommitNumber, u32)>,
}

struct CachedBlock {
    /// When it last changed.
    commit_number: CommitNumber,
    bytes: u64,
    dropped: u32,
}

impl LedgerCache {
    pub(crate) fn new(view: View) -> LedgerCache {
        LedgerCache {
            head: Head::default(),
            view,
            volumes: BTreeMap::new(),
            updated: Instant::now(),
        }
    }

    pub(crate) fn apply(&mut self, Update { head, view, leases }: Update) {
        (self.head, self.view, self.updated) = (head, view, Instant::now());
        for LeaseRow { lease, session, live, bytes, commit_number, dropped } in leases {
            let volume = self.volumes.entry(lease.volume).or_default();
            if let Some(old) =
                volume.blocks.insert(lease.block, CachedBlock { commit_number, bytes, dropped })
            {
                volume.by_commit.remove(&(old.commit_number, lease.block));
                volume.bytes -= old.bytes;
            }
            volume.by_commit.insert((commit_number, lease.block));
            volume.bytes += bytes;
            volume.live_set.live.remove_within(lease.extents());
            volume.live_set.live |= live;
            if session.is_none() {
                volume.live_set.closed.insert(lease.block);
            }
        }
    }

    pub fn instance(&self) -> Instance {
        self.head.instance
    }

    pub fn commit_number(&self) -> CommitNumber {
        self.head.commit_number
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// The ledger's time at that transaction.
    pub fn now(&self) -> Duration {
        self.head.now
    }

    /// How long ago that transaction was.
    pub fn age(&self) -> Duration {
        self.updated.elapsed()
    }

    pub fn is_restored(&self) -> bool {
        self.head.restored
    }

    /// How many blobs there are, and their sizes together.
    pub fn totals(&self) -> (u64, u64) {
        (self.head.blobs, self.head.bytes)
    }

    /// What each volume takes on the nodes.
    pub fn volume_bytes(&self) -> Vec<u64> {
        self.view.fleet.volumes().map(|v| self.volumes.get(&v).map_or(0, |v| v.bytes)).collect()
    }

    pub fn live_stripes(&self) -> u64 {
        self.volumes.values().map(|volume| volume.live_set.live.len()).sum()
    }

    pub fn live(&self, volume: Volume) -> StripeSet {
        self.volumes.get(&volume).map(|v| v.live_set.live.clone()).unwrap_or_default()
    }

    /// How a volume's live set has changed since a commit number, if it has.
    pub fn live_set_after(
        &self,
        volume: Volume,
        commit_number: CommitNumber,
    ) -> Option<LiveSetDelta> {
        let volume = self.volumes.get(&volume)?;
        let mut changed =
            volume.by_commit.range((commit_number.next(), 0)..).map(|&(_, block)| block).peekable();
        changed.peek()?;
        Some(volume.live_set.delta(changed.collect(), |block| volume.blocks[&block].dropped))
    }
}
