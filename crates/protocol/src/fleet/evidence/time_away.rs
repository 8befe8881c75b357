//! A node's silences, added up. A machine in a boot loop ends each before the wait for it is over.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Evidence;
use crate::{
    NodeId,
    fleet::{Fleet, absence::LONGEST_WAIT},
};

/// It counts only silences of dead-after or more, and no time in maintenance or in a general outage.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct TimeAway {
    /// Of the silences that have ended, less the time since in which the node has lacked nothing.
    earlier: Duration,
    /// What is left of that without the last of them.
    before_last: Duration,
    /// Of the silence that is going on.
    present: Duration,
    /// The last diagnosis at which it was heard.
    heard: Duration,
}

impl TimeAway {
    /// `None` once nothing is left.
    fn after_hearing(self, is_whole: bool, now: Duration) -> Option<TimeAway> {
        let TimeAway { earlier, before_last, present, heard } = self;
        let well = if is_whole { now.saturating_sub(heard) } else { Duration::ZERO };
        let (earlier, before_last) = match present {
            Duration::ZERO => (earlier.saturating_sub(well), before_last.saturating_sub(well)),
            _ => ((earlier + present).min(LONGEST_WAIT), earlier),
        };
        let left = TimeAway { earlier, before_last, present: Duration::ZERO, heard: now };
        (!earlier.is_zero()).then_some(left)
    }
}

impl Evidence {
    /// To be called once the nodes have their diagnoses.
    pub(super) fn note_time_away(&mut self, fleet: &Fleet, now: Duration) {
        let (is_outage, dead_after) = (self.is_outage(), fleet.dead_after(now));
        for (record, member) in self.nodes.iter_mut().zip(&fleet.members) {
            match member.diagnosis.filter(|_| member.is_dead()) {
                None => {
                    let is_whole =
                        record.condition.behind.is_empty() && !record.is_unheard(dead_after, now);
                    record.time_away =
                        record.time_away.and_then(|it| it.after_hearing(is_whole, now));
                }
                Some(diagnosis) => {
                    let silence = now.saturating_sub(diagnosis.since.max(record.heard_at));
                    let counts = silence >= dead_after && !is_outage && !member.is_in_maintenance();
                    if counts {
                        record.time_away.get_or_insert_default().present = silence;
                    }
                    record.time_away.iter_mut().for_each(|it| it.heard = now);
                }
            }
        }
    }

    /// How long it was away before its present silence, and has not made up for. The last of those
    /// silences counts for no more than `wait`, so that a single long one undoes no doubling of that.
    pub(in crate::fleet) fn earlier_time_away(&self, node: NodeId, wait: Duration) -> Duration {
        let time_away = self.of(node).and_then(|it| it.time_away).unwrap_or_default();
        time_away.earlier.min(time_away.before_last + wait)
    }

    /// Whether it is back from a silence that soon followed another, and has yet to make up for that one.
    pub(in crate::fleet) fn is_flapping(&self, node: NodeId) -> bool {
        self.of(node).and_then(|it| it.time_away).is_some_and(|it| !it.before_last.is_zero())
    }
}
