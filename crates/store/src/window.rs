//! One long read that serves many short ones.

use std::{cell::Cell, io, ops::Range};

use bytes::Bytes;
use protocol::Purpose;

use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
};

/// Of blocks that begin no record, which a walk would otherwise confirm one by one.
const RUN_AT_ONCE: u64 = 256 << 10;

pub struct Window<'a> {
    data_dir: &'a DataDir,
    pub purpose: Purpose,
    /// For what the window doesn't have.
    pub cache: Cache,
    /// The file, the offset and the bytes. A bad sector leaves none, so that it costs only the
    /// short reads that meet it again.
    loaded: Option<(Name, u64, Bytes)>,
    /// Those bytes are from a [second look](Window::read_all_again).
    is_second_look: bool,
    /// Whether [`Window::read_frame`] has met a block that can't be read.
    pub has_met_bad_block: Cell<bool>,
}

impl<'a> Window<'a> {
    pub fn new(data_dir: &'a DataDir, cache: Cache, purpose: Purpose) -> Window<'a> {
        let (loaded, is_second_look, has_met_bad_block) = Default::default();
        Window { data_dir, purpose, cache, loaded, is_second_look, has_met_bad_block }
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
            self.is_second_look = false;
        }
    }

    /// The same for a walk that has come to this block, among others that make no sense.
    pub fn load_run(&mut self, name: Name, start: u64) {
        let first = start..start + BLOCK;
        // After a load that came short, each block has to be tried by itself.
        let was_tried = self
            .loaded
            .as_ref()
            .is_some_and(|it| it.0 == name && (it.1..it.1 + RUN_AT_ONCE).contains(&start));
        if !was_tried && !self.has(name, &first) {
            self.load(name, start..start + RUN_AT_ONCE, Cache::Bypass);
        }
    }

    /// The same for slivers, if each that fails its checksum is [read again](Window::read_again).
    pub fn load_slivers(&mut self, name: Name, range: Range<u64>) {
        if !self.has(name, &range) {
            let bytes =
                self.data_dir.read_unconfirmed(name, range.clone(), self.cache, self.purpose);
            self.loaded = bytes.ok().map(|bytes| (name, range.start, bytes));
            self.is_second_look = false;
        }
    }

    pub fn read_again(&self, name: Name, range: Range<u64>) -> io::Result<Bytes> {
        self.data_dir.read(name, range, Cache::Bypass, self.purpose)
    }

    /// The same for zeros, which take four requests to confirm, and seldom come alone. So all that
    /// is loaded is read again with the first.
    pub fn read_all_again(&mut self, name: Name, range: Range<u64>) -> io::Result<Bytes> {
        if !self.is_second_look
            && self.has(name, &range)
            && let Some((_, start, bytes)) = self.loaded.take()
        {
            let bytes = self.read_again(name, start..start + bytes.len() as u64)?;
            (self.loaded, self.is_second_look) = (Some((name, start, bytes)), true);
        }
        self.get(name, &range).map_or_else(|| self.read_again(name, range), Ok)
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

    pub fn get(&self, name: Name, range: &Range<u64>) -> Option<Bytes> {
        let (_, start, bytes) = self.loaded.as_ref().filter(|loaded| loaded.0 == name)?;
        let within =
            range.start.checked_sub(*start)? as usize..range.end.checked_sub(*start)? as usize;
        bytes.get(within.clone()).map(|_| bytes.slice(within))
    }
}
