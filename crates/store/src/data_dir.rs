//! The files of a store, by name, with a bounded number kept open.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt, io, mem,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{Axis, Purpose, Shard, Slice, Volume};

pub mod lengths;

use self::lengths::Lengths;
use crate::{
    Advice, BLOCK, Cache, Disk, DiskKind, File, Limits,
    disk::empty_if_lost,
    gate::Gate,
    key::Partition,
    record::Segment,
    timed::{Calls, Timed},
};

/// Well within the usual limit of 1,024, though each may take two descriptors.
const OPEN_FILES: usize = 256;
/// Above any sliver. A longer read can only come of a forged length.
const LONGEST_READ: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Identity(u8),
    Checkpoint(u8),
    Segment(Segment),
    /// With its generation.
    Slice(Partition, u32),
    Index(u32),
    Reserve,
    Edits(u32),
    Condemned,
    Marks,
    Spare,
    Keys(u8),
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Name::Identity(side) => write!(f, "identity-{side}"),
            Name::Checkpoint(side) => write!(f, "checkpoint-{side}"),
            Name::Segment(Segment { number, is_kept: true }) => write!(f, "log-{number:08}"),
            Name::Segment(Segment { number, is_kept: false }) => write!(f, "wal-{number:08}"),
            Name::Slice(Partition { slice: Slice { volume, shard }, axis, number }, generation) => {
                write!(f, "slice-{volume}-{shard}-{}-{number}-{generation}", *axis as u8)
            }
            Name::Index(generation) => write!(f, "index-{generation}"),
            Name::Reserve => write!(f, "reserve"),
            Name::Keys(side) => write!(f, "keys-{side}"),
            Name::Spare => write!(f, "spare"),
            Name::Marks => write!(f, "marks"),
            Name::Condemned => write!(f, "condemned"),
            Name::Edits(number) => write!(f, "edits-{number}"),
        }
    }
}

impl Name {
    pub fn segment(self) -> Option<Segment> {
        if let Name::Segment(segment) = self { Some(segment) } else { None }
    }

    pub fn parse(text: &str) -> Option<Name> {
        let name = match text.split('-').collect::<Vec<_>>()[..] {
            ["identity", side] => Name::Identity(side.parse().ok()?),
            ["checkpoint", side] => Name::Checkpoint(side.parse().ok()?),
            [kind @ ("log" | "wal"), number] => {
                Name::Segment(Segment { number: number.parse().ok()?, is_kept: kind == "log" })
            }
            ["slice", volume, shard, axis, number, generation] => {
                let (volume, shard) = (Volume(volume.parse().ok()?), Shard(shard.parse().ok()?));
                let (axis, number) = (axis.parse::<usize>().ok()?, number.parse().ok()?);
                let (slice, axis) = (Slice { volume, shard }, *Axis::BOTH.get(axis)?);
                Name::Slice(Partition { slice, axis, number }, generation.parse().ok()?)
            }
            ["index", generation] => Name::Index(generation.parse().ok()?),
            ["reserve"] => Name::Reserve,
            ["keys", side] => Name::Keys(side.parse().ok()?),
            ["spare"] => Name::Spare,
            ["marks"] => Name::Marks,
            ["condemned"] => Name::Condemned,
            ["edits", number] => Name::Edits(number.parse().ok()?),
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

pub struct DataDir {
    pub disk: Box<dyn Disk>,
    pub limits: Limits,
    pub gate: Gate,
    pub writes: Calls,
    pub lengths: Lengths,
    /// Locked across opening and deleting, so that it never holds a file that we have deleted.
    open: Mutex<HashMap<Name, Arc<dyn File>>>,
    /// Files that are yet to be deleted.
    leftovers: Mutex<BTreeSet<Name>>,
    zeros: KnownZeros,
}

/// Where zeros have been confirmed, in files that are never written over. To find them there again is
/// no news, and healing does so many times for each sliver.
#[derive(Default)]
struct KnownZeros(Mutex<BTreeMap<(Name, u64), u64>>);

impl KnownZeros {
    const MOST: usize = 1 << 14;

    fn has(&self, name: Name, start: u64, len: usize) -> bool {
        let ends = self.0.lock();
        let last = ends.range((name, 0)..=(name, start)).next_back();
        last.is_some_and(|(_, &end)| start + len as u64 <= end)
    }

    fn note(&self, name: Name, start: u64, len: usize) {
        if matches!(name, Name::Slice(..) | Name::Segment(Segment { is_kept: true, .. })) {
            let mut ends = self.0.lock();
            if ends.len() >= Self::MOST {
                ends.clear();
            }
            ends.insert((name, start), start + len as u64);
        }
    }
}

impl DataDir {
    pub fn new(disk: impl Disk) -> DataDir {
        let limits = disk.limits().within(disk.capacity().unwrap_or(u64::MAX));
        let writes = Calls::default();
        DataDir {
            limits,
            disk: Box::new(Timed { inner: disk, writes: writes.clone() }),
            writes,
            gate: Gate::new(limits.kind),
            lengths: Lengths::default(),
            open: Mutex::default(),
            leftovers: Mutex::default(),
            zeros: KnownZeros::default(),
        }
    }

    /// Our files. Others, such as `lost+found`, are left alone.
    pub fn list(&self) -> io::Result<Vec<Name>> {
        Ok(self.disk.list()?.iter().filter_map(|text| Name::parse(text)).collect())
    }

    /// A file to write to.
    pub fn create(&self, name: Name) -> io::Result<Arc<dyn File>> {
        self.keep(name);
        self.get_named(name, true)
    }

    pub fn open(&self, name: Name) -> io::Result<Option<Arc<dyn File>>> {
        unless_missing(self.get(name, false))
    }

    /// Bytes that are missing or damaged are left out, for the caller's checksum to notice.
    pub fn read(
        &self,
        name: Name,
        range: Range<u64>,
        cache: Cache,
        purpose: Purpose,
    ) -> io::Result<Bytes> {
        let bytes = self.read_unconfirmed(name, range.clone(), cache, purpose)?;
        // A long read is made in parts, and the fault may have begun or ended between them.
        let mut parts = bytes.chunks((self.gate.longest_request(purpose) / 2) as usize);
        if !parts.any(is_zeros) || cache == Cache::Only || matches!(name, Name::Identity(_)) {
            return Ok(bytes);
        }
        if is_zeros(&bytes) && self.zeros.has(name, range.start, bytes.len()) {
            // The cache may have kept them from a fault that has passed.
            return match cache {
                Cache::Bypass => Ok(bytes),
                _ => self.read_unconfirmed(name, range, Cache::Bypass, purpose),
            };
        }
        // Zeros have slivers doubted and healed, and a disk that gives them for everything may yet
        // recover. So they count only between two reads that give something else.
        self.check_for_zeros()?;
        let bytes = self.read_unconfirmed(name, range.clone(), Cache::Bypass, purpose)?;
        self.check_for_zeros()?;
        if is_zeros(&bytes) {
            self.zeros.note(name, range.start, bytes.len());
        }
        Ok(bytes)
    }

    /// For one who will free something if it still makes no sense, or has found that the disk lied.
    pub fn forget_zeros(&self) {
        self.zeros.0.lock().clear();
    }

    /// For a caller that will read again whatever is not as it expects.
    pub fn read_unconfirmed(
        &self,
        name: Name,
        range: Range<u64>,
        cache: Cache,
        purpose: Purpose,
    ) -> io::Result<Bytes> {
        let len = range.end.saturating_sub(range.start);
        if len > LONGEST_READ || range.end > i64::MAX as u64 {
            return Ok(Bytes::new());
        }
        if cache == Cache::Only {
            // Asking the page cache for what it lacks starts a read, and that would be a seek for a
            // part of a piece which the caller is about to read whole.
            if self.limits.kind == DiskKind::Hdd {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            let file = self.get_at_once(name)?;
            return empty_if_lost(file.read(range.start, len as usize, cache));
        }
        let most = self.gate.longest_request(purpose);
        if len > most {
            return self.read_in_parts(name, range, most, cache, purpose);
        }
        self.unless_lost(|| self.read_once(name, range.start, len as usize, cache, purpose))
    }

    /// Fails if an identity file gives zeros, and neither gives anything else.
    pub fn check_for_zeros(&self) -> io::Result<()> {
        let read =
            |side| self.read_once(Name::Identity(side), 0, 16, Cache::Bypass, Purpose::Control);
        let mut found =
            (0..2).filter_map(|side| read(side).ok()).filter(|it| !it.is_empty()).peekable();
        match found.peek().is_some() && found.all(|bytes| is_zeros(&bytes)) {
            true => Err(io::Error::other("the disk gives nothing but zeros")),
            false => Ok(()),
        }
    }

    /// Zero if it is missing. It goes by the name, whatever is open.
    pub fn size(&self, name: Name) -> io::Result<u64> {
        let size = || self.disk.open(&name.to_string(), false)?.size();
        self.unless_lost(|| self.gate.read(Purpose::Control, 0, size))
    }

    pub fn next_hole(&self, name: Name, offset: u64) -> io::Result<u64> {
        self.gate.read(Purpose::Control, 0, || self.get_named(name, false)?.next_hole(offset))
    }

    /// A bad sector and a disk that is briefly away give the same error, and the first has slivers
    /// doubted. So an error means damage only if it comes again after the disk has answered.
    fn unless_lost<T: Default>(&self, ask: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let may_be_lost = |error: &io::Error| match error.kind() {
            io::ErrorKind::NotFound => !self.is_moved_away(),
            _ => self.answers(),
        };
        match ask() {
            Err(error) if may_be_lost(&error) => empty_if_lost(ask()),
            outcome => outcome,
        }
    }

    /// Whether the identity has left the directory, and may still exist. Then the other files have
    /// probably gone with it, and will be back.
    fn is_moved_away(&self) -> bool {
        [0, 1].map(Name::Identity).into_iter().all(|name| {
            let ours = self.open.lock().get(&name).cloned();
            let is_deleted = ours.is_some_and(|file| matches!(file.has_name(), Ok(false)));
            !is_deleted
                && matches!(unless_missing(self.disk.open(&name.to_string(), false)), Ok(None))
        })
    }

    /// Pulls it into the page cache, and waits for that.
    pub fn read_ahead(&self, name: Name, range: Range<u64>, purpose: Purpose) {
        let last = range.end.saturating_sub(1);
        // It counts as no bytes, since it is often there already, and the disk would seem fast.
        _ = self.gate.read(purpose, 0, || {
            let file = self.get(name, false)?;
            file.advise(range, Advice::WillRead);
            file.read(last, 1, Cache::Use)
        });
    }

    /// Whether the disk itself, and not the page cache, gives the start of either identity file.
    pub fn answers(&self) -> bool {
        let read =
            |side| self.read_once(Name::Identity(side), 0, 16, Cache::Bypass, Purpose::Control);
        let is_something = |bytes: Bytes| bytes.iter().any(|&byte| byte != 0);
        (0..2).any(|side| read(side).is_ok_and(is_something)) && !self.is_moved_away()
    }

    /// The parts meet at the start of a block, so that the disk never has to go back.
    fn read_in_parts(
        &self,
        name: Name,
        range: Range<u64>,
        most: u64,
        cache: Cache,
        purpose: Purpose,
    ) -> io::Result<Bytes> {
        let run = self.gate.scheduler.begin_run(purpose);
        let (mut parts, mut start) = (vec![], range.start);
        while start < range.end {
            let end = range.end.min((start + most) / BLOCK * BLOCK);
            let part = self.read_unconfirmed(name, start..end, cache, purpose)?;
            start = if start + part.len() as u64 == end { end } else { range.end };
            parts.push(part);
        }
        // The disk goes on to the next run while these are joined.
        drop(run);
        Ok(parts.concat().into())
    }

    fn read_once(
        &self,
        name: Name,
        offset: u64,
        bytes: usize,
        cache: Cache,
        purpose: Purpose,
    ) -> io::Result<Bytes> {
        self.gate.read(purpose, bytes, || {
            // Who asks for the disk itself wants to know what a restart would find.
            let is_exact = cache == Cache::Bypass && !matches!(name, Name::Identity(_));
            let file = if is_exact { self.get_named(name, false) } else { self.get(name, false) };
            file?.read(offset, bytes, cache)
        })
    }

    /// Gives back those of these blocks that aren't holes already, which is far cheaper to ask.
    pub fn punch(&self, file: &dyn File, holes: &[Range<u64>]) -> io::Result<()> {
        let punch = |hole: &Range<u64>| match file.next_data(hole.start)? {
            Some(data) if data < hole.end => file.punch(hole.clone()),
            _ => Ok(()),
        };
        self.gate.write(Purpose::Control, 0, || holes.iter().try_for_each(punch))
    }

    pub fn rename(&self, from: Name, to: Name) -> io::Result<()> {
        let mut open = self.open.lock();
        open.remove(&from);
        unless_missing(self.disk.rename(&from.to_string(), &to.to_string())).map(drop)
    }

    /// Deletes a file that nothing needs. If that fails, it is among the leftovers.
    pub fn discard(&self, name: Name) {
        if let Err(error) = self.delete(name) {
            tracing::warn!(%error, "couldn't delete {name}");
            self.postpone(name);
        }
    }

    pub fn postpone(&self, name: Name) {
        self.leftovers.lock().insert(name);
    }

    /// It is needed after all.
    pub fn keep(&self, name: Name) {
        self.leftovers.lock().remove(&name);
    }

    pub fn has_leftovers(&self) -> bool {
        !self.leftovers.lock().is_empty()
    }

    pub fn take_leftovers(&self) -> BTreeSet<Name> {
        mem::take(&mut self.leftovers.lock())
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

    /// The next use opens it by its name.
    pub fn close(&self, name: Name) {
        self.open.lock().remove(&name);
    }

    /// Whether a restart would find this file, if only once the whole store has been moved back.
    pub fn is_ours(&self, file: &dyn File) -> io::Result<bool> {
        Ok(file.is_in_place()? || file.has_name()? && self.is_moved_away())
    }

    /// Never a file that somebody else has deleted, moved or replaced while we had it open.
    fn get_named(&self, name: Name, create: bool) -> io::Result<Arc<dyn File>> {
        let file = self.get(name, create)?;
        if self.is_ours(&*file)? {
            return Ok(file);
        }
        self.close(name);
        self.get(name, create)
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
            open.retain(|name, _| {
                keep = !keep;
                // Only its descriptor tells whether the identity was moved or deleted.
                keep || matches!(name, Name::Identity(_))
            });
        }
        let file = self.disk.open(&name.to_string(), create)?;
        open.insert(name, file.clone());
        Ok(file)
    }
}

pub fn is_zeros(bytes: &[u8]) -> bool {
    !bytes.is_empty() && bytes.iter().all(|&byte| byte == 0)
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
