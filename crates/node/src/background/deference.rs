//! Having repair's workers run only on processors that nobody else wants, while there are any.
//!
//! A low priority only shares a processor out: an editor's thread that wakes still finds it taken,
//! and an upload wakes a thousand. Linux counts one that runs a `SCHED_IDLE` thread as free. But on
//! a saturated machine such a thread hardly runs, and a change has a bound. So an editors' thread
//! keeps watch, and brings the workers back when they starve.

use std::{cell::Cell, time::Duration};

use parking_lot::Mutex;
use rustix::{
    process::{Pid, setpriority_process},
    thread::gettid,
};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::RUNTIME;

/// Together well under the 3 s of silence after which a peer gives up.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const STARVED_AFTER: Duration = Duration::from_millis(500);

/// On a machine that stays saturated, finding that out again costs repair under a tenth of its time.
const INSIST_FOR: Duration = Duration::from_secs(20);

/// Not the threads that read: the disk would starve those too, and they hold the store's locks.
static WORKERS: Mutex<Vec<Pid>> = Mutex::new(vec![]);

pub static WORK_BEGINS: Notify = Notify::const_new();

/// Enlists this thread, if it could be brought back. That takes the right to raise a priority:
/// root's, or systemd's `LimitNICE`.
pub fn enlist(niceness: i32) {
    thread_local!(static ASKED: Cell<bool> = const { Cell::new(false) });
    if !ASKED.replace(true) && setpriority_process(None, niceness - 1).is_ok() {
        setpriority_process(None, niceness).ok();
        WORKERS.lock().push(gettid());
    }
}

pub async fn keep_watch() {
    loop {
        WORK_BEGINS.notified().await;
        while !WORKERS.lock().is_empty() {
            set_workers(libc::SCHED_IDLE);
            if timeout(STARVED_AFTER, RUNTIME.spawn(async {})).await.is_err() {
                tracing::info!("the processors are saturated, so repair takes its share of them");
                set_workers(libc::SCHED_OTHER);
                sleep(INSIST_FOR).await;
            }
            sleep(LOOK_EVERY).await;
            if RUNTIME.metrics().num_alive_tasks() == 0 {
                set_workers(libc::SCHED_OTHER);
                break;
            }
        }
    }
}

fn set_workers(policy: i32) {
    WORKERS.lock().iter().for_each(|&worker| set_policy(worker, policy));
}

pub fn set_policy(thread: Pid, policy: i32) {
    let parameters = libc::sched_param { sched_priority: 0 };
    #[allow(unsafe_code)]
    // SAFETY: it only reads the parameters, which outlive the call.
    unsafe {
        libc::sched_setscheduler(thread.as_raw_pid(), policy, &parameters);
    }
}
