//! Holds a history against each promise. It does no I/O.

mod answers;
mod ending;
mod names;
mod retirements;
#[cfg(test)]
mod tests;
mod timing;

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;

use crate::history::{self, Event};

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
        retirements::check(events, self);
        ending::check(events, self);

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
