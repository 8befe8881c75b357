//! Many seeds, each in a process of its own.

use std::{
    collections::BTreeMap,
    ops::Range,
    process::{Command, ExitCode},
    thread,
    time::Instant,
};

use parking_lot::Mutex;

use crate::report::{Counts, Failure, Report};

const PROGRESS_EVERY: u64 = 250;

#[derive(Default)]
struct Totals {
    seeds: u64,
    /// Of the seeds that passed.
    counts: Counts,
    busy_seconds: f64,
    /// By check.
    failures: BTreeMap<String, Vec<u64>>,
}

pub fn run(seeds: Range<u64>, jobs: usize, until_failure: bool, flags: &[String]) -> ExitCode {
    let (seeds, totals) = (Mutex::new(seeds), Mutex::new(Totals::default()));
    let is_over = || until_failure && !totals.lock().failures.is_empty();
    let next = || seeds.lock().next().filter(|_| !is_over());
    let work = || {
        while let Some(seed) = next() {
            let began = Instant::now();
            let report = run_one(seed, flags);
            totals.lock().add(report, began.elapsed().as_secs_f64());
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));

    let mut totals = totals.into_inner();
    for (check, seeds) in &mut totals.failures {
        seeds.sort_unstable();
        println!("broken: {check}: seeds {seeds:?}");
    }
    totals.print();
    if totals.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_one(seed: u64, flags: &[String]) -> Report {
    // Unlike its path, this stays the same program if it is built again meanwhile.
    let mut command = Command::new("/proc/self/exe");
    let output = command.arg(seed.to_string()).arg("--job").args(flags).output();
    let output = output.expect("this program can be run");
    // A storm prints its figures first.
    let printed = String::from_utf8_lossy(&output.stdout);
    serde_json::from_str(printed.lines().last().unwrap_or_default()).unwrap_or_else(|_| {
        let detail = format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
        let failure = Some(Failure { check: "the simulator runs to its end".into(), detail });
        Report { seed, failure, ..Report::default() }
    })
}

impl Totals {
    fn add(&mut self, report: Report, seconds: f64) {
        self.seeds += 1;
        self.busy_seconds += seconds;
        match &report.failure {
            None => self.counts.add(report.counts),
            Some(Failure { check, .. }) => {
                println!("{report}");
                self.failures.entry(check.clone()).or_default().push(report.seed);
            }
        }
        if self.seeds.is_multiple_of(PROGRESS_EVERY) {
            self.print();
        }
    }

    fn print(&self) {
        let Totals { seeds, counts, .. } = self;
        let failed: usize = self.failures.values().map(Vec::len).sum();
        let rate = counts.epochs as f64 / self.busy_seconds;
        println!(
            "{seeds} seeds, {failed} failed; {counts}; {rate:.1} epochs a second for each job"
        );
    }
}
