//! What a start, a salvage or an audit couldn't make sense of. It is usually a torn write, but a disk
//! whose reads lie looks the same. So it is kept, and [searched again](crate::search), until the node
//! says that it has waited long enough. Checkpoints have the list.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
};

use serde::{Deserialize, Serialize};

use crate::{
    BLOCK, Shared,
    data_dir::Name,
    doubts::Backoff,
    key::Partition,
    record::{Position, Segment},
};

/// About 1 MB of each checkpoint, and several for each file of a 20 TB disk. Only a salvage can find
/// more, as in a copy whose holes have been filled.
const MOST_REMNANTS: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remnant {
    /// Offsets between which no record could be read.
    Blocks { segment: Segment, start: u64, end: u64 },
    /// Those of a record's slivers that failed their checksums.
    Slivers { record: Position, start: u64, end: u64 },
    /// A slice file that may have more than the index says. It is searched only once its record has
    /// turned up, or if the index was lost. Until then what it has was probably never committed.
    File { partition: Partition, generation: u32, is_searched: bool },
}

impl Remnant {
    pub fn file(name: Name, is_searched: bool) -> Option<Remnant> {
        let Name::Slice(partition, generation) = name else { return None };
        Some(Remnant::File { partition, generation, is_searched })
    }

    /// The file, and the part of it.
    pub fn place(self) -> (Name, Range<u64>) {
        match self {
            Remnant::Blocks { segment, start, end }
            | Remnant::Slivers { record: Position { segment, .. }, start, end } => {
                (Name::Segment(segment), start..end)
            }
            Remnant::File { partition, generation, .. } => {
                (Name::Slice(partition, generation), 0..u64::MAX)
            }
        }
    }
}

/// What a walk through one segment couldn't read.
#[derive(Default)]
pub struct Unread {
    pub remnants: Vec<Remnant>,
    /// No record has been read since the last of those.
    pub is_in_run: bool,
}

impl Unread {
    pub fn block(&mut self, position: Position) {
        let (segment, start) = (position.segment, position.offset());
        match self.remnants.last_mut() {
            Some(Remnant::Blocks { end, .. }) if self.is_in_run => *end = start + BLOCK,
            _ => self.remnants.push(Remnant::Blocks { segment, start, end: start + BLOCK }),
        }
        self.is_in_run = true;
    }

    /// One with a hole has been given back, or was never written: no read has said so.
    pub fn sliver(&mut self, shared: &Shared, at: Position, range: Range<u64>) -> io::Result<()> {
        if shared.data_dir.next_hole(Name::Segment(at.segment), range.start)? < range.end {
            return Ok(());
        }
        let Range { start, end } = range;
        match self.remnants.last_mut() {
            Some(Remnant::Slivers { record, end: last, .. }) if (*record, *last) == (at, start) => {
                *last = end
            }
            _ => self.remnants.push(Remnant::Slivers { record: at, start, end }),
        }
        Ok(())
    }
}

/// Only the writer adds a remnant to it, or takes one from it.
#[derive(Default)]
pub struct Aside {
    backoffs: BTreeMap<Remnant, Backoff>,
    /// The same, and no set is empty.
    by_file: BTreeMap<Name, BTreeSet<Remnant>>,
    /// Of the slice files among those, when they were set aside. Each with the bytes that the log had
    /// of its range, which replace none of it.
    pub sizes: BTreeMap<Name, (u64, u64)>,
}

impl Aside {
    pub fn add(&mut self, remnants: impl IntoIterator<Item = Remnant>) {
        for remnant in remnants {
            self.backoffs.entry(remnant).or_insert_with(Backoff::new);
            self.by_file.entry(remnant.place().0).or_default().insert(remnant);
        }
    }

    /// The same for a walk whose last step ended at this offset, among blocks that it couldn't read.
    pub fn go_on(&mut self, offset: u64, mut remnants: Vec<Remnant>) {
        let last = |segment| self.of(Name::Segment(segment)).find(|it| it.place().1.end == offset);
        if let Some(Remnant::Blocks { segment, start, .. }) = remnants.first_mut()
            && *start == offset
            && let Some(last @ Remnant::Blocks { start: first, .. }) = last(*segment)
        {
            self.replace(last, Vec::new());
            *start = first;
        }
        self.add(remnants);
    }

    /// A search has left this much of it.
    pub fn replace(&mut self, remnant: Remnant, left: Vec<Remnant>) {
        let name = remnant.place().0;
        self.backoffs.remove(&remnant);
        if let Some(others) = self.by_file.get_mut(&name)
            && others.remove(&remnant)
            && others.is_empty()
        {
            self.by_file.remove(&name);
            self.sizes.remove(&name);
        }
        self.add(left);
    }

    /// The same for these offsets of a segment, however many remnants have some of them. The rest
    /// of each goes on waiting.
    pub fn cut(&mut self, segment: Segment, read: Range<u64>, left: Vec<Remnant>) {
        for remnant in Vec::from_iter(self.of(Name::Segment(segment))) {
            if let Remnant::Blocks { start, end, .. } = remnant
                && start < read.end
                && read.start < end
            {
                let rest = [(start, read.start), (read.end, end)].into_iter();
                let rest = rest.filter(|(start, end)| start < end);
                let rest = Vec::from_iter(rest.map(|(start, end)| Remnant::Blocks {
                    segment,
                    start,
                    end,
                }));
                let backoff = self.backoffs[&remnant];
                self.backoffs.extend(rest.iter().map(|&it| (it, backoff)));
                self.replace(remnant, rest);
            }
        }
        self.add(left);
    }

    /// Whether a search will look for a record here.
    pub fn covers(&self, record: Position) -> bool {
        let mut remnants = self.of(Name::Segment(record.segment));
        remnants.any(|it| matches!(it, Remnant::Blocks { start, end, .. } if (start..end).contains(&record.offset())))
    }

    pub fn has_blocks_over(&self, name: Name, range: &Range<u64>) -> bool {
        let is_over = |start, end| start <= range.start && range.end <= end;
        self.of(name)
            .any(|it| matches!(it, Remnant::Blocks { start, end, .. } if is_over(start, end)))
    }

    pub fn all(&self) -> Vec<Remnant> {
        self.backoffs.keys().copied().collect()
    }

    pub fn backoffs(&mut self) -> &mut BTreeMap<Remnant, Backoff> {
        &mut self.backoffs
    }

    pub fn is_empty(&self) -> bool {
        self.backoffs.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.backoffs.len() >= MOST_REMNANTS
    }

    /// Whether any of it has yet to be searched, or can't be read at all.
    pub fn may_hide_much(&self) -> bool {
        self.backoffs.values().any(|it| it.is_new() || it.is_blank)
    }

    /// Whether a record may have been missed.
    pub fn has_blocks(&self) -> bool {
        self.backoffs.keys().any(|it| matches!(it, Remnant::Blocks { .. }))
    }

    /// The parts of a file that must stay as they are.
    pub fn within(&self, name: Name) -> Vec<Range<u64>> {
        self.of(name).map(|it| it.place().1).collect()
    }

    pub fn has(&self, name: Name) -> bool {
        self.by_file.contains_key(&name)
    }

    fn of(&self, name: Name) -> impl Iterator<Item = Remnant> {
        self.by_file.get(&name).into_iter().flatten().copied()
    }
}

impl Shared {
    /// Deletes a file that the store has no more use for, as soon as none of it is set aside.
    pub fn discard(&self, name: Name) {
        let must_stay = self.aside.lock().has(name);
        if must_stay { self.data_dir.postpone(name) } else { self.data_dir.discard(name) }
    }

    /// Tries again those that had to stay, or couldn't be deleted.
    pub fn discard_leftovers(&self) {
        self.data_dir.take_leftovers().into_iter().for_each(|name| self.discard(name));
    }
}
