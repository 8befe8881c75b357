//! One long read that serves many short ones.

use std::{io, ops::Range};

use bytes::Bytes;
use protocol::Purpose;

use crate::{
    Cache,
    data_dir::{DataDir, Name},
};

pub struct Window<'a> {
    data_dir: &'a DataDir,
    purpose: Purpose,
    /// For what the window doesn't have.
    pub cache: Cache,
    /// The file, the offset and the bytes. A bad sector leaves none, so that it costs only the
    /// short reads that meet it again.
    loaded: Option<(Name, u64, Bytes)>,
}

impl<'a> Window<'a> {
    pub fn new(data_dir: &'a DataDir, cache: Cache, purpose: Purpose) -> Window<'a> {
        Window { data_dir, purpose, cache, loaded: None }
    }

    /// An error is left for the short reads to report.
    pub fn load(&mut self, name: Name, range: Range<u64>, cache: Cache) {
        if !self.has(name, &range) {
            let bytes = self.data_dir.read(name, range.clone(), cache, self.purpose);
            self.loaded = bytes.ok().map(|bytes| (name, range.start, bytes));
        }
    }

    pub fn read(&self, name: Name, range: Range<u64>) -> io::Result<Bytes> {
        match self.get(name, &range) {
            Some(bytes) => Ok(bytes),
            None => self.data_dir.read(name, range, self.cache, self.purpose),
        }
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
