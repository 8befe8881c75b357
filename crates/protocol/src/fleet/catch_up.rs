//! The fleet of a ledger that catches up. It goes on from the last switch, whose row in the record of
//! edits has the fleet as it was then. Nodes report the rest again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Change, Contents, DeadAfterChange, Fleet, Usage};
use crate::{Epoch, NodeId, Shard, Slice, Volume, fixity::Stamp};

/// The end of a change, as the record of edits has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finish {
    pub epoch: Epoch,
    /// The slices whose previous holders it has not released. In order.
    pub unreleased: Vec<Slice>,
}

impl Finish {
    pub fn has_released(&self, slice: Slice) -> bool {
        self.unreleased.binary_search(&slice).is_err()
    }
}

impl Fleet {
    /// Far more than can have passed without any node noting it.
    pub const EPOCHS_SKIPPED: u32 = 100;

    /// Whether every quorum that could confirm an edit has some of these nodes, in this committee and in
    /// any that it is replacing.
    pub fn is_fenced_by(&self, is_fenced: impl Fn(NodeId) -> bool) -> bool {
        let mut tally = self.mark_tally();
        tally.replicas().into_iter().filter(|&it| is_fenced(it)).for_each(|it| tally.count(it));
        tally.is_enough()
    }

    /// Whether nothing has come of a later switch that no row records, given the epoch in each fenced
    /// node's mark. Until enough of this committee have stored a switch, every edit goes to them too,
    /// with the switch's row, and the change can't finish. A rebuild skips epochs, and waits for nobody.
    pub fn may_ignore_switch(
        &self,
        latest: Epoch,
        epoch_of_fenced: impl Fn(NodeId) -> Option<Epoch>,
    ) -> bool {
        latest.0 < self.epoch.0 + Fleet::EPOCHS_SKIPPED / 2
            && self.is_fenced_by(|node| epoch_of_fenced(node).is_some_and(|it| it <= self.epoch))
    }

    /// Whether it has made the other's last switch, and opened its detours, as far as it remembers.
    pub fn descends_from(&self, other: &Fleet) -> bool {
        let Some(switch) = other.changes.last() else { return true };
        let is_same = |it: &Change| {
            (it.epoch, it.commit_number) == (switch.epoch, switch.commit_number)
                && it.detours.starts_with(&switch.detours)
        };
        self.changes.iter().any(is_same)
            || self.changes.first().is_some_and(|it| it.epoch > switch.epoch)
    }

    /// That of the change which was running in `old`, if it has finished.
    pub fn finish_since(&self, old: &Fleet) -> Option<Finish> {
        let epoch = old.change()?.epoch;
        (self.epoch == epoch && self.change().is_none()).then(|| {
            let slices = self.volumes().flat_map(|volume| {
                let assignments = (0..).map(Shard).zip(self.assignments(volume));
                let kept = assignments.filter(|(_, it)| !it.previous_holders.is_empty());
                kept.map(move |(shard, _)| Slice { volume, shard })
            });
            Finish { epoch, unreleased: slices.collect() }
        })
    }

    /// Takes in that the nodes know of the finish of this change. A previous holder goes if
    /// `has_been_released` says so of it and its slice's holder.
    pub fn note_finish(
        &mut self,
        finished: Epoch,
        has_been_released: impl Fn(Slice, NodeId, NodeId) -> bool,
    ) {
        if finished < self.epoch {
            return;
        }
        self.outgoing.clear();
        self.witnesses.clear();
        if let Some(change) = self.changes.last_mut() {
            change.finished.get_or_insert(change.began);
        }
        for (volume, assignments) in (0..).map(Volume).zip(&mut self.committee) {
            for (shard, it) in (0..).map(Shard).zip(assignments) {
                let (slice, holder) = (Slice { volume, shard }, it.holder);
                it.previous_holders.retain(|&previous| !has_been_released(slice, previous, holder));
                if it.previous_holders.is_empty() && it.contents == Contents::Arriving {
                    it.contents = Contents::Unconfirmed;
                }
            }
        }
    }

    /// Begins a change that moves nothing. It voids every acknowledgement and report, has each holder
    /// fetch what it has missed, and hands the record of edits on. The old committees have been fenced.
    pub fn begin_term(&mut self, term: Stamp, usage: &Usage, now: Duration) {
        self.go_back_to(now);
        self.outgoing.clear();
        self.witnesses.clear();
        self.members.iter_mut().for_each(|member| member.process = None);
        let plan = self.plan_for(self.holders(), usage);
        self.epoch = Epoch(self.epoch.0 + Fleet::EPOCHS_SKIPPED);
        self.switch(&plan, now);
        self.changes.last_mut().expect("one has begun").commit_number = Some(term.commit_number);
        self.read_back.began = term;
    }

    /// The fleet may be from a copy of the ledger whose clock was ahead.
    fn go_back_to(&mut self, now: Duration) {
        let ahead = self.changes.last().map_or(now, |it| it.began).saturating_sub(now);
        let shift = |time: &mut Duration| *time = time.saturating_sub(ahead);
        for change in &mut self.changes {
            [&mut change.began, &mut change.due]
                .into_iter()
                .chain(&mut change.finished)
                .for_each(shift);
        }
        for member in &mut self.members {
            member.maintenance_until.iter_mut().for_each(shift);
            member.diagnosis.iter_mut().for_each(|it| shift(&mut it.since));
        }
        self.strangers.clear();
        self.dead_after_change = DeadAfterChange::default();
    }
}
