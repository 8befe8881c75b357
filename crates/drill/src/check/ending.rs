//! The promises that are settled when a run ends: all is readable, verified, whole and alive.

use std::collections::BTreeSet;

use super::{Promise, Verdict};
use crate::history::{self, Event, Request};

pub fn check(events: &[Event], verdict: &mut Verdict) {
    let succeeded = |wanted: fn(Request) -> bool| -> BTreeSet<_> {
        let matching = history::operations(events).filter(|op| wanted(op.request));
        matching.filter(|op| op.succeeded()).map(|op| &op.id).collect()
    };
    let saved = succeeded(|request| matches!(request, Request::Put(how) if how.should_save()));
    let read_back = succeeded(|request| request == Request::ReadBack);
    let ended = matches!(events.last(), Some(Event::Ended));
    verdict.expect(Promise::ReadableAtEnd, ended && !saved.is_empty(), || {
        "the run saved nothing, or broke off before it had read everything back".into()
    });
    for id in saved.iter().filter(|_| ended) {
        verdict.expect(Promise::ReadableAtEnd, read_back.contains(id), || {
            format!("{id} was not read back")
        });
    }
    for event in events {
        match event {
            Event::Verified { id, altered, accepted } => {
                verdict.expect(Promise::CertificatesVerify, altered != accepted, || {
                    let did = if *altered { "accepted a forged" } else { "refused the" };
                    format!("`verify` {did} certificate of {id}")
                });
            }
            &Event::Fsck { blobs, degraded, unreadable } => {
                let clean = degraded == 0 && unreadable == 0 && blobs >= saved.len() as u64;
                verdict.expect(Promise::FsckClean, clean, || {
                    format!("{event:?}, with {} blobs certified", saved.len())
                });
            }
            // Only a drill records this, and only a drill watches processes.
            Event::Ledger { .. } => verdict.expect(Promise::NoProcessDies, true, String::new),
            Event::Died { name, .. } => {
                verdict.expect(Promise::NoProcessDies, false, || format!("{name} died"));
            }
            Event::Remark { text } => verdict.remarks.push(text.clone()),
            _ => {}
        }
    }
}
