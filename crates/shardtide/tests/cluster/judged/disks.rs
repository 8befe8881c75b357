//! Disks that go back, rot, lose files or hang.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    process::Command,
    thread::{self, sleep},
    time::Duration,
};

use drill::{
    clients::{read, upload},
    faults::{
        disk::{READS, Tracer},
        network::Firewall,
    },
};
use rand::seq::SliceRandom;
use testkit::{
    fault::Kind,
    history::{Blob, Conditions, Manner, Request, Span},
};

use super::eventually;
use crate::harness::{Judged, Ran, Running, dice, draw, files, isolated, pause, within};

also_on_red_stuff!(
    a_disk_whose_reads_hang_counts_against_f,
    a_leaver_and_a_helper_lose_index_files,
    a_leaver_and_a_helper_rot_and_then_others_lose_files,
    an_old_disk_and_an_empty_one_arrive_in_a_change,
    ranges_are_exact_through_a_change_with_f_shards_harmed_and_then_with_2f,
    when_everything_rots_no_wrong_byte_is_sent_and_no_process_dies,
    wiped_nodes_count_against_f_under_load,
    wiped_nodes_heal_through_a_narrow_network_that_loses_packets
);

#[derive(Clone, Copy)]
enum Wreck {
    Delete,
    Truncate,
    Zero,
}

const WRECKS: [Wreck; 3] = [Wreck::Delete, Wreck::Truncate, Wreck::Zero];

/// In the order in which they were made. A `kind` is `log` or `index`. On flash the slice
/// files hold only entries, and so are a part of the index.
fn files_of(cluster: &Judged, name: &str, kind: &str) -> Vec<PathBuf> {
    let mut files = files(&cluster.process(name).data_dir);
    files.retain(|path| {
        let name = path.file_name().unwrap().to_str().unwrap();
        name.starts_with(kind) || kind == "index" && name.starts_with("slice")
    });
    files.sort();
    files
}

/// Harms half of a node's files of this kind, the newest among them.
fn wreck(cluster: &Judged, name: &str, kind: &str, how: Wreck) {
    cluster.driver.begin_fault(&cluster.process(name), Kind::Rot);
    let mut files = files_of(cluster, name, kind);
    let newest = files.pop();
    files.shuffle(&mut draw::dice());
    for path in files[..files.len().div_ceil(2)].iter().chain(&newest) {
        let Ok(file) = File::options().write(true).open(path) else { continue };
        let size = file.metadata().unwrap().len();
        let kept = draw::among(0..=size / 2);
        match how {
            Wreck::Delete => _ = fs::remove_file(path),
            Wreck::Truncate => file.set_len(kept).unwrap(),
            Wreck::Zero => file.write_all_at(&vec![0; (size - kept) as usize], kept).unwrap(),
        }
    }
}

fn delete_all(cluster: &Judged, name: &str, kind: &str) {
    cluster.driver.begin_fault(&cluster.process(name), Kind::Rot);
    files_of(cluster, name, kind).into_iter().for_each(|path| _ = fs::remove_file(path));
}

/// A node writes its index files only after thousands of slivers, so each has 100 shards.
fn indexed_cluster() -> Judged {
    let cluster = Judged::up("--nodes 10 --shards 1000 --tolerate 200 --disk-kind flash");
    let names = cluster.victims::<10>();
    eventually("every node has an index file", || {
        thread::scope(|scope| {
            (0..8).for_each(|_| _ = scope.spawn(|| [(); 4].map(|()| cluster.save(1000))))
        });
        names.iter().all(|name| !files_of(&cluster, name, "index").is_empty())
    });
    cluster
}

/// With 2f other shards dead, nothing can be read without these nodes, restarted on what they have.
fn depend_on(cluster: &Judged, harmed: &[String], others: &[String], blobs: &[Blob]) {
    cluster.run.period(Conditions::Degraded, || {
        cluster.kill(&[harmed, others].concat());
        cluster.start(harmed);
        cluster.audit(blobs.iter().map(read));
        cluster.start(others);
    });
}

/// Mostly short, and as often as not near the end of the blob or of its first stripe.
fn read_ranges(cluster: &Judged, blobs: &[Blob], count: usize) {
    let range = |blob: &Blob| {
        let end = if draw::any() { blob.size } else { blob.size.min(16 << 20) };
        let near_the_end = end.saturating_sub(1 << draw::among(0..20));
        let first = if draw::any() { near_the_end } else { draw::among(0..blob.size) };
        let span = Some(Span::Between(first, first + (1 << draw::among(0..20)) - 1));
        Request::Read { blob: blob.clone(), span }
    };
    cluster.audit(blobs.iter().cycle().take(count * blobs.len()).map(range));
}

/// Each is frozen, killed or rotten. Returns those that have to be restarted.
fn harm(cluster: &Judged, names: &[String]) -> Vec<String> {
    let mut kinds = [Kind::Freeze, Kind::Kill, Kind::Rot].repeat(2);
    kinds.shuffle(&mut draw::dice());
    let mut away = vec![];
    for (name, kind) in names.iter().zip(kinds) {
        match kind {
            Kind::Rot => cluster.faults.rot(name, 5000, 1 << 16, &mut dice()).unwrap(),
            _ => away.push((cluster.inject(name, kind), name.clone()).1),
        }
    }
    away
}

fn restart(cluster: &Judged, names: &[String]) {
    cluster.driver.kill(names).unwrap();
    cluster.start(names);
}

/// The old disk is from an earlier epoch, and both disks change in the middle of a handoff.
#[test]
fn an_old_disk_and_an_empty_one_arrive_in_a_change() {
    let cluster = Judged::up("");
    cluster.gently(|| {
        let [old, empty, leaver] = cluster.victims();
        cluster.faults.back_up(&old).unwrap();
        pause(3.0);
        cluster.recover();
        cluster.replace(&[leaver]);
        cluster.during_a_change(|| {
            let faults = [cluster.inject(&old, Kind::Rollback), cluster.inject(&empty, Kind::Wipe)];
            faults.into_iter().for_each(|fault| cluster.heal(fault));
        });
    });
    cluster.judge();
}

#[test]
fn a_leaver_and_a_helper_rot_and_then_others_lose_files() {
    let cluster = Judged::up("");
    let rot = |name: &str| cluster.faults.rot(name, 300, 1 << 16, &mut dice()).unwrap();
    let lose_files = |name: &str| wreck(&cluster, name, "log", WRECKS[draw::among(0..3)]);
    cluster.gently(|| {
        for harm in [&rot as &dyn Fn(&str), &lose_files] {
            let [leaver, stayer] = cluster.victims();
            [&leaver, &stayer].into_iter().for_each(|name| harm(name));
            cluster.replace(&[leaver]);
            cluster.during_a_change(|| ());
            cluster.come_clean();
            cluster.recover();
        }
    });
    cluster.judge();
}

#[test]
fn a_leaver_and_a_helper_lose_index_files() {
    let cluster = indexed_cluster();
    cluster.gently(|| {
        let [leaver, stayer] = cluster.victims();
        for name in [&leaver, &stayer] {
            wreck(&cluster, name, "index", WRECKS[draw::among(0..3)]);
        }
        cluster.replace(&[leaver]);
        cluster.during_a_change(|| ());
    });
    cluster.judge();
}

#[test]
fn ranges_are_exact_through_a_change_with_f_shards_harmed_and_then_with_2f() {
    let cluster = Judged::up("");
    let blobs = cluster.masters();
    cluster.gently(|| {
        let [failing @ .., leaver] = cluster.victims::<3>();
        cluster.replace(&[leaver]);
        read_ranges(&cluster, &blobs, 15);
        let away = harm(&cluster, &failing);
        read_ranges(&cluster, &blobs, 50);
        cluster.during_a_change(|| read_ranges(&cluster, &blobs, 30));
        restart(&cluster, &away);
    });
    cluster.run.stop_load();
    cluster.recover();
    cluster.come_clean();
    let away = harm(&cluster, &cluster.victims::<4>());
    read_ranges(&cluster, &blobs, 80);
    restart(&cluster, &away);
    cluster.judge();
}

#[test]
fn a_clean_fsck_is_true_however_files_were_wrecked() {
    let cluster = indexed_cluster();
    // A small blob leaves most of its rows empty, and so outlasts the loss of over 2f shards.
    let mut blobs = [&cluster.run.clients.kept()[..13], &[cluster.save(10_000_000)]].concat();
    for (stopped, how) in [false, true].into_iter().flat_map(|it| WRECKS.map(|how| (it, how))) {
        cluster.come_clean();
        let nodes = cluster.victims::<6>();
        let (harmed, others) = nodes.split_at(2);
        stopped.then(|| cluster.kill(harmed));
        harmed
            .iter()
            .zip(["log", "index"])
            .for_each(|(name, kind)| wreck(&cluster, name, kind, how));
        stopped.then(|| cluster.start(harmed));
        blobs.extend([(); 5].map(|()| cluster.save(draw::among(8..400_000))));
        blobs.push(cluster.save(10_000_000));
        cluster.come_clean();
        depend_on(&cluster, harmed, others, &blobs);
    }
    cluster.judge();
}

/// With f other shards frozen, no upload can do without the two.
#[test]
fn what_nodes_acknowledge_after_their_files_were_deleted_survives_a_restart() {
    let cluster = indexed_cluster();
    cluster.come_clean();
    let nodes = cluster.victims::<6>();
    let (harmed, others) = nodes.split_at(2);
    for name in harmed {
        ["log", "index"].into_iter().for_each(|kind| delete_all(&cluster, name, kind));
    }
    let saved = cluster.run.period(Conditions::Degraded, || {
        cluster.freeze(&others[..2]);
        let first = cluster.save(1000);
        let more = (0..100).map(|_| cluster.blob(draw::among(8..400_000)));
        let more = more.filter(|blob| cluster.once(upload(blob, Manner::Plain)).is_success());
        more.chain([first]).collect::<Vec<_>>()
    });
    depend_on(&cluster, harmed, others, &saved);
    cluster.judge();
}

/// Under a running node and a stopped one. Blobs are saved meanwhile.
#[test]
fn a_lost_index_costs_no_space() {
    let cluster = indexed_cluster();
    let blobs = [(); 3].map(|()| cluster.masters()).concat();
    cluster.come_clean();
    let nodes = cluster.victims::<10>();
    let space = |kind| {
        let blocks = |path: PathBuf| path.metadata().map_or(0, |it| 512 * it.blocks() as i64);
        nodes
            .each_ref()
            .map(|name| files_of(&cluster, name, kind).into_iter().map(blocks).sum::<i64>())
    };
    // A checkpoint or a compaction has a block of the log for each slice file, until it has ended.
    let at_rest = || {
        let first = space("");
        sleep(Duration::from_secs(3));
        space("") == first
    };
    let (harmed, others) = nodes.split_at(2);
    eventually("the first checkpoints have ended", || !space("index-").contains(&0) && at_rest());
    let [log, whole] = ["log", ""].map(space);
    cluster.kill(&harmed[..1]);
    harmed.iter().for_each(|name| delete_all(&cluster, name, "index"));
    cluster.start(&harmed[..1]);
    cluster.meanwhile(&[&|| (cluster.save(100_000), pause(0.5)).1], || cluster.come_clean());
    cluster.fsck();

    // A twentieth is allowed, for the new index and for blocks that old and new records share.
    let costs_no_more = |kind, before: [i64; 10], allowed: i64| {
        let grown = Vec::from_iter(space(kind).into_iter().zip(before).map(|(now, was)| now - was));
        let usual = grown[2..].iter().max().unwrap();
        println!("{kind} {before:?} grew by {grown:?}");
        (0..2).all(|at| grown[at] - usual <= before[at] / 20 + allowed)
    };
    // The others have yet to flush their newest entries, which adds a block to each slice file.
    let unflushed = 4096 * files_of(&cluster, &others[0], "slice").len() as i64;
    eventually("the space is back", || {
        at_rest() && costs_no_more("log", log, 0) && costs_no_more("", whole, unflushed)
    });
    depend_on(&cluster, harmed, &others[..4], &[blobs, cluster.run.clients.kept()].concat());
    cluster.judge();
}

fn stored(cluster: &Judged, names: &[String]) -> Vec<u64> {
    names.iter().map(|name| cluster.gauge(name, "stored_bytes", "")).collect()
}

/// The least that each of ten nodes stores of these blobs, if they stay: its part, twice over.
fn share_of(cluster: &Judged, blobs: &[Blob]) -> u64 {
    let kept = cluster.run.clients.kept();
    2 * blobs.iter().filter(|blob| kept.contains(blob)).map(|blob| blob.size).sum::<u64>() / 10
}

/// With no load, they must end with exactly what they had.
#[test]
fn wiped_nodes_count_against_f_from_the_moment_that_they_return() {
    let cluster = Judged::up("");
    cluster.masters();
    cluster.come_clean();
    let [wiped @ .., other] = cluster.victims::<3>();
    let whole = stored(&cluster, &wiped);
    assert_eq!(heal_slowly(&cluster, &wiped, &[other]), whole);
    cluster.judge();
}

#[test]
fn wiped_nodes_count_against_f_under_load() {
    let cluster = Judged::up("");
    cluster.masters();
    cluster.start_load();
    let (nodes, blobs) = (cluster.victims::<3>(), cluster.run.clients.kept());
    let (wiped, others) = nodes.split_at(draw::among(1..=2));
    let healed = heal_slowly(&cluster, wiped, others);
    let share = share_of(&cluster, &blobs);
    assert!(healed.iter().all(|&bytes| bytes >= share), "{healed:?} of {share}");
    cluster.judge();
}

/// Nodes are wiped, and restart as they heal. With those that ask for maintenance they are three.
/// Returns what they store when the margin is back.
fn heal_slowly(cluster: &Judged, wiped: &[String], others: &[String]) -> Vec<u64> {
    let maintenance = format!("maintenance {} --for 1m", others.join(" "));
    cluster.with_repair_taking(300, || {
        cluster.wipe(wiped);
        for _ in 0..2 {
            restart(cluster, wiped);
            for _ in 0..8 {
                assert_ne!(cluster.run(&maintenance).code, 0);
                assert!(cluster.status().margin_shards <= 8 - 4 * wiped.len() as i64);
                pause(0.6);
            }
        }
    });
    cluster.await_full_margin();
    let healed = stored(cluster, wiped);
    cluster.operate(&maintenance).ok();
    healed
}

/// The repair rate is far above what the network carries, and the clients share its one queue.
#[test]
fn wiped_nodes_heal_through_a_narrow_network_that_loses_packets() {
    if !isolated() {
        return;
    }
    let cluster = Judged::up("");
    let tc = |args: &str| Ran::of(Command::new("tc").args(args.split(' '))).ok();
    (0..4).for_each(|_| _ = cluster.masters());
    cluster.start_load();
    let (wiped, blobs) = (cluster.victims::<2>(), cluster.run.clients.kept());
    cluster.operate("repair-rate 1GB").ok();
    cluster.run.period(Conditions::Degraded, || {
        tc("qdisc add dev lo root tbf rate 200mbit burst 256k latency 200ms");
        let _loss = Firewall::dropping("input", &["numgen random mod 100 < 1".into()]).unwrap();
        cluster.wipe(&wiped);
        cluster.start(&wiped);
        pause(5.0);
        within(Duration::from_secs(180), "they are healed", || {
            let (status, share) = (cluster.status(), share_of(&cluster, &blobs));
            let are_full = stored(&cluster, &wiped).iter().all(|&bytes| bytes >= share);
            (are_full && status.margin_shards == status.tolerate as i64).then_some(())
        });
        tc("qdisc del dev lo root");
    });
    cluster.judge();
}

/// Nothing is uploaded, since a hung upload counts too.
#[test]
fn a_disk_whose_reads_hang_counts_against_f() {
    let cluster = Judged::up("");
    cluster.masters();
    let [name] = cluster.victims();
    let hang = |process: &_| Tracer::attach(process, READS, "delay_enter=30s");
    let fault = cluster.faults.inject_by(&name, Kind::SlowDisk, hang).unwrap();
    let fsck = Running::of(&mut cluster.command("fsck"));
    sleep(Duration::from_secs(25));
    assert!(cluster.status().margin_shards <= 4);
    cluster.heal(fault);
    drop(fsck);
    cluster.recover();
    cluster.judge();
}

#[test]
fn when_everything_rots_no_wrong_byte_is_sent_and_no_process_dies() {
    let cluster = Judged::up("");
    let blobs = [(); 3].map(|()| cluster.masters()).concat();
    cluster.run.period(Conditions::DataLost, || {
        for name in cluster.victims::<10>() {
            cluster.faults.rot(&name, 10_000, 0, &mut dice()).unwrap();
        }
        thread::scope(|scope| {
            blobs.iter().for_each(|blob| _ = scope.spawn(|| cluster.once(read(blob))))
        });
    });
    cluster.judge_as_it_is();
}
