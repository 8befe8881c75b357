//! Keeping up the ledger's index of which folders have events when.

use std::time::Duration;

use futures::FutureExt;
use ledger::Result;
use protocol::ClusterVersion;
use tokio::time::{Instant, sleep};

use crate::Coordinator;

/// At the archive's peak a stretch takes about as long to fill.
const LOOK_EVERY: Duration = Duration::from_secs(30);

impl Coordinator {
    pub(crate) async fn event_folders_loop(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            // The reconcile loop logs what is wrong with the ledger.
            if self.fleet().version >= ClusterVersion::V13 {
                self.index_events().await.ok();
            }
        }
    }

    async fn index_events(&self) -> Result<()> {
        loop {
            let (since, began) = (self.with_cache(|it| it.commit_number())?, Instant::now());
            let Some(stretch) = self.ledger.reader().next_stretch(since).await? else {
                return Ok(());
            };
            self.ledger
                .transact(vec![], move |txn| txn.add_stretch(stretch, since).boxed())
                .await?;
            // After an upgrade there may be millions. Uploads keep the lock for nearly all the time.
            sleep(4 * began.elapsed()).await;
        }
    }
}
