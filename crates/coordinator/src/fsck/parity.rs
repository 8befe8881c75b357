//! Finding slivers that were wrong before their checksums were made.
//!
//! No node can tell that alone. So the holders summarize their slivers, and the summaries must
//! obey the code. Where they don't, the suspects decode the stripe, and its root decides.

use std::collections::{BTreeMap, BTreeSet};

use erasure::Summaries;
use futures::future::join_all;
use protocol::{
    Axis, Call, Extent, NodeId, Shard, Stripe, StripeId, StripeSet, Volume,
    fleet::Fleet,
    parity::{Compare, ExtentSummary, Summarize},
};

/// The nodes that had a wrong sliver of each stripe, or are suspected and could not tell.
pub type WrongSlivers = BTreeMap<StripeId, BTreeSet<NodeId>>;

/// How a job calls the nodes.
pub trait Nodes {
    /// `None` if it has given no answer.
    fn ask<C: Call>(&self, node: NodeId, call: C) -> impl Future<Output = Option<C::Reply>> + Send;
}

pub struct ParityCheck<'a, N> {
    fleet: &'a Fleet,
    nodes: N,
    /// The nodes that have failed to summarize, and are not asked again.
    pub silent: BTreeSet<NodeId>,
    pub wrong: WrongSlivers,
}

impl<'a, N: Nodes> ParityCheck<'a, N> {
    pub fn new(fleet: &'a Fleet, nodes: N, silent: BTreeSet<NodeId>) -> Self {
        ParityCheck { fleet, nodes, silent, wrong: BTreeMap::new() }
    }

    pub async fn check(&mut self, stripes: impl Iterator<Item = Stripe>) {
        let mut extents = BTreeMap::<Volume, BTreeMap<Extent, Vec<Stripe>>>::new();
        for stripe @ Stripe { id: StripeId { volume, number }, .. } in stripes {
            extents.entry(volume).or_default().entry(number.extent()).or_default().push(stripe);
        }
        for (volume, extents) in extents {
            for page in Vec::from_iter(extents.into_values()).chunks(Summarize::MOST_EXTENTS) {
                let stripes = page.concat();
                let faulty = self.suspects(volume, &stripes).await;
                for stripe in stripes {
                    if faulty.contains_key(&stripe.id.number.extent()) {
                        self.check_alone(stripe).await;
                    }
                }
            }
        }
    }

    async fn check_alone(&mut self, stripe: Stripe) {
        let (volume, mut calls) = (stripe.id.volume, BTreeMap::<_, Vec<Shard>>::new());
        for (axis, shard) in self.suspects(volume, &[stripe]).await.into_values().flatten() {
            let holder = self.fleet.assignments(volume)[shard.index()].holder;
            calls.entry((holder, axis)).or_default().push(shard);
        }
        // One at a time, so that each decodes from what the others have mended.
        for ((node, axis), shards) in calls {
            let replaced = self.nodes.ask(node, Compare { node, stripe, axis, shards }).await;
            if replaced.is_none_or(|shards| !shards.is_empty()) {
                self.wrong.entry(stripe.id).or_default().insert(node);
            }
        }
    }

    /// Only of the extents that have any.
    async fn suspects(
        &mut self,
        volume: Volume,
        stripes: &[Stripe],
    ) -> BTreeMap<Extent, Vec<(Axis, Shard)>> {
        let (code, assignments) = (self.fleet.code, self.fleet.assignments(volume));
        let numbers = StripeSet::from_iter(stripes.iter().map(|it| it.id.number));
        let holders = &BTreeSet::from_iter(assignments.iter().map(|it| it.holder)) - &self.silent;
        let calls = holders.iter().map(|&node| {
            self.nodes.ask(node, Summarize { node, volume, stripes: numbers.clone() })
        });
        let answers = join_all(calls).await;
        // Any stripe of an extent says where the slivers of all lie.
        let places = BTreeMap::from_iter(stripes.iter().map(|it| (it.id.number.extent(), it)));
        let mut extents = BTreeMap::new();
        for (node, answer) in holders.into_iter().zip(answers) {
            self.silent.extend(answer.is_none().then_some(node));
            for ExtentSummary { extent, shard, axis, summary } in answer.into_iter().flatten() {
                if assignments.get(shard.index()).is_some_and(|it| it.holder == node)
                    && let Some(stripe) = places.get(&extent)
                {
                    let summaries = extents.entry(extent).or_insert_with(|| Summaries::new(code));
                    summaries.insert(axis, stripe.sliver_on(code, shard), summary);
                }
            }
        }
        let suspects = extents.into_iter().map(|(extent, summaries)| {
            let on_shard = |(axis, index)| (axis, places[&extent].shard_of(code, index));
            (extent, Vec::from_iter(summaries.suspects().into_iter().map(on_shard)))
        });
        suspects.filter(|(_, suspects)| !suspects.is_empty()).collect()
    }
}
