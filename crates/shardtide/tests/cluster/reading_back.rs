//! Each change has every holder read back what it holds.

use crate::harness::{Blob, Cluster, eventually, nodes};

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
