//! Giving space back, by punching holes in the log.
//!
//! Nothing counts references. To learn which blocks of a record are still needed, we read its
//! header and ask the index about each sliver, so examining a record is always safe to repeat.

use std::{collections::BTreeSet, io, ops::Range, sync::atomic::Ordering::SeqCst, time::Duration};

use protocol::Purpose;
use tokio::time::Instant;

use crate::{
    BLOCK, Cache, Shared,
    aside::Unread,
    data_dir::Name,
    doubts::{Backoff, due},
    read::{Lookup, Reader},
    record::{Position, Record},
    salvage::{Lost, Salvage},
    window::Window,
};

/// What an upload may have to wait behind. With one, a busy store would free too slowly.
pub const RECORDS_PER_STEP: usize = 4;

#[derive(Default)]
pub struct Reclaimer {
    /// Records that may have space to give.
    waiting: BTreeSet<Position>,
    /// Records that have been examined, but whose holes a power cut could still undo.
    unsynced: Vec<Position>,
    /// Records whose examination failed. Checkpoints keep them, and they are tried again.
    failed: BTreeSet<Position>,
}

impl Reclaimer {
    pub fn examine(&mut self, records: impl IntoIterator<Item = Position>) {
        self.waiting.extend(records);
    }

    /// For when the disk has shown that it works.
    pub fn try_again(&mut self) {
        self.waiting.append(&mut self.failed);
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty()
    }

    /// What a restart would have to examine.
    pub fn unfinished(&self) -> impl Iterator<Item = Position> {
        self.waiting.iter().chain(&self.unsynced).chain(&self.failed).copied()
    }

    /// `end` is the log's.
    pub fn step(&mut self, shared: &Shared, end: Position, salvage: &Salvage) {
        for _ in 0..RECORDS_PER_STEP {
            let Some(position) = self.waiting.pop_first() else { return };
            self.unsynced.push(position);
            if let Err(error) = self.reclaim(shared, end, salvage, position) {
                tracing::warn!(%error, "couldn't give space back");
                self.failed.extend(self.unsynced.drain(..));
                shared.has_unreclaimed.store(true, SeqCst);
            }
        }
    }

    fn reclaim(
        &mut self,
        shared: &Shared,
        end: Position,
        salvage: &Salvage,
        position: Position,
    ) -> io::Result<()> {
        let (data_dir, name) = (&shared.data_dir, Name::Segment(position.segment));
        let (file, window) =
            (data_dir.open(name)?, Window::new(data_dir, Cache::Use, Purpose::Control));
        if let (Some(file), Some(record)) = (&file, Record::read(&window, shared.salt, position)?) {
            data_dir.punch(&**file, &unused_blocks(shared, salvage, &record)?)?;
        } else if position.segment.is_kept
            && !window.is_hole(name, position.offset())?
            && !shared.aside.lock().covers(position)
        {
            shared.unparsed.lock().entry(position).or_insert_with(Backoff::new);
        }
        if self.waiting.first().is_some_and(|next| next.segment == position.segment) {
            return Ok(());
        }
        if let Some(file) = file {
            data_dir.gate.write(Purpose::Control, 0, || file.sync())?;
            if file.next_data(0)?.is_none() {
                if position.segment < end.segment {
                    shared.segments.delete_empty(position.segment, data_dir)?;
                } else if data_dir.size(name)? >= end.offset() {
                    // Or it would be taken for one that has been zeroed.
                    shared.segments.accept_loss(position.segment, 0);
                }
            }
        }
        // An earlier segment can cut in, and leave a later one's holes waiting for their sync.
        self.unsynced.retain(|examined| examined.segment != position.segment);
        Ok(())
    }
}

/// Has those records examined again that made no sense then, and do now. One that has made none for
/// `wait` has probably rotted, and only a walk can tell where it ends. That sets it aside.
pub fn look_again(shared: &Shared, wait: Option<Duration>, must_stop: &dyn Fn() -> bool) {
    let (positions, began) = (due(&shared.unparsed.lock()), Instant::now());
    let window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Scrub);
    let (mut sound, mut records) = (Vec::new(), BTreeSet::new());
    for &position in positions.iter().take_while(|_| !must_stop()) {
        // As in a run of blocks that make no sense, since its footer may be far.
        let mut unread = Unread { is_in_run: true, ..Unread::default() };
        let age = shared.unparsed.lock().get(&position).map(|it| it.since.elapsed());
        match Record::read_next(&window, shared.salt, position, &mut unread) {
            Ok(_) if unread.remnants.is_empty() => sound.push(position),
            Ok(_) if wait.is_some() && age >= wait => _ = records.insert(position),
            _ => {}
        }
    }
    if !sound.is_empty() || !records.is_empty() {
        shared.queue.ask(move |writer| {
            sound
                .iter()
                .chain(&records)
                .for_each(|it| _ = writer.shared.unparsed.lock().remove(it));
            writer.reclaimer.examine(sound);
            writer.salvage.look_for(Lost { records, ..Lost::default() });
            writer.is_resting = false;
        });
    }
    for position in positions {
        shared.unparsed.lock().entry(position).and_modify(|it| it.put_off(began));
    }
}

/// The runs of blocks that nothing stored or set aside touches. Header and footer stay until the last one goes.
fn unused_blocks(
    shared: &Shared,
    salvage: &Salvage,
    record: &Record,
) -> io::Result<Vec<Range<u64>>> {
    let (mut reader, all) = (Reader::new(shared, Purpose::Control), record.range());
    let mut needed = shared.aside.lock().within(Name::Segment(record.position.segment));
    needed.retain(|aside| aside.start < all.end && all.start < aside.end);
    for (key, _, range) in record.entries() {
        let is_needed = match reader.look_up(key)? {
            Lookup::Absent => salvage.wants(key, record.position),
            Lookup::Found(found) => {
                found.entry.record() == Some(record.position) || reader.has_guessed
            }
            Lookup::Lost(_) => true,
        };
        needed.extend(is_needed.then_some(range));
    }
    if !needed.is_empty() {
        needed.push(all.start..all.start + u64::from(record.header_size));
        needed.push(all.end - record.footer_size()..all.end);
    }
    Ok(holes(all, needed))
}

/// The runs of whole blocks within `all` that touch nothing `needed`.
pub fn holes(all: Range<u64>, mut needed: Vec<Range<u64>>) -> Vec<Range<u64>> {
    needed.retain(|range| !range.is_empty() && range.start < all.end);
    needed.sort_by_key(|range| range.start);
    let (mut holes, mut free_from) = (Vec::new(), all.start);
    for next in needed.into_iter().chain(Some(all.end..all.end)) {
        holes.push(free_from.div_ceil(BLOCK).saturating_mul(BLOCK)..next.start / BLOCK * BLOCK);
        free_from = free_from.max(next.end);
    }
    holes.retain(|hole| !hole.is_empty());
    holes
}
