//! The node's copy of the [record of edits](protocol::edits).
//!
//! Each write is a frame that begins a block, so a torn one harms no other. Pages come a few hundred
//! bytes at a time, so they first go to `edits-0`. When that is full they are packed into one frame
//! of `edits-N`, and it is written over.

use std::{io, sync::Arc};

use parking_lot::Mutex;
use protocol::{
    Purpose,
    edits::{ListedEdits, Place, RowId, RowPage},
};

use crate::{
    BLOCK, Cache, blank,
    data_dir::{DataDir, Name},
    frame::{self, Seed},
};

const INTAKE: u32 = 0;
const INTAKE_BYTES: u64 = 32 * BLOCK;

/// The unit of expiry. The first write after a start reads the last file.
const FILE_BYTES: u64 = 8 << 20;

/// Space that is taken ahead, so that deletions can be acknowledged on a disk that has filled. The
/// most is for about 8,000 of them.
const LEAST_ROOM: u64 = 64 << 10;
const MOST_ROOM: u64 = 1 << 20;

/// Above any page that a call can carry.
const LONGEST_FRAME: usize = 32 << 20;
const READ_AT_ONCE: u64 = 1 << 20;

pub struct Edits {
    data_dir: Arc<DataDir>,
    /// Also keeps an object's metadata from passing for a frame.
    seed: Seed,
    /// Found at the first write.
    ends: Mutex<Option<Ends>>,
}

struct Ends {
    intake: Place,
    /// The pages in the intake.
    unpacked: Vec<RowPage>,
    packed: Place,
}

/// What one read has found.
struct Stretch {
    pages: Vec<RowPage>,
    /// Of its last sound frame.
    end: Option<u64>,
    /// Where to go on, unless the file has ended.
    next: Option<u64>,
}

impl Edits {
    pub fn new(data_dir: Arc<DataDir>, salt: u64) -> Edits {
        Edits { data_dir, seed: salt.into(), ends: Mutex::default() }
    }

    pub fn add(&self, page: RowPage, stored_bytes: u64) -> io::Result<()> {
        let mut ends = self.ends.lock();
        let ends = match &mut *ends {
            Some(ends) => ends,
            unknown => unknown.insert(self.find_ends()?),
        };
        let frame = frame::of(self.seed, &[&page].as_slice());
        if ends.intake.offset + frame.len() as u64 <= INTAKE_BYTES {
            self.write(&mut ends.intake, &frame)?;
            ends.unpacked.push(page);
        } else {
            let pages = Vec::from_iter(ends.unpacked.iter().chain([&page]));
            self.write(&mut ends.packed, &frame::of(self.seed, &pages))?;
            (ends.intake.offset, ends.unpacked) = (0, vec![]);
        }
        let room = (stored_bytes / 1024).clamp(LEAST_ROOM, MOST_ROOM);
        let next = Place { file: ends.packed.file.saturating_add(1), offset: 0 };
        if ends.packed.offset >= FILE_BYTES && self.take_room(next.file, room).is_ok() {
            ends.packed = next;
        }
        self.take_room(INTAKE, INTAKE_BYTES).ok();
        self.take_room(ends.packed.file, (ends.packed.offset + room).next_multiple_of(LEAST_ROOM))
            .ok();
        Ok(())
    }

    /// What is damaged is left out.
    pub fn list(&self, from: Place, purpose: Purpose) -> io::Result<ListedEdits> {
        let Stretch { pages, next, .. } = self.read(from, purpose)?;
        let next = match next {
            Some(offset) => Some(Place { offset, ..from }),
            None => {
                let later = self.files()?.filter(|&file| file > from.file);
                later.min().map(|file| Place { file, offset: 0 })
            }
        };
        Ok(ListedEdits { pages, next })
    }

    pub fn is_blank(&self) -> io::Result<bool> {
        let name = Name::Edits(INTAKE);
        let Some(file) = self.data_dir.open(name)? else { return Ok(false) };
        Ok(file.next_data(0)? == Some(0)
            && blank::gives_nothing(&self.data_dir, name, 0..BLOCK)
            && self.whole(INTAKE)?.1.is_empty())
    }

    /// Unless it is still written to, or has any row from the oldest on.
    pub fn forget(&self, file: u32, oldest: RowId) -> io::Result<()> {
        let last = self.ends.lock().as_ref().map(|ends| ends.packed.file);
        if file != INTAKE
            && Some(file) < last.or(self.files()?.max())
            && self.whole(file)?.1.iter().all(|page| page.through < oldest)
        {
            self.data_dir.delete(Name::Edits(file))?;
        }
        Ok(())
    }

    fn files(&self) -> io::Result<impl Iterator<Item = u32>> {
        let number = |name| if let Name::Edits(file) = name { Some(file) } else { None };
        Ok(self.data_dir.list()?.into_iter().filter_map(number))
    }

    /// A file's end, and its pages.
    fn whole(&self, file: u32) -> io::Result<(Place, Vec<RowPage>)> {
        let (mut place, mut pages, mut from) = (Place { file, offset: 0 }, vec![], Some(0));
        while let Some(offset) = from {
            let stretch = self.read(Place { file, offset }, Purpose::Control)?;
            pages.extend(stretch.pages);
            (place.offset, from) = (stretch.end.unwrap_or(place.offset), stretch.next);
        }
        Ok((place, pages))
    }

    fn find_ends(&self) -> io::Result<Ends> {
        let (intake, unpacked) = self.whole(INTAKE)?;
        let (packed, _) = self.whole(self.files()?.fold(INTAKE + 1, u32::max))?;
        // The last run may have made either, and been killed.
        self.data_dir.disk.sync_names()?;
        Ok(Ends { intake, unpacked, packed })
    }

    fn read(&self, Place { file, offset }: Place, purpose: Purpose) -> io::Result<Stretch> {
        let name = Name::Edits(file);
        let read = |range| self.data_dir.read(name, range, Cache::Bypass, purpose);
        let size = self.data_dir.size(name)?;
        let (mut at, limit) = (offset, size.min(offset.saturating_add(READ_AT_ONCE)));
        let (mut pages, mut end) = (vec![], None);
        // It comes short if there is a bad sector in it.
        let ahead = if at < limit { read(at..limit)? } else { Default::default() };
        while at < limit {
            let start = (at - offset) as usize;
            let bytes = |len: u64| match start + len as usize {
                end if end <= ahead.len() => Ok(ahead.slice(start..end)),
                _ => read(at..size.min(at + len)),
            };
            match frame::read::<Vec<RowPage>>(self.seed, LONGEST_FRAME, bytes)? {
                Some((found, len)) => {
                    pages.extend(found);
                    at += (len as u64).next_multiple_of(BLOCK);
                    end = Some(at);
                }
                None => at += BLOCK,
            }
        }
        Ok(Stretch { pages, end, next: (at < size).then_some(at) })
    }

    /// After a failure the next write goes to the same place.
    fn write(&self, place: &mut Place, frame: &[u8]) -> io::Result<()> {
        let file = self.data_dir.create(Name::Edits(place.file))?;
        let padding = vec![0; frame.len().next_multiple_of(BLOCK as usize) - frame.len()];
        self.data_dir.gate.write(Purpose::Control, frame.len(), || {
            if place.offset == 0 || file.size()? == 0 {
                self.data_dir.disk.sync_names()?;
            }
            file.write(place.offset, &[frame, &padding])?;
            file.sync()
        })?;
        place.offset += (frame.len() + padding.len()) as u64;
        Ok(())
    }

    fn take_room(&self, file: u32, bytes: u64) -> io::Result<()> {
        let file = self.data_dir.create(Name::Edits(file))?;
        if file.size()? < bytes { file.allocate(bytes) } else { Ok(()) }
    }
}
