//! Primaries that pass their checksums, and yet have given a reader wrong bytes.
//!
//! One that was wrong before its checksum was made shows only against the stripe's root. Its holder
//! takes nobody's word for that: it decodes the stripe, and compares.

use std::sync::Arc;

use protocol::{Axis, Purpose, RpcError, Stripe, StripeSet, to_coordinator::GetRoster};
use store::Sliver;

use super::availability::AvailabilityMap;
use crate::{Node, helper_schedule::HelperSchedule, serve::unblock};

/// A report may be a lie, so these decodes get only one part in this many of the repair rate.
const SHARE: u32 = 4;

impl Node {
    /// One stripe at a time, and no queue: the next reader of a wrong sliver reports it again.
    pub(crate) async fn compare_with_decode(self: Arc<Self>, stripe: Stripe, held: Vec<Sliver>) {
        let Ok(_turn) = self.healing.comparing.try_lock() else { return };
        if let Err(why) = self.replace_wrong(stripe, held).await {
            tracing::warn!("stripe {}: can't check the primaries here: {why}", stripe.id);
        }
        self.receiving.take_share(stripe.tree_range().end, SHARE).await;
    }

    async fn replace_wrong(&self, stripe: Stripe, held: Vec<Sliver>) -> Result<(), RpcError> {
        let (volume, numbers) = (stripe.id.volume, StripeSet::from_iter([stripe.id.number]));
        let roster = self.coordinators.call(&GetRoster(volume)).await?;
        let mut availability = AvailabilityMap::new(volume, numbers, roster);
        availability.query_inventory(self, availability.everyone(), HelperSchedule::AT_ONCE).await;
        let shards = held.iter().map(|it| it.shard).collect();
        let right = self.decode_whole(&availability, stripe, Axis::Primary, shards).await?;
        for (right, _) in right.into_iter().zip(held).filter(|(a, b)| a.bytes != b.bytes) {
            let (store, shard) = (self.store.clone(), right.shard);
            tracing::error!("stripe {}: shard {shard} was wrong before its checksum", stripe.id);
            unblock(move || store.discard(stripe.id, shard, Axis::Primary)).await?;
            self.write(vec![right], Purpose::Rebuild).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
