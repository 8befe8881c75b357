use std::{
    future::ready,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use protocol::{
    Code, Many, Shard,
    to_coordinator::Roster,
    to_node::{FetchForDecode, Fetched, Holding, InventoryQuery, Recheck},
};
use tokio::time::Instant;
use wire::Router;

use super::*;
use crate::{answer::each, heal::stand_in};

/// All the other nodes.
struct Others {
    primaries: Vec<Bytes>,
    rechecks: AtomicUsize,
}

/// A node whose peers have a stripe, with these shards' primaries wrong.
async fn node_among(wrong: &[usize]) -> (Arc<Node>, Arc<Others>, Stripe, Roster) {
    let code = Code::grid(50, 10, 5).unwrap();
    let (stripe, mut primaries) = stand_in::stripe(code);
    for &row in wrong {
        let primary =
            &mut primaries[stripe.shard_of(code, code.indices().nth(row).unwrap()).index()];
        *primary = primary.iter().map(|byte| !byte).collect();
    }
    let others = Arc::new(Others { primaries, rechecks: 0.into() });
    let holding = |call: InventoryQuery| {
        let (shards, none) = (vec![Shard(call.node.0 as u16)], StripeSet::new());
        vec![Holding {
            shards,
            lacks_primary: none.clone(),
            lacks_secondary: none,
            ..Holding::default()
        }]
    };
    let peers = Router::new(others.clone())
        .exchange(move |_, calls: Many<InventoryQuery>, _| {
            each(calls, move |call| ready(Ok((holding(call), vec![]))))
        })
        .exchange(async |others: Arc<Others>, FetchForDecode(fetch), _| {
            let shards = fetch.wanted[0].1.iter();
            let body = Vec::from_iter(shards.map(|it| others.primaries[it.index()].clone()));
            Ok((Fetched(body.iter().map(|it| Some(it.len() as u32)).collect()), body))
        })
        .call(async |others: Arc<Others>, _: Recheck| {
            others.rechecks.fetch_add(1, Relaxed);
            Ok(())
        });
    let roster = stand_in::first_roster(code, &stand_in::serve(peers.build()).await);
    let coordinator = Router::new(Arc::new(roster.clone()))
        .call(|roster: Arc<Roster>, _: GetRoster| ready(Ok(Roster::clone(&roster))));
    let node = stand_in::node(code, stand_in::serve(coordinator.build()).await);
    node.reading.set_rate(1 << 30);
    (node, others, stripe, roster)
}

#[tokio::test]
async fn false_reports_take_only_a_share_of_the_repair_rate() {
    let (node, _, stripe, _) = node_among(&[]).await;
    node.receiving.set_rate(10 * stripe.tree_range().end as u64);
    let began = Instant::now();
    for _ in 0..5 {
        node.clone().compare_with_decode(stripe, vec![]).await;
    }
    assert!(began.elapsed() >= Duration::from_millis(1500), "{:?}", began.elapsed());
}

/// A decode does without two wrong primaries about one time in three, and so does the second, which
/// only finds whom to tell. So about one repair in five gets its slivers and tells nobody.
#[tokio::test]
async fn a_repair_keeps_its_slivers_though_it_cannot_find_whom_to_tell() {
    let (node, others, stripe, roster) = node_among(&[1, 2]).await;
    let numbers = StripeSet::from([stripe.id.number]);
    let mut availability = AvailabilityMap::new(stripe.id.volume, numbers, roster);
    availability.query_inventory(&node, availability.everyone(), HelperSchedule::AT_ONCE).await;
    let (mut has_told, mut has_kept) = (false, false);
    for _ in 0..300 {
        let made = node.decode_whole(&availability, stripe, Axis::Primary, vec![Shard(0)]).await;
        let told = others.rechecks.swap(0, Relaxed) > 0;
        (has_told, has_kept) = (has_told || told, has_kept || made.is_ok() && !told);
        if has_told && has_kept {
            return;
        }
    }
    panic!("told: {has_told}, kept without telling: {has_kept}");
}
