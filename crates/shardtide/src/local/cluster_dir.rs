//! A local cluster's directory.
//!
//! ```text
//! local.json        its shape, addresses and pids: all that these commands remember
//! cluster.json      the same for scripts, written from it
//! secret, token     the join secret, and an admin's token
//! ledger/           unless the ledger is PostgreSQL
//! config/NAME.toml  written at each start, so that no password is on a command line
//! config/NAME.secret  a node's own secret, renewed at each start
//! data/NAME/
//! mounts            those of these directories that were on disks of their own, if any
//! logs/NAME.log
//! ```

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use protocol::{AccessKey, ClusterId, TokenHash, new_token};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::NamedTempFile;

use super::{
    Shape, mounts,
    pid::{self, Pid},
    ports::{self, Block},
};
use crate::{api::Api, process::cores, roles::secret};

const STATE: &str = "local.json";

/// With so many, no node's code or data is still in a cache when it next wakes.
const CROWDED_NODES_PER_CORE: usize = 30;

/// All that is made here but the logs, which may explain why the rest had to go.
const CONTENTS: [&str; 7] = [STATE, "cluster.json", "secret", "token", "ledger", "config", "data"];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Coordinator,
    Gateway,
    Node,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Role::Coordinator => "coordinator",
            Role::Gateway => "gateway",
            Role::Node => "node",
        }
    }
}

/// Its place in the list gives it its address.
#[derive(Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    /// Of its latest run.
    pub pid: Option<Pid>,
    /// A gateway's, on 127.0.0.1.
    port: Option<u16>,
}

impl Process {
    /// Whether it is alive and will stay so. One that has just been killed is waited out.
    pub async fn is_staying(&self) -> bool {
        let Some(pid) = &self.pid else { return false };
        pid.wait_if_doomed().await;
        pid.is_alive()
    }
}

/// How far the cluster has come. Each stage is on the disk before anything is done that needs it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// No committee has been asked for, so nothing can have been saved.
    New,
    /// One has been asked of this cluster, and may have been formed.
    Founding(ClusterId),
    Founded(ClusterId),
    /// An earlier version made the directory, and kept it only if the cluster had come up.
    #[default]
    FoundedEarlier,
}

/// Tells a directory from its copies. A renamed one keeps its device and inode.
#[derive(Serialize, Deserialize)]
struct Home {
    path: String,
    inode: (u64, u64),
}

impl Home {
    fn at(dir: &Path) -> Result<Home> {
        let metadata = fs::metadata(dir)?;
        Ok(Home { path: dir.display().to_string(), inode: (metadata.dev(), metadata.ino()) })
    }
}

#[derive(Serialize, Deserialize)]
struct State {
    shape: Shape,
    block: Block,
    processes: Vec<Process>,
    #[serde(default)]
    stage: Stage,
    /// Where those processes were started.
    #[serde(default)]
    home: Option<Home>,
}

impl State {
    /// A copy has the original's pids, addresses and secret, and would pass for it.
    fn check_is_no_copy(&self, here: &Home) -> Result<()> {
        let Some(home) = self.home.as_ref().filter(|it| it.inode != here.inode) else {
            return Ok(());
        };
        let (copy, original) = (&here.path, &home.path);
        if let Some(pid) = self.processes.iter().flat_map(|it| &it.pid).find(|it| it.is_alive()) {
            bail!(
                "{copy} is a copy of the cluster that was started in {original}, which is running \
                 (pid {}); stop that, and copy it again",
                pid.number
            );
        }
        let still_there = Home::at(Path::new(original)).is_ok_and(|it| it.inode == home.inode)
            && Path::new(original).join(STATE).exists();
        ensure!(
            self.shape.ledger.is_none() || !still_there,
            "{copy} is a copy of the cluster in {original}, and would change its ledger; if this \
             is to take its place, rename or remove that directory"
        );
        Ok(())
    }
}

/// Other commands on the same directory wait until this is dropped.
pub struct ClusterDir {
    pub dir: PathBuf,
    pub token: String,
    state: State,
    _lock: File,
}

impl ClusterDir {
    pub fn open(dir: &Path) -> Result<ClusterDir> {
        let absent = || format!("there is no cluster in {}", dir.display());
        let (dir, lock) = lock(dir).with_context(absent)?;
        ensure!(dir.join(STATE).exists(), absent());
        ClusterDir::read(dir, lock)
    }

    /// Also says whether it has made the directory.
    pub fn open_or_create(dir: &Path, shape: &Shape) -> Result<(ClusterDir, bool)> {
        fs::create_dir_all(dir).with_context(|| format!("can't create {}", dir.display()))?;
        let (dir, lock) = lock(dir)?;
        if dir.join(STATE).exists() {
            return Ok((ClusterDir::read(dir, lock)?, false));
        }
        if let Some(name) = CONTENTS.iter().find(|name| dir.join(name).exists()) {
            bail!(
                "{} holds no cluster, but has a `{name}` that would be in the way",
                dir.display()
            );
        }
        let (block, home) = (Block::draw()?, Some(Home::at(&dir)?));
        let state =
            State { shape: shape.clone(), block, processes: vec![], stage: Stage::New, home };
        let mut cluster_dir = ClusterDir { dir, token: new_token(), state, _lock: lock };
        cluster_dir.enlist(Role::Coordinator, shape.coordinators.get())?;
        cluster_dir.enlist(Role::Gateway, shape.gateways.get())?;
        cluster_dir.enlist(Role::Node, shape.nodes.get())?;
        for name in ["ledger", "config", "data", "logs"] {
            fs::create_dir_all(cluster_dir.dir.join(name))?;
        }
        secret::create(&cluster_dir.secret_file())?;
        cluster_dir.replace("token", cluster_dir.token.as_bytes())?;
        cluster_dir.save()?;
        Ok((cluster_dir, true))
    }

    fn read(dir: PathBuf, lock: File) -> Result<ClusterDir> {
        let mut state: State =
            serde_json::from_slice(&fs::read(dir.join(STATE))?).with_context(|| {
                format!("{} is damaged, or was made by Shardtide 0.1", dir.join(STATE).display())
            })?;
        let here = Home::at(&dir)?;
        state.check_is_no_copy(&here)?;
        state.home = Some(here);
        let token = fs::read_to_string(dir.join("token")).context("can't read the token")?;
        Ok(ClusterDir { dir, token, state, _lock: lock })
    }

    pub fn shape(&self) -> &Shape {
        &self.state.shape
    }

    pub fn stage(&self) -> Stage {
        self.state.stage
    }

    pub fn reach(&mut self, stage: Stage) -> Result<()> {
        if std::mem::replace(&mut self.state.stage, stage) != stage {
            self.save()?;
            File::open(&self.dir)?.sync_all()?;
        }
        Ok(())
    }

    /// The addresses alone don't tell: the original of a copy has the same.
    pub fn check_has_coordinator(&self) -> Result<()> {
        let is_alive = |at| self.process(at).pid.as_ref().is_some_and(Pid::is_alive);
        ensure!(
            self.all(Role::Coordinator).into_iter().any(is_alive),
            "the coordinator that answers was not started in {}; is that a copy of a running cluster?",
            self.dir.display()
        );
        Ok(())
    }

    pub fn process(&self, index: usize) -> &Process {
        &self.state.processes[index]
    }

    pub fn find(&self, name: &str) -> Result<usize> {
        let found = self.state.processes.iter().position(|process| process.name == name);
        found.with_context(|| format!("no process is called {name}"))
    }

    pub fn all(&self, role: Role) -> Vec<usize> {
        (0..self.state.processes.len()).filter(|&index| self.process(index).role == role).collect()
    }

    /// Names new processes, without starting them.
    pub fn enlist(&mut self, role: Role, count: usize) -> Result<Vec<usize>> {
        let (first, first_number) = (self.state.processes.len(), self.all(role).len());
        ensure!(count <= Block::SIZE - first, "there are addresses for {} processes", Block::SIZE);
        self.state.processes.extend((first_number..first_number + count).map(|number| Process {
            name: format!("{}-{number}", role.name()),
            role,
            pid: None,
            port: None,
        }));
        Ok((first..first + count).collect())
    }

    pub fn started(&mut self, index: usize, pid: Option<Pid>) {
        self.state.processes[index].pid = pid;
    }

    pub fn secret_file(&self) -> PathBuf {
        self.dir.join("secret")
    }

    pub fn log_file(&self, index: usize) -> PathBuf {
        self.dir.join(format!("logs/{}.log", self.process(index).name))
    }

    pub fn data_dir(&self, index: usize) -> PathBuf {
        self.dir.join("data").join(&self.process(index).name)
    }

    pub fn ledger(&self) -> String {
        let embedded = || format!("sqlite://{}/ledger/ledger.db", self.dir.display());
        self.shape().ledger.clone().unwrap_or_else(embedded)
    }

    pub fn addresses(&self, role: Role) -> Vec<String> {
        let address = |index| self.state.block.service(index).to_string();
        self.all(role).into_iter().map(address).collect()
    }

    pub fn coordinators(&self) -> Vec<String> {
        self.addresses(Role::Coordinator)
    }

    fn gateway_ports(&self) -> impl Iterator<Item = u16> {
        self.state.processes.iter().filter_map(|process| process.port)
    }

    pub fn gateways(&self) -> Vec<String> {
        self.gateway_ports().map(|port| format!("http://127.0.0.1:{port}")).collect()
    }

    pub fn s3_endpoints(&self) -> Vec<String> {
        self.gateway_ports().map(|port| format!("http://127.0.0.1:{}", port + 1)).collect()
    }

    pub fn api(&self, gateways: &[String]) -> Result<Api> {
        let urls = gateways.iter().map(|url| Url::parse(url)).collect::<Result<Vec<_>, _>>()?;
        Api::new(&urls, &self.token, None)
    }

    /// Makes ready all that a process needs to start, and gives the path of its configuration.
    pub async fn configure(&mut self, index: usize) -> Result<PathBuf> {
        let own = format!("data/{}", self.process(index).name);
        match self.process(index).role {
            Role::Coordinator => mounts::check_and_note(&self.dir, &["ledger"])?,
            Role::Gateway => {}
            Role::Node => mounts::check_and_note(&self.dir, &["data", &own])?,
        }
        let mut config = toml::Table::new();
        let mut set = |key: &str, value: &dyn ToString| {
            config.insert(key.into(), value.to_string().into());
        };
        set("secret-file", &self.secret_file().display());
        set("name", &self.process(index).name);
        set("listen", &self.state.block.service(index));
        set("metrics", &self.state.block.metrics(index));
        match self.process(index).role {
            Role::Coordinator => {
                let Shape { parameters, auto_epoch, .. } = self.shape();
                set("ledger", &self.ledger());
                set("shards", &parameters.shards);
                set("tolerate", &parameters.tolerate());
                if let Some(code) = &parameters.code_name() {
                    set("code", code);
                }
                set("grid-column", &parameters.grid_column());
                set("stripe-size", &parameters.stripe_size);
                set("repair-rate", &parameters.settings.repair_rate);
                set("dead-after", &humantime::format_duration(parameters.settings.dead_after));
                set("delete-after", &humantime::format_duration(self.shape().delete_after()));
                set("least-grace", &humantime::format_duration(self.shape().least_grace()));
                set("auto-epoch", auto_epoch);
                let settings = parameters.settings(*auto_epoch)?;
                set("read-back-turns", &settings.read_back_turns);
                set("longest-lock", &humantime::format_duration(settings.longest_lock));
                // Left out otherwise, since the last release's program may be given this file.
                if let Some(when) = parameters.settings.read_leases {
                    set("read-leases", &when);
                }
                set("scale-model", &settings.scale_model);
            }
            Role::Gateway => {
                set("coordinators", &self.coordinators().join(","));
                set("coordinators-file", &self.data_dir(index).join("coordinators").display());
                // It doesn't have the machine to itself.
                set("memory", &crate::memory::gateways_share()?.min(4_000_000_000));
                set("s3-domain", &self.shape().s3_domains.s3_domain.join(","));
                set("listen", &format!("127.0.0.1:{}", self.claim_port(index).await?));
            }
            Role::Node => {
                set("secret-file", &self.make_node_secret(index)?.display());
                set("coordinators", &self.coordinators().join(","));
                let before = self.all(Role::Node).partition_point(|&other| other < index);
                match self.shape().rack_size {
                    Some(size) => set("domain", &format!("rack-{}", before / size)),
                    None => set("domain", &self.process(index).name),
                }
                set("data-dir", &self.data_dir(index).display());
                let disk_kind = self.shape().disk_kind.to_possible_value().expect("none is hidden");
                set("disk-kind", &disk_kind.get_name());
                // Threads count against the machine's limit on pids, often 32,768.
                set("threads", &(4 * cores() / self.shape().nodes).clamp(1, cores()));
                set("batch-calls", &(self.shape().nodes.get() >= CROWDED_NODES_PER_CORE * cores()));
            }
        }
        fs::create_dir_all(self.data_dir(index))?;
        let path = self.dir.join(format!("config/{}.toml", self.process(index).name));
        self.draft(config.to_string().as_bytes())?.persist(&path)?;
        Ok(path)
    }

    /// Makes a node's own secret, or brings it up to date with the join secret, and gives its path.
    fn make_node_secret(&self, index: usize) -> Result<PathBuf> {
        let (join, name) = (secret::read(&self.secret_file())?, &self.process(index).name);
        let path = self.dir.join(format!("config/{name}.secret"));
        match path.exists() {
            true => secret::renew_for_node(&join, name, &path)?,
            false => secret::create_for_node(&join, name, &path)?,
        }
        Ok(path)
    }

    /// Gives a gateway the port that it had, or its first.
    async fn claim_port(&mut self, index: usize) -> Result<u16> {
        let Process { name, port, .. } = self.process(index);
        let Some(port) = *port else { return self.claim_new_port(index) };
        ensure!(
            ports::reclaim(&self.dir.join(STATE), port).await?,
            "{name} can't have its ports, {port} and {}; free them, or `local up` will move it",
            port + 1
        );
        Ok(port)
    }

    fn claim_new_port(&mut self, index: usize) -> Result<u16> {
        let port = ports::claim(&self.dir.join(STATE), &Vec::from_iter(self.gateway_ports()))?;
        Ok(*self.state.processes[index].port.insert(port))
    }

    /// Moves the stopped gateways whose ports are another program's now, and says so.
    pub async fn move_ousted_gateways(&mut self) -> Result<()> {
        for index in self.all(Role::Gateway) {
            if let Some(old) = self.process(index).port
                && !self.process(index).is_staying().await
                && !ports::reclaim(&self.dir.join(STATE), old).await?
            {
                let (new, name) = (self.claim_new_port(index)?, &self.process(index).name);
                eprintln!("Warning: {name}'s ports are taken. It has moved from {old} to {new}.");
            }
        }
        Ok(())
    }

    pub fn renew_token(&mut self) -> Result<()> {
        self.token = new_token();
        self.replace("token", self.token.as_bytes())?;
        self.save()
    }

    pub fn save(&self) -> Result<()> {
        let processes = self.state.processes.iter().enumerate().filter_map(|(index, process)| {
            Some(json!({
                "name": process.name,
                "role": process.role,
                "pid": process.pid.as_ref()?.number,
                "data_dir": self.data_dir(index),
                "metrics": format!("http://{}/metrics", self.state.block.metrics(index)),
            }))
        });
        let processes: Vec<_> = processes.collect();
        let secrets = secret::read(&self.secret_file())?;
        let key = AccessKey::of(TokenHash::of(&self.token), secrets.current());
        let s3 = json!({
            "endpoints": self.s3_endpoints(),
            "access_key": key.access_key,
            "secret_key": key.secret_key,
            "region": s3::REGION,
        });
        let (gateways, token) = (self.gateways(), &self.token);
        let public =
            json!({"gateways": gateways, "token": token, "s3": s3, "processes": processes});
        self.replace(STATE, &serde_json::to_vec_pretty(&self.state)?)?;
        self.replace("cluster.json", &serde_json::to_vec_pretty(&public)?)
    }

    /// A file that only its owner can read, and that has no name yet.
    fn draft(&self, contents: &[u8]) -> Result<NamedTempFile> {
        let unwritable = || format!("can't write in {}", self.dir.display());
        let mut file = NamedTempFile::new_in(&self.dir).with_context(unwritable)?;
        file.as_file_mut().write_all(contents).with_context(unwritable)?;
        Ok(file)
    }

    fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        let file = self.draft(contents)?;
        file.as_file().sync_all()?;
        file.persist(self.dir.join(name))?;
        Ok(())
    }

    /// Stops the gateways first and the coordinators last, so that what is in flight can finish.
    pub async fn stop(&self) -> Result<()> {
        let mut stopped = true;
        for role in [Role::Gateway, Role::Node, Role::Coordinator] {
            let pids = self.all(role).into_iter().filter_map(|at| self.process(at).pid.as_ref());
            stopped &= pid::stop(&pids.collect::<Vec<_>>()).await;
        }
        ensure!(stopped, "some processes were killed but haven't ended; is the disk stuck?");
        Ok(())
    }

    /// Undoes the creation of a cluster that never came up, so that other flags can be tried. One
    /// that may have certified something is only stopped.
    pub async fn discard(self) -> Result<()> {
        self.stop().await?;
        if self.stage() != Stage::New {
            eprintln!("The cluster is stopped, and its data stays. `local up` goes on with it.");
            return Ok(());
        }
        for path in CONTENTS.map(|name| self.dir.join(name)) {
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
        Ok(())
    }
}

fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    let lock = File::open(dir)?;
    lock.lock()?;
    Ok((dir.canonicalize()?, lock))
}
