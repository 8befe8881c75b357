//! Time in which the coordinators heard no node at all.
//!
//! A node may have been back throughout, so such time brings no replacement nearer, and no change's
//! bound. It delays no diagnosis for silence, which would overstate the margin if every node had
//! really gone.

use std::{mem, time::Duration};

use super::{Evidence, RECONNECT, Record};
use crate::fleet::{Diagnosis, Fault, Fleet};

/// A heartbeat that one coordinator has heard may wait for a pass of its reconcile loop.
const TO_RECORD: Duration = Duration::from_millis(250);

impl Evidence {
    pub(super) fn note_deafness(&mut self, fleet: &mut Fleet, now: Duration) {
        let settings = fleet.settings;
        // One interval for a node to call, and one for its coordinator's next liveness update.
        let usual = 2 * settings.heartbeat() + TO_RECORD;
        let heard = || self.nodes.iter().map(|record| record.heard_at);
        let (before, latest) = (self.last_heard, heard().max().unwrap_or(now));
        let mut times = mem::take(&mut self.heartbeats);
        times.extend(heard());
        times.retain(|&at| at > before);
        times.push(before);
        times.sort_unstable();
        let ended = || times.windows(2).map(|pair| (pair[0], pair[1]));
        for (from, to) in ended().chain([(latest, now)]) {
            if to > from + usual {
                let time = to.saturating_sub(from.max(self.deaf_until));
                self.nodes.iter_mut().for_each(|it| it.excuse(from, to, time, settings.dead_after));
                self.deaf_until = self.deaf_until.max(to);
            }
        }
        // An earlier version's record has no such time. The last seconds may be the nodes' own.
        for (from, to) in ended().filter(|_| !before.is_zero()) {
            fleet.leave_out_of_change(from + usual + RECONNECT, to);
        }
        self.last_heard = latest;
    }
}

impl Record {
    /// Takes in so much more of a spell of deafness, unless the node's fault had lasted dead-after.
    fn excuse(&mut self, from: Duration, to: Duration, time: Duration, dead_after: Duration) {
        if self.heard_at <= from && to - time < self.heard_at + self.unheard_for + dead_after {
            self.unheard_for += time;
        }
        if let Some(streak) = &mut self.failed_probes
            && streak.first < to
            && streak.first + dead_after > to - time
        {
            streak.first = to.min(streak.first + time);
        }
    }

    /// From when a fault counts, if it began with the node's present silence.
    pub(super) fn silence_counts_from(&self, Diagnosis { fault, since }: Diagnosis) -> Duration {
        match fault == Fault::Silent && since >= self.heard_at {
            true => since.max(self.heard_at + self.unheard_for),
            false => since,
        }
    }
}
