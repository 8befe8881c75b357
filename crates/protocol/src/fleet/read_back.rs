//! Reading back in [turns](super::turns), and following up the damage that it finds (rule 3).
//!
//! Turns alone would let rot add up over the epochs. So a slice in which damage is found is read
//! whole, and a lease in which a checksum fails is *suspect*: every holder of its volume reads it
//! before the change may finish. With one turn all is read anyway, and only the dates are used.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{Assignment, Fleet, Reading, Turn, Turns, follow_up::FollowUp, turns::CIRCLE};
use crate::{ClusterVersion, Epoch, NodeId, Shard, ShardSet, Slice, Volume, fixity::Stamp};

/// The routine scrub starts again when no change has finished for this long.
const SCRUB_RESTS_FOR: Duration = Duration::from_secs(14 * 24 * 3600);

/// A volume with this many is read whole, so that the fleet and heartbeats stay small. That is about
/// half of the leases that a volume has in the archive.
const MOST_SUSPECTS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadBack {
    /// Where the running or the next change's arc begins. Only a finish moves it, so a change that is
    /// superseded skips nothing.
    start: u32,
    /// Rises whenever holders get more to read within an epoch. No earlier report ends their reading.
    pub(super) revision: u32,
    /// By their blocks. These and `damaged` only grow, until a change finishes.
    suspects: BTreeMap<Volume, BTreeSet<u32>>,
    damaged: BTreeMap<Volume, ShardSet>,
    /// Of the last switch.
    pub(super) follow_up: FollowUp,
    /// The last switch.
    pub began: Stamp,
    /// The switches of the last finished changes, oldest first, back to the one that closes the circle.
    finished: Vec<(Stamp, Turns)>,
    /// Slices that have been unready at each finish since the circle was last closed from that time.
    unchecked: Vec<(Volume, ShardSet, Stamp)>,
    /// The slices that have been [excused](super::Readiness::excused) slivers since the last finish. From version 14.
    #[serde(default)]
    excused: BTreeMap<Volume, ShardSet>,
}

/// What a node reads of its unread slices, if not all.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadScope {
    pub revision: u32,
    pub turn: Turn,
    /// Held slices of which every lease is read.
    pub whole: BTreeSet<Slice>,
    /// In the volumes that it holds.
    pub suspects: BTreeMap<Volume, BTreeSet<u32>>,
    /// On the ledger's clock.
    pub scrub_rests_until: Duration,
}

/// What a holder has found in a slice. It reports that until its [`ReadScope`] has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SliceDamage {
    pub slice: Slice,
    /// The leases in which a checksum has failed. A missing or short file names none.
    pub blocks: BTreeSet<u32>,
}

impl SliceDamage {
    /// In each epoch. One failing disk must not have the whole fleet read everything.
    pub const MOST_LEASES: usize = 64;
}

impl ReadScope {
    pub fn covers(&self, slice: Slice, block: u32) -> bool {
        self.whole.contains(&slice)
            || self.is_suspect(slice.volume, block)
            || self.turn.covers(slice, block)
    }

    pub fn is_suspect(&self, volume: Volume, block: u32) -> bool {
        self.suspects.get(&volume).is_some_and(|it| is_all(it) || it.contains(&block))
    }
}

fn is_all(suspects: &BTreeSet<u32>) -> bool {
    suspects.len() >= MOST_SUSPECTS
}

impl ReadBack {
    /// Those of the last switch.
    pub fn turns(&self) -> Turns {
        self.follow_up.turns
    }

    /// How many of a volume's leases are suspect, or `u32::MAX` if all are.
    pub fn suspects_in(&self, volume: Volume) -> u32 {
        self.suspects.get(&volume).map_or(0, |it| if is_all(it) { u32::MAX } else { it.len() as _ })
    }

    pub(super) fn is_damaged(&self, slice: Slice) -> bool {
        self.damaged.get(&slice.volume).is_some_and(|it| it.contains(slice.shard))
    }

    fn revise(&mut self) {
        self.revision = self.revision.wrapping_add((self.turns() > Turns::ONE).into());
    }

    /// Since then, changes have read every sliver of the volume.
    pub fn checked(&self, volume: Volume) -> Stamp {
        let oldest = self.unchecked.iter().find(|it| it.0 == volume);
        oldest.map_or(self.circle_began(), |it| it.2)
    }

    fn circle_began(&self) -> Stamp {
        let first = self.finished.first().filter(|_| closes_circle(&self.finished));
        first.map_or_else(Stamp::default, |it| it.0)
    }
}

fn closes_circle(changes: &[(Stamp, Turns)]) -> bool {
    changes.iter().map(|(_, turns)| turns.arc()).sum::<u64>() >= CIRCLE
}

impl Fleet {
    /// The epoch of the last change that has finished, and when it did.
    fn last_finish(&self) -> Option<(Epoch, Duration)> {
        self.changes.iter().rev().find_map(|change| Some((change.epoch, change.finished?)))
    }

    /// A ledger that has been rebuilt, or has caught up, doesn't know what was suspect. So all is read first.
    pub(super) fn next_turns(&self) -> Turns {
        let term = self.history.catch_up.map(|it| it.term);
        match self.changes.iter().rfind(|it| it.finished.is_some()) {
            Some(last) if last.commit_number.is_none_or(|it| Some(it) >= term) => {
                self.settings.read_back_turns
            }
            _ => Turns::ONE,
        }
    }

    /// No change has finished since its holder got it. That one may have had a copy from an earlier
    /// tenure, which took no turns meanwhile.
    pub(super) fn is_newly_held(&self, assignment: &Assignment) -> bool {
        self.last_finish().is_none_or(|(epoch, _)| assignment.since > epoch)
    }

    /// How long the routine scrub rests after each finish.
    pub(super) fn scrub_rest(&self) -> Duration {
        SCRUB_RESTS_FOR * (self.settings.read_back_turns > Turns::ONE).into()
    }

    fn takes_turns(&self) -> bool {
        self.read_back.turns().max(self.settings.read_back_turns) > Turns::ONE
    }

    pub(super) fn read_scope(&self, held: &[Slice]) -> Option<ReadScope> {
        let ReadBack { start, revision, suspects, .. } = &self.read_back;
        let is_whole = |slice: &Slice| {
            let assignment = &self.assignments(slice.volume)[slice.shard.index()];
            assignment.reading == Reading::Overdue
                || self.is_newly_held(assignment)
                || self.read_back.is_damaged(*slice)
        };
        let volumes = held.chunk_by(|a, b| a.volume == b.volume).map(|it| it[0].volume);
        let finished =
            self.last_finish().map(|(_, at)| at).filter(|_| !self.scrub_rest().is_zero());
        self.takes_turns().then(|| ReadScope {
            revision: *revision,
            turn: Turn { cluster: self.cluster, start: *start, of: self.read_back.turns() },
            whole: held.iter().copied().filter(is_whole).collect(),
            suspects: volumes.filter_map(|it| Some((it, suspects.get(&it)?.clone()))).collect(),
            scrub_rests_until: finished.map_or(Duration::ZERO, |at| at + self.scrub_rest()),
        })
    }

    /// What is found between changes is for the next one to follow up. A previous holder's rot makes
    /// its lease suspect, and says nothing of its successor's disk.
    pub(super) fn note_damage(
        &mut self,
        node: NodeId,
        SliceDamage { slice, blocks }: &SliceDamage,
    ) {
        let Slice { volume, shard } = *slice;
        let Some(assignment) = self.assignments(volume).get(shard.index()) else { return };
        if !assignment.nodes().any(|it| it == node) || !self.takes_turns() {
            return;
        }
        let is_newly_damaged = assignment.holder == node && !self.read_back.is_damaged(*slice);
        if is_newly_damaged {
            self.read_back.damaged.entry(volume).or_default().insert(shard);
        }
        let before = self.read_back.suspects_in(volume);
        for &block in blocks.iter().take(SliceDamage::MOST_LEASES) {
            let suspects = self.read_back.suspects.entry(volume).or_default();
            suspects.extend((!is_all(suspects)).then_some(block));
        }
        let has_more_suspects = self.read_back.suspects_in(volume) > before;
        let reads_a_part = self.change().is_some() && self.read_back.turns() > Turns::ONE;
        if !reads_a_part || !is_newly_damaged && !has_more_suspects {
            return;
        }
        self.read_back.revise();
        self.note_failure(node);
        for (other, assignment) in (0..).map(Shard).zip(&mut self.committee[volume.index()]) {
            if (has_more_suspects || other == shard) && assignment.reading == Reading::Done {
                assignment.reading = Reading::Due;
            }
        }
    }

    /// The running change will finish without some slivers of this slice, and so gives it no date.
    pub(super) fn note_excused(&mut self, node: NodeId, Slice { volume, shard }: Slice) {
        let is_held =
            self.assignments(volume).get(shard.index()).is_some_and(|it| it.holder == node);
        if is_held && self.change().is_some() && self.version >= ClusterVersion::V14 {
            self.read_back.excused.entry(volume).or_default().insert(shard);
        }
    }

    /// At a finish, once the slices that it has not waited for are overdue.
    pub(super) fn end_turn(&mut self) {
        let (turns, state) = (self.read_back.turns(), &mut self.read_back);
        state.suspects.clear();
        state.damaged.clear();
        let excused = std::mem::take(&mut state.excused);
        if turns == Turns::ONE && state.began == Stamp::default() {
            // A switch with no stamp, such as a rebuild's, has no date to give.
            return;
        }
        if self.committee.iter().flatten().any(|it| it.reading == Reading::Overdue) {
            state.revise();
        }
        let (checked, earlier) = (state.circle_began(), std::mem::take(&mut state.unchecked));
        for (volume, assignments) in (0..).map(Volume).zip(&self.committee) {
            let shards = (0..).map(Shard).zip(assignments);
            let is_excused = |shard| excused.get(&volume).is_some_and(|it| it.contains(shard));
            let unready = shards.filter(|it| !it.1.is_ready() || is_excused(it.0));
            let mut unready = Vec::from_iter(unready.map(|it| it.0));
            for (_, shards, since) in earlier.iter().filter(|it| it.0 == volume) {
                let still = unready.extract_if(.., |shard| shards.contains(*shard));
                state.unchecked.push((volume, still.collect(), *since));
            }
            state.unchecked.push((volume, unready.into_iter().collect(), checked));
        }
        state.unchecked.retain(|(_, shards, _)| !shards.is_empty());
        state.start = state.start.wrapping_add(turns.arc() as u32);
        state.finished.push((state.began, turns));
        while closes_circle(&state.finished[1..]) {
            state.finished.remove(0);
        }
    }
}
