//! Giving space back, by punching holes in the log.
//!
//! Nothing counts references. To learn which blocks of a record are still needed, we read its
//! header and ask the index about each sliver, so examining a record is always safe to repeat.

use std::{collections::BTreeSet, io, ops::Range};

use protocol::Purpose;

use crate::{
    Shared,
    data_dir::Name,
    disk::{BLOCK, Cache, File},
    index::Lookup,
    log::Log,
    record::{Position, Record},
};

/// What an upload may have to wait behind. With one, a busy store would free too slowly.
const RECORDS_PER_STEP: usize = 4;

#[derive(Default)]
pub struct Reclaimer {
    /// Records that may have space to give.
    waiting: BTreeSet<Position>,
    /// Records that have been examined, but whose holes a power cut could still undo.
    unsynced: Vec<Position>,
    /// Records whose examination failed. Checkpoints keep them for the next start.
    failed: BTreeSet<Position>,
}

impl Reclaimer {
    pub fn examine(&mut self, records: impl IntoIterator<Item = Position>) {
        self.waiting.extend(records);
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty()
    }

    /// What a restart would have to examine.
    pub fn unfinished(&self) -> impl Iterator<Item = Position> {
        self.waiting.iter().chain(&self.unsynced).chain(&self.failed).copied()
    }

    pub fn step(&mut self, shared: &Shared, log: &Log) {
        for _ in 0..RECORDS_PER_STEP {
            let Some(position) = self.waiting.pop_first() else { return };
            self.unsynced.push(position);
            if let Err(error) = self.reclaim(shared, log, position) {
                tracing::warn!(%error, "couldn't give space back");
                self.failed.extend(self.unsynced.drain(..));
            }
        }
    }

    fn reclaim(&mut self, shared: &Shared, log: &Log, position: Position) -> io::Result<()> {
        let name = Name::Segment(position.segment);
        let file = shared.data_dir.open(name)?;
        if let (Some(file), Some(record)) = (&file, log.read(position, Cache::Use)?) {
            for hole in unused_blocks(shared, &record)? {
                punch(&**file, hole)?;
            }
        }
        if self.waiting.first().is_some_and(|next| next.segment == position.segment) {
            return Ok(());
        }
        if let Some(file) = file {
            if position.segment < log.end().segment && file.next_data(0)?.is_none() {
                shared.data_dir.delete(name)?;
            } else {
                file.sync()?;
            }
        }
        // An earlier segment can cut in, and leave a later one's holes waiting for their sync.
        self.unsynced.retain(|examined| examined.segment != position.segment);
        Ok(())
    }
}

/// Whether examining the record would punch anything out of its segment, `file`.
pub fn has_space_to_give(shared: &Shared, file: &dyn File, record: &Record) -> io::Result<bool> {
    for hole in unused_blocks(shared, record)? {
        if has_data(file, &hole)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Asking is far cheaper than punching, even where there is a hole already.
fn punch(file: &dyn File, hole: Range<u64>) -> io::Result<()> {
    if has_data(file, &hole)? { file.punch(hole) } else { Ok(()) }
}

fn has_data(file: &dyn File, blocks: &Range<u64>) -> io::Result<bool> {
    Ok(file.next_data(blocks.start)?.is_some_and(|data| data < blocks.end))
}

/// The runs of blocks that no held sliver touches. The header stays until the last one goes.
fn unused_blocks(shared: &Shared, record: &Record) -> io::Result<Vec<Range<u64>>> {
    let mut needed = Vec::new();
    for (key, ours) in record.entries() {
        match shared.find(key, Purpose::Control)? {
            Lookup::Absent => {}
            Lookup::Found(entry) if entry.record != record.position => {}
            Lookup::Found(_) | Lookup::Rotten => needed.push(ours.extent()),
        }
    }
    let Range { start, end } = record.extent();
    let mut free_from =
        if needed.is_empty() { start } else { start + u64::from(record.header_size) };
    let mut holes = Vec::new();
    for next in needed.into_iter().filter(|extent| !extent.is_empty()).chain(Some(end..end)) {
        holes.push(free_from.next_multiple_of(BLOCK)..next.start / BLOCK * BLOCK);
        free_from = next.end;
    }
    holes.retain(|hole| !hole.is_empty());
    Ok(holes)
}
