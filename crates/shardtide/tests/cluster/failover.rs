//! The ledger's own failure, on the three servers that `scripts/ha-ledger` starts.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use ledger::testing::Postgres;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use parking_lot::Mutex;
use reqwest::Method;
use tempfile::TempDir;

use crate::harness::{Blob, Cluster, Over, Ran, eventually, isolated, nodes, wait_for};

fn psql(url: &str, sql: &str) -> String {
    let mut psql = Command::new("psql");
    Ran::of(psql.env("PGCONNECT_TIMEOUT", "2").args([url, "-Atc", sql])).stdout.trim().into()
}

struct Servers {
    script: Child,
    url: String,
    dir: TempDir,
}

struct Server {
    host: String,
    /// Where its replicas and its etcd are.
    peer_host: String,
    data: PathBuf,
}

impl Servers {
    fn start() -> Servers {
        let dir = TempDir::with_prefix("ha-ledger-").unwrap();
        let mut script =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/ha-ledger"));
        let mut script = script.arg(dir.path()).stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(script.stdout.take().unwrap()).lines().next();
        Servers { url: url.expect("the servers start").unwrap(), script, dir }
    }

    /// Waits until there is one, and Patroni has noted a standby that can take over from it.
    fn primary(&self) -> Server {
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
    fn has_replaced(&self, old: &Server) -> bool {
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

/// Undoes a fault when dropped, so that a test that fails can still clean up.
struct Fault(Box<dyn FnMut()>);

impl Drop for Fault {
    fn drop(&mut self) {
        self.0();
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

    fn kill(&self) -> Fault {
        signal(&self.stop(), Signal::SIGKILL);
        Fault(Box::new(|| ()))
    }

    /// When it thaws, it takes itself for the primary for a while.
    fn freeze(&self) -> Fault {
        let pids = self.stop();
        Fault(Box::new(move || signal(&pids, Signal::SIGCONT)))
    }

    /// Coordinators can still reach it, so it has commits that no other server will ever have.
    fn cut_off(&self) -> Fault {
        let nft = |rules: &str| drop(Ran::of(Command::new("nft").arg(rules)).ok());
        nft(&format!(
            "table ip cut {{ chain out {{ type filter hook output priority 0; \
             ip daddr {0} drop; ip saddr {0} drop; }}; }}",
            self.peer_host
        ));
        Fault(Box::new(move || nft("delete table ip cut")))
    }
}

fn signal(pids: &[Pid], signal: Signal) {
    pids.iter().for_each(|&pid| _ = kill(pid, signal));
}

/// Runs `work` while no upload may fail, no blob that the gateway has looked up may be refused,
/// and no other blob may be denied. Then checks every blob that was saved.
fn under_watch(cluster: &Cluster, work: impl FnOnce(&dyn Fn())) {
    let mut blobs = cluster.fill();
    cluster.read_back(&blobs);
    let (known, over) = (blobs.clone(), AtomicBool::new(false));
    let saved = Mutex::new(vec![known[0].clone()]);
    let repeat = |step: &dyn Fn()| {
        while !over.load(Relaxed) {
            step();
            thread::sleep(Duration::from_millis(30));
        }
    };
    let upload = || {
        let blob = Blob::random(rand::random_range(1..50_000));
        cluster.put(&blob);
        saved.lock().push(blob);
    };
    let read_known = || cluster.read_back(&known[rand::random_range(..3usize)..][..1]);
    let ask_for_newest = || {
        let path = format!("{}/certificate", saved.lock().last().unwrap().path());
        let status = cluster.request(Method::GET, &path).send().unwrap().status();
        assert!(status == 200 || status == 503, "{status} for a certified blob");
    };
    thread::scope(|scope| {
        let _end = Over(&over);
        let steps: [&(dyn Fn() + Sync); 5] =
            [&upload, &upload, &upload, &read_known, &ask_for_newest];
        let editors = steps.map(|step| scope.spawn(move || repeat(step)));
        work(&|| {
            let before = saved.lock().len();
            eventually("uploads go on", || {
                assert!(!editors.iter().any(|editor| editor.is_finished()), "an editor failed");
                saved.lock().len() >= before + 10
            });
        });
    });
    blobs.extend(saved.into_inner());
    blobs.sort_by_key(|blob| blob.id.clone());
    blobs.dedup_by_key(|blob| blob.id.clone());
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

fn survives(fault: fn(&Server) -> Fault) {
    if !isolated() {
        return;
    }
    let servers = Servers::start();
    let cluster = Cluster::up(&format!("--coordinators 2 --ledger {}", servers.url));
    under_watch(&cluster, |uploads_go_on| {
        cluster.replace(&nodes(0..2));
        cluster.begin_held_change();
        let primary = servers.primary();
        uploads_go_on();
        let (fault, began) = (fault(&primary), Instant::now());
        eventually("another server takes over", || servers.has_replaced(&primary));
        uploads_go_on();
        eprintln!("uploads went on after {:.1?}", began.elapsed());
        drop(fault);
        uploads_go_on();
        cluster.let_finish();
    });
}

#[test]
fn the_primary_is_killed() {
    survives(Server::kill);
}

#[test]
fn the_primary_freezes_and_thaws() {
    survives(Server::freeze);
}

#[test]
fn the_primary_is_cut_off_from_its_standbys() {
    survives(Server::cut_off);
}

#[test]
fn a_coordinator_freezes_while_it_holds_the_lock() {
    let db = Postgres::start();
    let cluster = Cluster::up(&format!("--coordinators 2 --ledger {}", db.url()));
    let holding = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'
                   AND backend_xid IS NOT NULL AND state_change < now() - interval '200 ms'";
    under_watch(&cluster, |uploads_go_on| {
        cluster.replace(&nodes(0..2));
        cluster.begin_held_change();
        // One is caught at its first statement, and the other after it has read and written.
        let blocks = [
            ("UPDATE head SET tick = tick", "UPDATE head"),
            ("LOCK documents IN EXCLUSIVE MODE", "INSERT INTO documents"),
        ];
        for (name, (block, statement)) in ["coordinator-0", "coordinator-1"].into_iter().zip(blocks)
        {
            let pids = [Pid::from_raw(cluster.process(name).pid)];
            let holding = format!("{holding} AND query LIKE '%{statement}%'");
            let _frozen = wait_for("it is caught with the lock", || {
                // It queues behind this transaction, so it is frozen at that very statement.
                let block = format!("{block}; SELECT pg_sleep(1)");
                let frozen = thread::scope(|scope| {
                    scope.spawn(|| psql(&db.url(), &block));
                    thread::sleep(Duration::from_millis(700));
                    signal(&pids, Signal::SIGSTOP);
                    Fault(Box::new(move || signal(&pids, Signal::SIGCONT)))
                });
                thread::sleep(Duration::from_millis(400));
                (psql(&db.url(), &holding) == "1").then_some(frozen)
            });
            uploads_go_on();
        }
        uploads_go_on();
        cluster.let_finish();
    });
}
