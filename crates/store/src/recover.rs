//! Starting: the newest checkpoint, the index that it names, and then the log.
//!
//! In a kept segment, replay reads only headers, except in the last commit. That one may be torn,
//! so its slivers are checked against the disk itself. Other segments are read whole, and checked.

use std::{collections::BTreeSet, io, mem, sync::Arc};

use bytes::Bytes;
use protocol::Purpose;

use crate::{
    BLOCK, Cache, Shared,
    checkpoint::{Checkpoint, Checkpoints},
    data_dir::Name,
    frame,
    index::{Index, Source},
    key::{Item, Key, Partition},
    log::Log,
    record::{Change, Position, Record},
    salvage::Lost,
    slice_file::{SliceFile, TRAILER_OFFSET},
    window::Window,
    writer::Writer,
};

/// A disk passes over this much in a fraction of a seek.
const SEARCHED_AT_ONCE: u64 = 256 << 10;
/// Above that of a file with every other stripe missing.
const LONGEST_TRAILER: u64 = 1 << 20;

pub fn recover(shared: Arc<Shared>) -> io::Result<Writer> {
    let names = BTreeSet::from_iter(shared.data_dir.list()?);
    let (mut checkpoints, newest) = Checkpoints::open(shared.clone())?;
    let has_index = match &newest {
        Some(newest) => newest.index.load(&shared)?,
        None if names.iter().any(|name| matches!(name, Name::Slice(..) | Name::Segment(_))) => {
            false
        }
        None => checkpoints.save_first().map(|()| true)?,
    };
    let Checkpoint { replay_from, position, index, to_reclaim, to_salvage } =
        newest.unwrap_or_default();
    let segments = names.iter().filter_map(|name| name.segment());
    let tail = Vec::from_iter(segments.filter(|&segment| segment >= replay_from.segment));
    let last = tail.last().map_or(0, |last| last.number).max(position.segment.number);
    let next = last.checked_add(1).filter(|&next| next < u32::MAX);
    let next = next.ok_or_else(|| io::Error::other("the log has run out of segment numbers"))?;
    let mut writer = Writer {
        log: Log::new(shared.clone(), &tail, next),
        shared: shared.clone(),
        checkpoints,
        reclaimer: Default::default(),
        salvage: Default::default(),
        rewrite: None,
        reserve: Default::default(),
        removed: Vec::new(),
        generation: 0,
        is_resting: false,
    };
    writer.reclaimer.examine(to_reclaim);
    writer.salvage.look_for(to_salvage);
    if !has_index {
        rebuild_index(&mut writer, &names)?;
    }
    // A trailer may name a copy that has since been removed, and put again.
    let indexed_until = if has_index { position } else { Position::default() };
    for segment in tail {
        let start = replay_from.max(Position { segment, block: 0 });
        Replay { writer: &mut writer, shared: &shared, indexed_until }.segment(start)?;
    }
    replace_missing_files(&mut writer, &names)?;

    for &name in &names {
        let is_needed = match name {
            Name::Segment(segment) => segment.is_kept || segment >= replay_from.segment,
            Name::Slice(partition, generation) => {
                writer.generation = writer.generation.max(generation);
                shared.index.read().file(partition).is_some_and(|file| file.name() == name)
            }
            Name::Index(_) => has_index && name == index.name(),
            Name::Identity(_) | Name::Checkpoint(_) | Name::Reserve => true,
        };
        if !is_needed {
            shared.data_dir.discard(name);
        }
    }
    Ok(writer)
}

/// Reads every slice file's trailer. What was removed from one since it was last written comes back.
fn rebuild_index(writer: &mut Writer, names: &BTreeSet<Name>) -> io::Result<()> {
    tracing::warn!("the index is damaged, so it is being rebuilt from the slice files");
    *writer.shared.index.write() = Index::default();
    let partition = |name: &Name| if let Name::Slice(it, _) = *name { Some(it) } else { None };
    for partition in BTreeSet::from_iter(names.iter().filter_map(partition)) {
        adopt(writer, names, partition)?;
    }
    writer.salvage.look_for(Lost { may_be_any: true, ..Lost::default() });
    writer.checkpoints.rewrite_index();
    Ok(())
}

/// A file may be missing because it was compacted, and the record of that is lost.
fn replace_missing_files(writer: &mut Writer, names: &BTreeSet<Name>) -> io::Result<()> {
    let index = writer.shared.index.read();
    let missing = index.files().filter(|file| !names.contains(&file.name()));
    let missing = Vec::from_iter(missing.cloned());
    drop(index);
    if let Some(first) = missing.first() {
        tracing::warn!(count = missing.len(), first = %first.name(), "slice files are missing");
    }
    for file in missing {
        if !adopt(writer, names, file.partition)? {
            writer.forget_damaged(&[(file.partition, file.held.clone())].into(), true);
        }
    }
    Ok(())
}

/// Takes the partition's oldest file that has a trailer. A newer one may be unfinished.
fn adopt(writer: &mut Writer, names: &BTreeSet<Name>, partition: Partition) -> io::Result<bool> {
    let mut names = names.range(Name::Slice(partition, 0)..=Name::Slice(partition, u32::MAX));
    let file =
        names.find_map(|&name| read_trailer(&writer.shared, name).transpose()).transpose()?;
    Ok(file.map(|file| writer.set_file(partition, Some(file))).is_some())
}

/// The last that is sound, since an append may have been cut short.
fn read_trailer(shared: &Shared, name: Name) -> io::Result<Option<SliceFile>> {
    let (Name::Slice(partition, generation), Some(file)) = (name, shared.data_dir.open(name)?)
    else {
        return Ok(None);
    };
    file.sync()?;
    let mut window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Control);
    for end in (1..=file.size()? / BLOCK).rev().map(|blocks| blocks * BLOCK) {
        let (nearby, at) = ((end - 1) / SEARCHED_AT_ONCE * SEARCHED_AT_ONCE, end - TRAILER_OFFSET);
        window.load(name, nearby..end, Cache::Bypass);
        let start = window.read(name, at..end)?[..].try_into().map(u64::from_le_bytes);
        let is_possible = |start: &u64| (at.saturating_sub(LONGEST_TRAILER)..at).contains(start);
        let Some(start) = start.ok().filter(is_possible) else { continue };
        let seed = SliceFile::new(partition, generation).seed(shared.salt, start);
        let found: Option<SliceFile> = frame::parse(seed, &window.read(name, start..at)?);
        if let Some(file) = found.filter(|file| file.name() == name) {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

struct Replay<'a> {
    writer: &'a mut Writer,
    shared: &'a Shared,
    /// The records before this are replayed only for the memtables' sake.
    indexed_until: Position,
}

impl Replay<'_> {
    /// Replays one segment from `start`, and punches out whatever lies between a kept one's records.
    fn segment(&mut self, start: Position) -> io::Result<()> {
        let Shared { data_dir, salt, .. } = self.shared;
        let (name, is_kept) = (Name::Segment(start.segment), start.segment.is_kept);
        let Some(file) = data_dir.open(name)? else { return Ok(()) };
        // A killed process leaves writes in the cache, and we vouch only for what is durable.
        file.sync()?;
        // The cache also goes on showing bytes whose sync has failed.
        let mut platter = Window::new(data_dir, Cache::Bypass, Purpose::Control);
        if !is_kept {
            platter.load(name, start.offset()..file.size()?, Cache::Bypass);
        }
        let cached = Window::new(data_dir, Cache::Use, Purpose::Control);
        let (mut commit, mut debris) = (Vec::<Record>::new(), Vec::new());
        let mut offset = start.offset();
        while let Some(data) = file.next_data(offset)? {
            let Ok(block) = u32::try_from(data / BLOCK) else { break };
            let position = Position { block, ..start };
            let window = if is_kept { &cached } else { &platter };
            let Some(record) = Record::read(window, *salt, position)? else {
                offset = position.offset() + BLOCK;
                debris.push(position.offset()..offset);
                continue;
            };
            if is_kept && commit.last().is_some_and(|it| it.header.commit != record.header.commit) {
                // A later commit was begun, so this one had been synced.
                for record in mem::take(&mut commit) {
                    let items =
                        record.entries().map(|(key, entry, _)| (key, Item { entry, bytes: None }));
                    self.apply(&record, items.collect());
                }
            }
            offset = record.range().end;
            commit.push(record);
        }
        for record in commit {
            platter.load(name, record.range(), Cache::Bypass);
            match Record::read(&platter, *salt, record.position)? {
                Some(_) => self.apply_checked(&record, &platter)?,
                None => debris.push(record.range()),
            }
        }
        if is_kept && !debris.is_empty() {
            let runs = debris.chunk_by(|a, b| a.end == b.start);
            data_dir
                .punch(&*file, &Vec::from_iter(runs.map(|it| it[0].start..it[it.len() - 1].end)))?;
            // Once a checkpoint has passed them, nothing would look at these blocks again.
            file.sync()?;
        }
        if file.next_data(0)?.is_none() {
            data_dir.delete(name)?;
        }
        Ok(())
    }

    /// Applies a record without those of its slivers that aren't whole on the disk.
    fn apply_checked(&mut self, record: &Record, platter: &Window) -> io::Result<()> {
        let (segment, mut items) = (record.position.segment, Vec::new());
        for (key, entry, range) in record.entries() {
            let sliver = platter.read(Name::Segment(segment), range)?;
            if entry.matches(&sliver) {
                let bytes = (!segment.is_kept).then(|| Bytes::copy_from_slice(&sliver));
                items.push((key, Item { entry, bytes }));
            } else if segment.is_kept {
                self.writer.reclaimer.examine([record.position]);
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
            Change::Forget { removals, .. } if is_indexed => {
                removals.iter().for_each(|removal| index.write().remove_from_memtable(removal));
                return self.writer.checkpoints.note(record);
            }
            Change::File(logged) => {
                // A rebuilt index is ahead of the log.
                let known = index.read().file(logged.partition);
                if is_indexed || known.as_ref().is_some_and(|it| it.version() > logged.version()) {
                    return self.writer.checkpoints.note(record);
                }
            }
            _ => {}
        }
        self.writer.apply(record, items);
    }
}
