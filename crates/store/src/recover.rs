//! Starting: the newest checkpoint, the index that it names, and then the log.
//!
//! In a kept segment, replay reads only headers, except in the last commit. That one may be torn,
//! so its slivers are checked against the disk itself. Other segments are read whole, and checked.
//! Last, an [audit](crate::audit) doubts what has gone from the disk since. It deletes only what it
//! knows to be unused, and [sets aside](crate::aside) whatever else it finds.

use std::{
    collections::BTreeSet,
    io, mem,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use bytes::Bytes;
use protocol::Purpose;

use crate::{
    Advice, BLOCK, Cache,
    DiskKind::Flash,
    Shared,
    aside::{Remnant, Unread},
    audit::{self, Depth},
    checkpoint::{Checkpoint, Checkpoints},
    data_dir::Name,
    doubts::Backoff,
    index::{Index, Source},
    index_file::Loaded,
    key::{Item, Key, Partition},
    log::Log,
    record::{Change, Doubts, Position, Record, Segment},
    removal::Unwanted,
    replaced,
    salvage::Lost,
    scan,
    slice_file::SliceFile,
    window::Window,
    writer::Writer,
};

/// Of an audit that only might find something. That is about 10 s of a hard disk, and the rest
/// is done once the store is running.
const STEPS_AT_START: usize = 64;

pub fn recover(shared: Arc<Shared>) -> io::Result<Writer> {
    let names = BTreeSet::from_iter(shared.data_dir.list()?);
    let (mut checkpoints, mut newest) = Checkpoints::open(shared.clone())?;
    let loaded = match &newest {
        Some(newest) => newest.index.load(&shared)?,
        None if names.iter().any(|name| matches!(name, Name::Slice(..) | Name::Segment(_))) => {
            checkpoints.note_lost();
            Loaded::Lost
        }
        None => checkpoints.save_first().map(|()| Loaded::Sound)?,
    };
    let (has_checkpoint, has_index) = (newest.is_some(), loaded != Loaded::Lost);
    let Checkpoint {
        replay_from,
        position,
        index,
        to_reclaim,
        to_salvage,
        kept_segments,
        damaged,
        aside,
        unparsed,
        ..
    } = newest.clone().unwrap_or_default();
    shared.aside.lock().add(aside.iter().copied());
    shared.unparsed.lock().extend(unparsed.into_iter().map(|it| (it, Backoff::new())));
    shared.damaged.lock().note(damaged);
    let segments = Vec::from_iter(names.iter().filter_map(|name| name.segment()));
    // Without a checkpoint every kept segment would be in the tail, and every entry in memory.
    // The salvage finds what the slice files lack.
    let is_in_tail = |it: &Segment| *it >= replay_from.segment && (has_checkpoint || !it.is_kept);
    let tail = Vec::from_iter(segments.iter().copied().filter(is_in_tail));
    let last = segments.last().map_or(0, |last| last.number).max(position.segment.number);
    let mut writer = Writer {
        log: Log::new(shared.clone(), &tail, last)?,
        shared: shared.clone(),
        checkpoints,
        reclaimer: Default::default(),
        audit: Default::default(),
        salvage: Default::default(),
        rewrite: None,
        reserve: Default::default(),
        removed: Vec::new(),
        generation: 0,
        is_resting: false,
    };
    writer.salvage.look_for(to_salvage);
    kept_segments.iter().flatten().for_each(|(&it, &len)| shared.segments.expect(it, len));
    match loaded {
        Loaded::Sound => {}
        Loaded::FromSecondCopy => writer.checkpoints.rewrite_index(),
        Loaded::Lost => rebuild_index(&mut writer, &names)?,
    }
    let adopted = Vec::from_iter(shared.index.read().files().filter(|_| !has_index).cloned());
    let mut replay = Replay {
        writer: &mut writer,
        shared: &shared,
        // A trailer may name a copy that has since been removed, and put again.
        indexed_until: match (has_index, has_checkpoint) {
            (true, _) => position,
            (false, true) => Position::default(),
            (false, false) => end_of_last_gap(&tail),
        },
        passed_over: aside.iter().copied().filter(|it| is_after(it, position)).collect(),
        has_met_bad_block: false,
    };
    for &segment in &tail {
        replay.segment(replay_from.max(Position { segment, block: 0 }))?;
    }
    let Replay { has_met_bad_block, .. } = replay;
    for segment in segments.into_iter().filter(|it| it.is_kept || tail.contains(it)) {
        if let Err(error) = take_in(&shared, segment, tail.contains(&segment)) {
            tracing::warn!(%error, "couldn't look at {}", Name::Segment(segment));
        }
    }
    let unflushed = Vec::from_iter(shared.index.read().with_memtables());
    unflushed.into_iter().for_each(|it| shared.index.write().drop_file_if_empty(it));
    let generations =
        names.iter().filter_map(|it| if let Name::Slice(_, it) = it { Some(*it) } else { None });
    let in_index = shared.index.read().files().map(|file| file.generation).max();
    writer.generation = generations.chain(in_index).max().unwrap_or(0);
    // The last run may not have lived to report these.
    let doubted_before = Vec::from_iter(shared.index.read().with_doubts());
    shared.damaged.lock().note_rot(doubted_before);
    let missing = replace_missing_files(&mut writer, &names)?;
    set_files_aside(&shared, &names, has_index, &missing)?;
    set_aside_if_removed_from(&shared, adopted);
    newest.iter_mut().for_each(|newest| writer.checkpoints.amend(newest));
    if !missing.is_empty() {
        writer.doubt(missing, true);
    }
    let with_doubts = Vec::from_iter(shared.index.read().with_doubts());
    shared.has_unchecked_doubts.store(!with_doubts.is_empty(), SeqCst);
    shared.doubted.lock().extend(with_doubts.into_iter().map(|it| (it, Backoff::new())));

    for &name in &names {
        let is_needed = match name {
            Name::Segment(segment) => segment.is_kept || segment >= replay_from.segment,
            Name::Slice(partition, _) => {
                shared.index.read().file(partition).is_some_and(|file| file.name() == name)
            }
            Name::Index(_) => has_index && name == index.name(),
            Name::Identity(_) | Name::Checkpoint(_) | Name::Reserve => true,
            Name::Edits(_) | Name::Condemned | Name::Marks | Name::Spare | Name::Keys(_) => true,
        };
        if !is_needed {
            shared.discard(name);
        }
    }

    // The record of a removal may be lost, and its holes are not.
    writer.audit.add(shared.index.read().with_memtables(), Depth::Memtable);
    audit::check_every_length(&shared)?;
    writer.audit.plan(&shared, &writer.reclaimer);
    while !writer.audit.is_done() {
        writer.audit_step()?;
    }
    // Without a list there is no telling whether a segment is missing.
    let lacks_list = has_checkpoint && kept_segments.is_none() && shared.limits.kind == Flash;
    if lacks_list {
        writer.checkpoints.make_due();
    }
    if !has_index || has_met_bad_block || lacks_list {
        let depth = if has_index { Depth::File } else { Depth::LastAppend };
        writer.audit.add(shared.index.read().partitions(), depth);
    }
    audit::probe_first_files(&shared)?;
    writer.audit.plan(&shared, &writer.reclaimer);
    // Only now, or a segment that is all holes would pass for one that these have emptied.
    writer.reclaimer.examine(to_reclaim);
    (0..STEPS_AT_START).try_for_each(|_| writer.audit_step())?;
    newest.iter_mut().for_each(|newest| writer.checkpoints.amend(newest));
    shared.is_salvaging.store(!writer.salvage.is_done(), SeqCst);
    replaced::measure(&shared);
    Ok(writer)
}

/// From now on a segment must stay as long as it is. One that is all holes can go, unless it
/// is listed: then the reclaimer has yet to finish with it, or it has been harmed.
fn take_in(shared: &Shared, segment: Segment, was_replayed: bool) -> io::Result<()> {
    let is_listed = shared.segments.length(segment).is_some();
    if !was_replayed && is_listed {
        return Ok(());
    }
    let Some(file) = shared.data_dir.open(Name::Segment(segment))? else { return Ok(()) };
    if !is_listed && file.next_data(0)?.is_none() {
        return shared.segments.delete_empty(segment, &shared.data_dir);
    }
    shared.segments.expect(segment, file.size()?);
    Ok(())
}

/// Reads every slice file's trailer. What was removed from one since it was last written comes back,
/// if its bytes are still there.
fn rebuild_index(writer: &mut Writer, names: &BTreeSet<Name>) -> io::Result<()> {
    tracing::warn!("the index is damaged, so it is being rebuilt from the slice files");
    *writer.shared.index.write() = Index::default();
    writer.shared.identity.doubt_roots();
    let partition = |name: &Name| if let Name::Slice(it, _) = *name { Some(it) } else { None };
    for partition in BTreeSet::from_iter(names.iter().filter_map(partition)) {
        adopt(writer, names, partition, 0)?;
    }
    writer.salvage.look_for(Lost { may_be_any: true, ..Lost::default() });
    writer.checkpoints.rewrite_index();
    Ok(())
}

/// A file may be missing because it was compacted, and the record of that is lost. Gives what was
/// in the others.
fn replace_missing_files(writer: &mut Writer, names: &BTreeSet<Name>) -> io::Result<Unwanted> {
    let index = writer.shared.index.read();
    let missing = index.files().filter(|it| !names.contains(&it.name()) && !it.is_all_doubted());
    let missing = Vec::from_iter(missing.cloned());
    drop(index);
    if let Some(first) = missing.first() {
        tracing::warn!(count = missing.len(), first = %first.name(), "slice files are missing");
    }
    let mut lost = Unwanted::new();
    for file in missing {
        if !adopt(writer, names, file.partition, file.generation)? {
            lost.insert(file.partition, file.held.clone());
        } else {
            // The trailer that could be read may not be its last.
            let adopted = writer.shared.index.read().file(file.partition);
            let rest = adopted.map_or(file.held.clone(), |it| &file.held - &it.held);
            if !rest.is_empty() {
                writer.salvage.look_for(Lost::of(file.partition, rest));
            }
        }
    }
    Ok(lost)
}

/// Takes the partition's newest file that has a trailer, from this generation on. An older one may
/// be a leftover, and a newer one unfinished. So all else that they have is searched.
fn adopt(
    writer: &mut Writer,
    names: &BTreeSet<Name>,
    partition: Partition,
    least_generation: u32,
) -> io::Result<bool> {
    let (shared, mut is_adopted) = (writer.shared.clone(), false);
    let first = Name::Slice(partition, least_generation);
    for &name in names.range(first..=Name::Slice(partition, u32::MAX)).rev() {
        writer.log.skip_numbers()?;
        let mut is_understood = false;
        if !is_adopted && let Some(handle) = shared.data_dir.open(name)? {
            handle.sync()?;
            let size = handle.size()?;
            if let Some((file, end)) = scan::trailer(&shared, name, size, Purpose::Control)? {
                writer.set_file(partition, Some(SliceFile { is_adopted: true, ..file }));
                (is_adopted, is_understood) = (true, end == size);
            }
        }
        shared.aside.lock().add(Remnant::file(name, true).filter(|_| !is_understood));
    }
    writer.audit.add([partition], Depth::File);
    Ok(is_adopted)
}

/// A record that has been missed may be that of a new file, or of an append.
fn set_files_aside(
    shared: &Shared,
    names: &BTreeSet<Name>,
    has_index: bool,
    missing: &Unwanted,
) -> io::Result<()> {
    let dropped = shared.index.write().take_dropped();
    let has_missed_any = shared.aside.lock().has_blocks();
    for &name in names.difference(&dropped) {
        let Name::Slice(partition, _) = name else { continue };
        let file = shared.index.read().file(partition).filter(|file| file.name() == name);
        let may_have_more = match file {
            Some(file) => has_missed_any && shared.data_dir.size(name)? > file.expected_size(),
            None => has_missed_any || !has_index || missing.contains_key(&partition),
        };
        let mut aside = shared.aside.lock();
        if may_have_more && !aside.has(name) {
            aside.add(Remnant::file(name, false));
        }
    }
    Ok(())
}

/// A rebuilt index is ahead of the log. So a removal may have been replayed on a file that is newer
/// than it, and the record that put those slivers back may have been missed.
fn set_aside_if_removed_from(shared: &Shared, adopted: Vec<Arc<SliceFile>>) {
    if !shared.aside.lock().has_blocks() {
        return;
    }
    for file in adopted {
        let now = shared.index.read().file(file.partition);
        let mut aside = shared.aside.lock();
        if now.is_none_or(|now| !file.held.is_subset(&now.held)) && !aside.has(file.name()) {
            aside.add(Remnant::file(file.name(), false));
        }
    }
}

fn is_after(remnant: &Remnant, position: Position) -> bool {
    matches!(*remnant, Remnant::Blocks { segment, start, .. }
        if (segment, start) >= (position.segment, position.offset()))
}

/// What lies before it has been kept too long, and what came next may have undone its removals.
fn end_of_last_gap(tail: &[Segment]) -> Position {
    let last_run = tail.chunk_by(|a, b| a.number + 1 == b.number).next_back();
    Position { segment: last_run.map(|it| it[0]).unwrap_or_default(), block: 0 }
}

struct Replay<'a> {
    writer: &'a mut Writer,
    shared: &'a Shared,
    /// The records before this are replayed only for the memtables' sake.
    indexed_until: Position,
    /// What an earlier start has set aside, though the index lacks it.
    passed_over: Vec<Remnant>,
    /// Then the record of a removal may be lost, though it has left holes.
    has_met_bad_block: bool,
}

impl Replay<'_> {
    /// Replays one segment from `start`, and sets aside whatever lies between its records.
    fn segment(&mut self, start: Position) -> io::Result<()> {
        let Shared { data_dir, salt, .. } = self.shared;
        let (name, is_kept) = (Name::Segment(start.segment), start.segment.is_kept);
        let Some(file) = data_dir.open(name)? else { return Ok(()) };
        // A killed process leaves writes in the cache, and we vouch only for what is durable.
        file.sync()?;
        // A block that a failed sync has left unwritten passes for data while it is cached, and is a
        // hole after a power cut. We must find no record there that a later replay would pass over.
        file.advise(0..i64::MAX as u64, Advice::WontRead);
        // The cache also goes on showing bytes whose sync has failed, and what a failing disk gave.
        let mut platter = Window::new(data_dir, Cache::Bypass, Purpose::Control);
        if !is_kept {
            platter.load(name, start.offset()..file.size()?, Cache::Bypass);
        }
        let (mut commit, mut unread) = (Vec::<Record>::new(), Unread::default());
        let passed_over = self.passed_over.iter().map(|it| it.place());
        let passed_over = Vec::from_iter(passed_over.filter(|it| it.0 == name).map(|it| it.1));
        let mut offset = start.offset();
        while let Some(data) = file.next_data(offset)? {
            if let Some(range) = passed_over.iter().find(|range| range.contains(&data)) {
                (offset, unread.is_in_run) = (range.end, false);
                continue;
            }
            let Ok(block) = u32::try_from(data / BLOCK) else { break };
            let position = Position { block, ..start };
            if is_kept && unread.is_in_run {
                platter.load_run(name, position.offset());
            }
            let Some(record) = Record::read_next(&platter, *salt, position, &mut unread)? else {
                offset = position.offset() + BLOCK;
                continue;
            };
            offset = record.range().end;
            if is_kept && commit.last().is_some_and(|it| it.header.commit != record.header.commit) {
                // A later commit was begun, so this one had been synced.
                for record in mem::take(&mut commit) {
                    let items =
                        record.entries().map(|(key, entry, _)| (key, Item { entry, bytes: None }));
                    self.apply(&record, items.collect());
                }
            }
            commit.push(record);
        }
        for record in commit {
            platter.load(name, record.range(), Cache::Bypass);
            self.apply_checked(&record, &platter, &mut unread)?;
        }
        self.has_met_bad_block |= platter.has_met_bad_block.get();
        self.shared.aside.lock().add(unread.remnants);
        Ok(())
    }

    /// Applies a record without those of its slivers that aren't whole on the disk.
    fn apply_checked(
        &mut self,
        record: &Record,
        platter: &Window,
        unread: &mut Unread,
    ) -> io::Result<()> {
        let (segment, mut items) = (record.position.segment, Vec::new());
        for (key, entry, range) in record.entries() {
            let sliver = platter.read(Name::Segment(segment), range.clone())?;
            if entry.matches(&sliver) {
                let bytes = (!segment.is_kept).then(|| Bytes::copy_from_slice(&sliver));
                items.push((key, Item { entry, bytes }));
            } else {
                unread.sliver(self.shared, record.position, range)?;
                self.writer.reclaimer.examine(segment.is_kept.then_some(record.position));
            }
        }
        self.apply(record, items);
        Ok(())
    }

    fn apply(&mut self, record: &Record, mut items: Vec<(Key, Item)>) {
        let index = &self.shared.index;
        let is_indexed = record.position < self.indexed_until;
        match &record.header.change {
            Change::Put(_) if is_indexed => {
                items
                    .retain(|(key, _)| !matches!(index.read().source(*key), Some(Source::File(_))));
            }
            Change::Forget { removals, doubts: Doubts { raised, cleared }, .. } if is_indexed => {
                let mut index = index.write();
                removals.iter().for_each(|removal| index.remove_from_memtable(removal));
                for (doubts, is_doubted) in [(raised, true), (cleared, false)] {
                    for (&partition, numbers) in doubts {
                        let unflushed = index.memtable(partition).map(Item::number).collect();
                        index.set_doubted(partition, &(numbers & &unflushed), is_doubted);
                    }
                }
                drop(index);
                return self.writer.checkpoints.note(record);
            }
            Change::File(logged) => {
                // A rebuilt index is ahead of the log.
                let known = index.read().file(logged.partition);
                if is_indexed || known.as_ref().is_some_and(|it| it.version() > logged.version()) {
                    return self.writer.checkpoints.note(record);
                }
                // Its entries may point into a segment that is too new for the checkpoint's list.
                if record.position.segment.is_kept
                    && record.position.segment > self.indexed_until.segment
                {
                    self.writer.audit.add([logged.partition], Depth::File);
                }
            }
            _ => {}
        }
        self.writer.apply(record, items);
    }
}
