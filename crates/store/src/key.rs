//! What slivers are called, and what is known of each.

use std::ops::Range;

use bytes::Bytes;
use protocol::{Axis, Extent, Shard, Slice, Stripe, StripeId, StripeNumber};
use serde::{Deserialize, Serialize};

use crate::{Sliver, data_dir::Name, frame, record::Position};

/// As many as a lease has, so that one gateway fills a partition, in order. That is up to 1 GB.
const EXTENTS: u64 = 1024;

/// A sliver's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub slice: Slice,
    pub axis: Axis,
    pub number: StripeNumber,
}

impl Key {
    pub fn new(stripe: StripeId, shard: Shard, axis: Axis) -> Key {
        Key { slice: stripe.slice(shard), axis, number: stripe.number }
    }

    pub fn of(sliver: &Sliver) -> Key {
        Key::new(sliver.stripe.id, sliver.shard, sliver.axis)
    }

    pub fn partition(self) -> Partition {
        Partition::of(self.slice, self.axis, self.number.extent())
    }
}

/// The slivers that share a file: a range of extents, of one slice and axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition {
    pub slice: Slice,
    pub axis: Axis,
    pub number: u64,
}

impl Partition {
    pub fn of(slice: Slice, axis: Axis, extent: Extent) -> Partition {
        Partition { slice, axis, number: extent.0 / EXTENTS }
    }

    pub fn extents(self) -> Range<Extent> {
        let first = self.number.saturating_mul(EXTENTS);
        Extent(first)..Extent(first.saturating_add(EXTENTS))
    }

    pub fn key(self, number: StripeNumber) -> Key {
        Key { slice: self.slice, axis: self.axis, number }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub stripe: Stripe,
    pub len: u32,
    pub checksum: u32,
    /// Its record, and its offset there. `None` if the sliver is in its slice file.
    pub in_log: Option<(Position, u32)>,
}

impl Entry {
    pub fn of(sliver: &Sliver) -> Entry {
        let (len, checksum) = (sliver.bytes.len() as u32, frame::checksum(&sliver.bytes));
        Entry { stripe: sliver.stripe, len, checksum, in_log: None }
    }

    pub fn record(&self) -> Option<Position> {
        self.in_log.map(|(record, _)| record)
    }

    /// Where its sliver is: in the log, or else from this offset of this slice file.
    pub fn location(&self, in_file: Option<(Name, u64)>) -> Option<(Name, Range<u64>)> {
        let in_log = self.in_log.map(|(record, offset)| {
            (Name::Segment(record.segment), record.offset() + u64::from(offset))
        });
        let (name, start) = in_log.or(in_file)?;
        Some((name, start..start.saturating_add(self.len.into())))
    }

    /// Whether these are the bytes that were put.
    pub fn matches(&self, sliver: &[u8]) -> bool {
        sliver.len() == self.len as usize && frame::checksum(sliver) == self.checksum
    }
}

/// An entry on its way to a slice file, with the sliver if that is to go there too.
#[derive(Clone, Debug)]
pub struct Item {
    pub entry: Entry,
    pub bytes: Option<Bytes>,
}

impl Item {
    pub fn number(&self) -> StripeNumber {
        self.entry.stripe.id.number
    }

    pub fn sliver(self, slice: Slice, axis: Axis) -> Option<Sliver> {
        Some(Sliver { stripe: self.entry.stripe, shard: slice.shard, axis, bytes: self.bytes? })
    }

    pub fn bytes_in_memory(&self) -> u64 {
        self.bytes.as_ref().map_or(0, |bytes| bytes.len() as u64)
    }
}
