//! Nodes that start on the wrong disk, or under another's name.

use std::{fs, process::Command};

use crate::harness::{Cluster, Ran, Running, SMALL, SmallDisk, eventually, files, isolated};

#[test]
fn the_unit_starts_no_node_whose_disk_is_not_mounted() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    let unit = include_str!("../../../../deploy/shardtide-node@.service");
    let start = unit.split_once("ExecStart=/usr/local/bin/shardtide").unwrap().1;
    let start = start.split_once("Restart=").unwrap().0.replace('\\', "");
    let start =
        start.replace("/etc/shardtide/", "cluster/config/").replace("node.toml", "node-0.toml");
    let start = start.replace("/srv/shardtide/", "disk-").replace("%H", "host").replace("%i", "1");
    let start = start.replace("0.0.0.0", "127.0.0.1");

    let folder = cluster.path("disk-1");
    cluster.run(&start).fails(1, "whether a disk is mounted on disk-1");
    fs::create_dir(&folder).unwrap();
    // As systemd does for `ReadWritePaths`.
    Ran::of(Command::new("mount").arg("--bind").args([&folder, &folder])).ok();
    cluster.run(&start).fails(1, "no disk is mounted on disk-1");
    Ran::of(Command::new("umount").arg(&folder)).ok();
    assert!(files(&folder).is_empty() && cluster.status().nodes.len() == 4);

    let _disk = SmallDisk::mount(&folder, 1 << 20);
    let _node = Running::of(&mut cluster.command(&start));
    eventually("it has joined", || cluster.status().nodes.len() == 5);
}
