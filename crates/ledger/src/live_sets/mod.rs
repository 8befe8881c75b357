//! Every volume's live set, as a coordinator keeps it to give to nodes in pages.
//!
//! The sets stay as the ledger's rows have them, encoded. So starting takes no longer than reading
//! the rows, and serving a page is copying.

mod recent;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use protocol::{
    CommitNumber, Cursor, Extent, Lease, LeaseCounts, LeaseUpdate, LiveSetPage, PageSize, StripeId,
    StripeSet, Volume,
};

use self::recent::RecentChanges;

/// What an update takes in a message besides its set, roughly.
const UPDATE_OVERHEAD: usize = 20;

/// Of each volume, to tell how long its extents are.
const LEASES_SAMPLED: usize = 16;

/// A row of the table of leases.
#[derive(Clone, Debug, Default)]
pub struct CachedLease {
    /// When it last changed.
    pub commit_number: CommitNumber,
    pub bytes: u64,
    pub counts: LeaseCounts,
    pub live: Box<[u8]>,
}

#[derive(Default)]
pub struct LiveSets(BTreeMap<Volume, CachedVolume>);

#[derive(Default)]
struct CachedVolume {
    leases: BTreeMap<u32, CachedLease>,
    /// The order in which they last changed. Those that have closed and have no stripe are kept apart.
    by_commit: BTreeSet<(CommitNumber, u32)>,
    emptied: BTreeSet<(CommitNumber, u32)>,
    recent: RecentChanges,
    bytes: u64,
    stripes: u64,
}

impl CachedLease {
    fn is_closed(&self) -> bool {
        self.counts.closed == Lease::EXTENTS
    }

    fn is_emptied(&self) -> bool {
        self.is_closed() && self.counts.live == 0
    }

    fn whole(&self, block: u32) -> LeaseUpdate {
        let live = Bytes::copy_from_slice(&self.live);
        LeaseUpdate { block, extents: 0..Lease::EXTENTS, live, counts: self.counts }
    }
}

fn size_of(update: &LeaseUpdate) -> usize {
    UPDATE_OVERHEAD + update.live.len()
}

impl LiveSets {
    /// Takes in a row that was read in bulk, in no order.
    pub(crate) fn load(&mut self, lease: Lease, row: CachedLease) {
        self.0.entry(lease.volume).or_default().load(lease.block, row);
    }

    /// Takes in all that were so read since these were last brought up to date.
    pub(crate) fn merge(&mut self, newer: LiveSets) {
        for (volume, newer) in newer.0 {
            let ours = self.0.entry(volume).or_default();
            if ours.leases.is_empty() {
                *ours = newer;
            } else {
                newer.leases.into_iter().for_each(|(block, row)| ours.load(block, row));
            }
        }
    }

    /// Takes in a row that is no older than any other of its volume.
    pub(crate) fn change(&mut self, lease: Lease, row: CachedLease, size: PageSize) {
        let volume = self.0.entry(lease.volume).or_default();
        volume.recent.push(lease, volume.leases.get(&lease.block), &row, size);
        volume.insert(lease.block, row);
    }

    /// What a volume takes on the nodes.
    pub fn bytes(&self, volume: Volume) -> u64 {
        self.0.get(&volume).map_or(0, |volume| volume.bytes)
    }

    pub fn stripes_of(&self, volume: Volume) -> u64 {
        self.0.get(&volume).map_or(0, |volume| volume.stripes)
    }

    /// Those that have live stripes.
    pub fn leases_of(&self, volume: Volume) -> u64 {
        let leases = self.0.get(&volume).into_iter().flat_map(|it| it.leases.values());
        leases.filter(|it| it.counts.live > 0).count() as u64
    }

    /// An estimate, by leases of every age.
    pub fn extents_of(&self, volume: Volume) -> u64 {
        let Some(CachedVolume { leases, stripes, .. }) = self.0.get(&volume) else { return 0 };
        let live = || leases.values().filter(|it| it.counts.live > 0);
        let (mut seen, mut extents) = (0, 0);
        for lease in live().step_by(live().count().div_ceil(LEASES_SAMPLED).max(1)) {
            let set = StripeSet::from_bytes(&lease.live).unwrap_or_default();
            (seen, extents) = (seen + set.len(), extents + set.extents().count());
        }
        (*stripes as f64 * extents as f64 / seen.max(1) as f64).round() as u64
    }

    pub fn stripes(&self) -> u64 {
        self.0.values().map(|volume| volume.stripes).sum()
    }

    /// What follows these cursors, given that the sets are as of `now`. A node that has no turn
    /// gets only the recent changes of the volumes that it has whole.
    pub(crate) fn pages(
        &self,
        mut cursors: Vec<(Cursor, Volume)>,
        now: CommitNumber,
        size: PageSize,
        has_turn: bool,
    ) -> Vec<LiveSetPage> {
        // Loading one volume must not make it fall behind in those that it has whole.
        cursors.sort_by_key(|(cursor, _)| !matches!(cursor, Cursor::Whole(_)));
        let (mut room, unleased) = (size.bytes(), CachedVolume::default());
        let page = |(cursor, volume)| {
            // It could give a lease as it was before it was emptied, and nobody would take that back.
            if matches!(cursor, Cursor::First { began, .. } if began > now) {
                return None;
            }
            let cached = self.0.get(&volume).unwrap_or(&unleased);
            let (updates, rest) = cached.after(cursor, room, has_turn)?;
            room = room.saturating_sub(updates.iter().map(size_of).sum());
            Some(LiveSetPage { volume, updates, next: rest.unwrap_or(Cursor::Whole(now)) })
        };
        cursors.into_iter().filter_map(page).collect()
    }

    /// Some live stripes from this extent on, all of one lease, and where to go on from.
    pub(crate) fn stripes_from(
        &self,
        volume: Volume,
        from: Extent,
        size: PageSize,
    ) -> crate::Result<(StripeSet, Option<Extent>)> {
        let first = Lease::of(StripeId { volume, number: from.min(Extent::MAX).stripe(0) }).block;
        let leases = self.0.get(&volume).into_iter().flat_map(|it| it.leases.range(first..));
        let mut leases = leases.filter(|(_, row)| row.counts.live > 0);
        let Some((_, row)) = leases.next() else { return Ok((StripeSet::new(), None)) };
        let (stripes, rest) = StripeSet::from_bytes(&row.live)?.page(from, size.extents());
        Ok((stripes, rest.or_else(|| Some(Lease { volume, block: *leases.next()?.0 }.extent(0)))))
    }
}

impl CachedVolume {
    fn load(&mut self, block: u32, row: CachedLease) {
        self.recent.skip(row.commit_number);
        self.insert(block, row);
    }

    fn insert(&mut self, block: u32, row: CachedLease) {
        let (position, is_emptied) = ((row.commit_number, block), row.is_emptied());
        self.bytes += row.bytes;
        self.stripes += u64::from(row.counts.live);
        if let Some(old) = self.leases.insert(block, row) {
            self.by_commit.remove(&(old.commit_number, block));
            self.emptied.remove(&(old.commit_number, block));
            self.bytes -= old.bytes;
            self.stripes -= u64::from(old.counts.live);
        }
        if is_emptied { &mut self.emptied } else { &mut self.by_commit }.insert(position);
    }

    /// The next updates, and where the rest begin if there are more. They may overrun `room` by
    /// one lease, or by the recent changes.
    fn after(
        &self,
        cursor: Cursor,
        mut room: usize,
        has_turn: bool,
    ) -> Option<(Vec<LeaseUpdate>, Option<Cursor>)> {
        let after = |it: CommitNumber| (CommitNumber(it.0.saturating_add(1)), 0);
        let (first, began) = match cursor {
            Cursor::Whole(known) => (after(known), None),
            Cursor::Before(commit_number, block) => ((commit_number, block), None),
            Cursor::First { began, before } => (before, Some(began)),
        };
        let emptied = self.emptied.range(began.map_or(first, |it| first.max(after(it)))..);
        let mut changed = self.by_commit.range(first..).merge(emptied).peekable();
        if changed.peek().is_some() {
            if room == 0 {
                return None;
            }
            if let Cursor::Whole(known) = cursor
                && let Some(updates) = self.recent.since(known)
            {
                return Some((updates, None));
            }
            if !has_turn {
                return None;
            }
        }
        let mut updates = vec![];
        while let Some(&(_, block)) = changed.next_if(|_| room > 0) {
            let update = self.leases[&block].whole(block);
            room = room.saturating_sub(size_of(&update));
            updates.push(update);
        }
        let rest = changed.next().map(|&before @ (commit_number, block)| match began {
            Some(began) => Cursor::First { began, before },
            None => Cursor::Before(commit_number, block),
        });
        if began.is_some() && rest.is_none() {
            // By the last that has closed, the node knows that all which it has not heard of have.
            let last = self.leases.iter().rfind(|(_, row)| row.is_closed());
            updates.extend(last.filter(|(_, it)| it.is_emptied()).map(|(&at, it)| it.whole(at)));
        }
        Some((updates, rest))
    }
}
