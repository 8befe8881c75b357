//! The bounds on the bytes that a client holds.
//!
//! Each stage has a pool of its own, and waits only for a later stage's, so a full pool slows
//! the stages before it and never deadlocks them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{Error, Result};

/// Bytes of a pool, given back on drop.
pub type Room = OwnedSemaphorePermit;

pub struct Memory {
    /// Uploads' bytes that don't yet make a stripe.
    pub filling: Pool,
    /// Stripes from their sealing to their certification, slivers included.
    pub saving: Pool,
    /// Slivers still on their way to slow nodes after the quorum.
    pub straggling: Pool,
    /// Downloads' bytes, from their fetching to their sending.
    pub reading: Pool,
}

impl Memory {
    pub fn new(bytes: usize) -> Memory {
        let eighths = |count| Pool::new(bytes / 8 * count);
        Memory {
            filling: eighths(2),
            saving: eighths(3),
            straggling: eighths(1),
            reading: eighths(2),
        }
    }
}

pub struct Pool {
    size: usize,
    free: Arc<Semaphore>,
    /// Bytes that have been asked for and not yet given.
    queued: AtomicUsize,
}

impl Pool {
    fn new(size: usize) -> Pool {
        let size = size.clamp(1, u32::MAX as usize);
        Pool { size, free: Arc::new(Semaphore::new(size)), queued: AtomicUsize::new(0) }
    }

    pub fn try_take(&self, bytes: usize) -> Option<Room> {
        self.free.clone().try_acquire_many_owned(bytes.min(self.size) as u32).ok()
    }

    pub async fn take(&self, bytes: usize, patience: Duration) -> Result<Room> {
        struct Queued<'a>(&'a AtomicUsize, usize);
        impl Drop for Queued<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(self.1, Relaxed);
            }
        }
        self.queued.fetch_add(bytes, Relaxed);
        let _queued = Queued(&self.queued, bytes);
        let room = self.free.clone().acquire_many_owned(bytes.min(self.size) as u32);
        timeout(patience, room).await.ok().and_then(Result::ok).ok_or_else(overloaded)
    }

    /// Whether over half of it is in use.
    pub fn is_tight(&self) -> bool {
        self.free.available_permits() < self.size / 2
    }

    /// Whether as much is waiting for it as it holds.
    pub fn is_swamped(&self) -> bool {
        self.queued.load(Relaxed) > self.size
    }
}

pub fn overloaded() -> Error {
    Error::unavailable("the gateway is overloaded")
}
