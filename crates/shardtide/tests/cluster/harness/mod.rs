//! A cluster that a test starts with `local up`, and that is gone when the test ends.

mod browser;
mod commands;
mod editor;
mod faults;
mod ledger_servers;
mod measures;
mod operator;
mod waiting;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::AtomicUsize,
    thread,
    time::Duration,
};

pub use browser::Browser;
pub use commands::{Ran, Running, shell};
pub use editor::{Blob, Over, assert_try_later, cut_upload};
pub use faults::{Fault, SmallDisk, isolated, signal};
use ledger::testing::Postgres;
pub use ledger_servers::{Server, Servers, psql};
use parking_lot::{Condvar, Mutex};
use serde::Deserialize;
use tempfile::TempDir;
pub use waiting::{FOREVER, eventually, wait_for};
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

/// `cluster.json`.
#[derive(Deserialize)]
pub struct Listing {
    pub gateways: Vec<String>,
    pub token: String,
    pub s3: S3,
    pub processes: Vec<Process>,
}

impl Listing {
    /// A gateway's host and port.
    pub fn address(&self, gateway: usize) -> &str {
        self.gateways[gateway].strip_prefix("http://").unwrap()
    }
}

#[derive(Deserialize)]
pub struct S3 {
    pub endpoints: Vec<String>,
    access_key: String,
    secret_key: String,
    region: String,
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
        // A delay would hide a wrong deletion from a test that looks for one.
        let delay = if flags.contains("--delete-after") { "" } else { "--delete-after 0s" };
        cluster
            .local(&format!("up --detach --dead-after {dead_after}s {delay} {ledger} {flags}"))
            .ok();
        cluster
    }

    /// Only the folder.
    pub fn unstarted() -> Cluster {
        Cluster {
            root: TempDir::with_prefix("shardtide-test-").unwrap(),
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
