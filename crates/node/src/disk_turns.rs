//! Whose turn it is at the disk: that of reads for repair, or of [reading back](crate::scrub).
//!
//! Repair goes first, until that would make the change late. Then it has a tenth of the disk's time,
//! as it has of the rate, since either may be the scarcer.

use std::time::Duration;

use tokio::{
    sync::{Mutex, watch},
    time::{Instant, timeout_at},
};

use crate::throttle::FIRST_SHARE;

pub struct DiskTurns {
    /// Reads for repair that are under way, or wait for a thread.
    repairs: watch::Sender<usize>,
    reading_is_first: watch::Sender<bool>,
    /// While it is, the read for repair that is under way holds this. It says when the next may begin.
    next_repair: Mutex<Instant>,
}

impl DiskTurns {
    pub fn new() -> DiskTurns {
        let (repairs, reading_is_first) = Default::default();
        DiskTurns { repairs, reading_is_first, next_repair: Mutex::new(Instant::now()) }
    }

    /// The read says how long it has had the disk, which is not how long it has taken.
    pub async fn for_repair<T, E>(
        &self,
        read: impl Future<Output = Result<(T, Duration), E>>,
    ) -> Result<T, E> {
        let mut turn = None;
        if *self.reading_is_first.borrow() {
            let next = self.next_repair.lock().await;
            _ = timeout_at(*next, self.reading_is_first.subscribe().wait_for(|it| !it)).await;
            turn = self.reading_is_first.borrow().then_some(next);
        }
        self.repairs.send_modify(|reads| *reads += 1);
        scopeguard::defer! { self.repairs.send_modify(|reads| *reads -= 1) }
        // If the disk has failed, those in line had better hear of that at once.
        let (began, (done, at_disk)) = (Instant::now(), read.await?);
        if let Some(mut next) = turn {
            *next = began + at_disk.div_f64(1.0 - FIRST_SHARE);
        }
        Ok(done)
    }

    /// Only then does it matter how long a read has had the disk.
    pub fn is_reading_first(&self) -> bool {
        *self.reading_is_first.borrow()
    }

    pub fn put_reading_first(&self, is_first: bool) {
        self.reading_is_first.send_if_modified(|it| std::mem::replace(it, is_first) != is_first);
    }

    /// The disk's scheduler takes turns by the request, and repair may make one for each sliver.
    /// With 2 MB of reading back between every two, its read would seem to have hung.
    pub async fn until_repair_pauses(&self) {
        _ = self.repairs.subscribe().wait_for(|&reads| reads == 0).await;
    }

    pub fn repairs(&self) -> usize {
        *self.repairs.borrow()
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn repair_has_a_tenth_of_the_disk_while_reading_is_first_and_then_all_at_once() {
        let (turns, began) = (DiskTurns::new(), Instant::now());
        turns.put_reading_first(true);
        let read = async |_| {
            let read = async { sleep(SECOND).map(|()| Ok::<_, ()>(((), SECOND))).await };
            turns.for_repair(read).await.unwrap();
            began.elapsed().as_secs_f64().round()
        };
        let (ended, ()) = tokio::join!(join_all((0..5).map(read)), async {
            sleep(25 * SECOND).await;
            turns.put_reading_first(false);
        });
        assert_eq!(ended, [1.0, 11.0, 21.0, 26.0, 26.0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_a_thread_earns_no_rest() {
        let (turns, began) = (DiskTurns::new(), Instant::now());
        turns.put_reading_first(true);
        for _ in 0..2 {
            let read = async { sleep(10 * SECOND).map(|()| Ok::<_, ()>(((), SECOND / 2))).await };
            turns.for_repair(read).await.unwrap();
        }
        assert_eq!(began.elapsed().as_secs(), 20);
    }
}
