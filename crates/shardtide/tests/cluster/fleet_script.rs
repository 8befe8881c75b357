//! `scripts/fleet`, with loopback addresses for machines.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    process::{Child, Command, Stdio},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use crate::harness::{Cluster, eventually};

/// Killing the script would leave its processes behind.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM).ok();
        self.0.wait().ok();
    }
}

#[test]
fn the_ledger_has_tls_and_a_password_that_outlasts_a_change_of_the_join_secret() {
    let cluster = Cluster::unstarted();
    // PostgreSQL runs as another user.
    fs::set_permissions(cluster.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    // No local cluster has addresses that begin 127.255.
    let net = format!("127.255.{}", rand::random::<u8>());
    fs::create_dir(cluster.path("fleet")).unwrap();
    let hosts = format!("{net}.1 ledger\n{net}.2 ledger coordinator\n");
    fs::write(cluster.path("fleet/hosts"), hosts).unwrap();
    for file in ["fleet/secret", "fleet/ledger-password", "new"] {
        cluster.run(&format!("secret {file}")).ok();
    }
    let up = |number| {
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fleet"));
        script.args(["up", "fleet", &format!("data-{number}"), &format!("{net}.{number}")]);
        script.current_dir(cluster.path("")).env("SHARDTIDE", env!("CARGO_BIN_EXE_shardtide"));
        Machine(script.stdout(Stdio::null()).spawn().unwrap())
    };
    let commits = || {
        let (name, join) = (rand::random::<u64>(), "--secret-file fleet/secret --coordinators");
        cluster.run(&format!("token create t{name} {join} {net}.2:7410")).code == 0
    };
    let read = |name| fs::read_to_string(cluster.path(name)).unwrap();

    let (_primary, standby) = (up(1), up(2));
    eventually("the ledger commits", commits);
    drop(standby);
    fs::write(cluster.path("fleet/secret"), read("fleet/secret") + &read("new")).unwrap();
    let _standby = up(2);
    eventually("the ledger commits with the new secret", commits);
    assert!(read("data-2/coordinator.toml").contains("sslmode=verify-full"));
}
