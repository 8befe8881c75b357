//! Who notices a restored ledger (rule 6).
//!
//! The holders of more than 2f shards note a blob's tick before it has a certificate, and a new
//! coordinator hears from all but 2f. So it hears from one of them, however slowly they return.

use std::collections::BTreeMap;

use super::{Fleet, Seat};
use crate::NodeId;

impl Fleet {
    /// Whom a gateway asks, with how many shards each counts for.
    ///
    /// A backup from just before a switch would wait for the old holders, who may not have heard
    /// of it. So those that kept their seats are asked, if there are enough of them with f to spare.
    pub fn witnesses(&self) -> BTreeMap<NodeId, usize> {
        let kept = self.first_holders(|seat| seat.since < self.epoch);
        let living = kept.iter().filter(|(node, _)| !self.member(**node).is_dead());
        let shards: usize = living.map(|(_, shards)| shards).sum();
        match shards >= self.witnesses_needed() + self.code.tolerance() {
            true => kept,
            false => self.first_holders(|_| true),
        }
    }

    /// Of the first volume, which every backup has.
    fn first_holders(&self, like: impl Fn(&Seat) -> bool) -> BTreeMap<NodeId, usize> {
        let mut shards = BTreeMap::new();
        for seat in self.committee.first().into_iter().flatten().filter(|seat| like(seat)) {
            *shards.entry(seat.holder).or_default() += 1;
        }
        shards
    }

    /// The shards whose holders must note a tick.
    pub fn witnesses_needed(&self) -> usize {
        2 * self.code.tolerance() + 1
    }

    /// Whether a new coordinator has heard enough. With fewer than n − 2f shards nothing could be
    /// read or healed in any case. Of the living it waits for all but f, which leaves room for
    /// witnesses that took their seats after the backup.
    pub fn is_witnessed(&self, heard: impl Fn(NodeId) -> bool) -> bool {
        let (mut present, mut awaited) = (0, 0);
        for (node, shards) in self.first_holders(|_| true) {
            if heard(node) {
                present += shards;
            } else if !self.member(node).is_dead() {
                awaited += shards;
            }
        }
        present + self.witnesses_needed() > self.code.shards() && awaited <= self.code.tolerance()
    }
}
