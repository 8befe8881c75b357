//! What each node holds, and how much more of the fleet can fail.

use super::{Assignment, Contents, Evidence, Fleet, Member, Reading};
use crate::{Epoch, Incarnation, NodeId, Shard, Slice, Volume, report::NodeState};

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

/// In a change, stripes from before the switch are with the old committee, and later ones with the
/// new. Each of those may lose f shards.
#[derive(Clone, Copy)]
enum Age {
    Older,
    ThisEpoch,
}

impl Member {
    /// It has restarted, and has yet to report on its disk. That may be too little older than its own
    /// for its mark to show it.
    pub fn is_unchecked(&self) -> bool {
        self.incarnation > Incarnation(0) && self.report_version == 0
    }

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
        let mut shards = vec![0; shares.len()];
        for assignments in &self.committee {
            for assignment in assignments {
                shares[assignment.holder.index()].held += 1;
                shares[assignment.holder.index()].unready += usize::from(!assignment.is_ready());
                shards[assignment.holder.index()] += 1;
                for previous_holder in &assignment.previous_holders {
                    shares[previous_holder.index()].kept += 1;
                    shards[previous_holder.index()] += 1;
                }
            }
            assignments.iter().flat_map(Assignment::nodes).for_each(|node| {
                let most = &mut shares[node.index()].most_shards;
                *most = std::mem::take(&mut shards[node.index()]).max(*most);
            });
        }
        shares
    }

    /// The nodes without which a shard lacks stripes of this age.
    fn needed_for(&self, age: Age, assignment: &Assignment) -> impl Iterator<Item = NodeId> {
        // If one change has superseded another, a slice may be back with a node that had it before.
        let is_handed_on_once =
            self.changes.iter().rev().nth(1).is_some_and(|it| it.finished.is_some());
        let holder_is_new = assignment.contents == Contents::Arriving && is_handed_on_once;
        assignment.relies_on().filter(move |&node| match age {
            Age::ThisEpoch => node == assignment.holder,
            Age::Older => node != assignment.holder || !holder_is_new,
        })
    }

    /// A volume's shards that have not failed for stripes of this age, and wouldn't have if these
    /// nodes were away too.
    fn sound(
        &self,
        volume: Volume,
        age: Age,
        evidence: Option<&Evidence>,
        away: impl Fn(NodeId, Slice) -> bool,
    ) -> impl Iterator<Item = &Assignment> {
        (0..).map(Shard).zip(self.assignments(volume)).filter_map(move |(shard, assignment)| {
            let (slice, holder) = (Slice { volume, shard }, assignment.holder);
            let is_out = |node| away(node, slice) || self.member(node).has_failed();
            let is_behind =
                |node| evidence.is_some_and(|it| it.may_be_behind_with(self, node, slice));
            // What a holder lacks counts against the new committee, unless it is known to be older.
            // Then it counts against the old, whose own holder may not know that it lacks it too.
            let lacks_only_older = assignment.reading != Reading::Overdue
                && evidence.is_some_and(|it| it.has_new_stripes(self, holder, slice));
            let has_failed = match age {
                Age::ThisEpoch if lacks_only_older => is_out(holder),
                Age::Older if lacks_only_older && is_behind(holder) => true,
                _ => {
                    assignment.is_lacking()
                        || self.needed_for(age, assignment).any(|it| is_out(it) || is_behind(it))
                }
            };
            (!has_failed).then_some(assignment)
        })
    }

    fn margin_of(
        &self,
        volume: Volume,
        age: Age,
        evidence: Option<&Evidence>,
        away: impl Fn(NodeId, Slice) -> bool,
    ) -> i64 {
        self.margin_with(volume, self.sound(volume, age, evidence, away).count())
    }

    fn margin_with(&self, volume: Volume, sound: usize) -> i64 {
        self.code.tolerance() as i64 - (self.assignments(volume).len() - sound) as i64
    }

    fn volumes_by_age(&self) -> impl Iterator<Item = (Volume, Age)> {
        self.volumes().flat_map(|volume| [(volume, Age::Older), (volume, Age::ThisEpoch)])
    }

    /// Whether some stripe of a volume might be unreadable. Each had n − f shards, so that takes
    /// more than f that are not known to have kept theirs.
    pub fn is_in_doubt(&self, volume: Volume) -> bool {
        self.sure_shards(volume) < self.code.quorum().to_write()
    }

    /// How many shards of a volume are known to have every stripe of earlier epochs.
    pub fn sure_shards(&self, volume: Volume) -> usize {
        let is_sure = |assignment: &&Assignment| {
            assignment.is_ready() && self.member(assignment.holder).is_readable()
        };
        self.assignments(volume).iter().filter(is_sure).count()
    }

    /// Whether over 2f shards of a stripe that was certified in this epoch are only on nodes that
    /// can't be read. No survivor lacks anything then, so none reports a loss.
    pub fn is_out_of_reach(&self, volume: Volume, certified: Epoch) -> bool {
        let is_readable = |node: &NodeId| self.member(*node).is_readable();
        let is_away = |it: &&Assignment| {
            !is_readable(&it.holder)
                && (certified >= it.since || !it.previous_holders.iter().any(is_readable))
        };
        self.assignments(volume).iter().filter(is_away).count() > 2 * self.code.tolerance()
    }

    /// How many shards of a volume may have stripes that only a node which is gone has.
    pub fn shards_away(&self, volume: Volume, is_gone: impl Fn(NodeId) -> bool) -> usize {
        let is_away = |assignment: &&Assignment| {
            is_gone(assignment.holder)
                || !assignment.is_ready()
                    && assignment.previous_holders.iter().any(|&it| is_gone(it))
        };
        self.assignments(volume).iter().filter(is_away).count()
    }

    /// How many more shards can fail within f, in the worst volume.
    pub fn margin(&self) -> i64 {
        self.margin_without(|_, _| false)
    }

    /// The same, if these nodes can't be counted on for these slices either.
    pub fn margin_without(&self, away: impl Fn(NodeId, Slice) -> bool) -> i64 {
        let margin = |(volume, age)| self.margin_of(volume, age, None, &away);
        self.volumes_by_age().map(margin).min().unwrap_or(0)
    }

    /// The same with what the nodes have said that they lack, and if these were away.
    pub fn margin_by(&self, evidence: &Evidence, away: impl Fn(NodeId) -> bool) -> i64 {
        let margin = |(volume, age)| self.margin_of(volume, age, Some(evidence), |it, _| away(it));
        self.volumes_by_age().map(margin).min().unwrap_or(0)
    }

    /// How many more nodes, the worst ones, can then fail within f.
    pub fn nodes_can_fail(&self, evidence: Option<&Evidence>) -> usize {
        let away = |_, _| false;
        let can_fail = |(volume, age)| {
            let sound = Vec::from_iter(self.sound(volume, age, evidence, away));
            let mut needed = Vec::from_iter(sound.iter().flat_map(|it| self.needed_for(age, it)));
            needed.sort_unstable();
            let mut shards =
                Vec::from_iter(needed.chunk_by(PartialEq::eq).map(|it| it.len() as i64));
            shards.sort_unstable();
            let mut margin = self.margin_with(volume, sound.len());
            let fits = |shards: &&i64| {
                margin -= **shards;
                margin >= 0
            };
            shards.iter().rev().take_while(fits).count()
        };
        self.volumes_by_age().map(can_fail).min().unwrap_or(0)
    }

    /// The most shards of any one volume whose holders are like this.
    pub fn most_shards_with(&self, like: impl Fn(NodeId, &Member) -> bool) -> usize {
        let count = |volume| {
            self.assignments(volume)
                .iter()
                .filter(|s| like(s.holder, self.member(s.holder)))
                .count()
        };
        self.volumes().map(count).max().unwrap_or(0)
    }
}
