//! A survivor's side of a sum: it reads its own term, fetches the others, and sends the result.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use erasure::Sum;
use protocol::{
    Axis, Code, NodeId, Shard, Stripe, StripeId,
    to_node::{Fetch, Fetched, Portion},
    to_survivor::{AddUp, Recipe},
};

use crate::{
    Node,
    answer::{Answer, check_shards},
};

type Inputs = BTreeMap<(StripeId, Shard), Bytes>;

impl Node {
    /// A sum is left out if a term can't be had, or if it doesn't match the gateway's checksum.
    pub(crate) async fn add_up(self: Arc<Self>, call: AddUp, _: Bytes) -> Answer<Fetched> {
        let code = self.grid()?;
        let AddUp { recipes, addresses } = call;
        let shards = |it: &Recipe| Vec::from_iter(it.inputs().map(|it| it.0).chain([it.target]));
        let mut bytes = 0;
        for recipe in &recipes {
            let shards = shards(recipe);
            check_shards(code, &shards)?;
            bytes += recipe.stripe.bytes_on(code, Axis::Primary, &shards);
        }
        let _memory = self.healing.survivor.memory(bytes).await?;

        let fetches = fetches(&recipes);
        let most = fetches.iter().map(|(_, it)| it.bytes(code)).max().unwrap_or(0);
        let is_small = self.is_small(bytes, most);
        let fetch = async |node, fetch| {
            let peer = self.peer(node, addresses.get(&node)?);
            Some(self.fetch_for_job(node, &peer, fetch, is_small).await)
        };
        let calls = fetches.into_iter().map(|(node, it)| (node, fetch(node, it))).collect();
        let answers = self.healing.speeds.gather(calls, self.reading.time_for(most), |_, _| false);
        let slivers = answers.await.into_iter().filter_map(|(_, it)| it).flatten();
        let inputs: Inputs = slivers.map(|(stripe, shard, it)| ((stripe.id, shard), it)).collect();
        let sums = move || Vec::from_iter(recipes.iter().map(|recipe| sum(code, recipe, &inputs)));
        let sums = self.run_for_repair(sums).await?;
        let lens = sums.iter().map(|sum| sum.as_ref().map(|bytes| bytes.len() as u32));
        Ok((Fetched(lens.collect()), sums.into_iter().flatten().collect()))
    }
}

/// One call for each node, with its stripes in order.
fn fetches(recipes: &[Recipe]) -> Vec<(NodeId, Fetch)> {
    let mut wanted = BTreeMap::<NodeId, BTreeMap<StripeId, (Stripe, Vec<Shard>)>>::new();
    for recipe @ &Recipe { stripe, .. } in recipes {
        for (shard, node) in recipe.inputs() {
            let (_, shards) =
                wanted.entry(node).or_default().entry(stripe.id).or_insert((stripe, vec![]));
            if !shards.contains(&shard) {
                shards.push(shard);
            }
        }
    }
    let portion = Portion::Whole(Axis::Primary);
    let fetch =
        |stripes: BTreeMap<_, _>| Fetch { portion, wanted: stripes.into_values().collect() };
    wanted.into_iter().map(|(node, stripes)| (node, fetch(stripes))).collect()
}

fn sum(code: Code, recipe: &Recipe, inputs: &Inputs) -> Option<Bytes> {
    let stripe = recipe.stripe;
    let index = |shard| stripe.sliver_on(code, shard);
    let sum = Sum {
        target: index(recipe.target),
        terms: recipe.terms.iter().map(|&(shard, _)| index(shard)).collect(),
        checksums_from: index(recipe.checksums_from.0),
    };
    let input = |index| inputs.get(&(stripe.id, stripe.shard_of(code, index))).map(|it| &it[..]);
    sum.add_up(stripe.layout(code), &stripe.root.0, input).ok().map(Bytes::from)
}
