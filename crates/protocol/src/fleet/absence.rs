//! How long failed nodes are waited for, and when those that come back get their slices again.
//!
//! To replace a rack of the archive moves petabytes, so a blip must not do it. The wait goes by that
//! cost, and by how much the weakest stripe has to spare (journal/outages.md).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Evidence, Fleet, Member, Plan};
use crate::{ClusterVersion, NodeId, Shard, Slice};

/// A failure has to last this many times dead-after beyond the first, however little the nodes store.
pub(super) const EARLY_AFTER: u32 = 2;

/// And for this part of the time that a node's data takes at the repair rate,
const SHARE_OF_COST: f64 = 0.01;
/// up to this. That outlasts a reboot, or a switch's restart.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(15 * 60);

/// This part of that is left with nothing to spare. It delays the repair by a thousandth of its time,
/// and saves two racks that reboot together from restarting the weekly change.
const LEAST_PART: f64 = 0.1;

/// What a node has lost by failing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Absence {
    /// Those that changes have taken from it, since it last got any. Its disk may still have them.
    slices: Vec<Slice>,
    /// Since when it could have them back.
    back_since: Option<Duration>,
    /// How often it has got slices back, with less than an epoch's length between. Each doubles the
    /// next wait, so a rack that flaps soon keeps what it has.
    returns: u8,
    returned_at: Duration,
}

impl Member {
    /// Those that it has lost by failing, and is still meant to have.
    fn missed_slices(&self) -> &[Slice] {
        if self.leaving { &[] } else { &self.absence.slices }
    }

    fn is_back(&self) -> bool {
        !self.missed_slices().is_empty() && self.is_writable() && !self.is_in_maintenance()
    }
}

impl Fleet {
    /// The part of the wait that goes by what these slices store. It is whole while every stripe has
    /// n − f shards, and least when one may have only n − 2f. Missed writes count, so that is by the
    /// margin and not by who is away.
    pub(super) fn wait_for_cost(&self, evidence: &Evidence, slice_bytes: &[u64]) -> Duration {
        let mut stored = vec![0; self.members.len()];
        for (assignments, bytes) in self.committee.iter().zip(slice_bytes) {
            assignments.iter().for_each(|it| stored[it.holder.index()] += bytes);
        }
        let failed = self.members.iter().zip(stored).filter(|(member, _)| member.has_failed());
        let Some(bytes) = failed.map(|(_, bytes)| bytes).max() else { return Duration::ZERO };
        let seconds = SHARE_OF_COST * bytes as f64 / self.repair_rate().max(1) as f64;
        let f = self.code.tolerance() as f64;
        let to_spare =
            (1.0 + self.margin_by(evidence, |_| false) as f64 / f).clamp(LEAST_PART, 1.0);
        Duration::from_secs_f64(to_spare * seconds.min(LONGEST_WAIT.as_secs_f64()))
    }

    /// Whether the holders of over half of f have failed, each for this long beyond dead-after.
    pub(super) fn have_many_failed(
        &self,
        wait: impl Fn(NodeId) -> Duration,
        now: Duration,
    ) -> bool {
        let is_due =
            |node, _: &_| self.is_due_for_replacement(node, now.saturating_sub(wait(node)));
        2 * self.most_shards_with(is_due) > self.code.tolerance()
    }

    /// How long a node is waited for, beyond dead-after, before a change starts on its account. Its
    /// earlier silences count towards that.
    pub(super) fn wait_for(
        &self,
        node: NodeId,
        evidence: &Evidence,
        for_cost: Duration,
        now: Duration,
    ) -> Duration {
        let wait = EARLY_AFTER * self.settings.dead_after + for_cost;
        let times = 2_u32.saturating_pow(self.recent_returns(self.member(node), now).into());
        wait.saturating_mul(times).saturating_sub(evidence.earlier_time_away(node, wait))
    }

    fn recent_returns(&self, member: &Member, now: Duration) -> u8 {
        let Absence { returns, returned_at, .. } = member.absence;
        if now < returned_at + self.epoch_length() { returns } else { 0 }
    }

    /// Whether nodes that had over half of f are back, and a change should give them their slices.
    /// A rack comes up node by node, so this waits for more unless all are there. One that flaps
    /// has to stay up first.
    pub(super) fn have_many_returned(&self, evidence: &Evidence, now: Duration) -> bool {
        let back =
            || self.nodes().filter(|&(node, it)| it.is_back() && !evidence.is_flapping(node));
        let Some(last) = back().map(|(_, it)| it.absence.back_since.unwrap_or(now)).max() else {
            return false;
        };
        let wait = match self.members.iter().all(|it| it.missed_slices().is_empty() || it.is_back())
        {
            true => 2 * self.settings.heartbeat(),
            false => (EARLY_AFTER + 1) * self.settings.dead_after,
        };
        let (mut shards, mut is_being_replaced) = (vec![0; self.committee.len()], false);
        for (node, member) in back() {
            for Slice { volume, shard } in member.missed_slices() {
                shards[volume.index()] += 1;
                let assignment = &self.committee[volume.index()][shard.index()];
                is_being_replaced |= assignment.previous_holders.contains(&node);
            }
        }
        // No other change is superseded for this.
        (self.change().is_none() || is_being_replaced)
            && now >= last + wait
            && shards.into_iter().any(|shards: usize| 2 * shards > self.code.tolerance())
    }

    pub(super) fn gives_slices_back(&self, plan: &Plan) -> bool {
        plan.holders.iter().flatten().any(|&node| self.member(node).is_back())
    }

    /// Slices that a plan should give back, though their old holders may have been released.
    pub(super) fn slices_to_give_back(&self) -> impl Iterator<Item = (Slice, NodeId)> {
        let back = self.nodes().filter(|(_, member)| member.is_back());
        back.flat_map(|(node, member)| member.missed_slices().iter().map(move |&it| (it, node)))
    }

    /// To be called whenever diagnoses may have changed.
    pub(super) fn note_who_is_back(&mut self, now: Duration) {
        for member in &mut self.members {
            let since = member.absence.back_since.map_or(now, |since| since.min(now));
            member.absence.back_since = member.is_back().then_some(since);
        }
    }

    /// To be called just before the switch to this plan.
    pub(super) fn note_absences(&mut self, plan: &Plan, now: Duration) {
        if self.version < ClusterVersion::V13 {
            return;
        }
        for &node in plan.holders.iter().flatten() {
            if self.member(node).is_back() {
                let returns = self.recent_returns(self.member(node), now).saturating_add(1);
                self.members[node.index()].absence =
                    Absence { returns, returned_at: now, ..Absence::default() };
            }
        }
        for ((volume, assignments), holders) in
            self.volumes().zip(&self.committee).zip(&plan.holders)
        {
            for ((shard, old), &new) in (0..).map(Shard).zip(assignments).zip(holders) {
                let member = &mut self.members[old.holder.index()];
                if old.holder != new && member.has_failed() {
                    member.absence.slices.push(Slice { volume, shard });
                }
            }
        }
        self.members.iter_mut().filter(|it| it.leaving).for_each(|it| it.absence.slices.clear());
    }
}

#[cfg(test)]
mod tests;
