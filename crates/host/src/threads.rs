//! Telling a thread's waits for a processor from its waits for a disk. If `/proc` can't be read,
//! every wait counts as the disk's.

use std::{fs, time::Duration};

use tokio::time::Instant;

/// A thread of this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thread(u32);

impl Thread {
    pub fn current() -> Thread {
        // Not `gettid`, since `/proc` may be that of an outer namespace.
        fn number() -> Option<u32> {
            fs::read_link("/proc/thread-self").ok()?.file_name()?.to_str()?.parse().ok()
        }
        thread_local!(static CURRENT: Thread = Thread(number().unwrap_or(0)));
        CURRENT.with(|it| *it)
    }

    /// Whether it has a processor, or waits for nothing else. No simulated work waits for one.
    pub fn is_runnable(self) -> bool {
        if crate::simulated().is_some() {
            return false;
        }
        let stat = fs::read_to_string(format!("/proc/self/task/{}/stat", self.0));
        // The state follows the thread's name, which may have any characters.
        stat.is_ok_and(|it| it.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('R')))
    }
}

/// Has blocking work also give how long it took, without its waits for a thread and for a processor.
pub fn timed<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> (T, Duration) {
    // Simulated work waits for its disk before it begins, and for nothing else.
    let simulated_start = crate::simulated().map(|_| Instant::now());
    move || {
        if let Some(began) = simulated_start {
            return (work(), began.elapsed());
        }
        let (queued, began) = (time_in_run_queue(), Instant::now());
        let (done, took) = (work(), began.elapsed());
        let queued = queued.and_then(|before| time_in_run_queue()?.checked_sub(before));
        (done, took.saturating_sub(queued.unwrap_or_default()))
    }
}

fn time_in_run_queue() -> Option<Duration> {
    let figures = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    figures.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    #[test]
    fn a_thread_is_runnable_unless_it_is_blocked() {
        assert!(Thread::current().is_runnable());
        let ((tell, told), (_keep, blocked)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::spawn(move || (tell.send(Thread::current()), blocked.recv()));
        let other = told.recv().unwrap();
        while other.is_runnable() {
            thread::yield_now();
        }
    }
}
