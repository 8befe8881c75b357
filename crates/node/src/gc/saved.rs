//! The oldest batch on the disk, so that a node which keeps restarting still comes to delete it.
//!
//! It has how long the batch has waited, and no date. So no clock is trusted, and time for which the
//! node was down doesn't count. It condemns nothing: a sliver that a scan doesn't condemn leaves.

use std::time::Duration;

use protocol::{CommitNumber, Epoch, encoding};
use serde::{Deserialize, Serialize};
use store::Store;
use tokio::time::Instant;

use super::queue::{Queue, Scan, Slivers, is_due};
use crate::serve::unblock;

/// In each delay, so a restart loses about an hour of three days. But not more often than this.
const SAVES: u32 = 64;
const LEAST_BETWEEN_SAVES: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    slivers: Slivers,
    waited: Duration,
    era: Era,
}

/// Which ledger a view came from, and when.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Era {
    pub rebuilt: Option<CommitNumber>,
    pub epoch: Epoch,
}

impl Era {
    /// Whether what both condemn was condemned all the while. A released slice takes one epoch to
    /// come back, and another to be released again.
    fn continues(self, earlier: Era) -> bool {
        self.rebuilt == earlier.rebuilt
            && (earlier.epoch..=earlier.epoch.next()).contains(&self.epoch)
    }
}

pub struct SavedBatch {
    store: Store,
    /// When it was last written or read. `None` if there is surely none on the disk.
    as_of: Option<Instant>,
}

impl SavedBatch {
    /// For the first scan, before the queue takes it in.
    pub async fn resume(store: Store, scan: Scan, era: Era) -> (SavedBatch, Queue) {
        let disk = store.clone();
        let load = move || disk.condemned().and_then(|it| encoding::decode::<Saved>(&it).ok());
        let saved = unblock(load).await.ok().flatten();
        let queue = saved.filter(|it| era.continues(it.era)).and_then(|it| {
            Some(Queue::resume(it.slivers, scan.ended.checked_sub(it.waited)?, scan.view))
        });
        (SavedBatch { store, as_of: Some(scan.ended) }, queue.unwrap_or_default())
    }

    /// After each scan, whose view was asked for at `asked`. A node that is low on space has no wait.
    pub async fn update(
        &mut self,
        queue: &mut Queue,
        scan: Scan,
        era: Era,
        asked: Instant,
        is_low: bool,
    ) {
        if self.as_of.is_some() && !queue.is_copy_true() {
            // A slice that has come back must have its whole wait if it is released again.
            if !self.write(None).await {
                return;
            }
            self.as_of = None;
        }
        let every = (scan.delay / SAVES).max(LEAST_BETWEEN_SAVES);
        let waits = queue.oldest().is_some_and(|(since, _)| !is_due(since, asked, scan.delay));
        if let Some(by) = asked.checked_sub(every).filter(|_| waits && !is_low)
            && self.as_of.is_none_or(|it| it <= by)
            && let Some((slivers, since)) = queue.copy_oldest(by)
        {
            let waited = asked.saturating_duration_since(since);
            self.as_of = Some(asked);
            self.write(Some(Saved { slivers, waited, era })).await;
        }
    }

    async fn write(&self, saved: Option<Saved>) -> bool {
        let store = self.store.clone();
        let save = move || store.save_condemned(saved.as_ref().map(encoding::encode).as_deref());
        matches!(unblock(save).await, Ok(Ok(())))
    }
}
