//! The part of a set that lies in 1,024 consecutive extents.

use std::{array, ops::Range, sync::Arc};

use crate::{Places, bits::Bits};

pub const EXTENTS: usize = 1024;

/// A chunk gets a table when its list is about as large as one. It gives the table up somewhat
/// lower, so that it doesn't change back and forth.
const MOST_RUNS_WITHOUT_A_TABLE: usize = 256;
const FEWEST_IN_A_TABLE: usize = 192;

/// A chunk lists this many more extents if that lets it share another's table.
const MOST_LISTED_TO_SHARE: usize = 64;

/// Extents, by their offset in the chunk.
type Offsets = Bits<{ EXTENTS / 64 }>;

/// Each extent is in the table or in the list, but never in both.
#[derive(Clone, Default)]
pub struct Chunk {
    table: Option<Box<Table>>,
    /// In order. No two runs touch.
    list: Vec<Run>,
    len: u32,
}

/// Extents whose places are `0..=last`.
#[derive(Clone)]
struct Table {
    present: Offsets,
    /// An entry means nothing unless its extent is present. So removing extents changes none, and
    /// sets that differ only in which extents they have can share this.
    last: Arc<[u8; EXTENTS]>,
}

#[derive(Clone, Copy, PartialEq)]
struct Run {
    offset: u16,
    first: u8,
    last: u8,
}

/// One extent's places, in the form that a chunk keeps them in. A node reads a hundred million
/// when it starts, and nearly all go from a byte to a byte.
#[derive(Clone, Copy)]
pub enum Entry {
    /// The places from 0 to this one.
    Regular(u8),
    Listed(Places),
}

impl From<Places> for Entry {
    fn from(places: Places) -> Entry {
        places.regular().map_or(Entry::Listed(places), Entry::Regular)
    }
}

impl From<Entry> for Places {
    fn from(entry: Entry) -> Places {
        match entry {
            Entry::Regular(last) => (0..=last).into(),
            Entry::Listed(places) => places,
        }
    }
}

impl Table {
    /// The extents, present here, that would be the same under the other's entries.
    fn alike(&self, other: &Table) -> Offsets {
        if Arc::ptr_eq(&self.last, &other.last) {
            return self.present;
        }
        let [ours, theirs] = [self, other].map(|table| table.last.as_chunks::<64>().0);
        let equal = array::from_fn(|word| match (&ours[word], &theirs[word]) {
            (ours, theirs) if ours == theirs => u64::MAX,
            (ours, theirs) => (0..64).map(|bit| u64::from(ours[bit] == theirs[bit]) << bit).sum(),
        });
        self.present & Bits(equal)
    }

    fn stripes_in(&self, offsets: Offsets) -> u32 {
        offsets.iter().map(|offset| u32::from(self.last[offset]) + 1).sum()
    }
}

impl Chunk {
    /// The offsets must rise.
    pub fn from_entries(entries: impl Iterator<Item = (usize, Entry)>) -> Chunk {
        let (mut present, mut lasts) = (Offsets::default(), [0; EXTENTS]);
        let (mut list, mut len) = (vec![], 0);
        for (offset, entry) in entries {
            match entry {
                Entry::Regular(last) => {
                    present.insert(offset);
                    (lasts[offset], len) = (last, len + u32::from(last) + 1);
                }
                Entry::Listed(places) => {
                    list.extend(Run::all(offset, places));
                    len += places.len() as u32;
                }
            }
        }
        Chunk { table: Some(Box::new(Table { present, last: Arc::new(lasts) })), list, len }
    }

    pub fn len(&self) -> u64 {
        self.len.into()
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, offset: usize) -> Places {
        match &self.table {
            Some(table) if table.present.contains(offset) => (0..=table.last[offset]).into(),
            _ => (self.list[self.runs_of(offset)].iter())
                .fold(Places::default(), |all, run| all | (run.first..=run.last).into()),
        }
    }

    pub fn set(&mut self, offset: usize, places: Places) {
        let listed = self.runs_of(offset);
        self.len -= self.list[listed.clone()].iter().map(Run::len).sum::<u32>();
        self.len += places.len() as u32;
        if let Some(table) = &mut self.table {
            if table.present.contains(offset) {
                self.len -= u32::from(table.last[offset]) + 1;
                table.present.remove(offset);
            }
            if let Some(last) = places.regular() {
                if table.last[offset] != last {
                    Arc::make_mut(&mut table.last)[offset] = last;
                }
                table.present.insert(offset);
                return drop(self.list.drain(listed));
            }
        }
        self.list.splice(listed, Run::all(offset, places));
        if self.table.is_none() && self.list.len() > MOST_RUNS_WITHOUT_A_TABLE {
            self.add_table();
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, Places)> + Clone {
        self.offsets().iter().map(|offset| (offset, self.get(offset)))
    }

    pub fn last(&self) -> Option<(usize, Places)> {
        self.offsets().last().map(|offset| (offset, self.get(offset)))
    }

    pub fn union(&self, other: &Chunk) -> Chunk {
        let mut union = self.clone();
        for offset in (other.offsets() - self.alike(other)).iter() {
            union.set(offset, self.get(offset) | other.get(offset));
        }
        union
    }

    pub fn intersection(&self, other: &Chunk) -> Chunk {
        let (mut common, theirs) = (self.only(other.offsets()), other.offsets());
        for offset in ((self.offsets() & theirs) - self.alike(other)).iter() {
            common.set(offset, self.get(offset) & other.get(offset));
        }
        common
    }

    pub fn difference(&self, other: &Chunk) -> Chunk {
        let mut rest = self.only(!self.alike(other));
        for offset in (rest.offsets() & other.offsets()).iter() {
            rest.set(offset, self.get(offset) - other.get(offset));
        }
        rest
    }

    pub fn within(&self, offsets: Range<usize>) -> Chunk {
        self.only(Bits::below(offsets.end) - Bits::below(offsets.start))
    }

    /// The same stripes under the other's table, if that suits nearly all of them.
    pub fn sharing(&self, other: &Chunk) -> Option<Chunk> {
        let (ours, theirs) = (self.table.as_ref()?, other.table.as_ref()?);
        let misfits = ours.present - ours.alike(theirs);
        if Arc::ptr_eq(&ours.last, &theirs.last) || misfits.len() > MOST_LISTED_TO_SHARE {
            return None;
        }
        let table = Table { present: ours.present - misfits, last: theirs.last.clone() };
        Some(self.listing(misfits, Some(table)))
    }

    /// Gives back the memory that it no longer needs.
    pub fn shrink(&mut self) {
        if let Some(table) = &self.table
            && table.present.len() < FEWEST_IN_A_TABLE
            && table.present.len() + self.list.len() <= MOST_RUNS_WITHOUT_A_TABLE
        {
            *self = self.listing(table.present, None);
        }
        self.list.shrink_to_fit();
    }

    fn offsets(&self) -> Offsets {
        let listed: Offsets = self.list.iter().map(|run| run.offset.into()).collect();
        self.table.as_ref().map_or(listed, |table| table.present | listed)
    }

    fn runs_of(&self, offset: usize) -> Range<usize> {
        let before = |offset| self.list.partition_point(|run| usize::from(run.offset) < offset);
        before(offset)..before(offset + 1)
    }

    /// Extents that the tables, or the lists, show to be the same in both. Operations need not visit these.
    fn alike(&self, other: &Chunk) -> Offsets {
        let mut alike = match (&self.table, &other.table) {
            (Some(ours), Some(theirs)) => ours.alike(theirs) & theirs.present,
            _ => Offsets::default(),
        };
        let [ours, theirs] = [self, other].map(|it| it.list.chunk_by(|a, b| a.offset == b.offset));
        let mut theirs = theirs.peekable();
        for runs in ours {
            while theirs.next_if(|it| it[0].offset < runs[0].offset).is_some() {}
            if theirs.peek() == Some(&runs) {
                alike.insert(runs[0].offset.into());
            }
        }
        alike
    }

    fn only(&self, offsets: Offsets) -> Chunk {
        let mut kept = self.clone();
        kept.list.retain(|run| offsets.contains(run.offset.into()));
        kept.len = kept.list.iter().map(Run::len).sum();
        if let Some(table) = &mut kept.table {
            let (stay, go) = (table.present & offsets, table.present - offsets);
            let all = self.len - self.list.iter().map(Run::len).sum::<u32>();
            // Counts whichever are fewer.
            kept.len += match stay.len() < go.len() {
                true => table.stripes_in(stay),
                false => all - table.stripes_in(go),
            };
            table.present = stay;
        }
        kept
    }

    /// The same stripes, with these extents moved to the list, and the rest in `table`.
    fn listing(&self, moved: Offsets, table: Option<Table>) -> Chunk {
        let mut list = self.list.clone();
        list.extend(moved.iter().flat_map(|offset| Run::all(offset, self.get(offset))));
        list.sort_by_key(|run| run.offset);
        Chunk { table: table.map(Box::new), list, len: self.len }
    }

    fn add_table(&mut self) {
        let table = Table { present: Offsets::default(), last: Arc::new([0; EXTENTS]) };
        let listed =
            std::mem::replace(self, Chunk { table: Some(table.into()), ..Chunk::default() });
        listed.iter().for_each(|(offset, places)| self.set(offset, places));
    }

    #[cfg(test)]
    pub fn shares_a_table_with(&self, other: &Chunk) -> bool {
        let tables = self.table.as_ref().zip(other.table.as_ref());
        tables.is_some_and(|(ours, theirs)| Arc::ptr_eq(&ours.last, &theirs.last))
    }
}

impl Run {
    fn all(offset: usize, places: Places) -> impl Iterator<Item = Run> {
        let offset = offset as u16;
        places.runs().map(move |run| Run { offset, first: *run.start(), last: *run.end() })
    }

    fn len(&self) -> u32 {
        u32::from(self.last - self.first) + 1
    }
}
