//! How fast a change runs, and so how long it may take.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{Assignment, Contents, Fleet, Turns, Usage};
use crate::{ClusterVersion, NodeId, Scheme, Slice, Volume};

/// A derived rate is never less, so that a small fleet doesn't spread an hour's work over a week.
const LEAST_DERIVED_RATE: u64 = 50_000_000;

/// A derived rate gives the bound this share of the epoch. The rest is for a change that runs late.
const SHARE_OF_EPOCH: f64 = 0.75;

/// However small a blob is, rebuilding it takes calls of its own. `journal/bugs/change-5b.md` has
/// the measurements.
const TIME_PER_BLOB: Duration = Duration::from_millis(3);

/// The same for a blob whose extent it shares with an earlier one, and with that most of its calls.
/// `journal/shared-extents.md` has the measurements.
const TIME_PER_NEIGHBOUR: Duration = Duration::from_micros(1500);

/// However small a sliver is, it has an entry of its own, and repair reads one thing at a time. This is
/// for each of a blob's slivers on a node beyond the first. `journal/bugs/grid-1.md` has the measurements.
const TIME_PER_SLIVER: Duration = Duration::from_micros(100);

/// Sums ask a survivor for at most this part of its extents, each by itself. With more losses stripes
/// are decoded, which reads on through the files.
const SEEKS_PER_EXTENT: f64 = 0.53;

/// Each slice has a file for each lease, and under Red Stuff two. Reading one back takes a seek for its
/// table and one for its slivers, however few they are.
const SEEKS_PER_FILE: f64 = 2.0;

/// Bytes a second of the record of edits that one holder can read back or fetch, and that the ledger
/// can give to all together. `journal/bugs/recovery-6.md` has the one measurement.
const EDITS_RATE: f64 = 5e6;
const LEDGERS_EDITS_RATE: f64 = 50e6;

/// A node's first steps take about this much processor time, so together they take a core or two.
const FIRST_STEPS: Duration = Duration::from_millis(8);

/// A week's change at a byte a second, so that a pause by a low rate can be undone.
const LONGEST_BOUND_SECONDS: f64 = 1e14;

/// The epoch that is planned for where operators start every change.
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

/// What was known of a change's speed when it was planned, in bytes a second for each node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pace {
    /// The repair rate at which the bound fits the epoch.
    needed: u64,
    /// What the disks can give to repair, beside the editors' load.
    disk_rate: Option<u64>,
    /// The part of the bound that goes by the number of blobs or of seeks, and that no rate shortens.
    #[serde(default)]
    for_blobs: Duration,
    /// The same for the record of edits, which is handed on beside all else.
    #[serde(default)]
    for_edits: Duration,
    /// The most bytes for which the bound still has time, as of the last change of rate.
    #[serde(default)]
    work: Option<u64>,
    /// The longest that a crash can have gone unnoticed, as of the last change of dead-after. `None`
    /// if there has been none.
    #[serde(default)]
    unnoticed: Option<Duration>,
}

impl Pace {
    /// Over how long after a switch the nodes begin their work, if a volume has so many holders.
    pub fn shortest_spread(holders: usize, bound: Duration) -> Duration {
        (FIRST_STEPS * holders as u32).min(bound / 8)
    }

    /// The same while there are editors, for work that has the time.
    pub fn longest_spread(holders: usize, bound: Duration) -> Duration {
        (FIRST_STEPS * holders as u32 * 5 / 2).min(bound / 2)
    }

    /// And while they also keep the processors busy. A thousand holders' work then takes about four cores.
    /// The rest of the bound is a margin, since reports are slow then too.
    pub fn busy_spread(holders: usize, bound: Duration) -> Duration {
        (FIRST_STEPS * holders as u32 * 4).min(bound / 5 * 3)
    }

    pub fn for_edits(self) -> Duration {
        self.for_edits
    }

    /// The part of a change's bound that doesn't depend on bytes: for a crash to be noticed, and
    /// for healing to query inventories, wait for helpers' time slots and report.
    pub fn fixed_time(dead_after: Duration) -> Duration {
        dead_after + Duration::from_millis(9500)
    }

    /// How many times over the bound allows for the fullest node to be read: to heal, and to read
    /// back its turn of what it holds, which goes behind that.
    pub fn scans(scheme: Scheme, turns: Turns) -> f64 {
        Pace::scans_to_heal(scheme) + turns.share()
    }

    pub fn scans_to_heal(scheme: Scheme) -> f64 {
        match scheme {
            // Once to copy or to help rebuild, and once more if a second wave of crashes needs
            // another scan. The rest is a safety margin.
            Scheme::RedStuff => 2.8,
            // A leaver is read once to be copied, and about a quarter more for sums. With more
            // losses it is spared.
            Scheme::Grid { .. } => 1.5,
        }
    }

    /// How many of those can fall on a node that stays.
    pub fn scans_to_help(scheme: Scheme) -> f64 {
        match scheme {
            Scheme::RedStuff => Pace::scans_to_heal(scheme),
            Scheme::Grid { .. } => 1.0,
        }
    }

    /// For the node whose blobs and slivers take the longest, whatever their size.
    pub(super) fn time_for_blobs(usage: &Usage, planned: &[Vec<NodeId>]) -> Duration {
        let mut of_node = BTreeMap::<NodeId, Duration>::new();
        let [extents, blobs] = [&usage.extents, &usage.blobs].map(|it| it.iter().sum::<u64>());
        let per_blob = match (1..blobs).contains(&extents) {
            true => {
                let of_first = TIME_PER_BLOB - TIME_PER_NEIGHBOUR;
                TIME_PER_NEIGHBOUR + of_first.mul_f64(extents as f64 / blobs as f64)
            }
            false => TIME_PER_BLOB,
        };
        for (holders, &blobs) in planned.iter().zip(&usage.blobs) {
            let [first, further] = [per_blob, TIME_PER_SLIVER].map(|it| it.mul_f64(blobs as f64));
            let mut holders = holders.clone();
            holders.sort_unstable();
            for slices in holders.chunk_by(|a, b| a == b) {
                *of_node.entry(slices[0]).or_default() +=
                    first + further * (slices.len() as u32 - 1);
            }
        }
        of_node.into_values().max().unwrap_or_default()
    }

    /// `fixed` is the operator's rate, if there is one.
    pub(super) fn repair_rate(self, fixed: Option<u64>) -> u64 {
        fixed.unwrap_or(self.needed.max(LEAST_DERIVED_RATE))
    }

    pub(super) fn speed(self, fixed: Option<u64>) -> f64 {
        self.repair_rate(fixed).min(self.disk_rate.unwrap_or(u64::MAX)).max(1) as f64
    }

    /// Gives the time that these bytes take.
    pub(super) fn add_work(&mut self, bytes: u64, fixed: Option<u64>) -> Duration {
        self.work = self.work.map(|work| work.saturating_add(bytes));
        self.time_for(bytes, fixed)
    }

    pub(super) fn time_for(self, bytes: u64, fixed: Option<u64>) -> Duration {
        Duration::from_secs_f64((bytes as f64 / self.speed(fixed)).min(LONGEST_BOUND_SECONDS))
    }
}

impl Fleet {
    /// Bytes a second that each node may read, and may store, for handoff and repair.
    pub fn repair_rate(&self) -> u64 {
        let pace = self.changes.last().map_or_else(Pace::default, |change| change.pace);
        pace.repair_rate(self.settings.repair_rate)
    }

    /// The time that a change should fit in.
    pub(super) fn epoch_length(&self) -> Duration {
        self.settings.auto_epoch.unwrap_or(WEEK)
    }

    /// The pace of a change in which no node reads more bytes than `work`, and none needs longer
    /// for its blobs. Also its bound in seconds.
    pub(super) fn pace(
        &self,
        work: f64,
        for_blobs: Duration,
        for_seeks: Duration,
        for_edits: Duration,
        disk_rate: Option<u64>,
    ) -> (Pace, f64) {
        // The processor works while the disk seeks.
        let for_blobs = for_blobs.max(for_seeks);
        let fixed = (self.fixed_time() + for_blobs).as_secs_f64();
        let room = self.epoch_length().mul_f64(SHARE_OF_EPOCH).saturating_sub(self.fixed_time());
        // Blobs take half of it at most, or enough of them would leave repair with no limit.
        // And in an epoch too short for the fixed part, no rate would do.
        let time = (room - for_blobs.min(room / 2)).as_secs_f64().max(0.5);
        let needed = (work / time) as u64;
        let pace = Pace {
            needed,
            disk_rate,
            for_blobs,
            for_edits,
            work: Some(work as u64),
            unnoticed: None,
        };
        let for_bytes = work / pace.speed(self.settings.repair_rate);
        (pace, fixed + for_bytes.max(for_edits.as_secs_f64()))
    }

    /// For the hard disk that is to seek the most: for its files, and for the sums that may be asked of it.
    pub(super) fn time_for_seeks(&self, usage: &Usage, planned: &[Vec<NodeId>]) -> Duration {
        let Some(rate) = self.disk_rate(&usage.seek_rates, planned) else { return Duration::ZERO };
        let (per_lease, per_extent) = match self.code.scheme() {
            Scheme::RedStuff => (2.0 * SEEKS_PER_FILE, 0.0),
            Scheme::Grid { .. } => (SEEKS_PER_FILE, SEEKS_PER_EXTENT),
        };
        let mut of_node = BTreeMap::<NodeId, f64>::new();
        for (volume, holders) in planned.iter().enumerate() {
            let count = |of: &[u64]| of.get(volume).map_or(0.0, |&it| it as f64);
            let seeks = per_lease * count(&usage.leases) + per_extent * count(&usage.extents);
            holders.iter().for_each(|&it| *of_node.entry(it).or_default() += seeks);
        }
        let seeks = of_node.into_values().fold(0.0, f64::max);
        Duration::from_secs_f64((seeks / rate.max(1) as f64).min(LONGEST_BOUND_SECONDS))
    }

    /// Each holder of the first volume reads its copy of the record back, and a new one gets it
    /// from another. Only the pages of version 12 come from the ledger, and one in sixty of the rest.
    pub(super) fn time_for_edits(&self, usage: &Usage, planned: &[Vec<NodeId>]) -> Duration {
        let present =
            BTreeSet::from_iter(self.committee.iter().take(1).flatten().map(|it| it.holder));
        let planned = BTreeSet::from_iter(planned.iter().take(1).flatten().copied());
        let most = |of: &[u64]| {
            let copies = present.iter().filter_map(|holder| of.get(holder.index()));
            copies.max().map_or(0.0, |&it| it as f64)
        };
        let bytes = most(&usage.edits_bytes);
        let from_ledger = match self.version >= ClusterVersion::V13 {
            true => bytes.min(most(&usage.plain_edits_bytes) + bytes / 60.0),
            false => bytes,
        };
        let fetched = from_ledger * planned.difference(&present).count() as f64;
        Duration::from_secs_f64((bytes / EDITS_RATE).max(fetched / LEDGERS_EDITS_RATE))
    }

    /// Lengthens the change that a rebuild has begun. Each holder of the first volume reads back
    /// its copy, which has most rows twice, and then fetches all these bytes anew.
    pub fn allow_for_fetching_edits(&mut self, bytes: u64) {
        let holders =
            BTreeSet::from_iter(self.committee.iter().take(1).flatten().map(|it| it.holder));
        let rate = EDITS_RATE.min(LEDGERS_EDITS_RATE / holders.len() as f64);
        let time = Duration::from_secs_f64(bytes as f64 * (2.0 / EDITS_RATE + 1.0 / rate));
        if let Some(change) = self.changes.last_mut() {
            change.pace.for_edits += time;
            change.due += time;
        }
    }

    /// Why a change with this bound may not have finished when the next is due.
    pub(super) fn misfit(
        &self,
        pace: Pace,
        for_seeks: Duration,
        bound_seconds: f64,
    ) -> Option<String> {
        let fixed = self.settings.repair_rate;
        let why = match pace.disk_rate {
            _ if bound_seconds <= self.epoch_length().as_secs_f64() => return None,
            _ if for_seeks.as_secs_f64() > bound_seconds / 2.0 => {
                "the hard disks have too many short extents to seek for. Keep each upload on one gateway, or change less often"
            }
            _ if pace.for_blobs.as_secs_f64() > bound_seconds / 2.0 => {
                "each node has slivers of too many blobs. Change less often"
            }
            _ if pace.for_edits > self.epoch_length() => {
                "the record of edits is too long to hand on. Replace fewer nodes, or change less often"
            }
            Some(disks) if disks < pace.repair_rate(fixed) => {
                "the disks are too slow for what they hold. Add disks, or change less often"
            }
            _ if fixed.is_some() => "the repair rate is fixed too low. Raise it, or make it `auto`",
            _ => "that is hardly longer than it takes to notice a crash",
        };
        Some(format!("This change may not fit the epoch: {why}."))
    }

    pub(super) fn scans(&self, turns: Turns) -> f64 {
        Pace::scans(self.code.scheme(), turns)
    }

    fn fixed_time(&self) -> Duration {
        Pace::fixed_time(self.settings.dead_after)
    }

    /// The volumes in which a holder of these slices, which are in order, only has to copy. That
    /// can give way to editors, while a shard that has failed can't.
    pub fn volumes_to_copy(&self, held: &[Slice]) -> Vec<Volume> {
        let of = |it: &Slice| &self.assignments(it.volume)[it.shard.index()];
        let is_arriving = |it: &Assignment| it.contents == Contents::Arriving;
        let has_failed = |it: &Assignment| {
            let has_copy = it.previous_holders.iter().any(|&it| !self.member(it).has_failed());
            it.contents == Contents::Lacking || is_arriving(it) && !has_copy
        };
        let volumes = held.chunk_by(|a, b| a.volume == b.volume);
        let only_copies = |it: &&[Slice]| {
            it.iter().map(of).any(is_arriving) && !it.iter().map(of).any(has_failed)
        };
        volumes.filter(only_copies).map(|it| it[0].volume).collect()
    }

    /// Before dead-after changes. The running change's bound then has time to notice a crash by the new
    /// value, and keeps what a crash may have cost under the old one, which has held `since` that time.
    pub(super) fn rebound_for_dead_after(&mut self, new: Duration, since: Duration, now: Duration) {
        let old = self.settings.dead_after;
        if let Some(change) = self.changes.last_mut().filter(|change| change.finished.is_none()) {
            let before = change.pace.unnoticed.unwrap_or(old);
            let unnoticed = before.max(old.min(before + now.saturating_sub(since)));
            change.pace.unnoticed = Some(unnoticed);
            // One that is late stays so.
            if now <= change.due {
                let due = (change.due + unnoticed.max(new)).saturating_sub(before.max(old));
                change.due = due.max(now);
            }
        }
    }

    /// Fixes the repair rate, or with `None` goes back to the derived one. That changes the time
    /// that the running change has left.
    pub(super) fn set_repair_rate(&mut self, rate: Option<u64>, now: Duration) {
        let before = std::mem::replace(&mut self.settings.repair_rate, rate);
        let fixed = self.fixed_time();
        if let Some(change) = self.changes.last_mut().filter(|change| change.finished.is_none())
            && before != rate
        {
            let (old, new) = (change.pace.speed(before), change.pace.speed(rate));
            let left = change.due.saturating_sub(now);
            let for_blobs = change.pace.for_blobs.min(left);
            let (left, for_edits) = (left - for_blobs, change.pace.for_edits.min(left - for_blobs));
            // Nothing tells how much of the time that is left is for bytes, and how much is fixed. No
            // rate shortens or lengthens that part.
            let most = change.pace.work.map_or(f64::MAX, |it| it as f64);
            let work = most.min(left.as_secs_f64() * old);
            change.pace.work = Some(work as u64);
            let at = |speed: f64| {
                Duration::from_secs_f64((work / speed).min(LONGEST_BOUND_SECONDS)).max(for_edits)
            };
            let left = if new < old {
                left.saturating_sub(at(old)) + at(new)
            } else {
                left.min(at(new) + fixed)
            };
            change.due = change.due.min(now) + for_blobs + left;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Code,
        fleet::{
            Setting, Usage,
            tests::{NOW, add, formed, kill},
        },
    };

    const MB: u64 = 1_000_000;
    const DAY: f64 = 24.0 * 3600.0;

    /// Ten nodes of 16 slices, each node with so many terabytes.
    fn archive(terabytes: u64, repair_rate: Option<u64>) -> (Fleet, Usage) {
        let mut fleet = formed();
        (fleet.settings.repair_rate, fleet.settings.auto_epoch) = (repair_rate, Some(WEEK));
        fleet.members.iter_mut().for_each(|member| member.profile.capacity = 100 << 40);
        let slice_bytes = vec![terabytes * MB * MB / 16; fleet.committee.len()];
        (fleet, Usage { slice_bytes, ..Usage::default() })
    }

    #[test]
    fn the_bound_has_time_for_the_record_of_edits_whatever_the_repair_rate() {
        let (mut fleet, usage) = archive(0, Some(MB));
        let bound =
            |fleet: &Fleet, usage| fleet.plan_to_fit(usage, NOW).unwrap().forecast.bound_seconds;
        let with_edits =
            Usage { edits_bytes: vec![5000 * MB; fleet.members.len()], ..usage.clone() };
        assert_eq!(bound(&fleet, &with_edits) - bound(&fleet, &usage), 1000.0);

        let newcomers = [Vec::from_iter((100..120).map(NodeId))];
        let plain =
            Usage { plain_edits_bytes: with_edits.edits_bytes.clone(), ..with_edits.clone() };
        for (version, usage, seconds) in [
            (ClusterVersion(12), &with_edits, 2000),
            (ClusterVersion::V13, &plain, 2000),
            (ClusterVersion::V13, &with_edits, 1000),
        ] {
            fleet.version = version;
            assert_eq!(fleet.time_for_edits(usage, &newcomers).as_secs(), seconds);
        }

        fleet.switch(&fleet.plan_to_fit(&with_edits, NOW).unwrap(), NOW);
        fleet.set_repair_rate(Some(1000 * MB), NOW);
        assert!(fleet.change().unwrap().due > NOW + Duration::from_secs(1000));
    }

    #[test]
    fn the_derived_rate_grows_with_the_archive_so_that_the_bound_fits_the_week() {
        for terabytes in [16, 20, 48] {
            let (mut fleet, usage) = archive(terabytes, None);
            let plan = fleet.plan_to_fit(&usage, NOW).unwrap();
            assert!((5.2..5.3).contains(&(plan.forecast.bound_seconds / DAY)));
            assert_eq!(plan.forecast.warning, None);
            fleet.switch(&plan, NOW);
            assert!(fleet.repair_rate() > 3 * terabytes * MB);
            assert_eq!(fleet.repair_rate(), plan.forecast.repair_rate);
        }
        let (fleet, usage) = archive(1, None);
        assert_eq!(fleet.plan_to_fit(&usage, NOW).unwrap().forecast.repair_rate, 50 * MB);
    }

    #[test]
    fn in_a_short_epoch_the_derived_rate_allows_for_the_time_to_notice_a_crash() {
        let (mut fleet, usage) = archive(1, None);
        fleet.settings.auto_epoch = Some(Duration::from_secs(40));
        assert_eq!(fleet.plan_to_fit(&usage, NOW).unwrap().forecast.bound_seconds.round(), 30.0);
    }

    #[test]
    fn a_plan_says_why_it_cannot_fit_the_epoch() {
        let (fleet, usage) = archive(16, Some(20 * MB));
        let forecast = fleet.plan_to_fit(&usage, NOW).unwrap().forecast;
        assert!(forecast.warning.unwrap().contains("repair rate is fixed"));

        // The change needn't wait for as few slow disks as hold f shards.
        let (fleet, mut usage) = archive(16, None);
        usage.disk_rates = vec![Some(150 * MB); 10];
        let slow_disks = (0..10).find(|&disk| {
            usage.disk_rates[disk] = Some(20 * MB);
            fleet.plan_to_fit(&usage, NOW).unwrap().forecast.warning.is_some()
        });
        assert_eq!(slow_disks, Some(10 * fleet.code.tolerance() / fleet.code.shards()));
        let slow = fleet.plan_to_fit(&usage, NOW).unwrap().forecast;
        assert!(slow.warning.unwrap().contains("disks"));
        assert_eq!(slow.bound_seconds, forecast.bound_seconds);
    }

    #[test]
    fn a_rate_beyond_the_disks_does_not_shorten_the_bound() {
        let (mut fleet, mut usage) = archive(16, Some(20 * MB));
        usage.disk_rates = vec![Some(40 * MB); 10];
        fleet.switch(&fleet.plan_to_fit(&usage, NOW).unwrap(), NOW);
        let days = |fleet: &Fleet| (fleet.change().unwrap().due - NOW).as_secs_f64() / DAY;
        let before = days(&fleet);
        fleet.set_repair_rate(Some(400 * MB), NOW);
        assert!((before / days(&fleet) - 2.0).abs() < 0.01);
    }

    #[test]
    fn setting_the_same_rate_again_leaves_the_bound_and_so_does_a_pause() {
        let (mut fleet, usage) = archive(16, Some(200 * MB));
        fleet.switch(&fleet.plan_to_fit(&usage, NOW).unwrap(), NOW);
        let due = |fleet: &Fleet| fleet.change().unwrap().due;
        let told = due(&fleet);
        for now in [NOW, told / 2, 2 * told] {
            fleet.set_repair_rate(Some(200 * MB), now);
            assert_eq!(due(&fleet), told);
        }
        fleet.set_repair_rate(Some(1000), NOW);
        fleet.set_repair_rate(Some(200 * MB), NOW);
        assert_eq!(due(&fleet).as_secs(), told.as_secs());
        for _ in 0..3 {
            fleet.set_repair_rate(Some(u64::MAX), NOW);
            fleet.set_repair_rate(Some(200 * MB), NOW);
        }
        assert_eq!(due(&fleet).as_secs(), told.as_secs(), "nor does a spurt");
    }

    #[test]
    fn the_bound_follows_dead_after_and_keeps_what_a_crash_may_have_cost() {
        let (mut fleet, usage) = archive(16, None);
        let seconds = Duration::from_secs;
        fleet.settings.dead_after = seconds(10);
        fleet.switch(&fleet.plan_to_fit(&usage, NOW).unwrap(), NOW);
        let told = fleet.change().unwrap().due;
        let late = (told - NOW).as_secs() + 1000;
        for (at, dead_after, longer_by) in [
            (100, 10, 0),
            (100, 5, 0),
            (200, 60, 50),
            (200, 10, 0),
            // A slip that is put right after 30 s.
            (300, 1_000_000, 999_990),
            (330, 10, 30),
            (400, 60, 50),
            (900, 10, 50),
            (late, 1_000_000, 50),
        ] {
            fleet.change_setting(Setting::DeadAfter(seconds(dead_after)), NOW + seconds(at));
            assert_eq!(fleet.change().unwrap().due, told + seconds(longer_by), "at {at}");
        }
    }

    #[test]
    fn a_successor_only_copies_until_its_leaver_fails_and_a_node_that_stays_never_does() {
        let (mut fleet, usage) = archive(1, None);
        let (leaver, stayer) = (fleet.find("n0").unwrap(), fleet.find("n1").unwrap());
        add(&mut fleet, "n10");
        fleet.members.iter_mut().for_each(|member| member.profile.capacity = 100 << 40);
        fleet.set_leaving(&["n0".into()], true).unwrap();
        fleet.switch(&fleet.plan_to_fit(&usage, NOW).unwrap(), NOW);
        let successor = fleet.find("n10").unwrap();
        let held = |node| fleet.node_assignments()[NodeId::index(node)].clone();
        let [stays, arrives] = [stayer, successor].map(held);
        assert_eq!(fleet.volumes_to_copy(&stays.held), []);
        assert_eq!(fleet.volumes_to_copy(&arrives.held), arrives.volumes());
        kill(&mut fleet, [leaver.index()]);
        assert_eq!(fleet.volumes_to_copy(&arrives.held), []);
    }

    /// They will hold over f shards, so the change can't finish without them.
    #[test]
    fn the_bound_goes_by_the_disks_of_successors_too() {
        let mut fleet = formed();
        (10..15).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
        fleet.set_leaving(&Vec::from_iter((0..5).map(|nth| format!("n{nth}"))), true).unwrap();
        let usage = Usage {
            slice_bytes: vec![1000; fleet.committee.len()],
            disk_rates: [[Some(1000); 5], [Some(1000); 5], [Some(10); 5]].concat(),
            ..Usage::default()
        };
        let bound = fleet.plan_to_fit(&usage, NOW).unwrap().forecast.bound_seconds;
        // Each has to store 16 slices.
        let needed = 16.0 * 1000.0 / 10.0;
        assert!(bound >= needed, "the successors need {needed} s, of a bound of {bound}");
    }

    #[test]
    fn the_time_for_blobs_is_in_the_epoch_and_no_rate_shortens_it() {
        let (mut fleet, mut usage) = archive(16, None);
        // Each node is in every volume.
        usage.blobs = vec![1_000_000; fleet.committee.len()];
        let volumes = fleet.committee.len() as u32;
        let for_blobs = (TIME_PER_BLOB * volumes + TIME_PER_SLIVER * (16 - volumes)) * 1_000_000;
        let plan = fleet.plan_to_fit(&usage, NOW).unwrap();
        assert!((5.24..5.26).contains(&(plan.forecast.bound_seconds / DAY)));
        fleet.switch(&plan, NOW);
        fleet.set_repair_rate(Some(u64::MAX), NOW);
        let left = fleet.change().unwrap().due - NOW;
        assert_eq!(left.as_secs(), (fleet.fixed_time() + for_blobs).as_secs());
    }

    /// Rebuilding an eleventh node's part of these has taken 47 to 57 s.
    #[test]
    fn the_bound_has_time_for_each_of_a_nodes_slivers_of_a_small_blob() {
        let usage = Usage { blobs: vec![4000], ..Usage::default() };
        let seconds = |nodes: u32| {
            let holders = Vec::from_iter((0..1000).map(|shard| NodeId(shard % nodes)));
            Pace::time_for_blobs(&usage, &[holders]).as_secs_f64().round()
        };
        assert_eq!([seconds(1000), seconds(10)], [12.0, 52.0]);
    }

    /// 40 PB under the archive's profile, on disks of 30 TB that are 69% full. A tenth of the bytes are
    /// frames of 25 MB, and each master has a sidecar. Editors leave a disk three quarters of its seeks.
    #[test]
    fn the_archives_bound_is_under_six_days_only_if_frames_share_extents() {
        let (mut fleet, _) = archive(0, None);
        (fleet.code, fleet.committee) = (Code::grid(1000, 75, 10).unwrap(), vec![]);
        fleet.settings.read_back_turns = Turns(8);
        let (nodes, volumes) = (2670_u32, 43_u32);
        (10..nodes).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
        let holder = |slice| NodeId(slice % nodes);
        let holders = |volume| (0..1000).map(|shard| holder(1000 * volume + shard)).collect();
        // The fullest has 17 slices, which makes it 5% fuller than the mean.
        let holders: Vec<Vec<NodeId>> = (0..volumes).map(holders).collect();
        let each = |all: f64| vec![(all / 43.0 * 16.1 / 17.0) as u64; 43];
        let (masters, frames) = (36e15 / 900e6, 4e15 / 25e6);
        let days = |extents: f64, rate| {
            let usage = Usage {
                slice_bytes: each(40e15 * 1.37 / 1000.0),
                blobs: each(2.0 * masters + frames),
                extents: each(extents),
                leases: each(extents / 1024.0),
                disk_rates: vec![Some(rate * MB); nodes as usize],
                seek_rates: vec![Some(94); nodes as usize],
                ..Usage::default()
            };
            (fleet.plan_for(holders.clone(), &usage).forecast.bound_seconds / DAY * 10.0).ceil()
        };
        let (shared, apart) = (2.0 * masters + frames / 29.0, 3.0 * masters + frames);
        assert_eq!([days(shared, 100), days(shared, 70), days(apart, 100)], [60.0, 77.0, 108.0]);
    }

    #[test]
    fn the_bound_has_time_for_a_hard_disk_to_seek_twice_for_each_small_file() {
        let (mut fleet, mut usage) = archive(16, None);
        let (volumes, leases, seeks_a_second) = (fleet.committee.len(), 500, 100);
        (usage.slice_bytes, usage.seek_rates) = (vec![1; volumes], vec![Some(seeks_a_second); 10]);
        [usage.blobs, usage.extents, usage.leases] = [(); 3].map(|()| vec![leases; volumes]);
        let (n, f) = (fleet.code.shards() as _, fleet.code.tolerance() as _);
        for (code, axes) in [(Code::grid(n, f, 5), 1), (Code::red_stuff(n, f), 2)] {
            fleet.code = code.unwrap();
            let needed = (2 * 16 * axes * leases / seeks_a_second) as f64;
            let bound = fleet.plan_to_fit(&usage, NOW).unwrap().forecast.bound_seconds;
            let left = bound - fleet.fixed_time().as_secs_f64();
            assert!((needed..1.5 * needed).contains(&left), "{left} s for {needed} s of seeks");
        }
    }

    /// The archive has so many if its blobs are of 130 MB.
    #[test]
    fn blobs_that_fill_the_epoch_do_not_lift_the_limit_on_repair() {
        let (fleet, mut usage) = archive(16, None);
        let usual = fleet.plan_to_fit(&usage, NOW).unwrap().forecast.repair_rate;
        usage.blobs = vec![150_000_000 / fleet.committee.len() as u64; fleet.committee.len()];
        let forecast = fleet.plan_to_fit(&usage, NOW).unwrap().forecast;
        assert!(forecast.repair_rate <= 2 * usual + 1, "{} for {usual}", forecast.repair_rate);
        assert!(forecast.warning.unwrap().contains("blobs"));
    }

    /// A hard disk seeks in 8 ms and reads 200 MB/s, and gives repair 77 MB/s. This one has 16 TB, in
    /// pieces of 130 KB. With 6% of the shards lost, sums ask for 0.38 of them, each at its own holder's
    /// pace. The decodes take one scan, and so does reading back.
    #[test]
    fn the_bound_has_time_for_a_hard_disks_seeks_in_a_storm_on_the_grid() {
        let ((mut fleet, mut usage), stored, piece) = (archive(16, Some(u64::MAX)), 16e12, 130e3);
        usage.disk_rates = vec![Some(77 * MB); 10];
        usage.extents = vec![(usage.slice_bytes[0] as f64 / piece) as u64; fleet.committee.len()];
        let forecast =
            |fleet: &Fleet, usage: &Usage| fleet.plan_to_fit(usage, NOW).unwrap().forecast;
        let seeking = Usage { seek_rates: vec![Some(125); 10], ..usage.clone() };
        let (shards, f) = (fleet.code.shards(), fleet.code.tolerance());
        fleet.code = Code::red_stuff(shards as _, f as _).unwrap();
        assert_eq!(forecast(&fleet, &seeking), forecast(&fleet, &usage), "Red Stuff has no sums");

        fleet.code = Code::grid(shards as _, f as _, 5).unwrap();
        let needed = 0.38 * stored / piece * (0.008 + piece / 200e6) + 2.0 * stored / 77e6;
        let (on_flash, told) = (forecast(&fleet, &usage), forecast(&fleet, &seeking));
        assert!(on_flash.bound_seconds < needed && needed <= told.bound_seconds, "{told:?}");
        assert!(told.warning.unwrap().contains("one gateway"));
    }
}
