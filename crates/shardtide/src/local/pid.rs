//! Processes that an earlier command started, told apart from later owners of their pids.

use std::{fs, time::Duration};

use nix::sys::signal::{Signal, kill};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

/// How long a process has to stop by itself. Killing it loses nothing but requests in flight.
const GRACE: Duration = Duration::from_secs(5);

/// How long a killed process may take to get out of the disk's queue.
const DYING: Duration = Duration::from_secs(30);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Pid {
    pub number: u32,
    /// The boot in which it started, and when.
    birth: String,
}

impl Pid {
    /// A child that ended at once has one too, until it has been waited for.
    pub fn of(number: u32) -> Option<Pid> {
        Pid::look_up(number).map(|(pid, _)| pid)
    }

    /// Also says whether it is alive.
    fn look_up(number: u32) -> Option<(Pid, bool)> {
        let stat = fs::read_to_string(format!("/proc/{number}/stat")).ok()?;
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        // A zombie holds its directory and its port until its last thread has gone.
        let ended = state == "Z" && threads == "1";
        Some((Pid { number, birth: format!("{}/{started}", boot.trim()) }, !ended))
    }

    pub fn is_alive(&self) -> bool {
        Pid::look_up(self.number).is_some_and(|(pid, alive)| alive && pid == *self)
    }

    pub async fn wait_if_doomed(&self) {
        if self.is_doomed() == Some(true) {
            outlive(&[self], DYING).await;
        }
    }

    fn is_doomed(&self) -> Option<bool> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.number)).ok()?;
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"))?;
        let pending = u64::from_str_radix(pending.trim(), 16).ok()?;
        Some(pending >> (Signal::SIGKILL as u64 - 1) & 1 == 1)
    }

    pub fn signal(&self, signal: Signal) {
        if self.is_alive() {
            kill(nix::unistd::Pid::from_raw(self.number as i32), signal).ok();
        }
    }
}

/// Stops processes, frozen ones too, and says whether they have all gone.
pub async fn stop(pids: &[&Pid]) -> bool {
    for pid in pids {
        pid.signal(Signal::SIGTERM);
        pid.signal(Signal::SIGCONT);
    }
    if outlive(pids, GRACE).await {
        return true;
    }
    pids.iter().for_each(|pid| pid.signal(Signal::SIGKILL));
    outlive(pids, DYING).await
}

async fn outlive(pids: &[&Pid], timeout: Duration) -> bool {
    let give_up = Instant::now() + timeout;
    for pid in pids {
        while pid.is_alive() {
            if Instant::now() >= give_up {
                return false;
            }
            sleep(Duration::from_millis(10)).await;
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use nix::sys::wait::{Id, WaitPidFlag, waitid};

    use super::*;

    /// Or it would be missing from `cluster.json`.
    #[test]
    fn a_child_that_ends_before_it_is_looked_at_has_a_pid() {
        let mut child = std::process::Command::new("true").spawn().unwrap();
        let id = Id::Pid(nix::unistd::Pid::from_raw(child.id() as i32));
        waitid(id, WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT).unwrap();
        assert!(!Pid::of(child.id()).unwrap().is_alive());
        child.wait().unwrap();
    }
}
