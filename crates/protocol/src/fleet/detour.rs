//! Writing around an outage (journal/outages.md).
//!
//! Every volume spans all the racks, so with over f shards away none takes a stripe. A *detour* is a
//! new volume on the nodes that answer. It opens within the epoch, so it voids no acknowledgement,
//! moves nothing and leaves a running change alone. The next change makes it a volume like the others.
//!
//! A detour is thicker in each domain than the usual volumes. So it is never opened or written if a
//! domain's loss would take its stripes and none of theirs, and what is judged for the whole fleet, such
//! as its fill, goes by the usual volumes. Only the margin counts it.

use std::collections::BTreeMap;

use super::{Assignment, Fault, Fleet, Member, Usage};
use crate::{
    ClusterVersion, CommitNumber, Epoch, NodeId, Volume,
    planner::{self, Candidate},
};

/// In one epoch. Each serves for as long as all but f of its shards answer, so the same racks can
/// flap without taking another.
const MOST_DETOURS: usize = 4;

impl Member {
    /// By the coordinators' diagnosis. One that only gateways can't call is not among these, since
    /// that is as likely to be their fault.
    pub fn takes_no_uploads(&self) -> bool {
        use Fault::*;
        matches!(
            self.fault(),
            Some(Silent | CrashLoop | Unreachable | ReadErrors | WriteErrors | Full)
        )
    }
}

impl Fleet {
    /// Rises whenever a slice gets a holder: at a switch, and when a detour opens.
    pub fn committee_version(&self) -> (Epoch, usize) {
        (self.epoch, self.committee.len())
    }

    /// How many of the last volumes have opened since the switch.
    pub fn detours(&self) -> usize {
        self.changes.last().map_or(0, |change| change.detours.len())
    }

    /// All volumes but this epoch's detours.
    pub fn usual_volumes(&self) -> &[Vec<Assignment>] {
        &self.committee[..self.committee.len().saturating_sub(self.detours())]
    }

    /// By volume, then by shard.
    pub fn usual_holders(&self) -> Vec<Vec<NodeId>> {
        self.usual_volumes().iter().map(|it| it.iter().map(|it| it.holder).collect()).collect()
    }

    fn shards_by_domain(&self, volume: &[Assignment]) -> BTreeMap<&str, usize> {
        let mut shards = BTreeMap::new();
        for assignment in volume {
            *shards.entry(&*self.member(assignment.holder).profile.domain).or_default() += 1;
        }
        shards
    }

    /// The most shards of a detour that a domain may have: 2f, or what it has of some usual volume.
    fn detour_limits(&self) -> impl Fn(&str) -> usize {
        let (least, mut limits) = (2 * self.code.tolerance(), BTreeMap::new());
        let shares = self.usual_volumes().iter().flat_map(|it| self.shards_by_domain(it));
        for (domain, shards) in shares {
            let limit = limits.entry(domain).or_insert(least);
            *limit = shards.max(*limit);
        }
        move |domain| limits.get(domain).copied().unwrap_or(least)
    }

    /// One that release 0.3.0 has opened may not be, nor one whose nodes have since moved to other domains.
    fn is_within_limits(&self, detour: Volume) -> bool {
        let shares = self.shards_by_domain(self.assignments(detour));
        let mut thick = shares.into_iter().filter(|it| it.1 > 2 * self.code.tolerance()).peekable();
        thick.peek().is_none() || {
            let limit = self.detour_limits();
            thick.all(|(domain, shards)| shards <= limit(domain))
        }
    }

    /// The volumes that are to get new stripes, of those that can give them n − f shards. A detour has
    /// more shards in each rack than the others, so it is used only while none of those will do.
    pub fn volumes_to_write(&self, is_away: impl Fn(NodeId) -> bool) -> Vec<Volume> {
        let has_quorum = |volume: &Volume| {
            let away = self.assignments(*volume).iter().filter(|it| is_away(it.holder));
            away.count() <= self.code.tolerance()
        };
        let usual = self.usual_volumes().len();
        let detours = self.volumes().skip(usual).filter(has_quorum);
        match Vec::from_iter(self.volumes().take(usual).filter(has_quorum)) {
            none if none.is_empty() => detours.filter(|&it| self.is_within_limits(it)).collect(),
            some => some,
        }
    }

    /// Whether another may open in this epoch. With no change to come, it would never be evened out.
    pub fn may_open_detour(&self) -> bool {
        self.version >= ClusterVersion::V13
            && self.next_scheduled_change().is_some()
            && self.detours() < MOST_DETOURS
    }

    /// The holders of a detour round these nodes, if there may be one, and its uploads could be confirmed.
    pub fn plan_detour(&self, is_away: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        if !self.may_open_detour() || !self.can_confirm_without(&is_away) {
            return None;
        }
        self.plan_detour_without(is_away)
    }

    /// The same, by the disks' fills. Nodes that are past the limit get no more shards than an upload
    /// can do without, unless there is no other detour. A fleet that takes no more parts gets none.
    pub fn plan_detour_to_fit(
        &self,
        usage: &Usage,
        is_away: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        let holders =
            self.plan_detour(&is_away).filter(|_| self.fill(usage) < Fleet::REFUSE_PARTS_AT)?;
        let is_crowded =
            |node| usage.disk(node).is_some_and(|it| it.fill() >= Fleet::REFUSE_UPLOADS_AT);
        if holders.iter().filter(|&&it| is_crowded(it)).count() <= self.code.tolerance() {
            return Some(holders);
        }
        self.plan_detour_without(|it| is_away(it) || is_crowded(it)).or(Some(holders))
    }

    fn plan_detour_without(&self, is_left_out: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        let candidates = self.nodes().filter_map(|(id, member)| {
            let (capacity, domain) = (member.profile.capacity, &*member.profile.domain);
            let may_gain = member.is_writable() && !member.is_in_maintenance() && !member.leaving;
            (may_gain && !is_left_out(id)).then_some(Candidate {
                id,
                capacity,
                domain,
                may_gain,
                is_pinned: false,
            })
        });
        let (candidates, volumes) = (Vec::from_iter(candidates), self.committee.len());
        planner::plan_one_more(self.code, &candidates, volumes, self.detour_limits())
    }

    /// Whether enough mark replicas are left to store a mark, and to show any other (rule 6).
    pub fn can_confirm_without(&self, is_away: impl Fn(NodeId) -> bool) -> bool {
        let mut tally = self.mark_tally();
        tally.replicas().into_iter().filter(|&it| !is_away(it)).for_each(|it| tally.count(it));
        tally.meets_every_mark()
            && self.mark_replicas().iter().all(|set| {
                let left = set.iter().filter(|(node, _)| !is_away(**node));
                left.map(|(_, shards)| shards).sum::<usize>() >= self.mark_quorum()
            })
    }

    /// `commit_number` is that of this transaction.
    pub fn open_detour(&mut self, holders: &[NodeId], commit_number: CommitNumber) -> Volume {
        self.changes.last_mut().expect("there is a committee").detours.push(commit_number);
        self.committee.push(holders.iter().map(|&it| Assignment::empty(it, self.epoch)).collect());
        Volume(self.committee.len() as u16 - 1)
    }
}

#[cfg(test)]
mod random_tests;
#[cfg(test)]
mod tests;
