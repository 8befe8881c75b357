//! Asking the nodes for one page of a volume, and working out which stripes that adds up to.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use client::Client;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use ledger::{Flawed, Found, FoundManifest};
use protocol::{
    Axis, CertifiedStripe, Code, Extent, HighWaterMark, Shard, Stripe, StripeId, StripeSet, Volume,
    to_node::{HeldPage, ListHeld},
};

use crate::{
    nodes::Nodes,
    roots::{Copies, Identified, identify},
};

/// Stripes that each node is asked to describe at a time.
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
        let (mut copies, next) = self.list(volume, from).await?;
        let mut held = StripeSet::new();
        for page in copies.iter().flat_map(|it| &it.pages) {
            held |= &page.primaries;
            held |= &page.secondaries;
        }
        let mut stripes = vec![];
        for chunk in Vec::from_iter(held.iter()).chunks(IDENTIFIED_AT_ONCE) {
            stripes.extend(identify(volume, &mut copies, chunk.iter().copied().collect()).await?);
        }

        let HighWaterMark { code, epoch, .. } = self.nodes.high_water_mark;
        let (gaps, mut found) = (Gaps::new(code, &held, &copies), Found::default());
        for Identified { stripe, strays } in stripes {
            let Some(shards) = gaps.shards_if_readable(&stripe) else { continue };
            held.remove(stripe.id.number);
            let certified = CertifiedStripe { stripe, epoch, shards };
            found.stripes.push(certified);
            let has_strays = !strays.is_empty();
            if has_strays || !certified.has_quorum(code.quorum()) {
                let rivals = strays.into_iter().filter(|it| it.1 >= code.quorum().to_read());
                let rival =
                    |(stripe, shards)| CertifiedStripe { stripe, epoch, shards: shards as u16 };
                let rivals = rivals.map(rival).collect();
                found.flawed.push(Flawed { found: certified, has_strays, rivals });
            }
        }
        found.fragments = held.iter().map(|number| StripeId { volume, number }).collect();
        let lasts =
            Vec::from_iter(found.stripes.iter().copied().filter(|it| it.stripe.manifest_len > 0));
        let manifests = stream::iter(lasts).map(|last| manifest(&self.client, last));
        found.manifests = manifests.buffered(MANIFESTS_AT_ONCE).try_collect().await?;
        Ok((found, next))
    }

    /// Every copy of every slice, up to the extent at which the shortest of their pages ends.
    async fn list(
        &self,
        volume: Volume,
        from: Extent,
    ) -> Result<(Vec<Copies<'_>>, Option<Extent>)> {
        let calls = self.nodes.having(volume).map(async |node| {
            let (name, high_water_mark) = (node.profile.name.clone(), node.high_water_mark);
            let call = ListHeld { name, high_water_mark, volume, from, stripes: self.page as u32 };
            anyhow::Ok(Copies { node, pages: node.call(&call).await? })
        });
        let mut copies = try_join_all(calls).await?;
        let next = copies.iter().flat_map(|it| &it.pages).filter_map(|page| page.next).min();
        if let Some(next) = next {
            for page in copies.iter_mut().flat_map(|it| &mut it.pages) {
                page.primaries.remove_within(next..);
                page.secondaries.remove_within(next..);
            }
        }
        Ok((copies, next))
    }
}

pub async fn manifest(
    client: &Arc<Client>,
    last: CertifiedStripe,
) -> Result<(StripeId, FoundManifest)> {
    let Stripe { id, root, .. } = last.stripe;
    let manifest =
        client.manifest(&last).await.with_context(|| format!("can't read stripe {id}"))?;
    Ok((id, FoundManifest { manifest, last: root }))
}

/// The slivers of a page that no node has.
struct Gaps {
    code: Code,
    /// Both have only the shards that lack anything.
    primaries: BTreeMap<Shard, StripeSet>,
    any: BTreeMap<Shard, StripeSet>,
}

impl Gaps {
    fn new(code: Code, held: &StripeSet, copies: &[Copies]) -> Gaps {
        let lacking = |has: &dyn Fn(&HeldPage) -> StripeSet| {
            let shards = (0..code.shards() as u16).map(Shard);
            let mut by_shard = BTreeMap::from_iter(shards.map(|shard| (shard, held.clone())));
            for page in copies.iter().flat_map(|it| &it.pages) {
                by_shard.entry(page.shard).and_modify(|lacks| *lacks -= &has(page));
            }
            by_shard.retain(|_, lacks| !lacks.is_empty());
            by_shard
        };
        let whole = |page: &HeldPage| match code.axes().contains(&Axis::Secondary) {
            true => &page.primaries & &page.secondaries,
            false => page.primaries.clone(),
        };
        Gaps { code, primaries: lacking(&|page| page.primaries.clone()), any: lacking(&whole) }
    }

    /// How many have all their slivers, as one that acknowledges does.
    fn shards_if_readable(&self, stripe: &Stripe) -> Option<u16> {
        let (code, lacks) = (self.code, |lacks: &StripeSet| lacks.contains(stripe.id.number));
        let count =
            |gaps: &BTreeMap<_, _>| code.shards() - gaps.values().filter(|it| lacks(it)).count();
        // A short stripe may need fewer than a quorum.
        let having = (0..code.shards() as u16)
            .map(Shard)
            .filter(|it| !self.primaries.get(it).is_some_and(lacks));
        let is_readable = count(&self.primaries) >= code.quorum().to_read()
            || stripe.layout(code).can_decode(having.map(|shard| stripe.sliver_on(code, shard)));
        is_readable.then(|| count(&self.any) as u16)
    }
}
