//! `fsck`: a job in the ledger, which one coordinator at a time carries on.
//!
//! The JSON of these types is part of the interface.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ContentId, call::calls, catalog::Answer, fixity::Date};

calls! {
    105: GetFsck => Answer<FsckJob>, Control;
    106: ListFscks => Vec<FsckJob>, Control;
    107: ListFindings => Answer<Vec<Finding>>, Control;
}

/// What a job checks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FsckScope {
    #[default]
    Everything,
    /// The blobs under these S3 names. One that has several counts once for each.
    Prefix { bucket: String, prefix: String },
    /// At most 1,000.
    Blobs(Vec<ContentId>),
    /// What these nodes hold, or keep for a successor. A blob counts as degraded only if one of
    /// them lacks a sliver.
    Nodes(Vec<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartFsck {
    #[serde(default)]
    pub scope: FsckScope,
}

/// Ends a job where it is. What it has found stays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelFsck {
    pub id: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetFsck {
    pub id: u32,
}

/// The running jobs and the latest others, oldest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListFscks {}

/// A page of a job's findings.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListFindings {
    pub id: u32,
    /// How many to skip.
    pub from: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum FsckState {
    /// The nodes are reading their slices through.
    Scrubbing,
    /// The job is going through the blobs.
    Checking,
    Finished,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FsckJob {
    pub id: u32,
    pub scope: FsckScope,
    pub state: FsckState,
    pub started: Date,
    pub ended: Option<Date>,
    /// What the nodes have to scrub, and how much of it is left.
    pub scrub_bytes: u64,
    pub scrub_left_bytes: u64,
    /// About how many blobs it will go through, if that is known.
    pub expected_blobs: Option<u64>,
    /// So far.
    pub found: Fsck,
    /// How many findings can be listed: every unreadable blob, and the first 100,000 others.
    pub findings: u32,
    /// The nodes that didn't answer, or could not read all that they were asked to. What they have
    /// not read counts as lacking.
    pub unchecked_nodes: Vec<String>,
    /// For each node that lacks anything, of how many blobs.
    pub degraded_by_node: BTreeMap<String, u64>,
    /// The silent nodes, while the job stands still because they are too many.
    #[serde(default)]
    pub waiting_for: Vec<String>,
}

impl FsckJob {
    pub fn is_running(&self) -> bool {
        matches!(self.state, FsckState::Scrubbing | FsckState::Checking)
    }

    /// Whether it has read all that its scope covers, and found it sound.
    pub fn has_passed(&self) -> bool {
        self.state == FsckState::Finished
            && self.found.degraded + self.found.unreadable == 0
            && self.unchecked_nodes.is_empty()
            && self.blobs_missed() == 0
    }

    /// How many of the blobs that it names it has not checked.
    pub fn blobs_missed(&self) -> u64 {
        match &self.scope {
            FsckScope::Blobs(ids) => (ids.len() as u64).saturating_sub(self.found.blobs),
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fsck {
    pub blobs: u64,
    /// Blobs of which some shard lacks a sliver, the unreadable ones too.
    pub degraded: u64,
    pub unreadable: u64,
}

/// A blob that was degraded when a job came to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub id: ContentId,
    pub size: u64,
    pub unreadable: bool,
    /// The nodes that lacked slivers of it, or didn't answer; at most 32.
    pub nodes: Vec<String>,
    /// The name that was checked, if any, and then those that it had when it was listed, as
    /// `BUCKET/KEY`; at most 4.
    pub names: Vec<String>,
    /// How many more nodes lacked slivers of it.
    #[serde(default)]
    pub more_nodes: u32,
    /// It has more names than are shown.
    #[serde(default)]
    pub more_names: bool,
}
