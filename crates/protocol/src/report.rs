//! Answers for people and scripts. Their JSON is part of the interface.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Certificate, ClusterId, ContentId, Epoch, PublicKey};

/// The answer to an upload.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Saved {
    pub id: ContentId,
    pub size: u64,
    pub certificate: Certificate,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub epoch: Epoch,
    pub changing: bool,
    pub shards: usize,
    pub tolerate: usize,
    /// How many more nodes, the worst ones, can fail within f.
    pub nodes_can_fail: usize,
    /// How many more shards can fail within f in the worst volume; negative beyond it.
    pub margin_shards: i64,
    pub blobs: u64,
    pub bytes: u64,
    pub cluster: ClusterId,
    /// The keys that have signed this cluster's certificates, the newest last.
    pub public_keys: Vec<PublicKey>,
    pub repair_rate: u64,
    pub change: Option<Progress>,
    /// What an operator should know, in whole sentences.
    pub warnings: Vec<String>,
    pub nodes: Vec<NodeStatus>,
}

/// How far a change has come.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub elapsed_seconds: f64,
    pub bound_seconds: f64,
    pub left_seconds: f64,
    pub total_bytes: u64,
    pub left_bytes: u64,
    pub waiting_for: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub name: String,
    pub state: NodeState,
    /// The most that it holds of any one stripe.
    pub shards: usize,
    pub stored_bytes: u64,
    pub capacity: u64,
    pub domain: String,
    pub address: String,
    /// Its slices that it has not yet reported complete.
    pub unready_slices: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Joining,
    Active,
    Retiring,
    /// Safe to unplug.
    Retired,
    Dead,
}

/// What the next change would do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Forecast {
    /// To be copied from living nodes.
    pub move_bytes: u64,
    /// To be rebuilt, since no living node has them.
    pub rebuild_bytes: u64,
    pub bound_seconds: f64,
    pub moved_slices: usize,
    pub joining: Vec<String>,
    pub leaving: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fsck {
    pub blobs: u64,
    /// Blobs of which some shard lacks a sliver.
    pub degraded: u64,
    pub unreadable: u64,
}
