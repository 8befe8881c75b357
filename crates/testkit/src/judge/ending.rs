//! The promises that are settled when a run ends: all is readable, verified, whole and alive.

use std::collections::BTreeSet;

use super::{Promise, Verdict, run::Run};
use crate::history::{self, Blob, Effort, Event, Outcome, Request};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let kept = run.kept();
    let ended = run.events.iter().any(|event| matches!(event, Event::Ended));
    let saved_any =
        run.calls().any(|it| it.request.saves().is_some() && it.outcome() == Outcome::Done);
    verdict.expect(Promise::ReadableAtEnd, ended && saved_any, || {
        "the run saved nothing, or broke off before it had read everything back".into()
    });
    let read_back = check_audits(run, verdict);
    for Blob { id, .. } in kept.iter().filter(|_| ended) {
        verdict.expect(Promise::ReadableAtEnd, read_back.contains(&**id), || {
            format!("{id} was not read back")
        });
    }
    for event in run.events {
        match event {
            Event::Verified { id, altered, accepted } => {
                verdict.expect(Promise::CertificatesVerify, altered != accepted, || {
                    let did = if *altered { "accepted a forged" } else { "refused the" };
                    format!("`verify` {did} certificate of {id}")
                });
            }
            &Event::Fsck { blobs, degraded, unreadable } => {
                let clean = degraded == 0 && unreadable == 0 && blobs >= kept.len() as u64;
                verdict.expect(Promise::FsckClean, clean, || {
                    format!("{event:?}, with {} blobs certified and kept", kept.len())
                });
            }
            // A driver that knows every fault also watches the processes.
            Event::Began(setup) if setup.notice.is_some() => {
                verdict.expect(Promise::NoProcessDies, true, String::new);
            }
            Event::Crashed { name, how } => {
                verdict.expect(Promise::NoProcessDies, false, || format!("{name}: {how}"));
            }
            Event::Remark { text } => verdict.remarks.push(text.clone()),
            _ => {}
        }
    }
}

/// Returns the IDs of the blobs that were read back whole, by ID or by name.
fn check_audits<'a>(run: &Run<'a>, verdict: &mut Verdict) -> BTreeSet<&'a str> {
    let mut read_back = BTreeSet::new();
    for op in history::operations(run.events).filter(|op| op.effort == Effort::Audit) {
        let answer = &op.last().answer;
        let (promise, kept) = match &op.request {
            Request::Release { blob, .. } => {
                let life = run.life(&blob.id);
                // A recovered ledger may not know that a deleted blob ever was.
                let unknown = life.certified.is_infinite()
                    || run.recoveries().any(|(_, at)| life.released <= at);
                let absent = answer.outcome == Outcome::NotFound && unknown;
                (Promise::DroppedBlobsGo, answer.outcome == Outcome::Gone || absent)
            }
            Request::ReadName { .. } => {
                (Promise::ReadableAtEnd, op.succeeded() || answer.outcome == Outcome::NotFound)
            }
            _ => (Promise::ReadableAtEnd, op.succeeded()),
        };
        verdict.expect(promise, kept, || format!("{:?} ended as {answer:?}", op.request));
        let whole =
            matches!(op.request, Request::Read { span: None, .. } | Request::ReadName { .. });
        if let (history::Body::Bytes { blob, .. }, true) = (&answer.body, whole && op.succeeded()) {
            read_back.insert(&*blob.id);
        }
    }
    read_back
}
