//! A stripe that is too damaged for a decode is not lost while a holder can still add up its sliver.

use protocol::{Shard, ShardSet, StripeSet};
use tokio::task::yield_now;

use super::AXIS;
use crate::heal::{availability::AvailabilityMap, pass::Pass};

impl Pass<'_> {
    /// Those of these stripes of which a holder that has answered lacks a sliver that has a sum.
    ///
    /// It tries none that 3f shards have lost. Sums would not save those, and in an outage they are all.
    pub(in crate::heal) async fn with_sums_left(
        &self,
        availability: &AvailabilityMap,
        stripes: &StripeSet,
    ) -> StripeSet {
        let (code, mut found) = (self.code, StripeSet::new());
        if stripes.is_empty() || code.scheme().column().is_none() {
            return found;
        }
        let losses = availability.losses(AXIS);
        let tiers = losses.tiers(stripes.clone());
        let near = tiers.range(..3 * code.tolerance()).fold(StripeSet::new(), |all, it| all | it.1);
        for extent in Vec::from_iter(near.extents().map(|(extent, _)| extent)) {
            let arrangement = code.arrangement(self.volume.0.into(), extent.0);
            let has_a_sum = |lost: &ShardSet| {
                let has = |index| !lost.contains(Shard(arrangement.shard_of(index)));
                lost.iter()
                    .filter(|&shard| availability.has_answered(availability.holder(shard)))
                    .any(|shard| code.sums(&[arrangement.sliver_on(shard.0)], has).is_some())
            };
            let numbers = near.within(extent..=extent);
            let lost = Vec::from_iter(numbers.iter().map(|number| (number, losses.of(number))));
            let alike = lost.chunk_by(|a, b| a.1 == b.1);
            found.extend(alike.filter(|it| has_a_sum(&it[0].1)).flatten().map(|it| it.0));
            // An extent with no sum takes milliseconds.
            yield_now().await;
        }
        found
    }
}
