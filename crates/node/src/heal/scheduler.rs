//! The order in which a node's batches spend its repair rate.
//!
//! They go in laps, with one batch for each volume and axis in a lap, and the lowest volume first.
//! So every rebuilder asks for the same things at about the same time, helpers answer as they read,
//! and batches finish one after another. If they went in order of arrival, each rebuilder would
//! begin somewhere else, and none could finish a batch until its helpers had read them all.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Axis, Volume};
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use crate::throttle::{LARGEST_BATCH, Throttle};

/// Slivers and symbols that are being fetched, decoded or written at any one time.
const BYTES_IN_HAND: usize = 64 << 20;

/// Of those, the ones that are reserved from the repair rate and have yet to arrive. Peers that
/// have been slow can deliver them all at once, so this is how far a node can get ahead of its
/// rate. With three batches, one can be reserved and one read while one is sent.
pub const BYTES_RESERVED: usize = 3 * LARGEST_BATCH;

pub type Lane = (Volume, Axis);

pub struct RepairScheduler {
    in_hand: Semaphore,
    reserved: Semaphore,
    line: watch::Sender<Line>,
}

#[derive(Default)]
struct Line {
    /// By lap, and then by lane.
    waiting: BTreeSet<(u64, Lane)>,
    paying: Option<(u64, Lane)>,
    lap: u64,
    next_laps: BTreeMap<Lane, u64>,
}

/// A place in the queue, and then the right to reserve bytes. The next batch waits until it is
/// dropped.
pub struct Turn<'a> {
    line: &'a watch::Sender<Line>,
    place: (u64, Lane),
}

impl Default for RepairScheduler {
    fn default() -> RepairScheduler {
        RepairScheduler {
            in_hand: Semaphore::new(BYTES_IN_HAND),
            reserved: Semaphore::new(BYTES_RESERVED),
            line: watch::Sender::default(),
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

    /// Waits until these bytes may be asked for.
    pub async fn reserve(&self, bytes: usize, rate: &Throttle) -> Reservation<'_> {
        let permit = self.reserved.acquire_many(bytes.min(BYTES_RESERVED) as u32);
        let permit = permit.await.expect("it is never closed");
        rate.take(bytes).await;
        Reservation(permit)
    }

    pub async fn turn(&self, lane: Lane) -> Turn<'_> {
        let (mut changes, mut place) = (self.line.subscribe(), (0, lane));
        self.line.send_if_modified(|line| {
            place.0 = line.lap.max(line.next_laps.get(&lane).copied().unwrap_or(0));
            line.next_laps.insert(lane, place.0 + 1);
            line.waiting.insert(place);
            false
        });
        let turn = Turn { line: &self.line, place };
        loop {
            let mut is_next = false;
            self.line.send_if_modified(|line| {
                is_next = line.paying.is_none() && line.waiting.first() == Some(&place);
                if is_next {
                    (line.paying, line.lap) = (line.waiting.pop_first(), place.0);
                }
                false
            });
            if is_next {
                return turn;
            }
            changes.changed().await.expect("the line outlives its turns");
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.line.send_modify(|line| {
            line.waiting.remove(&self.place);
            line.paying.take_if(|place| *place == self.place);
            if line.waiting.is_empty() && line.paying.is_none() {
                *line = Line::default();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::{Instant, sleep, sleep_until, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn volumes_take_turns_from_the_lowest_and_a_batch_that_leaves_holds_up_nobody() {
        let (scheduler, paid) = (RepairScheduler::default(), Mutex::new(vec![]));
        let batch = async |volume| {
            let time_limit = Duration::from_millis(if volume == 1 { 500 } else { 60_000 });
            if let Ok(_turn) =
                timeout(time_limit, scheduler.turn((Volume(volume), Axis::Primary))).await
            {
                sleep(Duration::from_secs(1)).await;
                paid.lock().push(volume);
            }
        };
        join_all([5, 5, 9, 2, 2, 2, 1, 7].map(batch)).await;
        assert_eq!(*paid.lock(), [5, 2, 7, 9, 2, 5, 2]);
    }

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
