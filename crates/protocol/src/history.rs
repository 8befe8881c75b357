//! Detecting a rollback: telling the ledger that the nodes have followed from one that has lost
//! part of its history.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Code, CommitNumber, DiskId, Epoch, NodeId, Seal, delta::Digest, read_leases::Group,
};

/// Nodes forget an old commit number as soon as they see a newer one, so only recent gaps matter.
const GAPS_REMEMBERED: usize = 1024;

/// Why a ledger that has gone back refuses every call.
pub const RESTORED: &str = "the ledger is older than what the nodes have seen, so it was restored \
                            from a backup; run `shardtide ledger rebuild`";

/// The answer for a commit that the ledger no longer lists, as after it has caught up.
pub const TOO_OLD_TO_ATTEST: &str = "that commit is too old to be attested";

/// The answer for an edit whose idempotency key the ledger may have forgotten.
pub const TOO_OLD_TO_APPLY: &str =
    "the call arrived an hour late or after a rebuild, and may have been carried out";

/// What a node's data directory records of the ledger: enough to detect an older one (rule 6), and
/// to begin a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMark {
    pub cluster: ClusterId,
    pub code: Code,
    pub epoch: Epoch,
    pub commit_number: CommitNumber,
}

impl HighWaterMark {
    /// Whether a data directory with this mark is as good as new. It may have joined a database that
    /// had come up empty, and must not belong to that for good.
    pub fn is_unused(self, has_slivers: bool) -> bool {
        self.epoch == Epoch(0) && !has_slivers
    }
}

/// Commit numbers that somebody has seen. A higher one stands for a lower only if they are of one
/// history, so each is kept until a ledger is known to have both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    numbers: BTreeSet<CommitNumber>,
    /// Of those that a node shows. It has none for what it was told before there were seals.
    #[serde(default)]
    seals: BTreeMap<CommitNumber, Seal>,
}

impl Marks {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = CommitNumber> {
        self.numbers.iter().copied()
    }

    pub fn insert(&mut self, number: CommitNumber, seal: Option<Seal>) {
        self.numbers.insert(number);
        self.seals.extend(seal.map(|seal| (number, seal)));
    }

    pub fn seal_of(&self, number: CommitNumber) -> Option<Seal> {
        self.seals.get(&number).copied()
    }

    /// Of those that are among these commits of one ledger, keeps only the newest.
    pub fn merge(&mut self, one_history: &Marks) {
        let newest = self.numbers.intersection(&one_history.numbers).last().copied();
        self.numbers.retain(|it| Some(*it) == newest || !one_history.numbers.contains(it));
        self.seals.retain(|it, _| self.numbers.contains(it));
    }
}

impl FromIterator<CommitNumber> for Marks {
    fn from_iter<I: IntoIterator<Item = CommitNumber>>(numbers: I) -> Marks {
        Marks { numbers: numbers.into_iter().collect(), seals: BTreeMap::new() }
    }
}

impl Extend<CommitNumber> for Marks {
    fn extend<I: IntoIterator<Item = CommitNumber>>(&mut self, numbers: I) {
        self.numbers.extend(numbers);
    }
}

/// A node's [`Marks`], and the groups whose leases may lack the one that it has just stored. It begins
/// with the fields of those, which are all that version 12 sends or reads.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoredMark {
    numbers: BTreeSet<CommitNumber>,
    #[serde(default)]
    seals: BTreeMap<CommitNumber, Seal>,
    #[serde(default)]
    groups: BTreeSet<Group>,
}

impl StoredMark {
    pub fn new(Marks { numbers, seals }: Marks, groups: BTreeSet<Group>) -> StoredMark {
        StoredMark { numbers, seals, groups }
    }

    pub fn into_parts(self) -> (Marks, BTreeSet<Group>) {
        (Marks { numbers: self.numbers, seals: self.seals }, self.groups)
    }
}

/// When the ledger recorded something. The epoch says which nodes are the mark replicas for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub commit_number: CommitNumber,
    pub epoch: Epoch,
}

/// Where the ledger's history may have been broken.
///
/// Each coordinator skips a great many commit numbers when it starts or finds the ledger replaced.
/// Whoever has seen a skipped number has seen another history, which shows even once the ledger no
/// longer lists its commits of that time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    gaps: Vec<Range<CommitNumber>>,
    /// The commit number at which it began again, if it has been recovered from the nodes.
    recovered: CommitNumber,
    /// The nodes below this one are those that it was recovered from.
    first_uncounted: NodeId,
    /// That rebuild has noted on the disks that it had checked their roots.
    #[serde(default)]
    has_noted_disks: bool,
    /// By [`NodeId`], what it was recovered from.
    #[serde(default)]
    scanned: Vec<Scanned>,
    /// The highest of their marks. One between this and `recovered` is from a ledger that has gone on
    /// since, and the rebuild has not seen what that confirmed.
    #[serde(default)]
    highest_scanned: Option<CommitNumber>,
    /// The record of edits has the [tokens](crate::edits::Row::tokens), if that rebuild dropped any.
    #[serde(default)]
    pub has_noted_tokens: bool,
    #[serde(default)]
    pub rebuild_id: Option<RebuildId>,
    /// The last, if it came after the last scan. The other fields are about that scan.
    #[serde(default)]
    pub catch_up: Option<CatchUp>,
}

/// A rebuild that has taken only what the ledger lacked, from the record of edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatchUp {
    /// The commit number at which the ledger began again.
    pub term: CommitNumber,
    /// The ledger's time.
    pub at: Duration,
    /// How many rows of the record the ledger had lacked.
    pub rows: u64,
    /// A coordinator began it, after a promotion.
    pub was_unattended: bool,
    /// How many there have been since the last scan.
    pub count: u32,
}

/// Tells one rebuild from another, and so its ledger from one that has reached the same epochs and
/// commit numbers without it. It is computed once, and only compared from then on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RebuildId(Digest);

impl RebuildId {
    /// Two rebuilds have the same only if they have found the same disks with the same marks.
    pub fn new(recovered: &History, epoch: Epoch) -> RebuildId {
        RebuildId(Digest::of(&(recovered, epoch)))
    }
}

/// A data directory, as a rebuild found it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scanned {
    pub disk: Option<DiskId>,
    pub mark: CommitNumber,
}

impl History {
    pub fn recovered(commit_number: CommitNumber, scanned: Vec<Scanned>) -> History {
        History {
            gaps: vec![],
            recovered: commit_number,
            first_uncounted: NodeId(scanned.len() as u32),
            has_noted_disks: true,
            has_noted_tokens: true,
            rebuild_id: None,
            catch_up: None,
            highest_scanned: scanned.iter().map(|it| it.mark).max(),
            scanned,
        }
    }

    /// Begins a new history, which has all that the lost ones confirmed. Their numbers are no news.
    pub fn note_catch_up(&mut self, catch_up: CatchUp) {
        (self.gaps, self.catch_up) = (vec![], Some(catch_up));
    }

    pub fn skip(&mut self, commit_numbers: Range<CommitNumber>) {
        if self.gaps.len() == GAPS_REMEMBERED {
            self.gaps.remove(0);
        }
        self.gaps.push(commit_numbers);
    }

    /// The commit that made the latest skip.
    pub fn last_skip(&self) -> CommitNumber {
        self.gaps.last().map_or(self.last_rebuild(), |gap| gap.end)
    }

    /// Whether a commit number was skipped, or is beyond this ledger's `newest`.
    pub fn lacks(&self, seen: CommitNumber, newest: CommitNumber) -> bool {
        let gap = self.gaps.get(self.gaps.partition_point(|gap| gap.end <= seen));
        let is_unscanned = self.highest_scanned.is_some_and(|highest| seen > highest);
        seen > newest
            || gap.is_some_and(|gap| gap.contains(&seen))
            || is_unscanned && self.was_scanned_after(seen)
    }

    /// The ledger's [term](crate::fence): its last rebuild of either kind, or zero.
    pub fn last_rebuild(&self) -> CommitNumber {
        self.catch_up.map_or(self.recovered, |it| it.term)
    }

    /// The last rebuild that scanned the nodes, or zero. It has numbered them anew.
    pub fn last_scan(&self) -> CommitNumber {
        self.recovered
    }

    /// Names the last scan. A disk on which that is not noted may have another upload's slivers
    /// under a live stripe's number.
    pub fn rebuilt(&self) -> Option<CommitNumber> {
        self.has_noted_disks.then_some(self.recovered)
    }

    pub fn was_recovered_after(&self, commit_number: CommitNumber) -> bool {
        commit_number < self.last_rebuild()
    }

    pub fn was_scanned_after(&self, commit_number: CommitNumber) -> bool {
        commit_number < self.recovered
    }

    /// Changes with each rebuild, since commit numbers skip at random.
    pub(crate) fn rebuild_tag(&self) -> [u8; 2] {
        (self.last_rebuild().0 as u16).to_be_bytes()
    }

    /// Whether a data directory that last saw this commit number may hold blobs that the ledger was
    /// recovered without.
    pub fn missed(&self, node: Option<NodeId>, disk: Option<DiskId>, seen: CommitNumber) -> bool {
        let is_another = |node: NodeId| {
            let scanned = self.scanned.get(node.index()).and_then(|it| it.disk);
            node >= self.first_uncounted || scanned.zip(disk).is_some_and(|(then, now)| then != now)
        };
        self.was_scanned_after(seen) && node.is_none_or(is_another)
    }

    /// Whether a node has followed another ledger between the last rebuild's scan and this ledger.
    /// Its mark need not be the highest for that, since some nodes may have met a restored backup.
    pub fn has_strayed(&self, node: NodeId, seen: CommitNumber) -> bool {
        self.was_scanned_after(seen)
            && self.scanned.get(node.index()).is_some_and(|it| seen > it.mark)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebuild_has_missed_another_disk_under_a_name_that_it_counted() {
        let (own, node) = (Some(DiskId(1)), Some(NodeId(0)));
        let scanned = Scanned { disk: own, mark: CommitNumber(5) };
        let history = History::recovered(CommitNumber(100), vec![scanned]);
        assert!(history.missed(node, Some(DiskId(2)), CommitNumber(5)));
        // An older copy of it, and a directory that is newer than the rebuild.
        assert!(!history.missed(node, own, CommitNumber(4)));
        assert!(!history.missed(node, Some(DiskId(2)), CommitNumber(100)));
    }
}
