//! The promises about time. The clock stops only while no cluster could have done better.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::{
    history::{self, Act, Attempt, Event, Fault, Manner, Moment, Operation, Request},
    schedule::{Kind, Role},
};

/// Excused time is measured in steps of this many seconds.
const STEP: f64 = 0.01;

pub fn check(events: &[Event], max_stall: f64, verdict: &mut Verdict) {
    let outages = Outages::new(events);
    for operation in history::operations(events) {
        if !matches!(operation.request, Request::Put(Manner::Cut { .. })) {
            check_stall(operation, &outages, max_stall, verdict);
        }
    }
    check_s3_writes(events, &outages, max_stall, verdict);
    check_changes(events, &outages, verdict);
}

fn check_stall(op: &Operation, outages: &Outages, max_stall: f64, verdict: &mut Verdict) {
    let dawdle =
        if op.request == Request::Put(Manner::Slow) { Manner::DAWDLE_SECONDS } else { 0.0 };
    let excused = |at: Moment| {
        // A pause between attempts belongs to the one before it.
        let attempt = op.attempts.iter().rfind(|attempt| attempt.began <= at);
        let dawdling = |it: &Attempt| at < it.ended.min(it.began + dawdle);
        outages.ledger(at)
            || attempt.is_some_and(|it| dawdling(it) || outages.gateway(&it.gateway, at))
    };
    let stall = seconds_between(op.due, op.last().ended, excused);
    verdict.longest_stall_seconds = verdict.longest_stall_seconds.max(stall);
    let gave_up = op.last().answer.is_retryable();
    verdict.expect(Promise::BoundedStalls, stall <= max_stall && !gave_up, || {
        let Operation { request, id, due, attempts, .. } = op;
        let (tries, how) = (attempts.len(), if gave_up { "gave up" } else { "was answered" });
        format!("{request:?} of {id}, due at {due:.3}, {how} after {stall:.1} s and {tries} tries")
    });
}

/// A clerk never tries again, so no one request stalls. But while the editors read, the clerks
/// put names all the time, and some of those puts must work.
fn check_s3_writes(events: &[Event], outages: &Outages, max_stall: f64, verdict: &mut Verdict) {
    let is_name =
        |place| events.iter().any(|it| matches!(it, Event::Settled { name, .. } if name == place));
    let deeds: Vec<_> = history::deeds(events).filter(|deed| is_name(&deed.place)).collect();
    let reads = history::operations(events).filter(|op| matches!(op.request, Request::Range(_)));
    let start = deeds.iter().map(|deed| deed.began).reduce(Moment::min);
    let Some((start, end)) = start.zip(reads.map(|op| op.due).reduce(Moment::max)) else { return };

    let puts = deeds.iter().filter(|deed| matches!(deed.act, Act::Wrote(Some(_))));
    let mut moments: Vec<_> = puts.map(|deed| deed.ended.min(end)).chain([start, end]).collect();
    moments.sort_by(Moment::total_cmp);
    // Clerks choose gateways at random, so all of them may be waiting on one that is frozen.
    let frozen =
        |it: &Fault| it.role == Role::Gateway && matches!(it.kind, Kind::Freeze | Kind::Stale);
    for &[from, to] in moments.array_windows() {
        let stall =
            seconds_between(from, to, |at| outages.ledger(at) || outages.during(at).any(frozen));
        verdict.expect(Promise::BoundedStalls, stall <= max_stall, || {
            format!("nothing was put through S3 for {stall:.1} s after {from:.3}")
        });
    }
}

fn check_changes(events: &[Event], outages: &Outages, verdict: &mut Verdict) {
    // For each epoch: when it had certainly begun, when it was certainly still changing, its bound.
    let mut changes = BTreeMap::new();
    for sample in history::samples(events).filter(|sample| sample.changing) {
        let change = (sample.answered, sample.asked, sample.bound_seconds.unwrap_or(0.0));
        changes.entry(sample.epoch).or_insert(change).1 = sample.asked;
    }
    for event in events {
        if let Event::Planned { epoch, bound_seconds } = event {
            changes.entry(*epoch).or_insert((0.0, 0.0, 0.0)).2 = *bound_seconds;
        }
    }
    for (epoch, (began, still, bound)) in changes {
        let took = seconds_between(began, still, |at| outages.ledger(at));
        verdict.expect(Promise::ChangeWithinBound, took <= bound, || {
            format!("the change to epoch {epoch} still ran after {took:.1} s of {bound:.1}")
        });
    }
}

fn seconds_between(from: Moment, to: Moment, excused: impl Fn(Moment) -> bool) -> f64 {
    let steps = (0..((to - from) / STEP) as u64).map(|step| from + step as f64 * STEP);
    steps.filter(|&at| !excused(at)).count() as f64 * STEP
}

/// The faults that stop a coordinator or a gateway. A node's never excuse anything.
#[derive(Default)]
struct Outages<'a> {
    /// Each with its end.
    faults: Vec<(&'a Fault, Moment)>,
    coordinators: usize,
    locks: bool,
}

impl<'a> Outages<'a> {
    fn new(events: &'a [Event]) -> Outages<'a> {
        let mut outages = Outages::default();
        for event in events {
            match event {
                &Event::Ledger { coordinators, locks } => {
                    (outages.coordinators, outages.locks) = (coordinators, locks);
                }
                Event::Fault(fault) if fault.role != Role::Node && fault.kind != Kind::Clock => {
                    outages.faults.push((fault, Moment::INFINITY));
                }
                Event::Healed { at, name } => {
                    let theirs = outages.faults.iter_mut().filter(|(fault, _)| fault.name == *name);
                    theirs.for_each(|(_, end)| *end = end.min(*at));
                }
                _ => {}
            }
        }
        outages
    }

    fn during(&self, at: Moment) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |(fault, end)| (fault.at..*end).contains(&at)).map(|it| it.0)
    }

    fn ledger(&self, at: Moment) -> bool {
        let down = || self.during(at).filter(|fault| fault.role == Role::Coordinator);
        down().count() >= self.coordinators.max(1)
            || self.locks && down().any(|fault| fault.kind == Kind::Freeze)
    }

    fn gateway(&self, url: &str, at: Moment) -> bool {
        self.during(at).any(|fault| fault.gateway.as_deref() == Some(url))
    }
}
