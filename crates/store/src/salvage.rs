//! Finding slivers in the log after their entries were lost with a part of a slice file.
//!
//! It walks every kept segment. Each lost sliver that is sound there is put again, and then the old
//! record gives its space back. One that is removed meanwhile comes back, to be collected again.
//! What it can't read is set aside.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
};

use protocol::{Purpose, StripeSet};
use serde::{Deserialize, Serialize};

use crate::{
    BLOCK, Cache, Shared, Sliver,
    aside::Unread,
    data_dir::Name,
    key::{Key, Partition},
    read::{Lookup, Reader, Suspect},
    record::{Position, Record, Segment},
    window::Window,
};

/// They share a commit, and the reading of their slivers' other copies.
const RECORDS_PER_STEP: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lost {
    pub slivers: BTreeMap<Partition, StripeSet>,
    /// The index was lost too, so there is no telling.
    pub may_be_any: bool,
    /// These were removed while their entries couldn't be read. Only their space is wanted.
    #[serde(default)]
    pub removed: BTreeMap<Partition, StripeSet>,
    /// And only that of these, which have long made no sense to the reclaimer.
    #[serde(default)]
    pub records: BTreeSet<Position>,
}

impl Lost {
    pub fn of(partition: Partition, numbers: StripeSet) -> Lost {
        Lost { slivers: [(partition, numbers)].into(), ..Lost::default() }
    }

    fn add(&mut self, more: Lost) {
        self.may_be_any |= more.may_be_any;
        self.records.extend(more.records);
        for (partition, numbers) in more.slivers {
            *self.slivers.entry(partition).or_default() |= &numbers;
        }
        for (partition, numbers) in more.removed {
            *self.removed.entry(partition).or_default() |= &numbers;
        }
    }

    fn contains(&self, key: Key) -> bool {
        self.may_be_any
            || self.slivers.get(&key.partition()).is_some_and(|it| it.contains(key.number))
    }

    fn may_be_anywhere(&self) -> bool {
        self.may_be_any || !self.slivers.is_empty() || !self.removed.is_empty()
    }

    fn may_be_in(&self, segment: Segment) -> bool {
        let first = self.records.range(Position { segment, block: 0 }..).next();
        self.may_be_anywhere() || first.is_some_and(|it| it.segment == segment)
    }

    fn is_empty(&self) -> bool {
        !self.may_be_anywhere() && self.records.is_empty()
    }
}

#[derive(Default)]
pub struct Salvage {
    /// What this walk looks for, and what the next one will.
    now: Lost,
    later: Lost,
    /// What is left of the walk: it is at this offset in the last of these, which are in order.
    segments: Vec<Segment>,
    offset: u64,
    /// The walk has read no record since the last block that it set aside.
    is_in_run: bool,
}

/// What some records have to offer.
#[derive(Default)]
pub struct Find {
    /// For each record, the sound slivers that the index doesn't place there.
    pub slivers: Vec<Vec<Sliver>>,
    /// Those of them that it places somewhere else, where they can't be read.
    pub suspects: Vec<Suspect>,
    /// The records in which space may have been kept only for the walk's sake.
    pub to_reclaim: Vec<Position>,
    pub unread: Unread,
    /// The offset after the last record.
    pub end: u64,
}

impl Salvage {
    pub fn look_for(&mut self, lost: Lost) {
        self.later.add(lost);
    }

    /// Whether a walk will yet look for this sliver in this record.
    pub fn wants(&self, key: Key, record: Position) -> bool {
        let is_ahead = self.segments.last().is_some_and(|&segment| {
            record.segment < segment || record.segment == segment && record.offset() >= self.offset
        });
        is_ahead && self.now.contains(key) || self.later.contains(key)
    }

    pub fn unfinished(&self) -> Lost {
        let mut both = self.now.clone();
        both.add(self.later.clone());
        both
    }

    pub fn is_done(&self) -> bool {
        self.now.is_empty() && self.later.is_empty()
    }

    /// Takes a step, which may come to some records. It stays there until [`Salvage::pass`].
    pub fn next(&mut self, shared: &Shared) -> io::Result<Option<Find>> {
        let Some(&segment) = self.segments.last() else {
            let segments = shared.data_dir.list()?.into_iter().filter_map(Name::segment);
            self.now = mem::take(&mut self.later);
            self.segments = segments.filter(|&it| it.is_kept && self.now.may_be_in(it)).collect();
            self.segments.sort();
            return Ok(None);
        };
        let file = shared.data_dir.open(Name::Segment(segment))?;
        let window = Window::new(&shared.data_dir, Cache::Use, Purpose::Control);
        let mut platter = window.around_cache();
        let (mut find, mut bytes) = (Find { end: self.offset, ..Find::default() }, 0);
        find.unread.is_in_run = self.is_in_run;
        for _ in 0..RECORDS_PER_STEP {
            let data = file.as_ref().map(|file| file.next_data(find.end)).transpose()?.flatten();
            let block = data.and_then(|data| u32::try_from(data / BLOCK).ok());
            let Some(block) = block.filter(|_| bytes < shared.limits.step_bytes) else { break };
            let position = Position { segment, block };
            find.end = position.offset() + BLOCK;
            let is_in_run = find.unread.is_in_run;
            if is_in_run {
                platter.load_run(Name::Segment(segment), position.offset());
            }
            let from = if is_in_run { &platter } else { &window };
            if let Some(record) = Record::read_next(from, shared.salt, position, &mut find.unread)?
            {
                self.search(shared, &window, &record, &mut find)?;
                (find.end, bytes) = (record.range().end, bytes + record.size as usize);
            }
        }
        if find.end == self.offset {
            self.segments.pop();
            (self.offset, self.is_in_run) = (0, false);
            return Ok(None);
        }
        // What can't be listed for another search is kept all the same.
        if !find.unread.remnants.is_empty() && shared.aside.lock().is_full() {
            find.to_reclaim.clear();
        }
        // The copies that are to replace these must be good.
        let mut reader = Reader::new(shared, Purpose::Control).around_cache().walking_headers();
        reader.read(BTreeSet::from_iter(find.slivers.iter().flatten().map(Key::of)));
        let Reader { suspects, error, .. } = reader;
        error.map_or(Ok(Some(Find { suspects, ..find })), Err)
    }

    pub fn pass(&mut self, end: u64, unread: Unread, shared: &Shared) {
        let mut aside = shared.aside.lock();
        match self.is_in_run {
            _ if aside.is_full() => {}
            true => aside.go_on(self.offset, unread.remnants),
            false => aside.add(unread.remnants),
        }
        (self.offset, self.is_in_run) = (end, unread.is_in_run);
    }

    fn search(
        &self,
        shared: &Shared,
        window: &Window,
        record: &Record,
        find: &mut Find,
    ) -> io::Result<()> {
        let (mut entries, position) = (Reader::new(shared, Purpose::Control), record.position);
        let is_removed = |key: Key| {
            self.now.removed.get(&key.partition()).is_some_and(|it| it.contains(key.number))
        };
        let mut slivers = Vec::new();
        let mut has_strays =
            self.now.records.contains(&position) || record.entries().any(|it| is_removed(it.0));
        for (key, entry, range) in record.entries().filter(|(key, ..)| self.wants(*key, position)) {
            if !matches!(entries.look_up(key)?, Lookup::Found(found) if found.entry == entry) {
                has_strays = true;
                let name = Name::Segment(position.segment);
                let mut bytes = window.read(name, range.clone())?;
                if !entry.matches(&bytes) {
                    bytes = window.read_again(name, range.clone())?;
                }
                if entry.matches(&bytes) {
                    let (stripe, shard, axis) = (entry.stripe, key.slice.shard, key.axis);
                    slivers.push(Sliver { stripe, shard, axis, bytes });
                } else if !shared.index.read().holds(key) {
                    find.unread.sliver(shared, position, range)?;
                }
            }
        }
        find.slivers.push(slivers);
        find.to_reclaim.extend(has_strays.then_some(position));
        Ok(())
    }
}
