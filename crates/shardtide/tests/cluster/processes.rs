//! Gateways, coordinators and standbys, as `status` and the metrics show them.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use ledger::testing::Postgres;
use protocol::{
    Cause,
    processes::{
        Announce,
        ProcessState::{self, Dead, Running, Stopped},
    },
    to_coordinator::GetStatus,
};
use tokio::runtime::Runtime;
use wire::Network;

use crate::harness::{Blob, Cluster, SMALL, Servers, eventually, isolated, nodes, psql};

#[track_caller]
fn await_states(cluster: &Cluster, expected: &[(&str, ProcessState)]) {
    eventually(&format!("{expected:?}"), || {
        let all = cluster.status().processes;
        expected
            .iter()
            .all(|(name, state)| all.iter().any(|p| p.name == *name && p.state == *state))
    });
}

#[test]
fn a_gateway_or_coordinator_is_shown_dead_if_it_crashed_and_not_if_it_was_stopped() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 3 --coordinators 3"));
    let names = ["gateway-1", "coordinator-1", "gateway-2", "coordinator-2"];
    let owned = names.map(String::from);
    await_states(&cluster, &names.map(|name| (name, Running)));

    cluster.terminate(&owned[2..]);
    cluster.kill(&owned[..2]);
    let states: Vec<_> = names.into_iter().zip([Dead, Dead, Stopped, Stopped]).collect();
    await_states(&cluster, &states);
    await_states(&cluster, &[("gateway-0", Running), ("coordinator-0", Running)]);
    let shown = cluster.run("status").ok();
    for words in ["Dead gateways: gateway-1.", "Dead coordinators: coordinator-1."] {
        assert!(shown.contains(words), "{shown}");
    }
    let dead = |label| cluster.gauge("coordinator-0", "process_dead", label);
    assert_eq!(["gateway-1", "coordinator-1", "name"].map(dead), [1, 1, 2]);
    cluster.assert_logged("coordinator-0", &["the gateway gateway-1 counts as dead"]);

    cluster.start(&owned);
    await_states(&cluster, &names.map(|name| (name, Running)));
    cluster.kill(&nodes(0..2));
    eventually("status says that the gateways are not ready", || {
        cluster.status().processes.iter().filter(|p| p.unready == Some(Cause::Nodes)).count() == 3
    });
}

/// The test speaks for a gateway, whose last word is from before there was a committee.
#[test]
fn a_first_start_waits_until_status_has_the_gateways_as_ready() {
    const WAITS_AT_MOST: Duration = Duration::from_secs(10);
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 60s"));
    cluster.local("down").ok();
    for part in ["cluster/ledger", "cluster/data"].map(|it| cluster.path(it)) {
        fs::remove_dir_all(&part).and_then(|()| fs::create_dir(&part)).unwrap();
    }
    let state = cluster.path("cluster/local.json");
    let mut as_if_new: serde_json::Value =
        serde_json::from_slice(&fs::read(&state).unwrap()).unwrap();
    as_if_new["stage"] = "new".into();
    fs::write(state, as_if_new.to_string()).unwrap();
    cluster.local("start coordinator-0").ok();
    let runtime = Runtime::new().unwrap();
    let _entered = runtime.enter();
    let coordinator = Network::new(&cluster.secret().parse().unwrap()).peer(&cluster.coordinator());
    let announce = |unready| {
        let word = Announce {
            name: "late".into(),
            run: 1,
            stopping: false,
            unready,
            hosts: vec![],
            can_read: false,
            shedding: None,
            address: None,
            newest_version: protocol::ClusterVersion::newest(),
        };
        runtime.block_on(coordinator.call(&word)).unwrap();
    };
    let status = || runtime.block_on(coordinator.call(&GetStatus)).unwrap();
    announce(Some(Cause::Nodes));
    eventually("its word is shown", || status().processes.iter().any(|it| it.unready.is_some()));

    thread::scope(|scope| {
        let (began, up) = (Instant::now(), scope.spawn(|| cluster.local("up --detach").ok()));
        eventually(
            "there is a committee",
            || matches!(status(), it if it.epoch.0 == 1 && !it.changing),
        );
        thread::sleep(Duration::from_secs(3));
        assert!(!up.is_finished() || began.elapsed() > WAITS_AT_MOST, "it didn't wait");
        announce(None);
    });
}

#[test]
fn a_standby_that_stops_streaming_is_shown_dead_with_no_special_privilege() {
    let primary = Postgres::start();
    psql(&primary.url(), "CREATE ROLE plain LOGIN; GRANT ALL ON SCHEMA public TO plain");
    // They have the same name, as they do unless somebody has thought to give them one.
    let (_first, second) = (primary.standby(), primary.standby());
    let url = primary.url().replace("shardtide@", "plain@");
    let cluster = Cluster::up(&format!("{SMALL} --ledger {url}"));
    await_states(&cluster, &[("walreceiver", Running), ("walreceiver #2", Running)]);

    drop(second);
    await_states(&cluster, &[("walreceiver", Running), ("walreceiver #2", Dead)]);
    assert!(cluster.run("status").ok().contains("no longer stream"));
    assert_eq!(cluster.gauge("coordinator", "process_dead", "standby"), 1);

    let _third = primary.standby();
    await_states(&cluster, &[("walreceiver #2", Running)]);
}

/// As the third ledger of `scripts/fleet` is.
#[test]
fn so_is_a_standby_of_a_standby() {
    let primary = Postgres::start_with("-c synchronous_standby_names='*'");
    let second = primary.standby();
    let third = second.standby();
    let url = Postgres::url_of(&[primary.dir(), second.dir(), third.dir()]);
    let cluster = Cluster::up(&format!("{SMALL} --ledger {url}"));
    let names = [&second, &third].map(|it| it.dir().display().to_string());
    await_states(&cluster, &[(&names[0], Running), (&names[1], Running)]);
    drop(third);
    await_states(&cluster, &[(&names[0], Running), (&names[1], Dead)]);
}

/// To the primary they all have the same name and address.
#[test]
fn after_a_promotion_the_servers_that_are_off_are_named_and_no_others() {
    let first = Postgres::start_with("-c synchronous_standby_names='*'");
    let sql = "CREATE ROLE plain LOGIN; GRANT ALL ON SCHEMA public TO plain";
    psql(&first.url(), &format!("SET synchronous_commit = off; {sql}"));
    let second = first.standby();
    let (third, fourth) = (second.standby(), second.standby());
    let dirs = [&first, &second, &third, &fourth].map(Postgres::dir);
    let url = Postgres::url_of(&dirs).replace("shardtide@", "plain@");
    let [a, b, c, d] = dirs.map(|it| it.display().to_string());
    let cluster = Cluster::up(&format!("{SMALL} --ledger {url}"));
    await_states(&cluster, &[(&b, Running), (&c, Running), (&d, Running)]);

    drop((first, third));
    second.promote();
    await_states(&cluster, &[(&a, Dead), (&c, Dead), (&d, Running)]);
    assert!(cluster.run("status").ok().contains("1 of 3 standbys"));
}

#[test]
fn after_a_failover_status_counts_one_standby_fewer() {
    if !isolated() {
        return;
    }
    let servers = Servers::start();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", servers.url));
    let shows = |words| eventually(words, || cluster.run("status").stdout.contains(words));
    shows("coordinator, 2 standbys");
    servers.primary().kill();
    shows("1 of 2 standbys");
}

#[test]
fn no_blob_is_called_lost_while_a_gateway_reaches_its_dead_nodes() {
    let cluster = Cluster::up(SMALL);
    cluster.put(&Blob::random(1000));
    cluster.kill(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());

    let runtime = Runtime::new().unwrap();
    let _entered = runtime.enter();
    let coordinator = Network::new(&cluster.secret().parse().unwrap()).peer(&cluster.coordinator());
    let (name, unready, hosts) = ("another".into(), Some(Cause::Nodes), vec![]);
    let word = Announce {
        name,
        run: 1,
        stopping: false,
        unready,
        hosts,
        can_read: true,
        shedding: None,
        address: None,
        newest_version: protocol::ClusterVersion::newest(),
    };
    eventually("the gateway is believed", || {
        runtime.block_on(coordinator.call(&word)).unwrap();
        cluster.status().lost_blobs.is_empty()
    });
}
