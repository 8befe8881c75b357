//! Asking the nodes whether a blob has lost a name or a hold, while the ledger can't say.
//!
//! No edit is confirmed until a quorum of mark replicas has its row (rule 8). So if enough of them have
//! seen no such row since some commit, no removal has been confirmed since then.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, CommitNumber, ContentId, Epoch, Moment,
    call::calls,
    edits::{Row, RowPage},
    encoding::decode,
    events::{Event, EventKind},
};

calls! {
    // To nodes.
    460: GetRemovals => Removals, Control;
}

/// At 40 bytes each. That is 40 minutes of the archive's uploads, if each overwrites something.
const REMEMBERED: usize = 16 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct GetRemovals {
    pub cluster: ClusterId,
    pub node: String,
    pub blobs: BTreeSet<ContentId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Removals {
    /// Of those that were asked about.
    pub blobs: BTreeSet<ContentId>,
    /// It may have forgotten rows up to this commit.
    pub since: CommitNumber,
    /// The last that it has heard of. A later one may have other mark replicas.
    pub epoch: Epoch,
}

impl Removals {
    pub fn shows_none(&self, blob: ContentId, since: Moment) -> bool {
        self.since <= since.commit_number
            && self.epoch <= since.epoch
            && !self.blobs.contains(&blob)
    }
}

/// What a node remembers of the rows that it has been given.
#[derive(Default)]
pub struct RecentRemovals {
    /// Each with a commit that had its row.
    blobs: VecDeque<(ContentId, CommitNumber)>,
    forgotten: CommitNumber,
}

impl RecentRemovals {
    pub fn note(&mut self, page: &RowPage, commit: CommitNumber) {
        for row in &page.rows {
            match decode::<Row>(row) {
                Ok(row) => {
                    row.events.iter().filter_map(removed_by).for_each(|it| self.add(it, commit))
                }
                Err(_) => self.forgotten = self.forgotten.max(commit),
            }
        }
    }

    fn add(&mut self, blob: ContentId, commit: CommitNumber) {
        if self.blobs.len() == REMEMBERED
            && let Some((_, oldest)) = self.blobs.pop_front()
        {
            self.forgotten = self.forgotten.max(oldest);
        }
        self.blobs.push_back((blob, commit));
    }

    /// The node has run since the commit `joined`.
    pub fn among(
        &self,
        asked: &BTreeSet<ContentId>,
        joined: CommitNumber,
        epoch: Epoch,
    ) -> Removals {
        let blobs = self.blobs.iter().map(|it| it.0).filter(|it| asked.contains(it)).collect();
        Removals { blobs, since: self.forgotten.max(joined), epoch }
    }
}

fn removed_by(event: &Event) -> Option<ContentId> {
    use EventKind::*;
    match event.what {
        Put | Undelete => event.replaced.filter(|_| event.replaced != event.id),
        Delete | DeleteVersion | DropHold => event.id,
        CreateBucket | DeleteBucket | ConfigureBucket | Hold | Tag | Lock | EarlierPut => None,
        Grant | Revoke | Command => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_may_have_missed_a_removal_shows_nothing() {
        let (blob, mut recent) = (ContentId([1; 32]), RecentRemovals::default());
        let shows_none = |recent: &RecentRemovals, joined, epoch| {
            let asked = Moment { commit_number: CommitNumber(5), epoch: Epoch(1) };
            recent.among(&[blob].into(), CommitNumber(joined), Epoch(epoch)).shows_none(blob, asked)
        };
        assert!(shows_none(&recent, 5, 1));
        assert!(!shows_none(&recent, 6, 1), "it has restarted");
        assert!(!shows_none(&recent, 5, 2), "others may get the rows now");
        recent.add(blob, CommitNumber(6));
        assert!(!shows_none(&recent, 5, 1));
        (0..REMEMBERED).for_each(|_| recent.add(ContentId([2; 32]), CommitNumber(7)));
        assert!(recent.blobs.len() == REMEMBERED && !shows_none(&recent, 5, 1));
    }
}
