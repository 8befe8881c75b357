//! The shipped nodes, coordinators, ledger and client in one process, on one thread, in virtual
//! time. A seed decides everything, so a failure can be replayed. See `docs/simulation.md`.
//!
//! | module | its part |
//! | --- | --- |
//! | [`world`] | machines, the network, the clock and entropy |
//! | [`cluster`], [`server`], [`database`] | the processes that run on those |
//! | [`scenario`], [`cases`] | what a seed draws |
//! | [`workload`], [`operator`], [`maintenance`], [`faults`], [`flood`] | what is done to the cluster |
//! | [`monitor`], [`truth`], [`ending`] | what is seen of it, and the checks that only a simulator can make |
//! | [`storm`] | one change, with what its repair costs |
//! | [`rot`] | many changes, with rot that nobody reads |
//! | [`turns`] | rot that is aimed at a cluster which reads back in turns |
//! | [`read_leases`] | faults that are aimed at the nodes which answer for all |
//! | [`run`], [`batch`], [`report`] | one seed, many, and how each ended |

mod batch;
mod cases;
mod cluster;
mod database;
mod ending;
mod faults;
mod flood;
mod maintenance;
mod monitor;
mod operator;
mod read_leases;
mod report;
mod rot;
mod run;
mod scenario;
mod server;
mod storm;
mod truth;
mod turns;
mod workload;
mod world;

use std::{num::NonZero, ops::Range, process::ExitCode, thread, time::Duration};

use clap::{CommandFactory, Parser, ValueEnum, error::ErrorKind};
use protocol::{Code, Quorum, Scheme};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

use crate::{
    cases::Case,
    scenario::Scenario,
    storm::{Crowd, FailedHolder, Outage, SlowPeer, Storm},
    world::trace,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Real time in which virtual time must move. A loop that never waits would stop it for good.
const HUNG_AFTER: Duration = Duration::from_secs(30);

/// Run a whole cluster in virtual time, with faults, and check every promise
#[derive(Parser)]
#[command(name = "scripts/simulate")]
struct Options {
    /// One seed to replay, or FROM..TO, which leaves out TO
    #[arg(value_parser = parse_seeds)]
    seeds: Seeds,
    /// Print the processes' logs, such as `--log` or `--log info,simulator=debug,node=debug`
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "info")]
    log: Option<String>,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long, env = "SIMULATOR_JOBS")]
    jobs: Option<NonZero<usize>>,
    /// Begin no more seeds once one has failed
    #[arg(long)]
    until_failure: bool,
    /// Narrow the scenario to one that has shown a bug
    #[arg(long, conflicts_with = "weeks")]
    case: Option<Case>,
    /// In place of a drawn scenario, this many of the archive's weekly changes
    #[arg(long)]
    weeks: Option<u64>,
    /// In place of a drawn scenario, one change in which a holder fails. Takes one seed
    #[arg(long, conflicts_with_all = ["weeks", "case", "storm"])]
    failed_holder: Option<FailedHolder>,
    /// In place of a drawn scenario, one repair beside nodes that are slow. Takes one seed
    #[arg(long, conflicts_with_all = ["weeks", "case", "storm", "failed_holder"])]
    slow_peer: Option<SlowPeer>,
    /// In place of a drawn scenario, racks that go away and come back. Takes one seed
    #[arg(long, conflicts_with_all = ["weeks", "case", "storm", "failed_holder", "slow_peer"])]
    outage: Option<Outage>,
    /// In place of a drawn scenario, one change in which leavers fail. Prints what repair cost
    #[arg(long, conflicts_with_all = ["weeks", "case"])]
    storm: Option<Storm>,
    /// In place of a drawn scenario, nodes that share a saturated machine. It takes one seed
    #[arg(long, conflicts_with_all = ["weeks", "case", "storm"])]
    crowd: Option<Crowd>,
    /// In place of the drawn faults and load, f shards rot or crash in every epoch, and nobody reads
    #[arg(long, conflicts_with_all = ["weeks", "case", "storm"])]
    rot: bool,
    /// In place of a drawn scenario, rot in chosen slivers of a cluster with the archive's profile
    #[arg(long, conflicts_with_all = ["weeks", "case", "storm", "rot"])]
    turns: Option<turns::Attack>,
    /// In place of a drawn scenario, a fault that is aimed at a read lease
    #[arg(long, conflicts_with_all = ["weeks", "case", "storm", "rot", "turns"])]
    read_leases: Option<read_leases::Attack>,
    /// The archive or the storm uses Red Stuff, and not the grid
    #[arg(long)]
    red_stuff: bool,
    /// The storm's n, in place of its own. The fleet is resized to suit
    #[arg(long, requires_all = ["storm", "tolerate"])]
    shards: Option<usize>,
    /// The storm's f, in place of its own
    #[arg(long, requires = "shards")]
    tolerate: Option<usize>,
    /// The shards in a column of the storm's grid
    #[arg(long, default_value = "5", requires = "shards", conflicts_with = "red_stuff")]
    grid_column: u16,
    /// The archive's nodes
    #[arg(long, default_value = "2000", requires = "weeks")]
    nodes: usize,
    /// As one of many seeds: keep to one core, and print only how it ended, as JSON
    #[arg(long, hide = true)]
    job: bool,
}

impl Options {
    fn scheme(&self) -> Scheme {
        if self.red_stuff { Scheme::RedStuff } else { Scheme::Grid { column: self.grid_column } }
    }

    /// Exits if n, f and the scheme don't make a code.
    fn quorum(&self) -> Option<Quorum> {
        let code =
            Quorum::new(self.shards?, self.tolerate?).and_then(|it| Code::new(it, self.scheme()));
        let refuse = |why| Options::command().error(ErrorKind::ValueValidation, why).exit();
        Some(code.unwrap_or_else(refuse).quorum())
    }
}

#[derive(Clone)]
enum Seeds {
    One(u64),
    Many(Range<u64>),
}

fn parse_seeds(text: &str) -> Result<Seeds, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((from, to)) => Ok(Seeds::Many(from.parse()?..to.parse()?)),
        None => text.parse().map(Seeds::One),
    }
}

fn main() -> ExitCode {
    let options = Options::parse();
    match options.seeds.clone() {
        Seeds::Many(_) if options.failed_holder.is_some() || options.slow_peer.is_some() => {
            eprintln!("--failed-holder and --slow-peer take one seed");
            ExitCode::from(2)
        }
        Seeds::Many(_) if options.crowd.is_some() || options.outage.is_some() => {
            eprintln!("--crowd and --outage take one seed");
            ExitCode::from(2)
        }
        Seeds::One(seed) => simulate(seed, options),
        Seeds::Many(seeds) => {
            let quorum = options.quorum().map(|it| {
                [format!("--shards={}", it.shards()), format!("--tolerate={}", it.tolerance())]
            });
            let column = options
                .shards
                .and(options.scheme().column())
                .map(|it| format!("--grid-column={it}"));
            let Options { jobs, until_failure, case, weeks, storm, rot, red_stuff, nodes, .. } =
                options;
            let jobs = jobs.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
            let archive =
                weeks.map(|weeks| [format!("--weeks={weeks}"), format!("--nodes={nodes}")]);
            let case = case
                .and_then(|case| case.to_possible_value())
                .map(|it| format!("--case={}", it.get_name()));
            let storm = storm
                .and_then(|storm| storm.to_possible_value())
                .map(|it| format!("--storm={}", it.get_name()));
            let others = [
                case,
                storm,
                column,
                rot.then(|| "--rot".into()),
                (options.turns.and_then(|attack| attack.to_possible_value()))
                    .map(|it| format!("--turns={}", it.get_name())),
                (options.read_leases.and_then(|attack| attack.to_possible_value()))
                    .map(|it| format!("--read-leases={}", it.get_name())),
                red_stuff.then(|| "--red-stuff".into()),
            ];
            batch::run(
                seeds,
                jobs,
                until_failure,
                &Vec::from_iter(
                    archive.into_iter().chain(quorum).flatten().chain(others.into_iter().flatten()),
                ),
            )
        }
    }
}

/// The simulation and SQLite's threads take turns, and waking another core costs more than a turn.
fn keep_to_one_core() {
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).ok();
}

fn simulate(seed: u64, options: Options) -> ! {
    let (scheme, quorum) = (options.scheme(), options.quorum());
    let Options { log, case, weeks, storm, rot, nodes, job, .. } = options;
    if let Some(filter) = log {
        let clock: fn(&mut Writer) -> _ = |to| {
            let host = host::simulated();
            write!(to, "{:8.3} {:7}", world::now(), host.as_ref().map_or("", |host| host.name()))
        };
        let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
        log.with_timer(clock).with_ansi(false).init();
    }
    if job {
        keep_to_one_core();
    }
    report::begin(seed, job);
    let draw = move || match (weeks, case) {
        (Some(weeks), _) => Scenario::archive(scheme, nodes, weeks),
        (None, Some(case)) => case.narrow(Scenario::draw()),
        (None, None) => Scenario::draw(),
    };
    let run = async move || match storm {
        _ if let Some(how) = options.failed_holder => how.run(scheme).await,
        _ if let Some(how) = options.slow_peer => how.run(scheme).await,
        _ if let Some(outage) = options.outage => outage.run(scheme).await,
        _ if let Some(crowd) = options.crowd => crowd.run(scheme).await,
        _ if let Some(attack) = options.turns => attack.run(scheme).await,
        _ if let Some(attack) = options.read_leases => attack.run().await,
        Some(storm) => storm.run(scheme, quorum).await,
        None if rot => rot::run(draw()).await,
        None => run::run(draw()).await,
    };
    thread::spawn(move || report::end(world::run(seed, run)));
    loop {
        let before = trace::last_step();
        thread::sleep(HUNG_AFTER);
        if trace::last_step() == before {
            report::fail("time passes", "something loops without waiting, or is deadlocked".into());
        }
    }
}
