//! Asking the nodes for one page of a volume, and working out which stripes that adds up to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result};
use client::Client;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use ledger::{Found, FoundManifest};
use protocol::{
    CertifiedStripe, Code, Extent, HighWaterMark, Shard, Slice, Stripe, StripeId, StripeNumber,
    StripeSet, Volume,
    to_node::{HeldPage, Identify, ListHeld},
};

use crate::nodes::{Node, Nodes};

/// Stripes that one node is asked to describe at a time.
const IDENTIFIED_AT_ONCE: usize = 2048;

/// For each volume. Each may have to decode a whole stripe.
const MANIFESTS_AT_ONCE: usize = 8;

pub struct Scanner<'a> {
    pub nodes: &'a Nodes,
    /// It reads from the nodes that were found to have each slice.
    pub client: Arc<Client>,
    /// About how many stripes a page has.
    pub page: usize,
}

impl Scanner<'_> {
    /// What there is from this extent on, and where the next page begins.
    pub async fn scan(&self, volume: Volume, from: Extent) -> Result<(Found, Option<Extent>)> {
        let (copies, next) = self.list(volume, from).await?;
        let mut held = StripeSet::new();
        for (_, page) in &copies {
            held |= &page.primaries;
            held |= &page.others;
        }
        let HighWaterMark { code, epoch, .. } = self.nodes.high_water_mark;
        let gaps = Gaps::new(code, &held, copies.iter().map(|(_, page)| page));
        let numbers = Vec::from_iter(held.iter());
        let chunks =
            numbers.chunks(IDENTIFIED_AT_ONCE).map(|chunk| identify(volume, &copies, chunk));
        let stripes = try_join_all(chunks).await?.concat();

        let mut found = Found::default();
        for stripe in stripes {
            if let Some(shards) = gaps.shards_if_readable(&stripe) {
                held.remove(stripe.id.number);
                found.stripes.push(CertifiedStripe { stripe, epoch, shards });
            }
        }
        found.fragments = held.iter().map(|number| StripeId { volume, number }).collect();
        let lasts =
            Vec::from_iter(found.stripes.iter().copied().filter(|it| it.stripe.manifest_len > 0));
        let manifests = stream::iter(lasts).map(|last| self.manifest(last));
        found.manifests = manifests.buffered(MANIFESTS_AT_ONCE).try_collect().await?;
        Ok((found, next))
    }

    /// Every copy of every slice, up to the extent at which the shortest of their pages ends.
    async fn list(
        &self,
        volume: Volume,
        from: Extent,
    ) -> Result<(Vec<(&Node, HeldPage)>, Option<Extent>)> {
        let holders = BTreeSet::from_iter(self.nodes.copies_in(volume).map(|copy| copy.node));
        let calls = holders.into_iter().map(async |id| {
            let node @ Node { profile, high_water_mark, peer } = &self.nodes.all[id.index()];
            let (name, stripes) = (profile.name.clone(), self.page as u32);
            let call = ListHeld { name, high_water_mark: *high_water_mark, volume, from, stripes };
            let pages = peer.call(&call).await.with_context(|| went_away(node))?;
            anyhow::Ok(pages.into_iter().map(move |page| (node, page)))
        });
        let mut copies = Vec::from_iter(try_join_all(calls).await?.into_iter().flatten());
        let next = copies.iter().filter_map(|(_, page)| page.next).min();
        if let Some(next) = next {
            for (_, page) in &mut copies {
                page.primaries.remove_within(next..);
                page.others.remove_within(next..);
            }
        }
        Ok((copies, next))
    }

    async fn manifest(&self, last: CertifiedStripe) -> Result<(StripeId, FoundManifest)> {
        let Stripe { id, root, .. } = last.stripe;
        let manifest = self.client.manifest(&last).await;
        Ok((
            id,
            FoundManifest {
                manifest: manifest.with_context(|| format!("can't read stripe {id}"))?,
                last: root,
            },
        ))
    }
}

/// The primaries of a page that no node has.
struct Gaps {
    code: Code,
    /// Only the shards that lack anything.
    by_shard: BTreeMap<Shard, StripeSet>,
}

impl Gaps {
    fn new<'a>(code: Code, held: &StripeSet, copies: impl Iterator<Item = &'a HeldPage>) -> Gaps {
        let shards = (0..code.shards() as u16).map(Shard);
        let mut by_shard = BTreeMap::from_iter(shards.map(|shard| (shard, held.clone())));
        for page in copies {
            by_shard.entry(page.shard).and_modify(|lacks| *lacks -= &page.primaries);
        }
        by_shard.retain(|_, lacks| !lacks.is_empty());
        Gaps { code, by_shard }
    }

    fn shards_if_readable(&self, stripe: &Stripe) -> Option<u16> {
        let (code, lacks) = (self.code, |lacks: &StripeSet| lacks.contains(stripe.id.number));
        let shards = code.shards() - self.by_shard.values().filter(|it| lacks(it)).count();
        // A short stripe may need fewer than a quorum.
        let having = (0..code.shards() as u16)
            .map(Shard)
            .filter(|it| !self.by_shard.get(it).is_some_and(lacks));
        let is_readable = shards >= code.quorum().to_read()
            || stripe.layout(code).can_decode(having.map(|shard| stripe.sliver_on(code, shard)));
        is_readable.then_some(shards as u16)
    }
}

/// Asks one holder about each stripe. Those that no holder can describe are left out.
async fn identify(
    volume: Volume,
    copies: &[(&Node, HeldPage)],
    numbers: &[StripeNumber],
) -> Result<Vec<Stripe>> {
    let (mut stripes, mut unknown) = (vec![], StripeSet::from_iter(numbers.iter().copied()));
    // From a copy drawn at random, so that the reads spread over the disks.
    let (before, after) = copies.split_at(rand::random_range(0..copies.len()));
    for (node, page) in after.iter().chain(before) {
        if unknown.is_empty() {
            break;
        }
        let asked = &unknown & &(&page.primaries | &page.others);
        if !asked.is_empty() {
            let call = Identify { slice: Slice { volume, shard: page.shard }, stripes: asked };
            let found = node.peer.call(&call).await.with_context(|| went_away(node))?;
            stripes.extend(found.into_iter().filter(|stripe| unknown.remove(stripe.id.number)));
        }
    }
    Ok(stripes)
}

fn went_away(node: &Node) -> String {
    format!("{} went away", node.profile.name)
}
