//! The order in which a node's batches spend its repair rate.
//!
//! They go in laps, with one batch for each volume and axis in a lap, and the lowest volume first.
//! So every rebuilder asks for the same things at about the same time, helpers answer as they
//! read, and batches finish one after another. In order of arrival, each rebuilder would begin
//! somewhere else, and none could finish a batch until its helpers had read them all.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Axis, Volume};
use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// Slivers and symbols being fetched at any one time.
pub const BYTES_IN_FLIGHT: usize = 64 << 20;

pub type Lane = (Volume, Axis);

pub struct Intake {
    room: Semaphore,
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

/// A place in the line, and then the right to pay. The next batch waits until it is dropped.
pub struct Turn<'a> {
    line: &'a watch::Sender<Line>,
    place: (u64, Lane),
}

impl Default for Intake {
    fn default() -> Intake {
        Intake { room: Semaphore::new(BYTES_IN_FLIGHT), line: watch::Sender::default() }
    }
}

impl Intake {
    pub async fn room_for(&self, bytes: usize) -> SemaphorePermit<'_> {
        let room = self.room.acquire_many(bytes.min(BYTES_IN_FLIGHT) as u32);
        room.await.expect("it is never closed")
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
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn volumes_take_turns_from_the_lowest_and_a_batch_that_leaves_holds_up_nobody() {
        let (intake, paid) = (Intake::default(), Mutex::new(vec![]));
        let batch = async |volume| {
            let patience = Duration::from_millis(if volume == 1 { 500 } else { 60_000 });
            if let Ok(_turn) = timeout(patience, intake.turn((Volume(volume), Axis::Primary))).await
            {
                sleep(Duration::from_secs(1)).await;
                paid.lock().push(volume);
            }
        };
        join_all([5, 5, 9, 2, 2, 2, 1, 7].map(batch)).await;
        assert_eq!(*paid.lock(), [5, 2, 7, 9, 2, 5, 2]);
    }
}
