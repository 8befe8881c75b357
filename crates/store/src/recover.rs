//! Starting: the newest checkpoint, then the log after it.
//!
//! Replay reads only headers, except in the last commit of each segment. That one may be torn,
//! so its slivers are checked against the disk itself.

use std::{collections::HashSet, io, mem, sync::Arc};

use crate::{
    Limits, Shared,
    checkpoint::{Checkpoint, Checkpoints},
    data_dir::{DataDir, Name},
    disk::{BLOCK, Cache},
    index::Index,
    log::Log,
    reclaim::Reclaimer,
    record::{Position, Record},
    reserve::Reserve,
    writer::Writer,
};

pub fn recover(data_dir: Arc<DataDir>, salt: u64, limits: Limits) -> io::Result<Writer> {
    let (checkpoints, newest) = Checkpoints::open(data_dir.clone(), limits)?;
    let Checkpoint { position: start, slices, to_reclaim } = newest;
    let mut tail: Vec<u32> = data_dir.list()?.into_iter().filter_map(Name::segment).collect();
    tail.retain(|&segment| segment >= start.segment);
    tail.sort_unstable();
    let next = tail.last().unwrap_or(&start.segment).checked_add(1);
    let next = next.ok_or_else(|| io::Error::other("the log has run out of segment numbers"))?;

    let mut writer = Writer {
        log: Log::new(data_dir.clone(), salt, next, limits.segment_bytes),
        shared: Arc::new(Shared::new(data_dir.clone(), Index::new(data_dir, slices))),
        checkpoints,
        reclaimer: Reclaimer::default(),
        reserve: Reserve::default(),
        removed: Vec::new(),
    };
    writer.reclaimer.examine(to_reclaim);
    for segment in tail {
        replay(&mut writer, start.max(Position { segment, block: 0 }))?;
    }
    Ok(writer)
}

/// Replays one segment from `start`, and punches out whatever lies between its records.
fn replay(writer: &mut Writer, start: Position) -> io::Result<()> {
    let name = Name::Segment(start.segment);
    let Some(file) = writer.shared.data_dir.open(name)? else { return Ok(()) };
    // A killed process leaves writes in the cache, and we vouch only for what is durable.
    file.sync()?;
    let size = file.size()?;
    let mut commit: Vec<Record> = Vec::new();
    let mut debris = Vec::new();
    let mut offset = start.offset();
    while let Some(data) = file.next_data(offset)? {
        let Ok(block) = u32::try_from(data / BLOCK) else { break };
        let position = Position { block, ..start };
        let Some(record) = writer.log.read(position, Cache::Use)? else {
            offset = position.offset() + BLOCK;
            debris.push(position.offset()..offset);
            continue;
        };
        if commit.last().is_some_and(|last| last.header.commit != record.header.commit) {
            // A later commit was begun, so this one had been synced.
            mem::take(&mut commit).iter().for_each(|record| writer.apply(record, |_| true));
        }
        offset = record.extent().end;
        commit.push(record);
    }
    // The cache goes on showing bytes whose sync has failed, so from here on it is bypassed.
    for record in commit {
        if writer.log.read(record.position, Cache::Bypass)?.is_some() {
            apply_checked(writer, &record, size)?;
        } else {
            debris.push(record.extent());
        }
    }
    for run in debris.chunk_by(|a, b| a.end == b.start) {
        file.punch(run[0].start..run[run.len() - 1].end)?;
    }
    if !debris.is_empty() {
        // Once a checkpoint has passed them, nothing would look at these blocks again.
        file.sync()?;
    }
    if file.next_data(0)?.is_none() {
        writer.shared.data_dir.delete(name)?;
    }
    Ok(())
}

/// Applies a record without those of its slivers that didn't reach the disk whole.
fn apply_checked(writer: &mut Writer, record: &Record, segment_size: u64) -> io::Result<()> {
    let (name, start) = (Name::Segment(record.position.segment), record.position.offset());
    let len = segment_size.saturating_sub(start).min(record.size.into());
    let bytes = writer.shared.data_dir.read(name, start, len as usize, Cache::Bypass)?;
    let torn: HashSet<_> = record
        .entries()
        .filter(|(_, entry)| {
            let sliver = bytes.get(entry.offset as usize..(entry.offset + entry.len) as usize);
            !sliver.is_some_and(|sliver| entry.matches(sliver))
        })
        .map(|(key, _)| key)
        .collect();
    writer.apply(record, |key| !torn.contains(&key));
    if !torn.is_empty() {
        writer.reclaimer.examine([record.position]);
    }
    Ok(())
}
