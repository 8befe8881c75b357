//! Storing the ledger's last rows before this node acts on them for good.
//!
//! A ledger that catches up has only the rows that some node has. If nodes had deleted a blob by a row
//! that none has, it would keep the blob's name, or take the wrong copy for the one that stands.
//! And it can't ignore a switch that the old holders of the first volume have stored, so it needs that row.

use std::time::Duration;

use protocol::{
    ClusterVersion, CommitNumber, RpcError, Volume,
    edits::{CopyUnsaved, RowId},
    to_coordinator::HeartbeatResponse,
};
use tokio::time::Instant;

use crate::{Node, pacing::Work};

/// By then the holders of the first volume have fetched any row by themselves. So only a node that is
/// low on space, or has a short `delete-after`, has to ask.
const FETCHED_WITHIN: Duration = Duration::from_secs(600);

/// What garbage collection waits for, and the mark and the memo after a switch.
#[derive(Default)]
pub struct UnsavedRows {
    /// The rows up to this commit are on this node, or on a quorum. `None` if no ledger can catch up.
    stored: Option<CommitNumber>,
    /// The last that it has fetched.
    through: RowId,
    /// A commit that has the last switch, and until when the node waits for that row.
    switch: Option<(CommitNumber, Instant)>,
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

    pub fn lacks_switch(&self) -> bool {
        let both = self.switch.zip(self.stored);
        both.is_some_and(|((switch, until), stored)| stored < switch && Instant::now() < until)
    }
}

impl Node {
    /// Whether to write down nothing of this response, which it is about to adopt. The wait ends well
    /// before the ledger would stop waiting for the old committee.
    pub(crate) fn awaits_row_of_switch(&self, response: &HeartbeatResponse) -> bool {
        let mut state = self.state.lock();
        if response.assignments.epoch != state.assignments.epoch
            && state.assignments.held.iter().any(|it| it.volume == Volume(0))
        {
            let until = Instant::now() + response.dead_after / 3;
            state.unsaved_rows.switch = Some((response.commit_number, until));
        }
        // Enough others have it then, and a node that has retired can fetch no rows.
        state.unsaved_rows.switch.take_if(|_| response.due.is_none());
        state.unsaved_rows.lacks_switch()
    }

    /// Never returns.
    pub(crate) async fn store_awaited_rows(&self) {
        loop {
            self.gc.awaits_rows.notified().await;
            self.pacer.until_it_begins(Work::SwitchRow).await;
            let seen = self.state.lock().commit_number;
            if self.store_unsaved_rows().await.is_ok() {
                let unsaved_rows = &mut self.state.lock().unsaved_rows;
                if unsaved_rows.lacks_switch() {
                    self.news.notify_one();
                }
                unsaved_rows.stored = Some(seen);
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
            if self.add_pages(vec![page]).await?.is_err() {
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
