//! Giving every stripe that is kept a quorum, and its number to itself, before the ledger is served.
//!
//! A stripe on fewer than n − f shards may be a failed upload or a certified one that has lost some.
//! If it were left to the nodes' own repair, one fault within f could lose it first, and nobody could
//! then say whether that mattered.

use std::sync::Arc;

use anyhow::Result;
use client::Client;
use futures::{StreamExt, future::try_join_all, stream};
use protocol::{CertifiedStripe, Stripe, to_node::DropStrays};

use crate::nodes::Nodes;

/// Each is in memory about four times over.
const STRIPES_AT_ONCE: usize = 8;

/// The nodes then lack these stripes, and repair them as they would any other.
pub async fn drop_strays(nodes: &Nodes, stripes: &[Stripe]) -> Result<()> {
    for stripes in stripes.chunk_by(|a, b| a.id.volume == b.id.volume) {
        let call = DropStrays { stripes: stripes.into() };
        try_join_all(nodes.having(stripes[0].id.volume).map(|node| node.call(&call))).await?;
    }
    Ok(())
}

/// Gives them with the shards that they are on now. One that fails stays as it was found.
pub async fn strengthen(client: &Arc<Client>, weak: Vec<CertifiedStripe>) -> Vec<CertifiedStripe> {
    let mend = |found: CertifiedStripe| async move {
        let shards = client.mend(&found).await.unwrap_or(0).max(found.shards);
        CertifiedStripe { shards, ..found }
    };
    stream::iter(weak).map(mend).buffered(STRIPES_AT_ONCE).collect().await
}
