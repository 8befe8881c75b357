//! The slices that have lost a sliver to damage. Nobody repairs one that is only kept for a
//! successor, and nothing else shows that it is incomplete. So the log and checkpoints have them.

use std::{collections::BTreeSet, mem};

use protocol::{Lease, Slice, StripeId};

use crate::key::Partition;

#[derive(Default)]
pub struct Damaged {
    all: BTreeSet<Slice>,
    /// Those that the node has yet to hear of.
    new: BTreeSet<Slice>,
    /// Some have been dismissed, and a restart would bring them back.
    needs_checkpoint: bool,
    /// The leases in which a checksum has failed, and that the node has yet to hear of.
    rotten: BTreeSet<(Slice, u32)>,
}

impl Damaged {
    pub fn note(&mut self, slices: impl IntoIterator<Item = Slice>) {
        for slice in slices {
            self.all.insert(slice);
            self.new.insert(slice);
        }
    }

    pub fn note_rot(&mut self, partitions: impl IntoIterator<Item = Partition>) {
        self.rotten.extend(partitions.into_iter().map(|it| {
            let first = StripeId { volume: it.slice.volume, number: it.extents().start.stripe(0) };
            (it.slice, Lease::of(first).block)
        }));
    }

    pub fn take_rotten(&mut self) -> BTreeSet<(Slice, u32)> {
        mem::take(&mut self.rotten)
    }

    pub fn take_new(&mut self) -> BTreeSet<Slice> {
        mem::take(&mut self.new)
    }

    pub fn dismiss_all_but(&mut self, kept: &BTreeSet<Slice>) {
        let before = self.all.len();
        self.all.retain(|slice| kept.contains(slice) || self.new.contains(slice));
        self.needs_checkpoint |= self.all.len() < before;
    }

    pub fn take_need_for_checkpoint(&mut self) -> bool {
        mem::take(&mut self.needs_checkpoint)
    }

    pub fn all(&self) -> Vec<Slice> {
        self.all.iter().copied().collect()
    }
}
