//! The promises about what one answer may say.

use super::{
    Promise, Verdict, rivals,
    run::{Call, Run},
    spans::Spans,
};
use crate::{
    fault::Kind,
    history::{Answer, Attempt, Body, Condition, Conditions, Manner, Outcome, Request},
};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let no_quorum = run.periods(|conditions| conditions == Conditions::NoQuorum);
    let ledger_behind = run.periods(|conditions| conditions == Conditions::LedgerBehind);
    for call in run.calls().filter(|call| call.outcome() != Outcome::NoAnswer) {
        let mut expect = |promise, kept| verdict.expect(promise, kept, || call.describe());
        let (Attempt { began, ended, answer, .. }, outcome) = (call.attempt, call.outcome());
        let done = outcome == Outcome::Done;
        let life = call.request.blob().map(|blob| run.life(&blob.id)).unwrap_or_default();

        if is_lookup(call.request) {
            if *ended < life.offered {
                expect(Promise::NothingInvented, !done && outcome != Outcome::Gone);
            } else if life.certified < *began {
                // Once it may have been deleted, `models` says whether 410 is right.
                let gone = outcome == Outcome::Gone && *ended < life.released;
                let forgotten = *ended >= life.released && was_recovered_before(run, *ended);
                let denied = outcome == Outcome::NotFound && !forgotten;
                // `models` stops at a recovery, but an acknowledged hold outlasts that.
                let is_absent = matches!(outcome, Outcome::NotFound | Outcome::Gone);
                let unheld = forgotten && is_absent && is_surely_held(run, &call);
                expect(Promise::NoFalseNotFound, !gone && !denied && !unheld);
            } else if outcome == Outcome::Gone {
                expect(Promise::NoFalseNotFound, *ended >= life.released);
            }
        }
        if must_fail(call.request) {
            expect(Promise::NothingInvented, !done);
        }
        if call.request.saves().is_some() && is_first_offered_in(&no_quorum, life.offered, *ended) {
            expect(Promise::SavedOnlyWithAQuorum, !done);
        }
        if call.request.is_write() && call.lies_in(&ledger_behind) {
            expect(Promise::RestoredLedgerRefuses, !done);
        }
        if !done {
            expect(Promise::OnlyRetryableErrors, is_deserved(run, &call) && is_well_formed(answer));
        } else if !must_fail(call.request)
            && (*ended >= life.offered || call.request.blob().is_none())
        {
            check_body(run, &call, expect);
        }
    }
}

/// Whether the answer says if a blob exists.
fn is_lookup(request: &Request) -> bool {
    use Request::*;
    matches!(
        request,
        Read { .. }
            | Head { .. }
            | Certificate { .. }
            | References { .. }
            | Hold { .. }
            | Release { .. }
    )
}

fn must_fail(request: &Request) -> bool {
    match request {
        Request::Upload { manner, .. } => !manner.should_save(),
        Request::Other { deserves, .. } => !deserves.contains(&Outcome::Done),
        _ => false,
    }
}

/// A duplicate needs no new quorum, and nor do parts that were sent before.
fn is_first_offered_in(spans: &Spans, offered: f64, ended: f64) -> bool {
    offered <= ended && spans.contain(offered, ended)
}

/// A recovered ledger may not know that a deleted blob ever was.
fn was_recovered_before(run: &Run, moment: f64) -> bool {
    run.recoveries().any(|(_, at)| at <= moment)
}

/// Whether its blob had an acknowledged hold before this began, which nobody had tried to release.
fn is_surely_held(run: &Run, call: &Call) -> bool {
    let same = |it: &Call| it.request.blob() == call.request.blob();
    let is_released = |held: &String| {
        run.calls().filter(same).any(|it| {
            matches!(it.request, Request::Release { holder, .. } if holder == held)
                && it.attempt.began <= call.attempt.ended
        })
    };
    run.calls().filter(same).any(|it| match it.request {
        Request::Upload { holder, .. } | Request::Hold { holder, .. } => {
            it.outcome() == Outcome::Done
                && it.attempt.ended < call.attempt.began
                && !is_released(holder)
        }
        _ => false,
    })
}

/// Whether this request can ever end so. `models` says whether it could at that moment.
fn is_deserved<'a>(run: &Run<'a>, call: &Call<'a>) -> bool {
    use {Outcome::*, Request::*};
    match (call.outcome(), call.request) {
        (Unavailable, _) => true,
        (ClockSkew, _) => {
            let skewed = run.faults_of(&call.attempt.gateway).iter();
            let skewed = skewed.filter(|it| it.kind == Kind::Clock).map(|it| (it.from, it.to));
            Spans::from_iter(skewed).overlap(call.attempt.began, call.attempt.ended)
        }
        (outcome, Other { deserves, .. }) => deserves.contains(&outcome),
        (Invalid | NotFound, Upload { manner: Manner::Parts, .. }) => true,
        (Invalid, Upload { manner, .. }) => {
            let http = &call.attempt.answer.http;
            !manner.should_save() && http.as_ref().is_none_or(|http| http.status == 400)
        }
        // A ledger that goes back forgets the upload that the part was being added to.
        (NotFound, Part { .. }) => {
            run.recoveries().any(|(_, at)| (call.attempt.began..=call.attempt.ended).contains(&at))
        }
        (NotFound | Unmet, PutName { .. }) => true,
        (Invalid, PutName { condition: Condition::Anything | Condition::NotSuperseded(_), .. }) => {
            rivals::may_be_refused(run, call)
        }
        (NotFound, ListParts { .. } | Abort { .. } | CopyName { .. } | ReadName { .. }) => true,
        (NotFound | Gone, request) => is_lookup(request),
        _ => false,
    }
}

fn is_well_formed(refusal: &Answer) -> bool {
    refusal.http.as_ref().is_none_or(|http| {
        let is_problem = http.content_type.as_deref() == Some("application/problem+json");
        (http.s3 || is_problem) && (http.status != 503 || http.retry_after)
    })
}

fn check_body(run: &Run, call: &Call, mut expect: impl FnMut(Promise, bool)) {
    let answer = &call.attempt.answer;
    match (call.request, &answer.body) {
        (Request::Read { .. } | Request::Head { .. } | Request::ReadName { .. }, _) => {
            expect(Promise::RightBytes, has_right_bytes(call.request, answer));
        }
        (
            Request::Upload { blob, .. } | Request::Certificate { blob },
            Body::Certificate { saved, certificate },
        ) => {
            let is_upload = call.request.saves().is_some();
            let named = certificate.blob == *blob && (!is_upload || saved.as_ref() == Some(blob));
            expect(Promise::CertificatesVerify, named && certificate.stripe_bytes == blob.size);
            let quorum = run.setup.shards - run.setup.tolerate;
            expect(Promise::SavedOnlyWithAQuorum, certificate.fewest_shards >= quorum);
        }
        (Request::Upload { .. } | Request::Certificate { .. }, _) => {
            expect(Promise::CertificatesVerify, answer.cut);
        }
        _ => {}
    }
}

/// A download may be cut short, but only visibly, and what came before the cut must be right.
fn has_right_bytes(request: &Request, answer: &Answer) -> bool {
    let Body::Bytes { blob, received, first_wrong } = &answer.body else { return false };
    let span = if let Request::Read { span, .. } = request { *span } else { None };
    let wanted = span.map_or(0..blob.size, |span| span.of(blob.size));
    let len = wanted.end - wanted.start;
    let heading = answer.http.as_ref().is_none_or(|http| {
        let range =
            span.map(|_| format!("bytes {}-{}/{}", wanted.start, wanted.end - 1, blob.size));
        let status = if span.is_some() { 206 } else { 200 };
        (http.status, &http.content_range, http.content_length) == (status, &range, Some(len))
    });
    let whole = matches!(request, Request::Head { .. }) || answer.cut || *received == len;
    heading && whole && first_wrong.is_none() && request.blob().is_none_or(|asked| asked == blob)
}
