//! The operator's commands, run as an operator would run them.

use std::{
    collections::HashSet,
    io::Write,
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use testkit::history::{Event, Node, Sample};

use crate::{
    programs::{run_within, text},
    recorder::{Recorder, now},
};

const TRY_LATER: i32 = 75;
/// Far longer than any outage that a drill causes.
const TIMEOUT: Duration = Duration::from_secs(60);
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
    pub shards: usize,
    pub tolerate: usize,
    pub margin_shards: i64,
    pub nodes_can_fail: usize,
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

    pub fn status(&self) -> Result<Status> {
        self.ask(&["status"], QUICK)
    }

    pub fn plan(&self) -> Result<Bound> {
        self.ask(&["epoch", "plan"], QUICK)
    }

    pub fn fsck(&self) -> Result<Fsck> {
        self.ask(&["fsck"], TIMEOUT)
    }

    /// Runs a command that is safe to repeat, until it has been done.
    pub fn command(&self, args: &[&str]) -> Result<serde_json::Value> {
        self.ask(args, QUICK)
    }

    /// That is not safe to repeat: a try that gave no answer may have made a token that nobody has.
    pub fn create_token(&self, name: &str, role: &str) -> Result<String> {
        let (create, deadline) =
            (["token", "create", name, "--role", role], Instant::now() + TIMEOUT);
        let mut was_put_off = false;
        loop {
            let why = match self.ask_once::<serde_json::Value>(&create, TIMEOUT) {
                Ok(Some(made)) => {
                    return Ok(made["token"].as_str().context("no token was made")?.into());
                }
                Ok(None) => anyhow!("`shardtide {}` was put off for {TIMEOUT:?}", create.join(" ")),
                Err(refusal) if !was_put_off => return Err(refusal),
                Err(refusal) => refusal,
            };
            if Instant::now() >= deadline {
                return Err(why);
            }
            was_put_off = true;
            self.ask_once::<serde_json::Value>(&["token", "revoke", name], TIMEOUT).ok();
            sleep(Duration::from_millis(100));
        }
    }

    /// Whether `shardtide verify` accepts the certificate, offline, under any of the keys.
    pub fn verify(&self, certificate: &str, keys: &[String]) -> Result<bool> {
        let mut file = tempfile::NamedTempFile::new()?;
        file.write_all(certificate.as_bytes())?;
        for key in keys {
            let mut verify = Command::new(&self.program);
            verify.env("SHARDTIDE_ENDPOINT", "http://127.0.0.1:1");
            verify.arg("verify").arg(file.path()).args(["--key", key]);
            if verify.output()?.status.success() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records the cluster's status, if it gives one at once. Nodes that are as they were in the
    /// one `before` are left out of the record.
    pub fn sample(&self, before: &Status, recorder: &Recorder) -> Option<Status> {
        let asked = now();
        let status = self.ask_once::<Status>(&["status"], QUICK).ok()??;
        let known: HashSet<_> = before.nodes.iter().collect();
        recorder.record(Event::Status(Sample {
            asked,
            answered: now(),
            epoch: status.epoch,
            changing: status.changing,
            bound_seconds: status.change.as_ref().map(|change| change.bound_seconds),
            margin_shards: status.margin_shards,
            nodes_can_fail: status.nodes_can_fail,
            nodes: status.nodes.iter().filter(|node| !known.contains(node)).cloned().collect(),
        }));
        Some(status)
    }

    fn ask<T: DeserializeOwned>(&self, args: &[&str], limit: Duration) -> Result<T> {
        let deadline = Instant::now() + TIMEOUT;
        while Instant::now() < deadline {
            match self.ask_once(args, limit)? {
                Some(answer) => return Ok(answer),
                None => sleep(Duration::from_millis(100)),
            }
        }
        bail!("`shardtide {}` was put off for {TIMEOUT:?}", args.join(" "))
    }

    /// `None` means try later.
    fn ask_once<T: DeserializeOwned>(&self, args: &[&str], limit: Duration) -> Result<Option<T>> {
        let turn = self.gateway.load(Relaxed);
        let mut command = Command::new(&self.program);
        command.args(args).arg("--json");
        command.env("SHARDTIDE_ENDPOINT", &self.access.gateways[turn % self.access.gateways.len()]);
        command.env("SHARDTIDE_TOKEN", &self.access.token);
        command.envs(self.access.ca_file.iter().map(|path| ("SHARDTIDE_CA_FILE", path)));
        let output = run_within(limit, &mut command)?;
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
