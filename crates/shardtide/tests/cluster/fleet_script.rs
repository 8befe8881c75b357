//! `scripts/fleet`, with loopback addresses for machines.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Child, Command, Stdio},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use protocol::report::Status;

use crate::harness::{Cluster, Ran, eventually, files};

/// Killing the script would leave its processes behind.
pub struct Machine(pub Child);

impl Drop for Machine {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM).ok();
            self.0.wait().ok();
        }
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
        script.env("XDG_STATE_HOME", cluster.path("state"));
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

#[test]
fn a_machine_with_only_nodes_gets_neither_the_join_secret_nor_the_ledgers_password() {
    let cluster = Cluster::unstarted();
    let net = format!("127.253.{}", rand::random::<u8>());
    fs::create_dir(cluster.path("fleet")).unwrap();
    let write = |name, text: String| fs::write(cluster.path(name), text).unwrap();
    write("fleet/hosts", format!("{net}.1 coordinator gateway\n{net}.2 node node rack=r1\n"));
    write("fleet/coordinator.toml", "code = 'redstuff'\nledger = 'sqlite://hunter2.db'\n".into());
    for file in ["fleet/secret", "fleet/ledger-password"] {
        cluster.run(&format!("secret {file}")).ok();
    }
    let script = |args: &str| {
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fleet"));
        script.args(args.split(' ')).current_dir(cluster.path(""));
        script.env("SHARDTIDE", env!("CARGO_BIN_EXE_shardtide"));
        script.env("XDG_STATE_HOME", cluster.path("state"));
        script
    };
    let read = |path: &Path| fs::read_to_string(path).unwrap();
    let pack = || {
        Ran::of(&mut script("pack fleet machines")).ok();
        let mut paths = files(&cluster.path(&format!("machines/{net}.2")));
        paths.sort();
        String::from_iter(paths.iter().map(|path| read(path)))
    };
    let packed = pack();
    assert_eq!(pack(), packed, "the nodes keep their secrets");
    for file in ["secret", "ledger-password", "coordinator.toml"] {
        assert!(!packed.contains(read(&cluster.path("fleet").join(file)).trim()));
    }

    let _machines = [1, 2].map(|number| {
        let mut up = script(&format!("up machines/{net}.{number} data-{number} {net}.{number}"));
        Machine(up.stdout(Stdio::null()).spawn().unwrap())
    });
    let flags = format!("--role admin --secret-file fleet/secret --coordinators {net}.1:7410");
    let token = cluster.run(&format!("token create admin {flags}")).ok();
    let status = format!("status --endpoint http://{net}.1:7400 --token {}", token.trim());
    eventually("they have joined with their own secrets", || {
        let status: Status = cluster.operate(&status).json();
        assert!(status.nodes.iter().all(|node| node.domain == "r1"));
        status.nodes.len() == 2 && status.secret_warnings.is_empty()
    });
}

pub fn script(cluster: &Cluster, args: &str) -> Command {
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fleet"));
    script.args(args.split(' ')).current_dir(cluster.path(""));
    script.env("SHARDTIDE", env!("CARGO_BIN_EXE_shardtide"));
    script.env("XDG_STATE_HOME", cluster.path("state"));
    script
}

#[test]
fn it_neither_empties_its_own_files_nor_ignores_a_setting() {
    let cluster = Cluster::unstarted();
    fs::create_dir_all(cluster.path("machines/s1")).unwrap();
    let write = |name, text| fs::write(cluster.path("machines/s1").join(name), text).unwrap();
    let refuses = |args, why| Ran::of(&mut script(&cluster, args)).fails(1, why);
    write("hosts", "s1 node\n");
    write("node.toml", "threads = 1\n");
    refuses("up machines/s1 machines/s1 s1", "two folders");
    refuses("pack machines/s1 machines", "would be made anew");
    assert_eq!(fs::read(cluster.path("machines/s1/node.toml")).unwrap(), b"threads = 1\n");
    for (setting, why) in [("domain = 'r1'", "rack=NAME"), (" 'metrics'='10.0.0.1:1'", "metrics")] {
        write("node.toml", setting);
        refuses("up machines/s1 data s1", why);
        refuses("pack machines/s1 others", why);
    }
}
