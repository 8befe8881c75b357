//! Which slice to scrub next, and what each pass has shown. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{
    CommitNumber, Extent, NodeId, Slice, StripeSet,
    fixity::{ScrubPass, ScrubRecord, Stamp},
};

/// A pass remembers this many flawed stripes, to try them again at its end when they will have been
/// healed. With more, the slice has to wait for its next pass to count as checked.
const MOST_UNVERIFIED: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Duty {
    Held,
    /// Held, and still being filled. A pass now could not vouch for it.
    Healing,
    /// As a previous holder. Its record in the ledger is its new holder's to write.
    Kept,
}

#[derive(Default)]
pub struct Schedule {
    duties: BTreeMap<Slice, Duty>,
    records: BTreeMap<Slice, ScrubRecord>,
    unsaved: BTreeSet<Slice>,
    /// While the routine scrub is on a round, the slices that it has been through.
    round: Option<BTreeSet<Slice>>,
    /// The slice that was read last, and how many bytes of it in this pass.
    reading: Option<(Slice, u64)>,
}

impl Schedule {
    pub fn assign(&mut self, duties: BTreeMap<Slice, Duty>) {
        self.records.retain(|slice, _| duties.contains_key(slice));
        self.unsaved.retain(|slice| duties.get(slice).is_some_and(|&duty| duty != Duty::Kept));
        self.duties = duties;
    }

    /// The slices whose records have to be fetched from the ledger.
    pub fn unloaded(&self) -> impl Iterator<Item = Slice> {
        self.duties.keys().copied().filter(|slice| !self.records.contains_key(slice))
    }

    /// Another node's passes were over another disk. Only what they proved of the slice carries over.
    pub fn load(&mut self, node: NodeId, slice: Slice, record: ScrubRecord) {
        let fresh = ScrubRecord { checked: record.checked, node, ..ScrubRecord::default() };
        self.records.insert(slice, if record.node == node { record } else { fresh });
    }

    pub fn unsaved(&self) -> impl Iterator<Item = (Slice, ScrubRecord)> {
        self.unsaved.iter().map(|slice| (*slice, self.records[slice].clone()))
    }

    pub fn note_saved(&mut self, slice: Slice) {
        self.unsaved.remove(&slice);
    }

    pub fn begin_round(&mut self) {
        self.round.get_or_insert_default();
    }

    /// Says whether there was one.
    pub fn end_round(&mut self) -> bool {
        self.round.take().is_some()
    }

    /// A pass that has begun comes first, and then the slice that has gone unchecked the longest.
    /// `wanted` is the commit number since which an `fsck` wants everything read.
    pub fn next(&self, wanted: Option<CommitNumber>) -> Option<Slice> {
        let is_routine = |slice: &Slice| {
            self.duties[slice] == Duty::Held
                && self.round.as_ref().is_some_and(|round| !round.contains(slice))
        };
        let due = self.records.iter().filter_map(|(slice, record)| {
            let is_wanted = wanted.is_some_and(|since| record.scrubbed < since);
            let order = (!is_wanted, record.pass.is_none(), record.checked.commit_number);
            (is_wanted || is_routine(slice)).then_some((order, *slice))
        });
        due.min().map(|(_, slice)| slice)
    }

    /// Begins a pass, unless one has been interrupted.
    pub fn pass(&mut self, slice: Slice, now: Stamp) -> ScrubPass {
        let new = ScrubPass { began: now, next: Extent(0), unverified: Some(StripeSet::new()) };
        self.change(slice).pass.get_or_insert(new).clone()
    }

    /// Notes a read, after which the pass goes on with `next`. Returns all that it found flawed so
    /// far, unless that is too much.
    pub fn advance(
        &mut self,
        slice: Slice,
        bytes: usize,
        flawed: &StripeSet,
        next: Option<Extent>,
    ) -> Option<StripeSet> {
        let before = self.reading.filter(|(last, _)| *last == slice).map_or(0, |(_, bytes)| bytes);
        self.reading = Some((slice, before + bytes as u64));
        let pass = self.change(slice).pass.as_mut()?;
        pass.next = next.unwrap_or(pass.next);
        pass.unverified =
            pass.unverified.take().map(|it| &it | flawed).filter(|it| it.len() <= MOST_UNVERIFIED);
        pass.unverified.clone()
    }

    pub fn finish(&mut self, slice: Slice, is_sound: bool) {
        self.reading = None;
        self.round.iter_mut().for_each(|round| _ = round.insert(slice));
        let record = self.change(slice);
        if let Some(ScrubPass { began, .. }) = record.pass.take() {
            record.scrubbed = began.commit_number;
            record.checked = if is_sound { began } else { record.checked };
        }
    }

    /// The commit number since which every slice has been read through, if there are any.
    pub fn scrubbed(&self) -> Option<CommitNumber> {
        let of = |slice| self.records.get(slice).map_or(CommitNumber(0), |record| record.scrubbed);
        self.duties.keys().map(of).min()
    }

    pub fn bytes_left(&self, since: CommitNumber, bytes_of: impl Fn(Slice) -> u64) -> u64 {
        let is_due = |slice: &&Slice| self.records.get(slice).is_none_or(|it| it.scrubbed < since);
        let due: u64 = self.duties.keys().filter(is_due).map(|&slice| bytes_of(slice)).sum();
        due.saturating_sub(self.reading.map_or(0, |(_, bytes)| bytes))
    }

    fn change(&mut self, slice: Slice) -> &mut ScrubRecord {
        if self.duties[&slice] != Duty::Kept {
            self.unsaved.insert(slice);
        }
        self.records.get_mut(&slice).expect("only a slice with a record is scrubbed")
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Shard, StripeNumber, Volume, fixity::Date};

    use super::*;

    const ME: NodeId = NodeId(1);

    fn slice(shard: u16) -> Slice {
        Slice { volume: Volume(0), shard: Shard(shard) }
    }

    fn stamp(commit: u64) -> Stamp {
        Stamp { commit_number: CommitNumber(commit), date: Date(commit) }
    }

    /// Each slice's duty, and when it was last scrubbed and found sound.
    fn schedule(slices: &[(Duty, u64)]) -> Schedule {
        let mut schedule = Schedule::default();
        schedule.assign((0..).map(slice).zip(slices.iter().map(|it| it.0)).collect());
        for (slice, &(_, at)) in (0..).map(slice).zip(slices) {
            let record = ScrubRecord {
                checked: stamp(at),
                node: ME,
                scrubbed: CommitNumber(at),
                pass: None,
            };
            schedule.load(ME, slice, record);
        }
        schedule
    }

    /// The shards in the order in which they are scrubbed. Every pass finds a flaw.
    fn order(schedule: &mut Schedule, wanted: Option<u64>) -> Vec<u16> {
        let next = || {
            let slice = schedule.next(wanted.map(CommitNumber))?;
            schedule.pass(slice, stamp(100));
            schedule.finish(slice, false);
            Some(slice.shard.0)
        };
        std::iter::from_fn(next).collect()
    }

    const MIXED: [(Duty, u64); 4] =
        [(Duty::Held, 30), (Duty::Kept, 5), (Duty::Held, 10), (Duty::Healing, 20)];

    #[test]
    fn a_round_takes_each_complete_slice_once_and_the_oldest_first() {
        let mut schedule = schedule(&MIXED);
        assert_eq!(schedule.next(None), None);
        schedule.begin_round();
        assert_eq!(order(&mut schedule, None), [2, 0]);
    }

    #[test]
    fn an_fsck_takes_every_copy_that_is_older_and_a_flaw_leaves_the_slice_unchecked() {
        let mut schedule = schedule(&MIXED);
        assert_eq!(order(&mut schedule, Some(25)), [1, 2, 3]);
        assert_eq!(schedule.scrubbed(), Some(CommitNumber(30)));
        let saved =
            Vec::from_iter(schedule.unsaved().map(|(slice, it)| (slice.shard.0, it.checked)));
        assert_eq!(saved, [(2, stamp(10)), (3, stamp(20))]);
    }

    #[test]
    fn a_restart_resumes_a_pass_and_a_successor_keeps_only_what_was_proved() {
        let mut before = schedule(&MIXED);
        before.pass(slice(0), stamp(40));
        before.advance(slice(0), 9, &[StripeNumber(3)].into(), Some(Extent(7)));
        let (_, record) = before.unsaved().next().unwrap();

        let mut restarted = schedule(&MIXED);
        restarted.load(ME, slice(0), record.clone());
        restarted.begin_round();
        assert_eq!(restarted.next(None), Some(slice(0)));
        let unverified = Some([StripeNumber(3)].into());
        let resumed = ScrubPass { began: stamp(40), next: Extent(7), unverified };
        assert_eq!(restarted.pass(slice(0), stamp(50)), resumed);
        restarted.finish(slice(0), true);
        assert_eq!(restarted.records[&slice(0)].checked, stamp(40));

        let mut successor = schedule(&MIXED[..1]);
        successor.load(NodeId(2), slice(0), record);
        assert_eq!(successor.scrubbed(), Some(CommitNumber(0)));
        assert_eq!(successor.pass(slice(0), stamp(50)).next, Extent(0));
        assert_eq!(successor.records[&slice(0)].checked, stamp(30));
    }
}
