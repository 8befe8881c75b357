//! Asking the nodes for one page of a volume, and working out which stripes that adds up to.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use anyhow::{Context, Result, ensure};
use client::Client;
use futures::{StreamExt, future::try_join_all, stream};
use ledger::{Flawed, Found, FoundManifest, Span};
use protocol::{
    Axis, CertifiedStripe, Code, Extent, HighWaterMark, Shard, Stripe, StripeId, StripeNumber,
    StripeSet, Volume,
    to_node::{HeldPage, ListHeld},
};

use crate::{
    nodes::Nodes,
    progress::Progress,
    roots::{Copies, Identified, identify},
};

/// Stripes that each node is asked to describe at a time.
const IDENTIFIED_AT_ONCE: usize = 2048;

/// For each volume. Each may have to decode a whole stripe.
const MANIFESTS_AT_ONCE: usize = 8;

pub struct Scanner<'a> {
    pub nodes: &'a Nodes,
    pub progress: &'a Progress,
    /// Here a stripe that enough nodes list, and that can't be read, is a fragment. Elsewhere it fails
    /// the scan, since the fault may pass.
    pub given_up: &'a [Volume],
    /// It reads from the nodes that were found to have each slice.
    pub client: Arc<Client>,
    /// About how many stripes a page has.
    pub page: usize,
}

impl Scanner<'_> {
    /// What a page adds up to. No disk is asked about the stripes that an earlier look found `sound`.
    pub async fn scan(
        &self,
        (mut copies, span): (Vec<Copies<'_>>, Span),
        sound: Vec<CertifiedStripe>,
    ) -> Result<Found> {
        let volume = span.volume;
        let mut held = StripeSet::new();
        for page in copies.iter().flat_map(|it| &it.pages) {
            held |= &page.primaries;
            held |= &page.secondaries;
        }
        let known = StripeSet::from_iter(sound.iter().map(|it| it.stripe.id.number));
        let sound = sound.into_iter().map(|it| it.stripe).filter(|it| held.contains(it.id.number));
        let mut stripes = Vec::from_iter(sound.map(|stripe| Identified { stripe, strays: vec![] }));
        for chunk in Vec::from_iter(&held - &known).chunks(IDENTIFIED_AT_ONCE) {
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
        let is_given_up = self.given_up.contains(&volume);
        let advice = || {
            format!("look at the nodes' disks. If it has rotted, add --abandon-volumes {volume}")
        };
        for id in found.fragments.iter().filter(|_| !is_given_up) {
            ensure!(
                gaps.primaries(id.number) < code.quorum().to_read(),
                "the nodes list stripe {id}, and none can read it; {}",
                advice()
            );
        }
        let is_new_last = |it: &CertifiedStripe| {
            it.stripe.manifest_len > 0 && !known.contains(it.stripe.id.number)
        };
        let lasts = Vec::from_iter(found.stripes.iter().copied().filter(is_new_last));
        let manifests = lasts.iter().map(|&last| manifest(&self.client, last));
        let manifests = stream::iter(Vec::from_iter(manifests)).buffered(MANIFESTS_AT_ONCE);
        let mut manifests = pin!(manifests.zip(stream::iter(lasts)));
        while let Some((read, last)) = manifests.next().await {
            match read {
                Ok(manifest) => found.manifests.push(manifest),
                Err(why) if !is_given_up => return Err(why.context(advice())),
                Err(_) => {
                    found.stripes.retain(|it| *it != last);
                    found.flawed.retain(|it| it.found != last);
                    found.fragments.push(last.stripe.id);
                }
            }
        }
        Ok(Found { span: Some(span), ..found })
    }

    /// Every copy of every slice, up to the extent at which the shortest of their pages ends.
    pub async fn list(&self, volume: Volume, from: Extent) -> Result<(Vec<Copies<'_>>, Span)> {
        let calls = self.nodes.having(volume).map(async |node| {
            let (name, high_water_mark) = (node.profile.name.clone(), node.high_water_mark);
            let call = ListHeld { name, high_water_mark, volume, from, stripes: self.page as u32 };
            let is_source = self.progress.is_source(node);
            anyhow::Ok(Copies { node, is_source, pages: node.call(&call).await? })
        });
        let mut copies = try_join_all(calls).await?;
        let next = copies.iter().flat_map(|it| &it.pages).filter_map(|page| page.next).min();
        if let Some(next) = next {
            for page in copies.iter_mut().flat_map(|it| &mut it.pages) {
                page.primaries.remove_within(next..);
                page.secondaries.remove_within(next..);
            }
        }
        Ok((copies, Span { volume, from, next }))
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
    /// Without the sources.
    any: BTreeMap<Shard, StripeSet>,
}

impl Gaps {
    fn new(code: Code, held: &StripeSet, copies: &[Copies]) -> Gaps {
        let lacking = |has: &dyn Fn(&HeldPage) -> StripeSet, with_sources: bool| {
            let shards = (0..code.shards() as u16).map(Shard);
            let mut by_shard = BTreeMap::from_iter(shards.map(|shard| (shard, held.clone())));
            let copies = copies.iter().filter(|it| with_sources || !it.is_source);
            for page in copies.flat_map(|it| &it.pages) {
                by_shard.entry(page.shard).and_modify(|lacks| *lacks -= &has(page));
            }
            by_shard.retain(|_, lacks| !lacks.is_empty());
            by_shard
        };
        let whole = |page: &HeldPage| match code.axes().contains(&Axis::Secondary) {
            true => &page.primaries & &page.secondaries,
            false => page.primaries.clone(),
        };
        let primaries = lacking(&|page| page.primaries.clone(), true);
        Gaps { code, primaries, any: lacking(&whole, false) }
    }

    fn primaries(&self, number: StripeNumber) -> usize {
        self.code.shards() - self.primaries.values().filter(|it| it.contains(number)).count()
    }

    /// How many have all their slivers, as one that acknowledges does, on nodes that will stay.
    fn shards_if_readable(&self, stripe: &Stripe) -> Option<u16> {
        let (code, lacks) = (self.code, |lacks: &StripeSet| lacks.contains(stripe.id.number));
        // A short stripe may need fewer than a quorum.
        let having = (0..code.shards() as u16)
            .map(Shard)
            .filter(|it| !self.primaries.get(it).is_some_and(lacks));
        let is_readable = self.primaries(stripe.id.number) >= code.quorum().to_read()
            || stripe.layout(code).can_decode(having.map(|shard| stripe.sliver_on(code, shard)));
        is_readable
            .then(|| (code.shards() - self.any.values().filter(|it| lacks(it)).count()) as u16)
    }
}
