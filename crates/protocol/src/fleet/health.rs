//! How the fleet is doing, and when that calls for a change.

use std::{collections::BTreeMap, time::Duration};

use super::{Contents, Fleet, Member, Seat};
use crate::{NodeId, Volume, report::NodeState};

/// One node's part in the committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Share {
    /// Slices, in all volumes.
    pub held: usize,
    pub kept: usize,
    pub unready: usize,
    /// The most shards that it has of any one volume.
    pub most_shards: usize,
}

impl Member {
    pub fn state(&self, share: Share) -> NodeState {
        match (self.leaving, self.is_dead()) {
            (true, _) if share.held + share.kept == 0 => NodeState::Retired,
            (_, true) => NodeState::Dead,
            (true, false) => NodeState::Retiring,
            (false, false) if share.held + share.kept == 0 => NodeState::Joining,
            (false, false) => NodeState::Active,
        }
    }
}

impl Fleet {
    /// Every node's share, by [`NodeId`].
    pub fn shares(&self) -> Vec<Share> {
        let mut shares = vec![Share::default(); self.members.len()];
        for seats in &self.committee {
            let mut shards = vec![0; shares.len()];
            for seat in seats {
                shares[seat.holder.index()].held += 1;
                shares[seat.holder.index()].unready += usize::from(!seat.is_ready());
                shards[seat.holder.index()] += 1;
                for keeper in &seat.keepers {
                    shares[keeper.index()].kept += 1;
                    shards[keeper.index()] += 1;
                }
            }
            for (share, shards) in shares.iter_mut().zip(shards) {
                share.most_shards = share.most_shards.max(shards);
            }
        }
        shares
    }

    /// Whether a shard would have failed, were these nodes away too.
    fn has_failed(&self, seat: &Seat, away: impl Fn(NodeId) -> bool) -> bool {
        seat.contents == Contents::Lacking
            || seat.relies_on().any(|node| away(node) || !self.member(node).is_sound())
    }

    fn failed_without(&self, volume: Volume, away: impl Fn(NodeId) -> bool) -> usize {
        self.seats(volume).iter().filter(|seat| self.has_failed(seat, &away)).count()
    }

    pub(super) fn most_failed_without(&self, away: impl Fn(NodeId) -> bool) -> usize {
        self.volumes().map(|volume| self.failed_without(volume, &away)).max().unwrap_or(0)
    }

    fn margin_of(&self, volume: Volume) -> i64 {
        self.code.tolerance() as i64 - self.failed_without(volume, |_| false) as i64
    }

    /// Whether some stripe of a volume might be unreadable. Each had n − f shards, so that takes
    /// more than f that are not known to have kept theirs.
    pub fn is_in_doubt(&self, volume: Volume) -> bool {
        let is_sure = |seat: &&Seat| seat.is_ready() && !self.member(seat.holder).is_dead();
        self.seats(volume).iter().filter(is_sure).count() < self.code.columns()
    }

    /// How many shards of a volume may have stripes that only a dead node has.
    pub fn shards_away(&self, volume: Volume) -> usize {
        let is_dead = |node: &NodeId| self.member(*node).is_dead();
        let is_away = |seat: &&Seat| {
            is_dead(&seat.holder) || !seat.is_ready() && seat.keepers.iter().any(is_dead)
        };
        self.seats(volume).iter().filter(is_away).count()
    }

    /// How many more shards can fail within f, in the worst volume.
    pub fn margin(&self) -> i64 {
        self.volumes().map(|volume| self.margin_of(volume)).min().unwrap_or(0)
    }

    /// How many more nodes, the worst ones, can fail within f.
    pub fn nodes_can_fail(&self) -> usize {
        let can_fail = |volume| {
            let mut shards = BTreeMap::<NodeId, i64>::new();
            let sound = self.seats(volume).iter().filter(|seat| !self.has_failed(seat, |_| false));
            for node in sound.flat_map(Seat::relies_on) {
                *shards.entry(node).or_default() += 1;
            }
            let mut shards: Vec<_> = shards.into_values().collect();
            shards.sort_unstable();
            let mut margin = self.margin_of(volume);
            let fits = |shards: &&i64| {
                margin -= **shards;
                margin >= 0
            };
            shards.iter().rev().take_while(fits).count()
        };
        self.volumes().map(can_fail).min().unwrap_or(0)
    }

    /// The most shards of any one volume whose holders are like this.
    pub fn most_shards_with(&self, like: impl Fn(NodeId, &Member) -> bool) -> usize {
        let count = |volume| {
            self.seats(volume).iter().filter(|s| like(s.holder, self.member(s.holder))).count()
        };
        self.volumes().map(count).max().unwrap_or(0)
    }

    /// Whether so few nodes are being heard that the fault is likelier the listener's. With more
    /// than 2f shards gone no change could help in any case.
    fn is_blind(&self, silent: impl Fn(NodeId) -> bool) -> bool {
        self.most_shards_with(|node, _| silent(node)) > 2 * self.code.tolerance()
    }

    /// Marks the silent nodes dead, and the others alive.
    pub fn observe(&mut self, silent: impl Fn(NodeId) -> bool, now: Duration) {
        // Nodes that come back one by one after a blindness haven't been dead for all that time.
        // Nothing is noted while it lasts, or a restored ledger that no node has reached yet
        // would tick on until it passed for the newest (rule 6).
        let recovering = self.is_blind(|n| self.member(n).is_dead()) && !self.is_blind(&silent);
        for (node, member) in (0..).map(NodeId).zip(&mut self.members) {
            let since = member.dead_since.filter(|_| !recovering).unwrap_or(now);
            member.dead_since = silent(node).then_some(since);
        }
    }

    /// Whether a change should start by itself: on schedule, or early because nodes that have
    /// stayed dead hold over half of f.
    pub fn wants_change(&self, now: Duration) -> bool {
        let (Some(every), Some(last)) = (self.settings.auto_epoch, self.changes.last()) else {
            return false;
        };
        // A node that is dead only briefly has had a blip. Changing for it, or while it lasts,
        // would move all its data for nothing.
        let grace = 2 * self.settings.dead_after;
        let gone = |member: &Member| member.dead_since.is_some_and(|since| now >= since + grace);
        let gone_shards = self.most_shards_with(|_, member| gone(member) && !member.is_resting());
        let blip = self.most_shards_with(|_, member| member.is_dead() && !gone(member)) > 0;
        let overdue = |slack| now >= last.began + every + slack;

        let scheduled = overdue(grace) || overdue(Duration::ZERO) && !blip;
        let early = 2 * gone_shards > self.code.tolerance() && now >= last.began + grace;
        last.finished.is_some()
            && (scheduled || early)
            && !self.is_blind(|n| self.member(n).is_dead())
    }
}
