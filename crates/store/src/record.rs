//! What the log is made of. A record starts on a block, and says all that replaying it takes.
//!
//! ```text
//! header, as a frame | sliver | sliver | … | zeros, up to the next block
//! ```

use std::{io, ops::Range};

use bytes::Bytes;
use protocol::{Axis, Shard, Slice, Stripe, StripeSet};
use serde::{Deserialize, Serialize};

use crate::{
    Sliver,
    disk::BLOCK,
    frame::{self, Seed},
    index::{Entry, Key},
};

/// Several times what the queue's limits allow. A greater length is garbage, and isn't read.
const MAX_HEADER_BYTES: usize = 2 << 20;

/// Where a record starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub segment: u32,
    pub block: u32,
}

impl Position {
    pub fn offset(self) -> u64 {
        u64::from(self.block) * BLOCK
    }

    /// Replay looks for headers among slivers, which may hold anything, even another store's
    /// log. So a header is valid only with this store's salt and at its own position.
    pub fn seed(self, salt: u64) -> Seed {
        Seed::from(salt) << 64 | Seed::from(self.segment) << 32 | Seed::from(self.block)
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
    },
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
    pub slice: Slice,
    /// By axis.
    pub numbers: [StripeSet; 2],
    /// What the slice holds afterwards. A difference wouldn't replay, since the records
    /// that added those bytes may have been punched out.
    pub bytes_left: u64,
}

impl Change {
    pub fn put(slivers: &[Sliver]) -> Change {
        let list = |sliver: &Sliver| Listed {
            shard: sliver.shard,
            axis: sliver.axis,
            len: sliver.bytes.len() as u32,
            checksum: frame::checksum(&sliver.bytes),
        };
        let runs = slivers.chunk_by(|a, b| a.stripe == b.stripe);
        Change::Put(runs.map(|run| (run[0].stripe, run.iter().map(list).collect())).collect())
    }

    fn listed(&self) -> impl Iterator<Item = (&Stripe, &Listed)> {
        let runs = match self {
            Change::Put(runs) => &runs[..],
            Change::Forget { .. } => &[],
        };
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

    /// The record at `position`, if a sound header is there. `read` gives so many bytes from there.
    pub fn parse(
        salt: u64,
        position: Position,
        mut read: impl FnMut(usize) -> io::Result<Bytes>,
    ) -> io::Result<Option<Record>> {
        let mut bytes = read(BLOCK as usize)?;
        let longest = frame::claimed_lens(&bytes).filter(|&len| len <= MAX_HEADER_BYTES).max();
        if let Some(size) = longest.map(frame::size).filter(|&size| size > bytes.len()) {
            bytes = read(size)?;
        }
        Ok(frame::decode(position.seed(salt), &bytes).and_then(|body| {
            Record::new(position, postcard::from_bytes(body).ok()?, frame::size(body.len()))
        }))
    }

    /// Its blocks, as offsets in the segment.
    pub fn extent(&self) -> Range<u64> {
        let start = self.position.offset();
        start..start + u64::from(self.size).next_multiple_of(BLOCK)
    }

    pub fn entries(&self) -> impl Iterator<Item = (Key, Entry)> {
        let mut offset = self.header_size;
        self.header.change.listed().map(move |(&stripe, &Listed { shard, axis, len, checksum })| {
            let entry = Entry { stripe, record: self.position, offset, len, checksum };
            offset += len;
            (Key::new(stripe.id, shard, axis), entry)
        })
    }
}
