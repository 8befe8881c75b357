//! Finding out which stripe each number stands for.
//!
//! A ledger that has gone back leases numbers twice. A node that missed the certified stripe then
//! keeps a *stray*: a sliver of the refused one, under the same number. So every copy is asked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::try_join_all;
use protocol::{
    Root, Shard, Slice, Stripe, StripeNumber, StripeSet, Volume,
    to_node::{HeldPage, Identify, SumRoots},
};

use crate::nodes::Node;

/// A page of each slice that one node has of a volume.
pub struct Copies<'a> {
    pub node: &'a Node,
    /// Its slivers can be read, but count for nothing.
    pub is_source: bool,
    pub pages: Vec<HeldPage>,
}

pub struct Identified {
    /// The one that most shards have.
    pub stripe: Stripe,
    /// The others, each with how many shards have it.
    pub strays: Vec<(Stripe, usize)>,
}

type Stripes = BTreeMap<StripeNumber, Stripe>;

/// Takes the strays out of `copies`. Numbers that no node can describe are left out.
pub async fn identify(
    volume: Volume,
    copies: &mut [Copies<'_>],
    numbers: StripeSet,
) -> Result<Vec<Identified>> {
    let guesses = guess(volume, copies, numbers).await?;
    let all = (guesses.keys().copied().collect(), SumRoots::of(guesses.values()));
    let dissents =
        try_join_all(copies.iter().map(|it| dissent(volume, it, &guesses, &all))).await?;
    let dissents = Vec::from_iter(dissents.into_iter().flatten());
    let disputed = BTreeSet::from_iter(dissents.iter().flat_map(Stripes::keys));
    let mut pages = Vec::from_iter(copies.iter_mut().flat_map(|it| &mut it.pages).zip(&dissents));

    let settle = |(number, guess): (StripeNumber, Stripe)| {
        if !disputed.contains(&number) {
            return Identified { stripe: guess, strays: vec![] };
        }
        let word = |dissent: &Stripes| *dissent.get(&number).unwrap_or(&guess);
        let mut votes = BTreeMap::<Root, (Stripe, BTreeSet<Shard>)>::new();
        for (page, dissent) in &pages {
            if page.primaries.contains(number) || page.secondaries.contains(number) {
                let stripe = word(dissent);
                votes.entry(stripe.root).or_insert((stripe, [].into())).1.insert(page.shard);
            }
        }
        let mut votes = Vec::from_iter(votes.into_values().map(|(it, shards)| (it, shards.len())));
        votes.sort_by_key(|&(_, shards)| shards);
        let (stripe, _) = votes.pop().expect("some copy has dissented");
        for (page, _) in pages.iter_mut().filter(|(_, dissent)| word(dissent) != stripe) {
            page.primaries.remove(number);
            page.secondaries.remove(number);
        }
        Identified { stripe, strays: votes }
    };
    Ok(guesses.into_iter().map(settle).collect())
}

/// Asks one copy about each number.
async fn guess(volume: Volume, copies: &[Copies<'_>], mut unknown: StripeSet) -> Result<Stripes> {
    let mut stripes = Stripes::new();
    // From a node drawn at random, so that the answers spread over the network.
    let (before, after) = copies.split_at(rand::random_range(0..copies.len()));
    for Copies { node, pages, .. } in after.iter().chain(before) {
        for page in pages {
            if unknown.is_empty() {
                return Ok(stripes);
            }
            let Some(call) = about(node, volume, page, &unknown) else { continue };
            let found = node.call(&call).await?.into_iter();
            let found = found.filter(|it| unknown.remove(it.id.number));
            stripes.extend(found.map(|it| (it.id.number, it)));
        }
    }
    Ok(stripes)
}

/// For each of a node's pages, the stripes that it has in the place of those guessed. Nearly
/// every page has all the numbers, so their sum is worked out once.
async fn dissent(
    volume: Volume,
    copies: &Copies<'_>,
    guesses: &Stripes,
    (numbers, whole): &(StripeSet, u64),
) -> Result<Vec<Stripes>> {
    let mut dissents = vec![];
    for page in &copies.pages {
        let mut others = vec![];
        if let Some(of) = about(copies.node, volume, page, numbers) {
            let expected = match of.stripes == *numbers {
                true => *whole,
                false => SumRoots::of(of.stripes.iter().map(|number| &guesses[&number])),
            };
            let call = SumRoots { of };
            if copies.node.call(&call).await? != expected {
                others = copies.node.call(&call.of).await?;
                others.retain(|it| guesses.get(&it.id.number).is_some_and(|guess| guess != it));
            }
        }
        dissents.push(others.into_iter().map(|it| (it.id.number, it)).collect());
    }
    Ok(dissents)
}

/// Those of these numbers that a page has, if any.
fn about(node: &Node, volume: Volume, page: &HeldPage, numbers: &StripeSet) -> Option<Identify> {
    let stripes = numbers & &(&page.primaries | &page.secondaries);
    (!stripes.is_empty()).then(|| Identify {
        slice: Slice { volume, shard: page.shard },
        stripes,
        name: node.profile.name.clone(),
        high_water_mark: node.high_water_mark,
    })
}
