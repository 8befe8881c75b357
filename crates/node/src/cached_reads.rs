//! Reads of the page cache, which are made on the runtime's own threads.
//!
//! They must not wait, but a sick file system can make them. A few in a row would stop the beats and
//! heartbeats of a node with one thread, so after one they go to other threads for a while.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A busy processor seldom keeps a thread waiting for this long.
const SLOW: Duration = Duration::from_millis(100);

/// Slow reads get one part in this many of the runtime's time.
const SHARE: u32 = 20;

#[derive(Default)]
pub struct CachedReads {
    paused_until: Mutex<Option<Instant>>,
}

impl CachedReads {
    pub fn attempt<T>(&self, read: impl FnOnce() -> Option<T>) -> Option<T> {
        let began = Instant::now();
        if Some(began) < *self.paused_until.lock() {
            return None;
        }
        let (outcome, took) = (read(), began.elapsed());
        if took >= SLOW {
            *self.paused_until.lock() = Some(began + took * SHARE);
        }
        outcome
    }
}
