//! The calls by which `fsck` finds slivers that pass their checksums, but don't fit their stripes.
//! Nodes serve them from cluster version 13.

use erasure::Summary;
use serde::{Deserialize, Serialize};

use crate::{Axis, Extent, NodeId, Shard, Stripe, StripeSet, Volume, call::calls};

calls! {
    360: Summarize => Vec<ExtentSummary>, Scrub;
    361: Compare => Vec<Shard>, Scrub;
}

/// Has a node read its slivers of these stripes. It leaves out each sum of which it lacks a term.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summarize {
    pub node: NodeId,
    pub volume: Volume,
    pub stripes: StripeSet,
}

impl Summarize {
    /// With a thousand shards, all the nodes' answers then take 15 to 30 MB.
    pub const MOST_EXTENTS: usize = 256;
}

/// The sum over the stripes of one extent, in which a shard keeps its place in the code.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExtentSummary {
    pub extent: Extent,
    pub shard: Shard,
    pub axis: Axis,
    pub summary: Summary,
}

/// Has a node decode a stripe, and replace those of these slivers that differ from what its root
/// gives. It answers with their shards.
#[derive(Debug, Serialize, Deserialize)]
pub struct Compare {
    pub node: NodeId,
    pub stripe: Stripe,
    pub axis: Axis,
    pub shards: Vec<Shard>,
}
