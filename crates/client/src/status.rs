//! Telling an operator that a node may be unplugged.
//!
//! A ledger that loses the end of a change needs the old committee, unless some node knows of that end.

use std::time::Duration;

use protocol::{
    edits::GetUnsaved,
    report::{NodeState, PastChange, Status},
    to_coordinator::GetStatus,
};
use tokio::time::timeout;

use crate::{Client, Result};

/// `status` is needed most when nodes are down. Those that are up have had two heartbeats by then.
const SAVE_WITHIN: Duration = Duration::from_secs(2);

/// The nodes' memos have an older end.
const FRESH_FOR_SECONDS: f64 = 60.0;

fn has_just_finished(change: &&PastChange) -> bool {
    change.took_seconds.is_some_and(|took| change.began_seconds_ago - took < FRESH_FOR_SECONDS)
}

impl Client {
    /// Before it calls a node retired, it has the nodes store the end of the last change.
    #[crate::boxed]
    pub async fn status(&self) -> Result<Status> {
        let status = self.call(&GetStatus).await?;
        if let Some(&PastChange { epoch, .. }) = status.changes.iter().rfind(has_just_finished)
            && status.nodes.iter().any(|it| it.state == NodeState::Retired)
        {
            let save = async {
                timeout(SAVE_WITHIN, self.save_every_row()).await.ok();
                epoch
            };
            self.saved_finish.get_or_run(|&it| it == epoch, save).await;
        }
        Ok(status)
    }

    async fn save_every_row(&self) -> Result<()> {
        let unsaved = self.call(&GetUnsaved {}).await?;
        match unsaved.page {
            Some(_) => self.replicate_mark(unsaved.moment.commit_number).await,
            None => Ok(()),
        }
    }
}
