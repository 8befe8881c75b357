//! Giving every stripe that is kept a quorum, and its number to itself, before the ledger is served.
//!
//! A stripe on fewer than n − f shards may be a failed upload or a certified one that has lost some.
//! If it were left to the nodes' own repair, one fault within f could lose it first, and nobody could
//! then say whether that mattered.

use std::{cmp::Reverse, sync::Arc};

use anyhow::{Result, ensure};
use client::Client;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use ledger::{Flawed, Found};
use protocol::{
    CertifiedStripe, LastRebuild, Quorum, RpcError, Stripe, StripeId,
    to_node::{DropStrays, NoteRootsChecked},
};

use crate::{
    nodes::{Node, Nodes},
    scan::{ReadBack, manifest},
};

/// Each is in memory about four times over.
const STRIPES_AT_ONCE: usize = 8;

/// Copies a stripe whose number another is to keep. Manifests name stripes by root, so any will do.
pub async fn renumber(
    client: &Arc<Client>,
    quorum: Quorum,
    rival: CertifiedStripe,
    id: StripeId,
) -> Result<Found> {
    let shards = client.mend(&rival, id).await?;
    let copy = CertifiedStripe { stripe: Stripe { id, ..rival.stripe }, shards, ..rival };
    ensure!(copy.has_quorum(quorum) || shards >= rival.shards, "only {shards} shards took it");
    let mut found = Found { stripes: vec![copy], ..Found::default() };
    if copy.stripe.manifest_len > 0 {
        found.manifests.push(manifest(client, copy).await?);
    }
    if !copy.has_quorum(quorum) {
        found.flawed.push(Flawed { found: copy, has_strays: false, rivals: vec![] });
    }
    Ok(found)
}

/// The nodes then lack these stripes, and repair them as they would any other.
pub async fn drop_strays(nodes: &Nodes, stripes: &[Stripe]) -> Result<()> {
    for stripes in stripes.chunk_by(|a, b| a.id.volume == b.id.volume) {
        let drop = async |node: &Node| {
            let (name, high_water_mark) = (node.profile.name.clone(), node.high_water_mark);
            node.call(&DropStrays { stripes: stripes.into(), name, high_water_mark }).await
        };
        try_join_all(nodes.having(stripes[0].id.volume).map(drop)).await?;
    }
    Ok(())
}

/// A node that this misses checks its disk by itself, as one with an older disk does. But it fails if
/// one says that it has changed since the scan.
pub async fn note_roots_checked(nodes: &Nodes, rebuilt: LastRebuild) -> Result<()> {
    let note = async |node: &Node| {
        let (name, high_water_mark) = (node.profile.name.clone(), node.high_water_mark);
        node.call(&NoteRootsChecked { name, high_water_mark, rebuilt }).await.err()
    };
    let mut failures = join_all(nodes.all.iter().map(note)).await.into_iter().flatten();
    failures
        .find(|why| matches!(why.downcast_ref(), Some(wire::Error::Refused(RpcError::Invalid(_)))))
        .map_or(Ok(()), Err)
}

/// Stores each of these under the number beside it, and gives those that are then as strong.
pub async fn duplicate(
    client: &Arc<Client>,
    all: &[(CertifiedStripe, StripeId)],
) -> Vec<CertifiedStripe> {
    let copy = |&(best, id): &(CertifiedStripe, StripeId)| async move {
        // It counts as no stronger, or every other with its root would then be too weak.
        let is_stored = client.mend(&best, id).await.is_ok_and(|shards| shards >= best.shards);
        is_stored.then_some(CertifiedStripe { stripe: Stripe { id, ..best.stripe }, ..best })
    };
    let copies = Vec::from_iter(all.iter().map(copy));
    let copies: Vec<_> = stream::iter(copies).buffered(STRIPES_AT_ONCE).collect().await;
    copies.into_iter().flatten().collect()
}

/// Makes those that are due anew, from the best with their root. Gives those that have gained by it.
pub async fn renew(
    client: &Arc<Client>,
    quorum: Quorum,
    all: &mut [ReadBack],
    is_due: impl Fn(&CertifiedStripe) -> bool,
) -> Vec<CertifiedStripe> {
    all.sort_by_key(|it| (it.found.stripe.root, Reverse((it.is_readable, it.found.shards))));
    let mut renewals = vec![];
    for alike in all.chunk_by_mut(|a, b| a.found.stripe.root == b.found.stripe.root) {
        let best = alike[0].found;
        renewals.extend(alike.iter_mut().filter(|it| is_due(&it.found)).map(|it| async move {
            let shards = client.mend(&best, it.found.stripe.id).await.unwrap_or(0);
            it.is_readable |= usize::from(shards) >= quorum.to_read();
            (shards > it.found.shards).then(|| {
                it.found.shards = shards;
                it.found
            })
        }));
    }
    let renewed: Vec<_> = stream::iter(renewals).buffered(STRIPES_AT_ONCE).collect().await;
    renewed.into_iter().flatten().collect()
}

/// Gives them with the shards that they are on now. One that fails stays as it was found.
pub async fn strengthen(client: &Arc<Client>, weak: Vec<CertifiedStripe>) -> Vec<CertifiedStripe> {
    let mend = |found: CertifiedStripe| async move {
        let shards = client.mend(&found, found.stripe.id).await.unwrap_or(0).max(found.shards);
        CertifiedStripe { shards, ..found }
    };
    stream::iter(weak).map(mend).buffered(STRIPES_AT_ONCE).collect().await
}
