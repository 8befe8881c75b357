//! What stands in for the hardware: machines, the network, the clock and the source of entropy.
//! Nothing here knows what Shardtide is for.

mod entropy;
mod machine;
mod network;
pub mod trace;

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::{random_range, random_ratio};
use testkit::history::Moment;
use tokio::{runtime::Builder, task::LocalSet, time::Instant};

pub use self::{
    machine::{Machine, Process, date},
    network::{Cut, Network, Route},
};

static START: OnceLock<Instant> = OnceLock::new();

/// Runs the simulation of this process. It takes a thread that has drawn no random number yet.
///
/// The clock stands still while any task can run, and then jumps to the next timer.
pub fn run<T>(seed: u64, simulation: impl AsyncFnOnce() -> T) -> T {
    entropy::seed_this_thread(seed);
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
    let (runtime, tasks) = (runtime.expect("it needs no threads or descriptors"), LocalSet::new());
    let outcome = tasks.block_on(&runtime, async {
        START.set(Instant::now()).expect("a process runs one simulation");
        simulation().await
    });
    // The process is about to end, and a large cluster would take seconds to drop.
    std::mem::forget((tasks, runtime));
    outcome
}

/// Virtual time, in seconds since the start.
pub fn now() -> Moment {
    elapsed().as_secs_f64()
}

fn elapsed() -> Duration {
    START.get().map_or(Duration::ZERO, Instant::elapsed)
}

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// What all machines share.
pub struct World {
    pub network: Network,
    timing: Timing,
    ledger_is_away: AtomicBool,
}

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub network: Latency,
    pub disk: Latency,
    pub ledger: Latency,
    /// The chance that a task which could run is sent to the back of the queue.
    pub reordering: f64,
    pub cores: usize,
}

/// Up to this many milliseconds, and once in a hundred times up to twenty times as long.
#[derive(Clone, Copy, Debug)]
pub struct Latency(pub u64);

impl Latency {
    fn draw(self) -> Duration {
        let most = if random_ratio(1, 100) { 20 * self.0 } else { self.0 };
        Duration::from_millis(random_range(0..=most))
    }
}

impl World {
    pub fn new(timing: Timing) -> World {
        let network = Network::new(timing.network);
        World { network, timing, ledger_is_away: AtomicBool::new(false) }
    }

    /// While it is away, every message to or from the ledger's database is lost.
    pub fn set_ledger_away(&self, away: bool) {
        self.ledger_is_away.store(away, Relaxed);
    }
}
