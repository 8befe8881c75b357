//! Checkpoints, which bound the memtables, and the log that a restart replays.
//!
//! One flushes the extents that are due, then saves the slice files' changes to the index, and
//! last says where replay starts. That takes many steps, and commits go on between them.

use std::{collections::BTreeSet, io, mem, sync::Arc};

use protocol::{Slice, encoding};
use serde::{Deserialize, Serialize};

use crate::{
    Shared,
    aside::Remnant,
    data_dir::{DataDir, Name},
    flush::Flush,
    identity::Owner,
    index_file::IndexFile,
    key::Partition,
    queue::Reply,
    record::{Change, Position, Record},
    register::Register,
    salvage::Lost,
    segments::Lengths,
    writer::answer,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The oldest record of a sliver in a memtable.
    pub replay_from: Position,
    /// The index has the slice files as they were here.
    pub position: Position,
    pub index: IndexFile,
    /// Records that may still have space to give.
    pub to_reclaim: Vec<Position>,
    pub to_salvage: Lost,
    /// `None` from a version that kept no such list.
    #[serde(default)]
    pub kept_segments: Option<Lengths>,
    #[serde(default)]
    pub damaged: Vec<Slice>,
    /// For when both identity files have rotted.
    #[serde(default)]
    pub owner: Option<Owner>,
    #[serde(default)]
    pub aside: Vec<Remnant>,
    /// More records that have space to give, once they can be read.
    #[serde(default)]
    pub unparsed: Vec<Position>,
}

impl Checkpoint {
    /// Their register, and the newest.
    pub fn open(data_dir: Arc<DataDir>) -> io::Result<(Register, Option<Checkpoint>)> {
        let (register, saved) = Register::open(data_dir, Name::Checkpoint)?;
        Ok((register, saved.and_then(|bytes| encoding::decode(&bytes).ok())))
    }

    fn has_no_mark(&self) -> bool {
        self.owner.as_ref().is_none_or(|owner| owner.mark.is_none())
    }
}

/// The log since the last checkpoint.
#[derive(Clone, Copy, Default)]
struct Tail {
    records: usize,
    slivers: usize,
    removals: usize,
    /// In segments that aren't kept, and in those that are.
    bytes: u64,
    kept_bytes: u64,
}

pub struct Checkpoints {
    shared: Arc<Shared>,
    register: Register,
    index: IndexFile,
    /// Of the checkpoint that the store started from.
    position: Position,
    /// As the last checkpoint named it.
    saved_index: IndexFile,
    /// The slice files that the index lacks as they are now.
    changed: BTreeSet<Partition>,
    /// Since the one under way began, and before.
    tail: Tail,
    underway: Option<(Flush, Tail)>,
    /// The records in kept segments that only a replay needs: those of slice files until the next
    /// checkpoint, and those of removals until replay starts after them.
    file_records: Vec<Position>,
    removal_records: Vec<Position>,
    /// The records since the last checkpoint, but for those of puts.
    unsaved_records: Vec<Position>,
    afresh: Afresh,
    /// Who wait for the next checkpoint to flush every extent, and for the one under way to have tried.
    next_flushes_all: Vec<Reply>,
    flushes_all: Vec<Reply>,
    /// After a failure, wait for a commit to show that the disk works.
    paused: bool,
    /// The newest checkpoint, for as long as it has no mark.
    unowned: Option<Checkpoint>,
    /// The one that the store started from, with what the start has set aside, until that is saved.
    amended: Option<Checkpoint>,
    /// If the tail is ruined, nothing says what it had, so it has to be replaced before any of it is
    /// freed. This keeps it within the room that even a small disk has for that.
    most_kept_bytes: u64,
}

/// The checkpoint that leaves nothing to an older record, or an older index.
#[derive(Clone, Copy, PartialEq)]
enum Afresh {
    Unwanted,
    Wanted,
    Underway,
}

impl Checkpoints {
    /// With the newest checkpoint, if there is one.
    pub fn open(shared: Arc<Shared>) -> io::Result<(Checkpoints, Option<Checkpoint>)> {
        let (register, newest) = Checkpoint::open(shared.data_dir.clone())?;
        let (index, position) =
            newest.as_ref().map(|it| (it.index, it.position)).unwrap_or_default();
        let (changed, tail, underway, file_records, removal_records, paused) = Default::default();
        let most_kept_bytes = (shared.data_dir.disk.capacity()? / 16).max(16 << 20);
        let mut checkpoints = Checkpoints {
            most_kept_bytes,
            shared,
            register,
            index,
            position,
            saved_index: index,
            changed,
            tail,
            underway,
            file_records,
            removal_records,
            unsaved_records: Vec::new(),
            afresh: Afresh::Unwanted,
            next_flushes_all: Vec::new(),
            flushes_all: Vec::new(),
            paused,
            amended: None,
            unowned: newest.clone().filter(Checkpoint::has_no_mark),
        };
        checkpoints.save_owner();
        Ok((checkpoints, newest))
    }

    /// For a new store, so that having none always means damage.
    pub fn save_first(&mut self) -> io::Result<()> {
        self.finish(Position::default(), Vec::new(), Lost::default()).map(drop)
    }

    /// The start has passed over something. What is committed from now on builds on that, so the next
    /// replay must pass over it too.
    pub fn amend(&mut self, started_from: &mut Checkpoint) {
        let aside = self.shared.aside.lock().all();
        if aside != started_from.aside {
            started_from.aside = aside;
            started_from.owner = Some(self.shared.owner.lock().clone());
            self.amended = Some(started_from.clone());
            // If this fails, each commit tries again.
            self.save_amended().ok();
        }
    }

    /// Comes before every commit.
    pub fn save_amended(&mut self) -> io::Result<()> {
        self.amended.clone().map_or(Ok(()), |it| self.save(it))
    }

    pub fn note(&mut self, record: &Record) {
        self.paused = false;
        self.save_owner();
        let Record { position, header, .. } = record;
        // A restart replays records that a checkpoint has seen already.
        if *position >= self.position {
            self.tail.records += 1;
            self.unsaved_records
                .extend((!matches!(header.change, Change::Put(_))).then_some(position));
            self.tail.slivers += record.entries().count();
            self.tail.removals += usize::from(matches!(header.change, Change::Forget { .. }));
            let Tail { bytes, kept_bytes, .. } = &mut self.tail;
            *(if position.segment.is_kept { kept_bytes } else { bytes }) +=
                record.range().end - position.offset();
        }
        match header.change {
            _ if !position.segment.is_kept => {}
            Change::Put(_) => {}
            Change::File(_) => self.file_records.push(record.position),
            Change::Forget { .. } => self.removal_records.push(record.position),
        }
    }

    pub fn note_changed(&mut self, partition: Partition) {
        self.changed.insert(partition);
    }

    /// Begins a new generation of the index, and makes a checkpoint due.
    pub fn rewrite_index(&mut self) {
        self.index = self.index.next_generation();
        self.changed = self.shared.index.read().files().map(|file| file.partition).collect();
        self.make_due();
    }

    /// None could be read, though there has been one.
    pub fn note_lost(&mut self) {
        self.index = IndexFile::of_a_new_line();
    }

    pub fn start_afresh(&mut self) {
        (self.afresh, self.paused) = (Afresh::Wanted, false);
    }

    /// The reply is dropped if that fails.
    pub fn flush_all(&mut self, reply: Reply) {
        self.next_flushes_all.push(reply);
        self.paused = false;
    }

    /// The index that a restart would load, and the records that it would need beside those of the
    /// memtables. `None` until a fresh start has ended, which each call has tried again.
    pub fn needs(&mut self) -> Option<(IndexFile, BTreeSet<Position>)> {
        if self.afresh != Afresh::Unwanted {
            self.paused = false;
            return None;
        }
        Some((self.saved_index, self.unsaved_records.iter().copied().collect()))
    }

    pub fn make_due(&mut self) {
        if self.underway.is_none() {
            self.tail.records += self.shared.limits.tail_records;
        }
    }

    /// Each compaction keeps a block of the log until a checkpoint, which an idle store would never
    /// make. This begins one that flushes nothing, and so leaves nothing more to compact.
    pub fn free_file_records(&mut self) {
        if self.file_records.len() >= self.shared.limits.tail_removals {
            self.save_soon();
        }
    }

    pub fn save_soon(&mut self) {
        self.underway.get_or_insert_default();
    }

    pub fn has_work(&self) -> bool {
        let is_wanted = self.afresh == Afresh::Wanted
            || !self.next_flushes_all.is_empty()
            || self.lateness() >= 1;
        !self.paused && (self.underway.is_some() || is_wanted)
    }

    /// Commits have been outrunning it, and must wait.
    pub fn is_overdue(&self) -> bool {
        self.lateness() >= 3
    }

    /// The flush of the checkpoint under way, which begins here if there is none. `end` is the log's.
    pub fn flush(&mut self, end: Position) -> &mut Flush {
        let is_afresh = self.underway.is_none() && self.afresh == Afresh::Wanted;
        if is_afresh {
            // Unless an earlier try has begun the next one.
            if self.index.name() == self.saved_index.name() {
                self.rewrite_index();
            }
            self.afresh = Afresh::Underway;
        }
        let Checkpoints { shared, underway, tail, next_flushes_all, flushes_all, .. } = self;
        let begin = || {
            flushes_all.append(next_flushes_all);
            let is_all_due = is_afresh || !flushes_all.is_empty();
            let index = shared.index.read();
            let flush = Flush::plan(&index, end.segment.number, is_all_due, &shared.limits);
            (flush, mem::take(tail))
        };
        &mut underway.get_or_insert_with(begin).0
    }

    /// A step has failed.
    pub fn abandon(&mut self) {
        self.paused = true;
        self.tail = self.whole_tail();
        self.underway = None;
        (self.next_flushes_all, self.flushes_all) = Default::default();
        if self.afresh == Afresh::Underway {
            self.afresh = Afresh::Wanted;
        }
    }

    /// Takes a step after the flush. True once the index has every slice file as it is now.
    pub fn save_index(&mut self) -> io::Result<bool> {
        if self.index.is_worth_rewriting(&self.shared) {
            self.rewrite_index();
        }
        if !self.changed.is_empty() {
            self.index.append(&self.shared, &mut self.changed)?;
        }
        Ok(self.changed.is_empty())
    }

    /// Ends it. Gives where replay now starts, and the records that have expired.
    pub fn finish(
        &mut self,
        position: Position,
        mut to_reclaim: Vec<Position>,
        to_salvage: Lost,
    ) -> io::Result<(Position, Vec<Position>)> {
        let oldest =
            self.shared.index.read().unflushed().filter_map(|it| it.1.entry.record()).min();
        let (replay_from, index) = (oldest.unwrap_or(position), self.index.completed());
        let expired = self.removal_records.partition_point(|&record| record < replay_from);
        to_reclaim.extend(self.file_records.iter().chain(&self.removal_records[..expired]));
        let kept_segments = Some(self.shared.segments.kept());
        let damaged = self.shared.damaged.lock().all();
        let aside = self.shared.aside.lock().all();
        let checkpoint = Checkpoint {
            replay_from,
            position,
            index,
            to_reclaim,
            to_salvage,
            kept_segments,
            damaged,
            owner: Some(self.shared.owner.lock().clone()),
            aside,
            unparsed: self.shared.unparsed.lock().keys().copied().collect(),
        };
        self.shared.data_dir.disk.sync_names()?;
        self.save(checkpoint)?;
        self.shared.segments.note_checkpoint(replay_from.segment, &self.shared.data_dir);
        self.shared.discard_leftovers();
        if self.saved_index.name() != index.name() {
            self.shared.discard(self.saved_index.name());
        }
        (self.index, self.saved_index, self.underway) = (index, index, None);
        self.unsaved_records.clear();
        answer(self.flushes_all.drain(..), &Ok(()));
        if self.afresh == Afresh::Underway {
            self.afresh = Afresh::Unwanted;
        }
        Ok((
            replay_from,
            self.file_records.drain(..).chain(self.removal_records.drain(..expired)).collect(),
        ))
    }

    fn save(&mut self, checkpoint: Checkpoint) -> io::Result<()> {
        self.register.save(&encoding::encode(&checkpoint))?;
        self.unowned = Some(checkpoint).filter(Checkpoint::has_no_mark);
        self.amended = None;
        Ok(())
    }

    /// Saves the newest checkpoint again, once the node has joined. A new one would flush a few
    /// entries into a file for each slice. If this fails, the next record has it tried again.
    fn save_owner(&mut self) {
        let Some(newest) = self.amended.as_ref().or(self.unowned.as_ref()) else { return };
        let owner = Some(self.shared.owner.lock().clone());
        if newest.owner != owner {
            _ = self.save(Checkpoint { owner, ..newest.clone() });
        }
    }

    fn whole_tail(&self) -> Tail {
        let (new, old) = (self.tail, self.underway.as_ref().map(|it| it.1).unwrap_or_default());
        Tail {
            records: new.records + old.records,
            slivers: new.slivers + old.slivers,
            removals: new.removals + old.removals,
            bytes: new.bytes + old.bytes,
            kept_bytes: new.kept_bytes + old.kept_bytes,
        }
    }

    /// How many times over the tail has reached a limit.
    fn lateness(&self) -> usize {
        let (tail, limits) = (self.whole_tail(), &self.shared.limits);
        (tail.records / limits.tail_records)
            .max(tail.slivers / limits.tail_slivers)
            .max(tail.removals / limits.tail_removals)
            .max((tail.bytes / limits.segment_bytes / u64::from(limits.tail_segments)) as usize)
            .max((tail.kept_bytes / self.most_kept_bytes) as usize)
    }
}
