//! When a change starts without an operator: on schedule, or early to replace failed nodes.

use std::time::Duration;

use super::{Evidence, Fleet, Member, Plan};
use crate::NodeId;

/// An early change is for failures that have lasted this many times dead-after beyond the first,
/// and follows the last change by as long. It moves far more than waiting for a reboot costs.
const EARLY_AFTER: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    Schedule,
    /// Failed nodes hold over half of f. Such a change supersedes one that is running.
    Failures,
}

impl Fleet {
    pub fn next_scheduled_change(&self) -> Option<Duration> {
        Some(self.changes.last()?.began + self.settings.auto_epoch?)
    }

    /// Why a change should start now, if one should.
    pub fn trigger(&self, evidence: &Evidence, now: Duration) -> Option<Trigger> {
        let (scheduled, last) = (self.next_scheduled_change()?, self.changes.last()?);
        let earlier = now.saturating_sub(EARLY_AFTER * self.settings.dead_after);
        let failed = self.most_shards_with(|_, it| self.is_due_for_replacement(it, earlier));
        if !evidence.has_settled(self.settings.dead_after, now) {
            None
        } else if last.finished.is_some() && now >= scheduled {
            Some(Trigger::Schedule)
        } else {
            (2 * failed > self.code.tolerance() && earlier >= last.began)
                .then_some(Trigger::Failures)
        }
    }

    /// Whether a plan does what the change is for. A fleet with no room to replace its failed
    /// nodes would otherwise supersede change after change, and so never release anything.
    pub fn is_worth_starting(&self, trigger: Trigger, plan: &Plan, now: Duration) -> bool {
        let is_due = |member: &Member| self.is_due_for_replacement(member, now);
        let stays = |&node: &NodeId| is_due(self.member(node));
        trigger == Trigger::Schedule || !plan.holders.iter().flatten().any(stays)
    }
}
