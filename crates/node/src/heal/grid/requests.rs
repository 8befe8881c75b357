//! From the plans for a page of stripes to the requests that carry them out.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter, mem,
};

use protocol::{Code, NodeId, Shard, ShardSet, Stripe, to_survivor::Recipe};

use super::plan::AXIS;
use crate::heal::pass::batches;

/// A survivor's terms count for this much less than a sum does, when a call is cut.
const TERMS_A_SUM: usize = 8;

/// Calls are joined up to this many sums. Each may cost a helper a seek.
const SUMS_A_CALL: usize = 64;

/// A sum counts as one for each so many bytes of its terms, since a survivor refuses a call that needs
/// more than all its memory.
const BYTES_A_SUM: usize = 2 << 20;

#[derive(Debug, PartialEq)]
pub enum Request {
    /// Calls whose results are stored together. A hard disk seeks three times for each write.
    AddUp(Vec<(NodeId, Vec<Recipe>)>),
    Decode {
        stripe: Stripe,
        wanted: Vec<Shard>,
        lost: ShardSet,
        /// Slow nodes, whose shards count as lost.
        left_out: BTreeSet<NodeId>,
    },
}

impl Request {
    /// The slivers that it is to bring.
    pub fn slivers(&self) -> Vec<(Stripe, Vec<Shard>)> {
        match self {
            Request::AddUp(calls) => {
                calls.iter().flat_map(|(_, recipes)| targets(recipes)).collect()
            }
            Request::Decode { stripe, wanted, .. } => vec![(*stripe, wanted.clone())],
        }
    }

    pub fn bytes(&self, code: Code) -> usize {
        bytes(code, self.slivers().into_iter())
    }

    /// What it counts for in the window: what it brings, or if that is more, what a decode has each of
    /// the volume's holders read. Otherwise a small holder could queue minutes of reads at large ones.
    pub fn weight(&self, code: Code, holders: usize) -> usize {
        match self {
            Request::AddUp(_) => self.bytes(code),
            Request::Decode { stripe, .. } => {
                self.bytes(code).max(stripe.tree_range().end / holders)
            }
        }
    }
}

pub fn bytes(code: Code, slivers: impl Iterator<Item = (Stripe, Vec<Shard>)>) -> usize {
    slivers.map(|(stripe, shards)| stripe.bytes_on(code, AXIS, &shards)).sum()
}

pub fn targets(recipes: &[Recipe]) -> impl Iterator<Item = (Stripe, Vec<Shard>)> {
    recipes.iter().map(|recipe| (recipe.stripe, vec![recipe.target]))
}

pub fn helpers(recipes: &[Recipe]) -> BTreeSet<NodeId> {
    recipes.iter().flat_map(Recipe::inputs).map(|(_, node)| node).collect()
}

/// An extent's sums, in a call for each survivor. One that is over `least` bytes is cut.
///
/// The sums for one shard all have the same helpers, and a window may hold only a few calls. So the
/// shards take turns, and within a turn the survivors do, or most helpers' rate would go unused.
pub fn calls(
    code: Code,
    sums: BTreeMap<NodeId, Vec<Recipe>>,
    least: usize,
) -> impl Iterator<Item = Request> {
    let weight = move |it: &Recipe| {
        it.stripe.bytes_on(code, AXIS, &[it.target]) * it.terms.len().div_ceil(TERMS_A_SUM)
    };
    let calls = sums.into_iter().flat_map(move |(survivor, mut recipes)| {
        recipes.sort_by_key(|recipe| recipe.target);
        batches(recipes, least, weight).into_iter().map(move |recipes| (survivor, recipes))
    });
    let calls = in_turns(calls.collect(), |(survivor, _)| *survivor);
    let calls = in_turns(calls, |(_, recipes)| recipes[0].target);
    calls.into_iter().map(|call| Request::AddUp(vec![call]))
}

/// The first with each key, then the second with each, and so on.
fn in_turns<T, K: Ord>(items: Vec<T>, key: impl Fn(&T) -> K) -> Vec<T> {
    let mut seen = BTreeMap::<K, usize>::new();
    let turn = |item| (*seen.entry(key(&item)).and_modify(|it| *it += 1).or_default(), item);
    let mut items = Vec::from_iter(items.into_iter().map(turn));
    items.sort_by_key(|(turn, _)| *turn);
    items.into_iter().map(|(_, item)| item).collect()
}

/// Merges requests for sums until they bring `least` bytes. Decodes are not held back.
pub fn merge(
    code: Code,
    mut requests: impl Iterator<Item = Request>,
    least: usize,
) -> impl Iterator<Item = Request> {
    let (mut merged, mut bytes) = (vec![], 0);
    iter::from_fn(move || {
        while bytes < least
            && let Some(request) = requests.next()
        {
            let more = request.bytes(code);
            let Request::AddUp(calls) = request else { return Some(request) };
            merged.extend(calls);
            bytes += more;
        }
        bytes = 0;
        (!merged.is_empty()).then(|| Request::AddUp(mem::take(&mut merged)))
    })
}

/// Joins the calls of one request that are for the same survivor, since a small blob's sum costs less
/// than a call does.
pub fn join(code: Code, calls: Vec<(NodeId, Vec<Recipe>)>) -> Vec<(NodeId, Vec<Recipe>)> {
    let by_survivor = group(code, calls, |it| it.0).into_iter();
    by_survivor.map(|it| (it[0].0, it.into_iter().flat_map(|it| it.1).collect())).collect()
}

/// Puts together the calls that have the same key and can be made as one, in the order of their first.
pub fn group<K: Ord>(
    code: Code,
    calls: Vec<(NodeId, Vec<Recipe>)>,
    key: impl Fn(&(NodeId, Vec<Recipe>)) -> K,
) -> Vec<Vec<(NodeId, Vec<Recipe>)>> {
    let (mut groups, mut last) = (Vec::<Vec<_>>::new(), BTreeMap::<K, (usize, usize)>::new());
    let weight = |it: &Recipe| {
        1 + it.stripe.bytes_on(code, AXIS, &[it.target]) * it.terms.len() / BYTES_A_SUM
    };
    for call in calls {
        let (key, more) = (key(&call), call.1.iter().map(weight).sum::<usize>());
        match last.get_mut(&key).filter(|(_, sums)| sums + more <= SUMS_A_CALL) {
            Some((at, sums)) => {
                *sums += more;
                groups[*at].push(call);
            }
            None => {
                last.insert(key, (groups.len(), more));
                groups.push(vec![call]);
            }
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use protocol::{Extent, Root, StripeId, Volume};

    use super::*;

    #[test]
    fn an_extent_is_one_call_and_several_are_one_write() {
        let code = Code::grid(1000, 100, 5).unwrap();
        let stripe = |extent, place| {
            let id = StripeId { volume: Volume(0), number: Extent(extent).stripe(place) };
            Stripe { id, root: Root([0; 32]), data_len: 23_000_000, manifest_len: 0 }
        };
        let sums = |extent, terms| {
            let (target, term) = (Shard(0), (Shard(1), NodeId(1)));
            let recipe = |place| Recipe {
                stripe: stripe(extent, place),
                target,
                terms: vec![term; terms],
                checksums_from: term,
            };
            Vec::from_iter(calls(
                code,
                [(NodeId(1), (0..32).map(recipe).collect())].into(),
                3 << 20,
            ))
        };
        let decode = Request::Decode {
            stripe: stripe(9, 0),
            wanted: vec![Shard(0)],
            lost: ShardSet::default(),
            left_out: BTreeSet::new(),
        };
        let requests = [sums(0, 4), vec![decode], sums(1, 4), sums(2, 4), sums(3, 28)];
        let shape = |request| match request {
            Request::AddUp(calls) => Vec::from_iter(calls.iter().map(|(_, recipes)| recipes.len())),
            Request::Decode { .. } => vec![],
        };
        let merged =
            Vec::from_iter(merge(code, requests.into_iter().flatten(), 3 << 20).map(shape));
        assert_eq!(merged, [vec![], vec![32, 32, 32], vec![21, 11]]);
    }

    #[test]
    fn the_calls_for_a_long_extent_go_to_every_shard_in_turn() {
        let (code, term) = (Code::grid(1000, 75, 10).unwrap(), (Shard(9), NodeId(9)));
        let recipes = |shards: [u16; 2]| {
            let recipe = |place, shard| {
                let id = StripeId { volume: Volume(0), number: Extent(0).stripe(place) };
                let stripe =
                    Stripe { id, root: Root([0; 32]), data_len: 23_000_000, manifest_len: 0 };
                Recipe { stripe, target: Shard(shard), terms: vec![term; 9], checksums_from: term }
            };
            Vec::from_iter((0..32).flat_map(|place| shards.map(|shard| recipe(place, shard))))
        };
        let sums = [(NodeId(1), recipes([0, 1])), (NodeId(2), recipes([2, 3]))];
        let calls = Vec::from_iter(calls(code, sums.into(), 128 << 10).map(|it| it.slivers()));
        assert_eq!(Vec::from_iter(calls[..4].iter().map(|it| it[0].1[0].0)), [0, 2, 1, 3]);
        let asked = BTreeSet::from_iter(calls.iter().flatten().map(|it| (it.0.id, it.1[0])));
        assert_eq!((asked.len(), calls.concat().len()), (128, 128));
    }

    #[test]
    fn a_decode_for_one_shard_counts_for_what_large_helpers_read() {
        let code = Code::grid(1000, 100, 5).unwrap();
        let id = StripeId { volume: Volume(0), number: Extent(0).stripe(0) };
        let stripe = Stripe { id, root: Root([0; 32]), data_len: 23_000_000, manifest_len: 0 };
        let (lost, left_out) = Default::default();
        let decode = Request::Decode { stripe, wanted: vec![Shard(0)], lost, left_out };
        assert_eq!(decode.weight(code, 1000), decode.bytes(code));
        assert!(decode.weight(code, 10) >= 2_300_000);
    }

    #[test]
    fn long_sums_are_not_joined_into_more_than_a_survivor_takes() {
        let (code, term) = (Code::grid(1000, 75, 10).unwrap(), (Shard(1), NodeId(1)));
        let joined = |terms| {
            let call = |extent| {
                let id = StripeId { volume: Volume(0), number: Extent(extent).stripe(0) };
                let stripe =
                    Stripe { id, root: Root([0; 32]), data_len: 23_000_000, manifest_len: 0 };
                let (target, terms) = (Shard(0), vec![term; terms]);
                (NodeId(1), vec![Recipe { stripe, target, terms, checksums_from: term }])
            };
            join(code, (0..64).map(call).collect())
        };
        assert_eq!(joined(9).len(), 1);
        let calls = joined(249);
        assert_eq!(calls.iter().map(|it| it.1.len()).sum::<usize>(), 64);
        for (_, recipes) in calls {
            assert!(bytes(code, targets(&recipes)) * (249 + 2) <= 256 << 20);
        }
    }
}
