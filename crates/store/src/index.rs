//! What is held, and where in the log.
//!
//! Bitmaps in memory say what is held. Each slice has a sparse file that says where, with an
//! entry at a fixed offset for each stripe number and axis. Entries wait in memory until a
//! checkpoint writes them. An entry means nothing unless its bit is set, so none is ever erased.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use parking_lot::RwLock;
use protocol::{Axis, Extent, Root, Shard, Slice, Stripe, StripeId, StripeNumber, StripeSet};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::{
    data_dir::{DataDir, Name},
    disk::{BLOCK, Cache},
    frame::{self, Seed},
    record::{Position, Removal},
    stats::Counter,
};

/// Divides a sector, so a torn write can't harm an entry that it didn't carry.
const ENTRY_BYTES: usize = 64;
const STRIPES_PER_BLOCK: u64 = BLOCK / (2 * ENTRY_BYTES as u64);

/// A greater number's entry would lie past the largest file that ext4 allows.
pub const LAST_NUMBER: StripeNumber = StripeNumber((1 << 36) - 1);

/// Where a stripe comes in its slice's file. Most extents use few of their places, so the same
/// place of 1,024 extents lies together.
pub fn row(number: StripeNumber) -> u64 {
    let extent = number.extent().0;
    (extent / 1024 * 256 + u64::from(number.place())) * 1024 + extent % 1024
}

/// The stripe that comes in this row.
pub fn number_in(row: u64) -> StripeNumber {
    Extent(row / (256 * 1024) * 1024 + row % 1024).stripe((row / 1024) as u8)
}

/// A sliver's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub slice: Slice,
    pub number: StripeNumber,
    pub axis: Axis,
}

impl Key {
    pub fn new(stripe: StripeId, shard: Shard, axis: Axis) -> Key {
        Key { slice: stripe.slice(shard), number: stripe.number, axis }
    }

    /// Its place in the slice's file, counted in entries.
    fn slot(self) -> u64 {
        2 * row(self.number) + self.axis as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub stripe: Stripe,
    pub record: Position,
    /// From the record's start.
    pub offset: u32,
    pub len: u32,
    pub checksum: u32,
}

impl Entry {
    /// The sliver's bytes, as offsets in the segment.
    pub fn extent(&self) -> Range<u64> {
        let start = self.record.offset() + u64::from(self.offset);
        start..start + u64::from(self.len)
    }

    /// Whether these are the bytes that were put.
    pub fn matches(&self, sliver: &[u8]) -> bool {
        sliver.len() == self.len as usize && frame::checksum(sliver) == self.checksum
    }

    fn seed(slice: Slice, slot: u64) -> Seed {
        Seed::from(slice.volume.0) << 80 | Seed::from(slice.shard.0) << 64 | Seed::from(slot)
    }

    fn encode(&self, slice: Slice, slot: u64) -> Vec<u8> {
        let Entry { stripe, record: Position { segment, block }, offset, len, checksum } = *self;
        let words = [stripe.data_len, stripe.manifest_len, segment, block, offset, len, checksum];
        let mut bytes = Vec::with_capacity(ENTRY_BYTES);
        bytes.extend(stripe.root.0);
        bytes.extend(words.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(frame::seeded_checksum(Entry::seed(slice, slot), &bytes).to_le_bytes());
        bytes
    }

    fn decode(key: Key, bytes: &[u8]) -> Option<Entry> {
        let (body, sum) = bytes.split_last_chunk()?;
        let seed = Entry::seed(key.slice, key.slot());
        if u32::from_le_bytes(*sum) != frame::seeded_checksum(seed, body) {
            return None;
        }
        let (root, words) = body.split_first_chunk()?;
        let words: [[u8; 4]; 7] = words.as_chunks().0.try_into().ok()?;
        let [data_len, manifest_len, segment, block, offset, len, checksum] =
            words.map(u32::from_le_bytes);
        let id = StripeId { volume: key.slice.volume, number: key.number };
        let stripe = Stripe { id, root: Root(*root), data_len, manifest_len };
        Some(Entry { stripe, record: Position { segment, block }, offset, len, checksum })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    Absent,
    Found(Entry),
    /// Held, but its entry is damaged.
    Rotten,
}

/// What a checkpoint keeps of a slice.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// By axis.
    pub held: [StripeSet; 2],
    pub bytes: u64,
}

impl Holdings {
    pub fn mean_len(&self) -> u64 {
        self.bytes / self.held.iter().map(StripeSet::len).sum::<u64>().max(1)
    }
}

#[derive(Default)]
struct Shelf {
    holdings: Holdings,
    /// Entries that the file may lack, by slot.
    unsaved: BTreeMap<u64, Entry>,
}

/// Any thread may look. Only the writer changes it, and only with what is durable in the log.
pub struct Index {
    data_dir: Arc<DataDir>,
    /// Never locked across I/O.
    shelves: RwLock<BTreeMap<Slice, Shelf>>,
}

impl Index {
    pub fn new(data_dir: Arc<DataDir>, slices: Vec<(Slice, Holdings)>) -> Index {
        let shelf = |(slice, holdings)| (slice, Shelf { holdings, unsaved: BTreeMap::new() });
        Index { data_dir, shelves: RwLock::new(slices.into_iter().map(shelf).collect()) }
    }

    pub fn with<T>(&self, slice: Slice, look: impl FnOnce(&Holdings) -> T) -> T {
        match self.shelves.read().get(&slice) {
            Some(shelf) => look(&shelf.holdings),
            None => look(&Holdings::default()),
        }
    }

    pub fn slices(&self) -> Vec<Slice> {
        self.shelves.read().keys().copied().collect()
    }

    pub fn random_key(&self) -> Option<Key> {
        let (shelves, rng) = (self.shelves.read(), &mut rand::rng());
        let (&slice, shelf) = shelves.iter().choose(rng)?;
        let axes = Axis::BOTH.into_iter().zip(&shelf.holdings.held);
        let (axis, held) = axes.filter(|(_, held)| !held.is_empty()).choose(rng)?;
        let number = held.select(rand::random_range(0..held.len()))?;
        Some(Key { slice, number, axis })
    }

    pub fn slice_count(&self) -> usize {
        self.shelves.read().len()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.shelves.read().values().map(|shelf| shelf.holdings.bytes).fold(0, u64::saturating_add)
    }

    pub fn find(&self, key: Key, cache: Cache, read_bytes: &Counter) -> io::Result<Lookup> {
        match self.shelves.read().get(&key.slice) {
            Some(shelf) if shelf.holdings.held[key.axis as usize].contains(key.number) => {
                if let Some(&entry) = shelf.unsaved.get(&key.slot()) {
                    return Ok(Lookup::Found(entry));
                }
            }
            _ => return Ok(Lookup::Absent),
        }
        let offset = key.slot() * ENTRY_BYTES as u64;
        let bytes = self.data_dir.read(Name::Index(key.slice), offset, ENTRY_BYTES, cache)?;
        read_bytes.add(bytes.len() as u64);
        Ok(Entry::decode(key, &bytes).map_or(Lookup::Rotten, Lookup::Found))
    }

    pub fn insert(&self, entries: impl IntoIterator<Item = (Key, Entry)>) {
        let mut shelves = self.shelves.write();
        for (key, entry) in entries {
            let Shelf { holdings, unsaved } = shelves.entry(key.slice).or_default();
            if holdings.held[key.axis as usize].insert(key.number) {
                holdings.bytes = holdings.bytes.saturating_add(entry.len.into());
            }
            unsaved.insert(key.slot(), entry);
        }
    }

    pub fn remove(&self, removal: &Removal) {
        let mut shelves = self.shelves.write();
        let Some(Shelf { holdings, unsaved }) = shelves.get_mut(&removal.slice) else { return };
        for (held, numbers) in holdings.held.iter_mut().zip(&removal.numbers) {
            *held -= numbers;
        }
        unsaved.retain(|slot, entry| {
            !removal.numbers[(slot % 2) as usize].contains(entry.stripe.id.number)
        });
        holdings.bytes = removal.bytes_left;
        if holdings.held.iter().all(StripeSet::is_empty) {
            shelves.remove(&removal.slice);
        }
    }

    /// Gives back the blocks of the slice's file that `removal` left unused, or the whole file.
    pub fn shrink(&self, removal: &Removal) -> io::Result<()> {
        let name = Name::Index(removal.slice);
        if !self.shelves.read().contains_key(&removal.slice) {
            return self.data_dir.delete(name);
        }
        let Some(file) = self.data_dir.open(name)? else { return Ok(()) };
        let removed = removal.numbers.iter().flat_map(StripeSet::iter);
        let touched: BTreeSet<_> = removed.map(|number| row(number) / STRIPES_PER_BLOCK).collect();
        let unused: Vec<u64> = self.with(removal.slice, |Holdings { held, .. }| {
            let is_unused = |block: &u64| {
                let rows = block * STRIPES_PER_BLOCK..(block + 1) * STRIPES_PER_BLOCK;
                !rows.map(number_in).any(|number| held.iter().any(|held| held.contains(number)))
            };
            touched.into_iter().filter(is_unused).collect()
        });
        unused.chunk_by(|a, b| a + 1 == *b).try_for_each(|run| {
            let start = run[0] * BLOCK;
            file.punch(start..start + run.len() as u64 * BLOCK)
        })
    }

    /// Makes the slice's entries durable in its file, and drops them from memory.
    /// After a failure they stay, and are written again rather than only synced again.
    pub fn save(&self, slice: Slice) -> io::Result<()> {
        let entries: Vec<(u64, Vec<u8>)> = match self.shelves.read().get(&slice) {
            Some(Shelf { unsaved, .. }) if !unsaved.is_empty() => {
                unsaved.iter().map(|(&slot, entry)| (slot, entry.encode(slice, slot))).collect()
            }
            _ => return Ok(()),
        };
        let file = self.data_dir.create(Name::Index(slice))?;
        for run in entries.chunk_by(|a, b| a.0 + 1 == b.0) {
            let parts: Vec<&[u8]> = run.iter().map(|(_, bytes)| &bytes[..]).collect();
            file.write(run[0].0 * ENTRY_BYTES as u64, &parts)?;
        }
        file.sync()?;
        self.shelves.write().entry(slice).and_modify(|shelf| shelf.unsaved.clear());
        Ok(())
    }

    /// Every slice's holdings.
    pub fn snapshot(&self) -> Vec<(Slice, Holdings)> {
        self.shelves.read().iter().map(|(&slice, shelf)| (slice, shelf.holdings.clone())).collect()
    }
}
