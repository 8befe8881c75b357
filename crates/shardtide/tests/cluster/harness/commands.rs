//! Other programs, while they run and when they have ended.

use std::{
    env,
    path::Path,
    process::{Child, Command, Output},
};

use serde::de::DeserializeOwned;

use super::Cluster;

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

/// Runs a script that stops at the first failure, with every tool pointed at the cluster.
/// The AWS CLI goes through the first gateway, and rclone through the last.
#[track_caller]
pub fn shell(cluster: &Cluster, script: &str) -> String {
    let s3 = cluster.listing().s3;
    let program = Path::new(env!("CARGO_BIN_EXE_shardtide"));
    let path = format!("{}:{}", program.parent().unwrap().display(), env::var("PATH").unwrap());
    let settings = [
        ("AWS_ENDPOINT_URL", &s3.endpoints[0]),
        ("AWS_ACCESS_KEY_ID", &s3.access_key),
        ("AWS_SECRET_ACCESS_KEY", &s3.secret_key),
        ("AWS_DEFAULT_REGION", &s3.region),
        ("RCLONE_S3_ENDPOINT", s3.endpoints.last().unwrap()),
    ];
    let mut bash = Command::new("bash");
    bash.args(["-euxo", "pipefail", "-c", script]).current_dir(cluster.path(""));
    bash.envs(cluster.command("").get_envs().map(|(name, value)| (name, value.unwrap())));
    bash.envs(settings);
    bash.env("PATH", path).env("CLUSTER", cluster.path("cluster")).env("no_proxy", "*");
    // The tester's own settings are to play no part.
    bash.env("AWS_CONFIG_FILE", cluster.path("aws-config")).env("RCLONE_CONFIG", "/dev/null");
    Ran::of(bash.env_remove("AWS_PROFILE").env_remove("AWS_CA_BUNDLE")).ok()
}
