//! Counting, for each stripe of a volume, the shards that have lost it.

use std::collections::BTreeMap;

use crate::{Shard, ShardSet, StripeSet};

/// The shards of which anything is lost, and what.
#[derive(Default)]
pub struct Losses(Vec<(Shard, StripeSet)>);

impl Losses {
    pub fn add(&mut self, shard: Shard, lost: StripeSet) {
        if !lost.is_empty() {
            self.0.push((shard, lost));
        }
    }

    pub fn shards(&self) -> ShardSet {
        self.0.iter().map(|&(shard, _)| shard).collect()
    }

    /// The shards that have lost this stripe.
    pub fn of(&self, number: crate::StripeNumber) -> ShardSet {
        self.0.iter().filter(|(_, lost)| lost.contains(number)).map(|&(shard, _)| shard).collect()
    }

    /// Sorts stripes by how many shards have lost them, without visiting them one by one.
    pub fn tiers(&self, stripes: StripeSet) -> BTreeMap<usize, StripeSet> {
        let mut tiers = BTreeMap::from([(0, stripes)]);
        for (_, lost) in &self.0 {
            for (count, tier) in std::mem::take(&mut tiers) {
                for (count, part) in [(count + 1, &tier & lost), (count, tier - lost)] {
                    if !part.is_empty() {
                        *tiers.entry(count).or_default() |= part;
                    }
                }
            }
        }
        tiers
    }

    /// The order in which to heal stripes: those that have lost the most first. Those that have
    /// lost more than `survivable` go last, so that they can't hold up the rest. Those that have
    /// lost no more than is `tolerated` go together, so that all who heal them keep to one order.
    pub fn least_margin_first(
        &self,
        stripes: StripeSet,
        tolerated: usize,
        survivable: usize,
    ) -> Vec<StripeSet> {
        let mut tiers = self.tiers(stripes);
        let doubtful = tiers.split_off(&(survivable + 1));
        let urgent = tiers.split_off(&(tolerated + 1));
        let rest = tiers.into_values().reduce(|all, tier| all | tier);
        urgent.into_values().rev().chain(rest).chain(doubtful.into_values()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StripeNumber;

    #[test]
    fn the_least_margin_heals_first_and_the_hopeless_last() {
        let lost: [&[u64]; 4] = [&[1, 2, 3, 4, 5], &[2, 4, 5], &[4, 5], &[5]];
        let set = |numbers: &[u64]| numbers.iter().copied().map(StripeNumber).collect();
        let losses = Losses((0..).map(Shard).zip(lost.map(set)).collect());
        let tiers = losses.least_margin_first(set(lost[0]), 1, 3);
        assert_eq!(tiers, [set(&[4]), set(&[2]), set(&[1, 3]), set(&[5])]);
        let tiers = losses.least_margin_first(set(lost[0]), 2, 3);
        assert_eq!(tiers, [set(&[4]), set(&[1, 2, 3]), set(&[5])]);
    }
}
