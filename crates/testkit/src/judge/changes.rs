//! The promises about an epoch change: that it ends in time, has done its work, and only then lets
//! nodes go.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Verdict, run::Run, spans::Spans};
use crate::history::{self, Event, Moment, Node, NodeState, Sample};

/// Seconds from the last holder's last read to the finish, at most.
const TO_FINISH: f64 = 3.0;

/// What was seen of one change.
#[derive(Clone, Copy)]
struct Change {
    /// It had not begun at the first of these, and had by the second.
    began: (Moment, Moment),
    /// When it was certainly still running.
    still: Moment,
    bound: Option<f64>,
}

pub fn check(run: &Run, verdict: &mut Verdict) {
    let changes = changes(run, verdict);
    let unhealed = run.events.iter().filter_map(|event| match *event {
        Event::UnhealedBeyondF { from, to } => Some((from, to)),
        _ => None,
    });
    let excused = Spans::from_iter(run.excused.all().chain(unhealed));
    for (epoch, change) in &changes {
        let took = excused.seconds_outside(change.began.1, change.still);
        let bound = change.bound.unwrap_or(0.0);
        let limit = limit(run, bound, change.began.0, change.still);
        verdict.expect(Promise::ChangeWithinBound, took <= limit, || {
            format!("the change to epoch {epoch} still ran after {took:.1} s of {bound:.1}")
        });
    }
    if let Some(notice) = run.setup.notice {
        check_successors(run, &changes, notice, verdict);
    }
    check_retirements(run, verdict);
}

/// The bound takes disks that keep up. A change may lose the time for which it waited for one that
/// didn't, and as much again in timeouts. It gives up at twice the bound.
fn limit(run: &Run, bound: f64, from: Moment, to: Moment) -> f64 {
    // Every holder reads back in every change. That holds nobody else up, so it is no excuse once
    // it is done.
    let (mut waits, mut reading) = (vec![], BTreeMap::<&str, Vec<_>>::new());
    for event in run.events {
        match event {
            Event::WaitedForDisk { from, to, .. } => waits.push((*from, *to)),
            Event::ReadBackSlowly { from, to, name } => {
                reading.entry(name).or_default().push((*from, *to));
            }
            Event::ReadAllBack { at, name } if run.excused.seconds_outside(*at, to) > TO_FINISH => {
                reading.remove(&**name);
            }
            _ => {}
        }
    }
    let slowed: Spans = waits.into_iter().chain(reading.into_values().flatten()).collect();
    let lost: f64 = slowed.between(from, to).map(|(a, b)| b - a).sum();
    bound + (2.0 * lost).min(bound + 1.0)
}

/// By epoch. The plan's bound counts if there is one, and otherwise that of `status`.
fn changes(run: &Run, verdict: &mut Verdict) -> BTreeMap<u64, Change> {
    let plan = |event: &Event| match *event {
        Event::Planned { epoch, bound_seconds } => Some((epoch, bound_seconds)),
        _ => None,
    };
    let plans: BTreeMap<_, _> = run.events.iter().filter_map(plan).collect();
    let (mut changes, mut before) = (BTreeMap::<u64, Change>::new(), None::<&Sample>);
    for sample in history::samples(run.events) {
        let is_new = before.is_some_and(|before| before.epoch < sample.epoch);
        // A recovery makes an epoch of its own, and so does a change that the ledger had forgotten.
        let since = before.map_or(Moment::NEG_INFINITY, |it| it.asked);
        let recovered =
            run.recoveries().any(|(backup, at)| backup <= sample.answered && since <= at);
        if is_new && !plans.is_empty() && !run.setup.auto_epoch && !recovered {
            verdict.expect(
                Promise::CommandsTakeEffectOnce,
                plans.contains_key(&sample.epoch),
                || format!("nobody asked for epoch {}", sample.epoch),
            );
        }
        if is_new || sample.changing {
            let began = (since, sample.answered);
            let bound = plans.get(&sample.epoch).copied().or(sample.bound_seconds);
            let new = Change { began, still: began.1, bound };
            let change = changes.entry(sample.epoch).or_insert(new);
            change.still = if sample.changing { sample.asked } else { change.still };
        }
        before = Some(sample);
    }
    changes
}

/// A change may finish without holders that have failed, within f, so "finished" alone shows
/// little. A holder that has had no fault must be ready by then. One whose fault has ended must be
/// ready within the bound of that.
fn check_successors(
    run: &Run,
    changes: &BTreeMap<u64, Change>,
    notice: f64,
    verdict: &mut Verdict,
) {
    // Rot may go unseen until the next change reads it back, which it does by its finish.
    let finishes = Vec::from_iter(changes.iter().filter_map(|(epoch, change)| {
        let mut samples = history::samples(run.events);
        Some((change.began.0, samples.find(|it| it.epoch == *epoch && !it.changing)?.answered))
    }));
    let found_by = |dealt: Moment| {
        finishes.iter().find(|(began, _)| *began >= dealt).map_or(Moment::INFINITY, |it| it.1)
    };
    let mut unready = BTreeSet::<&str>::new();
    // Those that have not yet been seen ready in this epoch.
    let (mut awaited, mut epoch) = (BTreeSet::new(), 0);
    for sample in history::samples(run.events) {
        for Node { name, unready_slices, .. } in &sample.nodes {
            _ = if *unready_slices > 0 { unready.insert(name) } else { unready.remove(&**name) };
        }
        if std::mem::replace(&mut epoch, sample.epoch) != sample.epoch {
            awaited = unready.clone();
        }
        let Some(change) = changes.get(&epoch) else { continue };
        awaited.retain(|name| {
            let faults = run.faults_of(name).iter().filter(|it| it.from <= sample.answered);
            let ends = faults
                .map(|it| if it.kind.lingers() { it.to.max(found_by(it.from)) } else { it.to });
            let well_since = ends.fold(Moment::NEG_INFINITY, f64::max) + notice;
            let waited = run.excused.seconds_outside(well_since.max(change.began.1), sample.asked);
            let overdue = change.bound.is_some_and(|bound| {
                waited > bound && waited > limit(run, bound, change.began.0, sample.asked)
            });
            // Nodes that no coordinator could hear may count as failed.
            let disturbed = run.excused.overlap(change.began.0 - notice, sample.answered);
            let passed_over = !sample.changing && well_since < change.began.0 && !disturbed;

            let (ready, late) = (!unready.contains(name), overdue || passed_over);
            if ready || late {
                verdict.expect(Promise::SuccessorsReady, ready, || {
                    let when = if overdue { "past the bound" } else { "at the finish" };
                    format!("{name} was healthy, and not ready {when} of the change to {epoch}")
                });
            }
            !ready && !late
        });
    }
}

/// Drivers wipe each node as soon as it is called retired, so one that was still needed also shows
/// as a loss. But the code hides small losses, so the claim is checked as well.
fn check_retirements(run: &Run, verdict: &mut Verdict) {
    // For each node: the shards that it last had, whether as their holder, and the epoch
    // in which it began to leave.
    let (mut shards, mut left_in) = (BTreeMap::new(), BTreeMap::new());
    let mut before = &Sample::default();
    for sample in history::samples(run.events) {
        for node in &sample.nodes {
            let (held, was_holder) =
                shards.insert(&node.name, (node.shards, node.is_holder())).unwrap_or_default();
            if matches!(node.state, NodeState::Active | NodeState::Joining) {
                left_in.remove(&node.name);
                continue;
            }
            // It may have been told just before a switch that came since the last sample.
            let earliest = if before.epoch > 0 { before.epoch } else { sample.epoch };
            let left_in = *left_in.entry(&node.name).or_insert(earliest);
            if node.state == NodeState::Retired {
                // One that an earlier change left with old copies may be released in any calm,
                // and so in the last instant of one, unseen.
                let needed = match before.changing {
                    true => before.epoch == sample.epoch,
                    false => {
                        before.epoch + 1 == sample.epoch
                            && was_holder.unwrap_or(left_in >= before.epoch)
                    }
                };
                let early = held > 0 && sample.changing && needed;
                verdict.expect(Promise::RetiredCanBeWiped, node.shards == 0 && !early, || {
                    format!("{node:?} before the change to epoch {} let it go", sample.epoch)
                });
            }
        }
        before = sample;
    }
}
