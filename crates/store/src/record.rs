//! What the log is made of. A record starts on a block, and says all that replaying it takes.
//!
//! ```text
//! header, as a frame | sliver | sliver | … | zeros, up to the next block
//! ```
//!
//! One whose header answers for slivers in other blocks ends with a footer, for when the header is
//! damaged: one more copy, its length, and the record's first block.

use std::{collections::BTreeSet, io, mem, ops::Range};

use protocol::{Axis, Purpose, Shard, Stripe, StripeSet};
use serde::{Deserialize, Serialize};

use crate::{
    BLOCK, Cache, Sliver,
    aside::Unread,
    data_dir::Name,
    frame::{self, Seed},
    key::{Entry, Key, Partition},
    removal::Unwanted,
    slice_file::SliceFile,
    window::Window,
};

/// What follows the copy in a footer.
const FOOTER_TAIL: u64 = 8;

/// How far a footer is looked for, and how much is read at once.
const MAX_RECORD_BYTES: u64 = 64 << 20;
const SEARCHED_AT_ONCE: u64 = 256 << 10;

/// In the place of a [filler](fillers)'s commit.
const NO_COMMIT: u32 = u32::MAX;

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
    #[serde(default)]
    pub has_footer: bool,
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
        #[serde(default)]
        doubts: Doubts,
    },
    /// A slice file has been written and synced.
    File(SliceFile),
}

/// The slivers that are [doubted](crate::doubts) from now on, and those that no longer are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Doubts {
    pub raised: Unwanted,
    pub cleared: Unwanted,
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

    pub fn forget(removals: Vec<Removal>, records: BTreeSet<Position>, is_damage: bool) -> Change {
        let (records, doubts) = (Vec::from_iter(records), Doubts::default());
        Change::Forget { removals, records, is_entry_lost: false, is_damage, doubts }
    }

    /// A large repair's slivers are only in their slice file. A flush's can be replayed without it.
    pub fn needs_footer(&self, purpose: Purpose) -> bool {
        let is_repair = !matches!(purpose, Purpose::Upload | Purpose::Control);
        self.listed().nth(1).is_some() || matches!(self, Change::File(_)) && is_repair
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

    /// The record that should be at `position`, if its header or its footer is sound.
    pub fn read(window: &Window, salt: u64, position: Position) -> io::Result<Option<Record>> {
        Record::read_next(window, salt, position, &mut Unread::default())
    }

    /// The same for a walk through a segment, which notes a block that begins none. A record is
    /// likely only after another, or on a bad sector, so no other block has a footer looked for.
    pub fn read_next(
        window: &Window,
        salt: u64,
        position: Position,
        unread: &mut Unread,
    ) -> io::Result<Option<Record>> {
        let (name, start) = (Name::Segment(position.segment), position.offset());
        let read = |len| window.read_frame(name, start..start + len);
        let had_met_one = window.has_met_bad_block.replace(false);
        let found = frame::read(position.seed(salt), MAX_HEADER_BYTES, read);
        let is_bad = window.has_met_bad_block.get();
        window.has_met_bad_block.set(had_met_one || is_bad);
        // It may be what the block had before, so it is kept like any other that begins no record.
        let found = found?.filter(|(header, _): &(Header, _)| header.commit != NO_COMMIT);
        let found = match found {
            // It has been given back.
            None if window.is_hole(name, start)? => return Ok(None),
            None if window.cache == Cache::Use => {
                return Record::read_next(&window.around_cache(), salt, position, unread);
            }
            None if is_bad || !unread.is_in_run => find_footer(window, salt, position)?,
            found => found,
        };
        let record = found.and_then(|(header, size)| Record::new(position, header, size));
        match record {
            Some(_) => unread.is_in_run = false,
            None => unread.block(position),
        }
        Ok(record)
    }

    /// Whether it is there as it was written.
    pub fn has_whole_header(window: &Window, salt: u64, position: Position) -> io::Result<bool> {
        let (name, start) = (Name::Segment(position.segment), position.offset());
        let read = |len| window.read_frame(name, start..start + len);
        Ok(frame::whole_size(position.seed(salt), MAX_HEADER_BYTES, read)?.is_some())
    }

    pub fn is_filler(window: &Window, salt: u64, position: Position) -> io::Result<bool> {
        let (name, start) = (Name::Segment(position.segment), position.offset());
        let header = frame::parse(position.seed(salt), &window.read(name, start..start + BLOCK)?);
        Ok(header.is_some_and(|it: Header| it.commit == NO_COMMIT))
    }

    /// Its blocks, as offsets in the segment.
    pub fn range(&self) -> Range<u64> {
        let (start, size) = (self.position.offset(), u64::from(self.size));
        let header = u64::from(self.header_size);
        let size = match self.footer_size() {
            0 => size,
            // It shares no block with the header.
            footer => size.max(header.next_multiple_of(BLOCK)) + footer,
        };
        start..start + size.next_multiple_of(BLOCK)
    }

    /// Zero if it has none.
    pub fn footer_size(&self) -> u64 {
        let copy = frame::one_copy(self.header_size as usize).len() as u64;
        if self.header.has_footer { copy + FOOTER_TAIL } else { 0 }
    }

    /// All that follows its slivers, given its header.
    pub fn ending(&self, frame: &[u8]) -> Vec<u8> {
        let copy = &frame[frame::one_copy(frame.len())];
        let tail = [copy.len() as u32, self.position.block].map(u32::to_le_bytes);
        let footer = self.header.has_footer.then(|| [copy, tail.as_flattened()].concat());
        let (footer, Range { start, end }) = (footer.unwrap_or_default(), self.range());
        let mut ending = vec![0; (end - start) as usize - self.size as usize - footer.len()];
        ending.extend(footer);
        ending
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

/// So many blocks, which lie beyond the log's end, where the next commits write over them. A start
/// sets them aside, but unlike zeros or garbage they are no sign of a disk whose reads lie.
pub fn fillers(salt: u64, first: Position, count: usize) -> Vec<u8> {
    let header = Header { commit: NO_COMMIT, change: Change::Put(Vec::new()), has_footer: false };
    let mut bytes = Vec::with_capacity(count * BLOCK as usize);
    for block in (first.block..).take(count) {
        bytes.extend(frame::of(Position { block, ..first }.seed(salt), &header));
        bytes.resize(bytes.len().next_multiple_of(BLOCK as usize), 0);
    }
    bytes
}

/// It gives up at the next record. And at a second bad block, or each of a run of them would have all
/// the rest read again.
fn find_footer(
    window: &Window,
    salt: u64,
    position: Position,
) -> io::Result<Option<(Header, usize)>> {
    let (name, first) = (Name::Segment(position.segment), position.offset() + BLOCK);
    let mut has_passed_one = false;
    for start in (first..first + MAX_RECORD_BYTES).step_by(SEARCHED_AT_ONCE as usize) {
        let bytes = window.read(name, start..start + SEARCHED_AT_ONCE)?;
        for at in (0..SEARCHED_AT_ONCE).step_by(BLOCK as usize) {
            let next = Position { block: ((start + at) / BLOCK) as u32, ..position };
            let header = bytes.get(at as usize..).and_then(frame::plausible);
            if header.is_some_and(|it| frame::decode(next.seed(salt), it).is_some()) {
                return Ok(None);
            }
            let end = start + at + BLOCK - FOOTER_TAIL;
            let tail = match bytes.get((end - start) as usize..(at + BLOCK) as usize) {
                Some(tail) => bytes.slice_ref(tail),
                None => window.read(name, end..end + FOOTER_TAIL)?,
            };
            let [len, of] = *tail.as_chunks().0 else {
                if mem::replace(&mut has_passed_one, true) {
                    return Ok(None);
                }
                continue;
            };
            let len = u32::from_le_bytes(len) as usize;
            if u32::from_le_bytes(of) == position.block && (1..=MAX_HEADER_BYTES).contains(&len) {
                let copy = window.read_frame(name, end.saturating_sub(len as u64)..end)?;
                if let found @ Some(_) = frame::parse_copy(position.seed(salt), &copy) {
                    return Ok(found);
                }
            }
        }
    }
    Ok(None)
}
