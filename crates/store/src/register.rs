//! A small value that is replaced whole, and survives both a torn write and rot.
//!
//! It is written to two files, one after the other, so a torn write leaves a value in the other,
//! and losing either loses nothing. Writing in place needs no new space unless the value grows.

use std::{io, sync::Arc};

use protocol::Purpose;

use crate::{
    BLOCK,
    data_dir::{DataDir, Name},
    disk::Cache,
    frame,
};

pub struct Register {
    data_dir: Arc<DataDir>,
    name: fn(u8) -> Name,
    /// Of the next value. Its lowest bit picks the file.
    generation: u64,
    has_unsynced_name: bool,
}

impl Register {
    pub fn open(
        data_dir: Arc<DataDir>,
        name: fn(u8) -> Name,
    ) -> io::Result<(Register, Option<Vec<u8>>)> {
        let (first, second) = (load(&data_dir, name(0))?, load(&data_dir, name(1))?);
        let is_sound = matches!((&first, &second),
            (Some(a), Some(b)) if a.whole && b.whole && a.value == b.value);
        let newest = first.max(second);
        let generation = newest.as_ref().map_or(0, |found| found.generation.wrapping_add(1));
        let mut register = Register { data_dir, name, generation, has_unsynced_name: false };
        if let (false, Some(Found { value, room, .. })) = (is_sound, &newest)
            && let Err(error) = register.save_with_room(value, *room)
        {
            tracing::warn!(%error, "couldn't replace a damaged copy of {}", name(0));
        }
        Ok((register, newest.map(|found| found.value)))
    }

    /// After a failure the next call writes the same file afresh, and the other is still good.
    pub fn save(&mut self, value: &[u8]) -> io::Result<()> {
        self.save_with_room(value, 0)
    }

    /// Also takes the blocks that the value would need, were it longer by `room`.
    pub fn save_with_room(&mut self, value: &[u8], room: usize) -> io::Result<()> {
        (0..2).try_for_each(|_| self.write_next_file(value, room))
    }

    fn write_next_file(&mut self, value: &[u8], room: usize) -> io::Result<()> {
        let mut frame = frame::encode(0, &[&self.generation.to_le_bytes(), value].concat());
        let last_block = (frame.len() + 2 * room - 1) / BLOCK as usize * BLOCK as usize;
        frame.resize(frame.len().max(last_block + 1), 0);
        let file = self.data_dir.create((self.name)((self.generation % 2) as u8))?;
        self.has_unsynced_name |= file.size()? == 0;
        self.data_dir.gate.write(Purpose::Control, frame.len(), || {
            // Writing a part of a block reads the rest, which would fail for ever on a bad sector.
            let padding = vec![0; frame.len().next_multiple_of(BLOCK as usize) - frame.len()];
            file.write(0, &[&frame]).or_else(|_| file.write(0, &[&frame, &padding]))?;
            if file.size()? > frame.len() as u64 {
                file.truncate(frame.len() as u64)?;
            }
            file.sync()
        })?;
        if self.has_unsynced_name {
            self.data_dir.disk.sync_names()?;
            self.has_unsynced_name = false;
        }
        self.generation = self.generation.wrapping_add(1);
        Ok(())
    }
}

/// The value in one file, if it has a sound one.
pub fn read(data_dir: &DataDir, name: Name) -> io::Result<Option<Vec<u8>>> {
    Ok(load(data_dir, name)?.map(|found| found.value))
}

/// Whether both of its files are sound. One that is being written may not seem so.
pub fn is_whole(data_dir: &DataDir, name: fn(u8) -> Name) -> io::Result<bool> {
    let is_whole = |name| {
        let bytes =
            data_dir.read(name, 0..data_dir.size(name)?, Cache::Bypass, Purpose::Control)?;
        io::Result::Ok(
            frame::decode(0, &bytes).is_some_and(|it| bytes.starts_with(&frame::encode(0, it))),
        )
    };
    Ok(is_whole(name(0))? && is_whole(name(1))?)
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Found {
    generation: u64,
    value: Vec<u8>,
    /// Both copies are sound.
    whole: bool,
    /// As [`Register::save_with_room`] left it.
    room: usize,
}

fn load(data_dir: &DataDir, name: Name) -> io::Result<Option<Found>> {
    let Some(file) = data_dir.open(name)? else { return Ok(None) };
    // A killed process leaves writes in the cache. Believe only what has reached the disk.
    file.sync()?;
    let bytes = data_dir.read(name, 0..file.size()?, Cache::Bypass, Purpose::Control)?;
    Ok(frame::decode(0, &bytes).and_then(|body| {
        let (generation, value) = body.split_first_chunk()?;
        let frame = frame::encode(0, body);
        let (whole, room) =
            (bytes.starts_with(&frame), bytes.len().saturating_sub(frame.len()).div_ceil(2));
        Some(Found {
            generation: u64::from_le_bytes(*generation),
            value: value.to_vec(),
            whole,
            room,
        })
    }))
}
