//! Each change has every holder read back what it holds.

use std::{fs, os::unix::fs::FileExt};

use protocol::{
    Code, Lease, Shard, Slice, Stripe,
    fleet::{Turn, Turns},
    report::Status,
};
use serde_json::Value;

use crate::harness::{Blob, Cluster, eventually, files, is_on_the_grid, nodes};

also_on_red_stuff!(holders_read_back_at_the_repair_rate_with_the_margin_whole);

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
    // Either way a node stores 4.7 MB.
    let count = if is_on_the_grid() { 30 } else { 20 };
    let blobs = Vec::from_iter((0..count).map(|_| Blob::random(1_000_000)));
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

/// The bytes of the slivers that the cluster's ID deals to the nth of eight turns.
fn dealt_to_turn(nth: u32, stripes: &[Stripe], status: &Status) -> u64 {
    let code = Code::grid(status.shards, status.tolerate, status.grid_column.unwrap()).unwrap();
    let turn = Turn { cluster: status.cluster, start: nth << 29, of: Turns(8) };
    let dealt = |stripe: &Stripe| {
        let slices = (0..status.shards as u16)
            .map(|it| Slice { volume: stripe.id.volume, shard: Shard(it) });
        let slivers = slices.filter(|&it| turn.covers(it, Lease::of(stripe.id).block)).count();
        (slivers * stripe.layout(code).stored_len() / code.shards()) as u64
    };
    stripes.iter().map(dealt).sum()
}

/// With one lease, a turn's share is an eighth only to within a few points. That the shares even out
/// is shown by `a_turn_of_an_archive_is_an_eighth_of_each_disk`.
#[test]
fn the_archive_reads_an_eighth_in_each_change_and_dates_a_blob_after_eight() {
    let cluster = Cluster::up("--nodes 14 --profile archive --disk-kind flash");
    let blobs = Vec::from_iter((0..4).map(|_| Blob::random(20_000_000)));
    let certified = blobs.iter().flat_map(|blob| cluster.put(blob).certificate.stripes);
    let stripes = Vec::from_iter(certified.map(|it| it.stripe));
    let sum =
        |name, label| nodes(0..14).iter().map(|it| cluster.count(it, name, label)).sum::<u64>();
    let is_dated = || {
        let stat: Value = cluster.operate(&format!("stat {}", blobs[0].id)).json();
        stat["last_checked"].is_string()
    };
    let mut read = vec![sum("disk_read_bytes", "scrub")];
    for _ in 0..8 {
        assert!(!is_dated());
        cluster.change();
        read.push(sum("disk_read_bytes", "scrub"));
    }
    let stored = sum("sliver_written_bytes", "");
    for (nth, pair) in (0..).zip(read.windows(2)) {
        let (read, dealt) = (pair[1] - pair[0], dealt_to_turn(nth, &stripes, &cluster.status()));
        assert!(read <= dealt + stored / 200, "turn {nth} read {read} for {dealt}, of {stored}");
    }
    assert!(read[8] - read[0] >= stored && is_dated(), "{read:?} of {stored}");
}

#[test]
fn rot_that_nobody_reads_is_healed_by_the_next_turn() {
    let cluster = Cluster::up("--nodes 14 --profile archive --read-back-turns 2 --disk-kind flash");
    let blobs = Vec::from_iter((0..4).map(|_| Blob::random(20_000_000)));
    blobs.iter().for_each(|blob| _ = cluster.put(blob));
    cluster.await_healed(&blobs);
    for name in nodes(0..4) {
        cluster.rot(&name);
        cluster.change();
        let found = cluster.count(&name, "rotten_slivers", "");
        assert!(found > 0 && cluster.fsck().degraded == 0);
        assert_eq!(cluster.count(&name, "rotten_slivers", ""), found, "the change left some");
    }
    cluster.read_back(&blobs);
}

#[test]
fn only_a_scale_model_gets_more_turns_than_its_f_allows_and_a_rebuild_keeps_them() {
    let unsound = format!("{TEN_NODES} --read-back-turns 8");
    Cluster::unstarted().local(&format!("up --detach {unsound}")).fails(2, "1 at most with f = 1");
    let real = Cluster::up(TEN_NODES);
    real.run("settings read-back-turns 2").fails(1, "--scale-model");
    assert!(!real.status().scale_model && real.status().read_back_turns == 1);
    drop(real);

    let model = Cluster::up(&format!("{unsound} --scale-model"));
    model.put(&Blob::random(1000));
    model.operate("settings read-back-turns 4").ok();
    model.local("down").ok();
    fs::remove_dir_all(model.path("cluster/ledger")).unwrap();
    model.run("ledger rebuild --dir cluster --abandon-fragments").ok();
    model.await_finish();
    assert!(model.run("status").ok().contains("in 4 turns, a scale model"));
    assert!(model.run("epoch plan").ok().contains("1/4 of the slivers"));
}
