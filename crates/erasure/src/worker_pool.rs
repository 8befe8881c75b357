//! Sharing the work on one stripe among threads.

use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// For one stripe, with its caller's. More only wait for memory.
const THREADS: usize = 8;

/// One fast transfer has up to four stripes at hand. An idle helper searches all the others for work.
const MOST_THREADS: usize = 4 * THREADS;

/// Started on first use, if the system has threads to give. They are kept, since starting or ending
/// one locks the process's memory map, and so waits for every other thread's page faults.
static HELPERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let helpers = MOST_THREADS.min(*CORES.get_or_init(|| THREADS)) - 1;
    let builder = ThreadPoolBuilder::new().num_threads(helpers).thread_name(|_| "pool".into());
    (helpers > 0).then(|| builder.build().ok())?
});

static CORES: OnceLock<usize> = OnceLock::new();

/// There is a clone for each thread that is at work on a large stripe.
static BUSY: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// How much of a payload one job should take on. That is about a millisecond's work, and far
/// more than it costs to wake a thread.
pub const JOB_BYTES: usize = 2 << 20;

/// The threads that work on a stripe, counting the caller's.
#[derive(Clone, Copy)]
pub struct WorkerPool(usize);

impl WorkerPool {
    pub const ALONE: WorkerPool = WorkerPool(1);

    /// Says how many threads the process may keep busy, if it has not yet used any.
    pub fn limit(threads: usize) {
        CORES.get_or_init(|| threads.max(1));
    }

    /// For a payload that somebody is waiting for.
    pub fn hurrying(len: usize) -> WorkerPool {
        WorkerPool(THREADS.min(len / (JOB_BYTES / 2)))
    }

    /// Does the work for each job, and gives the results in the jobs' order.
    ///
    /// A caller gets helpers only while few threads are at work. With many stripes at hand the cores
    /// are busy anyway, and a helper spins for a while after each use. It looks again before each job,
    /// or an upload's last stripe would be coded by one thread for having begun beside the others.
    pub fn map<J: Send, T: Send>(
        self,
        jobs: impl IntoIterator<Item = J>,
        work: impl Fn(J) -> T + Sync,
    ) -> Vec<T> {
        let Some(pool) = (self.0 > 1).then(|| HELPERS.as_ref()).flatten() else {
            return jobs.into_iter().map(work).collect();
        };
        let jobs = Vec::from_iter(jobs);
        let (mut wanted, _busy) = (self.0 - 1, BUSY.clone());
        let mut results = Vec::from_iter(jobs.iter().map(|_| None));
        let queue = Mutex::new(jobs.into_iter().zip(&mut results));
        let next = || queue.lock().ok()?.next();
        let left = || queue.lock().map_or(0, |queue| queue.len());
        let help = |_busy: Arc<()>| {
            std::iter::from_fn(next).for_each(|(job, result)| *result = Some(work(job)))
        };
        pool.in_place_scope(|scope| {
            while let Some((job, result)) = next() {
                wanted = wanted.min(left());
                while wanted > 0 && Arc::strong_count(&BUSY) <= pool.current_num_threads() + 1 {
                    let busy = BUSY.clone();
                    scope.spawn(move |_| help(busy));
                    wanted -= 1;
                }
                *result = Some(work(job));
            }
        });
        results.into_iter().map(|result| result.expect("every job has been done")).collect()
    }
}
