//! What a coordinator keeps of the ledger in memory, to answer nodes and gateways from.

use std::time::Duration;

use protocol::{
    ClusterVersion, CommitNumber, Cursor, Extent, LiveSetPage, PageSize, StripeSet, Volume,
    catalog::Stamp, to_coordinator::View,
};
use tokio::time::Instant;

use crate::{
    Commits, Instance, LedgerSummary, Result, Tail, leases::LeaseRow, live_sets::LiveSets,
    txn::Head,
};

/// A commit holds the lock, so nothing ages while it takes its time. But an answer that is later than
/// this may have lain in the socket of a coordinator that was frozen.
const SLOW_COMMIT: Duration = Duration::from_secs(1);

/// The ledger as of one committed transaction. It may be old, but it was true.
pub struct LedgerCache {
    pub(crate) head: Head,
    pub(crate) view: View,
    commits: Commits,
    live_sets: LiveSets,
    tail: Option<Tail>,
    updated: Instant,
    resumed: Duration,
}

/// What one transaction found and did.
pub struct Update {
    pub head: Head,
    pub view: View,
    pub commits: Commits,
    /// What its connection had read beforehand, without the lock.
    pub backlog: LiveSets,
    /// The leases that have changed since.
    pub leases: Vec<LeaseRow>,
    pub tail: Option<Tail>,
    /// When it asked to commit.
    pub ended: Instant,
    pub round_trips: u64,
}

impl LedgerCache {
    pub(crate) fn new(view: View) -> LedgerCache {
        LedgerCache {
            head: Head::default(),
            view,
            commits: Commits::default(),
            live_sets: LiveSets::default(),
            tail: None,
            updated: Instant::now(),
            resumed: Duration::ZERO,
        }
    }

    pub(crate) fn apply(&mut self, update: Update) {
        let Update { head, view, commits, backlog, mut leases, tail, ended, .. } = update;
        let updated = Instant::now().min(ended + SLOW_COMMIT);
        if self.age() >= Stamp::STALL || head.now >= self.head.now + Stamp::STALL {
            self.resumed = head.now;
        }
        self.tail = tail.or(self.tail.take().filter(|_| head.instance == self.head.instance));
        (self.head, self.view, self.updated) = (head, view, updated);
        self.commits = commits;
        self.live_sets.merge(backlog);
        leases.sort_by_key(|row| row.commit_number);
        for row in leases {
            self.live_sets.change(row.lease, row.cached(), self.page_size());
        }
    }

    pub fn instance(&self) -> Instance {
        self.head.instance
    }

    pub fn commit_number(&self) -> CommitNumber {
        self.head.commit_number
    }

    /// As of the last transaction on this instance that has [kept](crate::Txn::keep_tail) one.
    pub fn tail(&self) -> Option<&Tail> {
        self.tail.as_ref().filter(|_| !self.is_restored())
    }

    pub fn commits(&self) -> &Commits {
        &self.commits
    }

    /// If it does, either the cache is behind, or the ledger has gone back.
    pub fn lacks(&self, seen: CommitNumber) -> bool {
        self.commits.lacks(&self.view.fleet.history, seen)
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

    /// The ledger's time after the last stall that this coordinator has seen, or may have missed.
    pub fn resumed(&self) -> Duration {
        self.resumed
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
        self.view.fleet.volumes().map(|volume| self.live_sets.bytes(volume)).collect()
    }

    pub fn summary(&self) -> LedgerSummary {
        let stripes = self.view.fleet.volumes().map(|it| self.live_sets.stripes_of(it)).collect();
        LedgerSummary {
            head: self.head,
            view: self.view.clone(),
            bytes: self.volume_bytes(),
            stripes,
        }
    }

    /// About how many extents each volume has. It reads some of the live sets.
    pub fn volume_extents(&self) -> Vec<u64> {
        self.view.fleet.volumes().map(|volume| self.live_sets.extents_of(volume)).collect()
    }

    pub fn volume_leases(&self) -> Vec<u64> {
        self.view.fleet.volumes().map(|volume| self.live_sets.leases_of(volume)).collect()
    }

    pub fn live_stripes(&self) -> u64 {
        self.live_sets.stripes()
    }

    /// Some of a volume's live stripes from this extent on, and where to go on from.
    pub fn live_page(&self, volume: Volume, from: Extent) -> Result<(StripeSet, Option<Extent>)> {
        self.live_sets.stripes_from(volume, from, self.page_size())
    }

    /// What follows a node's cursors. Without a turn, that is only recent changes.
    pub fn pages_after(
        &self,
        mut cursors: Vec<(Cursor, Volume)>,
        has_turn: bool,
    ) -> Vec<LiveSetPage> {
        if self.view.fleet.version >= ClusterVersion::V13 {
            cursors.iter_mut().for_each(|(it, _)| *it = it.begun_at(self.commit_number()));
        }
        self.live_sets.pages(cursors, self.commit_number(), self.page_size(), has_turn)
    }

    fn page_size(&self) -> PageSize {
        self.view.fleet.settings.page_size
    }
}
