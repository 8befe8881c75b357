//! A volume's last changes, each as the few extents that it touched.
//!
//! In the archive a node hears of a hundred changes a second. As whole leases, of a kilobyte each,
//! they would have the coordinators send hundreds of megabytes a second to a calm fleet.

use std::collections::VecDeque;

use protocol::{CommitNumber, Lease, LeaseUpdate, PageSize, StripeSet};

use super::{CachedLease, size_of};

/// The changes that are kept fill this part of a page: by default some thousands, which is minutes.
const SHARE_OF_A_PAGE: usize = 4;

#[derive(Default)]
pub struct RecentChanges {
    /// Every change after this commit number is here.
    after: CommitNumber,
    /// Oldest first.
    changes: VecDeque<(CommitNumber, LeaseUpdate)>,
    bytes: usize,
}

impl RecentChanges {
    pub fn push(
        &mut self,
        lease: Lease,
        old: Option<&CachedLease>,
        new: &CachedLease,
        size: PageSize,
    ) {
        let update = difference(lease, old.unwrap_or(&CachedLease::default()), new);
        let update = update.unwrap_or_else(|| new.whole(lease.block));
        self.bytes += size_of(&update);
        self.changes.push_back((new.commit_number, update));
        while self.bytes > size.bytes() / SHARE_OF_A_PAGE
            && let Some((commit_number, oldest)) = self.changes.pop_front()
        {
            self.bytes -= size_of(&oldest);
            self.skip(commit_number);
        }
    }

    /// Notes a change that isn't kept.
    pub fn skip(&mut self, commit_number: CommitNumber) {
        self.after = self.after.max(commit_number);
    }

    /// `None` if some are no longer here.
    pub fn since(&self, known: CommitNumber) -> Option<Vec<LeaseUpdate>> {
        let first = self.changes.partition_point(|(commit_number, _)| *commit_number <= known);
        let updates = self.changes.range(first..).map(|(_, update)| update.clone());
        (known >= self.after).then(|| updates.collect())
    }
}

/// The update that turns the old row, or any that came between the two, into the new.
///
/// A node may have one from between, from another coordinator. If a stripe has both come and gone
/// since the old row, there is no telling where it was, and the answer is `None`.
fn difference(lease: Lease, old: &CachedLease, new: &CachedLease) -> Option<LeaseUpdate> {
    // An open lease changes at its end.
    let [before, after] = StripeSet::without_common_start(&old.live, &new.live);
    let removed = &before - &after;
    if u64::from(old.counts.dropped) + removed.len() != u64::from(new.counts.dropped) {
        return None;
    }
    let changed = (&after - &before) | removed;
    let nth = |extent: protocol::Extent| (extent.0 - lease.extent(0).0) as u32;
    let extents = match changed.min().zip(changed.max()) {
        Some((first, last)) => nth(first.extent())..nth(last.extent()) + 1,
        None => 0..0,
    };
    let live = after.within(lease.extent(extents.start)..lease.extent(extents.end));
    let live = live.to_bytes().into();
    Some(LeaseUpdate { block: lease.block, extents, live, counts: new.counts })
}
