//! Which slice to scrub next, and what each pass has shown. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{
    CommitNumber, Extent, NodeId, Slice, StripeSet,
    fixity::{Directory, ScrubPass, ScrubRecord, Stamp},
};

use super::Step;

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
    /// The bytes that the present pass has read.
    reading: u64,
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

    /// Of passes over another disk, even this node's, only what they proved of the slice carries over.
    pub fn load(&mut self, node: NodeId, opened: Directory, slice: Slice, record: ScrubRecord) {
        let fresh = ScrubRecord { checked: record.checked, node, ..ScrubRecord::default() };
        let is_ours = record.node == node && opened.continues(record.directory);
        self.records.insert(slice, if is_ours { record } else { fresh });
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
        self.due(wanted).min().map(|(_, slice)| slice)
    }

    /// The slices that are due, and that can share a pass with this one. A flaw in any then counts
    /// against all, which costs nothing, since a blob's date is that of its volume's oldest slice.
    pub fn alike(&self, first: Slice, wanted: Option<CommitNumber>) -> Vec<Slice> {
        let kind = |slice: &Slice| (slice.volume, self.duties[slice], &self.records[slice].pass);
        self.due(wanted).map(|(_, slice)| slice).filter(|it| kind(it) == kind(&first)).collect()
    }

    /// Each with its place in the order.
    fn due(&self, wanted: Option<CommitNumber>) -> impl Iterator<Item = (impl Ord, Slice)> {
        self.records.iter().filter_map(move |(slice, record)| {
            let is_wanted = wanted.is_some_and(|since| record.scrubbed < since);
            let is_routine = self.duties[slice] == Duty::Held
                && self.round.as_ref().is_some_and(|round| !round.contains(slice));
            let order = (!is_wanted, record.pass.is_none(), record.checked.commit_number);
            (is_wanted || is_routine).then_some((order, *slice))
        })
    }

    /// Begins a pass over slices that are alike, unless they have one that was interrupted.
    pub fn pass(&mut self, slices: &[Slice], now: Stamp) -> ScrubPass {
        let new = ScrubPass { began: now, next: Extent(0), unverified: Some(StripeSet::new()) };
        let pass = self.records[&slices[0]].pass.clone().unwrap_or(new);
        self.reading = 0;
        self.change(slices, |record| record.pass = Some(pass.clone()));
        pass
    }

    /// Notes a read, after which the pass goes on with `next`.
    pub fn advance(
        &mut self,
        slices: &[Slice],
        pass: &mut ScrubPass,
        step: &Step,
        next: Option<Extent>,
    ) {
        self.reading += step.bytes as u64;
        pass.next = next.unwrap_or(pass.next);
        let unverified = pass.unverified.take().map(|it| &it | &step.flawed);
        pass.unverified = unverified.filter(|it| it.len() <= MOST_UNVERIFIED);
        self.change(slices, |record| record.pass = Some(pass.clone()));
    }

    pub fn finish(&mut self, slices: &[Slice], began: Stamp, unverified: Option<StripeSet>) {
        let is_sound = unverified.as_ref().is_some_and(StripeSet::is_empty);
        self.reading = 0;
        self.round.iter_mut().for_each(|round| round.extend(slices));
        self.change(slices, |record| {
            (record.pass, record.scrubbed) = (None, began.commit_number);
            record.checked = if is_sound { began } else { record.checked };
            record.unverified = unverified.clone();
        });
    }

    /// Those of these stripes, all live at `since`, that this node has not read since and found sound.
    pub fn unverified(&self, slice: Slice, since: CommitNumber, of: &StripeSet) -> StripeSet {
        let record = self.records.get(&slice).filter(|record| record.scrubbed >= since);
        record.and_then(|it| it.unverified.as_ref()).map_or_else(|| of.clone(), |it| it & of)
    }

    /// The commit number since which every slice has been read through, if there are any.
    pub fn scrubbed(&self) -> Option<CommitNumber> {
        let of = |slice| self.records.get(slice).map_or(CommitNumber(0), |record| record.scrubbed);
        self.duties.keys().map(of).min()
    }

    pub fn bytes_left(&self, since: CommitNumber, bytes_of: impl Fn(Slice) -> u64) -> u64 {
        let is_due = |slice: &&Slice| self.records.get(slice).is_none_or(|it| it.scrubbed < since);
        let due: u64 = self.duties.keys().filter(is_due).map(|&slice| bytes_of(slice)).sum();
        due.saturating_sub(self.reading)
    }

    fn change(&mut self, slices: &[Slice], change: impl Fn(&mut ScrubRecord)) {
        for slice in slices {
            change(self.records.get_mut(slice).expect("only a slice with a record is scrubbed"));
            self.unsaved.extend((self.duties[slice] != Duty::Kept).then_some(slice));
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Shard, StripeNumber, Volume, fixity::Date};

    use super::*;

    const ME: NodeId = NodeId(1);
    const MINE: Directory = Directory { fingerprint: 7, high_water: CommitNumber(20) };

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
                unverified: Some(StripeSet::new()),
                directory: MINE,
            };
            schedule.load(ME, MINE, slice, record);
        }
        schedule
    }

    /// The shards in the order in which they are scrubbed. Every pass finds a flaw.
    fn order(schedule: &mut Schedule, wanted: Option<u64>) -> Vec<u16> {
        let next = || {
            let slice = schedule.next(wanted.map(CommitNumber))?;
            schedule.pass(&[slice], stamp(100));
            schedule.finish(&[slice], stamp(100), None);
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
    fn slices_share_a_pass_only_if_they_have_the_same_duty_and_have_come_as_far() {
        let mut schedule = schedule(&[
            (Duty::Held, 1),
            (Duty::Kept, 1),
            (Duty::Held, 2),
            (Duty::Held, 3),
            (Duty::Held, 9),
        ]);
        schedule.pass(&[slice(3)], stamp(4));
        assert_eq!(schedule.alike(slice(0), Some(CommitNumber(5))), [slice(0), slice(2)]);
    }

    #[test]
    fn a_restart_resumes_a_pass_and_a_successor_keeps_only_what_was_proved() {
        let mut before = schedule(&MIXED);
        let mut pass = before.pass(&[slice(0)], stamp(40));
        let step =
            Step { bytes: 9, flawed: [StripeNumber(3)].into(), refused: false, sound: vec![] };
        before.advance(&[slice(0)], &mut pass, &step, Some(Extent(7)));
        let (_, record) = before.unsaved().next().unwrap();

        let mut restarted = schedule(&MIXED);
        restarted.load(ME, MINE, slice(0), record.clone());
        restarted.begin_round();
        assert_eq!(restarted.next(None), Some(slice(0)));
        let unverified = Some([StripeNumber(3)].into());
        let resumed = ScrubPass { began: stamp(40), next: Extent(7), unverified };
        assert_eq!(restarted.pass(&[slice(0)], stamp(50)), resumed);
        restarted.finish(&[slice(0)], resumed.began, Some(StripeSet::new()));
        assert_eq!(restarted.records[&slice(0)].checked, stamp(40));

        let mut successor = schedule(&MIXED[..1]);
        successor.load(NodeId(2), MINE, slice(0), record);
        assert_eq!(successor.scrubbed(), Some(CommitNumber(0)));
        assert_eq!(successor.pass(&[slice(0)], stamp(50)).next, Extent(0));
        assert_eq!(successor.records[&slice(0)].checked, stamp(30));
    }

    #[test]
    fn nothing_has_been_read_of_a_copy_of_the_directory_or_of_an_older_snapshot() {
        let (record, all) = (schedule(&MIXED).records[&slice(0)].clone(), [StripeNumber(3)].into());
        let is_read = |fingerprint, high_water| {
            let opened = Directory { fingerprint, high_water: CommitNumber(high_water) };
            let mut restarted = Schedule::default();
            restarted.load(ME, opened, slice(0), record.clone());
            restarted.unverified(slice(0), CommitNumber(25), &all).is_empty()
        };
        assert_eq!([is_read(7, 21), is_read(8, 21), is_read(7, 19)], [true, false, false]);
    }
}
