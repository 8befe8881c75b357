//! Asking only about the moving shards that a holder's own sums need.
//!
//! A week's change moves 80 shards of a volume, and a short repair's sums have a term on a few. To ask
//! both ends of the rest was most of the change's dials. So those are presumed to be with their leavers.

use std::collections::BTreeSet;

use protocol::{Code, Shard, ShardSet, Volume};

use super::plan::{AXIS, state_of};
use crate::{
    Node,
    heal::{availability::AvailabilityMap, missing::MissingSet},
};

/// More have terms on most shards, and enough bytes to be worth the dials.
const MOST_EXTENTS: usize = 64;

/// A term that proves lost brings a longer sum, with other terms.
const ROUNDS: usize = 6;

/// If so many of the terms are lost, and over half, it is a storm. Then holders must agree on what is
/// lost, to share their decodes.
const STORM_FROM: usize = 4;

/// As [`AvailabilityMap::query_unsettled`], for a pass that is to rebuild what is `missing`.
pub async fn query_for_sums(
    me: &Node,
    (code, volume): (Code, Volume),
    availability: &mut AvailabilityMap,
    missing: &MissingSet,
    mut suspect: ShardSet,
) {
    let is_short = missing.stripes().extents().count() <= MOST_EXTENTS
        && availability.shards_moving() <= code.tolerance();
    let mut checked = ShardSet::default();
    for _ in 0..if is_short { ROUNDS } else { 0 } {
        availability.query_unsettled_but_moves(me, &suspect).await;
        let Some(terms) = terms(code, volume, availability, missing, &checked) else { break };
        let new = Vec::from_iter(terms.iter().filter(|&it| availability.is_presumed_moving(it)));
        if new.is_empty() {
            return;
        }
        checked.extend(new.iter().copied());
        suspect.extend(new);
    }
    availability.query_unsettled(me, &suspect, &BTreeSet::new()).await;
}

/// The shards that its sums would read, going by each extent's first stripe. `None` if sums won't do.
fn terms(
    code: Code,
    volume: Volume,
    availability: &AvailabilityMap,
    missing: &MissingSet,
    checked: &ShardSet,
) -> Option<ShardSet> {
    let (stripes, mut terms) = (missing.stripes(), ShardSet::default());
    for (extent, _) in stripes.extents() {
        let number = stripes.within(extent..=extent).min()?;
        let lost = state_of(availability, number).lost();
        let found = checked.iter().filter(|&it| lost.contains(it)).count();
        if found >= STORM_FROM && 2 * found > checked.len() {
            return None;
        }
        let arrangement = code.arrangement(volume.0.into(), extent.0);
        let shard_of = |index| Shard(arrangement.shard_of(index));
        let mine = missing.shards_of(AXIS, number);
        let wanted = Vec::from_iter(mine.iter().map(|it| arrangement.sliver_on(it.0)));
        let has = |index| !lost.contains(shard_of(index)) && !wanted.contains(&index);
        for sum in code.sums(&wanted, has)? {
            terms.extend(sum.terms.into_iter().chain([sum.checksums_from]).map(shard_of));
        }
    }
    Some(terms)
}

#[cfg(test)]
mod tests {
    use std::{future::ready, sync::Arc};

    use protocol::{
        Epoch, Extent, Many, NodeId, RpcError, StripeSet,
        fleet::Contents,
        to_node::{Holding, InventoryQuery},
    };
    use wire::Router;

    use super::*;
    use crate::{answer::each, heal::stand_in};

    /// A moving shard's new holder has a number that is so much higher.
    const NEW: u32 = 1000;

    /// The holder of shard 0 rebuilds so many extents, while every twelfth shard moves. Gives the map, and
    /// the terms of its sums.
    async fn query(extents: u64, has_crashed: fn(u32) -> bool) -> (AvailabilityMap, ShardSet) {
        let code = Code::grid(1000, 100, 5).unwrap();
        let answer = move |InventoryQuery { node, stripes, .. }| {
            let lacks_primary = if node.0 >= NEW { stripes } else { StripeSet::new() };
            let shards = vec![Shard((node.0 % NEW) as u16)];
            ready(match node.0 < NEW && (node.0 == 0 || has_crashed(node.0 / 12)) {
                true => Err(RpcError::unavailable("it has crashed")),
                false => Ok((vec![Holding { shards, lacks_primary, ..<_>::default() }], vec![])),
            })
        };
        let peers = Router::new(Arc::new(()))
            .exchange(move |_, calls: Many<InventoryQuery>, _| each(calls, answer));
        let address = stand_in::serve(peers.build()).await;
        let mut roster = stand_in::first_roster(code, &address);
        roster.epoch = Epoch(2);
        for it in roster.assignments.iter_mut().step_by(12) {
            it.previous_holders.push(it.holder);
            (it.holder, it.since) = (NodeId(it.holder.0 + NEW), Epoch(2));
            it.contents = Contents::Arriving;
            roster.addresses.insert(it.holder, &address);
            roster.readable.insert(it.holder);
        }
        let mut missing = MissingSet::default();
        missing.add(AXIS, Shard(0), (0..extents).map(|it| Extent(it).stripe(0)).collect());
        let (node, own) = (stand_in::node(code, String::new()), ShardSet::from_iter([Shard(0)]));
        let mut map = AvailabilityMap::new(Volume(0), missing.stripes(), roster);
        query_for_sums(&node, (code, Volume(0)), &mut map, &missing, own).await;
        let terms = terms(code, Volume(0), &map, &missing, &ShardSet::default());
        (map, terms.unwrap_or_default())
    }

    #[tokio::test]
    async fn a_short_repair_asks_about_all_its_moving_terms_and_few_other_shards() {
        let (map, terms) = query(20, |nth| nth % 5 == 0).await;
        let moving = Vec::from_iter(terms.iter().filter(|it| it.0 % 12 == 0));
        assert!(!moving.is_empty());
        assert!(moving.iter().all(|it| map.has_answered(NodeId(it.0.into()))));
        assert!(map.asked().len() <= 40, "it asked {} of 168", map.asked().len());
    }

    #[tokio::test]
    async fn a_long_repair_and_a_storm_ask_about_every_moving_shard() {
        assert_eq!(query(65, |_| false).await.0.asked().len(), 168);
        assert_eq!(query(30, |_| true).await.0.asked().len(), 168);
    }
}
