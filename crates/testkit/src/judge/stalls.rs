//! The promises that clients are served: in bounded time, and while it is gentle, at the first try.

use super::{
    Promise, Verdict,
    run::{Call, Run, calls},
    spans::Spans,
};
use crate::{
    fault::{Kind, Role},
    history::{self, Conditions, Effort, Moment, Operation, Outcome, Request},
};

/// What a 503 says if a read has lost a race with a write.
const RACES: [&str; 2] = ["the blob has been deleted", "the blob was certified only this moment"];

pub fn check(run: &Run, max_stall: f64, verdict: &mut Verdict) {
    let gentle = run.periods(|conditions| conditions == Conditions::Gentle);
    let degraded = run.periods(|conditions| conditions != Conditions::Gentle);
    for op in history::operations(run.events).filter(|op| !op.request.is_cut()) {
        if op.effort != Effort::Once {
            let stall = stall(run, op);
            let last = op.last();
            let gave_up = last.answer.is_retryable() && !degraded.overlap(last.began, last.ended);
            verdict.longest_stall_seconds = verdict.longest_stall_seconds.max(stall);
            verdict.expect(Promise::BoundedStalls, stall <= max_stall && !gave_up, || {
                let (how, tries) = (if gave_up { "gave up" } else { "ended" }, op.attempts.len());
                let Operation { request, due, .. } = op;
                let last = Vec::from_iter(calls(op).skip(tries.saturating_sub(5)).map(|it| it.describe()));
                format!("{request:?}, due at {due:.3}, {how} after {stall:.1} s and {tries} tries: {last:#?}")
            });
        }
        for call in calls(op).filter(|call| call.lies_in(&gentle)) {
            let refused = call.attempt.answer.is_retryable() && !lost_a_race(run, &call);
            verdict.expect(Promise::NothingRefused, !refused, || call.describe());
            let took = call.attempt.ended - call.attempt.began - op.pauses;
            verdict.expect(Promise::BoundedStalls, took <= max_stall, || call.describe());
        }
    }
    check_puts_of_names(run, max_stall, verdict);
}

/// From when it was due to its end, less the time that it waited on its client, on a gateway with
/// a fault, or for the ledger.
fn stall(run: &Run, op: &Operation) -> f64 {
    let (due, end) = (op.due, op.last().ended);
    let mut excused: Vec<_> = run.excused.between(due, end).collect();
    let next_tries = op.attempts.iter().skip(1).map(|attempt| attempt.began).chain([end]);
    for (attempt, until) in op.attempts.iter().zip(next_tries) {
        excused.push((attempt.began, attempt.ended.min(attempt.began + op.pauses)));
        // A gateway must get round a bad link, and a wrong clock slows nothing.
        let faults = run.faults_of(&attempt.gateway).iter();
        let faults = faults.filter(|it| !matches!(it.kind, Kind::Clock | Kind::BadLink));
        excused.extend(faults.map(|it| (it.from.max(attempt.began), it.to.min(until))));
        excused.extend(run.out_of_reach(&attempt.gateway).between(attempt.began, until));
    }
    Spans::from_iter(excused).seconds_outside(due, end)
}

/// A read may be cut or put off by another client's write to the same name or blob.
fn lost_a_race(run: &Run, read: &Call) -> bool {
    let answer = &read.attempt.answer;
    let says_so = answer.outcome == Outcome::Unavailable
        && answer.detail.as_ref().is_some_and(|why| RACES.iter().any(|race| why.contains(race)));
    let is_rival = |write: &Call| match read.request {
        Request::ReadName { name } => write.request.name() == Some(name),
        Request::Read { blob, .. } | Request::Head { blob } | Request::Certificate { blob }
            if run.life(&blob.id).released.is_finite()
                || read.attempt.began <= run.life(&blob.id).certified =>
        {
            let names_it =
                |name| run.names()[name].iter().any(|it| it.request.blob() == Some(blob));
            write.request.blob() == Some(blob) || write.request.name().is_some_and(names_it)
        }
        _ => false,
    };
    // A release deletes the blob when the grace period ends, and nodes hear of that within 2 s.
    let takes_effect_late = |write: &Call| {
        let (from, to) =
            (write.attempt.began + run.setup.grace, write.attempt.ended + run.setup.grace + 2.0);
        matches!(write.request, Request::Release { .. })
            && from <= read.attempt.ended
            && read.attempt.began <= to
    };
    (says_so || answer.outcome == Outcome::Done)
        && run.calls().any(|it| {
            it.request.is_write() && (it.overlaps(read) || takes_effect_late(&it)) && is_rival(&it)
        })
}

/// Puts that are tried only once can't stall. But if clients keep making them, some must work.
fn check_puts_of_names(run: &Run, max_stall: f64, verdict: &mut Verdict) {
    let is_put = |op: &&Operation| {
        matches!(op.request, Request::PutName { .. })
            && (op.effort == Effort::Once || op.succeeded())
    };
    let mut puts: Vec<_> = history::operations(run.events).filter(is_put).collect();
    puts.sort_by(|a, b| a.last().ended.total_cmp(&b.last().ended));
    // Clients choose gateways at random, so all of them may be waiting on one that is frozen.
    let frozen = run
        .while_any(|it| it.role == Role::Gateway && matches!(it.kind, Kind::Freeze | Kind::Stale));
    let excused = Spans::from_iter(run.excused.all().chain(frozen.all()));
    let mut check = |from: Moment, to: Moment| {
        let stall = excused.seconds_outside(from, to);
        verdict.expect(Promise::BoundedStalls, stall <= max_stall, || {
            format!("no name was put for {stall:.1} s after {from:.3}")
        });
    };
    // The stretch since the last success, while puts followed each other with no long gap.
    let mut failing: Option<(Moment, Moment)> = None;
    for put in &puts {
        let ended = put.last().ended;
        let since = match failing {
            Some((since, latest)) if put.due - latest <= max_stall => since,
            _ => put.due,
        };
        // One that was retried has been judged already, but not the single tries before its end.
        let was_trying = |it: &&Operation| {
            it.effort == Effort::Once && it.due < ended && since < it.last().ended
        };
        if put.effort == Effort::Once || puts.iter().any(was_trying) {
            check(since, ended);
        }
        failing = Some((if put.succeeded() { ended } else { since }, ended));
    }
}
