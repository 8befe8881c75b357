//! The time that a change gets to [follow up](super::read_back) damage, beyond its turn.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Fleet, Turns};
use crate::{Extent, Lease, NodeId, Shard, Slice, Stripe, Volume};

/// For holders to hear of a suspect lease, to heal what they find in it, and to report.
const ROUND: Duration = Duration::from_secs(10);

/// Each round of reading can name more leases. So many may begin just before the bound.
const LATE_ROUNDS: u32 = 3;

/// What a change's plan has allowed for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FollowUp {
    pub(super) turns: Turns,
    /// By volume: the bytes of a slice that the turn leaves out.
    skipped: Vec<u64>,
    /// By volume: the suspect leases that the bound has time for.
    suspects: Vec<u32>,
    /// The most that the bound can still grow by: the time to read these, and `spare_time`.
    spare_bytes: u64,
    spare_time: Duration,
    /// What it has grown by so far.
    #[serde(default)]
    added_bytes: u64,
    #[serde(default)]
    added_time: Duration,
}

impl FollowUp {
    pub(super) fn most_seconds(&self, speed: f64) -> f64 {
        self.spare_bytes as f64 / speed + self.spare_time.as_secs_f64()
    }

    fn skipped(&self, volume: Volume) -> u64 {
        self.skipped.get(volume.index()).copied().unwrap_or(0)
    }
}

impl Fleet {
    /// Also gives the most that any node is known by now to have to read beyond its turn.
    pub(super) fn plan_follow_up(
        &self,
        planned: &[Vec<NodeId>],
        slice_bytes: impl Fn(Volume) -> u64,
        fullest: u64,
    ) -> (FollowUp, u64) {
        let turns = self.next_turns();
        if turns == Turns::ONE {
            return Default::default();
        }
        let beyond_turn = |bytes: u64| bytes - bytes / u64::from(turns.0);
        let mut plan = FollowUp {
            turns,
            skipped: self.volumes().map(|it| beyond_turn(slice_bytes(it))).collect(),
            suspects: self.volumes().map(|it| self.read_back.suspects_in(it)).collect(),
            spare_bytes: beyond_turn(fullest),
            spare_time: LATE_ROUNDS * ROUND,
            ..FollowUp::default()
        };
        let known = self.most_on_a_node(planned, |slice, holder| {
            let Some(now) = self.assignments(slice.volume).get(slice.shard.index()) else {
                return 0;
            };
            let all = plan.skipped(slice.volume);
            if now.holder != holder {
                all * u64::from(now.previous_holders.contains(&holder))
            } else if self.is_newly_held(now) || self.read_back.is_damaged(slice) {
                all
            } else {
                self.bytes_of_leases(plan.suspects[slice.volume.index()]).min(all)
            }
        });
        let known = known.min(plan.spare_bytes);
        plan.spare_bytes -= known;
        (plan, known)
    }

    /// Moves the running change's bound for the leases that have become suspect since it was last set.
    pub(super) fn allow_for_suspects(&mut self, now: Duration) {
        let plan = &self.read_back.follow_up;
        let volumes = self.volumes().take(plan.suspects.len());
        let suspects = Vec::from_iter(volumes.map(|it| self.read_back.suspects_in(it)));
        if suspects == plan.suspects || self.change().is_none() {
            return;
        }
        let added = Vec::from_iter(self.volumes().zip(&suspects).map(|(volume, &count)| {
            let bytes = |count| self.bytes_of_leases(count).min(plan.skipped(volume));
            bytes(count).saturating_sub(bytes(plan.suspects[volume.index()]))
        }));
        let added = |slice: Slice, _| added.get(slice.volume.index()).copied().unwrap_or(0);
        let bytes = self.most_on_a_node(&self.holders(), added).min(plan.spare_bytes);

        let plan = &mut self.read_back.follow_up;
        plan.suspects = suspects;
        // One that is late stays so.
        if let Some(change) = self.changes.last_mut().filter(|change| now <= change.due) {
            let time = (now + ROUND).saturating_sub(change.due).min(plan.spare_time);
            (plan.spare_bytes, plan.spare_time) =
                (plan.spare_bytes - bytes, plan.spare_time - time);
            (plan.added_bytes, plan.added_time) =
                (plan.added_bytes + bytes, plan.added_time + time);
            change.due += time + change.pace.add_work(bytes, self.settings.repair_rate);
        }
    }

    /// When the running change stops waiting for holders that have failed in it: at the bound that it
    /// would have had without rot, since the time for suspect leases is for the sound ones.
    pub fn due_for_failed_holders(&self) -> Option<Duration> {
        let (change, plan) = (self.change()?, &self.read_back.follow_up);
        let for_bytes = change.pace.time_for(plan.added_bytes, self.settings.repair_rate);
        Some(change.due.saturating_sub(plan.added_time + for_bytes))
    }

    /// The most that so many leases can have in one slice.
    fn bytes_of_leases(&self, leases: u32) -> u64 {
        let stripe = self.code.layout(Stripe::capacity(self.code)).stored_len();
        let extent = (stripe.div_ceil(self.code.shards()) * Extent::FULL_STRIPES) as u64;
        extent.saturating_mul(u64::from(leases) * u64::from(Lease::EXTENTS))
    }

    fn most_on_a_node(&self, holders: &[Vec<NodeId>], bytes: impl Fn(Slice, NodeId) -> u64) -> u64 {
        let mut of_node = vec![0; self.members.len()];
        for (volume, holders) in (0..).map(Volume).zip(holders) {
            for (shard, &holder) in (0..).map(Shard).zip(holders) {
                of_node[holder.index()] += bytes(Slice { volume, shard }, holder);
            }
        }
        of_node.into_iter().max().unwrap_or(0)
    }
}
