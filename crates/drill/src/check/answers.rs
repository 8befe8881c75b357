//! The promises about what a gateway may answer.

use std::collections::{HashMap, HashSet};

use super::{Promise, Verdict};
use crate::history::{self, Answer, Attempt, Event, Manner, Moment, Operation, Request};

pub fn check(events: &[Event], verdict: &mut Verdict) {
    // An upload that failed may have been saved all the same, so these two sets differ.
    let mut offered = HashSet::new();
    let mut certified = HashMap::<&str, Moment>::new();
    for operation in history::operations(events) {
        if matches!(operation.request, Request::Put(manner) if manner.should_save()) {
            offered.insert(&*operation.id);
            if operation.succeeded() {
                let since = certified.entry(&operation.id).or_insert(Moment::INFINITY);
                *since = since.min(operation.last().ended);
            }
        }
    }
    for operation in history::operations(events) {
        let id = &*operation.id;
        for attempt in &operation.attempts {
            let was_certified = certified.get(id).is_some_and(|&since| since < attempt.began);
            judge(operation, attempt, offered.contains(id), was_certified, verdict);
        }
    }
}

fn judge(op: &Operation, attempt: &Attempt, offered: bool, certified: bool, verdict: &mut Verdict) {
    let Attempt { gateway, began, answer, .. } = attempt;
    let Some(status) = answer.status else { return };
    let mut expect = |promise, kept| {
        verdict.expect(promise, kept, || {
            let Operation { request, id, size, .. } = op;
            let answer = serde_json::to_string(answer).expect("plain data");
            format!("{request:?} of {id} ({size} bytes) at {began:.3} on {gateway}: {answer}")
        });
    };
    let found = (200..300).contains(&status);
    let is_put = matches!(op.request, Request::Put(_));

    if !offered {
        expect(Promise::NothingInvented, !found);
    }
    if certified && !is_put {
        expect(Promise::NoFalseNotFound, !matches!(status, 404 | 410));
    }
    if !found {
        let fitting = match (status, op.request) {
            (503, _) => answer.retry_after,
            (400, Request::Put(Manner::Misnamed | Manner::Cut { .. })) => true,
            (404, _) => !is_put,
            _ => false,
        };
        let problem = answer.content_type.as_deref() == Some("application/problem+json");
        expect(Promise::OnlyRetryableErrors, fitting && problem);
    } else if offered && (is_put || op.request == Request::Certificate) {
        let subject = Some((op.id.clone(), op.size));
        let named = answer.certified == subject && (!is_put || answer.saved == subject);
        expect(Promise::CertificatesVerify, named || answer.broken.is_some());
    } else if offered {
        expect(Promise::RightBytes, is_right(op, answer));
    }
}

/// A download may be cut short, but only visibly, and what came before the cut must be right.
fn is_right(op: &Operation, answer: &Answer) -> bool {
    let wanted = op.request.bytes_of(op.size);
    let len = wanted.end - wanted.start;
    let heading = if let Request::Range(_) = op.request {
        let range = format!("bytes {}-{}/{}", wanted.start, wanted.end - 1, op.size);
        answer.status == Some(206) && answer.content_range == Some(range)
    } else {
        answer.status == Some(200)
    };
    let whole = op.request == Request::Head || answer.broken.is_some() || answer.received == len;
    heading && answer.content_length == Some(len) && answer.first_wrong.is_none() && whole
}
