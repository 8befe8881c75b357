//! Sharing the work on one stripe among threads.

use std::sync::{LazyLock, Mutex, OnceLock};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// More only wait for memory.
const THREADS: usize = 4;

/// Started on first use, if the system has threads to give. They are kept, since starting or ending
/// one locks the process's memory map, and so waits for every other thread's page faults.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let threads = POOL_SIZE.get().copied().unwrap_or_default();
    ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "pool".into()).build().ok()
});

/// Without it, the pool has a thread for each core.
static POOL_SIZE: OnceLock<usize> = OnceLock::new();

/// How much of a payload one job should take on. That is about a millisecond's work, and far
/// more than it costs to wake a thread.
pub const JOB_BYTES: usize = 2 << 20;

/// Work that touches nothing that the other jobs do.
pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// The threads that work on a stripe, counting the caller's.
#[derive(Clone, Copy)]
pub struct WorkerPool(usize);

impl WorkerPool {
    pub const ALONE: WorkerPool = WorkerPool(1);

    /// Sets how many threads the process keeps for all its stripes, if it has not yet used any.
    pub fn limit(threads: usize) {
        POOL_SIZE.get_or_init(|| threads);
    }

    /// For a payload that somebody is waiting for.
    pub fn hurrying(len: usize) -> WorkerPool {
        WorkerPool(THREADS.min(len / JOB_BYTES))
    }

    pub fn run<'a>(self, jobs: impl Iterator<Item = Job<'a>> + Send) {
        let jobs = Mutex::new(jobs);
        let next = || jobs.lock().ok()?.next();
        let work = || std::iter::from_fn(next).for_each(|job| job());
        match (self.0 > 1).then(|| POOL.as_ref()).flatten() {
            Some(pool) => pool.in_place_scope(|scope| {
                (1..self.0).for_each(|_| scope.spawn(|_| work()));
                work();
            }),
            None => work(),
        }
    }
}
