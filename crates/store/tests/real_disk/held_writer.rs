//! Holds a store's writer, so that the scheduler has no say in which calls share a commit.

use std::{
    io,
    sync::{Arc, Barrier},
};

use futures::{executor::block_on, future::join_all, poll};
use parking_lot::Mutex;
use store::{Disk, Error, File, Limits, OsDisk, Store};

/// Where the writer is to wait, once on arriving and once to leave.
#[derive(Clone, Default)]
pub struct Hold(Arc<Mutex<Option<Arc<Barrier>>>>);

impl Hold {
    pub fn around(&self, disk: OsDisk) -> impl Disk {
        HeldDisk { disk, hold: self.clone() }
    }

    /// The writer sees none of these calls until all are in its queue.
    pub fn queue_together(
        &self,
        store: &Store,
        calls: impl Iterator<Item = impl Future<Output = Result<(), Error>>>,
    ) -> Result<(), Error> {
        let barrier = Arc::new(Barrier::new(2));
        *self.0.lock() = Some(barrier.clone());
        block_on(async {
            let mut check = Box::pin(store.check_writes());
            assert!(poll!(&mut check).is_pending());
            barrier.wait();
            let mut calls = Vec::from_iter(calls.map(Box::pin));
            let are_waiting = join_all(calls.iter_mut().map(|it| async { poll!(it).is_pending() }));
            let are_waiting = are_waiting.await;
            barrier.wait();
            assert!(!are_waiting.contains(&false), "a call was answered without the writer");
            check.await?;
            join_all(calls).await.into_iter().collect()
        })
    }
}

struct HeldDisk {
    disk: OsDisk,
    hold: Hold,
}

impl Disk for HeldDisk {
    /// The writer asks this when it checks its writes.
    fn is_in_place(&self) -> io::Result<bool> {
        let barrier = self.hold.0.lock().take();
        if let Some(barrier) = barrier {
            barrier.wait();
            barrier.wait();
        }
        self.disk.is_in_place()
    }

    fn lock(&mut self) -> io::Result<()> {
        self.disk.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn open(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        self.disk.open(name, create)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.disk.delete(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }

    fn capacity(&self) -> io::Result<u64> {
        self.disk.capacity()
    }

    fn available(&self) -> io::Result<u64> {
        self.disk.available()
    }

    fn allocated(&self, name: &str) -> io::Result<u64> {
        self.disk.allocated(name)
    }

    fn file_system(&self) -> Option<u64> {
        self.disk.file_system()
    }

    fn fingerprint(&self) -> u64 {
        self.disk.fingerprint()
    }

    fn limits(&self) -> Limits {
        self.disk.limits()
    }
}
