//! Folders and file systems that are a little unusual.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use crate::{
    fleet_script::{Machine, script},
    harness::{Cluster, Ran, SMALL, eventually, files, isolated},
};

const ODD_NAME: &str = "a%20b?c=d#e&f+g%";

#[test]
fn a_local_cluster_keeps_its_ledger_in_a_folder_of_any_name() {
    let cluster = Cluster::unstarted();
    // Where `%20` would lead, if it were decoded.
    fs::create_dir_all(cluster.path("a b/ledger")).unwrap();
    for name in ["a%20b", ODD_NAME] {
        let up = cluster.run(&format!("local up --detach --dir {name} {SMALL}"));
        let rebuild = cluster.run(&format!("ledger rebuild --dir {name}"));
        cluster.run(&format!("local down --dir {name}"));
        up.ok();
        rebuild.ok();
        assert!(cluster.path(name).join("ledger/ledger.db").exists());
    }
    assert!(files(&cluster.path("a b")).is_empty());
}

#[test]
fn so_does_the_fleets_script() {
    let cluster = Cluster::unstarted();
    // PostgreSQL runs as another user.
    fs::set_permissions(cluster.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    let net = format!("127.251.{}", rand::random::<u8>());
    fs::create_dir(cluster.path("fleet")).unwrap();
    let hosts = format!("{net}.1 ledger\n{net}.2 ledger coordinator\n");
    fs::write(cluster.path("fleet/hosts"), hosts).unwrap();
    for file in ["fleet/secret", "fleet/ledger-password"] {
        cluster.run(&format!("secret {file}")).ok();
    }
    let _machines = [1, 2].map(|it| {
        Machine(script(&cluster, &format!("up fleet {ODD_NAME}{it} {net}.{it}")).spawn().unwrap())
    });
    eventually("the ledger commits", || {
        let (name, join) = (rand::random::<u64>(), "--secret-file fleet/secret --coordinators");
        cluster.run(&format!("token create t{name} {join} {net}.2:7410")).code == 0
    });
}

#[test]
fn a_new_node_refuses_a_file_system_without_fallocate() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::unstarted();
    let disk = cluster.path("disk");
    fs::create_dir(&disk).unwrap();
    cluster.run("secret secret").ok();
    Ran::of(Command::new("mount").args(["-t", "ramfs", "ramfs"]).arg(&disk)).ok();
    // The address is nobody's, so that a node which takes the disk ends too.
    let flags = "--secret-file secret --coordinators 127.0.0.1:7410 --listen 192.0.2.1:7420";
    let (ran, left) = (cluster.run(&format!("node --data-dir disk {flags}")), files(&disk));
    Ran::of(Command::new("umount").arg(&disk)).ok();
    ran.fails(1, "doesn't support fallocate");
    assert!(left.is_empty());
}
