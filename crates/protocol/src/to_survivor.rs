//! The calls by which the grid rebuilds slivers, and Red Stuff checksums. A **survivor** is any node
//! that does that work for another, so that a holder receives only what it stores.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Epoch, NodeId, Shard, ShardSet, Stripe, call::calls, to_node::Fetched};

calls! {
    30: AddUp => Fetched, Rebuild;
    31: Decode => Decoded, Rebuild;
    32: Deliver => Delivered, Rebuild;
    34: DecodeChecksums => DecodedChecksums, Rebuild;
    465: GetLatePeers => Vec<LatePeer>, Rebuild;
}

/// Asks a survivor for sums. The body of the reply has those that it could make, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddUp {
    pub recipes: Vec<Recipe>,
    /// Of the nodes that they name, so that the survivor needs no roster.
    pub addresses: BTreeMap<NodeId, String>,
}

/// A lost sliver as a sum of others, with the node to fetch each from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    pub stripe: Stripe,
    pub target: Shard,
    pub terms: Vec<(Shard, NodeId)>,
    /// A sliver of the target's column. As a rule it is one of the terms.
    pub checksums_from: (Shard, NodeId),
}

impl Recipe {
    /// Each sliver that has to be fetched, once.
    pub fn inputs(&self) -> impl Iterator<Item = (Shard, NodeId)> {
        let extra = Some(self.checksums_from).filter(|it| !self.terms.contains(it));
        self.terms.iter().copied().chain(extra)
    }
}

/// Asks a survivor to decode a stripe, and to [`Deliver`] its slivers to all the holders that lack
/// them now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decode {
    pub epoch: Epoch,
    pub stripe: Stripe,
    pub caller: NodeId,
    /// The caller's. It is never called: it only shows whether the decoder's roster is out of date.
    #[serde(default)]
    pub address: String,
    /// The caller's shards, which it wants even if a peer claims to have a copy.
    pub wanted: Vec<Shard>,
    /// All that the caller found lost. The roster shows most of them, but no missed writes.
    pub lost: ShardSet,
    /// Nodes that didn't answer the caller. The decoder does without them too, so that both see the
    /// same losses.
    pub silent: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Decoded {
    /// If not, the caller lacks nothing, or what is still lost needs no decode.
    pub sent_to_caller: bool,
}

/// Stores decoded slivers, at the repair rate. The body is those of these shards, in order. A holder
/// takes only those that it would have asked the caller for.
///
/// With no body it stores nothing, and is answered once the holder has begun to heal those shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deliver {
    pub stripe: Stripe,
    pub shards: Vec<Shard>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delivered {}

/// Asks a survivor to decode a stripe for the checksums that the slivers of these shards end with.
/// The body of the reply has those, in order. The other fields are as in [`Decode`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecodeChecksums {
    pub epoch: Epoch,
    pub stripe: Stripe,
    pub caller: NodeId,
    pub shards: Vec<Shard>,
    pub lost: ShardSet,
    pub silent: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DecodedChecksums {}

/// Asks a survivor whom its sums and decodes are waiting for, long after its other peers have answered.
/// From version 12.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLatePeers {}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LatePeer {
    pub node: NodeId,
    pub waited: Duration,
}
