//! The one place where every read and every write of the disk passes.

use std::time::Duration;

use parking_lot::Mutex;
use protocol::Purpose;
use tokio::time::Instant;

use crate::{DiskKind, scheduler::Scheduler};

/// The work that passes has finished with the disk when it returns, and never passes again.
pub struct Gate {
    pub scheduler: Scheduler,
    /// When each read that is under way began, since one that hangs will never say so itself.
    reads: Mutex<Vec<Instant>>,
}

impl Gate {
    pub fn new(kind: DiskKind) -> Gate {
        Gate { scheduler: Scheduler::new(kind == DiskKind::Hdd), reads: Mutex::default() }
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
            Purpose::Control => self.time(read),
            _ => self.scheduler.run(purpose, bytes, || self.time(read)),
        }
    }

    /// Writes or holes, with their syncs. None waits, for the same reason: the writer does a step
    /// of other work between two commits of uploads.
    pub fn write<T>(&self, purpose: Purpose, bytes: usize, write: impl FnOnce() -> T) -> T {
        match purpose {
            Purpose::Upload => self.scheduler.run(purpose, bytes, write),
            _ => write(),
        }
    }

    /// Not counting its wait for a turn.
    pub fn longest_read(&self) -> Duration {
        self.reads.lock().iter().min().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        self.reads.lock().push(start);
        let outcome = read();
        let mut reads = self.reads.lock();
        let place = reads.iter().position(|&other| other == start).expect("it was pushed");
        reads.swap_remove(place);
        outcome
    }
}
