//! A small value that is replaced with one sync, and survives both a torn write and a bad sector.
//!
//! ```text
//! slot 0 | slot 1 | slot 0 again | slot 1 again
//! ```
//!
//! Writes take the slots in turn, in place. Every sector has its own checksum, and names its write. A
//! power cut leaves sound sectors of two writes, and damage leaves unsound ones. So a reader can tell
//! a value that was never confirmed from one that it can't read.

use std::{io, sync::Arc};

use bytes::Bytes;
use protocol::Purpose;

use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
    frame::{self, Seed},
};

const SECTOR: usize = 512;
const SECTORS_PER_BLOCK: usize = BLOCK as usize / SECTOR;
/// What follows a sector's checksum and its [`Label`].
const PAYLOAD: usize = SECTOR - 4 - 16;

/// For about thirty pages of one edit.
const SLOT_SECTORS: usize = 4 * SECTORS_PER_BLOCK;
const FILE_BYTES: u64 = (4 * SLOT_SECTORS * SECTOR) as u64;

pub const MOST_BYTES: usize = SLOT_SECTORS * PAYLOAD;

pub struct MarkFile {
    data_dir: Arc<DataDir>,
    salt: u64,
    /// Of the last write, even if it failed.
    generation: u64,
    /// The one that doesn't have the newest value.
    next_slot: usize,
    /// Every sector is known to have been written, and the file's name to be durable.
    is_formatted: bool,
}

/// The newest value that can be read.
pub struct Newest {
    pub generation: u64,
    pub value: Vec<u8>,
    /// No later one can have been confirmed.
    pub is_last: bool,
    slot: usize,
    has_damage: bool,
}

/// Names a write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Label {
    generation: u64,
    len: u32,
    checksum: u32,
}

enum Slot {
    Whole(u64, Vec<u8>),
    Torn,
    /// It has no later generation than this.
    Damaged(u64),
}

/// The sound sectors of one copy of a slot, by their places in it.
type Sectors = Vec<Option<(Label, Bytes)>>;

fn offset(slot: usize, copy: usize, sector: usize) -> u64 {
    (((2 * copy + slot) * SLOT_SECTORS + sector) * SECTOR) as u64
}

/// Each write is of whole blocks.
fn sectors_for(len: usize) -> usize {
    len.div_ceil(PAYLOAD).max(1).next_multiple_of(SECTORS_PER_BLOCK)
}

impl MarkFile {
    /// Unless it is [opened](MarkFile::open), its first save writes over whatever there is.
    pub fn new(data_dir: Arc<DataDir>, salt: u64, generation: u64) -> MarkFile {
        MarkFile { data_dir, salt, generation, next_slot: 0, is_formatted: false }
    }

    /// Unless it gives the last value, a save may write over that.
    pub fn open(&mut self) -> Option<Newest> {
        // A killed process leaves writes in the cache. Believe only what has reached the disk.
        self.data_dir.open(Name::Marks).ok()??.sync().ok()?;
        let newest = self.read()?;
        self.generation = self.generation.max(newest.generation);
        (self.next_slot, self.is_formatted) = (1 - newest.slot, !newest.has_damage);
        Some(newest)
    }

    /// If this is false, the next save writes all of it afresh.
    pub fn verify(&mut self) -> bool {
        self.is_formatted &= self.read().is_some_and(|it| !it.has_damage);
        self.is_formatted
    }

    /// Gives the value's generation. After a failure the other slot is still good.
    pub fn save(&mut self, value: &[u8]) -> io::Result<u64> {
        if value.len() > MOST_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let file = self.data_dir.create(Name::Marks)?;
        self.is_formatted &= file.size()? >= FILE_BYTES;
        let (slots, sectors) =
            if self.is_formatted { (1, sectors_for(value.len())) } else { (2, SLOT_SECTORS) };
        for _ in 0..slots {
            self.generation += 1;
            self.data_dir.gate.write(Purpose::Control, 2 * sectors * SECTOR, || {
                for start in [0, 1].map(|copy| offset(self.next_slot, copy, 0)) {
                    file.write(start, &[&self.encode(value, start, sectors)])?;
                }
                file.sync()
            })?;
            self.next_slot = 1 - self.next_slot;
        }
        if !self.is_formatted {
            self.data_dir.disk.sync_names()?;
            self.is_formatted = true;
        }
        Ok(self.generation)
    }

    fn seed(&self, offset: u64) -> Seed {
        Seed::from(self.salt) << 64 | Seed::from(offset)
    }

    fn encode(&self, value: &[u8], start: u64, sectors: usize) -> Vec<u8> {
        let sizes = [value.len() as u32, frame::checksum(value)].map(u32::to_le_bytes);
        let label = [&self.generation.to_le_bytes(), sizes.as_flattened()].concat();
        let (mut bytes, mut payloads) = (vec![0; sectors * SECTOR], value.chunks(PAYLOAD));
        for (sector, at) in bytes.chunks_mut(SECTOR).zip((start..).step_by(SECTOR)) {
            let (checksum, body) = sector.split_at_mut(4);
            let payload = payloads.next().unwrap_or_default();
            body[..label.len()].copy_from_slice(&label);
            body[label.len()..][..payload.len()].copy_from_slice(payload);
            checksum.copy_from_slice(&frame::seeded_checksum(self.seed(at), body).to_le_bytes());
        }
        bytes
    }

    fn decode(&self, sector: &Bytes, at: u64) -> Option<(Label, Bytes)> {
        let (checksum, body) = sector.split_first_chunk()?;
        if u32::from_le_bytes(*checksum) != frame::seeded_checksum(self.seed(at), body) {
            return None;
        }
        let (generation, rest) = body.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let (checksum, payload) = rest.split_first_chunk()?;
        let (len, checksum) = (u32::from_le_bytes(*len), u32::from_le_bytes(*checksum));
        let label = Label { generation: u64::from_le_bytes(*generation), len, checksum };
        Some((label, sector.slice_ref(payload)))
    }

    fn read(&self) -> Option<Newest> {
        let read = |range| {
            let bytes = self.data_dir.read(Name::Marks, range, Cache::Bypass, Purpose::Control);
            bytes.unwrap_or_default()
        };
        // It comes short if there is a bad sector in it.
        let ahead = read(0..FILE_BYTES);
        let blocks = Vec::from_iter((0..FILE_BYTES).step_by(BLOCK as usize).map(|at| {
            let block = ahead.get(at as usize..(at + BLOCK) as usize);
            block.map_or_else(|| read(at..at + BLOCK), |it| ahead.slice_ref(it))
        }));
        let sector = |at: u64| {
            let block = &blocks[(at / BLOCK) as usize];
            let bytes = block.get((at % BLOCK) as usize..)?.get(..SECTOR)?;
            self.decode(&block.slice_ref(bytes), at)
        };
        let slots = [0, 1].map(|slot| {
            [0, 1].map(|copy| (0..SLOT_SECTORS).map(|it| sector(offset(slot, copy, it))).collect())
        });
        let has_damage = slots.iter().flatten().any(|copy: &Sectors| copy.contains(&None));
        let (mut newest, mut unread) = (None, 0);
        for (slot, copies) in slots.iter().enumerate() {
            match assemble(copies) {
                Slot::Whole(generation, value) => {
                    newest = newest.max(Some((generation, value, slot)))
                }
                Slot::Damaged(generation) => unread = unread.max(generation),
                Slot::Torn => {}
            }
        }
        let (generation, value, slot) = newest?;
        Some(Newest { generation, value, is_last: generation > unread, slot, has_damage })
    }
}

/// A confirmed write has replaced all its sectors in both copies, and has at least one block.
fn assemble(copies: &[Sectors; 2]) -> Slot {
    let sound = |place: usize| copies.iter().filter_map(move |copy| copy.get(place)?.as_ref());
    let Some(label) = (0..SECTORS_PER_BLOCK).flat_map(sound).map(|it| it.0).max() else {
        return Slot::Damaged(u64::MAX);
    };
    let len = label.len as usize;
    let payload = |place| Some(&sound(place).find(|it| it.0 == label)?.1[..]);
    match Option::<Vec<_>>::from_iter((0..len.div_ceil(PAYLOAD)).map(payload)) {
        Some(payloads) => Slot::Whole(label.generation, payloads.concat()[..len].into()),
        None if (0..sectors_for(len)).flat_map(sound).any(|it| it.0 != label) => Slot::Torn,
        None => Slot::Damaged(label.generation),
    }
}
