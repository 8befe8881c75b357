//! The live set: which stripes of a volume must be kept, and which can never be live again.
//!
//! A node reads a volume's leases in the order in which they last changed, a page at a time. A
//! lease that changes meanwhile moves to the end of that order, and is read again. So a node that
//! reaches the end has the volume as of one commit number, whichever coordinators gave the pages.
//! Starting, catching up and keeping up differ only in where its [`Cursor`] stands.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BadStripeSet, CommitNumber, Extent, StripeId, StripeNumber, StripeSet, Volume};

/// A block of extents that one gateway may use, until the ledger closes it for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub volume: Volume,
    pub block: u32,
}

impl Lease {
    pub const EXTENTS: u32 = 1024;

    /// The last that a volume can lease.
    pub const LAST_BLOCK: u32 = u32::MAX - 1;

    /// All numbers beyond the last block count as the next one's, which is never leased.
    pub fn of(stripe: StripeId) -> Lease {
        Lease { volume: stripe.volume, block: block_of(stripe.number.extent()) }
    }

    pub fn extents(self) -> Range<Extent> {
        extents_of(self.block)
    }

    /// The extent that has this many before it in the block.
    pub fn extent(self, nth: u32) -> Extent {
        Extent(self.extents().start.0 + u64::from(nth))
    }
}

fn block_of(extent: Extent) -> u32 {
    (extent.0 / u64::from(Lease::EXTENTS)).try_into().unwrap_or(u32::MAX)
}

fn extents_of(block: u32) -> Range<Extent> {
    let first = u64::from(block) * u64::from(Lease::EXTENTS);
    Extent(first)..Extent(first + u64::from(Lease::EXTENTS))
}

/// How much of a volume's live set a node has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cursor {
    /// All of it, as of this commit number.
    Whole(CommitNumber),
    /// The leases whose last change comes before that of this commit number to this block.
    Before(CommitNumber, u32),
    /// The same, for a node that had nothing at commit `began`. It needn't hear of the leases that had
    /// closed and been emptied by then, and which pile up over the years. From version 13.
    First { began: CommitNumber, before: (CommitNumber, u32) },
}

impl Cursor {
    /// What a coordinator takes it for, whose sets are as of this commit.
    pub fn begun_at(self, now: CommitNumber) -> Cursor {
        match self == Cursor::default() {
            true => Cursor::First { began: now, before: (CommitNumber(0), 0) },
            false => self,
        }
    }
}

impl Default for Cursor {
    fn default() -> Cursor {
        Cursor::Before(CommitNumber(0), 0)
    }
}

/// The new state of a lease, or of those of its extents that have changed.
///
/// Its set stays encoded from the ledger's row to the node, so that a coordinator only copies it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseUpdate<Set = Bytes> {
    pub block: u32,
    /// Counted from the block's first.
    pub extents: Range<u32>,
    /// Their stripes that are certified and not dropped.
    pub live: Set,
    pub counts: LeaseCounts,
}

/// Figures for the whole of a lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaseCounts {
    pub live: u32,
    /// Stripes that have been live and are no more.
    pub dropped: u32,
    /// Nothing more will be certified in its first so many extents.
    pub closed: u32,
}

/// What follows a cursor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveSetPage<Set = Bytes> {
    pub volume: Volume,
    pub updates: Vec<LeaseUpdate<Set>>,
    pub next: Cursor,
}

impl<Set> LiveSetPage<Set> {
    /// With this page the node has the whole volume, as of the response that brought it.
    pub fn is_last(&self) -> bool {
        matches!(self.next, Cursor::Whole(_))
    }
}

impl LiveSetPage {
    pub fn decode(&self) -> Result<LiveSetPage<StripeSet>, BadStripeSet> {
        let decode = |LeaseUpdate { block, extents, live, counts }: &LeaseUpdate| {
            let (extents, live) = (extents.clone(), StripeSet::from_bytes(live)?);
            Ok(LeaseUpdate { block: *block, extents, live, counts: *counts })
        };
        let updates = self.updates.iter().map(decode).collect::<Result<_, _>>()?;
        Ok(LiveSetPage { volume: self.volume, updates, next: self.next })
    }
}

/// A node's copy of one volume's live set.
#[derive(Debug, Default)]
pub struct LiveSet {
    cursor: Cursor,
    live: StripeSet,
    /// The blocks whose extents have all closed: these, and all up to that one which are not open.
    closed: BTreeSet<u32>,
    closed_through: Option<u32>,
    /// The other blocks that have been leased, each with how many of its extents have.
    open: BTreeMap<u32, u32>,
    /// Stripes that it has seen dropped, for as long as their extents are open.
    dropped: StripeSet,
}

/// What a page did to a live set.
#[derive(Debug, Default, PartialEq)]
pub struct Applied {
    pub added: StripeSet,
    pub removed: StripeSet,
    /// Stripes that were live, and that the ledger has neither kept nor remembers dropping. Any at
    /// all prove that it has been rolled back.
    pub forgotten: u64,
}

impl LiveSet {
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    pub fn live(&self) -> &StripeSet {
        &self.live
    }

    /// Saves most of its memory where the store holds the same stripes. Nothing else changes.
    pub fn share(&mut self, held: &StripeSet) {
        self.live.share(held);
    }

    pub fn apply(&mut self, page: LiveSetPage<StripeSet>) -> Applied {
        let mut applied = Applied::default();
        for LeaseUpdate { block, extents, live, counts } in page.updates {
            let lease = Lease { volume: page.volume, block };
            let before = self.live.within(lease.extent(extents.start)..lease.extent(extents.end));
            let (added, removed) = (&live - &before, before - &live);
            self.live -= &removed;
            self.live |= &added;
            self.dropped |= &removed;
            self.dropped -= &added;

            let unexplained = removed.len().saturating_sub(counts.dropped.into());
            let unknown =
                self.live.within(lease.extents()).len().saturating_sub(counts.live.into());
            applied.forgotten += unexplained + unknown;
            applied.added |= added;
            applied.removed |= removed;

            if counts.closed == Lease::EXTENTS {
                self.open.remove(&block);
                self.closed.insert(block);
            } else {
                self.closed.remove(&block);
                self.open.insert(block, counts.closed);
            }
        }
        self.cursor = page.next;
        if let Cursor::Whole(_) = self.cursor {
            // Blocks are leased in order, so those that a recovered ledger has skipped never will be.
            self.closed_through = self.last_closed();
            self.closed.clear();
        }
        self.dropped -= &self.garbage(&self.dropped);
        applied
    }

    /// Those of these stripes that are not live and never will be (rule 2). Since an extent never
    /// reopens, an old snapshot can only find too few.
    pub fn garbage(&self, held: &StripeSet) -> StripeSet {
        let not_live = held - &self.live;
        not_live.extents().filter(|&(extent, _)| self.is_closed(extent)).collect()
    }

    /// Whether a stripe is garbage, or has been dropped and only waits for its extent to close.
    pub fn has_ended(&self, number: StripeNumber) -> bool {
        self.dropped.contains(number) || !self.garbage(&[number].into()).is_empty()
    }

    fn is_closed(&self, extent: Extent) -> bool {
        let block = block_of(extent);
        match self.open.get(&block) {
            Some(&closed) => extent.0 < extents_of(block).start.0 + u64::from(closed),
            None => Some(block) <= self.closed_through || self.closed.contains(&block),
        }
    }

    fn last_closed(&self) -> Option<u32> {
        self.closed_through.max(self.closed.last().copied())
    }

    pub fn baseline(&self) -> Baseline {
        let open = self.open.keys().map(|&block| (block, self.live.within(extents_of(block))));
        Baseline { last_closed: self.last_closed(), open: open.collect() }
    }
}

/// Tells the stripes that were live at some moment from those that have been certified since.
///
/// Only open leases gain stripes, so it need not be a second copy of the live set.
#[derive(Debug)]
pub struct Baseline {
    last_closed: Option<u32>,
    open: BTreeMap<u32, StripeSet>,
}

impl Baseline {
    /// Those of these live stripes, all of one lease, that were live already.
    pub fn older_of(&self, live: &StripeSet) -> StripeSet {
        let block = live.min().map(|first| block_of(first.extent()));
        match block.and_then(|block| self.open.get(&block)) {
            Some(then) => live & then,
            None if block <= self.last_closed => live.clone(),
            None => StripeSet::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Range<u32> = 0..Lease::EXTENTS;
    const CLOSED: u32 = Lease::EXTENTS;

    /// One stripe of each of these extents.
    fn set(extents: &[u64]) -> StripeSet {
        extents.iter().map(|&extent| Extent(extent).stripe(7)).collect()
    }

    /// The counts are of live stripes, dropped stripes and closed extents.
    fn apply(to: &mut LiveSet, block: u32, of: Range<u32>, live: &[u64], n: [u32; 3]) -> Applied {
        let counts = LeaseCounts { live: n[0], dropped: n[1], closed: n[2] };
        let updates = vec![LeaseUpdate { block, extents: of, live: set(live), counts }];
        to.apply(LiveSetPage { volume: Volume(0), updates, next: Cursor::default() })
    }

    #[test]
    fn garbage_takes_a_closed_extent_and_a_stripe_that_is_not_live() {
        let mut live_set = LiveSet::default();
        apply(&mut live_set, 0, ALL, &[1], [1, 0, CLOSED]);
        apply(&mut live_set, 1, ALL, &[1025], [1, 0, 3]);
        let held = set(&[1, 2, 1025, 1026, 1027, 5000, u32::MAX.into()]);
        assert_eq!(live_set.garbage(&held), set(&[2, 1026]));
    }

    #[test]
    fn a_block_that_a_recovered_ledger_has_skipped_is_closed_once_the_set_is_whole() {
        let (mut live_set, held) = (LiveSet::default(), set(&[1, 1025, 3000, 5000]));
        apply(&mut live_set, 1, ALL, &[], [0, 0, 0]);
        apply(&mut live_set, 3, ALL, &[], [0, 0, CLOSED]);
        assert_eq!(live_set.garbage(&held), set(&[]));
        let next = Cursor::Whole(CommitNumber(1));
        live_set.apply(LiveSetPage { volume: Volume(0), updates: vec![], next });
        assert_eq!(live_set.garbage(&held), set(&[1, 3000]));
    }

    #[test]
    fn an_update_replaces_the_extents_that_it_names_and_no_others() {
        let mut live_set = LiveSet::default();
        apply(&mut live_set, 1, ALL, &[1024, 1025, 1026, 1030], [4, 0, 0]);
        let applied = apply(&mut live_set, 1, 1..4, &[1026, 1027], [4, 1, 0]);
        assert_eq!(applied, Applied { added: set(&[1027]), removed: set(&[1025]), forgotten: 0 });
        assert_eq!(*live_set.live(), set(&[1024, 1026, 1027, 1030]));
    }

    #[test]
    fn stripes_that_the_ledger_neither_has_nor_has_dropped_are_counted() {
        let forgotten = |extents, live: &[u64], counts| {
            let mut live_set = LiveSet::default();
            // Drops from one lease don't explain what has gone from another.
            apply(&mut live_set, 1, ALL, &[], [0, 500, CLOSED]);
            apply(&mut live_set, 0, ALL, &[1, 2, 3], [3, 0, 0]);
            apply(&mut live_set, 0, extents, live, counts).forgotten
        };
        assert_eq!(forgotten(ALL, &[4], [1, 3, 0]), 0);
        assert_eq!(forgotten(ALL, &[4], [1, 1, 0]), 2);
        // A ledger that has gone back sends no news of the extents that it never heard of.
        assert_eq!(forgotten(0..0, &[], [1, 0, CLOSED]), 2);
    }

    #[test]
    fn a_baseline_leaves_out_what_open_and_later_leases_have_gained() {
        let mut live_set = LiveSet::default();
        apply(&mut live_set, 0, ALL, &[1], [1, 0, 0]);
        apply(&mut live_set, 1, ALL, &[1024], [1, 0, CLOSED]);
        let baseline = live_set.baseline();
        for (live, older) in [(&[1, 2][..], &[1][..]), (&[1024], &[1024]), (&[2048], &[])] {
            assert_eq!(baseline.older_of(&set(live)), set(older));
        }
    }
}
