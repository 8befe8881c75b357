//! Rebuilding lost slivers from one symbol for each helper.
//!
//! A secondary takes symbols from n − 2f primaries, and a primary from n − f secondaries. When
//! too few secondaries are left, a pass rebuilds only secondaries, and the next finds enough.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use protocol::{
    Axis, Code, Purpose, Refusal, Shard, ShardSet, Stripe, StripeSet,
    to_node::{Gave, Symbols},
};
use redstuff::Rebuild;
use store::Sliver;

use super::{
    Pass,
    atlas::{Atlas, Repute, Source},
    batches,
    wants::Wants,
};
use crate::background;

/// Batches in flight for each axis of each volume, so that helpers always have one waiting.
const PIPELINE: usize = 3;

/// A call and its answer cost about 150 bytes, which this many bytes of symbols make 2.5%.
const BYTES_PER_HELPER: usize = 6000;

/// The most that a batch asks any helper to read.
const SCAN_BYTES: usize = 64 << 20;

/// Nodes that are handing their shards over are spared, since their successors can give the same
/// symbols from a repair rate that is otherwise idle. But not for longer than this.
const SPARE_BUSY_FOR: Duration = Duration::from_secs(2);

/// How often a batch that is short of helpers waits for silent ones, rather than waste the symbols
/// that it has. A primary needs nearly every helper, and congestion silences a few each time.
const RECALLS: usize = 3;

/// The lost slivers of one axis of one stripe.
struct Job {
    stripe: Stripe,
    /// Those that are not empty, in order.
    targets: Vec<Shard>,
    rebuild: Rebuild,
    /// Sources that have answered, by their place in the atlas.
    answered: Vec<usize>,
}

impl Pass<'_> {
    pub(super) async fn rebuild(&self, atlas: &Atlas, wants: &Wants, axis: Axis) {
        // Margin goes by primaries, since those are what a read needs.
        let survivable = 2 * self.code.tolerance();
        let tiers =
            atlas.losses(Axis::Primary).least_margin_first(wants.stripes_on(axis), survivable);
        let lost = Axis::BOTH.map(|axis| atlas.losses(axis).shards());
        let lost: &ShardSet = &lost.iter().flat_map(ShardSet::iter).collect();
        let batches = self.pages(tiers).flat_map(|page| {
            let mut alike = BTreeMap::<Vec<Shard>, Vec<Stripe>>::new();
            for stripe in page {
                alike.entry(wants.shards_of(axis, stripe.id.number)).or_default().push(stripe);
            }
            let cut = alike.into_iter().flat_map(|(shards, stripes)| {
                let batches = self.cut(atlas, stripes, shards.len());
                batches.into_iter().map(move |batch| (shards.clone(), batch))
            });
            stream::iter(cut.collect::<Vec<_>>())
        });
        let rebuild = |(shards, stripes): (Vec<Shard>, Vec<Stripe>)| {
            let bytes =
                stripes.iter().map(|stripe| stripe.bytes_on(self.code, axis, &shards)).sum();
            self.batch(bytes, self.rebuild_batch(atlas, axis, shards, stripes, lost))
        };
        batches.for_each_concurrent(PIPELINE, rebuild).await;
    }

    fn cut(&self, atlas: &Atlas, stripes: Vec<Stripe>, targets: usize) -> Vec<Vec<Stripe>> {
        let n = self.code.shards();
        let helpers_shards = n.div_ceil(atlas.peers().max(1));
        let least = self.node.receiving.batch_bytes().max(BYTES_PER_HELPER * atlas.peers());
        let least = least.min(SCAN_BYTES * targets / helpers_shards);
        batches(stripes, least, |stripe| stripe.layout(self.code).stored_len() * targets / (2 * n))
    }

    async fn rebuild_batch(
        &self,
        atlas: &Atlas,
        axis: Axis,
        shards: Vec<Shard>,
        stripes: Vec<Stripe>,
        lost: &ShardSet,
    ) -> Result<(), Refusal> {
        let code = self.code;
        let (mut slivers, mut jobs) = (vec![], vec![]);
        for stripe in stripes {
            let targets = stripe.not_empty(code, axis, shards.iter().copied());
            let empty = shards.iter().filter(|shard| !targets.contains(shard));
            slivers.extend(empty.map(|&shard| Sliver { stripe, shard, axis, bytes: Bytes::new() }));
            if !targets.is_empty() {
                let rebuild = Rebuild::new(stripe.layout(code), axis, targets.len());
                jobs.push(Job { stripe, targets, rebuild, answered: vec![] });
            }
        }
        let call = |stripes, source: &Source| Symbols {
            volume: self.volume,
            axis,
            stripes,
            from: source.holding.shards.clone(),
            targets: shards.clone(),
            lost: source.news_of(lost),
        };
        for recalls in 0.. {
            while self.gather(atlas, axis, &mut jobs, call).await {}
            if recalls == RECALLS || jobs.iter().all(|job| job.rebuild.missing() == 0) {
                break;
            }
            atlas.recall(self.node.network.slack()).await;
        }

        let (done, short): (Vec<_>, Vec<_>) =
            jobs.into_iter().partition(|j| j.rebuild.missing() == 0);
        slivers.extend(background::run(move || decode(code, axis, done)).await?);
        self.write(slivers, Purpose::Rebuild).await?;
        if axis == Axis::Primary {
            for Job { stripe, targets, .. } in short {
                self.salvage_if_hopeless(atlas, stripe, &targets).await?;
            }
        }
        Ok(())
    }

    /// Asks just enough helpers to finish each job that can be finished. Returns whether it asked
    /// any: if one of them let it down, the next round asks another.
    async fn gather(
        &self,
        atlas: &Atlas,
        axis: Axis,
        jobs: &mut [Job],
        call: impl Fn(StripeSet, &Source) -> Symbols,
    ) -> bool {
        let (mut asks, mut bytes) = (BTreeMap::<usize, StripeSet>::new(), 0);
        for job in jobs.iter() {
            for (place, symbols) in self.helpers_for(atlas, axis, job) {
                asks.entry(place).or_default().insert(job.stripe.id.number);
                bytes += symbols * job.targets.len() * job.stripe.layout(self.code).symbol_len();
            }
        }
        let asked = !asks.is_empty();
        self.node.receiving.take(bytes).await;
        let mut answers = FuturesUnordered::new();
        for (place, mut stripes) in asks {
            stripes.optimize();
            let source = atlas.source(place);
            let call = call(stripes, source);
            answers.push(async move {
                let courier = &self.node.couriers.symbols;
                let answer = courier.ask(source.node, &source.peer, self.rota(atlas), call.clone());
                (place, answer.await, call)
            });
        }
        while let Some((place, answer, call)) = answers.next().await {
            match answer {
                Ok((gave, body)) if take(self.code, jobs, &call, &gave, &body).is_some() => {
                    let asked = |job: &&mut Job| call.stripes.contains(job.stripe.id.number);
                    jobs.iter_mut().filter(asked).for_each(|job| job.answered.push(place));
                }
                Err(wire::Error::Unreachable(_)) => atlas.source(place).leave_out(Repute::Silent),
                _ => atlas.source(place).leave_out(Repute::Failed),
            }
        }
        asked
    }

    /// The sources to ask next, each with how many of its shards will give symbols. None at all
    /// if there aren't enough, so that nothing is fetched in vain.
    fn helpers_for(&self, atlas: &Atlas, axis: Axis, job: &Job) -> Vec<(usize, usize)> {
        let (code, stripe) = (self.code, &job.stripe);
        let (mut helpers, mut covered, mut missing) =
            (vec![], ShardSet::default(), job.rebuild.missing());
        let sources = atlas.having(axis.other(), stripe.id.number, self.stalled >= SPARE_BUSY_FOR);
        for (place, source) in sources.filter(|(place, _)| !job.answered.contains(place)) {
            if missing == 0 {
                break;
            }
            let giving =
                stripe.not_empty(code, axis.other(), source.holding.shards.iter().copied());
            let useful = |shard: &&Shard| {
                !covered.contains(**shard) && job.rebuild.wants(stripe.sliver_on(code, **shard))
            };
            let useful = giving.iter().filter(useful).count();
            if useful > 0 {
                missing = missing.saturating_sub(useful);
                helpers.push((place, giving.len()));
                covered.extend(giving);
            }
        }
        if missing == 0 { helpers } else { vec![] }
    }
}

/// Adds one helper's symbols to the jobs, unless its answer doesn't add up.
fn take(code: Code, jobs: &mut [Job], call: &Symbols, gave: &Gave, mut body: &[u8]) -> Option<()> {
    let (mut given, mut roots) = (vec![], 0);
    for number in &call.stripes {
        let place = jobs.binary_search_by_key(&number, |job| job.stripe.id.number).ok()?;
        let Job { stripe, targets, .. } = &jobs[place];
        let len = targets.len() * stripe.layout(code).symbol_len();
        for shard in stripe.not_empty(code, call.axis.other(), call.from.iter().copied()) {
            if !gave.absent.contains(&(number, shard)) {
                given.push((place, stripe.sliver_on(code, shard), body.split_off(..len)?));
                roots = Gave::tally(roots, stripe);
            }
        }
    }
    if roots != gave.roots || !body.is_empty() {
        return None;
    }
    given
        .into_iter()
        .try_for_each(|(place, helper, symbols)| jobs[place].rebuild.add(helper, symbols).ok())
}

fn decode(code: Code, axis: Axis, jobs: Vec<Job>) -> Result<Vec<Sliver>, Refusal> {
    let (lost, rebuilds): (Vec<_>, Vec<_>) =
        jobs.into_iter().map(|job| ((job.stripe, job.targets), job.rebuild)).unzip();
    let rebuilt = redstuff::rebuild(&rebuilds).map_err(Refusal::invalid)?;
    let mut slivers = vec![];
    for ((stripe, targets), rebuilt) in lost.into_iter().zip(rebuilt) {
        for (shard, mut bytes) in targets.into_iter().zip(rebuilt) {
            bytes.truncate(stripe.bytes_on(code, axis, &[shard]));
            slivers.push(Sliver { stripe, shard, axis, bytes: bytes.into() });
        }
    }
    Ok(slivers)
}
