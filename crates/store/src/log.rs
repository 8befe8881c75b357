//! The log: records appended to segment files, and synced in groups.
//!
//! Only a segment's last commit can be torn. A restart begins a new segment, and a commit that
//! fails is cut off before the next is written.

use std::{io, sync::Arc};

use crate::{
    Sliver,
    data_dir::{DataDir, Name},
    disk::{BLOCK, Cache, File},
    frame,
    record::{Change, Header, Position, Record},
};

static PADDING: [u8; BLOCK as usize] = [0; BLOCK as usize];

pub struct Log {
    data_dir: Arc<DataDir>,
    salt: u64,
    segment_bytes: u64,
    /// Everything before this is durable.
    end: Position,
    /// The segment that `end` is in, once its name is durable.
    file: Option<Arc<dyn File>>,
    /// A failed commit may have left something after `end`.
    ragged: bool,
}

impl Log {
    /// A log that will append to `segment`, which doesn't exist yet.
    pub fn new(data_dir: Arc<DataDir>, salt: u64, segment: u32, segment_bytes: u64) -> Log {
        let end = Position { segment, block: 0 };
        Log { data_dir, salt, segment_bytes, end, file: None, ragged: false }
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// Appends a record for each change and its slivers, and syncs them. Even with no changes,
    /// success means that no commit which failed earlier can come back in a replay.
    pub fn commit(&mut self, changes: Vec<(Change, &[Sliver])>) -> io::Result<Vec<Record>> {
        self.trim()?;
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let file = self.segment()?;
        let committed = self.append(&*file, changes);
        if committed.is_err() {
            self.ragged = true;
            // At once if possible, since a full disk needs the space.
            self.trim().ok();
        }
        committed
    }

    /// Appends a block that is no record, and cuts it off again as it would a failed commit.
    pub fn check(&mut self) -> io::Result<()> {
        self.trim()?;
        let file = self.segment()?;
        self.ragged = true;
        file.write(self.end.offset(), &[&PADDING])?;
        file.sync()?;
        self.trim()
    }

    /// The record at `position`, if a sound header is there.
    pub fn read(&self, position: Position, cache: Cache) -> io::Result<Option<Record>> {
        let name = Name::Segment(position.segment);
        let read = |len| self.data_dir.read(name, position.offset(), len, cache);
        Record::parse(self.salt, position, read)
    }

    fn trim(&mut self) -> io::Result<()> {
        if let (true, Some(file)) = (self.ragged, &self.file) {
            file.truncate(self.end.offset())?;
            file.sync()?;
            self.ragged = false;
        }
        Ok(())
    }

    fn segment(&mut self) -> io::Result<Arc<dyn File>> {
        if let Some(file) = &self.file {
            if file.has_name()? {
                return Ok(file.clone());
            }
            // Somebody has deleted it, so whatever we added would be lost too.
            self.close_segment();
        }
        let file = self.data_dir.create(Name::Segment(self.end.segment))?;
        self.data_dir.disk.sync_names()?;
        Ok(self.file.insert(file).clone())
    }

    fn close_segment(&mut self) {
        self.end = Position { segment: self.end.segment + 1, block: 0 };
        self.file = None;
    }

    fn append(
        &mut self,
        file: &dyn File,
        changes: Vec<(Change, &[Sliver])>,
    ) -> io::Result<Vec<Record>> {
        let mut position = self.end;
        let mut drafts = Vec::with_capacity(changes.len());
        for (change, slivers) in changes {
            let header = Header { commit: self.end.block, change };
            let body = postcard::to_stdvec(&header).expect("plain data");
            let frame = frame::encode(position.seed(self.salt), &body);
            let record = Record::new(position, header, frame.len()).expect("puts are cut up");
            position.block = (record.extent().end / BLOCK) as u32;
            drafts.push((record, frame, slivers));
        }
        let mut parts = Vec::new();
        for (record, frame, slivers) in &drafts {
            parts.push(&frame[..]);
            parts.extend(slivers.iter().map(|sliver| &sliver.bytes[..]));
            let size = u64::from(record.size);
            parts.push(&PADDING[..(size.next_multiple_of(BLOCK) - size) as usize]);
        }
        file.write(self.end.offset(), &parts)?;
        file.sync()?;
        self.end = position;
        if self.end.offset() >= self.segment_bytes {
            self.close_segment();
        }
        Ok(drafts.into_iter().map(|(record, ..)| record).collect())
    }
}
