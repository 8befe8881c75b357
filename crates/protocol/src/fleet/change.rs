//! The stages of an epoch change: plan, switch, heal, finish, release.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    Assignment, Contents, Fault, Fleet, Pace, Reading, SliceDamage, Usage, Word,
    follow_up::FollowUp, transfers::Transfers,
};
use crate::{
    CommitNumber, Epoch, Incarnation, NodeId, RebuildCost, Shard, Slice, Volume,
    planner::{self, Candidate, Placement, Unplannable},
    report::Forecast,
};

/// A year of weekly changes.
const CHANGES_REMEMBERED: usize = 52;

/// Replacing failed nodes may fill the others to 97%, where other plans stop at 90%. That room is
/// kept for uploads, and those are refused by then.
const REPAIR_STRETCH: f64 = 97.0 / 90.0;

/// Time for the reconcile loop to finish a change, and for every coordinator to hear of that.
pub(super) const TIME_TO_FINISH: Duration = Duration::from_secs(1);

/// The next committee, and what it takes to get there.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// By volume, then by shard.
    pub holders: Vec<Vec<NodeId>>,
    pub pace: Pace,
    pub forecast: Forecast,
    pub follow_up: FollowUp,
    /// By volume.
    pub transfers: Vec<Transfers>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Change {
    pub epoch: Epoch,
    pub began: Duration,
    /// When every successor will be ready, unless more than f shards fail. After that it is late.
    pub due: Duration,
    pub pace: Pace,
    /// `None` while it runs, and for good if another supersedes it.
    pub finished: Option<Duration>,
    /// The names of the holders that were not ready when it finished.
    pub gave_up_on: Vec<String>,
    pub move_bytes: u64,
    pub rebuild_bytes: u64,
    /// Since when it has waited only for its holders' [word](super::Word).
    #[serde(default)]
    pub confirming_since: Option<Duration>,
    /// That of the switch. No lease that has been unchanged since has a stripe of this epoch.
    #[serde(default)]
    pub commit_number: Option<CommitNumber>,
    /// The commit that opened each of this epoch's [detours](super::detour), which are the last volumes.
    #[serde(default)]
    pub detours: Vec<CommitNumber>,
}

/// A node's report on its slices, from what is durably on its disk (rule 3).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Readiness {
    /// Rises whenever the rest changes. Reports travel through several coordinators, and an older
    /// one may reach the ledger last.
    pub version: u32,
    pub epoch: Epoch,
    /// Held slices that lack a stripe certified before the epoch began. In order.
    pub unready: Vec<Slice>,
    /// Those of them that lack only stripes which too few nodes have for any repair. In order.
    pub lost: Vec<Loss>,
    /// Held slices that it has yet to read back since the switch. In order.
    #[serde(default)]
    pub unread: Vec<Slice>,
    /// Held slices for which it has yet to complete its copy of the record of edits. In order.
    #[serde(default)]
    pub lacks_edits: Vec<Slice>,
    /// That of the [`ReadScope`](super::ReadScope) by which `unread` was made.
    #[serde(default)]
    pub scope_revision: u32,
    #[serde(default)]
    pub damage: Vec<SliceDamage>,
    /// Held slices that lack slivers for which its full disk has no room, and which n − f other
    /// shards have. That makes none of them unready. In order.
    #[serde(default)]
    pub excused: Vec<Slice>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loss {
    pub slice: Slice,
    /// The previous holders that have said, in this epoch, that they don't have those slivers
    /// either. Any other may have the only copy.
    pub asked: Vec<NodeId>,
    /// [`Fleet::returns`], when the nodes were asked.
    pub returns: u32,
}

/// Each node's newest readiness report, and the incarnation that sent it.
pub type Reports = BTreeMap<NodeId, (Incarnation, Readiness)>;

impl Readiness {
    /// Numbers this report, given the node's previous one.
    pub fn following(mut self, previous: &Readiness) -> Readiness {
        self.version = previous.version;
        self.version += u32::from(self != *previous);
        self
    }

    fn loss(&self, slice: Slice) -> Option<&Loss> {
        self.lost.binary_search_by_key(&slice, |loss| loss.slice).ok().map(|at| &self.lost[at])
    }
}

/// Why a change hasn't finished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Blocker {
    /// These nodes are still fetching, or reading back.
    Healing(Vec<NodeId>),
    /// More than f shards of a volume are with these nodes, which are unreadable or can't heal.
    Failed { volume: Volume, shards: usize, nodes: Vec<NodeId> },
}

impl Fleet {
    /// The change that is running.
    pub fn change(&self) -> Option<&Change> {
        self.changes.last().filter(|change| change.finished.is_none())
    }

    /// Plans the next change, given what one slice of each volume stores.
    pub fn plan(&self, slice_bytes: &[u64], now: Duration) -> Result<Plan, Unplannable> {
        let capacity = |node| self.member(node).profile.capacity;
        self.plan_from(&self.placements(slice_bytes), capacity, &Usage::default(), now)
    }

    pub(super) fn plan_from(
        &self,
        placements: &[Placement],
        capacity: impl Fn(NodeId) -> u64,
        usage: &Usage,
        now: Duration,
    ) -> Result<Plan, Unplannable> {
        let bytes = |volume: Volume| placements.get(volume.index()).map_or(0, |it| it.slice_bytes);
        let shares = self.shares();
        let without = |goes: &dyn Fn(NodeId) -> bool, stretch: f64| {
            let candidates = self.nodes().filter_map(|(id, member)| {
                let (capacity, domain) =
                    ((capacity(id) as f64 * stretch) as u64, &member.profile.domain);
                let is_pinned = member.is_in_maintenance();
                let may_gain = member.is_writable() && !is_pinned;
                let stays = !goes(id) && (may_gain || shares[id.index()].held > 0);
                stays.then_some(Candidate { id, capacity, domain, may_gain, is_pinned })
            });
            planner::plan(self.code, &candidates.collect::<Vec<_>>(), placements)
        };
        let leaves = |node| self.member(node).leaving;
        let goes = |node| leaves(node) || self.is_due_for_replacement(node, now);
        let is_a_repair = self.most_shards_with(|node, it| it.has_failed() && goes(node)) > 0;
        // A fleet with no room to replace its failed nodes can still make its other changes.
        let holders = without(&goes, 1.0)
            .or_else(|why| if is_a_repair { without(&goes, REPAIR_STRETCH) } else { Err(why) })
            .or_else(|why| without(&leaves, 1.0).map_err(|_| why))?;
        Ok(self.forecast(holders, bytes, usage))
    }

    pub(super) fn placements(&self, slice_bytes: &[u64]) -> Vec<Placement> {
        let bytes = |volume: Volume| slice_bytes.get(volume.index()).copied().unwrap_or(0);
        let mut all = Vec::from_iter(self.volumes().map(|it| self.placement(it, bytes(it))));
        for (Slice { volume, shard }, node) in self.slices_to_give_back() {
            let assignment = &self.assignments(volume)[shard.index()];
            if assignment.nodes().all(|it| it != node) {
                all[volume.index()].previous_holders.push((shard, node));
            }
        }
        all
    }

    fn placement(&self, volume: Volume, slice_bytes: u64) -> Placement {
        let assignments = self.assignments(volume);
        let previous_holders = (0..).map(Shard).zip(assignments);
        let may_go =
            |node: &NodeId| self.member(*node).leaving || !self.member(*node).is_writable();
        let going = assignments.iter().map(|it| it.holder).filter(may_go);
        Placement {
            domains: going.map(|it| (it, self.member(it).profile.domain.clone())).collect(),
            holders: assignments.iter().map(|assignment| assignment.holder).collect(),
            previous_holders: previous_holders
                .flat_map(|(at, s)| s.previous_holders.iter().map(move |&k| (at, k)))
                .collect(),
            slice_bytes,
        }
    }

    /// What it takes to get to these holders.
    pub fn plan_for(&self, holders: Vec<Vec<NodeId>>, usage: &Usage) -> Plan {
        let bytes = |volume: Volume| usage.slice_bytes.get(volume.index()).copied().unwrap_or(0);
        self.forecast(holders, bytes, usage)
    }

    fn forecast(
        &self,
        holders: Vec<Vec<NodeId>>,
        bytes: impl Fn(Volume) -> u64,
        usage: &Usage,
    ) -> Plan {
        let (mut forecast, mut transfers) = (Forecast::default(), vec![]);
        // What each node stores before and after; `None` if it has no slice.
        let mut before = vec![None; self.members.len()];
        let mut after = before.clone();
        let add = |load: &mut Option<u64>, bytes| *load.get_or_insert(0) += bytes;
        for (volume, holders) in (0..).map(Volume).zip(&holders) {
            let (bytes, mut shards) = (bytes(volume), Transfers::default());
            holders.iter().for_each(|holder| add(&mut after[holder.index()], bytes));
            for ((shard, assignment), holder) in
                (0..).map(Shard).zip(self.assignments(volume)).zip(holders)
            {
                add(&mut before[assignment.holder.index()], bytes);
                // What an earlier change has yet to bring is this one's work too.
                let is_readable = |node: &NodeId| self.member(*node).is_readable();
                let (owing, moves) = (assignment.owing(), assignment.holder != *holder);
                for source in owing.iter().filter(|it| is_readable(it)) {
                    add(&mut before[source.index()], bytes);
                }
                if !moves && owing.is_empty() {
                    continue;
                }
                forecast.moved_slices += usize::from(moves);
                if owing.iter().any(is_readable)
                    || owing.is_empty() && assignment.nodes().any(|it| is_readable(&it))
                {
                    forecast.move_bytes += bytes;
                    shards.copied.insert(shard);
                } else {
                    forecast.rebuild_bytes += bytes;
                    shards.rebuilt.insert(shard);
                }
            }
            let cost = RebuildCost::of(self.code, volume, &shards.rebuilt);
            shards.sent_per_byte = cost.received / shards.rebuilt.len().max(1) as f64;
            transfers.push(shards);
            forecast.rebuild_network_bytes += (cost.received * bytes as f64) as u64;
            forecast.rebuild_read_bytes += (cost.read * bytes as f64) as u64;
        }
        for (node, member) in self.nodes() {
            match (before[node.index()], after[node.index()]) {
                (None, Some(_)) => forecast.joining.push(member.profile.name.clone()),
                (Some(_), None) => forecast.leaving.push(member.profile.name.clone()),
                _ => {}
            }
        }
        for names in [&mut forecast.joining, &mut forecast.leaving] {
            names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        }
        let fullest = before.iter().chain(&after).flatten().max().copied().unwrap_or(0);
        let disk_rate = self.disk_rate(&usage.disk_rates, &holders);
        let (for_blobs, for_edits) =
            (Pace::time_for_blobs(usage, &holders), self.time_for_edits(usage, &holders));
        let for_seeks = self.time_for_seeks(usage, &holders);
        let (follow_up, beyond_turn) = self.plan_follow_up(&holders, &bytes, fullest);
        let work = self.scans(follow_up.turns) * fullest as f64 + beyond_turn as f64;
        let (pace, bound_seconds) = self.pace(work, for_blobs, for_seeks, for_edits, disk_rate);
        let for_rot = follow_up.most_seconds(pace.speed(self.settings.repair_rate));
        let mut forecast = Forecast {
            bound_seconds,
            bound_with_rot_seconds: bound_seconds + for_rot,
            read_back_turns: follow_up.turns.0,
            warning: self.misfit(pace, for_seeks, bound_seconds),
            repair_rate: pace.repair_rate(self.settings.repair_rate),
            disk_rate,
            ..forecast
        };
        (forecast.yearly_read_bytes, forecast.yearly_written_bytes) =
            self.yearly_bytes(&forecast, fullest, after.iter().flatten().sum());
        Plan { holders, pace, forecast, follow_up, transfers }
    }

    /// To be called before a switch. A node says that it is behind only while it holds the volume,
    /// and its successor would take seconds to find out, so the slices have to carry that over.
    pub fn note_behind(&mut self, is_behind: impl Fn(NodeId, Slice) -> bool) {
        for (volume, assignments) in (0..).map(Volume).zip(&mut self.committee) {
            for (shard, assignment) in (0..).map(Shard).zip(assignments) {
                if is_behind(assignment.holder, Slice { volume, shard }) {
                    assignment.contents = Contents::Lacking;
                }
            }
        }
    }

    /// Hands the slices to the planned committee, superseding any change that is running. From
    /// here on new stripes go to the new holders, so what has to move is a closed set.
    pub fn switch(&mut self, plan: &Plan, now: Duration) {
        self.note_absences(plan, now);
        self.epoch = self.epoch.next();
        let since = self.epoch;
        for (assignments, holders) in self.committee.iter_mut().zip(&plan.holders) {
            for (assignment, &holder) in assignments.iter_mut().zip(holders) {
                assignment.doubt(); // Rule 3: moved or not, every slice reports anew.
                if assignment.reading == Reading::Done {
                    assignment.reading = Reading::Due;
                }
                if assignment.holder != holder {
                    assignment.hand_to(holder, since, &self.members[assignment.holder.index()]);
                }
            }
        }
        for holders in &plan.holders[self.committee.len()..] {
            self.committee.push(holders.iter().map(|&it| Assignment::empty(it, since)).collect());
        }
        if self.changes.len() == CHANGES_REMEMBERED {
            self.changes.remove(0);
        }
        self.changes.push(Change {
            epoch: self.epoch,
            began: now,
            due: now + Duration::from_secs_f64(plan.forecast.bound_seconds),
            pace: plan.pace,
            finished: None,
            gave_up_on: vec![],
            move_bytes: plan.forecast.move_bytes,
            rebuild_bytes: plan.forecast.rebuild_bytes,
            confirming_since: None,
            commit_number: None,
            detours: vec![],
        });
        (self.read_back.follow_up, self.read_back.revision) = (plan.follow_up.clone(), 0);
    }

    /// Takes in nodes' words on their slices.
    pub fn report(&mut self, reports: &Reports) {
        let current = self.current_reports(reports);
        for (member, report) in self.members.iter_mut().zip(&current) {
            member.report_version = report.map_or(member.report_version, |it| it.version);
        }
        for (volume, assignments) in (0..).map(Volume).zip(&mut self.committee) {
            for (shard, assignment) in (0..).map(Shard).zip(assignments) {
                let Some(report) = current[assignment.holder.index()] else { continue };
                let slice = Slice { volume, shard };
                let loss = report.loss(slice).filter(|loss| loss.returns == self.returns);
                assignment.contents = match (report.unready.binary_search(&slice), loss) {
                    (Err(_), _) => Contents::Complete,
                    (Ok(_), Some(_)) => Contents::AllButLost,
                    (Ok(_), None) if assignment.contents == Contents::Arriving => {
                        Contents::Arriving
                    }
                    (Ok(_), None) => Contents::Lacking,
                };
                // Not until the damage is healed. A disk that takes no writes can't record that a
                // sliver is rotten, and would list it again after a restart.
                if assignment.contents != Contents::Lacking
                    && report.unread.binary_search(&slice).is_err()
                    && report.scope_revision == self.read_back.revision
                    && report.lacks_edits.binary_search(&slice).is_err()
                {
                    assignment.reading = Reading::Done;
                }
            }
        }
        for (node, report) in (0..).map(NodeId).zip(current) {
            report.iter().flat_map(|it| &it.damage).for_each(|it| self.note_damage(node, it));
            report.iter().flat_map(|it| &it.excused).for_each(|&it| self.note_excused(node, it));
        }
    }

    /// Rule 4 for slices that lack a lost stripe: each previous holder goes once it has been asked
    /// for it. But "I don't have it" proves nothing from a node whose real disk may only be
    /// unmounted.
    pub fn release_despite_losses(
        &mut self,
        reports: &Reports,
        now: Duration,
        word: impl Fn(NodeId) -> Option<Word>,
    ) {
        if self.change().is_some() {
            return;
        }
        let confirmed = self.confirmed(now, word);
        for (holder, report) in (0..).map(NodeId).zip(self.current_reports(reports)) {
            for Loss { slice, asked, returns } in report.iter().flat_map(|report| &report.lost) {
                let assignments = self.committee.get_mut(slice.volume.index());
                let assignment =
                    assignments.and_then(|assignments| assignments.get_mut(slice.shard.index()));
                if let Some(assignment) =
                    assignment.filter(|assignment| assignment.holder == holder)
                    && !self.members[holder.index()].has_failed()
                    && confirmed[holder.index()]
                    && *returns == self.returns
                    && assignment.reading == Reading::Done
                {
                    assignment.previous_holders.retain(|it| {
                        !asked.contains(it) || self.members[it.index()].lost_a_disk_in.is_some()
                    });
                }
            }
        }
    }

    /// By [`NodeId`], without those that are out of date, or about another epoch or incarnation.
    fn current_reports<'a>(&self, reports: &'a Reports) -> Vec<Option<&'a Readiness>> {
        let current = self.nodes().map(|(node, member)| {
            let (run, report) = reports.get(&node)?;
            let is_current = (*run, report.epoch) == (member.incarnation, self.epoch);
            (is_current && report.version >= member.report_version).then_some(report)
        });
        current.collect()
    }

    /// The running change will wait for this node only until its bound.
    pub(super) fn note_failure(&mut self, node: NodeId) {
        if self.change().is_some() {
            self.members[node.index()].failed_in = Some(self.epoch);
        }
    }

    /// Has the running change go on as if the ledger's clock had stood still between these times,
    /// as it does while no coordinator runs.
    pub(super) fn leave_out_of_change(&mut self, from: Duration, to: Duration) {
        if let Some(change) = self.changes.last_mut().filter(|it| it.finished.is_none()) {
            let time = to.saturating_sub(from.max(change.began));
            (change.began, change.due) = (change.began + time, change.due + time);
        }
    }

    /// When the running change stops waiting for holders that are well but slow: at twice its
    /// bound or when the next is due, but never before the bound.
    pub fn gives_up_at(&self) -> Option<Duration> {
        let change = self.change()?;
        let twice = change.due + change.due.saturating_sub(change.began);
        Some(self.next_scheduled_change().map_or(twice, |next| next.clamp(change.due, twice)))
    }

    /// What keeps the running change from finishing. It finishes when every slice is ready and
    /// read back or its holder has failed, with at most f failed in any volume.
    pub fn blocker(&self, now: Duration) -> Option<Blocker> {
        let before_deadline = now < self.gives_up_at()?;
        // A holder that has failed during the change has lost time, though it may be well again. It
        // may not take the change past its bound. One that has not is only slow.
        let is_due = now + TIME_TO_FINISH >= self.due_for_failed_holders()?;
        let is_awaited =
            |node: &NodeId| !is_due || self.member(*node).failed_in != Some(self.epoch);
        let mut healing = vec![];
        for volume in self.volumes() {
            // The troubled stay and have found damage, or already count against f for what they
            // have not read back. If that outlasts the bound, it is by their own fault.
            let (mut failed, mut slow, mut troubled) = (vec![], vec![], vec![]);
            for assignment in self.assignments(volume) {
                let holder = self.member(assignment.holder);
                if holder.fault() == Some(Fault::Full)
                    && assignment.contents == Contents::Unconfirmed
                {
                    // It may lack nothing, and its disk may have room again.
                    troubled.push(assignment.holder);
                } else if holder.diagnosis.is_some_and(|it| it.since > now) {
                    // An outage has only just ended, and it may be among the last to find that out.
                    troubled.push(assignment.holder);
                } else if !holder.is_readable() || !assignment.is_healed() && !holder.is_writable()
                {
                    failed.push(assignment.holder);
                } else if assignment.contents == Contents::Lacking
                    && assignment.previous_holders.is_empty()
                {
                    troubled.push(assignment.holder);
                } else if !assignment.is_healed() || assignment.reading == Reading::Due {
                    slow.push(assignment.holder);
                } else if assignment.reading == Reading::Overdue {
                    troubled.push(assignment.holder);
                }
            }
            if failed.len() > self.code.tolerance() {
                let shards = failed.len();
                return Some(Blocker::Failed { volume, shards, nodes: distinct(failed) });
            }
            if before_deadline && slow.iter().any(is_awaited)
                || !is_due && !troubled.is_empty()
                || failed.len() + slow.len() + troubled.len() > self.code.tolerance()
            {
                healing.extend(slow.into_iter().chain(troubled));
            }
        }
        (!healing.is_empty()).then(|| Blocker::Healing(distinct(healing)))
    }

    /// Finishes the change if it can, and releases the old copies that may then go: those whose
    /// successor is ready, has not failed and has just said so, once no change is running (rule 4).
    pub fn settle(&mut self, now: Duration, word: impl Fn(NodeId) -> Option<Word>) {
        self.dismiss_mark_replicas(now);
        self.allow_for_suspects(now);
        let is_blocked = self.blocker(now).is_some();
        if let Some(change) = self.changes.last_mut().filter(|it| it.finished.is_none()) {
            change.confirming_since = (!is_blocked).then(|| change.confirming_since.unwrap_or(now));
        }
        // A leaver must not be called safe to unplug while uploads need it as a mark replica.
        if is_blocked || !self.outgoing.is_empty() {
            return;
        }
        let confirmed = self.confirmed(now, word);
        if self.change().is_some() {
            if !self.may_finish(now, &confirmed) {
                return;
            }
            self.finish(now);
        }
        for assignment in
            self.committee.iter_mut().flatten().filter(|it| confirmed[it.holder.index()])
        {
            if assignment.is_ready() && !self.members[assignment.holder.index()].has_failed() {
                assignment.previous_holders.clear();
            }
        }
    }

    /// Holders that are not ready keep their assignments, and count against f until they are.
    fn finish(&mut self, now: Duration) {
        let mut unready = vec![];
        for assignment in self.committee.iter_mut().flatten() {
            if assignment.reading != Reading::Done {
                assignment.reading = Reading::Overdue;
            } else if assignment.is_healed() {
                continue;
            }
            unready.push(assignment.holder);
            if assignment.contents == Contents::Arriving {
                assignment.contents = Contents::Lacking;
            }
        }
        let name = |node| self.member(node).profile.name.clone();
        let gave_up_on = distinct(unready).into_iter().map(name).collect();
        let change = self.changes.last_mut().expect("one is running");
        (change.finished, change.gave_up_on) = (Some(now), gave_up_on);
        change.confirming_since = None;
        self.end_turn();
    }
}

fn distinct(mut nodes: Vec<NodeId>) -> Vec<NodeId> {
    nodes.sort_unstable();
    nodes.dedup();
    nodes
}
