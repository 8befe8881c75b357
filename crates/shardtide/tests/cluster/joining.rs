//! Nodes that start on the wrong disk, or under another's name.

use std::{
    fs::{self, File},
    process::Command,
    thread::sleep,
};

use crate::harness::{
    Blob, Cluster, DEAD_AFTER, Ran, Running, SMALL, SmallDisk, eventually, files, isolated, nodes,
};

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
    cluster
        .run("secret node host-1 cluster/config/host-1.secret --secret-file cluster/secret")
        .ok();

    let directory = cluster.path("disk-1");
    cluster.run(&start).fails(1, "whether a disk is mounted on disk-1");
    fs::create_dir(&directory).unwrap();
    // As systemd does for `ReadWritePaths`.
    Ran::of(Command::new("mount").arg("--bind").args([&directory, &directory])).ok();
    cluster.run(&start).fails(1, "no disk is mounted on disk-1");
    Ran::of(Command::new("umount").arg(&directory)).ok();
    assert!(files(&directory).is_empty() && cluster.status().nodes.len() == 4);

    let _disk = SmallDisk::mount(&directory, 1 << 20).unwrap();
    let _node = Running::of(&mut cluster.command(&start));
    eventually("it has joined", || cluster.status().nodes.len() == 5);
}

/// Starts another process as node-0, with a directory, a log and ports of its own. Gives its
/// address.
fn start_duplicate(cluster: &Cluster, flags: &str) -> (Running, String) {
    let host = cluster.node("node-0").host().to_owned();
    let args = format!(
        "node --config cluster/config/node-0.toml --data-dir other --listen {host}:7420 \
         --metrics {host}:7520 {flags}"
    );
    let log = File::create(cluster.path("other.log")).unwrap();
    (Running::of(cluster.command(&args).stderr(log)), format!("{host}:7420"))
}

fn await_refusal(cluster: &Cluster) {
    let log = || fs::read_to_string(cluster.path("other.log")).unwrap();
    eventually("it says why", || log().contains("another node called node-0 is running at"));
}

#[test]
fn a_newcomer_does_not_turn_out_a_living_node_of_its_name() {
    let cluster = Cluster::up(SMALL);
    let mut blobs = cluster.fill();
    let address = cluster.node("node-0").address;
    // No upload can do without node-0 now.
    cluster.kill(&nodes(1..2));
    // The second is a clone of its machine.
    for flags in [String::new(), format!("--advertise {address}")] {
        cluster.under_load(&mut blobs, |traffic| {
            let _duplicate = start_duplicate(&cluster, &flags);
            await_refusal(&cluster);
            sleep(DEAD_AFTER);
            traffic.go_on();
        });
        assert!(cluster.process("node-0").is_alive());
        assert_eq!(cluster.node("node-0").address, address);
    }
}

#[test]
fn a_wiped_node_joins_without_waiting_to_be_dead_and_so_does_its_old_directory() {
    let cluster = Cluster::unstarted();
    cluster.local(&format!("up --detach --dead-after 10m {SMALL}")).ok();
    let (blobs, directory) = (cluster.fill(), cluster.path("original"));
    cluster.snapshot("node-0", &directory);
    cluster.wipe(&nodes(0..1));
    cluster.start(&nodes(0..1));
    cluster.await_healed(&blobs);
    cluster.swap_disk("node-0", &directory);
    cluster.start(&nodes(0..1));
    cluster.await_healed(&blobs);
}

#[test]
fn an_empty_directory_gets_the_name_of_a_dead_node_and_gives_it_back() {
    let cluster = Cluster::up(SMALL);
    let blobs = Vec::from_iter((0..20).map(|_| Blob::random(3_000_000)));
    blobs.iter().for_each(|blob| drop(cluster.put(blob)));
    cluster.await_healed(&blobs);
    cluster.operate("repair-rate 20KB").ok();
    let original = cluster.node("node-0").address;
    let (mut duplicate, elsewhere) = start_duplicate(&cluster, "");
    await_refusal(&cluster);

    cluster.kill(&nodes(0..1));
    eventually("it has the name", || cluster.node("node-0").address == elsewhere);
    cluster.start(&nodes(0..1));
    eventually("it is turned out", || duplicate.0.try_wait().unwrap().is_some());

    // As systemd would. Its directory is no longer new.
    let _again = start_duplicate(&cluster, "");
    await_refusal(&cluster);
    assert_eq!(cluster.node("node-0").address, original);
    cluster.await_healed(&blobs);
}
