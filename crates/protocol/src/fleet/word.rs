//! An old copy goes only on the fresh word of the nodes that are to stand in for it (rule 4).
//!
//! A report of readiness may be days old, and a node is called dead only after dead-after. Nor does
//! a heartbeat's arrival prove much, since it may have lain in a frozen coordinator's socket. So each
//! heartbeat repeats the ledger's time from the last response, and is known to be younger than that.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Assignment, Fleet, Reading, change::TIME_TO_FINISH};
use crate::NodeId;

/// What one heartbeat proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// The node sent it at this time of the ledger's, or later.
    pub sent_after: Duration,
    /// Of the [`Readiness`](super::Readiness) that it carried.
    pub report_version: u32,
}

impl Fleet {
    /// The oldest that a well node's latest word can be. It spans two heartbeats and a liveness
    /// update, with some to spare.
    fn word_lasts(&self) -> Duration {
        4 * self.settings.heartbeat() + Duration::from_secs(1)
    }

    /// Since when the running change has waited only for its holders to confirm.
    pub fn confirming_since(&self) -> Option<Duration> {
        self.change()?.confirming_since
    }

    /// A word counts if it was sent after this time. For a change to finish, that is when the last
    /// holder became ready, so that there was one moment at which they were all ready and alive.
    pub fn word_counts_from(&self, now: Duration) -> Duration {
        let asked = self.confirming_since().filter(|_| !self.is_at_a_deadline(now));
        now.saturating_sub(self.word_lasts()).max(asked.unwrap_or_default())
    }

    /// A change that gives up on some holders at a deadline has no time left to ask the others.
    fn is_at_a_deadline(&self, now: Duration) -> bool {
        let due = self.change().map(|change| change.due);
        let deadlines =
            [self.due_for_failed_holders(), due, self.gives_up_at()].into_iter().flatten();
        deadlines.map(|deadline| deadline.abs_diff(now)).any(|gap| gap <= TIME_TO_FINISH)
    }

    /// By [`NodeId`], whether the node has just said what the ledger has on record of it.
    pub(super) fn confirmed(
        &self,
        now: Duration,
        word: impl Fn(NodeId) -> Option<Word>,
    ) -> Vec<bool> {
        let from = self.word_counts_from(now);
        let confirmed = self.nodes().map(|(node, member)| {
            word(node).is_some_and(|it| {
                it.sent_after >= from && it.report_version <= member.report_version
            })
        });
        confirmed.collect()
    }

    /// Whether a change that has nothing else to wait for may finish. Holders that don't confirm in
    /// time count against f, so one that has just died holds nothing up for dead-after.
    pub(super) fn may_finish(&self, now: Duration, confirmed: &[bool]) -> bool {
        let is_counted_on = |it: &Assignment| {
            it.is_healed() && it.reading == Reading::Done && self.member(it.holder).is_readable()
        };
        let is_sure = |it: &&Assignment| is_counted_on(it) && confirmed[it.holder.index()];
        let all = || self.committee.iter().flatten();
        if all().all(|it| it.previous_holders.is_empty()) {
            return true;
        }
        let is_waiting = self.confirming_since() == Some(self.word_counts_from(now));
        if is_waiting && all().any(|it| is_counted_on(it) && !is_sure(&it)) {
            return false;
        }
        let quorum = self.code.quorum().to_write();
        self.committee.iter().all(|volume| volume.iter().filter(is_sure).count() >= quorum)
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::{
        fleet::{
            Contents,
            tests::{NOW, add, formed},
        },
        report::NodeState,
    };

    const SECOND: Duration = Duration::from_secs(1);

    /// The word of a node that is in touch at any time.
    pub fn in_touch(_: NodeId) -> Option<Word> {
        Some(Word { sent_after: Duration::MAX, report_version: 0 })
    }

    /// Nodes 10 to 12 replace nodes 0 to 2, which is over f shards, and all have reported ready.
    fn all_ready() -> Fleet {
        let mut fleet = formed();
        (10..13).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
        fleet.set_leaving(&["n0", "n1", "n2"].map(String::from), true).unwrap();
        fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW);
        for it in fleet.committee.iter_mut().flatten() {
            (it.contents, it.reading) = (Contents::Complete, Reading::Done);
        }
        fleet
    }

    /// The nodes from `silent` on were last heard just before all were ready.
    fn settle(fleet: &mut Fleet, now: Duration, silent: u32) {
        let last = NOW - Duration::from_millis(1);
        fleet.settle(now, |node| {
            Some(Word { sent_after: if node.0 < silent { now } else { last }, report_version: 0 })
        });
    }

    fn retired(fleet: &Fleet) -> usize {
        let states = fleet.members.iter().zip(fleet.shares()).map(|(it, share)| it.state(share));
        states.filter(|state| *state == NodeState::Retired).count()
    }

    #[test]
    fn a_change_does_not_finish_on_what_successors_said_before_they_fell_silent() {
        let mut fleet = all_ready();
        for seconds in 0..60 {
            settle(&mut fleet, NOW + seconds * SECOND + SECOND / 2, 10);
            assert_eq!((fleet.change().is_some(), retired(&fleet)), (true, 0), "at {seconds} s");
        }
        settle(&mut fleet, NOW + 60 * SECOND, 13);
        assert_eq!((fleet.change(), retired(&fleet)), (None, 3));
    }

    #[test]
    fn a_successor_that_has_just_fallen_silent_holds_up_only_its_predecessor() {
        let mut fleet = all_ready();
        settle(&mut fleet, NOW, 12);
        assert!(fleet.change().is_some());
        settle(&mut fleet, NOW + 6 * SECOND, 12);
        assert_eq!((fleet.change(), retired(&fleet)), (None, 2));
        settle(&mut fleet, NOW + 7 * SECOND, 13);
        assert_eq!(retired(&fleet), 3);
    }

    #[test]
    fn a_word_confirms_nothing_while_its_report_has_yet_to_reach_the_ledger() {
        let mut fleet = all_ready();
        fleet.settle(NOW, |_| Some(Word { sent_after: NOW, report_version: 1 }));
        assert!(fleet.change().is_some());
    }
}
