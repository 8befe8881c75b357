//! Each change has every holder read back what it holds.

use std::{fs, os::unix::fs::FileExt};

use crate::harness::{Blob, Cluster, eventually, files, nodes};

const TEN_NODES: &str = "--nodes 10 --shards 10 --tolerate 1";

fn rot_does_not_add_up(flags: &str) {
    let cluster = Cluster::up(&format!("{TEN_NODES} {flags}"));
    // Each sliver is long enough to be hit.
    let blobs = [Blob::random(4_000_000)];
    cluster.put(&blobs[0]);
    cluster.await_healed(&blobs);
    for name in nodes(0..4) {
        cluster.rot(&name);
        cluster.change();
        assert!(cluster.count(&name, "sliver_written_bytes", "rebuild") > 0, "{name} is unhealed");
    }
    cluster.read_back(&blobs);
}

#[test]
fn rot_that_nobody_reads_is_healed_by_the_next_change_under_red_stuff() {
    rot_does_not_add_up("--code redstuff --disk-kind flash");
}

#[test]
fn rot_that_nobody_reads_is_healed_by_the_next_change_on_the_grid() {
    rot_does_not_add_up("--code grid --disk-kind flash");
}

/// A large repair's record on a hard disk is all that names its slivers, and lies apart from them.
#[test]
fn rot_in_the_log_is_gone_after_the_next_change() {
    let cluster = Cluster::up("--nodes 4 --shards 4 --tolerate 1 --disk-kind hdd");
    let blobs = [Blob::random(4_000_000)];
    cluster.put(&blobs[0]);
    let newcomers = cluster.replace(&nodes(0..4));
    cluster.change();
    for path in newcomers.iter().flat_map(|it| files(&cluster.process(it).data_dir)) {
        if path.file_name().unwrap().to_string_lossy().starts_with("wal") {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&vec![0x55; file.metadata().unwrap().len() as usize], 0).unwrap();
        }
    }
    cluster.change();
    cluster.kill(&nodes(0..8));
    cluster.start(&newcomers);
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

#[test]
fn holders_read_back_at_the_repair_rate_with_the_margin_whole() {
    let cluster = Cluster::up(TEN_NODES);
    let blobs = Vec::from_iter((0..20).map(|_| Blob::random(1_000_000)));
    blobs.iter().for_each(|blob| _ = cluster.put(blob));
    eventually("every node has all its slivers", || {
        nodes(0..10).iter().all(|it| cluster.count(it, "sliver_written_bytes", "") > 4_000_000)
    });
    let read = || cluster.count("node-1", "disk_read_bytes", "scrub");
    let stored = cluster.gauge("node-1", "stored_bytes", "");
    let newcomer = cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    eventually("only the newcomer is unready", || {
        let status = cluster.status();
        let unready = status.nodes.iter().filter(|it| it.unready_slices > 0);
        status.margin_shards == 1 && unready.map(|it| &it.name).eq(&newcomer)
    });
    // At that rate it would take four minutes, so most is still to come.
    let before = read();
    cluster.let_finish();
    assert!(read() - before >= stored / 2, "{} of {stored}", read() - before);
}
