//! Ending another writer that is frozen while it has the lock, as when a whole service is paused.
//!
//! Its coordinator loses one transaction, and starts another writer. No other program is ever
//! ended: not an operator's `sqlite3`, and not a rebuild.

use std::{convert::Infallible, fs, io, time::Duration};

use rustix::process::{
    Flock, FlockType, Pid, PidfdFlags, Signal, fcntl_getlk, pidfd_open, pidfd_send_signal,
};
use tokio::time::sleep;

/// Where the lock for writing is, in the `-shm` file of SQLite's format.
const WRITE_LOCK: u64 = 120;

/// A holder is frozen if it is seen with the lock this many times in a row, and hasn't run. That is
/// longer than it waits for its coordinator, and shorter than another waits for the lock.
const SIGHTINGS: u32 = 28;
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct LockWatch {
    path: String,
    /// Never closed, since that would drop all this process's locks on the file.
    shm: Option<&'static fs::File>,
}

impl LockWatch {
    pub fn new(database: &str) -> LockWatch {
        LockWatch { path: format!("{database}-shm"), shm: None }
    }

    /// To be run on the process's first thread, whose wakings show the others that it isn't frozen.
    pub async fn end_frozen_holders(&mut self) -> Infallible {
        loop {
            sleep(LOOK_EVERY).await;
            // One that is of another user or another container can't be seen, or can't be ended.
            self.end_holder_if_frozen().await.ok();
        }
    }

    async fn end_holder_if_frozen(&mut self) -> io::Result<()> {
        let Some(pid) = self.holder()? else { return Ok(()) };
        // From here on the number can't come to mean another process.
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        if fs::read(format!("/proc/{pid}/cmdline"))? != fs::read("/proc/self/cmdline")? {
            return Ok(());
        }
        let woken = times_woken(pid)?;
        for _ in 0..SIGHTINGS {
            sleep(LOOK_EVERY).await;
            if self.holder()? != Some(pid) || times_woken(pid)? != woken {
                return Ok(());
            }
        }
        Ok(pidfd_send_signal(process, Signal::KILL)?)
    }

    /// The kernel names any holder but this process.
    fn holder(&mut self) -> io::Result<Option<Pid>> {
        let shm = match self.shm {
            Some(shm) => shm,
            None => *self.shm.insert(Box::leak(Box::new(fs::File::open(&self.path)?))),
        };
        let lock = Flock { start: WRITE_LOCK, length: 1, ..FlockType::WriteLock.into() };
        Ok(fcntl_getlk(shm, &lock)?.and_then(|held| held.pid))
    }
}

/// Its counts of context switches. A writer that is waiting for its disk still wakes to watch the
/// lock, so only a frozen one's stand still.
fn times_woken(pid: Pid) -> io::Result<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let counts = String::from_iter(status.lines().filter(|line| line.contains("ctxt_switches")));
    if counts.is_empty() { Err(io::ErrorKind::Unsupported.into()) } else { Ok(counts) }
}
