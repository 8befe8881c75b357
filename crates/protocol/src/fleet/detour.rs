//! Writing around an outage (journal/outages.md).
//!
//! Every volume spans all the racks, so with over f shards away none takes a stripe. A *detour* is a
//! new volume on the nodes that answer. It opens within the epoch, so it voids no acknowledgement,
//! moves nothing and leaves a running change alone. The next change makes it a volume like the others.

use super::{Assignment, Fault, Fleet, Member};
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
        matches!(self.fault(), Some(Silent | CrashLoop | Unreachable | ReadErrors | WriteErrors))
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

    /// The volumes that are to get new stripes, of those that can give them n − f shards. A detour has
    /// more shards in each rack than the others, so it is used only while none of those will do.
    pub fn volumes_to_write(&self, is_away: impl Fn(NodeId) -> bool) -> Vec<Volume> {
        let has_quorum = |volume: &Volume| {
            let away = self.assignments(*volume).iter().filter(|it| is_away(it.holder));
            away.count() <= self.code.tolerance()
        };
        let usual = self.committee.len().saturating_sub(self.detours());
        match Vec::from_iter(self.volumes().take(usual).filter(has_quorum)) {
            none if none.is_empty() => self.volumes().skip(usual).filter(has_quorum).collect(),
            some => some,
        }
    }

    /// The holders of a detour round these nodes, if there may be one, and its uploads could be confirmed.
    pub fn plan_detour(&self, is_away: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        // With no change to come, it would never be evened out.
        let is_allowed = self.version >= ClusterVersion::V13
            && self.next_scheduled_change().is_some()
            && self.detours() < MOST_DETOURS;
        if !is_allowed || !self.can_confirm_without(&is_away) {
            return None;
        }
        let candidates = self.nodes().filter_map(|(id, member)| {
            let (capacity, domain) = (member.profile.capacity, &*member.profile.domain);
            let may_gain = member.is_writable() && !member.is_in_maintenance() && !member.leaving;
            (may_gain && !is_away(id)).then_some(Candidate {
                id,
                capacity,
                domain,
                may_gain,
                is_pinned: false,
            })
        });
        planner::plan_one_more(self.code, &Vec::from_iter(candidates), self.committee.len())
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
mod tests;
