//! Slivers that pass their checksums, and yet have given a reader wrong bytes, or `fsck` wrong parity.
//!
//! One that was wrong before its checksum was made shows only against the stripe's root. Its holder
//! takes nobody's word for that: it decodes the stripe, and compares.

use std::sync::Arc;

use protocol::{
    Axis, Purpose, RpcError, Shard, Stripe, StripeSet, parity::Compare, to_coordinator::GetRoster,
};
use store::Sliver;

use super::availability::AvailabilityMap;
use crate::{
    Node,
    answer::{distinct, fits_a_reply},
    helper_schedule::HelperSchedule,
    serve::{read_verified, unblock},
};

/// A report may be a lie, so these decodes get only one part in this many of the repair rate.
const SHARE: u32 = 4;

impl Node {
    /// One stripe at a time, and no queue: the next reader of a wrong sliver reports it again.
    pub(crate) async fn compare_with_decode(self: Arc<Self>, stripe: Stripe, held: Vec<Sliver>) {
        let Ok(_turn) = self.healing.comparing.try_lock() else { return };
        if let Err(why) = self.replace_wrong(stripe, Axis::Primary, held).await {
            tracing::warn!("stripe {}: can't check the primaries here: {why}", stripe.id);
        }
        self.receiving.take_share(stripe.tree_range().end, SHARE).await;
    }

    pub(crate) async fn compare(self: Arc<Self>, call: Compare) -> Result<Vec<Shard>, RpcError> {
        let Compare { node, stripe, axis, shards } = call;
        let (code, store) = (self.joined_as(node)?.code, self.store.clone());
        distinct(&shards)?;
        fits_a_reply(stripe.bytes_on(code, axis, &shards))?;
        let read = move || {
            let read = read_verified(&store, code, &stripe, axis, &shards, Purpose::Scrub);
            let sliver = |(shard, bytes): (_, Option<_>)| {
                Some(Sliver { stripe, shard, axis, bytes: bytes? })
            };
            shards.into_iter().zip(read).map(sliver).collect::<Option<Vec<_>>>()
        };
        let held = self.read_for_repair(read).await?.filter(|held| !held.is_empty());
        let held = held.ok_or_else(|| RpcError::unavailable("the node lacks those slivers"))?;
        self.replace_wrong(stripe, axis, held).await
    }

    /// Gives the shards whose slivers it has replaced.
    async fn replace_wrong(
        &self,
        stripe: Stripe,
        axis: Axis,
        held: Vec<Sliver>,
    ) -> Result<Vec<Shard>, RpcError> {
        let (volume, numbers) = (stripe.id.volume, StripeSet::from_iter([stripe.id.number]));
        let roster = self.coordinators.call(&GetRoster(volume)).await?;
        let mut availability = AvailabilityMap::new(volume, numbers, roster);
        availability.query_inventory(self, availability.everyone(), HelperSchedule::AT_ONCE).await;
        let shards = held.iter().map(|it| it.shard).collect();
        let right = self.decode_whole(&availability, stripe, axis, shards).await?;
        let mut replaced = vec![];
        for (right, _) in right.into_iter().zip(held).filter(|(a, b)| a.bytes != b.bytes) {
            let (store, shard) = (self.store.clone(), right.shard);
            tracing::error!("stripe {}: shard {shard} was wrong before its checksum", stripe.id);
            unblock(move || store.discard(stripe.id, shard, axis)).await?;
            self.write(vec![right], Purpose::Rebuild).await?;
            replaced.push(shard);
        }
        Ok(replaced)
    }
}

#[cfg(test)]
mod tests;
