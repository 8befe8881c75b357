//! What a start, a salvage or an audit couldn't make sense of. It is usually a torn write, but a disk
//! whose reads lie looks the same. So it is kept, and [searched again](crate::search), until the node
//! says that it has waited long enough. Checkpoints have the list.

use std::{collections::BTreeMap, io, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{
    BLOCK, Shared,
    data_dir::Name,
    doubts::Backoff,
    key::Partition,
    record::{Position, Segment},
};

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

/// Only the writer adds to it, or takes from it.
#[derive(Default)]
pub struct Aside(BTreeMap<Remnant, Backoff>);

impl Aside {
    pub fn add(&mut self, remnants: impl IntoIterator<Item = Remnant>) {
        for remnant in remnants {
            self.0.entry(remnant).or_insert_with(Backoff::new);
        }
    }

    /// The same for a walk whose last step ended at this offset, among blocks that it couldn't read.
    pub fn go_on(&mut self, offset: u64, mut remnants: Vec<Remnant>) {
        if let Some(Remnant::Blocks { segment, start, .. }) = remnants.first_mut()
            && *start == offset
            && let name = Name::Segment(*segment)
            && let Some(&last @ Remnant::Blocks { start: first, .. }) =
                self.0.keys().find(|it| it.place().0 == name && it.place().1.end == offset)
        {
            self.0.remove(&last);
            *start = first;
        }
        self.add(remnants);
    }

    /// A search has left this much of it.
    pub fn replace(&mut self, remnant: Remnant, left: Vec<Remnant>) {
        self.0.remove(&remnant);
        self.add(left);
    }

    pub fn all(&self) -> Vec<Remnant> {
        self.0.keys().copied().collect()
    }

    pub fn backoffs(&mut self) -> &mut BTreeMap<Remnant, Backoff> {
        &mut self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn awaits_first_search(&self) -> bool {
        self.0.values().any(Backoff::is_new)
    }

    /// Whether a record may have been missed.
    pub fn has_blocks(&self) -> bool {
        self.0.keys().any(|it| matches!(it, Remnant::Blocks { .. }))
    }

    /// The parts of a file that must stay as they are.
    pub fn within(&self, name: Name) -> Vec<Range<u64>> {
        self.0.keys().map(|it| it.place()).filter(|it| it.0 == name).map(|it| it.1).collect()
    }

    pub fn has(&self, name: Name) -> bool {
        self.0.keys().any(|it| it.place().0 == name)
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
