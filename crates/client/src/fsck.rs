//! Waiting for an `fsck`, which the coordinators carry out.

use std::time::Duration;

use protocol::fsck::{FsckJob, FsckScope, GetFsck};
use tokio::time::{Instant, sleep};

use crate::{Client, Result};

impl Client {
    /// The job once it has ended, or as it is when the time is up.
    pub async fn await_fsck(&self, id: u32, time_limit: Duration) -> Result<FsckJob> {
        let began = Instant::now();
        loop {
            let job = self.relay(&GetFsck { id }).await?;
            // That denies any blob which the ledger has lost. Of some nodes it says only that their
            // disks are sound, which an operator has to know when too few others are up to vouch.
            if job.has_passed() && !matches!(job.scope, FsckScope::Nodes(_)) {
                self.check_may_deny().await?;
            }
            if !job.is_running() || began.elapsed() >= time_limit {
                return Ok(job);
            }
            // Each look is a transaction, so they come less often as time goes by.
            let pause = began.elapsed() / 4;
            sleep(pause.clamp(Duration::from_millis(10), Duration::from_secs(1))).await;
        }
    }
}
