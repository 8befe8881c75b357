//! Holds a history against each promise.

mod answers;
mod changes;
mod ending;
mod fleet;
mod linear;
mod models;
mod rivals;
mod run;
mod spans;
mod stalls;

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;

use self::run::Run;
use crate::history::{self, Blob, Event};

/// Seconds for which a disk goes on counting as full, unless a write shows that it isn't.
const FULL_FOR: f64 = 30.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    RightBytes,
    NoFalseNotFound,
    NothingInvented,
    SavedOnlyWithAQuorum,
    RestoredLedgerRefuses,
    NamesAreLinearizable,
    OnlyUnkeptBlobsGo,
    DroppedBlobsGo,
    PartsAreKept,
    CommandsTakeEffectOnce,
    CertificatesVerify,
    ReadableAtEnd,
    OnlyRetryableErrors,
    NothingRefused,
    BoundedStalls,
    ChangeWithinBound,
    SuccessorsReady,
    RetiredCanBeWiped,
    MarginIsTrue,
    HealthyNodesStay,
    SickNodesGo,
    FsckClean,
    NoProcessDies,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Promise::RightBytes => "a read never returns wrong or partial bytes",
            Promise::NoFalseNotFound => "a certified blob is never not found",
            Promise::NothingInvented => "a cut, misnamed or forbidden request never succeeds",
            Promise::SavedOnlyWithAQuorum => "a blob is saved only with a quorum of shards",
            Promise::RestoredLedgerRefuses => "a ledger that has gone back takes no write",
            Promise::NamesAreLinearizable => "a name is as it was last written",
            Promise::OnlyUnkeptBlobsGo => {
                "a blob stays while it is referenced, and for the grace period"
            }
            Promise::DroppedBlobsGo => "a blob that nothing keeps comes to answer 410",
            Promise::PartsAreKept => "an upload lists the parts that it was sent",
            Promise::CommandsTakeEffectOnce => "an operator's command takes effect once",
            Promise::CertificatesVerify => "certificates name their blob, and verify",
            Promise::ReadableAtEnd => "every certified blob is readable at the end",
            Promise::OnlyRetryableErrors => "every refusal is deserved, or 503 with Retry-After",
            Promise::NothingRefused => "nothing is refused while only nodes fail, within f",
            Promise::BoundedStalls => "uploads and reads succeed in bounded time",
            Promise::ChangeWithinBound => "each change finishes within its bound",
            Promise::SuccessorsReady => "healthy holders are ready by the finish, and by the bound",
            Promise::RetiredCanBeWiped => "a retired node can be wiped",
            Promise::MarginIsTrue => "status claims no more margin than the faults leave",
            Promise::HealthyNodesStay => "no healthy node is replaced",
            Promise::SickNodesGo => "a sick node gets no shards in a later change",
            Promise::FsckClean => "fsck is clean after healing",
            Promise::NoProcessDies => "no process dies or panics by itself",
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
    /// `max_stall` is the longest that an operation may take, with all its retries.
    pub fn of(events: &[Event], max_stall: Duration) -> Verdict {
        let mut verdict = Verdict::default();
        verdict.add(events, max_stall);
        verdict
    }

    /// Adds one history. Times are compared only within it, so clocks needn't agree.
    pub fn add(&mut self, events: &[Event], max_stall: Duration) {
        let run = Run::new(events);
        answers::check(&run, self);
        models::check(&run, self);
        stalls::check(&run, max_stall.as_secs_f64(), self);
        changes::check(&run, self);
        fleet::check(&run, self);
        ending::check(&run, self);

        let epochs = || history::samples(events).map(|sample| sample.epoch);
        self.changes += (epochs().max().unwrap_or(0) - epochs().min().unwrap_or(0)) as usize;
        self.operations += history::operations(events).count();
        self.faults += run.faults_dealt();
    }

    /// Checks only what each answer said, and not how long it took. A run that has
    /// [ended](Event::Ended) by reading everything back must have been able to.
    pub fn of_answers(events: &[Event]) -> Verdict {
        let operations = history::operations(events).count();
        let mut verdict = Verdict { operations, ..Verdict::default() };
        let run = Run::new(events);
        answers::check(&run, &mut verdict);
        if events.iter().any(|event| matches!(event, Event::Ended)) {
            ending::check(&run, &mut verdict);
        }
        verdict
    }

    pub fn broken(&self) -> Vec<Promise> {
        let broken = self.promises.iter().filter(|(_, it)| !it.violations.is_empty());
        broken.map(|(promise, _)| *promise).collect()
    }

    /// A line for each broken promise, with its first violation. A test that fails begins with
    /// these, since `scripts/test` repeats only the first lines.
    pub fn breaches(&self) -> String {
        let line = |(promise, Findings { violations, .. }): (&Promise, &Findings)| {
            Some(format!("broke {promise:?} ({}): {}\n", violations.len(), violations.first()?))
        };
        self.promises.iter().filter_map(line).collect()
    }

    fn expect(&mut self, promise: Promise, kept: bool, otherwise: impl FnOnce() -> String) {
        let findings = self.promises.entry(promise).or_default();
        findings.checks += 1;
        findings.violations.extend((!kept).then(otherwise));
    }
}

/// The blobs that a driver must read back: those that were saved, and that nobody has tried to let
/// go of, nor a loss beyond f may have taken.
pub fn kept_blobs(events: &[Event]) -> Vec<Blob> {
    Run::new(events).kept().into_iter().cloned().collect()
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
