//! Changes that meet failures, under the load of editors and the catalog workload.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    process::Stdio,
    slice::from_ref,
    thread::{self, sleep},
    time::{Duration, Instant},
};

use drill::{
    clients::{Ask, read, upload},
    now,
};
use ledger::testing::Postgres;
use parking_lot::{Mutex, RwLock};
use protocol::report::NodeState;
use rand::seq::SliceRandom;
use reqwest::{Method, blocking::Body};
use testkit::{
    fault::{Kind, Role},
    history::{Conditions, Manner},
};

use super::eventually;
use crate::harness::{
    Blob, Cluster, Judged, Ledger, Running, draw, is_on_the_grid, isolated, pause,
};

also_with_a_real_delay!(successors_die_and_freeze_and_return_in_the_next_change);

also_on_red_stuff!(
    leavers_crash_at_the_switch_and_deep_into_a_long_handoff,
    successors_die_and_freeze_and_return_in_the_next_change,
    between_any_two_readings_repair_keeps_to_its_rate,
    everything_is_killed_twice_in_one_change,
    leavers_that_return_empty_count_against_f,
    nobody_can_call_two_nodes_during_a_change
);

on_both_ledgers!(what_a_gateway_has_looked_up_stays_readable_while_the_ledger_is_away);

#[test]
fn leavers_crash_at_the_switch_and_deep_into_a_long_handoff() {
    let cluster = Judged::up("");
    cluster.gently(|| {
        let leavers = cluster.victims::<2>();
        cluster.replace(&leavers);
        cluster.during_a_change(|| {
            pause(0.6);
            cluster.freeze(&leavers[..1]);
            cluster.kill(&leavers[1..]);
        });
        cluster.recover();

        // At the usual rate the bound is mostly its constant, and a crash may follow the copying.
        let leavers = cluster.victims::<2>();
        cluster.replace(&leavers);
        cluster.with_repair_taking(8, || {
            cluster.during_a_change(|| {
                for leaver in &leavers {
                    pause(3.0);
                    cluster.wipe(from_ref(leaver));
                }
            })
        });
    });
    cluster.judge();
}

#[test]
fn successors_die_and_freeze_and_return_in_the_next_change() {
    let cluster = Judged::up("");
    cluster.gently(|| {
        let successors = cluster.replace(&cluster.victims::<2>());
        let (lost, asleep) = successors.split_at(1);
        cluster.during_a_change(|| {
            pause(1.0);
            cluster.wipe(lost);
            cluster.freeze(asleep);
        });
        cluster.start(lost);
        cluster.during_a_change(|| cluster.thaw(asleep));
        cluster.recover();
    });
    cluster.judge();
}

#[test]
fn nobody_can_call_two_nodes_during_a_change() {
    if !isolated() {
        return;
    }
    let cluster = Judged::up("");
    cluster.gently(|| {
        let [leaver, stayer] = cluster.victims();
        let mut three = [cluster.replace(from_ref(&leaver)).remove(0), leaver, stayer];
        three.shuffle(&mut draw::dice());
        let faults = [0, 1].map(|at| cluster.inject(&three[at], Kind::Uncallable));
        pause(2.0);
        cluster.during_a_change(|| ());
        faults.into_iter().for_each(|fault| cluster.heal(fault));
    });
    cluster.judge();
}

/// Only leavers can store the switch's high-water mark, and f of their shards fail as it is made.
#[test]
fn the_whole_fleet_is_replaced() {
    let cluster = Judged::up("");
    cluster.gently(|| {
        let [dead, asleep] = cluster.victims();
        cluster.replace(&cluster.in_state(NodeState::Active));
        cluster.freeze(&[asleep]);
        cluster.during_a_change(|| cluster.kill(&[dead]));
    });
    cluster.judge();
}

/// A new coordinator once refused calls until it had heard from the nodes.
#[test]
fn everything_restarts_in_turn() {
    let cluster = Judged::up("");
    let restart = |name: &String| {
        cluster.terminate(from_ref(name));
        cluster.start(from_ref(name));
    };
    cluster.gently(|| {
        for name in cluster.listing().names(Role::Coordinator).iter().cycle().take(4) {
            restart(name);
            cluster.status();
        }
        for name in cluster.victims::<10>() {
            cluster.operate(&format!("maintenance {name} --for 10m")).ok();
            restart(&name);
            eventually("it is ready", || cluster.node(&name).unready_slices == 0);
            cluster.operate(&format!("maintenance {name} --end")).ok();
            cluster.await_full_margin();
        }
        for (gateway, name) in cluster.listing().names(Role::Gateway).iter().enumerate() {
            cluster.run.clients.set_drained(gateway, true);
            sleep(Duration::from_secs(1));
            restart(name);
            cluster.use_gateway(gateway);
            cluster.run.clients.set_drained(gateway, false);
        }
    });
    cluster.judge();
}

#[test]
fn everything_is_killed_twice_in_one_change() {
    let cluster = Judged::up("");
    cluster.start_load();
    cluster.replace(&cluster.victims::<1>());
    cluster.with_repair_taking(4, || {
        cluster.during_a_change(|| {
            for _ in 0..2 {
                pause(1.5);
                let mut everyone = cluster.names();
                everyone.shuffle(&mut draw::dice());
                cluster.run.period(Conditions::Degraded, || {
                    cluster.kill(&everyone);
                    cluster.start(&everyone);
                });
            }
        })
    });
    cluster.judge();
}

/// PostgreSQL crashes, with no standby. SQLite is away when the coordinators are.
fn what_a_gateway_has_looked_up_stays_readable_while_the_ledger_is_away(ledger: Ledger) {
    let db = matches!(ledger, Ledger::Postgres).then(Postgres::start);
    let cluster =
        Judged::up(&db.as_ref().map_or(String::new(), |db| format!("--ledger {}", db.url())));
    let (blobs, coordinators) = (cluster.masters(), cluster.listing().names(Role::Coordinator));
    let read_through_one = || {
        for blob in &blobs {
            assert!(cluster.ask(Ask::once(read(blob)).via(1)).is_success());
        }
    };
    cluster.start_load();
    cluster.replace(&cluster.victims::<1>());
    cluster.during_a_change(|| {
        read_through_one();
        let read_later = || {
            sleep(Duration::from_secs(5));
            read_through_one();
        };
        if let Some(db) = &db {
            cluster.run.period(Conditions::Degraded, || db.while_crashed(read_later));
        } else {
            cluster.kill(&coordinators);
            read_later();
            cluster.start(&coordinators);
        }
    });
    cluster.judge();
}

/// Before their successors have anything. One more node would be too many.
#[test]
fn leavers_that_return_empty_count_against_f() {
    let cluster = Judged::up("");
    cluster.masters();
    let [leavers @ .., other] = cluster.victims::<3>();
    cluster.replace(&leavers);
    cluster.during_a_change_held_up(|| {
        cluster.wipe(&leavers);
        cluster.start(&leavers);
        sleep(Duration::from_secs(6));
        assert!(cluster.status().margin_shards <= 0);
        cluster.run(&format!("maintenance {other} --for 1m")).fails(1, "would be away");
    });
    cluster.judge();
}

/// Until the change has finished, an old node has as much to lose as before.
#[test]
fn while_the_fleet_doubles_as_many_nodes_can_fail_as_status_says() {
    let cluster = Judged::up("");
    cluster.masters();
    let old = cluster.victims::<10>();
    cluster.add(10);
    cluster.during_a_change_held_up(|| {
        sleep(Duration::from_secs(3));
        let spared = &old[..cluster.status().nodes_can_fail];
        assert!((1..=2).contains(&spared.len()), "each has 4 shards, of 8 that may fail");
        cluster.kill(spared);
        cluster.await_state(spared, NodeState::Dead);
        assert!(cluster.status().margin_shards >= 0);
        cluster.read_all();
        cluster.start(spared);
    });
    cluster.judge();
}

/// Up to 2f shards fail. What is there can be read, but no new blob has a quorum.
#[test]
fn nothing_is_saved_while_over_f_shards_are_away() {
    let cluster = Judged::up("");
    cluster.masters();
    let save = |size| _ = cluster.once(upload(&cluster.blob(size), Manner::Plain));
    for (count, fail) in [(4, Cluster::kill as fn(&Cluster, &[String])), (3, Cluster::freeze)] {
        let away = &cluster.victims::<4>()[..count];
        let fail_and_return = || {
            fail(&cluster, away);
            cluster.run.period(Conditions::NoQuorum, || {
                thread::scope(|scope| {
                    scope.spawn(|| save(1000));
                    scope.spawn(|| save(3 << 20));
                    cluster.read_all();
                })
            });
            cluster.driver.kill(away).unwrap();
            cluster.start(away);
            cluster.await_full_margin();
        };
        let trickle = || (save(100_000), pause(0.5)).1;
        cluster
            .run
            .period(Conditions::Degraded, || cluster.meanwhile(&[&trickle], fail_and_return));
        cluster.recover();
    }
    cluster.judge();
}

#[test]
fn once_there_are_enough_racks_any_can_die() {
    let cluster = Judged::up("--rack-size 3");
    let is_warned = || cluster.status().warnings.iter().any(|it| it.contains("rack-"));
    assert!(is_warned());
    cluster.add(5);
    cluster.gently(|| {
        cluster.recover();
        assert!(!is_warned());
        let rack = format!("rack-{}", draw::among(0..5));
        let in_rack = cluster.status().nodes.into_iter().filter(|node| node.domain == rack);
        let names: Vec<_> = in_rack.map(|node| node.name).collect();
        cluster.kill(&names);
        cluster.save(1 << 20);
        cluster.read_all();
        cluster.start(&names);
    });
    cluster.judge();
}

/// Together they have sent more than the gateway's memory. It has fewer than 32 clients, so it may
/// be slow but may not refuse. The usual load goes through the other gateways.
#[test]
fn silent_uploads_keep_nobody_out_and_end_well_after_a_change() {
    let (cluster, small) = (Judged::up(""), ["gateway-0".to_owned()]);
    cluster.terminate(&small);
    let flags = "gateway --config cluster/config/gateway-0.toml --memory 200MB";
    let _gateway = Running::of(cluster.command(flags).stdout(Stdio::null()).stderr(Stdio::null()));
    cluster.use_gateway(0);
    cluster.run.clients.set_drained(0, true);
    cluster.start_load();
    let blobs = [(); 28].map(|()| Blob::random(draw::among(1 << 20..20 << 20)));
    let (old, resume) = (cluster.save(17 << 20), RwLock::new(()));
    let fall_silent = |blob: &Blob| {
        let (body, mut editor) = io::pipe().unwrap();
        let put = cluster.request(Method::PUT, "/v1/blobs").body(Body::new(body));
        let (put, bytes) = (thread::spawn(|| put.send()), blob.bytes());
        let (early, late) = bytes.split_at(draw::among(blob.len / 2..blob.len));
        let sent = editor.write_all(early);
        drop(resume.read());
        sent.and_then(|()| editor.write_all(late)).unwrap();
        drop(editor);
        assert_eq!(put.join().unwrap().unwrap().status(), 201);
    };
    thread::scope(|scope| {
        let began = Instant::now();
        let _silence = resume.write();
        for blob in &blobs {
            scope.spawn(|| fall_silent(blob));
            sleep(Duration::from_millis(100));
        }
        for _ in 0..8 {
            for request in [upload(&cluster.blob(400_000), Manner::Plain), read(&old)] {
                assert!(cluster.ask(Ask::once(request).via(0)).is_success());
            }
            sleep(Duration::from_millis(500));
        }
        cluster.replace(&cluster.victims::<1>());
        cluster.during_a_change(|| ());
        // Longer than a new request waits for memory.
        sleep(Duration::from_secs(25).saturating_sub(began.elapsed()));
    });
    cluster.read_back(&blobs);
    cluster.judge();
}

/// Of three leavers two are dead, so that some shards are copied and some rebuilt, after the
/// helpers have been idle. `repair_traffic` has a tighter limit, but counts only from the start.
#[test]
fn between_any_two_readings_repair_keeps_to_its_rate() {
    /// What may be under way.
    const BATCHES: f64 = (16 << 20) as f64;

    let cluster = Judged::up("");
    (0..12).for_each(|_| _ = cluster.save(32 << 20));
    cluster.start_load();
    let leavers = cluster.victims::<3>();
    let newcomers = cluster.replace(&leavers);
    let mut nodes = cluster.listing().names(Role::Node);
    nodes.retain(|name| !leavers[..2].contains(name));
    // Each counter, for how many seconds it may be ahead, and on whom. An idle helper saves up its reading.
    let mut counters = vec![("disk_read_bytes", 2.0, &nodes)];
    if is_on_the_grid() {
        // What a survivor fetches for others is limited where it is read. A holder has its window.
        counters.push(("sliver_written_bytes", 0.0, &nodes));
        counters.push(("network_received_bytes", 2.0, &newcomers));
    } else {
        counters.push(("network_received_bytes", 0.0, &nodes));
    }
    // Each reading was true at some time between its two moments.
    let readings = Mutex::new(BTreeMap::<_, Vec<_>>::new());
    let read_meters = || {
        for (name, counter) in counters.iter().flat_map(|it| it.2.iter().map(|name| (name, it.0))) {
            let asked = now();
            let bytes =
                cluster.count(name, counter, "copy") + cluster.count(name, counter, "rebuild");
            readings.lock().entry((counter, name)).or_default().push((asked, now(), bytes as f64));
        }
    };
    let rate = cluster.with_repair_taking(12, || {
        sleep(Duration::from_secs(4));
        cluster.kill(&leavers[..2]);
        cluster.meanwhile(&[&read_meters], || {
            cluster.run.advance(&[]).unwrap();
            cluster.await_finish();
        });
        cluster.status().repair_rate as f64
    });
    for &(counter, saved_seconds, _) in &counters {
        let readings = readings.lock();
        let meters = || readings.iter().filter(|(key, _)| key.0 == counter);
        assert!(meters().any(|(_, it)| it[it.len() - 1].2 > 2.0 * BATCHES), "little was repaired");
        for ((_, name), readings) in meters() {
            let mut least = f64::INFINITY;
            for (asked, answered, bytes) in readings {
                least = least.min(bytes - rate * asked);
                let ahead = bytes - rate * answered - least;
                assert!(ahead <= BATCHES + saved_seconds * rate, "{name}'s {counter}: {ahead}");
            }
        }
    }
    cluster.judge();
}
