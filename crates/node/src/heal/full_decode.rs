//! The last resort: fetching a whole stripe to get a few slivers of it.

use futures::future::try_join_all;
use protocol::{
    Axis, Purpose, RpcError, Shard, ShardSet, Stripe, Tree,
    to_node::{Fetch, FetchForDecode, Portion},
};
use store::Sliver;

use super::{availability::AvailabilityMap, pass::Pass};
use crate::background;

impl Pass<'_> {
    pub(super) async fn full_decode(
        &self,
        availability: &AvailabilityMap,
        stripe: Stripe,
        axis: Axis,
        targets: Vec<Shard>,
    ) -> Result<(), RpcError> {
        let code = self.code;
        if self.is_over() {
            return Ok(());
        }
        let layout = stripe.layout(code);
        let (mut calls, mut covered) = (vec![], ShardSet::default());
        for (_, source) in availability.having(Axis::Primary, stripe.id.number, true) {
            let shards = source.holding.shards.iter().copied();
            let shards = shards.filter(|&it| layout.primary_len(stripe.sliver_on(code, it)) > 0);
            let fresh = shards.filter(|&shard| !covered.contains(shard));
            let shards = Vec::from_iter(fresh.take(layout.primaries_needed() - covered.len()));
            if !shards.is_empty() {
                covered.extend(shards.iter().copied());
                calls.push((
                    &source.peer,
                    FetchForDecode(Fetch {
                        portion: Portion::Primary,
                        wanted: vec![(stripe, shards)],
                    }),
                ));
            }
        }
        if covered.len() < layout.primaries_needed() {
            return Ok(()); // Not until some node comes back.
        }

        let reservation =
            self.reserve(calls.iter().map(|(_, call)| call.0.bytes(code)).sum()).await;
        let fetches = calls.iter().map(async |(peer, call)| {
            let (fetched, body) = peer.exchange(call, vec![]).await?;
            call.0.unpack(code, &fetched, body)
        });
        let primaries = try_join_all(fetches).await?.concat();
        drop(reservation);
        let slivers = background::run(move || {
            let numbered = primaries
                .iter()
                .map(|(_, shard, bytes)| (stripe.sliver_on(code, *shard), &bytes[..]));
            let payload = layout.decode(numbered).map_err(RpcError::unavailable)?;
            Tree::check_payload(&stripe, &payload).map_err(RpcError::unavailable)?;
            let alone = |&shard| vec![(axis, stripe.sliver_on(code, shard))];
            let made = layout.encode(
                &stripe.root.0,
                &payload,
                &Vec::from_iter(targets.iter().map(alone)),
                erasure::WorkerPool::ALONE,
            );
            let slivers = targets.into_iter().zip(made).map(|(shard, bytes)| Sliver {
                stripe,
                shard,
                axis,
                bytes: bytes.into(),
            });
            Ok::<_, RpcError>(slivers.collect())
        });
        let slivers = slivers.await?;
        self.node.counts.decoded_whole_stripe();
        self.write(slivers, Purpose::Rebuild).await
    }
}
