//! A cluster that a test starts with `local up`, and that is gone when the test ends.

mod browser;
mod editor;
mod faults;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::{Child, Command, Output},
    sync::atomic::AtomicUsize,
    thread,
    time::{Duration, Instant},
};

pub use browser::Browser;
pub use editor::{Blob, Over};
pub use faults::{SmallDisk, isolated};
use ledger::testing::Postgres;
use parking_lot::{Condvar, Mutex};
use protocol::report::{Fsck, NodeState, NodeStatus, Status};
use serde::{Deserialize, de::DeserializeOwned};
use tempfile::TempDir;

pub const DEAD_AFTER: Duration = Duration::from_secs(3);

/// Tells "never" from "not yet". It is no measure of speed.
pub const FOREVER: Duration = Duration::from_secs(120);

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

/// `cluster.json`.
#[derive(Deserialize)]
pub struct Listing {
    pub gateways: Vec<String>,
    pub token: String,
    pub processes: Vec<Process>,
}

#[derive(Deserialize)]
pub struct Process {
    pub name: String,
    pub role: String,
    pub pid: i32,
    pub data_dir: PathBuf,
    pub metrics: String,
}

pub struct Cluster {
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
        let turn = Turn::wait();
        let postgres = matches!(ledger, Ledger::Postgres).then(Postgres::start);
        let ledger = postgres.as_ref().map_or(String::new(), |p| format!("--ledger {}", p.url()));
        let mut cluster = Cluster::unstarted();
        (cluster._postgres, cluster._turn) = (postgres, Some(turn));
        let dead_after = DEAD_AFTER.as_secs();
        cluster.local(&format!("up --detach --dead-after {dead_after}s {ledger} {flags}")).ok();
        cluster
    }

    /// Only the folder.
    pub fn unstarted() -> Cluster {
        let http = reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy();
        Cluster {
            root: TempDir::with_prefix("shardtide-test-").unwrap(),
            http: http.timeout(FOREVER).build().unwrap(),
            gateway: AtomicUsize::new(0),
            _postgres: None,
            _turn: None,
        }
    }

    /// A place for the test's own files, and where commands run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn listing(&self) -> Listing {
        serde_json::from_slice(&fs::read(self.path("cluster/cluster.json")).unwrap()).unwrap()
    }

    pub fn process(&self, name: &str) -> Process {
        self.listing().processes.into_iter().find(|process| process.name == name).unwrap()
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
        let mut command = Command::new(env!("CARGO_BIN_EXE_shardtide"));
        command.args(args.split_whitespace()).current_dir(self.root.path());
        if self.path("cluster/cluster.json").exists() {
            let Listing { gateways, token, .. } = self.listing();
            command.env("SHARDTIDE_ENDPOINT", gateways.join(",")).env("SHARDTIDE_TOKEN", token);
        }
        command
    }

    pub fn run(&self, args: &str) -> Ran {
        Ran::of(&mut self.command(args))
    }

    pub fn local(&self, args: &str) -> Ran {
        self.run(&format!("local {args} --dir cluster"))
    }

    /// Runs a command again for as long as it says to try later.
    #[track_caller]
    pub fn operate(&self, args: &str) -> Ran {
        wait_for(args, || Some(self.run(&format!("{args} --json"))).filter(|ran| ran.code != 75))
    }

    #[track_caller]
    pub fn status(&self) -> Status {
        self.operate("status").json()
    }

    #[track_caller]
    pub fn node(&self, name: &str) -> NodeStatus {
        self.status().nodes.into_iter().find(|node| node.name == name).unwrap()
    }

    #[track_caller]
    pub fn await_state(&self, names: &[String], state: NodeState) {
        for name in names {
            eventually(&format!("{name} is {state:?}"), || self.node(name).state == state);
        }
    }

    #[track_caller]
    pub fn add(&self, count: usize) -> Vec<String> {
        self.local(&format!("add {count}")).ok().lines().map(String::from).collect()
    }

    #[track_caller]
    pub fn start(&self, names: &[String]) {
        self.local(&format!("start {}", names.join(" "))).ok();
    }

    /// Retires these nodes and adds as many, which it names. The epoch stays.
    #[track_caller]
    pub fn replace(&self, leaving: &[String]) -> Vec<String> {
        let incoming = self.add(leaving.len());
        self.operate(&format!("retire {}", leaving.join(" "))).ok();
        incoming
    }

    #[track_caller]
    pub fn change(&self) {
        self.operate("epoch advance").ok();
        self.await_finish();
    }

    /// Begins a change that stays in the middle of its handoff until [`Cluster::let_finish`].
    #[track_caller]
    pub fn begin_held_change(&self) {
        self.operate("repair-rate 20KB").ok();
        self.operate("epoch advance").ok();
        let change = self.status().change.expect("it is held up");
        assert!(change.left_bytes > 0 && change.left_seconds > 0.0, "{change:?}");
        let copied = || self.count("node", "sliver_written_bytes", "copy");
        let before = copied();
        eventually("copying has begun", || copied() > before);
    }

    #[track_caller]
    pub fn let_finish(&self) {
        assert!(self.status().changing, "the change was to be held up until now");
        self.operate("repair-rate 50MB").ok();
        self.await_finish();
    }

    #[track_caller]
    pub fn await_finish(&self) {
        eventually("the change has finished", || !self.status().changing);
    }

    #[track_caller]
    pub fn fsck(&self) -> Fsck {
        let ran = self.operate("fsck");
        let found: Fsck = serde_json::from_str(&ran.stdout).expect(&ran.stderr);
        assert_eq!(ran.code, i32::from(found.degraded + found.unreadable > 0));
        found
    }

    /// Waits until no sliver is missing. Meanwhile no blob may be unreadable.
    #[track_caller]
    pub fn await_healed(&self, blobs: &[Blob]) {
        eventually("fsck is clean", || {
            let found = self.fsck();
            assert_eq!((found.blobs, found.unreadable), (blobs.len() as u64, 0));
            found.degraded == 0
        });
    }

    /// The metrics of the running processes with this role or name.
    pub fn metrics(&self, who: &str) -> String {
        let processes = self.listing().processes.into_iter();
        let chosen = processes.filter(|p| (p.role == who || p.name == who) && p.is_running());
        chosen.map(|p| self.http.get(p.metrics).send().unwrap().text().unwrap()).collect()
    }

    /// A counter, added up over the running processes whose names begin so, and over the series
    /// whose labels hold this word.
    pub fn count(&self, who: &str, counter: &str, label: &str) -> u64 {
        self.gauge(who, &format!("{counter}_total"), label)
    }

    pub fn gauge(&self, who: &str, name: &str, label: &str) -> u64 {
        let counter = format!("shardtide_{name}");
        let pages = self.metrics(who);
        assert!(pages.contains(&counter), "{who} has no {counter}");
        let series =
            pages.lines().filter(|line| line.starts_with(&counter) && line.contains(label));
        series.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap() as u64).sum()
    }

    /// The blocks that these processes' folders take up.
    pub fn disk_bytes(&self, names: &[String]) -> u64 {
        use std::os::unix::fs::MetadataExt;
        let files = names.iter().flat_map(|name| files(&self.process(name).data_dir));
        files.filter_map(|file| file.metadata().ok()).map(|file| 512 * file.blocks()).sum()
    }

    fn explain(&self) {
        eprintln!("{}", self.run("status").stdout);
        for log in files(&self.path("cluster/logs")) {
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

/// A command that is killed when this is dropped.
pub struct Running(pub Child);

impl Running {
    pub fn of(command: &mut Command) -> Running {
        Running(command.spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// A command that has ended.
pub struct Ran {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    pub fn of(command: &mut Command) -> Ran {
        let Output { status, stdout, stderr } = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ran { code: status.code().unwrap_or(-1), stdout: text(stdout), stderr: text(stderr) }
    }

    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, 0, "{}", self.stderr);
        self.stdout
    }

    #[track_caller]
    pub fn json<T: DeserializeOwned>(self) -> T {
        serde_json::from_str(&self.ok()).unwrap()
    }

    #[track_caller]
    pub fn fails(self, code: i32, saying: &str) {
        assert_eq!(self.code, code, "{}{}", self.stdout, self.stderr);
        assert!(self.stderr.contains(saying), "expected {saying:?} in {:?}", self.stderr);
    }
}

pub fn nodes(numbers: Range<usize>) -> Vec<String> {
    numbers.map(|number| format!("node-{number}")).collect()
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < FOREVER, "it never happened: {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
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
