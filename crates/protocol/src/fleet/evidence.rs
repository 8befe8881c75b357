//! What has been observed of each node, and the diagnosis that follows from it.
//!
//! A node is believed when it says that its disk fails. Whether it is up, and whether it can be
//! called, are judged by others. The evidence changes every second, so the ledger keeps it apart
//! from the [`Fleet`], which every gateway fetches again whenever it changes.

mod deafness;
mod first_signs;
mod time_away;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Assignment, Contents, Diagnosis, Fault, Fleet, Member, Word, watchers::Votes};
use crate::{CommitNumber, Epoch, Incarnation, NodeId, Slice, Volume};

/// One more than changing the cluster's secret takes.
const CRASH_LOOP_RESTARTS: u32 = 4;

/// A run that has lasted this many times dead-after ends a streak of restarts.
const STABLE_RUN: u32 = 3;

/// Longer than repair takes to try copying, rebuilding and a full decode in turn.
const STALLED_AFTER: Duration = Duration::from_secs(120);

/// Two heartbeats are never further apart, unless the node is out of touch.
const IN_TOUCH: Duration = Duration::from_secs(2);

/// How long a healthy node may need to find that a partition has healed: for one dial to time
/// out, and for the backoff before the next.
const RECONNECT: Duration = Duration::from_secs(5);

/// As long as a node may lack an upload before it counts against f.
const UNANSWERED_AFTER: Duration = Duration::from_secs(5);

/// What a node says of its own condition, in each heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub disk: DiskCondition,
    /// Its repairs are storing nothing, or it has none to make and can't call its peers.
    pub stalled: bool,
    /// Volumes in which it has for some seconds lacked slivers that no previous holder has, or has
    /// not had the whole live set. Also those in which a copy that it keeps for a successor has rotted,
    /// and the first if it has had no room for the record of edits.
    pub behind: Vec<Volume>,
    /// The slices that it holds of those volumes, and that are not behind themselves. In order.
    #[serde(default)]
    pub up_to_date: Vec<Slice>,
    /// The peers that it [watches](Fleet::watched), and whether each passed its last probe.
    #[serde(default)]
    pub peers: Vec<(NodeId, bool)>,
    /// The last epoch in which it found damage, a call to its disk was stuck, or its repair couldn't
    /// call enough of the nodes that are well.
    #[serde(default)]
    pub failed_in: Option<Epoch>,
    /// It has restarted, and `behind` doesn't yet cover what its previous holders can't give it.
    #[serde(default)]
    pub is_surveying: bool,
    /// Slices that are unready only for stripes from before this epoch. In order.
    #[serde(default)]
    pub has_new_stripes: (Epoch, Vec<Slice>),
    /// This run of it has found damage that its disk couldn't record.
    #[serde(default)]
    pub has_unrecorded_damage: bool,
    /// It may lack stripes that were certified after this time of the ledger's, though it is not yet
    /// `behind` with them.
    #[serde(default)]
    pub lacks_since: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskCondition {
    pub reads_fail: bool,
    pub writes_fail: bool,
    pub full: bool,
}

/// Something that one coordinator has seen of one node.
#[derive(Clone, Debug)]
pub enum Observation {
    /// `high_water` is the commit number of the high-water mark on the node's disk.
    Heartbeat {
        condition: Condition,
        high_water: CommitNumber,
        word: Word,
    },
    /// A probe that began in this epoch was answered.
    ProbePassed(Epoch),
    ProbeFailed,
    /// It has started again after it retired, which gives it no new incarnation.
    Restarted,
}

/// What all the coordinators have seen, in the ledger's time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// By [`NodeId`].
    nodes: Vec<Record>,
    /// The latest spell in which the holders of over 2f shards were in trouble at once.
    outage: Option<Outage>,
    /// The latest that any node had been heard, at the last diagnosis.
    #[serde(default)]
    last_heard: Duration,
    /// How far [`deafness`] has been counted.
    #[serde(default)]
    deaf_until: Duration,
    /// When each heartbeat since the last diagnosis came. A record has only its node's latest.
    #[serde(skip)]
    heartbeats: Vec<Duration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Outage {
    began: Duration,
    ended: Option<Duration>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Record {
    incarnation: Option<Incarnation>,
    /// Its latest heartbeat or join.
    heard_at: Duration,
    high_water: CommitNumber,
    condition: Condition,
    /// How long it has been stalled while in touch, with a sound disk and sound sources.
    stalled_for: Duration,
    /// The latest epoch in which this run of it has passed a probe.
    probed_in: Option<Epoch>,
    restarts: Option<Streak>,
    /// A pass from any coordinator ends the first of these, and from any gateway the second.
    failed_probes: Option<Streak>,
    gateway_complaints: Option<Streak>,
    /// Of the latest heartbeat of this run.
    #[serde(default)]
    word: Option<Word>,
    #[serde(default)]
    peer_complaints: Option<Streak>,
    /// For how much of its present silence no other node was heard either.
    #[serde(default)]
    unheard_for: Duration,
    /// Its latest heartbeats, between which it got no answer.
    #[serde(default)]
    unanswered: Option<Streak>,
    #[serde(default)]
    time_away: Option<time_away::TimeAway>,
}

/// Events of one kind, with nothing between them that showed the node to be well.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Streak {
    first: Duration,
    last: Duration,
    count: u32,
}

impl Streak {
    fn extend(streak: &mut Option<Streak>, at: Duration) {
        let streak = streak.get_or_insert(Streak { first: at, last: at, count: 0 });
        (streak.last, streak.count) = (streak.last.max(at), streak.count.saturating_add(1));
    }

    fn start_if_longer_than(self, length: Duration) -> Option<Duration> {
        (self.last >= self.first + length).then_some(self.first)
    }
}

impl Evidence {
    /// Takes in the nodes that have joined. To be called before anything is noted of them.
    pub fn note_joins(&mut self, fleet: &Fleet, now: Duration) {
        self.nodes.resize(fleet.members.len(), Record::default());
        for (record, member) in self.nodes.iter_mut().zip(&fleet.members) {
            record.restarts.take_if(|it| now > it.last + STABLE_RUN * fleet.settings.dead_after);
            let earlier = record.incarnation.replace(member.incarnation);
            if let Some(earlier) = earlier {
                let restarts = member.incarnation.0.saturating_sub(earlier.0);
                (0..restarts).for_each(|_| Streak::extend(&mut record.restarts, now));
            }
            if earlier != record.incarnation {
                (record.heard_at, record.probed_in, record.failed_probes) = (now, None, None);
                (record.word, record.unheard_for) = (None, Duration::ZERO);
                record.condition.is_surveying = true;
                record.condition.has_new_stripes.1.clear();
            }
        }
    }

    /// Ignores what was seen of an earlier run of the node.
    pub fn note(&mut self, node: NodeId, run: Incarnation, at: Duration, seen: Observation) {
        let record = self.nodes.get_mut(node.index());
        let Some(record) = record.filter(|record| record.incarnation == Some(run)) else { return };
        match seen {
            Observation::Heartbeat { .. } if at < record.heard_at => {}
            Observation::Heartbeat { condition, high_water, word } => {
                let sent_after = word.sent_after.min(at);
                let last = record.word.replace(Word { sent_after, ..word });
                record.unanswered.take_if(|_| last.is_none_or(|it| it.sent_after != sent_after));
                Streak::extend(&mut record.unanswered, at);
                let gap = at - record.heard_at;
                let is_to_blame = gap <= IN_TOUCH && condition.disk == DiskCondition::default();
                record.stalled_for = match condition.stalled {
                    true if is_to_blame => record.stalled_for + gap,
                    true => record.stalled_for,
                    false => Duration::ZERO,
                };
                (record.heard_at, record.condition, record.high_water) =
                    (at, condition, high_water);
                record.unheard_for = Duration::ZERO;
                self.heartbeats.push(at);
            }
            Observation::ProbePassed(epoch) => {
                (record.probed_in, record.failed_probes) =
                    (record.probed_in.max(Some(epoch)), None);
            }
            Observation::Restarted => {
                Streak::extend(&mut record.restarts, at);
                record.heard_at = record.heard_at.max(at);
            }
            Observation::ProbeFailed => Streak::extend(&mut record.failed_probes, at),
        }
    }

    /// Takes in whether one of the gateways that have just reported can call each node.
    pub fn note_gateways(&mut self, can_call: impl Fn(NodeId) -> bool, now: Duration) {
        for (node, record) in (0..).map(NodeId).zip(&mut self.nodes) {
            match can_call(node) {
                true => record.gateway_complaints = None,
                false => Streak::extend(&mut record.gateway_complaints, now),
            }
        }
    }

    /// Counts it against a node that the coordinators can reach if its watchers can't. Too few votes
    /// clear nobody: a node that has been given new watchers has yet to fail their probes.
    fn note_peers(&mut self, fleet: &Fleet, now: Duration) {
        let dead_after = fleet.dead_after(now);
        let mut votes = vec![Votes::default(); self.nodes.len()];
        for (watcher, watched) in self.nodes.iter().zip(fleet.watched()) {
            if !watcher.is_out_of_touch(dead_after, now) {
                Votes::count(&mut votes, &watched, &watcher.condition.peers);
            }
        }
        for (record, votes) in self.nodes.iter_mut().zip(votes) {
            match (record.is_out_of_touch(dead_after, now), votes.is_cut_off()) {
                (true, _) | (_, Some(false)) => record.peer_complaints = None,
                (_, Some(true)) => Streak::extend(&mut record.peer_complaints, now),
                (_, None) => {}
            }
        }
    }

    pub fn heard_at(&self, node: NodeId) -> Duration {
        self.of(node).map_or(Duration::ZERO, |record| record.heard_at)
    }

    pub fn word_of(&self, node: NodeId) -> Option<Word> {
        self.of(node)?.word
    }

    /// A time of the ledger's at which it was alive, and up to which it has all that was certified, but
    /// in the slices with which it is behind.
    pub fn caught_up_to(&self, node: NodeId) -> Option<Duration> {
        let sent_after = self.word_of(node)?.sent_after;
        Some(self.of(node)?.condition.lacks_since.map_or(sent_after, |it| it.min(sent_after)))
    }

    /// Whether some coordinator has failed to call it, and none has succeeded since.
    pub fn is_failing_probes(&self, node: NodeId) -> bool {
        self.of(node).is_some_and(|record| record.failed_probes.is_some())
    }

    /// Whether a node's readiness report counts: only once it has been probed in this epoch. One
    /// that can only call out heals as well as any, and is of no use to a reader.
    pub fn was_probed(&self, node: NodeId, run: Incarnation, epoch: Epoch) -> bool {
        self.of(node).is_some_and(|it| it.incarnation == Some(run) && it.probed_in >= Some(epoch))
    }

    /// Whether a node has started on an empty disk, or on an older one than it had.
    pub fn disk_went_back(&self, node: NodeId, on_disk: Option<CommitNumber>) -> bool {
        on_disk.is_none_or(|commit_number| {
            self.of(node).is_some_and(|record| commit_number < record.high_water)
        })
    }

    /// Whether its last run may have found damage that its disk couldn't record. It may have stopped
    /// before a heartbeat told of any.
    pub fn may_have_forgotten_damage(&self, node: NodeId) -> bool {
        self.of(node)
            .is_some_and(|it| it.condition.disk.writes_fail || it.condition.has_unrecorded_damage)
    }

    pub fn is_behind(&self, node: NodeId, volume: Volume) -> bool {
        self.of(node).is_some_and(|record| record.condition.behind.contains(&volume))
    }

    pub fn is_behind_with(&self, node: NodeId, slice: Slice) -> bool {
        self.is_behind(node, slice.volume)
            && self.nodes[node.index()].condition.up_to_date.binary_search(&slice).is_err()
    }

    /// Whether it has missed a few heartbeats, which may be long before it counts as dead.
    pub fn has_fallen_silent(&self, node: NodeId, now: Duration) -> bool {
        self.of(node).is_some_and(|it| now > it.heard_at + RECONNECT)
    }

    /// Whether it has fallen silent while others are heard. It misses writes, however long `dead-after` is.
    pub fn is_missing(&self, node: NodeId) -> bool {
        self.of(node).is_some_and(|it| self.last_heard > it.heard_at + it.unheard_for + RECONNECT)
    }

    /// Whether its heartbeats are heard, but have long been refused. Only their answers would tell it
    /// what it has missed.
    pub fn is_unanswered(&self, node: NodeId) -> bool {
        self.of(node).and_then(|it| it.unanswered?.start_if_longer_than(UNANSWERED_AFTER)).is_some()
    }

    /// For the margin. A successor's report doesn't say whether its previous holders have what it
    /// lacks, so after a restart it counts until it has asked them.
    pub fn may_be_behind_with(&self, fleet: &Fleet, node: NodeId, slice: Slice) -> bool {
        let member = fleet.member(node);
        let is_surveying =
            |it: &Record| it.incarnation != Some(member.incarnation) || it.condition.is_surveying;
        let is_arriving = |it: &Assignment| it.holder == node && it.contents == Contents::Arriving;
        let is_unsurveyed = member.incarnation > Incarnation(0)
            && self.of(node).is_none_or(is_surveying)
            && fleet.assignments(slice.volume).get(slice.shard.index()).is_some_and(is_arriving);
        member.is_unchecked()
            || is_unsurveyed
            || self.is_behind_with(node, slice)
            || self.is_unanswered(node)
            || self.is_missing(node)
    }

    /// Whether it has said, in this run, that all that a slice lacks is from before this epoch.
    pub fn has_new_stripes(&self, fleet: &Fleet, node: NodeId, slice: Slice) -> bool {
        let member = fleet.member(node);
        let has_said = |it: &Record| {
            let (epoch, slices) = &it.condition.has_new_stripes;
            (it.incarnation, *epoch) == (Some(member.incarnation), fleet.epoch)
                && slices.binary_search(&slice).is_ok()
        };
        self.of(node).is_some_and(has_said) && !member.is_unchecked() && !self.is_unanswered(node)
    }

    /// With so many nodes in trouble, the cause is likelier the network or the observer.
    pub fn is_outage(&self) -> bool {
        self.outage.is_some_and(|outage| outage.ended.is_none())
    }

    /// Whether the last outage is so long over that whoever it cut off is back, or has failed.
    pub(super) fn has_settled(&self, dead_after: Duration, now: Duration) -> bool {
        let is_past = |ended| now >= ended + RECONNECT + dead_after;
        self.outage.is_none_or(|outage| outage.ended.is_some_and(is_past))
    }

    /// From when a fault that may only have been the last outage counts.
    fn counts_from(&self, since: Duration, dead_after: Duration) -> Duration {
        match self.outage_behind(since, dead_after) {
            Some(Outage { ended: Some(ended), .. }) => since.max(ended + RECONNECT),
            _ => since,
        }
    }

    /// The last outage, unless a fault that began then had lasted dead-after before it. It takes
    /// half of that for an outage to show.
    fn outage_behind(&self, since: Duration, dead_after: Duration) -> Option<Outage> {
        self.outage.filter(|it| since + dead_after + dead_after / 2 >= it.began)
    }

    fn note_outage(&mut self, is_one: bool, now: Duration) {
        match &mut self.outage {
            Some(Outage { ended: ended @ None, .. }) => *ended = (!is_one).then_some(now),
            _ if is_one => self.outage = Some(Outage { began: now, ended: None }),
            _ => {}
        }
    }

    fn of(&self, node: NodeId) -> Option<&Record> {
        self.nodes.get(node.index())
    }
}

impl Record {
    /// Its worst fault. Those that others judge are given only once they have lasted dead-after.
    fn diagnose(
        &self,
        before: Option<Diagnosis>,
        was_cut_off: bool,
        (dead_after, set_at): (Duration, Duration),
        now: Duration,
    ) -> Option<Diagnosis> {
        let disk = self.condition.disk;
        // A fault that a shorter dead-after has found stands until the node shows that it is well.
        let patience = |fault, began| {
            let stands = began < set_at && before.is_some_and(|it| it.fault == fault);
            if stands { Duration::ZERO } else { dead_after }
        };
        let lasting = |fault, streak: Option<Streak>| {
            streak?.start_if_longer_than(patience(fault, streak?.first))
        };
        let is_silent = now > self.heard_at + patience(Fault::Silent, self.heard_at);
        let unreachable = lasting(Fault::Unreachable, self.failed_probes);
        let restarts = self.restarts.filter(|streak| streak.count >= CRASH_LOOP_RESTARTS);
        // It failed the probe when it joined, or before it restarted, and has passed none since.
        let unproven =
            before.is_some_and(|it| it.fault == Fault::Unreachable) && self.probed_in.is_none();
        let faults = [
            (Fault::Silent, is_silent.then_some(self.heard_at)),
            (Fault::CrashLoop, lasting(Fault::CrashLoop, restarts)),
            (Fault::Unreachable, unreachable.or(unproven.then_some(now))),
            (Fault::ReadErrors, disk.reads_fail.then_some(now)),
            (Fault::WriteErrors, disk.writes_fail.then_some(now)),
            (Fault::Stalled, (self.stalled_for > STALLED_AFTER && !disk.full).then_some(now)),
            (
                Fault::CutOffFromGateways,
                lasting(Fault::CutOffFromGateways, self.gateway_complaints),
            ),
            (Fault::CutOffFromPeers, lasting(Fault::CutOffFromPeers, self.peer_complaints)),
            (Fault::Full, disk.full.then_some(now)),
        ];
        let (fault, since) = faults.into_iter().find_map(|(fault, since)| Some((fault, since?)))?;
        // What may have been only an outage makes no other fault older.
        let before = before.filter(|it| !was_cut_off || it.fault == fault);
        Some(Diagnosis { fault, since }.following(before))
    }

    /// The first signs of a partition, which reach the nodes' diagnoses only one by one.
    fn is_out_of_touch(&self, dead_after: Duration, now: Duration) -> bool {
        self.is_unheard(dead_after, now)
            || self.failed_probes.and_then(|it| it.start_if_longer_than(dead_after / 2)).is_some()
    }

    fn is_unheard(&self, dead_after: Duration, now: Duration) -> bool {
        now > self.heard_at + dead_after / 2
    }
}

impl Fleet {
    /// Gives every node the diagnosis that follows from the evidence.
    pub fn diagnose(&mut self, evidence: &mut Evidence, now: Duration) {
        let dead_after = self.dead_after(now);
        evidence.note_joins(self, now);
        evidence.note_deafness(self, now);
        evidence.note_peers(self, now);
        let before = self.members.iter().map(|member| member.diagnosis).collect::<Vec<_>>();
        let was_readable = Vec::from_iter(self.members.iter().map(Member::is_readable));
        self.diagnose_each(evidence, &before, now);
        // Within f, whatever a node lacks can be had from the others. Beyond it, a node whose
        // repairs get nowhere may not be to blame. Before the first committee it has no peers to call.
        if evidence.nodes.iter().any(|it| it.stalled_for > Duration::ZERO)
            && (self.committee.is_empty() || self.margin() < 0)
        {
            evidence.nodes.iter_mut().for_each(|record| record.stalled_for = Duration::ZERO);
            self.diagnose_each(evidence, &before, now);
        }
        self.note_returns(|node| !was_readable[node.index()]);
        self.note_who_is_back(now);

        let is_troubled = |it: &&Assignment| {
            self.member(it.holder).has_failed()
                || evidence.nodes[it.holder.index()].is_out_of_touch(dead_after, now)
        };
        let troubled = self.usual_volumes().iter().map(|it| it.iter().filter(is_troubled).count());
        evidence.note_outage(troubled.max() > Some(2 * self.code.tolerance()), now);
        self.cut_off.clear();
        for ((node, member), record) in
            (0..).map(NodeId).zip(&mut self.members).zip(&evidence.nodes)
        {
            let Some(diagnosis) = &mut member.diagnosis else { continue };
            // A node that isn't heard can't say that its disk is well again. Nor can a heartbeat that
            // the outage has held up.
            let is_held_up = (record.word.zip(evidence.outage))
                .is_some_and(|(word, outage)| word.sent_after < outage.began);
            let is_stale = diagnosis.fault.calls_for_replacement()
                && (is_held_up || record.is_unheard(dead_after, now));
            if !diagnosis.fault.may_be_the_network() && !is_stale {
                continue;
            }
            let since = record.silence_counts_from(*diagnosis);
            if !evidence.is_outage() {
                diagnosis.since = evidence.counts_from(since, dead_after);
            } else if evidence.outage_behind(since, dead_after).is_some() {
                self.cut_off.insert(node);
            }
        }
        evidence.note_time_away(self, now);
        evidence.failing(self, now).into_iter().for_each(|node| self.note_failure(node));
    }

    fn diagnose_each(&mut self, evidence: &Evidence, before: &[Option<Diagnosis>], now: Duration) {
        let dead_after = (self.dead_after(now), self.dead_after_change.at);
        for ((node, record), &before) in (0..).map(NodeId).zip(&evidence.nodes).zip(before) {
            self.members[node.index()].diagnosis =
                record.diagnose(before, self.cut_off.contains(&node), dead_after, now);
        }
    }
}

#[cfg(test)]
mod tests;
