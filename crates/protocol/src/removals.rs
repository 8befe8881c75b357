//! Asking the nodes whether a blob has lost a name or a hold, while the ledger can't say.
//!
//! No edit is confirmed until a quorum of mark replicas has its row (rule 8). So if enough of them have
//! seen no such row since some commit, no removal has been confirmed since then.
//!
//! Nodes can't read an encrypted page, so that lists its removals, [disguised](disguise) by its key.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, CommitNumber, ContentId, Epoch, Moment,
    call::calls,
    edits::{Row, RowPage},
    encoding::decode,
    events::{Event, EventKind},
    keys::{DataKey, KeyId},
};

calls! {
    // To nodes.
    460: GetRemovals => Removals, Control;
}

/// At 48 bytes each. That is 40 minutes of the archive's uploads, if each overwrites something.
const REMEMBERED: usize = 16 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct GetRemovals {
    pub cluster: ClusterId,
    pub node: String,
    pub blobs: BTreeSet<ContentId>,
    /// By which they are disguised.
    #[serde(default)]
    pub key: Option<KeyId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Removals {
    /// Of those that were asked about.
    pub blobs: BTreeSet<ContentId>,
    /// It may have forgotten rows up to this commit, or have them under another key.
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
    /// Each with its disguise, and a commit that had its row.
    blobs: VecDeque<(ContentId, Option<KeyId>, CommitNumber)>,
    forgotten: CommitNumber,
}

impl RecentRemovals {
    pub fn note(&mut self, page: &RowPage, commit: CommitNumber) {
        let (key, removed) = match &page.encryption {
            Some(it) => (Some(it.key), it.removed.clone()),
            None => (None, removed_in(&page.rows)),
        };
        match removed {
            Some(removed) => removed.into_iter().for_each(|it| self.add(it, key, commit)),
            None => self.forgotten = self.forgotten.max(commit),
        }
    }

    fn add(&mut self, blob: ContentId, key: Option<KeyId>, commit: CommitNumber) {
        if self.blobs.len() == REMEMBERED
            && let Some((.., oldest)) = self.blobs.pop_front()
        {
            self.forgotten = self.forgotten.max(oldest);
        }
        self.blobs.push_back((blob, key, commit));
    }

    /// The node has run since the commit `joined`.
    pub fn among(&self, asked: &GetRemovals, joined: CommitNumber, epoch: Epoch) -> Removals {
        let blobs =
            self.blobs.iter().map(|it| it.0).filter(|it| asked.blobs.contains(it)).collect();
        let others = self.blobs.iter().filter(|it| it.1 != asked.key).map(|it| it.2);
        Removals { blobs, since: others.fold(self.forgotten.max(joined), Ord::max), epoch }
    }
}

/// What stands for a content ID, so that a disk doesn't show that a known file was there.
pub fn disguise(id: ContentId, key: Option<&DataKey>) -> ContentId {
    key.map_or(id, |key| ContentId(key.hash("shardtide 1 removed blob", &id.0)))
}

/// `None` if some row can't be read.
fn removed_in(rows: &[Vec<u8>]) -> Option<Vec<ContentId>> {
    let mut removed = vec![];
    for row in rows {
        removed.extend(removed_by_row(&decode(row).ok()?));
    }
    Some(removed)
}

pub(crate) fn removed_by_row(row: &Row) -> impl Iterator<Item = ContentId> {
    row.events.iter().filter_map(removed_by)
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

    fn question(blob: ContentId, key: Option<KeyId>) -> GetRemovals {
        GetRemovals { cluster: ClusterId([0; 16]), node: String::new(), blobs: [blob].into(), key }
    }

    #[test]
    fn a_removal_under_another_key_may_be_of_any_blob() {
        let keys = [1, 2].map(|it| DataKey::new([it; 32], Default::default()));
        let (blob, other, mut recent) =
            (ContentId([1; 32]), ContentId([2; 32]), RecentRemovals::default());
        recent.add(disguise(blob, Some(&keys[0])), Some(keys[0].id()), CommitNumber(6));
        let shows_none = |blob, key: Option<&DataKey>, since| {
            let (blob, epoch) = (disguise(blob, key), Epoch(1));
            let answer =
                recent.among(&question(blob, key.map(DataKey::id)), CommitNumber(0), epoch);
            answer.shows_none(blob, Moment { commit_number: CommitNumber(since), epoch })
        };
        assert!(!shows_none(blob, Some(&keys[0]), 5) && shows_none(other, Some(&keys[0]), 5));
        assert!(!shows_none(blob, Some(&keys[1]), 5) && !shows_none(blob, None, 5));
        assert!(shows_none(other, Some(&keys[1]), 6));
    }

    #[test]
    fn a_node_that_may_have_missed_a_removal_shows_nothing() {
        let (blob, mut recent) = (ContentId([1; 32]), RecentRemovals::default());
        let shows_none = |recent: &RecentRemovals, joined, epoch| {
            let asked = Moment { commit_number: CommitNumber(5), epoch: Epoch(1) };
            recent
                .among(&question(blob, None), CommitNumber(joined), Epoch(epoch))
                .shows_none(blob, asked)
        };
        assert!(shows_none(&recent, 5, 1));
        assert!(!shows_none(&recent, 6, 1), "it has restarted");
        assert!(!shows_none(&recent, 5, 2), "others may get the rows now");
        recent.add(blob, None, CommitNumber(6));
        assert!(!shows_none(&recent, 5, 1));
        (0..REMEMBERED).for_each(|_| recent.add(ContentId([2; 32]), None, CommitNumber(7)));
        assert!(recent.blobs.len() == REMEMBERED && !shows_none(&recent, 5, 1));
    }
}
