//! The files of a store, by name, with a bounded number kept open.

use std::{collections::HashMap, fmt, io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{Shard, Slice, Volume};

use crate::{
    disk::{Cache, Disk, File, empty_if_lost},
    stopwatch::Stopwatch,
};

/// Enough for every slice of a node and its newest segments, well within the usual limit of 1,024.
const OPEN_FILES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Name {
    Identity(u8),
    Checkpoint(u8),
    Segment(u32),
    Index(Slice),
    Reserve,
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Name::Identity(side) => write!(f, "identity-{side}"),
            Name::Checkpoint(side) => write!(f, "checkpoint-{side}"),
            Name::Segment(number) => write!(f, "log-{number:08}"),
            Name::Index(Slice { volume, shard }) => write!(f, "index-{volume}-{shard}"),
            Name::Reserve => write!(f, "reserve"),
        }
    }
}

impl Name {
    pub fn segment(self) -> Option<u32> {
        if let Name::Segment(number) = self { Some(number) } else { None }
    }

    fn parse(text: &str) -> Option<Name> {
        let name = match text.split('-').collect::<Vec<_>>()[..] {
            ["identity", side] => Name::Identity(side.parse().ok()?),
            ["checkpoint", side] => Name::Checkpoint(side.parse().ok()?),
            ["log", number] => Name::Segment(number.parse().ok()?),
            ["index", volume, shard] => Name::Index(Slice {
                volume: Volume(volume.parse().ok()?),
                shard: Shard(shard.parse().ok()?),
            }),
            ["reserve"] => Name::Reserve,
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

pub struct DataDir {
    pub disk: Box<dyn Disk>,
    pub reads: Stopwatch,
    /// Locked across opening and deleting, so that it never holds a file that we have deleted.
    open: Mutex<HashMap<Name, Arc<dyn File>>>,
}

impl DataDir {
    pub fn new(disk: impl Disk) -> DataDir {
        DataDir { disk: Box::new(disk), reads: Stopwatch::default(), open: Mutex::default() }
    }

    /// Our files. Others, such as `lost+found`, are left alone.
    pub fn list(&self) -> io::Result<Vec<Name>> {
        Ok(self.disk.list()?.iter().filter_map(|text| Name::parse(text)).collect())
    }

    /// A file to write to: never one that somebody else has deleted while we had it open.
    pub fn create(&self, name: Name) -> io::Result<Arc<dyn File>> {
        let file = self.get(name, true)?;
        if file.has_name()? {
            return Ok(file);
        }
        self.open.lock().remove(&name);
        self.get(name, true)
    }

    pub fn open(&self, name: Name) -> io::Result<Option<Arc<dyn File>>> {
        unless_missing(self.get(name, false))
    }

    /// Whether the file is there, and isn't only being held open by us.
    pub fn has(&self, name: Name) -> io::Result<bool> {
        self.open(name)?.map_or(Ok(false), |file| file.has_name())
    }

    /// Bytes that are missing or damaged are left out, for the caller's checksum to notice.
    ///
    /// A bad sector and a disk that is briefly away give the same error, and the first has slivers
    /// forgotten. So an error means damage only if it comes again after the disk has answered.
    pub fn read(&self, name: Name, offset: u64, len: usize, cache: Cache) -> io::Result<Bytes> {
        if cache == Cache::Only {
            return empty_if_lost(
                self.get_at_once(name).and_then(|it| it.read(offset, len, cache)),
            );
        }
        match self.read_once(name, offset, len, cache) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Bytes::new()),
            Err(_) if self.answers() => empty_if_lost(self.read_once(name, offset, len, cache)),
            outcome => outcome,
        }
    }

    /// Whether the disk itself, and not the page cache, gives a byte of either identity file.
    pub fn answers(&self) -> bool {
        (0..2).any(|side| self.read_once(Name::Identity(side), 0, 1, Cache::Bypass).is_ok())
    }

    fn read_once(&self, name: Name, offset: u64, len: usize, cache: Cache) -> io::Result<Bytes> {
        self.reads.time(|| self.get(name, false)?.read(offset, len, cache))
    }

    pub fn delete(&self, name: Name) -> io::Result<()> {
        let mut open = self.open.lock();
        let last_use = open.remove(&name);
        let deleted = unless_missing(self.disk.delete(&name.to_string()));
        // Closing is what frees the blocks, and readers needn't wait for that.
        drop(open);
        drop(last_use);
        deleted.map(drop)
    }

    /// From here on, a file that somebody else has deleted is missing to us too.
    pub fn close_all(&self) {
        let last_uses = mem::take(&mut *self.open.lock());
        drop(last_uses);
    }

    /// Opening a file can wait for the disk, and so can whoever has the lock.
    fn get_at_once(&self, name: Name) -> io::Result<Arc<dyn File>> {
        let open = self.open.try_lock_for(Duration::from_micros(100));
        open.and_then(|open| open.get(&name).cloned()).ok_or(io::ErrorKind::WouldBlock.into())
    }

    fn get(&self, name: Name, create: bool) -> io::Result<Arc<dyn File>> {
        let mut open = self.open.lock();
        if let Some(file) = open.get(&name) {
            return Ok(file.clone());
        }
        if open.len() == OPEN_FILES {
            // Opening takes microseconds, so the choice is not worth any bookkeeping.
            let mut keep = false;
            open.retain(|_, _| {
                keep = !keep;
                keep
            });
        }
        let file = self.disk.open(&name.to_string(), create)?;
        open.insert(name, file.clone());
        Ok(file)
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
