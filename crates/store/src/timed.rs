//! Times each call that changes the disk, since one that is stuck will never say so itself. A disk
//! that is only slow ends one call after another.

use std::{io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use host::Thread;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Advice, Cache, Disk, File, Limits};

/// A shorter wait is held against no disk, so it isn't worth finding out what it is for.
const NOTABLE: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Calls(Arc<Mutex<Times>>);

#[derive(Default)]
struct Times {
    /// When each call that is under way began, and on which thread.
    began: Vec<(Instant, Thread)>,
    last_ended: Option<Instant>,
    syncs: u64,
}

/// A call is under way until this is dropped.
pub struct Call<'a>(&'a Calls, (Instant, Thread));

impl Calls {
    pub fn begin(&self) -> Call<'_> {
        let start = (Instant::now(), Thread::current());
        self.0.lock().began.push(start);
        Call(self, start)
    }

    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let _under_way = self.begin();
        call()
    }

    fn time_sync<T>(&self, sync: impl FnOnce() -> T) -> T {
        self.0.lock().syncs += 1;
        self.time(sync)
    }

    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    /// Of those that wait for the disk. On a busy machine one can wait for seconds for a processor.
    pub fn longest(&self) -> Duration {
        let calls = self.0.lock().began.clone().into_iter().map(|(at, on)| (at.elapsed(), on));
        let for_disk = calls.filter(|(waited, thread)| *waited < NOTABLE || !thread.is_runnable());
        for_disk.map(|(waited, _)| waited).max().unwrap_or_default()
    }

    pub fn since_last_ended(&self) -> Duration {
        self.0.lock().last_ended.map_or(Duration::MAX, |at| at.elapsed())
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        let place = calls.began.iter().position(|&other| other == self.1).expect("it was pushed");
        calls.began.swap_remove(place);
        calls.last_ended = Some(Instant::now());
    }
}

/// A disk, or one of its files.
pub struct Timed<T> {
    pub inner: T,
    pub writes: Calls,
}

impl<D: Disk> Disk for Timed<D> {
    fn lock(&mut self) -> io::Result<()> {
        self.inner.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn open(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let inner = self.writes.time(|| self.inner.open(name, create))?;
        Ok(Arc::new(Timed { inner, writes: self.writes.clone() }))
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.writes.time(|| self.inner.delete(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.writes.time(|| self.inner.rename(from, to))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.writes.time_sync(|| self.inner.sync_names())
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.inner.is_in_place()
    }

    fn capacity(&self) -> io::Result<u64> {
        self.inner.capacity()
    }

    fn available(&self) -> io::Result<u64> {
        self.inner.available()
    }

    fn allocated(&self, name: &str) -> io::Result<u64> {
        self.inner.allocated(name)
    }

    fn file_system(&self) -> Option<u64> {
        self.inner.file_system()
    }

    fn fingerprint(&self) -> u64 {
        self.inner.fingerprint()
    }

    fn limits(&self) -> Limits {
        self.inner.limits()
    }
}

impl File for Timed<Arc<dyn File>> {
    fn has_name(&self) -> io::Result<bool> {
        self.inner.has_name()
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.inner.is_in_place()
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    /// The [gate](crate::gate) times these.
    fn read(&self, offset: u64, len: usize, cache: Cache) -> io::Result<Bytes> {
        self.inner.read(offset, len, cache)
    }

    fn write(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.writes.time(|| self.inner.write(offset, parts))
    }

    fn sync(&self) -> io::Result<()> {
        self.writes.time_sync(|| self.inner.sync())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.writes.time(|| self.inner.truncate(size))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.writes.time(|| self.inner.allocate(size))
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.writes.time(|| self.inner.punch(range))
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        self.inner.next_data(offset)
    }

    fn next_hole(&self, offset: u64) -> io::Result<u64> {
        self.inner.next_hole(offset)
    }

    fn advise(&self, range: Range<u64>, advice: Advice) {
        self.writes.time(|| self.inner.advise(range, advice));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::MemoryDisk;

    #[test]
    fn syncs_of_files_and_of_names_are_counted_and_nothing_else() {
        let disk = Timed { inner: MemoryDisk::new(0), writes: Calls::default() };
        let file = disk.open("file", true).unwrap();
        file.write(0, &[b"bytes"]).unwrap();
        assert_eq!(disk.writes.syncs(), 0);
        file.sync().unwrap();
        disk.sync_names().unwrap();
        assert_eq!(disk.writes.syncs(), 2);
    }
}
