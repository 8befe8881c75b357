//! Getting a few rows of a stripe without their holders, from what helpers contribute.
//!
//! That costs the network and this process a few times the rows' own size at most, where decoding
//! costs the whole stripe.

use bytes::Bytes;
use erasure::{Plan, Reconstruction, SliverIndex};
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    Code, NodeId, Stripe,
    to_node::{DegradedRead, Fetch},
};
use wire::Peer;

use crate::compute;

/// The rows in order, or none if too few helpers answer, and the helpers that failed. The rows are
/// as unverified as any primary.
pub async fn rows(
    code: Code,
    stripe: Stripe,
    rows: &[SliverIndex],
    plan: &Plan,
    helpers: Vec<(NodeId, Peer, Vec<SliverIndex>)>,
) -> (Vec<Bytes>, Vec<(SliverIndex, NodeId)>) {
    let mut failed = vec![];
    let Some(mut sought) = Reconstruction::new(stripe.layout(code), rows, plan) else {
        return (vec![], failed);
    };
    let mut offered: usize = helpers.iter().map(|(_, _, slivers)| slivers.len()).sum();
    let ask = async |(node, peer, slivers): (NodeId, Peer, Vec<SliverIndex>)| {
        let shards = slivers.iter().map(|&sliver| stripe.shard_of(code, sliver)).collect();
        let call = DegradedRead { stripe, shards, rows: rows.iter().map(|row| row.0).collect() };
        let answer = peer.within(Fetch::WITHIN, peer.exchange(&call, vec![])).await;
        (node, slivers, answer.ok().and_then(Result::ok).unwrap_or_default())
    };
    let mut answers = FuturesUnordered::from_iter(helpers.into_iter().map(ask));
    while (1..=offered).contains(&sought.missing())
        && let Some((node, mut asked, (given, body))) = answers.next().await
    {
        offered -= asked.len();
        for (shard, contribution) in given.into_iter().zip(body.chunks(sought.contribution_len())) {
            let helper = stripe.sliver_on(code, shard);
            if sought.add(helper, contribution).is_ok() {
                asked.retain(|&it| it != helper);
            }
        }
        failed.extend(asked.into_iter().map(|sliver| (sliver, node)));
    }
    drop(answers);
    let rows = compute(move || sought.finish()).await.ok().and_then(Result::ok);
    (rows.into_iter().flatten().map(Bytes::from).collect(), failed)
}
