//! Copying slivers from a peer that has them.

use futures::{StreamExt, stream};
use protocol::{
    Axis, Code, Purpose, RpcError, Stripe,
    to_node::{Fetch, Handoff, Portion},
};
use store::Sliver;
use wire::Peer;

use super::{
    missing::MissingSet,
    pass::{Pass, batches},
};
use crate::line::Turn;

/// One batch can be waiting for the rate limit, one read, one sent and one synced, all at once.
const PIPELINE: usize = 4;

/// A batch is charged to the repair rate at both ends in turn, so at a low rate even one stripe's
/// slivers are cut up. But not finer than this, since each batch is rounded up to a block on the
/// disk.
const LEAST_BYTES: usize = 128 << 10;

impl Pass<'_> {
    pub(super) fn copy_batch_bytes(&self) -> usize {
        self.node.receiving.batch_bytes().max(LEAST_BYTES)
    }

    pub(super) async fn copy(&self, peer: Peer, missing: &MissingSet) {
        let code = self.code;
        let least = self.copy_batch_bytes();
        let fetches = self.pages(vec![missing.stripes()]).flat_map(|page| {
            let [primaries, secondaries] =
                Axis::BOTH.map(|axis| fetches(code, axis, &page, missing, least));
            // Stripe by stripe, so that what a crash leaves to rebuild is the same on both axes.
            let mut fetches: Vec<_> = primaries.chain(secondaries).collect();
            fetches.sort_by_key(|fetch| fetch.wanted[0].0.id);
            stream::iter(fetches)
        });
        let copy = |fetch: Fetch| {
            let point = self.point(fetch.wanted[0].0.id.number);
            self.batch(fetch.portion.axis(), point, fetch.bytes(code), |turn| {
                self.copy_batch(&peer, fetch, turn)
            })
        };
        fetches.for_each_concurrent(PIPELINE, copy).await;
    }

    async fn copy_batch(&self, peer: &Peer, fetch: Fetch, turn: Turn<'_>) -> Result<(), RpcError> {
        // Otherwise each volume would spend repair rate on a batch, only to find the same peer
        // down.
        if peer.is_down() {
            return Err(RpcError::unavailable("the node that it was copying from has gone"));
        }
        if self.has_yielded() {
            return Ok(());
        }
        let reservation = self.reserve(fetch.bytes(self.code)).await;
        drop(turn);
        let call = Handoff(fetch);
        let Some(answer) = self.until_it_yields(peer.exchange(&call, vec![])).await else {
            return Ok(());
        };
        let (fetched, body) = answer?;
        drop(reservation);
        let axis = call.0.portion.axis();
        let found = call.0.unpack(self.code, &fetched, body)?.into_iter();
        let slivers = found.map(|(stripe, shard, bytes)| Sliver { stripe, shard, axis, bytes });
        self.write(slivers.collect(), Purpose::Copy).await
    }
}

/// What is missing of these stripes on one axis, in batches of at least `least` bytes.
fn fetches(
    code: Code,
    axis: Axis,
    stripes: &[Stripe],
    missing: &MissingSet,
    least: usize,
) -> impl Iterator<Item = Fetch> + use<> {
    let slivers = stripes.iter().flat_map(|&stripe| {
        missing.shards_of(axis, stripe.id.number).into_iter().map(move |shard| (stripe, shard))
    });
    let batches = batches(slivers, least, |(stripe, shard)| stripe.bytes_on(code, axis, &[*shard]));
    batches.into_iter().map(move |batch| {
        let by_stripe = batch.chunk_by(|a, b| a.0.id == b.0.id);
        let wanted =
            by_stripe.map(|same| (same[0].0, same.iter().map(|&(_, shard)| shard).collect()));
        Fetch { portion: Portion::Whole(axis), wanted: wanted.collect() }
    })
}
