//! Storing the ledger's last rows before this node acts on them for good.
//!
//! A ledger that catches up has only the rows that some node has. If nodes had deleted a blob by a row
//! that none has, it would keep the blob's name, or take the wrong copy for the one that stands.

use std::time::Duration;

use protocol::{
    ClusterVersion, CommitNumber, RpcError,
    edits::{CopyUnsaved, RowId},
};
use tokio::time::Instant;

use crate::Node;

/// By then the holders of the first volume have fetched any row by themselves. So only a node that is
/// low on space, or has a short `delete-after`, has to ask.
const FETCHED_WITHIN: Duration = Duration::from_secs(600);

/// What garbage collection waits for.
#[derive(Default)]
pub struct UnsavedRows {
    /// The rows up to this commit are on this node, or on a quorum. `None` if no ledger can catch up.
    stored: Option<CommitNumber>,
    /// The last that it has fetched.
    through: RowId,
}

impl UnsavedRows {
    pub fn note_version(&mut self, version: ClusterVersion) {
        if version >= ClusterVersion::V13 {
            self.stored.get_or_insert_default();
        }
    }

    /// Takes since when slivers have been condemned, and by which view.
    pub fn holds_up(&self, since: Instant, view: CommitNumber) -> bool {
        since.elapsed() < FETCHED_WITHIN && self.stored.is_some_and(|it| it < view)
    }
}

impl Node {
    /// Never returns.
    pub(crate) async fn store_rows_before_deleting(&self) {
        loop {
            self.gc.awaits_rows.notified().await;
            let seen = self.state.lock().commit_number;
            if self.store_unsaved_rows().await.is_ok() {
                self.state.lock().unsaved_rows.stored = Some(seen);
                self.gc.has_rows.notify_one();
            }
        }
    }

    /// A disk that takes no more is one that needs the space, and does without.
    pub(crate) async fn store_unsaved_rows(&self) -> Result<(), RpcError> {
        let (seen, mut last) = (self.state.lock().commit_number, None);
        while self.state.lock().unsaved_rows.stored.is_some() {
            let after = self.state.lock().unsaved_rows.through;
            let copied = self.coordinators.call(&CopyUnsaved { seen, after }).await?;
            let Some(page) = copied.page else { break };
            let through = page.through;
            if self.add_edits(page).await?.is_err() {
                break;
            }
            self.state.lock().unsaved_rows.through = through;
            // A busy ledger always has more.
            if through >= *last.get_or_insert(copied.newest) {
                break;
            }
        }
        Ok(())
    }
}
