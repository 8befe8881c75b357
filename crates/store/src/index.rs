//! What is held, in memory: for each partition its slice file, and its slivers that are so far
//! only in the log. That is about two bytes for each extent.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::{Bound, RangeInclusive},
    sync::Arc,
};

use protocol::{Axis, Extent, Slice, StripeNumber, StripeSet};
use rand::seq::IteratorRandom;

use crate::{
    Amount,
    data_dir::Name,
    key::{Item, Key, Partition},
    record::{Position, Removal},
    slice_file::SliceFile,
};

/// Where to look for a sliver.
pub enum Source {
    Memtable(Item),
    File(Arc<SliceFile>),
}

/// If this is the same before and after a read, the sliver didn't move meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Memtable(Option<Position>),
    File((u32, u64)),
}

impl Source {
    pub fn version(&self) -> Version {
        match self {
            Source::Memtable(item) => Version::Memtable(item.entry.record()),
            Source::File(file) => Version::File(file.version()),
        }
    }
}

/// No stripe is in both the file and the memtable.
#[derive(Default)]
struct Contents {
    file: Option<Arc<SliceFile>>,
    memtable: BTreeMap<StripeNumber, Item>,
    memtable_bytes: u64,
    /// Each stripe of either is in one of these two.
    held: StripeSet,
    doubted: StripeSet,
}

impl Contents {
    fn bytes(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| file.bytes).saturating_add(self.memtable_bytes)
    }

    fn garbage(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| file.garbage())
    }

    fn drop_from_memtable(&mut self, numbers: &StripeSet) {
        let dropped = self.memtable.extract_if(.., |&number, _| numbers.contains(number));
        self.memtable_bytes -= dropped.map(|(_, item)| u64::from(item.entry.len)).sum::<u64>();
    }

    fn recount(&mut self) {
        self.file.take_if(|file| file.held.is_empty());
        self.held = self.file.as_ref().map(|file| file.held.clone()).unwrap_or_default();
        self.held.extend(self.memtable.keys().copied());
        self.doubted &= &self.held;
        self.held -= &self.doubted;
        if let Some(file) = &mut self.file {
            let doubted = &self.doubted & &file.held;
            if file.doubted != doubted {
                Arc::make_mut(file).doubted = doubted;
            }
        }
    }
}

/// Any thread may look, but never across I/O. Only the writer changes it, with what is durable.
#[derive(Default)]
pub struct Index {
    /// None is empty.
    partitions: BTreeMap<Partition, Contents>,
    /// Those with anything in their memtable.
    unflushed: BTreeSet<Partition>,
    stored_bytes: u64,
    garbage_bytes: u64,
    removed: Amount,
    /// The slice files that it has had, and no longer has.
    dropped: BTreeSet<Name>,
}

impl Index {
    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn garbage_bytes(&self) -> u64 {
        self.garbage_bytes
    }

    pub fn removed(&self) -> Amount {
        self.removed
    }

    /// As an [`Amount`] counts them.
    pub fn stripes(&self) -> u64 {
        let primaries = self.partitions.iter().filter(|(it, _)| it.axis == Axis::Primary);
        primaries.map(|(_, it)| it.held.len() + it.doubted.len()).sum()
    }

    pub fn holds(&self, key: Key) -> bool {
        self.partitions.get(&key.partition()).is_some_and(|it| it.held.contains(key.number))
    }

    pub fn doubts(&self, key: Key) -> bool {
        self.partitions.get(&key.partition()).is_some_and(|it| it.doubted.contains(key.number))
    }

    pub fn doubted(&self, partition: Partition) -> StripeSet {
        self.partitions.get(&partition).map(|it| it.doubted.clone()).unwrap_or_default()
    }

    pub fn doubts_any(&self, slice: Slice, of: &StripeSet) -> bool {
        let (Some(first), Some(last)) = (of.min(), of.max()) else { return false };
        let all = Axis::BOTH.map(|axis| self.range(slice, axis, first.extent()..=last.extent()));
        all.into_iter().flatten().any(|it| !it.doubted.is_disjoint(of))
    }

    /// Also for one that is doubted.
    pub fn source(&self, key: Key) -> Option<Source> {
        let Contents { file, memtable, .. } = self.partitions.get(&key.partition())?;
        match memtable.get(&key.number) {
            Some(item) => Some(Source::Memtable(item.clone())),
            None => file.clone().filter(|file| file.held.contains(key.number)).map(Source::File),
        }
    }

    /// All that is held in the partitions that these extents touch.
    pub fn held(&self, slice: Slice, axis: Axis, extents: RangeInclusive<Extent>) -> StripeSet {
        let mut held = StripeSet::new();
        self.range(slice, axis, extents).for_each(|contents| held |= &contents.held);
        held
    }

    /// The same with all that is doubted there.
    pub fn stored(&self, slice: Slice, axis: Axis, extents: RangeInclusive<Extent>) -> StripeSet {
        let mut stored = self.held(slice, axis, extents.clone());
        self.range(slice, axis, extents).for_each(|contents| stored |= &contents.doubted);
        stored
    }

    pub fn held_of(&self, slice: Slice, axis: Axis, of: &StripeSet) -> StripeSet {
        let (Some(first), Some(last)) = (of.min(), of.max()) else { return StripeSet::new() };
        &self.held(slice, axis, first.extent()..=last.extent()) & of
    }

    pub fn partition_bytes(&self, partition: Partition) -> u64 {
        self.partitions.get(&partition).map_or(0, Contents::bytes)
    }

    pub fn slice_bytes(&self, slice: Slice) -> u64 {
        let all = Axis::BOTH.map(|axis| self.range(slice, axis, Extent(0)..=Extent::MAX));
        all.into_iter().flatten().map(Contents::bytes).fold(0, u64::saturating_add)
    }

    pub fn slices(&self) -> Vec<Slice> {
        let next = |&slice: &Slice| {
            let last = Partition { slice, axis: Axis::Secondary, number: u64::MAX };
            let mut later = self.partitions.range((Bound::Excluded(last), Bound::Unbounded));
            later.next().map(|(partition, _)| partition.slice)
        };
        std::iter::successors(self.partitions.keys().next().map(|it| it.slice), next).collect()
    }

    pub fn random_key(&self) -> Option<Key> {
        let holding = self.partitions.iter().filter(|(_, it)| !it.held.is_empty());
        let (partition, Contents { held, .. }) = holding.choose(&mut rand::rng())?;
        Some(partition.key(held.select(rand::random_range(0..held.len()))?))
    }

    pub fn file(&self, partition: Partition) -> Option<Arc<SliceFile>> {
        self.partitions.get(&partition)?.file.clone()
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<SliceFile>> {
        self.partitions.values().filter_map(|contents| contents.file.as_ref())
    }

    /// Nothing needs these, once what dropped them is durable.
    pub fn take_dropped(&mut self) -> BTreeSet<Name> {
        mem::take(&mut self.dropped)
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        self.partitions.keys().copied()
    }

    pub fn with_doubts(&self) -> impl Iterator<Item = Partition> {
        self.partitions.iter().filter(|(_, it)| !it.doubted.is_empty()).map(|(&it, _)| it)
    }

    pub fn with_memtables(&self) -> impl Iterator<Item = Partition> {
        self.unflushed.iter().copied()
    }

    /// A partition's memtable, in order.
    pub fn memtable(&self, partition: Partition) -> impl Iterator<Item = &Item> {
        self.partitions.get(&partition).into_iter().flat_map(|it| it.memtable.values())
    }

    pub fn unflushed(&self) -> impl Iterator<Item = (Partition, &Item)> {
        self.unflushed.iter().flat_map(|&it| self.memtable(it).map(move |item| (it, item)))
    }

    /// It replaces any other copy. There is one only if it is doubted or has lost its entry, or
    /// when the log is replayed over a rebuilt index.
    pub fn insert(&mut self, key: Key, item: Item) {
        self.change(key.partition(), |contents| {
            if contents.doubted.remove(key.number) | !contents.held.insert(key.number) {
                contents.drop_from_memtable(&StripeSet::from_iter([key.number]));
                if let Some(file) = contents.file.as_mut().map(Arc::make_mut) {
                    file.supersede(&item.entry);
                }
            }
            contents.memtable_bytes += u64::from(item.entry.len);
            contents.memtable.insert(key.number, item);
        });
    }

    pub fn set_file(&mut self, partition: Partition, file: Option<SliceFile>) {
        self.change(partition, |contents| {
            if let Some(SliceFile { held, doubted, .. }) = &file {
                contents.drop_from_memtable(held);
                contents.doubted = &(&contents.doubted - held) | &(doubted & held);
            }
            contents.file = file.map(Arc::new);
            contents.recount();
        });
    }

    /// Puts may have replaced all that it had.
    pub fn drop_file_if_empty(&mut self, partition: Partition) {
        self.change(partition, Contents::recount);
    }

    pub fn set_doubted(&mut self, partition: Partition, numbers: &StripeSet, is_doubted: bool) {
        self.change(partition, |contents| {
            match is_doubted {
                true => contents.doubted |= numbers,
                false => contents.doubted -= numbers,
            }
            contents.recount();
        });
    }

    pub fn remove_from_memtable(&mut self, removal: &Removal) {
        self.change(removal.partition, |contents| {
            contents.drop_from_memtable(&removal.numbers);
            contents.recount();
        });
    }

    pub fn remove(&mut self, removal: &Removal) {
        let before = self.stored_bytes;
        self.change(removal.partition, |contents| {
            contents.drop_from_memtable(&removal.numbers);
            if let Some(file) = contents.file.as_mut().map(Arc::make_mut) {
                file.held -= &removal.numbers;
                file.bytes = file.bytes.saturating_sub(removal.bytes);
                file.dead = file.dead.saturating_add(removal.dead).min(file.len);
            }
            contents.recount();
        });
        let stripes = removal.numbers.len() * u64::from(removal.partition.axis == Axis::Primary);
        let bytes = before.saturating_sub(self.stored_bytes);
        self.removed = self.removed + Amount { bytes, stripes };
    }

    fn range(
        &self,
        slice: Slice,
        axis: Axis,
        extents: RangeInclusive<Extent>,
    ) -> impl Iterator<Item = &Contents> {
        let [first, last] =
            [extents.start(), extents.end()].map(|&it| Partition::of(slice, axis, it));
        self.partitions.range(first..=last.max(first)).map(|(_, contents)| contents)
    }

    /// Keeps the totals true.
    fn change(&mut self, partition: Partition, change: impl FnOnce(&mut Contents)) {
        let contents = self.partitions.entry(partition).or_default();
        let (bytes, garbage) = (contents.bytes(), contents.garbage());
        let name = |contents: &Contents| contents.file.as_ref().map(|file| file.name());
        let before = name(contents);
        change(contents);
        if before != name(contents) {
            self.dropped.extend(before);
            name(contents).inspect(|name| _ = self.dropped.remove(name));
        }
        let update = |total: u64, old, new| total.wrapping_sub(old).wrapping_add(new);
        self.stored_bytes = update(self.stored_bytes, bytes, contents.bytes());
        self.garbage_bytes = update(self.garbage_bytes, garbage, contents.garbage());
        match contents.memtable.is_empty() {
            true => self.unflushed.remove(&partition),
            false => self.unflushed.insert(partition),
        };
        if contents.held.is_empty() && contents.doubted.is_empty() {
            self.partitions.remove(&partition);
        }
    }
}
