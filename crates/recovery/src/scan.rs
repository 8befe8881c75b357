//! Asking the nodes for one page of a volume, and working out which stripes that adds up to.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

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

/// A node with a hundred shards on a hard disk reads this many in about two minutes.
const READ_BACK_AT_ONCE: usize = 64;

/// Last stripes that can't be read, and that wait until it is known whether they have a copy that can.
const MOST_UNREAD: usize = 100;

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

/// A stripe, with the shards that it is sound on.
#[derive(Clone, Copy)]
pub struct ReadBack {
    pub found: CertifiedStripe,
    /// With the help of the sources, whose shards don't count.
    pub is_readable: bool,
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
            if let Some(key) = stripe.key().filter(|&it| !self.nodes.opened_keys.has(it)) {
                return Err(crate::keys::missing(key));
            }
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
                Err(why)
                    if !is_given_up
                        && self.progress.unread.len() + found.unread.len() >= MOST_UNREAD =>
                {
                    return Err(why.context(advice()));
                }
                Err(_) => {
                    found.unread.extend((!is_given_up).then_some(last.stripe));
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
        let mut copies = self.ask(volume, from, None).await?;
        let next = copies.iter().flat_map(|it| &it.pages).filter_map(|page| page.next).min();
        if let Some(next) = next {
            for page in copies.iter_mut().flat_map(|it| &mut it.pages) {
                page.primaries.remove_within(next..);
                page.secondaries.remove_within(next..);
            }
        }
        Ok((copies, Span { volume, from, next }))
    }

    /// Has the nodes read these stripes of one volume.
    pub async fn read_back(&self, stripes: &[CertifiedStripe]) -> Result<Vec<ReadBack>> {
        let (code, mut counted) = (self.nodes.high_water_mark.code, vec![]);
        for chunk in stripes.chunks(READ_BACK_AT_ONCE) {
            let numbers = StripeSet::from_iter(chunk.iter().map(|it| it.stripe.id.number));
            let copies = self.ask(chunk[0].stripe.id.volume, Extent(0), Some(&numbers)).await?;
            let gaps = Gaps::new(code, &numbers, &copies);
            for &it in chunk {
                // One that has a quorum counts as no stronger, or its like would all be made anew.
                let most = if it.has_quorum(code.quorum()) { it.shards } else { u16::MAX };
                let shards = gaps.shards(it.stripe.id.number).min(most);
                let is_readable = gaps.shards_if_readable(&it.stripe).is_some();
                counted.push(ReadBack { found: CertifiedStripe { shards, ..it }, is_readable });
            }
        }
        Ok(counted)
    }

    /// Those of these stripes that can't be read any more. It fails if a node does, since the scan's
    /// counts then have slivers that are gone, and only a run without that node counts them again.
    pub async fn unreadable(
        &self,
        mut stripes: Vec<CertifiedStripe>,
    ) -> Result<BTreeSet<StripeId>> {
        stripes.sort_by_key(|it| it.stripe.id);
        let volumes = stripes.chunk_by(|a, b| a.stripe.id.volume == b.stripe.id.volume);
        let read = try_join_all(volumes.map(|it| self.read_back(it))).await;
        let read = read.context("run it again to go on")?.into_iter().flatten();
        Ok(read.filter(|it| !it.is_readable).map(|it| it.found.stripe.id).collect())
    }

    async fn ask(
        &self,
        volume: Volume,
        from: Extent,
        read: Option<&StripeSet>,
    ) -> Result<Vec<Copies<'_>>> {
        // Mending may have given any node slivers since its inventory.
        let nodes = match read {
            Some(_) => Vec::from_iter(&self.nodes.all),
            None => Vec::from_iter(self.nodes.having(volume)),
        };
        let calls = nodes.into_iter().map(async |node| {
            let (name, high_water_mark) = (node.profile.name.clone(), node.high_water_mark);
            let (stripes, read) = (self.page as u32, read.cloned());
            let call = ListHeld { name, high_water_mark, volume, from, stripes, read };
            let is_source = self.progress.is_source(node);
            anyhow::Ok(Copies { node, is_source, pages: node.call(&call).await? })
        });
        try_join_all(calls).await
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
            true => &(&page.primaries & &page.secondaries) - &page.doubted,
            false => &page.primaries - &page.doubted,
        };
        let primaries = lacking(&|page| page.primaries.clone(), true);
        Gaps { code, primaries, any: lacking(&whole, false) }
    }

    fn primaries(&self, number: StripeNumber) -> usize {
        self.code.shards() - self.primaries.values().filter(|it| it.contains(number)).count()
    }

    /// How many have all their slivers, as one that acknowledges does, on nodes that will stay.
    fn shards(&self, number: StripeNumber) -> u16 {
        (self.code.shards() - self.any.values().filter(|it| it.contains(number)).count()) as u16
    }

    fn shards_if_readable(&self, stripe: &Stripe) -> Option<u16> {
        let (code, lacks) = (self.code, |lacks: &StripeSet| lacks.contains(stripe.id.number));
        // A short stripe may need fewer than a quorum.
        let having = (0..code.shards() as u16)
            .map(Shard)
            .filter(|it| !self.primaries.get(it).is_some_and(lacks));
        let is_readable = self.primaries(stripe.id.number) >= code.quorum().to_read()
            || stripe.layout(code).can_decode(having.map(|shard| stripe.sliver_on(code, shard)));
        is_readable.then(|| self.shards(stripe.id.number))
    }
}
