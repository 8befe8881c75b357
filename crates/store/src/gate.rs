//! The one place where every read and every write of the disk passes.

use std::time::Duration;

use protocol::Purpose;
use tokio::time::Instant;

use crate::{DiskKind, scheduler::Scheduler, timed::Calls};

/// A smaller one is of a repair that is in no hurry, and would time little but its sync.
const LEAST_TIMED_WRITE: usize = 1 << 20;

/// The work that passes has finished with the disk when it returns, and never passes again.
pub struct Gate {
    pub scheduler: Scheduler,
    reads: Calls,
    /// Those for clients, which the page cache may serve while the disk hangs.
    downloads: Calls,
}

impl Gate {
    pub fn new(kind: DiskKind) -> Gate {
        let (reads, downloads) = Default::default();
        Gate { scheduler: Scheduler::new(kind == DiskKind::Hdd), reads, downloads }
    }

    /// The most that one read may ask for.
    pub fn longest_request(&self, purpose: Purpose) -> u64 {
        match purpose {
            Purpose::Control | Purpose::Upload | Purpose::Download => u64::MAX,
            _ => self.scheduler.piece_bytes() as u64,
        }
    }

    /// Repairs and scrubs wait their turn. The writer reads as `Control`, since uploads would
    /// wait with it.
    pub fn read<T>(&self, purpose: Purpose, bytes: usize, read: impl FnOnce() -> T) -> T {
        match purpose {
            Purpose::Control => self.reads.time(read),
            Purpose::Download => self.scheduler.run(purpose, bytes, || self.downloads.time(read)),
            _ => self.scheduler.run(purpose, bytes, || self.reads.time(read)),
        }
    }

    /// Writes or holes, with their syncs. None waits, for the same reason: the writer does a step
    /// of other work between two commits of uploads. Background reads wait for them.
    pub fn write<T>(&self, purpose: Purpose, bytes: usize, write: impl FnOnce() -> T) -> T {
        match purpose {
            Purpose::Upload => self.scheduler.run(purpose, bytes, write),
            Purpose::Copy | Purpose::Rebuild if bytes >= LEAST_TIMED_WRITE => {
                let (began, outcome) = (Instant::now(), self.scheduler.write(write));
                self.scheduler.speed().note_write(bytes, began.elapsed());
                outcome
            }
            _ => self.scheduler.write(write),
        }
    }

    /// Not counting its wait for a turn.
    pub fn longest_read(&self) -> Duration {
        self.reads.longest().max(self.downloads.longest())
    }

    pub fn since_last_background_read(&self) -> Duration {
        self.reads.since_last_ended()
    }
}
