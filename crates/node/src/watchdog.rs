//! Reads for other nodes' healing, from a disk that may hang.
//!
//! A node whose disk hangs still beats, and still answers surveys from memory. Its callers can't
//! tell that from a long wait for the repair rate, so they would wait for ever. Only it can tell.

use std::{sync::Arc, time::Duration};

use protocol::Refusal;
use tokio::time::timeout;

use crate::background;

/// For a read of a few megabytes, with its wait for a thread. A wrong guess only sends the caller
/// to other nodes until the read ends.
const HUNG_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Watchdog {
    /// Each read that is overdue has a clone.
    overdue: Arc<()>,
}

impl Watchdog {
    pub fn check(&self) -> Result<(), Refusal> {
        if Arc::strong_count(&self.overdue) > 1 { Err(hung()) } else { Ok(()) }
    }

    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.check()?;
        let mut reading = background::spawn(read);
        if let Ok(read) = timeout(HUNG_AFTER, &mut reading).await {
            return read.map_err(Refusal::unavailable);
        }
        tracing::error!("a read has taken over {HUNG_AFTER:?}; peers will heal from other nodes");
        let overdue = self.overdue.clone();
        tokio::spawn(async move { drop((reading.await, overdue)) });
        Err(hung())
    }
}

fn hung() -> Refusal {
    Refusal::unavailable("the node's disk doesn't answer")
}
