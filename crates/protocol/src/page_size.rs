//! The bound on every message and every step of work that would otherwise grow with the archive.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Extent, Lease};

/// Real clusters use the default. The simulator draws smaller ones, so that its dozen blobs take
/// as many pages as an archive's millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageSize(pub u32);

impl Default for PageSize {
    /// It takes 2 ms on a gigabit link, so neither a heartbeat nor an editor waits long behind one.
    fn default() -> PageSize {
        PageSize(256 << 10)
    }
}

impl PageSize {
    /// Of live sets, in one heartbeat response.
    pub fn bytes(self) -> usize {
        self.0.max(1) as usize
    }

    /// In one repair pass, inventory query or deletion. A query goes to a thousand nodes, and by
    /// default this many extents are about a gigabyte on each: minutes of repair.
    pub fn extents(self) -> usize {
        self.bytes().div_ceil(64)
    }

    /// How many spans a node compares with its disk before it lets others have its lock.
    pub fn spans(self) -> usize {
        self.bytes().div_ceil(1024)
    }

    /// That many spans, from the one with this extent on.
    pub fn step_from(self, extent: Extent) -> Range<Extent> {
        let Range { start, end } = self.span_of(extent);
        start..Extent(start.0 + (end.0 - start.0) * self.spans() as u64)
    }

    /// The run of extents, around this one, for which a node keeps one tally of what it lacks. It
    /// lies within one lease.
    pub fn span_of(self, extent: Extent) -> Range<Extent> {
        let width = self.extents().next_power_of_two().min(Lease::EXTENTS as usize) as u64;
        let first = extent.0 - extent.0 % width;
        Extent(first)..Extent(first + width)
    }
}
