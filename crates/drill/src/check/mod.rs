//! Holds a history against each promise. It does no I/O.

mod answers;
mod names;
#[cfg(test)]
mod tests;
mod timing;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
    time::Duration,
};

use serde::Serialize;

use crate::history::{self, Event, Request, Sample};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    RightBytes,
    NoFalseNotFound,
    NothingInvented,
    NamesAndHoldsLast,
    DroppedBlobsGo,
    CertificatesVerify,
    ReadableAtEnd,
    OnlyRetryableErrors,
    BoundedStalls,
    ChangeWithinBound,
    RetiredCanBeWiped,
    FsckClean,
    NoProcessDies,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Promise::RightBytes => "a read never returns wrong or partial bytes",
            Promise::NoFalseNotFound => "a certified blob is never not found",
            Promise::NothingInvented => "a cut, misnamed or absent blob is never found",
            Promise::NamesAndHoldsLast => "a name or a hold is as it was last written",
            Promise::DroppedBlobsGo => "a blob that nothing keeps comes to answer 410",
            Promise::CertificatesVerify => "certificates name their blob, and verify",
            Promise::ReadableAtEnd => "every certified blob is readable at the end",
            Promise::OnlyRetryableErrors => "every refusal is 503 with Retry-After",
            Promise::BoundedStalls => "uploads and reads succeed in bounded time",
            Promise::ChangeWithinBound => "each change finishes within its bound",
            Promise::RetiredCanBeWiped => "a retired node can be wiped",
            Promise::FsckClean => "fsck is clean after healing",
            Promise::NoProcessDies => "no process dies by itself",
        })
    }
}

/// How each promise fared. One that the history never put to the test is left out.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub promises: BTreeMap<Promise, Findings>,
    pub operations: usize,
    pub changes: usize,
    pub faults: usize,
    pub longest_stall_seconds: f64,
    pub remarks: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings {
    pub checks: usize,
    pub violations: Vec<String>,
}

impl Verdict {
    /// Adds one history. Times are compared only within it, so clocks needn't agree.
    pub fn check(&mut self, events: &[Event], max_stall: Duration) {
        answers::check(events, self);
        names::check(events, self);
        timing::check(events, max_stall.as_secs_f64(), self);
        self.check_retirements(events);
        self.check_ending(events);

        let epochs = || history::samples(events).map(|sample| sample.epoch);
        self.changes += (epochs().max().unwrap_or(0) - epochs().min().unwrap_or(0)) as usize;
        self.operations += history::operations(events).count();
        self.faults += history::faults(events).count();
    }

    /// Checks only what each answer said, and not how long it took.
    pub fn of_answers(events: &[Event]) -> Verdict {
        let operations = history::operations(events).count();
        let mut verdict = Verdict { operations, ..Verdict::default() };
        answers::check(events, &mut verdict);
        verdict
    }

    pub fn violations(&self) -> usize {
        self.promises.values().map(|findings| findings.violations.len()).sum()
    }

    fn expect(&mut self, promise: Promise, kept: bool, otherwise: impl FnOnce() -> String) {
        let findings = self.promises.entry(promise).or_default();
        findings.checks += 1;
        findings.violations.extend((!kept).then(otherwise));
    }

    /// A drill wipes each node as soon as it is called retired, so one that was still needed also
    /// shows as a loss. But the code hides small losses, so the claim is checked as well.
    fn check_retirements(&mut self, events: &[Event]) {
        let (mut shards, mut left_in) = (HashMap::new(), HashMap::new());
        let mut before = &Sample::default();
        for sample in history::samples(events) {
            for node in &sample.nodes {
                let held = shards.insert(&node.name, node.shards).unwrap_or(0);
                if node.state == "active" || node.state == "joining" {
                    left_in.remove(&node.name);
                    continue;
                }
                let left_in = *left_in.entry(&node.name).or_insert(sample.epoch);
                if node.is_retired() {
                    // One that an earlier change left with old copies may be released in any calm,
                    // and so in the last instant of one, unseen.
                    let needed = match before.changing {
                        true => before.epoch == sample.epoch,
                        false => before.epoch + 1 == sample.epoch && left_in >= before.epoch,
                    };
                    let early = held > 0 && sample.changing && needed;
                    self.expect(Promise::RetiredCanBeWiped, node.shards == 0 && !early, || {
                        format!("{node:?} before the change to epoch {} let it go", sample.epoch)
                    });
                }
            }
            before = sample;
        }
    }

    fn check_ending(&mut self, events: &[Event]) {
        let succeeded = |wanted: fn(Request) -> bool| -> BTreeSet<_> {
            let matching = history::operations(events).filter(|op| wanted(op.request));
            matching.filter(|op| op.succeeded()).map(|op| &op.id).collect()
        };
        let saved = succeeded(|request| matches!(request, Request::Put(how) if how.should_save()));
        let read_back = succeeded(|request| request == Request::ReadBack);
        let ended = matches!(events.last(), Some(Event::Ended));
        self.expect(Promise::ReadableAtEnd, ended && !saved.is_empty(), || {
            "the run saved nothing, or broke off before it had read everything back".into()
        });
        for id in saved.iter().filter(|_| ended) {
            self.expect(Promise::ReadableAtEnd, read_back.contains(id), || format!("{id} is not"));
        }
        for event in events {
            match event {
                Event::Verified { id, altered, accepted } => {
                    self.expect(Promise::CertificatesVerify, altered != accepted, || {
                        let did = if *altered { "accepted a forged" } else { "refused the" };
                        format!("`verify` {did} certificate of {id}")
                    });
                }
                &Event::Fsck { blobs, degraded, unreadable } => {
                    let clean = degraded == 0 && unreadable == 0 && blobs >= saved.len() as u64;
                    self.expect(Promise::FsckClean, clean, || {
                        format!("{event:?}, with {} blobs certified", saved.len())
                    });
                }
                Event::Ledger { .. } => self.expect(Promise::NoProcessDies, true, String::new),
                Event::Died { name, .. } => {
                    self.expect(Promise::NoProcessDies, false, || format!("{name} died"));
                }
                Event::Remark { text } => self.remarks.push(text.clone()),
                _ => {}
            }
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const SHOWN: usize = 3;
        for (promise, Findings { checks, violations }) in &self.promises {
            match violations.len() {
                0 => writeln!(f, "  kept    {promise} ({checks})")?,
                broken => writeln!(f, "  BROKEN  {promise} ({broken} of {checks})")?,
            }
            violations.iter().take(SHOWN).try_for_each(|how| writeln!(f, "            {how}"))?;
        }
        self.remarks.iter().try_for_each(|remark| writeln!(f, "  note    {remark}"))
    }
}
