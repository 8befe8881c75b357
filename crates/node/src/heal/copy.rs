//! Copying slivers from a peer that has them.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use protocol::{
    Axis, Code, Purpose, RpcError, Shard, Stripe,
    to_node::{Fetch, Handoff, Portion},
};
use store::{DiskKind, Sliver};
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

/// A hard disk copies a *run* at a time: this much of one slice, which lies in one file at both ends.
/// Four fit in the memory for batches, and each is one step of the store's writer.
const RUN_BYTES: usize = 15 << 20;

impl Pass<'_> {
    pub(super) fn batch_bytes(&self) -> usize {
        self.node.receiving.batch_bytes().max(LEAST_BYTES)
    }

    /// At a low rate the disk has time for seeks, and a run would show no progress for too long.
    fn copies_runs(&self) -> bool {
        self.node.store.kind() == DiskKind::Hdd
            && self.node.receiving.step_up_to(RUN_BYTES) == RUN_BYTES
    }

    pub(super) fn copy_batch_bytes(&self) -> usize {
        if self.copies_runs() { RUN_BYTES } else { self.batch_bytes() }
    }

    pub(super) async fn copy(&self, peer: Peer, missing: &MissingSet) {
        let code = self.code;
        let fetches = self.pages(vec![missing.stripes()]).flat_map(|page| {
            let (least, in_runs) = (self.copy_batch_bytes(), self.copies_runs());
            let [primaries, secondaries] =
                Axis::BOTH.map(|axis| fetches(code, axis, &page, missing, least, in_runs));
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
        let (scheduler, rate) = (&self.node.healing.scheduler, &self.node.receiving);
        let bytes = fetch.bytes(self.code);
        rate.take(self.node.pacer.surcharge(bytes)).await;
        let reservation = scheduler.reserve_copy(bytes, rate).await;
        drop(turn);
        // The source may have other successors' batches to read first.
        let (queued, call) = (PIPELINE * self.batch_bytes(), Handoff(fetch));
        let Some(answer) = self.until_it_yields(queued, peer.exchange(&call, vec![])).await else {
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
    in_runs: bool,
) -> impl Iterator<Item = Fetch> + use<> {
    let slivers = stripes.iter().flat_map(|&stripe| {
        missing.shards_of(axis, stripe.id.number).into_iter().map(move |shard| (stripe, shard))
    });
    let mut groups = BTreeMap::<Option<Shard>, Vec<_>>::new();
    slivers.for_each(|it| groups.entry(in_runs.then_some(it.1)).or_default().push(it));
    let weight = move |(stripe, shard): &(Stripe, Shard)| stripe.bytes_on(code, axis, &[*shard]);
    let batches = groups.into_values().flat_map(move |group| batches(group, least, weight));
    batches.map(move |batch| {
        let by_stripe = batch.chunk_by(|a, b| a.0.id == b.0.id);
        let wanted =
            by_stripe.map(|same| (same[0].0, same.iter().map(|&(_, shard)| shard).collect()));
        Fetch { portion: Portion::Whole(axis), wanted: wanted.collect() }
    })
}

#[cfg(test)]
mod tests {
    use protocol::{Extent, Root, StripeId, Volume};

    use super::*;

    #[test]
    fn a_run_is_of_one_slice_and_a_batch_of_whole_stripes() {
        let code = Code::grid(1000, 100, 5).unwrap();
        let stripe = |nth: u64| {
            let id =
                StripeId { volume: Volume(0), number: Extent(nth / 32).stripe(nth as u8 % 32) };
            Stripe { id, root: Root([0; 32]), data_len: 23_000_000, manifest_len: 0 }
        };
        let (stripes, mut missing) = (Vec::from_iter((0..700).map(stripe)), MissingSet::default());
        for shard in [Shard(3), Shard(8)] {
            missing.add(Axis::Primary, shard, stripes.iter().map(|it| it.id.number).collect());
        }
        let shapes = |in_runs| {
            let fetches = fetches(code, Axis::Primary, &stripes, &missing, RUN_BYTES, in_runs);
            let shape = |it: Fetch| {
                let shards = it.wanted.iter().flat_map(|(_, shards)| shards.iter().map(|it| it.0));
                Vec::from_iter(std::collections::BTreeSet::from_iter(shards))
            };
            Vec::from_iter(fetches.map(shape))
        };
        assert_eq!(shapes(true), [[3], [3], [8], [8]]);
        assert_eq!(shapes(false), [[3, 8]; 4]);
    }
}
