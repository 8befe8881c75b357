//! One long read that serves many short ones.

use std::{cell::Cell, io, ops::Range};

use bytes::Bytes;
use protocol::Purpose;

use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
};

pub struct Window<'a> {
    data_dir: &'a DataDir,
    pub purpose: Purpose,
    /// For what the window doesn't have.
    pub cache: Cache,
    /// The file, the offset and the bytes. A bad sector leaves none, so that it costs only the
    /// short reads that meet it again.
    loaded: Option<(Name, u64, Bytes)>,
    /// Whether [`Window::read_frame`] has met a block that can't be read.
    pub has_met_bad_block: Cell<bool>,
}

impl<'a> Window<'a> {
    pub fn new(data_dir: &'a DataDir, cache: Cache, purpose: Purpose) -> Window<'a> {
        Window { data_dir, purpose, cache, loaded: None, has_met_bad_block: Cell::new(false) }
    }

    /// Another, for what has made no sense in this one. The cache keeps what a failing disk gave it.
    pub fn around_cache(&self) -> Window<'a> {
        Window::new(self.data_dir, Cache::Bypass, self.purpose)
    }

    /// An error is left for the short reads to report.
    pub fn load(&mut self, name: Name, range: Range<u64>, cache: Cache) {
        if !self.has(name, &range) {
            let bytes = self.data_dir.read(name, range.clone(), cache, self.purpose);
            self.loaded = bytes.ok().map(|bytes| (name, range.start, bytes));
        }
    }

    /// The same for slivers, if each that fails its checksum is [read again](Window::read_again).
    pub fn load_slivers(&mut self, name: Name, range: Range<u64>) {
        if !self.has(name, &range) {
            let bytes =
                self.data_dir.read_unconfirmed(name, range.clone(), self.cache, self.purpose);
            self.loaded = bytes.ok().map(|bytes| (name, range.start, bytes));
        }
    }

    pub fn read_again(&self, name: Name, range: Range<u64>) -> io::Result<Bytes> {
        self.data_dir.read(name, range, Cache::Bypass, self.purpose)
    }

    /// Also if the file is missing, or ends before that.
    pub fn is_hole(&self, name: Name, offset: u64) -> io::Result<bool> {
        let data = self.data_dir.open(name)?.map(|file| file.next_data(offset)).transpose()?;
        Ok(data.flatten().is_none_or(|data| data >= offset + BLOCK))
    }

    pub fn read(&self, name: Name, range: Range<u64>) -> io::Result<Bytes> {
        match self.get(name, &range) {
            Some(bytes) => Ok(bytes),
            None => self.data_dir.read(name, range, self.cache, self.purpose),
        }
    }

    /// The same with zeros for each block that can't be read, since a frame has a second copy.
    pub fn read_frame(&self, name: Name, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.read(name, range.clone())?;
        let mut start = range.start + bytes.len() as u64;
        if start >= range.end || self.cache == Cache::Only {
            return Ok(bytes);
        }
        let (mut bytes, end) = (Vec::from(bytes), range.end.min(self.data_dir.size(name)?));
        while start < end {
            let next = end.min((start + 1).next_multiple_of(BLOCK));
            let block = self.read(name, start..next)?;
            self.has_met_bad_block.set(self.has_met_bad_block.get() || block.is_empty());
            bytes.extend_from_slice(&block);
            bytes.resize((next - range.start) as usize, 0);
            start = next;
        }
        Ok(bytes.into())
    }

    pub fn read_ahead(&self, name: Name, range: Range<u64>) {
        if !self.has(name, &range) {
            self.data_dir.read_ahead(name, range, self.purpose);
        }
    }

    pub fn has(&self, name: Name, range: &Range<u64>) -> bool {
        self.get(name, range).is_some()
    }

    fn get(&self, name: Name, range: &Range<u64>) -> Option<Bytes> {
        let (_, start, bytes) = self.loaded.as_ref().filter(|loaded| loaded.0 == name)?;
        let within =
            range.start.checked_sub(*start)? as usize..range.end.checked_sub(*start)? as usize;
        bytes.get(within.clone()).map(|_| bytes.slice(within))
    }
}
