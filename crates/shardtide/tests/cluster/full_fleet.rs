//! A fleet whose nodes each have a small disk of their own, and fill it.

use std::{fs::File, io::Write, ops::Range, thread::sleep};

use protocol::{fleet::Fault, report::NodeState};
use reqwest::Method;
use serde_json::Value;

use crate::harness::{
    Blob, Browser, Cluster, DEAD_AFTER, SMALL, SmallDisk, eventually, isolated, nodes, wait_for,
};

/// In the order in which they have to go.
struct Fleet {
    _disks: Vec<SmallDisk>,
    cluster: Cluster,
}

fn on_small_disks(cluster: &Cluster, names: &[String]) -> Vec<SmallDisk> {
    cluster.wipe(names);
    let mount =
        |name: &String| SmallDisk::mount(&cluster.process(name).data_dir, 16 << 20).unwrap();
    let disks = names.iter().map(mount).collect();
    cluster.start(names);
    disks
}

impl Fleet {
    /// Nothing is deleted in it but for want of space.
    fn up() -> Fleet {
        let cluster = Cluster::up("--delete-after 1h");
        cluster.run("retention --grace 0s").ok();
        Fleet { _disks: on_small_disks(&cluster, &nodes(0..20)), cluster }
    }

    /// Somebody else takes all but this much of these nodes' disks.
    fn crowd(&self, names: &[String], left: u64) {
        for name in names {
            let path = self.cluster.process(name).data_dir.join("ballast");
            let mut ballast = File::options().create(true).append(true).open(path).unwrap();
            while ballast.write_all(&[0; 4096]).is_ok() {}
            ballast.set_len(ballast.metadata().unwrap().len() - left).unwrap();
        }
    }

    fn save(&self, len: usize) -> Blob {
        let blob = Blob::random(len);
        self.cluster.put(&blob);
        blob
    }

    fn await_refusal(&self) {
        let ready = |path| self.cluster.anonymous(Method::GET, path).send().unwrap().status();
        let refusal = wait_for("the gateway knows", || {
            let answer = self.cluster.anonymous(Method::GET, "/readyz").send().unwrap();
            let is_full = answer.json::<Value>().is_ok_and(|problem| problem["cause"] == "full");
            is_full.then(|| self.cluster.try_put(&Blob::random(9)).unwrap())
        });
        assert!(refusal.status() == 503 && refusal.headers().contains_key("retry-after"));
        let problem: Value = refusal.json().unwrap();
        assert!(problem["detail"].as_str().unwrap().contains("% full"), "{problem}");
        assert_eq!(ready("/readyz/reads"), 200);
    }

    fn await_upload(&self) -> Blob {
        let blob = Blob::random(1_000_000);
        eventually("an upload is saved", || self.cluster.try_put(&blob).unwrap().status() == 201);
        blob
    }
}

#[test]
fn uploads_stop_at_the_mark_with_room_to_replace_f_shards_and_go_on_after_deletions() {
    if !isolated() {
        return;
    }
    let fleet = Fleet::up();
    let cluster = &fleet.cluster;
    let mut blobs = Vec::from_iter((0..20).map(|_| fleet.save(5_000_000)));
    loop {
        sleep(DEAD_AFTER / 3);
        let status = cluster.status();
        if status.fill >= status.refuse_uploads_at {
            assert!(status.warnings.iter().any(|it| it.contains("uploads are refused")));
            assert!(status.nodes.iter().all(|node| node.free_bytes > Some(2_000_000)));
            break;
        }
        blobs.push(fleet.save(1_000_000));
    }
    fleet.await_refusal();
    cluster.read_back(&blobs);

    cluster.kill(&nodes(0..2));
    cluster.operate("retire node-0 node-1").ok();
    cluster.change();
    cluster.await_healed(&blobs);

    // A third goes. It stays on the disks, and counts as free.
    blobs.drain(..7).for_each(|blob| drop(cluster.run(&format!("rm {}", blob.id)).ok()));
    blobs.push(fleet.await_upload());
    assert!(cluster.node("node-5").condemned_bytes > 0);
    cluster.read_back(&blobs);
}

#[test]
fn near_the_mark_no_healthy_node_may_leave_and_past_it_begun_uploads_go_on() {
    if !isolated() {
        return;
    }
    let (cluster, all) = (Cluster::up("--nodes 5 --shards 4 --tolerate 1"), nodes(0..5));
    let fleet = Fleet { _disks: on_small_disks(&cluster, &all), cluster };
    let cluster = &fleet.cluster;
    let (begun, new) = (Blob::random(1000), Blob::random(1000));
    let send = |blob: &Blob, number| {
        let path = format!("/v1/uploads/{}/parts/{number}", blob.id);
        cluster.request(Method::PUT, &path).body(blob.bytes()).send().unwrap().status()
    };
    let blobs = Vec::from_iter((0..40).map(|_| fleet.save(200_000)));
    assert_eq!(send(&begun, 1), 204);
    cluster.await_healed(&blobs);
    let crowd_to = |fill: f64, within: Range<f64>| {
        for name in &all {
            let stored = cluster.node(name).stored_bytes as f64;
            fleet.crowd(std::slice::from_ref(name), (stored / fill - stored) as u64);
        }
        eventually("they are so full", || within.contains(&cluster.status().fill));
    };
    sleep(DEAD_AFTER);

    crowd_to(0.7, 0.66..0.79);
    // Two nodes' reports make the fleet that full, and a plan goes by all five.
    eventually("all have said so", || cluster.status().nodes.iter().all(|it| it.fill > Some(0.6)));
    cluster.run("retire node-0").fails(1, "uploads stop at 80%");

    crowd_to(0.825, 0.81..0.89);
    fleet.await_refusal();
    assert_eq!([send(&new, 1), send(&begun, 2)], [503, 204]);
    assert!(cluster.run("epoch plan").ok().contains("uploads stop at 80%"));
    assert!(cluster.run("retire node-0").stderr.contains("uploads stop at 80%"));
    crowd_to(0.93, 0.9..1.1);
    eventually("parts are refused too", || send(&begun, 3) == 503);
}

#[test]
fn uploads_go_on_as_soon_as_status_shows_room() {
    if !isolated() {
        return;
    }
    let (cluster, all) = (Cluster::up(SMALL), nodes(0..4));
    let fleet = Fleet { _disks: on_small_disks(&cluster, &all), cluster };
    let cluster = &fleet.cluster;
    for _ in 0..3 {
        fleet.save(100_000);
        fleet.crowd(&all, 100_000);
        fleet.await_refusal();
        for name in &all {
            std::fs::remove_file(cluster.process(name).data_dir.join("ballast")).unwrap();
        }
        eventually("there is room", || cluster.status().fill < cluster.status().refuse_uploads_at);
    }
    fleet.save(100_000);
}

/// Four nodes each lack a stripe that they have no room for. That is more than f shards, and only
/// the end of the change can give them room.
#[test]
fn adding_nodes_gets_a_fleet_out_though_others_have_filled_its_disks_to_the_last_byte() {
    if !isolated() {
        return;
    }
    let fleet = Fleet::up();
    let cluster = &fleet.cluster;
    let mut blobs = Vec::from_iter((0..14).map(|_| fleet.save(5_000_000)));
    cluster.await_healed(&blobs);

    // Full nodes with f shards refuse nobody's upload.
    fleet.crowd(&nodes(0..2), 300_000);
    eventually("they are full", || nodes(0..2).iter().all(|it| cluster.node(it).fill > Some(0.99)));
    sleep(DEAD_AFTER);
    blobs.push(fleet.save(5_000_000));
    cluster.kill(&nodes(2..4));
    blobs.push(fleet.await_upload());
    fleet.crowd(&nodes(0..20), 0);
    cluster.start(&nodes(2..4));
    for name in nodes(0..4) {
        eventually("it can't heal", || cluster.node(&name).fault == Some(Fault::Full));
    }
    fleet.await_refusal();
    cluster.read_back(&blobs);

    // By the capacities that the nodes declare, the old ones would be left past the mark.
    let added = cluster.add(4);
    let _disks = on_small_disks(cluster, &added);
    let is_measured = |name: &String| cluster.node(name).free_bytes.is_some_and(|it| it < 16 << 20);
    eventually("their size is known", || added.iter().all(is_measured));
    cluster.change();
    let shards: usize = nodes(0..4).iter().map(|name| cluster.node(name).shards).sum();
    assert!(shards > 100, "those nodes were left with {shards} shards, so nothing was in the way");
    blobs.push(fleet.await_upload());
    cluster.await_healed(&blobs);
    cluster.kill(&nodes(20..22));
    cluster.read_back(&blobs);
}

#[test]
fn status_and_the_console_warn_before_the_fleet_is_full_and_say_when_it_is() {
    if !isolated() {
        return;
    }
    let fleet = Fleet::up();
    let (cluster, listing) = (&fleet.cluster, fleet.cluster.listing());
    let browser = Browser::open(&listing.gateways[0]);
    browser.enter("#token", &listing.token);
    browser.sees("#space", "up to 80%");
    let fill_until = |words| {
        eventually(words, || {
            sleep(DEAD_AFTER / 3);
            let shown = cluster.run("status").ok().contains(words);
            if !shown {
                cluster.try_put(&Blob::random(2_000_000)).unwrap();
            }
            shown
        });
    };
    (0..17).for_each(|_| drop(fleet.save(5_000_000)));
    fill_until("Add nodes now");
    let plan: protocol::report::Forecast = cluster.operate("epoch plan").json();
    assert!(plan.fill_at_bound > Some(0.65), "{plan:?}");
    assert!(cluster.run("epoch plan").ok().contains("%, with uploads like last week's"));
    browser.sees("#space .warn", "7");
    browser.screenshot("console-filling");
    fill_until("UPLOADS ARE REFUSED");
    browser.sees("#space", "no uploads");
}

/// Every node that stays has been given slices, and has no room for them.
#[test]
fn a_change_that_is_stuck_on_full_disks_is_superseded_by_one_that_fits() {
    if !isolated() {
        return;
    }
    let fleet = Fleet::up();
    let (cluster, leaving) = (&fleet.cluster, nodes(0..4));
    let mut blobs = Vec::from_iter((0..14).map(|_| fleet.save(5_000_000)));
    cluster.await_healed(&blobs);
    cluster.operate(&format!("retire {}", leaving.join(" "))).ok();
    cluster.begin_held_change();
    fleet.crowd(&nodes(0..20), 0);
    cluster.operate("repair-rate 50MB").ok();
    eventually("it is stuck", || cluster.status().change.unwrap().blocked);
    fleet.await_refusal();

    cluster.await_state(&cluster.add(5), NodeState::Joining);
    cluster.operate("epoch advance --supersede").ok();
    cluster.await_finish();
    cluster.await_state(&leaving, NodeState::Retired);
    cluster.kill(&leaving);
    blobs.push(fleet.await_upload());
    cluster.under_load(&mut blobs, |traffic| traffic.go_on());
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}
