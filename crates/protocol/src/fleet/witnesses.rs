//! Who notices a restored ledger (rule 6).
//!
//! The holders of more than f shards note a blob's tick before it has a certificate, and a new
//! coordinator hears from all but f. So it hears from one of them.

use std::collections::BTreeMap;

use super::Fleet;
use crate::NodeId;

impl Fleet {
    /// The holders of the first volume, which every backup has, and how many shards each has of it.
    pub fn witnesses(&self) -> BTreeMap<NodeId, usize> {
        let mut shards = BTreeMap::new();
        for seat in self.committee.first().into_iter().flatten() {
            *shards.entry(seat.holder).or_default() += 1;
        }
        shards
    }

    /// The dead aren't waited for, or a fleet that had lost more than f could never be healed.
    pub fn is_witnessed(&self, heard: impl Fn(NodeId) -> bool) -> bool {
        let (mut present, mut awaited) = (0, 0);
        for (node, shards) in self.witnesses() {
            if heard(node) {
                present += shards;
            } else if !self.member(node).is_dead() {
                awaited += shards;
            }
        }
        present > self.code.tolerance() && awaited <= self.code.tolerance()
    }
}
