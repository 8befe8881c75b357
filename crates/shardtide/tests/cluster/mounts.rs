//! Nothing is saved into a directory that the next start won't find.

use std::{fs, process::Command};

use crate::{
    fleet_script::Machine,
    harness::{
        Blob, Cluster, Ran, SMALL, SmallDisk, assert_try_later, eventually, files, isolated, nodes,
    },
};

#[test]
fn a_node_whose_data_directory_has_been_covered_takes_no_upload_and_says_so() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    let blobs = [Blob::random(100_000), Blob::random(100_000)];
    cluster.put(&blobs[0]);
    let cover = |name: &String| SmallDisk::mount(&cluster.process(name).data_dir, 1 << 20).unwrap();
    let disks = Vec::from_iter(nodes(0..2).iter().map(cover));
    assert_try_later(cluster.try_put(&blobs[1]).unwrap());
    eventually("they count against f", || cluster.status().margin_shards < 0);
    cluster.assert_logged("node-0", &["a restart won't find it"]);
    cluster.read_back(&blobs[..1]);
    drop(disks);
    eventually("uploads go on", || cluster.try_put(&blobs[1]).unwrap().status().is_success());
}

#[test]
fn a_local_cluster_does_not_start_without_a_disk_that_it_has_had() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    let blobs = [Blob::random(100_000)];
    cluster.put(&blobs[0]);
    let (data, disk) = (cluster.path("cluster/data"), cluster.path("disk"));
    let mount = || Ran::of(Command::new("mount").arg("--bind").args([&disk, &data])).ok();
    let stop_and_unmount = || {
        cluster.local("down").ok();
        Ran::of(Command::new("umount").arg(&data)).ok();
    };
    cluster.local("down").ok();
    fs::rename(&data, &disk).unwrap();
    fs::create_dir(&data).unwrap();
    mount();
    cluster.local("up --detach").ok();
    stop_and_unmount();

    cluster.local("up --detach").fails(1, "none is mounted there now");
    assert!(files(&data).is_empty());
    mount();
    cluster.local("up --detach").ok();
    cluster.read_back(&blobs);
    stop_and_unmount();
}

#[test]
fn the_fleets_script_waits_for_a_disk_that_it_has_had() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::unstarted();
    ["fleet", "data"].iter().for_each(|it| fs::create_dir(cluster.path(it)).unwrap());
    fs::write(cluster.path("fleet/hosts"), "127.0.0.2 coordinator\n127.0.0.3 node\n").unwrap();
    cluster.run("secret fleet/secret").ok();
    let up = || {
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fleet"));
        script.args(["up", "fleet", "data", "127.0.0.3"]).current_dir(cluster.path(""));
        script.env("SHARDTIDE", env!("CARGO_BIN_EXE_shardtide"));
        script.env("XDG_STATE_HOME", cluster.path("state"));
        Machine(script.stderr(fs::File::create(cluster.path("log")).unwrap()).spawn().unwrap())
    };
    let has_started = || cluster.path("data/node-0/identity-0").exists();
    for point in ["data", "data/node-0"].map(|it| cluster.path(it)) {
        fs::remove_dir_all(cluster.path("state")).ok();
        fs::create_dir_all(&point).unwrap();
        let (disk, machine) = (SmallDisk::mount(&point, 16 << 20).unwrap(), up());
        eventually("the node has started", has_started);
        drop((machine, disk));
        // As a new pack does, if it replaces the folder.
        fs::remove_file(cluster.path("fleet/mounts-127.0.0.3")).ok();

        let machine = up();
        let log = || fs::read_to_string(cluster.path("log")).unwrap();
        eventually("it says what it waits for", || log().contains("waiting for a disk"));
        assert!(files(&point).is_empty());
        drop(machine);
        let machine = up();
        eventually("it can be restarted meanwhile", || log().contains("waiting for a disk"));
        let disk = SmallDisk::mount(&point, 16 << 20).unwrap();
        eventually("the node has started", has_started);
        drop((machine, disk));
        fs::remove_file(cluster.path("fleet/mounts-127.0.0.3")).ok();
    }
}

#[test]
fn the_fleets_script_waits_for_a_disk_that_had_its_configuration_too() {
    if !isolated() {
        return;
    }
    let (cluster, fleet) = (Cluster::unstarted(), "/../../scripts/fleet");
    let up = || {
        fs::create_dir_all(cluster.path("srv/fleet")).unwrap();
        let hosts = "127.0.0.2 coordinator\n127.0.0.3 node\n";
        fs::write(cluster.path("srv/fleet/hosts"), hosts).unwrap();
        cluster.run("secret srv/fleet/secret").ok();
        let mut script = Command::new(format!("{}{fleet}", env!("CARGO_MANIFEST_DIR")));
        script.args(["up", "srv/fleet", "srv/data", "127.0.0.3"]).current_dir(cluster.path(""));
        script.env("SHARDTIDE", env!("CARGO_BIN_EXE_shardtide"));
        script.env("XDG_STATE_HOME", cluster.path("state"));
        Machine(script.stderr(fs::File::create(cluster.path("log")).unwrap()).spawn().unwrap())
    };
    let has_started = || cluster.path("srv/data/node-0/identity-0").exists();
    fs::create_dir(cluster.path("srv")).unwrap();
    let (disk, machine) = (SmallDisk::mount(&cluster.path("srv"), 16 << 20).unwrap(), up());
    eventually("the node has started", has_started);
    drop((machine, disk));

    let _machine = up();
    let log = || fs::read_to_string(cluster.path("log")).unwrap();
    eventually("it waits or starts", || log().contains("waiting for a disk") || has_started());
    assert!(!has_started());
}
