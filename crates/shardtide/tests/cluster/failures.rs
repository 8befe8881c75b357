//! Processes that die or freeze within one epoch.

use std::{fs, thread, time::Instant};

use parking_lot::Mutex;
use protocol::report::NodeState;
use reqwest::Method;

use crate::harness::{Blob, Cluster, Ledger, assert_try_later, draw, eventually, nodes, wait_for};

also_on_red_stuff!(
    as_nodes_die_uploads_stop_past_f_and_reads_past_2f,
    as_nodes_freeze_uploads_stop_past_f_and_reads_past_2f
);

on_both_ledgers!(
    killing_everything_under_load_loses_nothing,
    without_a_coordinator_nothing_is_denied
);

fn service_ends_by_stages(fail: fn(&Cluster, &[String]), revive: fn(&Cluster, &[String])) {
    let cluster = Cluster::up("");
    assert!(cluster.status().nodes.iter().all(|node| node.shards == 50));
    let mut blobs = cluster.fill();
    cluster.await_healed(&blobs);
    let complete = blobs.clone();

    // f: everything works.
    fail(&cluster, &nodes(0..2));
    blobs.extend(cluster.fill());
    cluster.read_back(&blobs);

    // Over f, and up to 2f: only reads do.
    let refused = Blob::random(100_000);
    for more in [2..3, 3..4] {
        fail(&cluster, &nodes(more.clone()));
        assert_try_later(cluster.try_put(&refused).unwrap());
        let denial = cluster.get(&refused);
        cluster.read_back(&blobs);
        // Too few can vouch while over f shards are silent and not yet dead, as at first they are.
        if more.start == 2 && denial.status() != 404 {
            assert_eq!(denial.status(), 503);
            assert!(denial.headers().contains_key("retry-after"));
            let why = denial.text().unwrap();
            assert!(why.contains("too few nodes can vouch"), "{why}");
        } else {
            assert_eq!(denial.status(), 404);
        }
        cluster.await_state(&nodes(0..more.end), NodeState::Dead);
        assert_eq!(cluster.get(&refused).status(), 404);
    }

    // Beyond: a read is right, if what it needs happens to be there, or else refused.
    fail(&cluster, &nodes(4..5));
    for blob in &complete[..4] {
        match cluster.get(blob) {
            read if read.status() == 200 => assert!(read.bytes().unwrap() == blob.bytes()),
            refusal => assert_try_later(refusal),
        }
    }
    fail(&cluster, &nodes(5..10));
    let largest = complete.last().unwrap();
    assert_try_later(cluster.get(largest));
    cluster.run(&format!("get {} -o out --retry-for 0s", largest.id)).fails(75, "");
    assert!(!cluster.path("out").exists());

    revive(&cluster, &nodes(0..10));
    cluster.await_state(&nodes(0..10), NodeState::Active);
    eventually("uploads work again", || cluster.try_put(&refused).unwrap().status().is_success());
    cluster.read_back(&blobs);
}

#[test]
fn as_nodes_die_uploads_stop_past_f_and_reads_past_2f() {
    service_ends_by_stages(Cluster::kill, Cluster::start);
}

#[test]
fn as_nodes_freeze_uploads_stop_past_f_and_reads_past_2f() {
    service_ends_by_stages(Cluster::freeze, Cluster::thaw);
}

fn killing_everything_under_load_loses_nothing(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "");
    let saved = Mutex::new(vec![]);
    let upload_until_cut_off = || {
        // Bounded, in case the test fails before it has killed anything.
        for _ in 0..500 {
            let blob = Blob::random(draw::among(1..2_000_000));
            match cluster.try_put(&blob) {
                Ok(answer) if answer.status().is_success() => saved.lock().push(blob),
                _ => return,
            }
        }
    };
    for _ in 0..3 {
        let before = saved.lock().len();
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(upload_until_cut_off);
            }
            eventually("uploads are saved", || saved.lock().len() >= before + 10);
            cluster.kill(&cluster.names());
        });
        cluster.local("up --detach").ok();
        assert_eq!(cluster.status().epoch.0, 1);
        cluster.read_back(&saved.lock());
    }
}

fn without_a_coordinator_nothing_is_denied(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, "--coordinators 2");
    let mut blobs = cluster.fill();
    let (first, second) = (["coordinator-0".into()], ["coordinator-1".into()]);
    cluster.under_load(&mut blobs, |traffic| {
        cluster.kill(&first);
        traffic.go_on();
        cluster.start(&first);
        cluster.kill(&second);
        traffic.go_on();
    });

    cluster.kill(&first);
    let others = ["gateway-0".into(), "node-0".into()];
    cluster.kill(&others);
    cluster.start(&others);
    let health = |path| cluster.anonymous(Method::GET, path).send().unwrap();
    assert_eq!(health("/healthz").status(), 200);
    assert_eq!(health("/readyz").status(), 503);
    assert_try_later(cluster.get(&blobs[0]));
    cluster.run("status").fails(75, "");

    cluster.start(&second);
    eventually("the gateway is ready", || health("/readyz").status() == 200);
    cluster.read_back(&blobs);
    cluster.await_healed(&blobs);
}

#[test]
fn put_and_get_move_on_to_a_gateway_that_works() {
    let cluster = Cluster::up("--gateways 3");
    let blob = Blob::random(5_000_000);
    fs::write(cluster.path("in"), blob.bytes()).unwrap();
    cluster.kill(&["gateway-0".into()]);
    cluster.freeze(&["gateway-1".into()]);
    assert_eq!(cluster.run("put in").ok().trim(), blob.id);
    cluster.run(&format!("get {} -o out", blob.id)).ok();
    assert!(fs::read(cluster.path("out")).unwrap() == blob.bytes());

    cluster.kill(&["gateway-1".into(), "gateway-2".into()]);
    cluster.run("put in --retry-for 1s").fails(75, "no answer");
    thread::scope(|scope| {
        let put = scope.spawn(|| cluster.run("put in --retry-for 2m").ok());
        cluster.start(&["gateway-0".into()]);
        assert_eq!(put.join().unwrap().trim(), blob.id);
    });
}

/// Nodes' deaths, gateways' sessions and a change's bound all go by the ledger's time.
#[test]
fn coordinators_whose_clocks_disagree_do_not_hurry_the_ledger() {
    let cluster = Cluster::up("--coordinators 2");
    cluster.fill();
    cluster.shift_clock("coordinator-1", "+3h");

    cluster.replace(&nodes(0..1));
    let began = Instant::now();
    cluster.begin_held_change();
    let elapsed = || Some(cluster.status().change?.elapsed_seconds).filter(|&it| it > 5.0);
    let by_the_ledger = wait_for("the change has run for a while", elapsed);
    assert!(by_the_ledger < began.elapsed().as_secs_f64() + 1.0, "in {:?}", began.elapsed());
}
