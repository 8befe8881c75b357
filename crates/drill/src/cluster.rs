//! A local cluster's processes, as `shardtide local` and its `cluster.json` show them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::{fs::FileExt, process::CommandExt},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Deserializer};
use testkit::{
    fault::{Kind, Role},
    history::Event,
};

use crate::{
    operator::{Access, Operator},
    programs::{run, wait_for},
    recorder::{Recorder, now},
};

/// For a signal to take effect, or a process to listen.
const TIMEOUT: Duration = Duration::from_secs(30);

/// `cluster.json`.
#[derive(Clone, Deserialize)]
pub struct Listing {
    pub gateways: Vec<String>,
    pub token: String,
    pub s3: S3,
    pub processes: Vec<Process>,
}

#[derive(Clone, Deserialize)]
pub struct S3 {
    pub endpoints: Vec<String>,
    pub access_key: String,
    pub secret_key: String,
    pub region: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    /// 0 if it has never started.
    #[serde(deserialize_with = "zero_if_null")]
    pub pid: i32,
    pub data_dir: PathBuf,
    pub metrics: String,
}

/// Stops and starts processes, and records each such fault.
pub struct Cluster {
    program: PathBuf,
    dir: PathBuf,
    pub recorder: Arc<Recorder>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The faults that have been recorded, and not yet as healed.
    faults: BTreeSet<(String, Kind)>,
    /// Every process that has ever had one.
    harmed: BTreeSet<String>,
    /// Those that were stopped on purpose, or are known to have died.
    stopped: BTreeSet<String>,
    /// Those that run in a Unix group of their own.
    groups: BTreeMap<String, u32>,
}

/// The faults that end when the process runs again.
const ENDED_BY_A_START: [Kind; 5] =
    [Kind::Kill, Kind::Restart, Kind::Freeze, Kind::Wipe, Kind::Rollback];

impl Cluster {
    /// Starts nothing yet.
    pub fn new(program: PathBuf, dir: PathBuf, recorder: Arc<Recorder>) -> Cluster {
        Cluster { program, dir, recorder, state: Mutex::default() }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The program, pointed at this cluster if that exists.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        if let Ok(Listing { gateways, token, .. }) = self.listing() {
            command.env("SHARDTIDE_ENDPOINT", gateways.join(",")).env("SHARDTIDE_TOKEN", token);
        }
        command
    }

    /// `shardtide local` with these arguments, which have spaces between them.
    pub fn local(&self, args: &str) -> Command {
        let mut command = self.command();
        command.arg("local").args(args.split_whitespace()).arg("--dir").arg(&self.dir);
        command
    }

    pub fn operator(&self) -> Result<Operator> {
        Ok(Operator::new(self.program.clone(), self.listing()?.access()))
    }

    /// Starts empty nodes, and returns their names.
    pub fn add(&self, count: usize) -> Result<Vec<String>> {
        Ok(run(&mut self.local(&format!("add {count}")))?.lines().map(String::from).collect())
    }

    pub fn listing(&self) -> Result<Listing> {
        serde_json::from_slice(&fs::read(self.dir.join("cluster.json"))?).context("cluster.json")
    }

    pub fn process(&self, name: &str) -> Result<Process> {
        let mut all = self.listing()?.processes.into_iter();
        all.find(|it| it.name == name).with_context(|| format!("cluster.json lacks {name}"))
    }

    pub fn kill(&self, names: &[String]) -> Result<()> {
        self.signal(names, Kind::Kill, Signal::KILL)
    }

    pub fn terminate(&self, names: &[String]) -> Result<()> {
        self.signal(names, Kind::Restart, Signal::TERM)
    }

    pub fn freeze(&self, names: &[String]) -> Result<()> {
        self.signal(names, Kind::Freeze, Signal::STOP)
    }

    pub fn thaw(&self, names: &[String]) -> Result<()> {
        let processes = self.processes(names)?;
        processes.iter().try_for_each(|process| process.signal(Signal::CONT))?;
        names.iter().for_each(|name| self.end_fault(name, Kind::Freeze));
        wait_for("processes to thaw", TIMEOUT, || processes.iter().all(Process::is_running))
    }

    pub fn start(&self, names: &[String]) -> Result<()> {
        self.start_with(names, &[])
    }

    /// Starts processes with more in their environment. Returns once they listen.
    pub fn start_with(&self, names: &[String], environment: &[(&str, &str)]) -> Result<()> {
        let mut by_group = BTreeMap::<_, Vec<&str>>::new();
        for name in names {
            by_group.entry(self.group(name)).or_default().push(name);
        }
        for (group, names) in by_group {
            let mut start = self.local(&format!("start {}", names.join(" ")));
            group.into_iter().for_each(|group| _ = start.gid(group));
            run(start.envs(environment.iter().copied()))?;
        }
        for process in self.processes(names)? {
            let settled =
                || TcpStream::connect(process.metrics_address()).is_ok() || !process.is_alive();
            wait_for(&format!("{} to listen", process.name), TIMEOUT, settled)?;
            self.note_started(&process.name);
        }
        Ok(())
    }

    /// Takes note of the processes that some other command has started, such as `ledger rebuild`.
    pub fn adopt_started(&self) -> Result<()> {
        let stopped = self.state.lock().stopped.clone();
        for process in self.listing()?.processes {
            if stopped.contains(&process.name) && process.is_running() {
                self.note_started(&process.name);
            }
        }
        Ok(())
    }

    /// Restarts a process in a Unix group of its own, by which a firewall can tell its packets.
    /// That takes root.
    pub fn move_to_own_group(&self, name: &str) -> Result<()> {
        const FIRST_GROUP: u32 = 61_000;
        let mut state = self.state.lock();
        let group = FIRST_GROUP + state.groups.len() as u32;
        state.groups.entry(name.into()).or_insert(group);
        drop(state);
        self.terminate(&[name.into()]).and_then(|()| self.start(&[name.into()]))
    }

    pub fn group(&self, name: &str) -> Option<u32> {
        self.state.lock().groups.get(name).copied()
    }

    pub fn begin_fault(&self, process: &Process, kind: Kind) {
        let (mut state, name) = (self.state.lock(), process.name.clone());
        state.harmed.insert(name.clone());
        if state.faults.insert((name.clone(), kind)) {
            self.recorder.record(Event::Fault { at: now(), name, role: process.role, kind });
        }
    }

    pub fn end_fault(&self, name: &str, kind: Kind) {
        if self.state.lock().faults.remove(&(name.into(), kind)) {
            self.recorder.record(Event::Healed { at: now(), name: name.into(), kind });
        }
    }

    pub fn was_harmed(&self, name: &str) -> bool {
        self.state.lock().harmed.contains(name)
    }

    /// Records the processes that have ended by themselves since the last call.
    pub fn record_deaths(&self) -> Result<()> {
        // Locked first, so that a listing from before a start is never judged after it.
        let mut state = self.state.lock();
        for process in self.listing()?.processes {
            if process.pid != 0 && !process.is_alive() && state.stopped.insert(process.name.clone())
            {
                self.recorder.record(Event::Crashed { name: process.name, how: "it ended".into() });
            }
        }
        Ok(())
    }

    /// A panic may end only a task, and leave its process looking well.
    pub fn record_panics(&self) -> Result<()> {
        for Process { name, .. } in self.listing()?.processes {
            let log = fs::read(self.dir.join(format!("logs/{name}.log")))?;
            let log = String::from_utf8_lossy(&log);
            if let Some(line) = log.lines().find(|line| line.contains("panicked at")) {
                self.recorder.record(Event::Crashed { name, how: line.into() });
            }
        }
        Ok(())
    }

    fn processes(&self, names: &[String]) -> Result<Vec<Process>> {
        names.iter().map(|name| self.process(name)).collect()
    }

    /// Signals all as nearly at once as it can, and returns when that has taken effect.
    fn signal(&self, names: &[String], kind: Kind, signal: Signal) -> Result<()> {
        let (processes, ends) = (self.processes(names)?, signal != Signal::STOP);
        for process in &processes {
            let mut state = self.state.lock();
            let expected = !state.stopped.contains(&process.name);
            ensure!(process.is_alive() || !expected, "{} ended by itself", process.name);
            state.stopped.extend(ends.then(|| process.name.clone()));
            drop(state);
            self.begin_fault(process, kind);
            process.signal(signal)?;
        }
        let taken = |it: &Process| if ends { !it.is_alive() } else { !it.is_running() };
        wait_for(&format!("{signal:?} to take effect"), TIMEOUT, || processes.iter().all(taken))
    }

    fn note_started(&self, name: &str) {
        self.state.lock().stopped.remove(name);
        ENDED_BY_A_START.into_iter().for_each(|kind| self.end_fault(name, kind));
    }
}

impl Listing {
    /// A gateway's host and port.
    pub fn address(&self, gateway: usize) -> &str {
        self.gateways[gateway].trim_start_matches("http://")
    }

    pub fn access(&self) -> Access {
        Access { gateways: self.gateways.clone(), token: self.token.clone(), ca_file: None }
    }

    pub fn names(&self, role: Role) -> Vec<String> {
        self.processes.iter().filter(|it| it.role == role).map(|it| it.name.clone()).collect()
    }
}

impl Process {
    pub fn is_alive(&self) -> bool {
        self.state().is_some()
    }

    pub fn is_running(&self) -> bool {
        self.state().is_some_and(|state| state != 'T')
    }

    /// The address that its packets come from. Gateways share theirs.
    pub fn host(&self) -> &str {
        match self.role {
            Role::Gateway => "127.0.0.1",
            _ => self.metrics_address().split(':').next().unwrap_or_default(),
        }
    }

    pub fn read_metrics(&self) -> Result<String> {
        let (mut socket, mut page) = (TcpStream::connect(self.metrics_address())?, String::new());
        socket.set_read_timeout(Some(Duration::from_secs(5)))?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        socket.read_to_string(&mut page)?;
        Ok(page)
    }

    fn metrics_address(&self) -> &str {
        self.metrics.split('/').nth(2).unwrap_or_default()
    }

    /// One that has ended is passed over.
    fn signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.is_alive()) else { return Ok(()) };
        kill_process(pid, signal).with_context(|| format!("can't signal {}", self.name))
    }

    /// As `ps` shows it; `None` once its last thread has ended.
    fn state(&self) -> Option<char> {
        // Its pid may be a stranger's by now. A process that is ending has no command line, and
        // could lose it between two reads, which would leave a piece that passes for a stranger's.
        let mut command = [0; 4096];
        let file = fs::File::open(format!("/proc/{}/cmdline", self.pid)).ok()?;
        let len = file.read_at(&mut command, 0).ok()?;
        let command = String::from_utf8_lossy(&command[..len]);
        let config = self.data_dir.ancestors().nth(2)?.join(format!("config/{}.toml", self.name));
        if !command.is_empty() && !command.contains(config.to_str()?) {
            return None;
        }
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).ok()?;
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        fields[0].chars().next().filter(|&state| state != 'Z' || fields[17] != "1")
    }
}

fn zero_if_null<'de, D: Deserializer<'de>>(from: D) -> Result<i32, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or(0))
}
