//! The index on the disk: what memory has of every slice file, so that a restart needn't open them.
//!
//! A checkpoint appends those that have changed. When the file has grown by half it is written
//! anew, as the next generation. Nothing in it counts until a checkpoint names its length.

use std::{collections::BTreeSet, io, sync::Arc};

use protocol::Purpose;
use serde::{Deserialize, Serialize};

use crate::{
    Advice, BLOCK, Cache, Shared,
    data_dir::Name,
    frame::{self, Seed},
    key::Partition,
    slice_file::SliceFile,
    window::Window,
};

/// About a megabyte.
const FILES_PER_FRAME: usize = 512;
/// Every extent of every one of them with every other stripe missing.
const MAX_FRAME_BYTES: usize = FILES_PER_FRAME * (300 << 10);
const READ_AT_ONCE: u64 = 16 << 20;

pub(crate) type Frame = Vec<(Partition, Option<SliceFile>)>;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct IndexFile {
    generation: u32,
    len: u64,
    /// Its length at the first checkpoint that named it. Zero until then.
    first_len: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loaded {
    Sound,
    FromSecondCopy,
    /// Some of it, at least.
    Lost,
}

impl IndexFile {
    pub fn name(&self) -> Name {
        Name::Index(self.generation)
    }

    /// Puts it all in the index.
    pub fn load(&self, shared: &Shared) -> io::Result<Loaded> {
        let mut window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Control);
        let (mut offset, mut loaded) = (0, 0);
        while offset < self.len {
            if offset + READ_AT_ONCE / 8 > loaded && loaded < self.len {
                loaded = self.len.min(offset + READ_AT_ONCE);
                window.load(self.name(), offset..loaded, Cache::Bypass);
            }
            let read = |len| window.read_frame(self.name(), offset..self.len.min(offset + len));
            let found = frame::read::<Frame>(self.seed(shared, offset), MAX_FRAME_BYTES, read)?;
            let Some((files, size)) = found else { return Ok(Loaded::Lost) };
            let mut index = shared.index.write();
            files.into_iter().for_each(|(partition, file)| index.set_file(partition, file));
            offset += (size as u64).next_multiple_of(BLOCK);
        }
        Ok(if window.has_met_bad_block.get() { Loaded::FromSecondCopy } else { Loaded::Sound })
    }

    /// Whether both copies of all of it are sound.
    pub fn is_whole(&self, shared: &Shared) -> io::Result<bool> {
        let window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Scrub);
        let mut offset = 0;
        while offset < self.len {
            let read = |len| window.read_frame(self.name(), offset..self.len.min(offset + len));
            match frame::whole_size(self.seed(shared, offset), MAX_FRAME_BYTES, read)? {
                Some(size) => offset += (size as u64).next_multiple_of(BLOCK),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    pub fn is_worth_rewriting(&self, shared: &Shared) -> bool {
        let most = self.first_len.saturating_add(self.first_len / 2 + shared.limits.slack_bytes);
        self.first_len > 0 && (self.len > most || shared.index.read().files().next().is_none())
    }

    pub fn next_generation(&self) -> IndexFile {
        IndexFile { generation: self.generation.wrapping_add(1), len: 0, first_len: 0 }
    }

    /// For a store that can't read its checkpoint. If the next start can, that must not lead it to ours.
    pub fn of_a_new_line() -> IndexFile {
        IndexFile { generation: rand::random(), len: 0, first_len: 0 }
    }

    /// As a checkpoint names it.
    pub fn completed(self) -> IndexFile {
        IndexFile { first_len: if self.first_len == 0 { self.len } else { self.first_len }, ..self }
    }

    /// Saves some of the `changed`, and takes them out of it. After a failure they are written
    /// again, and not only synced again.
    pub fn append(&mut self, shared: &Shared, changed: &mut BTreeSet<Partition>) -> io::Result<()> {
        let with_file = |&partition: &Partition| {
            (partition, shared.index.read().file(partition).map(Arc::unwrap_or_clone))
        };
        let files: Frame = changed.iter().take(FILES_PER_FRAME).map(with_file).collect();
        let mut frame = frame::of(self.seed(shared, self.len), &files);
        frame.resize(frame.len().next_multiple_of(BLOCK as usize), 0);
        let file = shared.data_dir.create(self.name())?;
        shared.data_dir.gate.write(Purpose::Control, frame.len(), || {
            file.write(self.len, &[&frame])?;
            file.sync()
        })?;
        let end = self.len + frame.len() as u64;
        file.advise(self.len..end, Advice::WontRead);
        self.len = end;
        files.iter().for_each(|(partition, _)| _ = changed.remove(partition));
        Ok(())
    }

    fn seed(&self, shared: &Shared, offset: u64) -> Seed {
        Seed::from(shared.salt ^ u64::from(self.generation)) << 64 | Seed::from(offset)
    }
}
