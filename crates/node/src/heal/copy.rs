//! Copying slivers from a peer that has them.

use futures::{StreamExt, stream};
use protocol::{
    Axis, Purpose, Refusal, Stripe,
    to_node::{Fetch, Handoff},
};
use store::Sliver;
use wire::Peer;

use super::{Pass, batches, wants::Wants};

/// One batch can be paid for, one read, one sent and one synced, all at once.
const PIPELINE: usize = 4;

impl Pass<'_> {
    pub(super) async fn copy(&self, peer: Peer, wants: &Wants) {
        let code = self.code;
        let fetches = self.pages(vec![wants.stripes()]).flat_map(|page| {
            let weight = |stripe: &Stripe| {
                let bytes =
                    |axis| stripe.bytes_on(code, axis, &wants.shards_of(axis, stripe.id.number));
                bytes(Axis::Primary).max(bytes(Axis::Secondary))
            };
            let fetches = batches(page, self.node.receiving.batch_bytes(), weight)
                .into_iter()
                .flat_map(move |batch| {
                    Axis::BOTH.map(|axis| {
                        let wanted = batch
                            .iter()
                            .map(|&stripe| (stripe, wants.shards_of(axis, stripe.id.number)));
                        Fetch {
                            axis,
                            wanted: wanted.filter(|(_, shards)| !shards.is_empty()).collect(),
                        }
                    })
                });
            stream::iter(fetches.filter(|fetch| !fetch.wanted.is_empty()))
        });
        let copy = |fetch: Fetch| self.batch(fetch.bytes(code), self.copy_batch(&peer, fetch));
        fetches.for_each_concurrent(PIPELINE, copy).await;
    }

    async fn copy_batch(&self, peer: &Peer, fetch: Fetch) -> Result<(), Refusal> {
        self.node.receiving.take(fetch.bytes(self.code)).await;
        let call = Handoff(fetch);
        let (fetched, body) = peer.exchange(&call, vec![]).await?;
        let axis = call.0.axis;
        let found = call.0.unpack(self.code, &fetched, body)?.into_iter();
        let slivers = found.map(|(stripe, shard, bytes)| Sliver { stripe, shard, axis, bytes });
        self.write(slivers.collect(), Purpose::Copy).await
    }
}
