//! Sharing the work on one stripe among threads.

use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// More only wait for memory.
const THREADS: usize = 8;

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

/// Each caller that wants help holds a clone.
static CALLERS: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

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
        WorkerPool(THREADS.min(len / (JOB_BYTES / 2)))
    }

    /// Does the work for each job, and gives the results in the jobs' order.
    ///
    /// Callers share the [`THREADS`]. With many stripes at hand the cores are busy anyway, and
    /// waking helpers would only add to their work.
    pub fn map<J: Send, T: Send>(
        self,
        jobs: impl IntoIterator<Item = J>,
        work: impl Fn(J) -> T + Sync,
    ) -> Vec<T> {
        let Some(pool) = (self.0 > 1).then(|| POOL.as_ref()).flatten() else {
            return jobs.into_iter().map(work).collect();
        };
        let (jobs, caller) = (Vec::from_iter(jobs), CALLERS.clone());
        let threads = self.0.min(jobs.len()).min(THREADS.div_ceil(Arc::strong_count(&caller) - 1));
        let mut results = Vec::from_iter(jobs.iter().map(|_| None));
        let queue = Mutex::new(jobs.into_iter().zip(&mut results));
        let next = || queue.lock().ok()?.next();
        let help = || std::iter::from_fn(next).for_each(|(job, result)| *result = Some(work(job)));
        pool.in_place_scope(|scope| {
            (1..threads).for_each(|_| scope.spawn(|_| help()));
            help();
        });
        results.into_iter().map(|result| result.expect("every job has been done")).collect()
    }
}
