//! The operator's commands, run as an operator would run them.

use std::{
    collections::HashSet,
    io::Write,
    path::PathBuf,
    process::Stdio,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::{
    process::Command,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    history::{Event, Node, Recorder, Sample, now},
    programs::text,
};

const TRY_LATER: i32 = 75;
/// Far longer than any outage that a drill causes.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long a quick command gets before it is tried on another gateway, in case one is frozen.
const QUICK: Duration = Duration::from_secs(2);

/// How to reach a cluster.
#[derive(Clone, Debug, Deserialize, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Access {
    /// A gateway's URL, or several with commas
    #[arg(long = "endpoint", env = "SHARDTIDE_ENDPOINT", value_name = "URL")]
    #[arg(required = true, value_delimiter = ',')]
    pub gateways: Vec<String>,
    /// Other users can see flags, so prefer the variable, or --config
    #[arg(long, env = "SHARDTIDE_TOKEN", hide_env_values = true)]
    pub token: String,
    /// The authority that signed the gateways' HTTPS certificates, if it isn't a public one
    #[arg(long, env = "SHARDTIDE_CA_FILE", value_name = "FILE.pem")]
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Status {
    pub epoch: u64,
    pub changing: bool,
    pub change: Option<Bound>,
    pub public_keys: Vec<String>,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Bound {
    pub bound_seconds: f64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Fsck {
    pub blobs: u64,
    pub degraded: u64,
    pub unreadable: u64,
}

pub struct Operator {
    program: PathBuf,
    access: Access,
    /// Counts up to the next gateway whenever one fails.
    gateway: AtomicUsize,
}

impl Operator {
    pub fn new(program: PathBuf, access: Access) -> Operator {
        Operator { program, access, gateway: 0.into() }
    }

    pub async fn status(&self) -> Result<Status> {
        self.ask(&["status"], QUICK).await
    }

    pub async fn plan(&self) -> Result<Bound> {
        self.ask(&["epoch", "plan"], QUICK).await
    }

    pub async fn fsck(&self) -> Result<Fsck> {
        self.ask(&["fsck"], PATIENCE).await
    }

    /// Runs a command that is safe to repeat, until it has been done.
    pub async fn order(&self, args: &[&str]) -> Result<()> {
        self.ask::<serde_json::Value>(args, QUICK).await.map(drop)
    }

    /// Whether `shardtide verify` accepts the certificate, offline, under any of the keys.
    pub async fn verify(&self, certificate: &str, keys: &[String]) -> Result<bool> {
        let mut file = tempfile::NamedTempFile::new()?;
        file.write_all(certificate.as_bytes())?;
        for key in keys {
            let mut verify = Command::new(&self.program);
            verify.arg("verify").arg(file.path()).args(["--key", key]);
            if verify.output().await?.status.success() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records the cluster's status at this interval, and publishes the latest.
    pub async fn follow(
        &self,
        every: Duration,
        recorder: &Recorder,
        latest: &watch::Sender<Status>,
    ) -> ! {
        let mut known = HashSet::new();
        loop {
            let asked = now();
            if let Ok(Some(status)) = self.ask_once::<Status>(&["status"], QUICK).await {
                recorder.record(Event::Status(Sample {
                    asked,
                    answered: now(),
                    epoch: status.epoch,
                    changing: status.changing,
                    bound_seconds: status.change.as_ref().map(|change| change.bound_seconds),
                    nodes: status.nodes.iter().filter(|&n| !known.contains(n)).cloned().collect(),
                }));
                known = status.nodes.iter().cloned().collect();
                latest.send_replace(status);
            }
            sleep(every).await;
        }
    }

    async fn ask<T: DeserializeOwned>(&self, args: &[&str], limit: Duration) -> Result<T> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            match self.ask_once(args, limit).await? {
                Some(answer) => return Ok(answer),
                None => sleep(Duration::from_millis(100)).await,
            }
        }
        bail!("`shardtide {}` was put off for {PATIENCE:?}", args.join(" "))
    }

    /// `None` means try later.
    async fn ask_once<T: DeserializeOwned>(
        &self,
        args: &[&str],
        limit: Duration,
    ) -> Result<Option<T>> {
        let turn = self.gateway.load(Relaxed);
        let mut command = Command::new(&self.program);
        command.args(args).arg("--json").stdin(Stdio::null()).kill_on_drop(true);
        command.env("SHARDTIDE_ENDPOINT", &self.access.gateways[turn % self.access.gateways.len()]);
        command.env("SHARDTIDE_TOKEN", &self.access.token);
        command.envs(self.access.ca_file.iter().map(|path| ("SHARDTIDE_CA_FILE", path)));
        let output = timeout(limit, command.output()).await.ok().transpose()?;
        let Some(output) = output.filter(|output| output.status.code() != Some(TRY_LATER)) else {
            self.gateway.fetch_max(turn + 1, Relaxed);
            return Ok(None);
        };
        // The exit code alone doesn't say: `fsck` answers and fails when it finds damage.
        let complaint = || format!("`shardtide {}`: {}", args.join(" "), text(&output.stderr));
        ensure!(output.status.success() || args == ["fsck"], complaint());
        serde_json::from_slice(&output.stdout).with_context(complaint).map(Some)
    }
}
