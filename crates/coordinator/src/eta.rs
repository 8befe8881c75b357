//! How long the running change has left. `journal/time-left.md` has the measurements.
//!
//! A change ends when its busiest node is done, and that is often not one of those that fetch. An
//! old holder may feed many, and after a crash the volume's other nodes read for the rebuild. So
//! the work is charged to whoever pays for it, and then corrected by the observed rate.
//!
//! Where processors or a network are the limit, the busiest node may stand still while the others
//! go first. So the time is at least what all the new holders together need, at their own pace.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledger::LedgerSummary;
use protocol::{
    Code, Epoch, NodeId, RebuildCost, Scheme, Shard, ShardSet, Slice, Volume,
    fleet::{Assignment, Fleet, Pace, Reading},
    to_coordinator::Vitals,
};

/// What is left of a change.
pub struct WorkLeft {
    pub to_copy: u64,
    pub to_rebuild: u64,
    /// The time that the busiest node needs, if it reaches the repair rate.
    pub seconds_at_full_rate: f64,
    pub seconds: f64,
}

/// What one coordinator has seen of a change. One that starts midway measures from there.
#[derive(Default)]
pub struct EtaEstimator {
    epoch: Epoch,
    /// Nodes count what they are missing in slivers. These averages date from the switch, since
    /// newer stripes don't move, and may be of quite another size.
    sliver_bytes: f64,
    slivers_per_slice: f64,
    new_holders: f64,
    holders: usize,
    live_stripes: u64,
    of_the_busiest: ObservedRate,
    of_all: ObservedRate,
    helpers_reads: HelpersReads,
}

/// For each volume, its lost shards and the slices that are read to rebuild them. That takes
/// milliseconds to work out, so it is kept while the same shards are lost.
#[derive(Default)]
struct HelpersReads(BTreeMap<Volume, (ShardSet, f64)>);

impl HelpersReads {
    fn of(&mut self, code: Code, volume: Volume, lost: ShardSet) -> f64 {
        let known = self.0.entry(volume).or_default();
        if known.0 != lost {
            *known = (lost.clone(), RebuildCost::of(code, volume, &lost).read);
        }
        known.1
    }
}

impl EtaEstimator {
    pub fn look<'a>(
        &mut self,
        cache: &LedgerSummary,
        vitals: impl Fn(NodeId) -> Option<&'a Vitals>,
    ) -> WorkLeft {
        let fleet = &cache.view().fleet;
        let (began, due) = fleet.change().map(|it| (it.began, it.due)).unwrap_or_default();
        if self.epoch != fleet.epoch {
            let slivers = fleet.code.axes().len() as f64 * cache.live_stripes().max(1) as f64;
            let stored = cache.volume_bytes().iter().sum::<u64>() as f64;
            let holders = fleet.committee.iter().take(1).flatten().map(|it| it.holder);
            let moved = fleet.committee.iter().flatten().filter(|it| it.since == fleet.epoch);
            *self = EtaEstimator {
                new_holders: BTreeSet::from_iter(moved.map(|it| it.holder)).len().max(1) as f64,
                holders: BTreeSet::from_iter(holders).len(),
                live_stripes: cache.live_stripes(),
                epoch: fleet.epoch,
                sliver_bytes: stored / slivers / fleet.code.shards() as f64,
                slivers_per_slice: slivers / fleet.committee.len() as f64,
                ..EtaEstimator::default()
            };
        }
        let load = Load::of(fleet, self.slivers_per_slice, &mut self.helpers_reads, vitals);
        let (now, heartbeat) = (cache.now(), fleet.settings.heartbeat());
        let per_sliver = self.sliver_bytes / fleet.repair_rate() as f64;
        let has_editors = cache.live_stripes() != self.live_stripes;
        let spread = if has_editors { Pace::longest_spread } else { Pace::shortest_spread };
        let spread = spread(self.holders, due.saturating_sub(began));
        let last_begins_in = (began + heartbeat + spread).saturating_sub(now).as_secs_f64();
        let busiest = load.busiest * per_sliver;
        let to_read_back = last_begins_in + load.most_unread * per_sliver;
        let mean = (load.to_copy + load.to_rebuild) / self.new_holders * per_sliver;
        // The pace of a start that is spread out says nothing of the rest.
        let seconds = match last_begins_in > 0.0 {
            true => busiest.max(to_read_back),
            false => self
                .of_the_busiest
                .correct(fleet, busiest, now)
                .max(self.of_all.correct(fleet, mean, now)),
        };
        // A change ends only when its holders have been heard once more.
        let to_finish = heartbeat.as_secs_f64();
        WorkLeft {
            to_copy: (load.to_copy * self.sliver_bytes) as u64,
            to_rebuild: (load.to_rebuild * self.sliver_bytes) as u64,
            seconds_at_full_rate: busiest.max(to_read_back) + to_finish,
            seconds: seconds + to_finish,
        }
    }
}

/// In slivers.
#[derive(Debug, Default, PartialEq)]
struct Load {
    to_copy: f64,
    to_rebuild: f64,
    /// The most that any node has to read, or to receive.
    busiest: f64,
    /// The most that any has to read back.
    most_unread: f64,
}

impl Load {
    fn of<'a>(
        fleet: &Fleet,
        whole_slice: f64,
        helpers_reads: &mut HelpersReads,
        vitals: impl Fn(NodeId) -> Option<&'a Vitals>,
    ) -> Load {
        let alive = |node: &NodeId| fleet.member(*node).is_readable();
        let previous_holder =
            |assignment: &Assignment| assignment.previous_holders.iter().rev().copied().find(alive);
        let awaited = |assignment: &Assignment| {
            !assignment.is_ready() && fleet.member(assignment.holder).is_writable()
        };
        let lacks = |slice, assignment: &Assignment| match vitals(assignment.holder) {
            Some(Vitals { epoch, missing, .. }) if *epoch == fleet.epoch => {
                let found = missing.binary_search_by_key(&slice, |(slice, _)| *slice);
                found.map_or(0.0, |at| missing[at].1 as f64)
            }
            // It hasn't heard of the switch yet.
            _ if assignment.previous_holders.is_empty() => 0.0,
            _ => whole_slice,
        };

        let mut load = Load::default();
        let mut reads = vec![0.0; fleet.members.len()];
        let (mut receives, mut unread) = (reads.clone(), reads.clone());
        for (volume, assignments) in fleet.volumes().zip(&fleet.committee) {
            // Rebuilders share the helpers' reads, so the one furthest behind decides them.
            let (mut scan, mut lost) = (0.0_f64, ShardSet::default());
            for (shard, assignment) in
                (0..).map(Shard).zip(assignments).filter(|(_, assignment)| awaited(assignment))
            {
                let lacks = lacks(Slice { volume, shard }, assignment);
                receives[assignment.holder.index()] += lacks;
                if let Some(previous_holder) = previous_holder(assignment) {
                    reads[previous_holder.index()] += lacks;
                    load.to_copy += lacks;
                } else {
                    scan = scan.max(lacks);
                    lost.insert(shard);
                    load.to_rebuild += lacks;
                }
            }
            let helpers = assignments.iter().filter_map(|assignment| match fleet.code.scheme() {
                _ if assignment.is_ready() => Some(assignment.holder).filter(alive),
                Scheme::Grid { .. } => previous_holder(assignment),
                Scheme::RedStuff => None,
            });
            let helpers = Vec::from_iter(helpers);
            let share = match fleet.code.scheme() {
                Scheme::Grid { .. } => {
                    helpers_reads.of(fleet.code, volume, lost) / helpers.len() as f64
                }
                // Every rebuilder asks the same helpers first, and those read all that they have.
                Scheme::RedStuff => 1.0,
            };
            helpers.iter().for_each(|helper| reads[helper.index()] += scan * share.min(1.0));
        }
        for (node, _) in fleet.nodes().filter(|(node, _)| alive(node)) {
            let current = vitals(node).filter(|it| it.epoch == fleet.epoch);
            unread[node.index()] += current.map_or(0.0, |it| it.unread as f64);
        }
        for Assignment { holder, since, reading, .. } in fleet.committee.iter().flatten() {
            let has_heard = vitals(*holder).is_some_and(|it| it.epoch == fleet.epoch);
            if *reading != Reading::Done && *since < fleet.epoch && alive(holder) && !has_heard {
                unread[holder.index()] += whole_slice;
            }
        }
        load.most_unread = unread.iter().copied().fold(0.0, f64::max);
        let reads = reads.into_iter().zip(unread).map(|(helping, unread)| helping + unread);
        load.busiest = reads.chain(receives).fold(0.0, f64::max);
        load
    }
}

/// The observed rate of the work, since the conditions last changed. Disks, networks and client
/// load all keep nodes below the repair rate, and only measuring tells by how much.
#[derive(Default)]
struct ObservedRate {
    /// The repair rate, and how many old copies are on unreadable nodes.
    circumstances: (u64, usize),
    /// The time, and the seconds then left at the full rate: when the conditions last changed, and
    /// when those seconds last did.
    first: (f64, f64),
    last: (f64, f64),
    /// The first batches have arrived. Waiting for those says nothing of the rate after them.
    under_way: bool,
}

impl ObservedRate {
    /// The estimate starts as if the nodes had run at the full repair rate for this long. That
    /// outweighs the second by which their reports lag. But it is only a small part of the work, or at
    /// a rate that nothing can reach it would outweigh all that is seen.
    const BENEFIT_OF_DOUBT: f64 = 2.0;

    /// Until this share of the work has been observed, nodes are assumed to run at the full rate.
    const EVIDENCE: f64 = 0.05;

    /// Converts the seconds left at the full repair rate to those at the observed rate.
    fn correct(&mut self, fleet: &Fleet, seconds: f64, now: Duration) -> f64 {
        if seconds == 0.0 {
            return 0.0;
        }
        let previous_holders =
            fleet.committee.iter().flatten().flat_map(|assignment| &assignment.previous_holders);
        let dead = previous_holders
            .filter(|&&previous_holder| !fleet.member(previous_holder).is_readable())
            .count();
        let (circumstances, now) = ((fleet.repair_rate(), dead), now.as_secs_f64());
        if circumstances != self.circumstances || seconds > self.first.1 {
            *self = ObservedRate {
                circumstances,
                first: (now, seconds),
                last: (now, seconds),
                under_way: false,
            };
        } else if seconds != self.last.1 {
            self.last = (now, seconds);
        }
        let evident = |(_, then): (f64, f64)| then - seconds >= Self::EVIDENCE * then;
        if !self.under_way && evident(self.first) {
            (self.first, self.under_way) = (self.last, true);
        }
        let (took, done) = (self.last.0 - self.first.0, self.first.1 - seconds);
        let doubt = Self::BENEFIT_OF_DOUBT.min(self.first.1 * Self::EVIDENCE).max(f64::EPSILON);
        let slowness = (took + doubt) / (done + doubt);
        let (when, left) = match evident(self.first) {
            true => (self.last.0, seconds * slowness),
            false => self.first,
        };
        // A batch counts only once it is written, and one rebuild batch can be all that a small
        // node is missing. So the ETA counts down between batches, but grows again when one is
        // overdue.
        let waited = now - when;
        (left - waited).max(waited / 4.0)
    }
}

#[cfg(test)]
mod tests {
    use protocol::{
        ClusterId,
        fleet::{Contents, Diagnosis, Fault, Profile, Settings},
    };

    use super::*;

    const DEAD: Diagnosis = Diagnosis { fault: Fault::Silent, since: Duration::ZERO };

    /// Ten nodes of four shards each, just after node 0 was replaced by node 10 and node 11.
    fn changing() -> Fleet {
        let settings = Settings {
            repair_rate: Some(1),
            dead_after: Duration::ZERO,
            delete_after: Duration::ZERO,
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let mut fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(40, 8).unwrap(), settings);
        for name in (0..12).map(|node| node.to_string()) {
            fleet.join(Profile { address: name.clone(), domain: name.clone(), name, capacity: 1 });
        }
        fleet.epoch = Epoch(2);
        let assignment = |shard: u32| {
            let (moved, since) = (shard < 4, Epoch(2));
            let holder = NodeId(if moved { 10 + shard / 2 } else { shard / 4 });
            let contents = if moved { Contents::Arriving } else { Contents::Complete };
            Assignment {
                holder,
                since,
                contents,
                previous_holders: vec![NodeId(0); usize::from(moved)],
                reading: Reading::Done,
            }
        };
        fleet.committee.push((0..40).map(assignment).collect());
        fleet
    }

    #[test]
    fn the_work_is_charged_to_the_old_holder_and_after_its_crash_to_the_helpers() {
        let mut fleet = changing();
        let vitals = [(0, 10), (2, 30)].map(|(first, lacks)| {
            let missing = |shard| (Slice { volume: Volume(0), shard: Shard(shard) }, lacks);
            Vitals {
                epoch: Epoch(2),
                missing: vec![missing(first), missing(first + 1)],
                ..Vitals::default()
            }
        });
        let vitals_of = |node: NodeId| vitals.get(node.index().checked_sub(10)?);
        let load =
            |to_copy, to_rebuild, busiest| Load { to_copy, to_rebuild, busiest, most_unread: 0.0 };
        assert_eq!(
            Load::of(&fleet, 50.0, &mut Default::default(), |_| None),
            load(200.0, 0.0, 200.0)
        );
        assert_eq!(
            Load::of(&fleet, 50.0, &mut Default::default(), vitals_of),
            load(80.0, 0.0, 80.0)
        );
        fleet.members[0].diagnosis = Some(DEAD);
        assert_eq!(
            Load::of(&fleet, 50.0, &mut Default::default(), vitals_of),
            load(0.0, 80.0, 120.0)
        );

        // On the grid each lost sliver takes four reads of 36 helpers, so a successor is the busiest.
        fleet.code = Code::grid(40, 8, 5).unwrap();
        assert_eq!(
            Load::of(&fleet, 50.0, &mut Default::default(), vitals_of),
            load(0.0, 80.0, 60.0)
        );
    }

    #[test]
    fn a_second_of_work_that_takes_forty_is_within_a_quarter_at_a_third() {
        let (fleet, mut observed_rate) = (changing(), ObservedRate::default());
        let look =
            |now| observed_rate.correct(&fleet, 1.0 - now as f64 / 40.0, Duration::from_secs(now));
        let left = Vec::from_iter((0..=13).map(look))[13];
        assert!((left / 27.0 - 1.0).abs() < 0.25, "{left}");
    }

    #[test]
    fn a_slow_fleet_is_believed_until_a_crash_changes_the_work() {
        let (mut fleet, mut observed_rate) = (changing(), ObservedRate::default());
        let mut left = |fleet: &Fleet, seconds, now| {
            observed_rate.correct(fleet, seconds, Duration::from_secs(now)).round()
        };
        assert_eq!(left(&fleet, 900.0, 0), 900.0);
        assert_eq!(left(&fleet, 800.0, 400), 800.0);
        assert_eq!(left(&fleet, 700.0, 600), 1386.0);
        fleet.members[0].diagnosis = Some(DEAD);
        assert_eq!(left(&fleet, 800.0, 601), 800.0);
        assert_eq!(left(&fleet, 800.0, 901), 500.0, "a long batch is no stall");
        assert_eq!(left(&fleet, 800.0, 4601), 1000.0);
    }
}
