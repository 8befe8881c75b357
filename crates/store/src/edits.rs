//! The node's copy of the [record of edits](protocol::edits).
//!
//! Each write is a frame that begins a block, so a torn one harms no other. Pages come a few hundred
//! bytes at a time, so they first go to `edits-0`. When that is full they are packed into one frame
//! of `edits-N`, and it is written over.
//!
//! A block that makes no sense may have a page, on a disk whose reads lie. So one that is free says
//! so, with an empty frame, and no block is written over unless it has been read.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use protocol::{
    Purpose,
    edits::{Place, RowId, RowPage},
};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
    error::is_full,
    frame::{self, Seed},
    spare::Spare,
};

const INTAKE: u32 = 0;
const INTAKE_BLOCKS: usize = 32;

/// The unit of expiry. The first write after a start reads the last file.
const FILE_BYTES: u64 = 8 << 20;

/// Space that is taken ahead, so that deletions can be acknowledged on a disk that has filled. The
/// most is for about a thousand of them. Beyond that the [spare](crate::spare) file makes room.
const LEAST_ROOM: u64 = 64 << 10;
const MOST_ROOM: u64 = 1 << 20;

/// Above any page that a call can carry.
const LONGEST_FRAME: usize = 32 << 20;
const READ_AT_ONCE: u64 = 1 << 20;

/// In looking backwards for a place. Most who do so lack only the last few rows.
const SEARCHED_AT_ONCE: u64 = 64 << 10;

pub struct Edits {
    data_dir: Arc<DataDir>,
    /// Also keeps an object's metadata from passing for a frame.
    seed: Seed,
    /// No page had a later row when the store was opened, unless a crash came before its answer.
    last_edit: RowId,
    /// Found at the first write.
    ends: Mutex<Option<Ends>>,
    /// The files that seem to have expired, but have blocks that make no sense, and since when.
    set_aside: Mutex<BTreeMap<u32, Instant>>,
}

struct Ends {
    /// The offsets of the intake's blocks that are free, and of those that will be once it is packed.
    free: Vec<u64>,
    used: Vec<u64>,
    /// The pages in the intake.
    unpacked: Vec<RowPage>,
    packed: Place,
    /// No page before that place has a later row.
    newest: RowId,
    /// How many files come before that one, not counting the intake.
    full_files: u64,
    spare: Spare,
}

/// What has been read of a file.
struct Contents<Page = RowPage> {
    pages: Vec<Page>,
    /// The sound frames that have those, and the free blocks, both in order.
    frames: Vec<Range<u64>>,
    free: Vec<u64>,
    size: u64,
}

impl<Page> Default for Contents<Page> {
    fn default() -> Self {
        Contents { pages: vec![], frames: vec![], free: vec![], size: 0 }
    }
}

impl Contents {
    /// How many are in no sound frame.
    fn unread_blocks(&self) -> u64 {
        let framed: u64 = self.frames.iter().map(|it| (it.end - it.start) / BLOCK).sum();
        self.size.div_ceil(BLOCK).saturating_sub(framed + self.free.len() as u64)
    }

    /// From where on every block is free.
    fn end(&self) -> u64 {
        // One copy of a torn frame may be sound, and the other beyond the end.
        let size = self.size.next_multiple_of(BLOCK).max(self.frames.last().map_or(0, |it| it.end));
        self.free.iter().rfold(size, |end, &at| if at + BLOCK == end { at } else { end })
    }
}

impl Edits {
    pub fn new(data_dir: Arc<DataDir>, salt: u64, last_edit: RowId) -> Edits {
        Edits {
            data_dir,
            seed: salt.into(),
            last_edit,
            ends: Mutex::default(),
            set_aside: Mutex::default(),
        }
    }

    /// After a failure the next write goes to the same place.
    pub fn add(&self, pages: &[RowPage], stored_bytes: u64) -> io::Result<()> {
        let mut ends = self.ends.lock();
        let ends = match &mut *ends {
            Some(ends) => ends,
            unknown => unknown.insert(self.find_ends()?),
        };
        let lacking = INTAKE_BLOCKS.saturating_sub(ends.free.len() + ends.used.len()) as u64;
        if let Ok(room) = self.take_room(INTAKE, |size| size + lacking * BLOCK) {
            ends.free.extend(room.step_by(BLOCK as usize));
        }
        let frame = self.frame(&Vec::from_iter(pages));
        if let Some(&offset) = ends.free.first().filter(|_| frame.len() as u64 == BLOCK) {
            self.write(Place { file: INTAKE, offset }, &frame)?;
            ends.used.push(ends.free.remove(0));
            ends.unpacked.extend_from_slice(pages);
        } else {
            let mut all = Vec::from_iter(ends.unpacked.iter().chain(pages));
            ends.newest = all.iter().map(|it| it.through).fold(ends.newest, Ord::max);
            let mut last = all.pop().cloned();
            last.iter_mut().for_each(|it| it.newest_stored = Some(ends.newest));
            all.extend(&last);
            let frame = self.frame(&all);
            while let Err(error) = self.write(ends.packed, &frame) {
                if !(is_full(&error) && ends.spare.spend(&self.data_dir, frame.len() as u64)?) {
                    return Err(error);
                }
            }
            ends.packed.offset += frame.len() as u64;
            ends.free.append(&mut ends.used);
            ends.unpacked.clear();
        }
        let room = (stored_bytes / 1024).clamp(LEAST_ROOM, MOST_ROOM).next_multiple_of(BLOCK);
        let next = ends.packed.file.saturating_add(1);
        if ends.packed.offset >= FILE_BYTES
            && let Ok(room) = self.take_room(next, |size| size + room)
        {
            ends.packed = Place { file: next, offset: room.start };
            ends.full_files = self.full_files().unwrap_or(ends.full_files);
        }
        let wanted = (ends.packed.offset + room).next_multiple_of(LEAST_ROOM);
        self.take_room(ends.packed.file, |_| wanted).ok();
        let record_bytes = ends.full_files * FILE_BYTES + ends.packed.offset;
        ends.spare.grow(&self.data_dir, record_bytes, stored_bytes).ok();
        Ok(())
    }

    fn full_files(&self) -> io::Result<u64> {
        Ok(self.files()?.filter(|&file| file != INTAKE).skip(1).count() as u64)
    }

    /// Whether every file can be read, and the two that are written to take a block.
    pub fn check(&self) -> io::Result<()> {
        for name in self.files()?.map(Name::Edits) {
            self.data_dir.read(name, 0..BLOCK, Cache::Bypass, Purpose::Control)?;
        }
        let ends = self.ends.lock();
        let Some(Ends { free, packed, .. }) = &*ends else { return Ok(()) };
        let intake = free.first().map(|&offset| Place { file: INTAKE, offset });
        intake.into_iter().chain([*packed]).try_for_each(|it| self.write(it, &self.frame(&[])))
    }

    /// What is damaged is left out.
    pub fn list<Page: DeserializeOwned>(
        &self,
        from: Place,
        purpose: Purpose,
    ) -> io::Result<(Vec<Page>, Option<Place>)> {
        let mut contents = Contents::default();
        let next = match self.read(from, purpose, &mut contents)? {
            Some(offset) => Some(Place { offset, ..from }),
            None => {
                let later = self.files()?.filter(|&file| file > from.file);
                later.min().map(|file| Place { file, offset: 0 })
            }
        };
        Ok((contents.pages, next))
    }

    /// A place in the packed files before which no page has a later row, unless that is their start.
    /// Rows come in no order, but the last page of each frame has the newest so far.
    pub fn place_after(&self, row: RowId) -> io::Result<Option<Place>> {
        let mut files = Vec::from_iter(self.files()?.filter(|&file| file != INTAKE));
        files.sort_unstable();
        for &file in files.iter().rev() {
            let size = self.data_dir.open(Name::Edits(file))?.map_or(Ok(0), |it| it.size())?;
            for nth in (0..size.div_ceil(SEARCHED_AT_ONCE)).rev() {
                let (place, mut found) =
                    (Place { file, offset: nth * SEARCHED_AT_ONCE }, <Contents>::default());
                self.read_at_most(place, SEARCHED_AT_ONCE, Purpose::Control, &mut found)?;
                if found.pages.iter().any(|it| it.newest_stored.is_some_and(|it| it <= row)) {
                    return Ok(Some(place));
                }
            }
        }
        Ok(None)
    }

    pub fn is_blank(&self) -> io::Result<bool> {
        let Some(file) = self.data_dir.open(Name::Edits(INTAKE))? else { return Ok(false) };
        let Contents { frames, free, .. } = self.whole(INTAKE)?;
        Ok(file.next_data(0)? == Some(0) && frames.is_empty() && free.is_empty())
    }

    /// Unless it is still written to, or has any row from the oldest on. A block that makes no sense
    /// may have one, until it has made none for `free_after`. False while it waits for that.
    pub fn forget(&self, file: u32, oldest: RowId, free_after: Duration) -> io::Result<bool> {
        let is_waiting = |since: &Instant| since.elapsed() < free_after;
        if self.set_aside.lock().get(&file).is_some_and(is_waiting) {
            return Ok(false);
        }
        let last = self.ends.lock().as_ref().map(|ends| ends.packed.file);
        if file == INTAKE || Some(file) >= last.or(self.files()?.max()) {
            return Ok(true);
        }
        let contents = self.whole(file)?;
        if contents.pages.iter().all(|page| page.through < oldest) {
            if contents.unread_blocks() > 0
                && is_waiting(self.set_aside.lock().entry(file).or_insert_with(Instant::now))
            {
                return Ok(false);
            }
            self.data_dir.lengths.forget(Name::Edits(file));
            self.data_dir.delete(Name::Edits(file))?;
        }
        self.set_aside.lock().remove(&file);
        Ok(true)
    }

    fn files(&self) -> io::Result<impl Iterator<Item = u32>> {
        let number = |name| if let Name::Edits(file) = name { Some(file) } else { None };
        Ok(self.data_dir.list()?.into_iter().filter_map(number))
    }

    fn whole(&self, file: u32) -> io::Result<Contents> {
        let (mut contents, mut from) = (Contents::default(), Some(0));
        while let Some(offset) = from {
            from = self.read(Place { file, offset }, Purpose::Control, &mut contents)?;
        }
        Ok(contents)
    }

    fn find_ends(&self) -> io::Result<Ends> {
        let Contents { pages: unpacked, frames, free, .. } = self.whole(INTAKE)?;
        // A longer one, of an earlier version, would make no sense once a part was written over.
        let used = frames.iter().filter(|it| it.end - it.start == BLOCK).map(|it| it.start);
        let file = self.files()?.fold(INTAKE + 1, u32::max);
        let last = self.whole(file)?;
        let packed = Place { file, offset: last.end() };
        let newest =
            last.pages.iter().map(|it| it.through.max(it.newest_stored.unwrap_or_default()));
        let newest = newest.fold(self.last_edit, Ord::max);
        // The last run may have made either, and been killed.
        self.data_dir.disk.sync_names()?;
        let (full_files, spare) = (self.full_files()?, Spare::default());
        Ok(Ends { free, used: used.collect(), unpacked, packed, newest, full_files, spare })
    }

    /// Adds some of the file to `found`. Gives where to go on, unless it has ended.
    fn read(
        &self,
        from: Place,
        purpose: Purpose,
        found: &mut Contents<impl DeserializeOwned>,
    ) -> io::Result<Option<u64>> {
        self.read_at_most(from, READ_AT_ONCE, purpose, found)
    }

    /// The frames that begin within so many bytes.
    fn read_at_most(
        &self,
        from: Place,
        bytes: u64,
        purpose: Purpose,
        found: &mut Contents<impl DeserializeOwned>,
    ) -> io::Result<Option<u64>> {
        let (name, offset) = (Name::Edits(from.file), from.offset);
        let read = |range| self.data_dir.read(name, range, Cache::Bypass, purpose);
        // `DataDir::size` would take an error for an empty file.
        let size = || self.data_dir.open(name)?.map_or(Ok(0), |file| file.size());
        let size = self.data_dir.gate.read(Purpose::Control, 0, size)?;
        self.data_dir.lengths.note(name, size);
        let (mut at, limit) = (offset, size.min(offset.saturating_add(bytes)));
        // It comes short if there is a bad sector in it.
        let ahead = if at < limit { read(at..limit)? } else { Default::default() };
        while at < limit {
            let start = (at - offset) as usize;
            let bytes = |len: u64| match start + len as usize {
                end if end <= ahead.len() => Ok(ahead.slice(start..end)),
                _ => read(at..size.min(at + len)),
            };
            let frame = frame::read::<Vec<_>>(self.seed, LONGEST_FRAME, bytes)?;
            let end = at + frame.as_ref().map_or(1, |it| it.1 as u64).next_multiple_of(BLOCK);
            match frame {
                Some((pages, _)) if pages.is_empty() => found.free.push(at),
                Some((mut pages, _)) => {
                    found.pages.append(&mut pages);
                    found.frames.push(at..end);
                }
                None => {}
            }
            at = end;
        }
        found.size = size;
        Ok((at < size).then_some(at))
    }

    /// In whole blocks.
    fn frame(&self, pages: &[&RowPage]) -> Vec<u8> {
        let mut frame = frame::of(self.seed, &pages);
        frame.resize(frame.len().next_multiple_of(BLOCK as usize), 0);
        frame
    }

    fn write(&self, place: Place, blocks: &[u8]) -> io::Result<()> {
        let (name, lengths) = (Name::Edits(place.file), &self.data_dir.lengths);
        let file = self.data_dir.create(name)?;
        self.data_dir.gate.write(Purpose::Control, blocks.len(), || {
            if lengths.compare(name, || file.size())? == 0 || place.offset == 0 {
                self.data_dir.disk.sync_names()?;
            }
            file.write(place.offset, &[blocks])?;
            file.sync().inspect(|()| lengths.note(name, place.offset + blocks.len() as u64))
        })
    }

    /// Adds free blocks to a file, until it has the size that is `wanted` of one of its size.
    fn take_room(&self, file: u32, wanted: impl Fn(u64) -> u64) -> io::Result<Range<u64>> {
        let handle = self.data_dir.create(Name::Edits(file))?;
        let start = handle.size()?.next_multiple_of(BLOCK);
        let blocks = wanted(start).saturating_sub(start) / BLOCK;
        if blocks > 0 {
            let free = self.frame(&[]).repeat(blocks as usize);
            let written = self.write(Place { file, offset: start }, &free);
            written.inspect_err(|_| _ = handle.truncate(start))?;
        }
        Ok(start..start + blocks * BLOCK)
    }
}
