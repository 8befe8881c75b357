//! A cluster that a test starts with `local up`, and that is gone when the test ends.

mod browser;
#[macro_use]
mod codes;
#[macro_use]
mod delay;
mod commands;
pub mod draw;
mod editor;
mod faults;
mod judged;
mod ledger_servers;
mod line;
mod measures;
mod operator;
mod sql_proxy;
mod waiting;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, atomic::AtomicUsize},
    thread,
    time::Duration,
};

pub use browser::Browser;
pub use codes::{
    choose_red_stuff, code_for, flags_beside as code_flags_beside, is_on_the_grid,
    small_and_losable,
};
pub use commands::{Ran, Running, shell};
pub use delay::choose_a_real_delay;
pub use draw::dice;
use drill::{Faults, Recorder};
pub use drill::{
    cluster::{Listing, Process},
    faults::disk::SmallDisk,
};
pub use editor::{Blob, Over, assert_try_later, cut_upload};
pub use faults::{Fault, isolated, signal};
pub use judged::{Judged, MAX_STALL};
use ledger::testing::Postgres;
pub use ledger_servers::{Server, Servers, psql};
pub use line::Line;
use parking_lot::{Condvar, Mutex};
pub use sql_proxy::SqlProxy;
use tempfile::TempDir;
pub use waiting::{FOREVER, eventually, pause, wait_for, within};
use walkdir::WalkDir;

pub const DEAD_AFTER: Duration = Duration::from_secs(3);

pub const SMALL: &str = "--nodes 4 --shards 4 --tolerate 1";

pub enum Ledger {
    Sqlite,
    Postgres,
}

/// Makes two tests of each function that takes a [`Ledger`].
macro_rules! on_both_ledgers {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            fn sqlite() {
                super::$test(crate::harness::Ledger::Sqlite);
            }

            #[test]
            fn postgres() {
                super::$test(crate::harness::Ledger::Postgres);
            }
        }
    )*};
}

pub struct Cluster {
    pub faults: Faults,
    pub driver: Arc<drill::Cluster>,
    root: TempDir,
    http: reqwest::blocking::Client,
    /// The gateway that editors use.
    gateway: AtomicUsize,
    _postgres: Option<Postgres>,
    _turn: Option<Turn>,
}

impl Cluster {
    pub fn up(flags: &str) -> Cluster {
        Cluster::up_on(Ledger::Sqlite, flags)
    }

    pub fn up_on(ledger: Ledger, flags: &str) -> Cluster {
        Cluster::start_in(Some(Turn::wait()), ledger, flags)
    }

    /// They share a turn, or tests that each had one would wait for each other.
    pub fn two(first: &str, second: &str) -> (Cluster, Cluster) {
        (Cluster::up(first), Cluster::start_in(None, Ledger::Sqlite, second))
    }

    fn start_in(turn: Option<Turn>, ledger: Ledger, flags: &str) -> Cluster {
        let postgres = matches!(ledger, Ledger::Postgres).then(Postgres::start);
        let ledger = postgres.as_ref().map_or(String::new(), |p| format!("--ledger {}", p.url()));
        let mut cluster = Cluster::unstarted();
        (cluster._postgres, cluster._turn) = (postgres, turn);
        let dead_after = format!("--dead-after {}s", DEAD_AFTER.as_secs());
        let dead_after = if flags.contains("--dead-after") { "" } else { &dead_after };
        let delay = delay::flag_beside(flags);
        let code = codes::flags_beside(flags);
        cluster.local(&format!("up --detach {dead_after} {delay} {ledger} {code} {flags}")).ok();
        cluster
    }

    /// Only the directory.
    pub fn unstarted() -> Cluster {
        let root = TempDir::with_prefix("shardtide-test-").unwrap();
        let program = std::env::var_os("SHARDTIDE_TEST_PROGRAM");
        let program = program.unwrap_or(env!("CARGO_BIN_EXE_shardtide").into()).into();
        let dir = root.path().join("cluster");
        let driver = Arc::new(drill::Cluster::new(program, dir, Arc::new(Recorder::default())));
        Cluster {
            faults: Faults::new(driver.clone(), root.path().join("attic")),
            driver,
            root,
            http: http_client(),
            gateway: AtomicUsize::new(0),
            _postgres: None,
            _turn: None,
        }
    }

    /// A place for the test's own files, and where commands run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// Writes a certificate for this host, and its key, to these two of the test's files.
    pub fn self_sign(&self, host: &str, certificate: &str, key: &str) {
        let made = rcgen::generate_simple_self_signed([host.into()]).unwrap();
        fs::write(self.path(certificate), made.cert.pem()).unwrap();
        fs::write(self.path(key), made.signing_key.serialize_pem()).unwrap();
    }

    pub fn listing(&self) -> Listing {
        self.driver.listing().unwrap()
    }

    pub fn process(&self, name: &str) -> Process {
        self.driver.process(name).unwrap()
    }

    pub fn names(&self) -> Vec<String> {
        self.listing().processes.into_iter().map(|process| process.name).collect()
    }

    /// The first coordinator's address.
    pub fn coordinator(&self) -> String {
        let config = fs::read_to_string(self.path("cluster/config/coordinator-0.toml")).unwrap();
        config.parse::<toml::Table>().unwrap()["listen"].as_str().unwrap().to_owned()
    }

    pub fn secret(&self) -> String {
        fs::read_to_string(self.path("cluster/secret")).unwrap().trim().to_owned()
    }

    /// The program with these arguments, pointed at this cluster.
    pub fn command(&self, args: &str) -> Command {
        let mut command = self.driver.command();
        command.args(args.split_whitespace()).current_dir(self.root.path());
        command
    }

    pub fn run(&self, args: &str) -> Ran {
        let ran = Ran::of(&mut self.command(args));
        // `local up`, `local start` and `ledger rebuild` start processes behind the driver's back.
        if args.contains("--dir cluster") {
            self.driver.adopt_started().ok();
        }
        ran
    }

    pub fn local(&self, args: &str) -> Ran {
        self.run(&format!("local {args} --dir cluster"))
    }

    /// A local node's threads go by the cores that it is started on.
    pub fn restart_with_one_thread(&self, names: &[String]) {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let cores = status.lines().find_map(|it| it.strip_prefix("Cpus_allowed_list:\t")).unwrap();
        let taskset = |args: &[&str]| {
            Ran::of(Command::new("taskset").args(args).current_dir(self.root.path())).ok();
        };
        let (first, program) =
            (cores.split([',', '-']).next().unwrap(), env!("CARGO_BIN_EXE_shardtide"));
        self.terminate(names);
        for name in names {
            taskset(&["-c", first, program, "local", "start", name, "--dir", "cluster"]);
            self.driver.adopt_started().unwrap();
            taskset(&["-pc", cores, &self.process(name).pid.to_string()]);
        }
    }

    /// A rare failure may not come again, so the processes' logs are kept too.
    fn explain(&self) {
        eprintln!("{}", self.run("status").stdout);
        let kept =
            Path::new(env!("CARGO_TARGET_TMPDIR")).join(self.root.path().file_name().unwrap());
        fs::create_dir_all(&kept).ok();
        eprintln!("The whole logs are in {}.", kept.display());
        for log in files(&self.path("cluster/logs")) {
            fs::copy(&log, kept.join(log.file_name().unwrap())).ok();
            let text = fs::read_to_string(&log).unwrap_or_default();
            let trouble: Vec<_> = text.lines().filter(|line| !line.contains(" INFO ")).collect();
            for line in &trouble[trouble.len().saturating_sub(3)..] {
                eprintln!("{}: {line}", log.file_name().unwrap().display());
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.explain();
        }
        self.local("down");
    }
}

fn http_client() -> reqwest::blocking::Client {
    let http = reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy();
    http.timeout(FOREVER).build().unwrap()
}

pub fn nodes(numbers: Range<usize>) -> Vec<String> {
    numbers.map(|number| format!("node-{number}")).collect()
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(dir).into_iter().flatten();
    entries.filter(|entry| !entry.file_type().is_dir()).map(|entry| entry.into_path()).collect()
}

/// The right to run a cluster. Too many at once would starve each other into looking dead.
struct Turn;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

impl Turn {
    fn wait() -> Turn {
        let most = (thread::available_parallelism().unwrap().get() / 4).clamp(2, 8);
        let mut running = RUNNING.lock();
        ENDED.wait_while(&mut running, |running| *running >= most);
        *running += 1;
        Turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock() -= 1;
        ENDED.notify_one();
    }
}
