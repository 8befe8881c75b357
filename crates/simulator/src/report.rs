//! How a run ends. It has a process to itself, so whichever check fails first ends that.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::world::trace;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub seed: u64,
    pub counts: Counts,
    pub virtual_seconds: f64,
    pub failure: Option<Failure>,
    pub trace: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub epochs: u64,
    /// Those in which some process had a fault.
    pub epochs_with_faults: u64,
    pub faults: u64,
    pub operations: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The promise that was broken.
    pub check: String,
    pub detail: String,
}

/// The seed, and whether to print JSON.
static RUN: OnceLock<(u64, bool)> = OnceLock::new();
static COUNTS: Mutex<Option<Counts>> = Mutex::new(None);

pub fn begin(seed: u64, json: bool) {
    RUN.set((seed, json)).expect("a process runs one simulation");
    fs::remove_dir_all(scratch()).ok();
    fs::create_dir_all(scratch()).expect("a directory for the ledger");
    std::panic::set_hook(Box::new(|panic| fail("nothing panics", panic.to_string())));
}

/// A directory that goes with the run. It is in memory if it can be, since SQLite syncs each
/// commit.
pub fn scratch() -> PathBuf {
    let memory = Path::new("/dev/shm");
    let parent = if memory.is_dir() { memory.into() } else { std::env::temp_dir() };
    parent.join(format!("shardtide-simulator-{}", std::process::id()))
}

pub fn count(add: impl FnOnce(&mut Counts)) {
    add(COUNTS.lock().get_or_insert_default());
}

pub fn fail(check: &str, detail: String) -> ! {
    end(Some(Failure { check: check.into(), detail }))
}

pub fn end(failure: Option<Failure>) -> ! {
    let &(seed, json) = RUN.get().expect("it has begun");
    let counts = COUNTS.lock().unwrap_or_default();
    let (virtual_seconds, trace) = (trace::last_step(), trace::hash());
    let report = Report { seed, counts, virtual_seconds, failure, trace };
    match json {
        true => println!("{}", serde_json::to_string(&report).expect("plain data")),
        false => println!("{report}\ntrace {trace:016x}"),
    }
    fs::remove_dir_all(scratch()).ok();
    std::process::exit(report.failure.is_some().into())
}

impl Counts {
    pub fn add(&mut self, other: Counts) {
        self.epochs += other.epochs;
        self.epochs_with_faults += other.epochs_with_faults;
        self.faults += other.faults;
        self.operations += other.operations;
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Counts { epochs, epochs_with_faults, faults, operations } = self;
        write!(f, "{epochs} epochs ({epochs_with_faults} with faults), ")?;
        write!(f, "{faults} faults, {operations} operations")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Report { seed, counts, virtual_seconds: time, .. } = self;
        match &self.failure {
            None => write!(f, "seed {seed} passed: {counts}, in {time:.0} virtual seconds"),
            Some(Failure { check, detail }) => {
                write!(f, "seed {seed} FAILED at {time:.3} s: {check}: {detail}")
            }
        }
    }
}
