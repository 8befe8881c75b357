//! Sharing the work on one stripe among threads.

use std::{sync::Mutex, thread};

/// More only wait for memory. A pool's idle threads spin, which cost more than starting these does.
const THREADS: usize = 4;

/// How much of a payload one job should take on. That is about a millisecond's work, and twenty
/// times what a thread costs to start.
pub const JOB_BYTES: usize = 2 << 20;

/// Work that touches nothing that the other jobs do.
pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// The threads that work on a stripe, counting the caller's.
#[derive(Clone, Copy)]
pub struct Crew(usize);

impl Crew {
    pub const ALONE: Crew = Crew(1);

    /// For a payload that somebody is waiting for.
    pub fn hurrying(len: usize) -> Crew {
        Crew(THREADS.min(len / JOB_BYTES))
    }

    pub fn run<'a>(self, jobs: impl Iterator<Item = Job<'a>> + Send) {
        let jobs = Mutex::new(jobs);
        let next = || jobs.lock().ok()?.next();
        let work = || std::iter::from_fn(next).for_each(|job| job());
        thread::scope(|scope| {
            for _ in 1..self.0 {
                // If the system has no thread to give, the rest do its share.
                thread::Builder::new().spawn_scoped(scope, work).ok();
            }
            work();
        });
    }
}
