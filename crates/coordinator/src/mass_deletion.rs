//! Noticing that much has been deleted at once, while it can still be undone.

use std::time::Duration;

use ledger::Deletions;
use parking_lot::Mutex;
use telemetry::Sink;
use tokio::time::sleep;

use crate::Coordinator;

const WINDOW: Duration = Duration::from_secs(600);

/// A quarter of what the archive takes in within the window. `deploy/alerts.yml` has it too.
const MUCH: u64 = 1000;

const COUNT_EVERY: Duration = Duration::from_secs(5);

/// They are counted in the ledger, so every coordinator has those that others have decided.
#[derive(Default)]
pub struct RecentDeletions(Mutex<Deletions>);

impl RecentDeletions {
    pub fn warning(&self) -> Option<String> {
        let Deletions { objects, blobs } = *self.0.lock();
        (objects.max(blobs) >= MUCH).then(|| {
            format!(
                "In the last {} minutes at least {objects} objects were deleted or overwritten, and {blobs} \
                 blobs lost their last hold or name. If that was a mistake, run `shardtide undelete`, or for \
                 holds `shardtide restore`, within the grace period.",
                WINDOW.as_secs() / 60
            )
        })
    }

    pub fn measure(&self, sink: &mut Sink) {
        let Deletions { objects, blobs } = *self.0.lock();
        let series = [([("what", "objects")], objects as f64), ([("what", "blobs")], blobs as f64)];
        sink.gauges("recent_deletions", "That began their grace in the last 10 minutes", series);
    }
}

impl Coordinator {
    pub(crate) async fn count_deletions_loop(&self) {
        loop {
            sleep(COUNT_EVERY).await;
            // A rebuild ended then. It begins the grace anew of all that it replays.
            let after = self
                .with_cache(|it| it.now().saturating_sub(WINDOW).max(it.view().fleet.spared_since));
            // The reconcile loop logs what is wrong with the ledger.
            if let Ok(after) = after
                && let Ok(deletions) = self.ledger.reader().deletions(after).await
            {
                *self.recent_deletions.0.lock() = deletions;
            }
        }
    }
}
