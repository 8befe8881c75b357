//! A local cluster's processes, as `shardtide local` and its `cluster.json` show them.

use std::{collections::HashSet, fs, path::PathBuf};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use reqwest::Url;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::{net::TcpStream, process::Command};

use crate::{
    clerks::S3,
    operator::Access,
    programs::{run, wait_for},
    schedule::{COORDINATORS, DEAD_AFTER, GATEWAYS, Role, Shape, Target},
};

#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    metrics: String,
}

#[derive(Deserialize)]
pub struct Listing {
    #[serde(flatten)]
    pub access: Access,
    pub s3: S3,
    pub processes: Vec<Process>,
}

pub struct Cluster {
    program: PathBuf,
    dir: PathBuf,
    /// The processes that the drill has stopped, or knows to have died.
    stopped: Mutex<HashSet<String>>,
}

impl Cluster {
    pub async fn up(
        program: PathBuf,
        dir: PathBuf,
        shape: Shape,
        repair_rate: u64,
        ledger: Option<&str>,
    ) -> Result<Cluster> {
        let cluster = Cluster { program, dir, stopped: Mutex::default() };
        let Shape { nodes, shards, tolerate } = shape;
        let flags = format!(
            "--detach --nodes {nodes} --shards {shards} --tolerate {tolerate} \
             --gateways {GATEWAYS} --coordinators {COORDINATORS} \
             --repair-rate {}KB --dead-after {DEAD_AFTER:?} --delete-after 0s",
            repair_rate / 1000
        );
        let ledger = ledger.into_iter().flat_map(|url| ["--ledger", url]);
        run(cluster.local("up").args(flags.split(' ')).args(ledger)).await?;
        Ok(cluster)
    }

    pub async fn add(&self, count: usize) -> Result<()> {
        run(self.local("add").arg(count.to_string())).await.map(drop)
    }

    pub fn listing(&self) -> Result<Listing> {
        serde_json::from_slice(&fs::read(self.dir.join("cluster.json"))?).context("cluster.json")
    }

    pub fn find(&self, (role, at): Target) -> Result<Process> {
        let mut theirs = self.listing()?.processes.into_iter().filter(|it| it.role == role);
        theirs.nth(at).with_context(|| format!("cluster.json lacks {role:?} {at}"))
    }

    /// Returns once the process has gone.
    pub async fn stop(&self, process: &Process, signal: Signal) -> Result<()> {
        if process.is_running() {
            self.stopped.lock().insert(process.name.clone());
            process.signal(signal)?;
        }
        wait_for(&format!("{} to end on {signal:?}", process.name), async || !process.is_running())
            .await
    }

    /// Returns once the process listens.
    pub async fn start(&self, process: &Process, environment: &[(&str, &str)]) -> Result<()> {
        run(self.local("start").arg(&process.name).envs(environment.iter().copied())).await?;
        self.stopped.lock().remove(&process.name);
        let address = process.metrics()?;
        let listens = async || TcpStream::connect(&address).await.is_ok();
        wait_for(&format!("{} to listen", process.name), listens).await
    }

    /// The processes that have ended by themselves since the last call.
    pub fn newly_dead(&self) -> Result<Vec<String>> {
        // Locked first, so that a listing from before a start is never judged after it.
        let mut stopped = self.stopped.lock();
        let gone = self.listing()?.processes.into_iter().filter(|it| !it.is_running());
        Ok(gone.map(|it| it.name).filter(|name| stopped.insert(name.clone())).collect())
    }

    fn local(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(["local", verb, "--dir"]).arg(&self.dir);
        command
    }
}

impl Process {
    pub fn pid(&self) -> Result<Pid> {
        self.pid.and_then(Pid::from_raw).with_context(|| format!("{} has no pid", self.name))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        kill_process(self.pid()?, signal).with_context(|| format!("can't signal {}", self.name))
    }

    /// The address that its packets come from.
    pub fn host(&self) -> Result<String> {
        if self.role == Role::Gateway { Ok("127.0.0.1".into()) } else { Ok(self.metrics()?.0) }
    }

    fn metrics(&self) -> Result<(String, u16)> {
        let url = Url::parse(&self.metrics)?;
        url.host_str().map(str::to_owned).zip(url.port()).context("a metrics URL without a port")
    }

    /// The first process of the drill's namespace reaps orphans, so none lingers as a zombie.
    fn is_running(&self) -> bool {
        self.pid().is_ok_and(|pid| rustix::process::test_kill_process(pid).is_ok())
    }
}
