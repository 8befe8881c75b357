//! What the log is made of. A record starts on a block, and says all that replaying it takes.
//!
//! ```text
//! header, as a frame | sliver | sliver | … | zeros, up to the next block
//! ```

use std::{io, ops::Range};

use protocol::{Axis, Shard, Stripe, StripeSet};
use serde::{Deserialize, Serialize};

use crate::{
    BLOCK, Sliver,
    data_dir::Name,
    frame::{self, Seed},
    key::{Entry, Key, Partition},
    slice_file::SliceFile,
    window::Window,
};

/// Several times what the queue's limits allow.
const MAX_HEADER_BYTES: usize = 4 << 20;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Segment {
    pub number: u32,
    /// Its slivers stay in it. Otherwise they move to slice files, and it is used again.
    pub is_kept: bool,
}

/// Where a record starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub segment: Segment,
    pub block: u32,
}

impl Position {
    pub fn offset(self) -> u64 {
        u64::from(self.block) * BLOCK
    }

    /// Replay looks for headers among slivers, which may hold anything, even another store's
    /// log, and in what a recycled segment held before. So a header is valid only with this
    /// store's salt and at its own position.
    pub fn seed(self, salt: u64) -> Seed {
        Seed::from(salt) << 64 | Seed::from(self.segment.number) << 32 | Seed::from(self.block)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Header {
    /// The first block of the records that were synced together with this one.
    pub commit: u32,
    pub change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// The slivers that follow, in order, with each run of one stripe naming it once.
    Put(Vec<(Stripe, Vec<Listed>)>),
    Forget {
        removals: Vec<Removal>,
        /// Where the forgotten slivers lie, so that a crash doesn't leak their space.
        records: Vec<Position>,
        /// Only their entries are lost, so they may be salvaged.
        is_entry_lost: bool,
        /// Nobody asked for it.
        #[serde(default)]
        is_damage: bool,
    },
    /// A slice file has been written and synced.
    File(SliceFile),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    shard: Shard,
    axis: Axis,
    len: u32,
    checksum: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    pub partition: Partition,
    pub numbers: StripeSet,
    /// What the slice file loses of its `bytes`, and adds to its `dead`.
    pub bytes: u64,
    pub dead: u64,
}

impl Change {
    pub fn put(slivers: &[Sliver]) -> Change {
        let list = |sliver: &Sliver| {
            let Entry { len, checksum, .. } = Entry::of(sliver);
            Listed { shard: sliver.shard, axis: sliver.axis, len, checksum }
        };
        let runs = slivers.chunk_by(|a, b| a.stripe == b.stripe);
        Change::Put(runs.map(|run| (run[0].stripe, run.iter().map(list).collect())).collect())
    }

    /// Those whose slice file it may change.
    pub fn partitions(&self) -> Vec<Partition> {
        match self {
            Change::Put(_) => Vec::new(),
            Change::Forget { removals, .. } => removals.iter().map(|it| it.partition).collect(),
            Change::File(file) => vec![file.partition],
        }
    }

    fn listed(&self) -> impl Iterator<Item = (&Stripe, &Listed)> {
        let runs = if let Change::Put(runs) = self { &runs[..] } else { &[] };
        runs.iter().flat_map(|(stripe, run)| run.iter().map(move |listed| (stripe, listed)))
    }
}

/// A header in its place.
#[derive(Debug)]
pub struct Record {
    pub position: Position,
    pub header: Header,
    pub header_size: u32,
    /// Without the padding.
    pub size: u32,
}

impl Record {
    /// `None` if it claims more than an entry's offset can reach.
    pub fn new(position: Position, header: Header, header_size: usize) -> Option<Record> {
        let header_size = u32::try_from(header_size).ok()?;
        let mut lens = header.change.listed().map(|(_, listed)| listed.len);
        let size = lens.try_fold(header_size, u32::checked_add)?;
        drop(lens);
        Some(Record { position, header, header_size, size })
    }

    /// The record at `position`, if a sound header is there.
    pub fn read(window: &Window, salt: u64, position: Position) -> io::Result<Option<Record>> {
        let (name, start) = (Name::Segment(position.segment), position.offset());
        let read = |len| window.read_frame(name, start..start + len);
        let found = frame::read(position.seed(salt), MAX_HEADER_BYTES, read)?;
        Ok(found.and_then(|(header, size)| Record::new(position, header, size)))
    }

    /// Its blocks, as offsets in the segment.
    pub fn range(&self) -> Range<u64> {
        let start = self.position.offset();
        start..start + u64::from(self.size).next_multiple_of(BLOCK)
    }

    /// Each sliver, with its offsets in the segment.
    pub fn entries(&self) -> impl Iterator<Item = (Key, Entry, Range<u64>)> {
        let mut offset = self.header_size;
        self.header.change.listed().map(move |(&stripe, &Listed { shard, axis, len, checksum })| {
            let entry = Entry { stripe, len, checksum, in_log: Some((self.position, offset)) };
            let start = self.position.offset() + u64::from(offset);
            offset += len;
            (Key::new(stripe.id, shard, axis), entry, start..start + u64::from(len))
        })
    }
}
