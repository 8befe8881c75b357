//! The one place where every read and every write of the disk passes.

use std::time::Duration;

use parking_lot::Mutex;
use protocol::Purpose;
use tokio::time::Instant;

/// Work that keeps the disk busy until it returns.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub purpose: Purpose,
    pub operation: Operation,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    /// It returns at once, and the disk works on it afterwards.
    ReadAhead,
    /// Writes or holes, together with their syncs.
    Write,
}

#[derive(Default)]
pub struct Gate {
    /// When each read that is under way began, since one that hangs will never say so itself.
    reads: Mutex<Vec<Instant>>,
}

impl Gate {
    /// `work` never passes the gate again.
    pub fn pass<T>(&self, request: Request, work: impl FnOnce() -> T) -> T {
        let Request { purpose, operation, bytes } = request;
        tracing::trace!(?purpose, ?operation, bytes);
        if operation != Operation::Read {
            return work();
        }
        let start = Instant::now();
        self.reads.lock().push(start);
        let outcome = work();
        let mut reads = self.reads.lock();
        let place = reads.iter().position(|&other| other == start).expect("it was pushed");
        reads.swap_remove(place);
        outcome
    }

    pub fn write<T>(&self, purpose: Purpose, bytes: usize, work: impl FnOnce() -> T) -> T {
        self.pass(Request { purpose, operation: Operation::Write, bytes }, work)
    }

    pub fn longest_read(&self) -> Duration {
        self.reads.lock().iter().min().map_or(Duration::ZERO, Instant::elapsed)
    }
}
