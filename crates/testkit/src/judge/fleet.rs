//! The promises about health: `status` admits the faults that the driver has dealt, and changes
//! replace the nodes that have them and no others.

use std::collections::BTreeMap;

use super::{
    FULL_FOR, Promise, Verdict,
    run::{Fault, Run},
    spans::Spans,
};
use crate::{
    fault::{Kind, Role},
    history::{self, Moment, Node, Sample},
};

/// What the samples so far show of a node.
struct Seen<'a> {
    node: &'a Node,
    /// The last sample in which it was certainly a holder, and not just a previous one.
    held: Option<&'a Sample>,
    /// That, from before a switch at which it was leaving.
    held_until_leaving: Option<&'a Sample>,
    /// It was certainly a holder no more by then.
    replaced_by: Moment,
    /// Its last maintenance had ended by then, or should have.
    maintained_until: Moment,
}

pub fn check(run: &Run, verdict: &mut Verdict) {
    let Some(notice) = run.setup.notice else { return };
    let mut fleet = BTreeMap::<&str, Seen>::new();
    // When the epoch had certainly not yet begun.
    let (mut switched_after, mut before) = (Moment::NEG_INFINITY, None::<&Sample>);
    for sample in history::samples(run.events) {
        if let Some(before) = before.filter(|before| before.epoch != sample.epoch) {
            switched_after = before.asked;
            // A real `status` doesn't say who only keeps old copies. The switch has replaced those
            // that were leaving, though that may be undone before their copies are released. One
            // that is recalled, and still has them at the next switch, must get shards again.
            for seen in fleet.values_mut().filter(|it| it.node.is_holder().is_none()) {
                if seen.node.leaving {
                    seen.held_until_leaving = seen.held.take();
                } else if seen.node.shards > 0 {
                    seen.held = seen.held.or(seen.held_until_leaving.take());
                } else {
                    seen.held_until_leaving = None;
                }
            }
        }
        before = Some(sample);
        for node in &sample.nodes {
            let new = Seen {
                node,
                held: None,
                held_until_leaving: None,
                replaced_by: Moment::INFINITY,
                maintained_until: Moment::NEG_INFINITY,
            };
            let seen = fleet.entry(&node.name).or_insert(new);
            seen.node = node;
            seen.maintained_until = match node.maintenance_seconds {
                Some(seconds) => sample.answered + seconds as f64 + notice,
                None => seen.maintained_until.min(sample.answered),
            };
            if node.shards == 0 || node.is_holder() == Some(false) {
                seen.replaced_by = seen.replaced_by.min(sample.answered);
            }
            // Its retirement may be undone, but that doesn't bring its shards back.
            seen.held.take_if(|_| node.leaving && node.is_holder() == Some(false));
            if let Some(held) = seen.held.take_if(|_| node.shards == 0).filter(|_| !node.leaving) {
                let (from, to) = (held.asked - notice, sample.answered);
                // A ledger that has gone back knows of no holder that had nothing yet, nor who was
                // retiring.
                let forgotten =
                    run.recoveries().any(|(backup, at)| backup <= to && held.asked <= at);
                let had_cause = forgotten
                    || had_failed(run, node, from, to)
                    || had_failed_before_an_outage(run, node, notice, held.asked)
                    || had_no_room(run, node, from, seen.replaced_by)
                    || had_crash_loop(run, node, from, to)
                    || may_have_been_cut_off(run, from, to);
                verdict.expect(Promise::HealthyNodesStay, had_cause, || {
                    format!("{} was replaced by epoch {}, at {to:.3}", node.name, sample.epoch)
                });
            }
        }

        // `shards` counts old copies too, but none are left once everybody is ready and well.
        let settled = !sample.changing && fleet.values().all(|it| it.node.unready_slices == 0);
        let has_room = has_room(run, &fleet, switched_after, sample.answered);
        for seen in fleet.values_mut().filter(|it| it.node.shards > 0) {
            let is_new = seen.held.is_none_or(|held| held.epoch != sample.epoch);
            if seen.node.is_holder().unwrap_or(settled || seen.node.unready_slices > 0) {
                (seen.held, seen.replaced_by) = (Some(sample), Moment::INFINITY);
                if is_new && switched_after.is_finite() && seen.maintained_until < switched_after {
                    let name = &seen.node.name;
                    let sick = is_known_sick(run, name, notice, switched_after, sample.answered);
                    verdict.expect(Promise::SickNodesGo, !(sick && has_room), || {
                        format!("{name} had long been sick, and holds shards in {}", sample.epoch)
                    });
                }
            }
        }
        check_margin(run, notice, sample, &fleet, verdict);
    }
}

/// A node is silent for a heartbeat longer than its fault lasts, so half of dead-after is enough.
/// Beyond f, or with no ledger, a node that is replaced must still have had a fault of its own.
fn had_failed(run: &Run, node: &Node, from: Moment, to: Moment) -> bool {
    let faults = run.faults_of(&node.name).iter().filter(|it| it.from <= to);
    let is_unanswering = |kind| !matches!(kind, Kind::Clock | Kind::Kill | Kind::Restart);
    let coordinators = run.while_any(|it| it.role == Role::Coordinator && is_unanswering(it.kind));
    let lengths = faults.map(|it| match it.to {
        _ if it.kind == Kind::Clock => 0.0,
        // A node that starts waits for a silent coordinator before it tries another.
        end if end >= from && it.kind.restarts() && coordinators.overlap(end, end) => {
            end.min(to) - it.from + 1.25
        }
        end if end >= from => end.min(to) - it.from,
        _ => 0.0,
    });
    lengths.sum::<f64>() >= run.setup.dead_after / 2.0
}

/// Nobody can learn in an outage that a node is well again, so a fault that lasted dead-after
/// without a break, and ended in one or just before, still shows when that ends.
fn had_failed_before_an_outage(run: &Run, node: &Node, notice: f64, held: Moment) -> bool {
    let may_show =
        |it: &&Fault| it.to <= held && run.excused.seconds_outside(it.to, held) <= notice;
    let faults = run.faults_of(&node.name).iter().filter(may_show);
    let replaceable = faults.filter(|it| !matches!(it.kind, Kind::Clock | Kind::FullDisk));
    // No heartbeat need fall in a shorter break.
    let unseen = run.setup.dead_after / 8.0;
    let spells = Spans::from_iter(replaceable.map(|it| (it.from, it.to + unseen)));
    spells.all().any(|(from, to)| to - unseen - from >= run.setup.dead_after)
}

/// A change moves shards off a disk that has no room for them at the switch, however new that is.
fn had_no_room(run: &Run, node: &Node, from: Moment, switched_by: Moment) -> bool {
    let mut full = run.faults_of(&node.name).iter().filter(|it| it.kind == Kind::FullDisk);
    full.any(|it| it.from <= switched_by && it.to >= from)
}

/// Four restarts are a crash loop if each follows the last within three times dead-after, and it
/// counts for as long again. A node that starts during an outage is seen to only when that ends.
fn had_crash_loop(run: &Run, node: &Node, from: Moment, to: Moment) -> bool {
    let stable = 3.0 * run.setup.dead_after;
    let faults = || run.faults_of(&node.name).iter().filter(|it| it.from <= to);
    let age = |it: &Fault| {
        let outage =
            run.excused.all().find(|&(began, ended)| began <= it.to + 1.0 && it.to <= ended);
        from - outage.map_or(it.to, |(_, ended)| ended)
    };
    let restarts = faults().filter(|it| age(it) <= 4.0 * stable).map(|it| match it.kind {
        Kind::CrashLoop => 4,
        kind => kind.restarts().into(),
    });
    // Recovering the ledger restarts every node.
    let recovered = run.recoveries().any(|(_, at)| at <= to && from - at <= 4.0 * stable);
    restarts.sum::<usize>() + usize::from(recovered) >= 4 && faults().any(|it| age(it) <= stable)
}

/// Whether enough nodes are well to take f shards each.
fn has_room(run: &Run, fleet: &BTreeMap<&str, Seen>, from: Moment, to: Moment) -> bool {
    let lingers =
        |it: &Fault| if it.kind == Kind::FullDisk { FULL_FOR } else { 3.0 * run.setup.dead_after };
    let is_well =
        |name| run.faults_of(name).iter().all(|it| it.from > to || it.to + lingers(it) < from);
    let may_gain = |it: &Seen| !it.node.leaving && it.maintained_until < from;
    let staying = fleet.iter().filter(|(name, it)| may_gain(it) && is_well(name));
    staying.take(run.setup.shards).count() * run.setup.tolerate >= run.setup.shards
}

/// While every coordinator has a fault, one that is only partly cut off hears some nodes and not
/// others. A few such nodes can't be told from crashed ones.
fn may_have_been_cut_off(run: &Run, from: Moment, to: Moment) -> bool {
    let partly = run.while_any(|it| {
        it.role == Role::Coordinator && matches!(it.kind, Kind::Partition | Kind::OneWay)
    });
    let seconds = |(from, to): (Moment, Moment)| to - from - partly.seconds_outside(from, to);
    run.excused.between(from, to).map(seconds).sum::<f64>() > run.setup.dead_after / 2.0
}

/// Whether a node was disabled throughout these moments, and for long enough before them to show.
fn is_known_sick(run: &Run, name: &str, notice: f64, from: Moment, to: Moment) -> bool {
    let faults = run.faults_of(name);
    let is_recent = |it: &&Fault| it.from <= to && it.to >= from - notice;
    // A node is probed by the coordinator that it calls. This goes through every fault of the run,
    // so it is not for each healthy node of each sample.
    let coordinators =
        || run.while_any(|it| it.role == Role::Coordinator && it.kind != Kind::Clock);
    let is_hidden = |kind: Kind| {
        let is_in_the_way = |other: &Fault| {
            other.kind.hides(kind)
                || other.to <= to && other.kind.resets(kind)
                || other.from >= from - notice && other.kind.masks(kind)
        };
        faults.iter().filter(is_recent).any(is_in_the_way)
            || !kind.is_silent()
                && kind != Kind::CrashLoop
                && coordinators().overlap(from - notice, to)
    };
    let mut disabling = faults.iter().filter(|it| it.kind.disables() && it.to >= to);
    let is_known = |it: &Fault| it.from + notice <= from && !is_hidden(it.kind);
    // Silence is counted anew after an outage.
    disabling.any(is_known) && !run.excused.overlap(from - notice, to)
}

fn check_margin(
    run: &Run,
    notice: f64,
    sample: &Sample,
    fleet: &BTreeMap<&str, Seen>,
    verdict: &mut Verdict,
) {
    let holders = || fleet.values().filter(|it| it.held.is_some_and(|it| it.epoch == sample.epoch));
    // If the driver can't tell what a holder has of a volume, its nodes are of one size, and
    // volumes share the shards evenly, to within one. So it has at least this.
    let share = run.setup.shards / fleet.values().filter(|it| it.node.shards > 0).count().max(1);
    let at_least = |it: &Seen| match it.node.held_shards.unwrap_or(it.node.shards) {
        shards if shards >= share => share,
        shards => shards.saturating_sub(1),
    };
    let is_sick =
        |it: &&Seen| is_known_sick(run, &it.node.name, notice, sample.asked, sample.answered);
    let (sick, sound): (Vec<_>, Vec<_>) = holders().partition(is_sick);
    let volumes = holders().map(|it| it.node.shards_by_volume.len()).max().unwrap_or(0);
    let (mut left, mut is_true) = (i64::MAX, true);
    for volume in 0..volumes.max(1) {
        let weight = |it: &&Seen| match volumes {
            0 => at_least(it),
            _ => it.node.shards_by_volume.get(volume).copied().unwrap_or(0),
        };
        let lost = sick.iter().map(weight).sum::<usize>();
        let lost = if volumes == 0 { lost.max(sick.len().min(1)) } else { lost };
        let left_here = run.setup.tolerate as i64 - lost as i64;
        let mut weights = Vec::from_iter(sound.iter().map(weight));
        weights.sort_unstable();
        // The promise is about the worst nodes, but those can be told only from exact counts.
        if volumes > 0 {
            weights.reverse();
        }
        let spared = weights.iter().take(sample.nodes_can_fail).sum::<usize>() as i64;
        is_true &= sample.margin_shards <= left_here && spared <= left_here.max(0);
        left = left.min(left_here);
    }
    verdict.expect(Promise::MarginIsTrue, is_true, || {
        let Sample { asked, margin_shards, nodes_can_fail, .. } = sample;
        let sick: Vec<_> = sick.iter().map(|it| &it.node.name).collect();
        format!(
            "at {asked:.3} it claimed {margin_shards} shards and {nodes_can_fail} nodes, \
             though {sick:?} left {left} shards"
        )
    });
}
