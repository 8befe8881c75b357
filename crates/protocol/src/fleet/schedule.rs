//! When a change starts without an operator: on schedule, or early for nodes that have failed or
//! returned. And whether a plan still holds by the time that it has been made.

use std::time::Duration;

use super::{Evidence, Fleet, Member, Plan, Profile, absence::EARLY_AFTER};
use crate::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    Schedule,
    /// Failed nodes hold over half of f. Such a change supersedes one that is running.
    Failures,
    /// Nodes that were replaced for failing are back.
    Returns,
}

impl Fleet {
    pub fn next_scheduled_change(&self) -> Option<Duration> {
        Some(self.changes.last()?.began + self.settings.auto_epoch?)
    }

    /// Why a change should start now, if one should, given what one slice of each volume stores.
    pub fn trigger(
        &self,
        evidence: &Evidence,
        slice_bytes: &[u64],
        now: Duration,
    ) -> Option<Trigger> {
        let (scheduled, last) = (self.next_scheduled_change()?, self.changes.last()?);
        if !evidence.has_settled(self.settings.dead_after, now) {
            return None;
        }
        let have_many_failed = self.have_many_failed(|_| Duration::ZERO, now);
        let for_cost = match have_many_failed {
            true => self.wait_for_cost(evidence, slice_bytes),
            false => Duration::ZERO,
        };
        // Any change would replace them.
        let left_for_cost =
            |node| for_cost.saturating_sub(evidence.earlier_time_away(node, for_cost));
        let may_be_a_blip = have_many_failed && !self.have_many_failed(left_for_cost, now);
        if may_be_a_blip {
            None
        } else if last.finished.is_some() && now >= scheduled {
            Some(Trigger::Schedule)
        } else if now >= last.began + EARLY_AFTER * self.settings.dead_after
            && self.have_many_failed(|it| self.wait_for(it, evidence, for_cost, now), now)
        {
            Some(Trigger::Failures)
        } else {
            (!have_many_failed && self.have_many_returned(evidence, now))
                .then_some(Trigger::Returns)
        }
    }

    /// Whether a plan does what the change is for. A fleet with no room to replace its failed
    /// nodes would otherwise supersede change after change, and so never release anything.
    pub fn is_worth_starting(&self, trigger: Trigger, plan: &Plan, now: Duration) -> bool {
        let stays = |&node: &NodeId| self.is_due_for_replacement(node, now);
        match trigger {
            Trigger::Schedule => true,
            Trigger::Failures => !plan.holders.iter().flatten().any(stays),
            Trigger::Returns => self.gives_slices_back(plan),
        }
    }

    /// Whether a plan that was made from an earlier state of this fleet may be carried out now.
    ///
    /// It must honour every command that has been answered. But nodes may have joined, failed or
    /// recovered: they could as well have done so just after the switch, and in a large fleet one
    /// always has.
    pub fn may_use_plan_of(&self, earlier: &Fleet) -> bool {
        fn holders(fleet: &Fleet) -> impl Iterator<Item = NodeId> {
            fleet.committee.iter().flatten().map(|assignment| assignment.holder)
        }
        fn intent(member: &Member) -> (&str, &str, u64, bool, bool) {
            let Profile { name, domain, capacity, .. } = &member.profile;
            (name, domain, *capacity, member.leaving, member.is_in_maintenance())
        }
        let known = self.members.iter().take(earlier.members.len());
        (self.cluster, self.epoch, self.settings)
            == (earlier.cluster, earlier.epoch, earlier.settings)
            && known.map(intent).eq(earlier.members.iter().map(intent))
            && holders(self).eq(holders(earlier))
    }
}

#[cfg(test)]
mod tests {
    use crate::fleet::{
        Diagnosis, Fault, Fleet,
        tests::{NOW, add, formed},
    };

    #[test]
    fn a_plan_outlasts_joins_and_failures_but_no_command() {
        let holds_after = |event: fn(&mut Fleet)| {
            let mut fleet = formed();
            event(&mut fleet);
            fleet.may_use_plan_of(&formed())
        };
        const SILENT: Diagnosis = Diagnosis { fault: Fault::Silent, since: NOW };
        assert!(holds_after(|fleet| _ = add(fleet, "n10")));
        assert!(holds_after(|fleet| _ = fleet.join(fleet.members[0].profile.clone())));
        assert!(holds_after(|fleet| fleet.members[0].diagnosis = Some(SILENT)));

        assert!(!holds_after(|fleet| fleet.members[0].leaving = true));
        assert!(!holds_after(|fleet| fleet.members[0].maintenance_until = Some(NOW)));
        assert!(!holds_after(|fleet| fleet.members[0].profile.name = "in its place".into()));
        assert!(!holds_after(|fleet| fleet.members[0].profile.capacity /= 2));
        assert!(!holds_after(|fleet| fleet.set_repair_rate(Some(7), NOW)));
        assert!(!holds_after(|fleet| fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW)));
    }
}
