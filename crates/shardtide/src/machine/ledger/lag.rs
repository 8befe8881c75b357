//! Lets the synchronous standby take over when the primary is lost in a burst of WAL.
//!
//! Patroni promotes nobody who is over 1 MB short of the primary's last position in etcd. That keeps
//! out a standby with an old disk, but also one that lacks only what was never confirmed. A standby
//! that has caught up, and has run ever since, is of the second kind. It lowers the position in etcd
//! to its own (`journal/patroni.md`).

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tokio::time::sleep;

use super::etcd::Etcd;
use crate::log_queue::log;

// Patroni's keys.
pub const LEADER: &str = "/service/shardtide/leader";
pub const SYNC: &str = "/service/shardtide/sync";
const STATUS: &str = "/service/shardtide/status";

/// The primary reports once a second. A machine that has missed more may have been put back to a
/// snapshot together with its memory.
const MOST_REPORTS_MISSED: u64 = 5;

/// A time in which this machine's PostgreSQL ran, and was watched, without a break.
#[derive(Default)]
struct Run {
    started: String,
    last_report: u64,
    /// The primary's position when it began.
    owed: u64,
}

impl Run {
    /// Takes in the primary's numbered report. Gives the position that shows the disk not to be old.
    fn owed(&mut self, started: &str, report: u64, primary_at: u64) -> u64 {
        let unbroken = self.last_report..=self.last_report + MOST_REPORTS_MISSED;
        if self.started != started || !unbroken.contains(&report) {
            (self.started, self.owed) = (started.into(), primary_at);
        }
        self.last_report = report;
        self.owed
    }
}

/// `ask` gives what this machine's Patroni, which has this name, says of its server.
pub async fn excuse<F: Future<Output = Result<Value>>>(
    etcd: &Etcd<'_>,
    name: &str,
    ask: impl Fn() -> F,
) {
    let mut run = Run::default();
    loop {
        if let Ok(server) = ask().await {
            // A failure leaves Patroni's limit in force.
            look(etcd, name, &server, &mut run).await.ok();
        }
        sleep(Duration::from_secs(1)).await;
    }
}

async fn look(etcd: &Etcd<'_>, name: &str, server: &Value, run: &mut Run) -> Result<()> {
    let started = server["postmaster_start_time"].as_str().context("not running")?;
    let [received, replayed] =
        ["received_location", "replayed_location"].map(|it| server["xlog"][it].as_u64());
    let position = received.max(replayed).context("not a standby")?;
    let mut status = etcd.read(STATUS).await?;
    let primary_at = status.value["optime"].as_u64().context("no primary has reported")?;
    let owed = run.owed(started, status.version, primary_at);
    if !(owed..primary_at).contains(&position) || etcd.has_key(LEADER).await? {
        return Ok(());
    }
    let sync = etcd.read(SYNC).await?;
    if sync.value["sync_standby"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(name)) {
        status.value["optime"] = position.into();
        let unchanged = [(LEADER, 0), (SYNC, sync.version), (STATUS, status.version)];
        if etcd.write_if(&unchanged, STATUS, &status.value).await? {
            let short = primary_at - position;
            log!("ledger: this standby lacks {short} bytes of WAL, but no confirmed commit");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_has_to_catch_up_again_after_any_break() {
        let mut run = Run::default();
        assert_eq!(run.owed("monday", 1, 100), 100);
        assert_eq!(run.owed("monday", 2, 200), 100, "a burst");
        assert_eq!(run.owed("tuesday", 3, 300), 300, "a restart");
        assert_eq!(run.owed("tuesday", 60, 400), 400, "a snapshot with memory");
        assert_eq!(run.owed("tuesday", 1, 500), 500, "another etcd");
    }
}
