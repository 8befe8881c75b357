//! A stripe that is too damaged for a decode is not lost if its holders can add up enough for one.

use erasure::SliverIndex;
use protocol::{Code, Shard, ShardSet, StripeSet};
use tokio::task::yield_now;

use super::plan::AXIS;
use crate::heal::{availability::AvailabilityMap, pass::Pass};

impl Pass<'_> {
    /// Those of these stripes that can be decoded once the holders that have answered have made their
    /// sums. The others are lost at once, or one holder with a full disk would hold a change up for good.
    ///
    /// It tries none that 3f shards have lost. Sums seldom save those, and in an outage they are all.
    pub(in crate::heal) async fn saved_by_sums(
        &self,
        availability: &AvailabilityMap,
        stripes: &StripeSet,
    ) -> StripeSet {
        let (code, mut found) = (self.code, StripeSet::new());
        if stripes.is_empty() || code.scheme().column().is_none() {
            return found;
        }
        let (losses, unknown) = (availability.losses(AXIS), availability.unknown_shards());
        let tiers = losses.tiers(stripes.clone());
        let near = tiers.range(..3 * code.tolerance() + unknown.len());
        let near = near.fold(StripeSet::new(), |all, it| all | it.1);
        for extent in Vec::from_iter(near.extents().map(|(extent, _)| extent)) {
            let arrangement = code.arrangement(self.volume.0.into(), extent.0);
            let shard_of = |index| Shard(arrangement.shard_of(index));
            let is_wanted = |index| availability.has_answered(availability.holder(shard_of(index)));
            let is_saved = |lost: &ShardSet| {
                let has =
                    |index| !lost.contains(shard_of(index)) || unknown.contains(shard_of(index));
                sums_lead_to_a_decode(code, has, is_wanted)
            };
            let numbers = near.within(extent..=extent);
            let lost = Vec::from_iter(numbers.iter().map(|number| (number, losses.of(number))));
            let alike = lost.chunk_by(|a, b| a.1 == b.1);
            found.extend(alike.filter(|it| is_saved(&it[0].1)).flatten().map(|it| it.0));
            // An extent that is lost takes milliseconds.
            yield_now().await;
        }
        found
    }
}

/// One sum can make another possible, by bringing back its column's checksums.
fn sums_lead_to_a_decode(
    code: Code,
    has: impl Fn(SliverIndex) -> bool,
    is_wanted: impl Fn(SliverIndex) -> bool,
) -> bool {
    let mut has = Vec::from_iter(code.indices().map(has));
    let (mut lost, mut before) = (has.iter().filter(|&&it| !it).count(), usize::MAX);
    while lost < std::mem::replace(&mut before, lost) {
        for index in code.indices() {
            if lost <= 2 * code.tolerance() {
                return true;
            } else if !has[index.position()]
                && is_wanted(index)
                && code.sums(&[index], |it| has[it.position()]).is_some()
            {
                (has[index.position()], lost) = (true, lost - 1);
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_keeps_a_stripe_from_being_lost_only_if_it_leads_to_a_decode() {
        let code = Code::grid(1000, 100, 5).unwrap();
        // Of 40 whole columns, which are 2f slivers, none has a sum. Slivers 100 and 130 have one each.
        for (columns, dead_holder, is_saved) in [(40, 0, true), (41, 0, false), (40, 130, false)] {
            let has = |it: SliverIndex| it.0 % 200 >= columns && ![100, 130].contains(&it.0);
            let found = sums_lead_to_a_decode(code, has, |it| it.0 != dead_holder);
            assert_eq!(found, is_saved, "{columns} columns, and {dead_holder} is dead");
        }
    }
}
