//! Fencing every other copy of the ledger, before one that is behind catches up (rule 6).
//!
//! A *term* is the commit number with which a rebuilt ledger begins. A node that is fenced stores it as
//! its high-water mark, which stops every ledger that lacks it, and stores it as a term too. By that a
//! copy can tell that it has been superseded, and has not merely lost some commits.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, CommitNumber, RpcError, Seal, call::calls};

calls! {
    // To nodes.
    320: Fence => Duration, Control;
}

/// Why a node's heartbeat is refused, if it has missed the fence.
pub const CAUGHT_UP: &str =
    "the ledger has caught up since this node joined, so it must join again";

/// Has a node store a term, and leave the ledger that it follows. It answers after the fsync, and stores
/// and deletes nothing more until it has joined a ledger of that term or a later one. The reply is how
/// long a [read lease](crate::read_leases) may yet answer for the node without that term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub cluster: ClusterId,
    /// The name of the node that is meant.
    pub node: String,
    pub term: CommitNumber,
    pub seal: Seal,
    /// The term that the node has shown to the caller.
    pub over: CommitNumber,
}

impl Fence {
    /// Takes the node's term. Of two copies that have both seen one, only the first replaces it.
    pub fn check(&self, term: CommitNumber) -> Result<(), RpcError> {
        match term == self.term || term == self.over && term < self.term {
            true => Ok(()),
            false => Err(RpcError::invalid("another copy of the ledger has fenced this node")),
        }
    }
}

/// Whether a node with the term `seen` shows that another copy has taken the place of this one, which has
/// the term `own`, and has `tried` to begin these others.
pub fn is_superseded(own: CommitNumber, tried: &[CommitNumber], seen: CommitNumber) -> bool {
    seen > own && !tried.contains(&seen)
}
