//! Recovers a lost or restored ledger from what the nodes hold.
//!
//! Nodes can't tell a certified stripe from one that wasn't, so every stripe that can be read is
//! kept. One that can't may be a certified stripe whose other slivers are on a node that is away,
//! so it stops the recovery until the operator gives it up. A node that was away can't join the
//! recovered ledger with its data ([`protocol::History::missed`]), and so deletes nothing for it.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod blobs;
mod fleet;
mod inventory_scan;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Archive, Remains};
use protocol::{
    CertifiedStripe, CommitNumber, Lease, Manifest, Notary, Secrets,
    fleet::{Fleet, Settings},
    to_coordinator::View,
};
use serde::Serialize;
use wire::Network;

use crate::inventory_scan::InventoryScan;

/// Blocks that are skipped above the highest that anything is known of, since a gateway that was
/// cut off may still use its leases. It is a 4,000th of a volume's numbers.
const BLOCKS_SKIPPED: u32 = 1024;

/// Each may have to decode a whole stripe.
const MANIFESTS_AT_ONCE: usize = 16;

pub struct Config {
    pub ledger: String,
    /// The address of every node that has data.
    pub nodes: Vec<String>,
    /// For when no backup has them.
    pub settings: Settings,
    pub abandon_fragments: bool,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub nodes: usize,
    pub blobs: usize,
    pub bytes: u64,
    /// Kept for good, though no manifest that was found needs them.
    pub spare_stripes: usize,
    pub abandoned_fragments: usize,
}

pub async fn recover(config: Config, secrets: &Secrets) -> Result<Report> {
    let network = Network::new(secrets);
    let remains = Remains::open(&config.ledger).await?;
    let scan = InventoryScan::of(&network, &config.nodes).await?;
    let (stripes, fragments) = scan.stripes().await?;
    ensure!(
        fragments.is_empty() || config.abandon_fragments,
        "nothing was changed: {} stripes, such as {}, have too few slivers on these nodes to be \
         read. Either a node is missing from the list, or they are left from uploads that failed. \
         If every node that still has data is listed, --abandon-fragments deletes them",
        fragments.len(),
        fragments[0]
    );

    let (mut fleet, commit_number) = fleet::recover(&scan, &stripes, &remains, config.settings)?;
    let key = Notary::new(secrets.current()).public_key();
    if !fleet.keys.contains(&key) {
        fleet.keys.push(key);
    }
    let manifests = manifests(network, &fleet, commit_number, &stripes).await?;
    let ids = stripes.iter().map(|s| s.stripe.id).chain(fragments.iter().copied());
    let last_block = ids.map(|id| Lease::of(id).block).fold(remains.last_block, u32::max);
    let blobs::Assembled { blobs, spare, shared } = blobs::assemble(stripes, manifests);

    let report = Report {
        nodes: scan.nodes.len(),
        blobs: blobs.len(),
        bytes: blobs.iter().map(|blob| blob.size).sum(),
        spare_stripes: spare.len(),
        abandoned_fragments: fragments.len(),
    };
    let archive = Archive {
        fleet,
        commit_number,
        blobs,
        ownerless: [spare, shared].concat(),
        abandoned: fragments.into_iter().map(Lease::of).collect(),
        last_block: last_block + BLOCKS_SKIPPED,
    };
    remains.replace(archive).await?;
    Ok(report)
}

/// Every manifest, with the stripe that carries it.
async fn manifests(
    network: Network,
    fleet: &Fleet,
    commit_number: CommitNumber,
    stripes: &[CertifiedStripe],
) -> Result<Vec<(Manifest, CertifiedStripe)>> {
    let client = Client::new(network, &[], 1 << 30);
    client.assume(View { commit_number, fleet: Arc::new(fleet.clone()), access: Arc::default() });
    let lasts = Vec::from_iter(stripes.iter().filter(|s| s.stripe.manifest_len > 0).cloned());
    let client = &client;
    let reads = stream::iter(lasts).map(|last| async move {
        let failed = || format!("nothing was changed: can't read stripe {}", last.stripe.id);
        Ok((client.manifest(&last).await.with_context(failed)?, last))
    });
    reads.buffered(MANIFESTS_AT_ONCE).try_collect().await
}
