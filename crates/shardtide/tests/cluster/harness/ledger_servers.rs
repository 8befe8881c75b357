//! The three servers that `scripts/ha-ledger` starts, and what can befall one of them.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use drill::faults::network::Firewall;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tempfile::TempDir;

use super::{Fault, Ran, signal, wait_for};

pub fn psql(url: &str, sql: &str) -> String {
    let mut psql = Command::new("psql");
    Ran::of(psql.env("PGCONNECT_TIMEOUT", "2").args([url, "-Atc", sql])).stdout.trim().into()
}

pub struct Servers {
    script: Child,
    pub url: String,
    dir: TempDir,
}

pub struct Server {
    host: String,
    /// Where its replicas and its etcd are.
    peer_host: String,
    data: PathBuf,
}

impl Servers {
    pub fn start() -> Servers {
        let dir = TempDir::with_prefix("ha-ledger-").unwrap();
        let mut script =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/ha-ledger"));
        let mut script = script.arg(dir.path()).stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(script.stdout.take().unwrap()).lines().next();
        Servers { url: url.expect("the servers start").unwrap(), script, dir }
    }

    /// Waits until there is one, and Patroni has noted a standby that can take over from it.
    pub fn primary(&self) -> Server {
        let net = fs::read_to_string(self.dir.path().join("net")).unwrap();
        let net = net.trim();
        let mut patronictl = Command::new("patronictl");
        patronictl.args(["-c", "server-1.yml", "list", "-f", "tsv"]).current_dir(self.dir.path());
        let n = wait_for("there is a primary with a standby", || {
            let list = Ran::of(&mut patronictl).stdout;
            let leader = list.lines().find(|line| line.contains("\tLeader\t"))?;
            list.contains("Sync Standby")
                .then(|| leader.split_once("server-").unwrap().1[..1].to_owned())
        });
        let data = self.dir.path().join(format!("server-{n}"));
        Server { host: format!("{net}.{n}"), peer_host: format!("{net}.1{n}"), data }
    }

    /// Whether some other server has been promoted.
    pub fn has_replaced(&self, old: &Server) -> bool {
        let hosts = self.url.split(['@', ',', '/']).filter(|part| part.ends_with(":5432"));
        hosts.filter(|host| !host.starts_with(&old.host)).any(|host| {
            psql(&format!("postgres://shardtide@{host}/postgres"), "SELECT pg_is_in_recovery()")
                == "f"
        })
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        kill(Pid::from_raw(self.script.id() as i32), Signal::SIGTERM).ok();
        self.script.wait().ok();
    }
}

impl Server {
    /// Stops its Patroni, its postmaster and all the postmaster's children, and gives their pids.
    fn stop(&self) -> Vec<Pid> {
        let first = |path| fs::read_to_string(path).unwrap().lines().next().unwrap().to_owned();
        let postmaster = first(self.data.join("postmaster.pid"));
        let stop = |pid: &str| {
            let pid = Pid::from_raw(pid.parse().unwrap());
            kill(pid, Signal::SIGSTOP).ok().map(|()| pid)
        };
        let mut pids = Vec::from_iter(stop(&first(self.data.with_extension("pid"))));
        pids.extend(stop(&postmaster));
        let children = Ran::of(Command::new("pgrep").args(["-P", &postmaster])).ok();
        pids.extend(children.lines().filter_map(stop));
        pids
    }

    pub fn kill(&self) -> Fault {
        signal(&self.stop(), Signal::SIGKILL);
        Fault(Box::new(|| ()))
    }

    /// When it thaws, it takes itself for the primary for a while.
    pub fn freeze(&self) -> Fault {
        let pids = self.stop();
        Fault(Box::new(move || signal(&pids, Signal::SIGCONT)))
    }

    /// Coordinators can still reach it, so it has commits that no other server will ever have.
    pub fn cut_off(&self) -> Fault {
        let packets = ["daddr", "saddr"].map(|end| format!("ip {end} {}", self.peer_host));
        let mut firewall = Some(Firewall::dropping("output", &packets).unwrap());
        Fault(Box::new(move || drop(firewall.take())))
    }
}
