//! `shardtide drill`: runs drills, each in namespaces of its own, and judges their histories.

use std::{
    num::NonZeroUsize,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use testkit::{fault::Kind, judge::Verdict};

use crate::{
    conductor::{HISTORY, conduct},
    faults,
    latency::Latencies,
    programs, recorder,
};

#[derive(Clone, Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Subcommand>,
    /// One drill's seed, or A..B for a drill with each from A to B [default: random]
    #[arg(long, visible_alias = "seed", value_parser = crate::interval::<u64>)]
    seeds: Option<RangeInclusive<u64>>,
    /// How many drills run at once. Each takes about three cores, and keeps a disk busy
    #[arg(long, default_value = "1")]
    parallel: NonZeroUsize,
    /// Faults to do without, beside those that this machine can't provide. This changes what a seed means
    #[arg(long, value_delimiter = ',', value_name = "FAULT")]
    without: Vec<Kind>,
    /// An empty ledger for a single drill. The drill has its own network, so name a Unix socket
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    /// Where the clusters go. A failed drill's is kept, with its logs and history
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// The `shardtide` to put through the drill [default: this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// The longest that an upload or a read may take, with all its retries
    #[arg(long, global = true, default_value = "10s", value_parser = humantime::parse_duration)]
    max_stall: Duration,
    /// Answer in JSON
    #[arg(long, global = true)]
    json: bool,
    /// Set on the copy of this program that runs inside a drill's namespaces.
    #[arg(long, hide = true)]
    inside: bool,
}

#[derive(Clone, Debug, clap::Subcommand)]
enum Subcommand {
    /// Check the histories of drills, or of `bench --history`, against every promise
    Check {
        #[arg(required = true)]
        history: Vec<PathBuf>,
    },
}

#[derive(Serialize)]
struct Outcome {
    seed: u64,
    passed: bool,
    seconds: f64,
    repeat: String,
    /// Why the drill didn't reach its end.
    error: Option<String>,
    kept: Option<PathBuf>,
    #[serde(flatten)]
    verdict: Verdict,
}

/// Prints the verdicts. Fails unless every promise was kept.
pub fn run(mut args: Args) -> Result<()> {
    let json = args.json;
    if let Some(Subcommand::Check { history }) = &args.command {
        return check(history, args.max_stall, json);
    }
    let random = rand::random::<u32>().into();
    let seeds = args.seeds.clone().unwrap_or(random..=random);
    if args.inside {
        return args.conduct(*seeds.start());
    }
    let alone = seeds.start() == seeds.end();
    ensure!(alone || args.ledger.is_none(), "drills can't share a ledger: give one seed");
    let mut probe = namespaces();
    programs::run(probe.arg("true")).context("a drill needs namespaces of its own")?;

    args.without.extend(impossible_faults(&args.without));

    let (seeds, outcomes) = (Mutex::new(seeds), Mutex::new(vec![]));
    let next_seed = || seeds.lock().next();
    let drill_in_turn = || {
        while let Some(seed) = next_seed() {
            let outcome = args.isolate(seed);
            let mut outcomes = outcomes.lock();
            outcome.iter().filter(|_| !json).for_each(|outcome| outcome.print(alone));
            outcomes.push(outcome);
        }
    };
    thread::scope(|scope| (0..args.parallel.get()).for_each(|_| _ = scope.spawn(drill_in_turn)));
    let outcomes: Vec<_> = outcomes.into_inner().into_iter().collect::<Result<_>>()?;
    let failed = outcomes.iter().filter(|outcome| !outcome.passed).count();
    let changes: usize = outcomes.iter().map(|outcome| outcome.verdict.changes).sum();
    let faults: usize = outcomes.iter().map(|outcome| outcome.verdict.faults).sum();
    if json {
        println!(
            "{}",
            json!({"failed": failed, "changes": changes, "faults": faults, "drills": outcomes})
        );
    } else if !alone {
        println!("{} drills, {changes} changes, {faults} faults: {failed} failed", outcomes.len());
    }
    ensure!(failed == 0, "{failed} of {} drills failed", outcomes.len());
    Ok(())
}

fn check(paths: &[PathBuf], max_stall: Duration, json: bool) -> Result<()> {
    let histories: Vec<_> = paths.iter().map(|path| recorder::read(path)).collect::<Result<_>>()?;
    let mut verdict = Verdict::default();
    histories.iter().for_each(|events| verdict.add(events, max_stall));
    let latencies = Latencies::new(&histories);
    if json {
        println!("{}", json!({"latency": latencies, "verdict": verdict}));
    } else {
        print!("{latencies}{}\n{verdict}", summary(&verdict));
    }
    ensure!(verdict.broken().is_empty(), "a promise was broken");
    Ok(())
}

impl Args {
    /// Runs one drill in a copy of this program, and judges the history that it leaves.
    fn isolate(&self, seed: u64) -> Result<Outcome> {
        let started = Instant::now();
        let dir = tempfile::Builder::new().prefix(&format!("drill-{seed}-")).tempdir_in(&self.dir);
        let dir = dir.with_context(|| format!("can't make a directory in {:?}", self.dir))?;
        let mut inner = namespaces();
        inner.arg(std::env::current_exe()?).args(self.flags(seed)).args(["--inside", "--dir"]);
        let output = inner.arg(dir.path()).stdin(Stdio::null()).output()?;
        let complaint = String::from_utf8_lossy(&output.stderr).trim().to_owned();

        let history = dir.path().join(HISTORY);
        ensure!(history.exists(), "{complaint}");
        let verdict = Verdict::of(&recorder::read(&history)?, self.max_stall);
        let passed = output.status.success() && verdict.broken().is_empty();
        Ok(Outcome {
            seed,
            passed,
            seconds: started.elapsed().as_secs_f64(),
            repeat: format!("shardtide {}", self.flags(seed).join(" ")),
            error: (!output.status.success()).then_some(complaint),
            kept: (!passed).then(|| dir.keep()),
            verdict,
        })
    }

    fn conduct(&self, seed: u64) -> Result<()> {
        // The namespace's first process is the shell. Faults must never reach the host's rules.
        ensure!(std::os::unix::process::parent_id() == 1, "--inside is for the drill's own use");
        // faketime names its shared memory by pid, and pids repeat from one namespace to the next.
        // The drill's directory may be in /dev/shm, so it is put back afterwards.
        let setup = r#"ip link set lo up && cd "$0" && mount -t tmpfs drill /dev/shm &&
            mkdir -p "$0" && mount --no-canonicalize --bind . "$0""#;
        programs::run(Command::new("sh").args(["-c", setup]).arg(std::path::absolute(&self.dir)?))?;
        let mut kinds = Kind::value_variants().to_vec();
        kinds.retain(|kind| !self.without.contains(kind));
        let program = self.program.clone().map_or_else(std::env::current_exe, Ok)?;
        conduct(program, &self.dir, seed, &kinds, self.ledger.as_deref())
    }

    /// The arguments that repeat a drill.
    fn flags(&self, seed: u64) -> Vec<String> {
        let program = self.program.as_deref().map(Path::display);
        (["drill".to_owned(), format!("--seed={seed}")].into_iter())
            .chain(self.without.iter().map(|kind| format!("--without={kind}")))
            .chain(self.ledger.iter().map(|url| format!("--ledger={url}")))
            .chain(program.map(|path| format!("--program={path}")))
            .collect()
    }
}

/// The faults that this machine can't provide, other than these. It says why of each.
fn impossible_faults(unwanted: &[Kind]) -> Vec<Kind> {
    let is_impossible = |kind: &Kind| {
        let Some((needs, probe)) = faults::needs(*kind) else { return false };
        let failed = programs::run(namespaces().args(["sh", "-c", probe])).is_err();
        if failed {
            eprintln!("Doing without the {kind} fault, which needs {needs}.");
        }
        failed
    };
    let wanted = Kind::value_variants().iter().filter(|kind| !unwanted.contains(kind));
    wanted.copied().filter(is_impossible).collect()
}

/// Runs its arguments with their own network, mounts and processes. So no fault touches the host,
/// and however a drill ends, all that it started ends with it.
fn namespaces() -> Command {
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    command.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]);
    // The shell stays, to reap the processes that `local up` leaves behind.
    command.args(["sh", "-c", r#"PATH="$PATH:/usr/sbin:/sbin" "$@"; exit $?"#, "sh"]);
    command
}

impl Outcome {
    fn print(&self, in_full: bool) {
        let Outcome { seed, seconds, verdict, repeat, .. } = self;
        let word = if self.passed { "passed" } else { "FAILED" };
        println!("seed {seed} {word} in {seconds:.0} s: {}", summary(verdict));
        if in_full || !self.passed {
            print!("{verdict}");
            self.error.iter().for_each(|error| println!("  stopped {error}"));
            self.kept.iter().for_each(|dir| println!("  logs    {}", dir.display()));
            println!("  repeat  {repeat}");
        }
    }
}

fn summary(verdict: &Verdict) -> String {
    let Verdict { operations, changes, faults, longest_stall_seconds: stall, .. } = verdict;
    format!(
        "{operations} operations, {changes} changes, {faults} faults, longest stall {stall:.1} s"
    )
}
