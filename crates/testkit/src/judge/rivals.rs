//! Which other writes of its name can explain that a put was passed, or refused as the older one.

use std::collections::BTreeSet;

use super::run::{Call, Run};
use crate::history::{Condition, Moment, Outcome, Request};

/// For so many seconds after a fault, a gateway may not know how long its requests have waited.
const DOUBTS_FOR: f64 = 15.0;

/// A put that takes no longer is as new as any write that it overlaps.
const SLOW_AFTER: f64 = 1.0;

/// The writes of its name that may have taken effect between its upload's beginning and its end.
fn overlapping<'a>(run: &Run<'a>, call: &Call<'a>) -> Vec<Call<'a>> {
    let Request::PutName { name, blob, condition } = call.request else { return vec![] };
    let began = if let Condition::NotSuperseded(it) = condition { *it } else { call.attempt.began };
    let ended = if call.is_unclear() { Moment::INFINITY } else { call.attempt.ended };
    let overlaps = |it: &&Call| {
        it.request.is_write()
            && it.request.blob() != Some(blob)
            && it.attempt.began < ended
            && (it.is_unclear() || it.outcome() == Outcome::Done && it.attempt.ended > began)
    };
    run.names()[&**name].iter().filter(overlaps).copied().collect()
}

fn is_plain_put(call: &Call) -> bool {
    use Condition::*;
    matches!(call.request, Request::PutName { condition: Anything | NotSuperseded(_), .. })
}

fn is_completion(call: &Call) -> bool {
    matches!(call.request, Request::PutName { condition: Condition::NotSuperseded(_), .. })
}

fn is_slow(call: &Call) -> bool {
    call.attempt.ended - call.attempt.began > SLOW_AFTER
}

/// The content IDs that they wrote. Only one of these can be why the name doesn't get this put's.
pub fn values<'a>(run: &Run<'a>, call: &Call<'a>) -> BTreeSet<String> {
    overlapping(run, call).iter().filter_map(|it| Some(it.request.blob()?.id.clone())).collect()
}

/// Whether it is a completion that may count as made before a put. It can't go before a copy or a condition.
pub fn may_be_passed<'a>(run: &Run<'a>, call: &Call<'a>) -> bool {
    is_completion(call) && overlapping(run, call).iter().any(is_plain_put)
}

/// Whether it is a slow put that may count as made before a put or a deletion.
pub fn may_be_made_earlier<'a>(run: &Run<'a>, call: &Call<'a>) -> bool {
    is_slow(call) && !overlapping(run, call).is_empty()
}

/// Whether it may get 400. A single put does only if it is slow, and can't go before its rival: that is a
/// copy, had a condition, or came to a gateway that had just had a fault.
pub fn may_be_refused<'a>(run: &Run<'a>, call: &Call<'a>) -> bool {
    let follows_a_fault = |rival: &Call| {
        let ended = if rival.is_unclear() { call.attempt.ended } else { rival.attempt.ended };
        let faults = run.faults_of(&rival.attempt.gateway);
        faults.iter().any(|it| it.from <= ended && rival.attempt.began <= it.to + DOUBTS_FOR)
    };
    let mut rivals = overlapping(run, call).into_iter().filter(|it| it.request.blob().is_some());
    match is_completion(call) {
        true => rivals.next().is_some(),
        false => is_slow(call) && rivals.any(|it| !is_plain_put(&it) || follows_a_fault(&it)),
    }
}
