//! How much a node's batches may have in hand, and on the way.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    line::Line,
    throttle::{LARGEST_BATCH, Throttle},
};

/// Slivers and symbols that are being fetched, decoded or written at any one time.
const BYTES_IN_HAND: usize = 64 << 20;

/// Of those, the ones that are reserved from the repair rate and have yet to arrive. Peers that
/// have been slow can deliver them all at once, so this is how far a node can get ahead of its
/// rate. With three batches, one can be reserved and one read while one is sent.
pub const BYTES_RESERVED: usize = 3 * LARGEST_BATCH;

/// Rebuilders cut their batches differently, so they share reads only if all that one has on the
/// way fits in a helper's cache. A batch may ask a helper to read this part of that much.
pub const BATCHES_A_CACHE: usize = 4;

const PARTS_OF_A_CACHE: usize = 1024;

/// A volume that is ahead of the others gets no turn for this long. With a share of the turns, a
/// small one would run further and further ahead.
const AHEAD_WAITS_FOR: Duration = Duration::from_secs(30);

pub struct RepairScheduler {
    in_scan: Semaphore,
    in_hand: Semaphore,
    reserved: Semaphore,
    /// For the right to reserve bytes.
    pub line: Line,
}

impl Default for RepairScheduler {
    fn default() -> RepairScheduler {
        RepairScheduler {
            in_hand: Semaphore::new(BYTES_IN_HAND),
            reserved: Semaphore::new(BYTES_RESERVED),
            line: Line::with_patience(AHEAD_WAITS_FOR),
            in_scan: Semaphore::new(PARTS_OF_A_CACHE),
        }
    }
}

/// Bytes reserved from the repair rate. They count as in flight until they arrive, or this is
/// dropped.
#[must_use]
pub struct Reservation<'a>(SemaphorePermit<'a>);

impl Reservation<'_> {
    pub fn arrived(&mut self, bytes: usize) {
        drop(self.0.split(bytes.min(self.0.num_permits())));
    }
}

impl RepairScheduler {
    pub async fn memory_permit(&self, bytes: usize) -> SemaphorePermit<'_> {
        let permit = self.in_hand.acquire_many(bytes.min(BYTES_IN_HAND) as u32);
        permit.await.expect("it is never closed")
    }

    /// For a batch of a change's scan, which has each helper `read` so many bytes.
    pub async fn scan_permit(&self, read: usize, cache: usize) -> SemaphorePermit<'_> {
        let parts = (read * PARTS_OF_A_CACHE / cache).min(PARTS_OF_A_CACHE / BATCHES_A_CACHE);
        self.in_scan.acquire_many(parts as u32).await.expect("it is never closed")
    }

    /// Waits until these bytes may be asked for.
    pub async fn reserve(&self, bytes: usize, rate: &Throttle) -> Reservation<'_> {
        self.reserve_as(bytes.min(BYTES_RESERVED), bytes, rate).await
    }

    /// The same for a copy. A long run counts as one batch, so that three can be on their way too.
    pub async fn reserve_copy(&self, bytes: usize, rate: &Throttle) -> Reservation<'_> {
        self.reserve_as(bytes.min(LARGEST_BATCH), bytes, rate).await
    }

    async fn reserve_as(&self, counted: usize, bytes: usize, rate: &Throttle) -> Reservation<'_> {
        let permit = self.reserved.acquire_many(counted as u32).await.expect("it is never closed");
        rate.take(bytes).await;
        Reservation(permit)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::{Instant, sleep_until};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn little_arrives_at_once_when_peers_that_have_stalled_go_on() {
        let (scheduler, rate, arrivals) =
            (RepairScheduler::default(), Throttle::new(), Mutex::new(vec![]));
        rate.set_rate(10 << 20);
        let thaw = Instant::now() + Duration::from_secs(60);
        let megabyte = async |_| {
            let _permit = scheduler.memory_permit(1 << 20).await;
            let _reservation = scheduler.reserve(1 << 20, &rate).await;
            sleep_until(thaw).await;
            arrivals.lock().push(thaw.elapsed().as_secs_f64());
        };
        join_all((0..100).map(megabyte)).await;
        let arrivals = arrivals.into_inner();
        let ahead = (1..).zip(&arrivals).map(|(count, at)| f64::from(count) - 10.0 * at);
        assert_eq!(ahead.fold(0.0, f64::max).round(), 13.0, "three batches, and 0.1 s of the rate");
    }
}
