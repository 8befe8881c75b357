//! Detecting a rollback: telling the ledger that the nodes have followed from one that has lost
//! part of its history.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Code, CommitNumber, Epoch, NodeId};

/// Nodes forget an old commit number as soon as they see a newer one, so only recent gaps matter.
const GAPS_REMEMBERED: usize = 1024;

/// What a node's data directory records of the ledger: enough to detect an older one (rule 6), and
/// to begin a new one. As an RPC, it asks a node to store that, and is answered after the fsync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMark {
    pub cluster: ClusterId,
    pub code: Code,
    pub epoch: Epoch,
    pub commit_number: CommitNumber,
}

/// When the ledger recorded something. The epoch says which nodes are the mark replicas for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub commit_number: CommitNumber,
    pub epoch: Epoch,
}

/// Which commit numbers are this ledger's own.
///
/// A restored ledger goes on committing, and would soon pass every commit number that could reveal
/// the rollback. So each coordinator skips a great many numbers when it starts or finds the ledger
/// replaced, and whoever has seen a skipped number has seen another history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    gaps: Vec<Range<CommitNumber>>,
    /// The commit number at which it began again, if it has been recovered from the nodes.
    recovered: CommitNumber,
    /// The nodes below this one are those that it was recovered from.
    first_uncounted: NodeId,
}

impl History {
    pub fn recovered(commit_number: CommitNumber, nodes: usize) -> History {
        History { gaps: vec![], recovered: commit_number, first_uncounted: NodeId(nodes as u32) }
    }

    pub fn skip(&mut self, commit_numbers: Range<CommitNumber>) {
        if self.gaps.len() == GAPS_REMEMBERED {
            self.gaps.remove(0);
        }
        self.gaps.push(commit_numbers);
    }

    /// Whether somebody has seen a commit number that this ledger, now at `newest`, never had.
    pub fn lacks(&self, seen: CommitNumber, newest: CommitNumber) -> bool {
        let gap = self.gaps.get(self.gaps.partition_point(|gap| gap.end <= seen));
        seen > newest || gap.is_some_and(|gap| gap.contains(&seen))
    }

    pub fn was_recovered_after(&self, commit_number: CommitNumber) -> bool {
        commit_number < self.recovered
    }

    /// Whether a data directory that last saw this commit number may hold blobs that the ledger was
    /// recovered without.
    pub fn missed(&self, node: Option<NodeId>, seen: CommitNumber) -> bool {
        self.was_recovered_after(seen) && node.is_none_or(|node| node >= self.first_uncounted)
    }
}
