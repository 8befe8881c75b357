//! No cluster, ledger or directory passes for another.

use std::{
    fs,
    process::{Command, Stdio},
};

use ledger::testing::Scratch;
use nix::{sys::signal::Signal, unistd::Pid};
use protocol::{
    ClusterId, Epoch, Sealed, StripeId, StripeNumber, Volume,
    report::Status,
    to_coordinator::{Advance, GetStatus},
    to_node::{Probe, Put, TakeInventory},
};
use tokio::runtime::Runtime;
use wire::Network;

use crate::harness::{Blob, Cluster, Ran, Running, SMALL, eventually, nodes, signal, wait_for};

fn empty(cluster: &Cluster, folder: &str) {
    let path = cluster.path("cluster").join(folder);
    fs::remove_dir_all(&path).and_then(|()| fs::create_dir(&path)).unwrap();
}

/// With the join secret, since no token may work.
pub fn call<C: protocol::Call>(cluster: &Cluster, call: &C) -> Result<C::Reply, wire::Error> {
    let secrets = cluster.secret().parse().unwrap();
    let ask = async { Network::new(&secrets).peer(&cluster.coordinator()).call(call).await };
    Runtime::new().unwrap().block_on(ask)
}

fn await_status(cluster: &Cluster, what: &str, holds: impl Fn(&Status) -> bool) {
    eventually(what, || call(cluster, &GetStatus).is_ok_and(|status| holds(&status)));
}

fn warns(status: &Status, words: &str) -> bool {
    status.warnings.iter().any(|warning| warning.contains(words))
}

fn up_with_a_blob(flags: &str) -> (Cluster, Blob) {
    let (cluster, blob) = (Cluster::up(&format!("{SMALL} {flags}")), Blob::random(100_000));
    cluster.put(&blob);
    (cluster, blob)
}

fn await_readable(cluster: &Cluster, blob: &Blob) {
    eventually("the blob is read", || {
        let status = cluster.get(blob).status();
        assert!(status == 200 || status == 503, "{status}");
        status == 200
    });
}

fn named(name: &str) -> [String; 1] {
    [name.into()]
}

#[test]
fn local_up_founds_no_cluster_over_a_lost_ledger() {
    let (cluster, blob) = up_with_a_blob("");
    cluster.local("down").ok();
    empty(&cluster, "ledger");
    empty(&cluster, "data/node-3");
    cluster.local("up --detach").fails(1, "ledger rebuild");
    cluster.run("ledger rebuild --dir cluster").ok();
    await_readable(&cluster, &blob);
}

#[test]
fn nor_does_an_advance_and_the_node_that_joined_it_is_no_obstacle_to_a_rebuild() {
    let (cluster, blob) = up_with_a_blob("");
    cluster.local("down").ok();
    empty(&cluster, "ledger");
    empty(&cluster, "data/node-3");
    cluster.local("start coordinator-0 gateway-0 node-3").ok();
    assert_eq!(cluster.get(&blob).status(), 503);
    let _waiting = Running::of(&mut cluster.command("node --config cluster/config/node-0.toml"));
    await_status(&cluster, "it warns", |status| warns(status, "node-0 belongs to cluster"));
    drop(_waiting);

    let refusal = call(&cluster, &Advance::default()).unwrap_err().to_string();
    assert!(refusal.contains("ledger rebuild"), "{refusal}");
    let made = cluster.run("token create admin --config cluster/config/gateway-0.toml");
    assert!(made.code == 0 && made.stderr.contains("ledger rebuild"), "{}", made.stderr);

    cluster.run("ledger rebuild --dir cluster").ok();
    await_readable(&cluster, &blob);
    eventually("all have joined", || cluster.status().nodes.len() == 4);
}

#[test]
fn a_running_gateway_shows_the_loss_and_a_flag_overrules_it() {
    let (cluster, blob) = up_with_a_blob("");
    cluster.kill(&[&named("coordinator-0")[..], &nodes(0..4)].concat());
    empty(&cluster, "ledger");
    empty(&cluster, "data/node-3");
    cluster.local("start coordinator-0 node-3").ok();
    await_status(&cluster, "it warns", |status| warns(status, "a running gateway belongs"));
    assert!(call(&cluster, &Advance::default()).is_err());

    let anyway = Advance { new_cluster: true, ..Advance::default() };
    assert_eq!(wait_for("it is founded", || call(&cluster, &anyway).ok()), Epoch(1));
    assert_eq!(cluster.get(&Blob::random(9)).status(), 503);
    assert_ne!(cluster.get(&blob).status(), 404);
    cluster.run("status").fails(75, "another cluster's");
    cluster.local("start node-0").fails(1, "belongs to cluster");
    await_status(&cluster, "it warns", |status| warns(status, "node-0 was refused"));
}

#[test]
fn all_goes_on_without_a_restart_when_the_ledger_is_back_in_place_of_an_empty_one() {
    let db = Scratch::postgres();
    let (cluster, blob) = up_with_a_blob(&format!("--gateways 2 --ledger {}", db.url()));
    let restarted = ["coordinator-0", "gateway-0", "node-2", "node-3"].map(String::from);
    cluster.kill(&restarted);
    db.back_up();
    db.lose();
    empty(&cluster, "data/node-3");
    // Each start takes the empty ledger's numbers further beyond the real one's.
    for _ in 0..4 {
        cluster.start(&restarted[..1]);
        cluster.kill(&restarted[..1]);
    }
    cluster.local("start coordinator-0 gateway-0 node-3").ok();
    let _waiting = Running::of(&mut cluster.command("node --config cluster/config/node-2.toml"));
    await_status(&cluster, "the empty node has joined", |status| status.nodes.len() == 1);
    assert_eq!(cluster.get(&blob).status(), 503);

    db.restore();
    await_readable(&cluster, &blob);
    cluster.await_healed(&[blob]);
    assert!(cluster.process("node-3").is_alive());
}

#[test]
fn a_first_local_up_that_is_interrupted_keeps_what_it_has_certified() {
    let cluster = Cluster::unstarted();
    let mut up = cluster.command(&format!("local up --dir cluster --gateways 2 {SMALL}"));
    let mut up = Running::of(up.stdout(Stdio::null()));
    let pid = [Pid::from_raw(up.0.id() as i32)];
    // It is held still from its first look at a gateway, which follows the advance.
    eventually("there is a committee", || {
        let has_begun = cluster.driver.process("node-3").is_ok();
        has_begun && call(&cluster, &GetStatus).is_ok_and(|status| status.epoch == Epoch(1))
    });
    signal(&pid, Signal::SIGSTOP);
    let blob = Blob::random(1000);
    fs::write(cluster.path("in"), blob.bytes()).unwrap();
    cluster.operate("put in").ok();
    signal(&pid, Signal::SIGTERM);
    signal(&pid, Signal::SIGCONT);
    up.0.wait().unwrap();

    cluster.local("up --detach").ok();
    await_readable(&cluster, &blob);
}

#[test]
fn no_command_on_a_copy_of_a_running_cluster_touches_the_original() {
    let (cluster, blob) = up_with_a_blob("");
    let copy = || {
        fs::remove_dir_all(cluster.path("copy")).ok();
        Command::new("cp").args(["-a", "cluster", "copy"]).current_dir(cluster.path("")).status()
    };
    copy().unwrap();
    for command in ["local up --detach", "local add 1", "local down", "ledger rebuild"] {
        cluster.run(&format!("{command} --dir copy")).fails(1, "is a copy");
    }
    await_readable(&cluster, &blob);

    // One that was made while it was stopped has none of its pids, and all its addresses.
    cluster.local("down").ok();
    copy().unwrap();
    cluster.local("up --detach").ok();
    for command in ["local add 1", "local up --detach"] {
        cluster.run(&format!("{command} --dir copy")).fails(1, "a copy");
    }

    fs::rename(cluster.path("cluster"), cluster.path("renamed")).unwrap();
    cluster.run("local down --dir renamed").ok();
}

#[test]
fn a_cluster_with_the_same_secret_has_neither_its_slivers_nor_its_certificates_taken() {
    let (cluster, _) = up_with_a_blob("");
    fs::write(cluster.path("in"), "master").unwrap();
    fs::write(cluster.path("saved"), cluster.operate("put in").ok()).unwrap();
    cluster.operate("verify saved").ok();
    let first = cluster.status().cluster;
    cluster.local("down").ok();
    empty(&cluster, "ledger");
    empty(&cluster, "data");
    let state = cluster.path("cluster/local.json");
    let mut as_if_new: serde_json::Value =
        serde_json::from_slice(&fs::read(&state).unwrap()).unwrap();
    as_if_new["stage"] = "new".into();
    fs::write(state, as_if_new.to_string()).unwrap();
    cluster.local("up --detach").ok();

    cluster.operate("verify saved").fails(1, &format!("from cluster {first}"));
    let (secrets, address) = (cluster.secret().parse().unwrap(), cluster.node("node-0").address);
    let id = StripeId { volume: Volume(0), number: StripeNumber(0) };
    let stripe = Sealed::new(vec![1], None).named(id);
    let put = |cluster: ClusterId| {
        let (epoch, cluster) = (Epoch(1), Some(cluster));
        let put = Put { epoch, stripe, sent: vec![], sent_before: vec![], cluster, query: None };
        let send = async { Network::new(&secrets).peer(&address).call(&put).await };
        Runtime::new().unwrap().block_on(send)
    };
    assert!(put(cluster.status().cluster).is_ok() && put(first).is_err());

    // Nor is any other call answered, though it names only the node's number.
    let ask = |cluster: ClusterId| {
        let network = Network::new(&secrets);
        network.act_for(cluster);
        let send = async { network.peer(&address).call(&Probe("node-0".into())).await };
        Runtime::new().unwrap().block_on(send)
    };
    let ours = cluster.status().cluster;
    assert!(ask(ours).is_ok() && ask(first).is_err());

    // Nor while it waits to join.
    cluster.local("down").ok();
    let flags = "--name node-0 --data-dir cluster/data/node-0 --secret-file cluster/secret";
    let node = format!("node {flags} --coordinators 127.0.0.1:1 --listen {address}");
    let _node = Running::of(cluster.command(&node).stderr(Stdio::null()));
    let answers = |cluster: ClusterId| {
        let network = Network::new(&secrets);
        network.act_for(cluster);
        let send = async { network.peer(&address).call(&TakeInventory {}).await };
        Runtime::new().unwrap().block_on(send).is_ok()
    };
    eventually("it listens", || answers(ours));
    assert!(!answers(first));
}

#[test]
fn a_local_command_that_is_killed_leaves_no_process_that_the_directory_lacks() {
    let cluster = Cluster::up(SMALL);
    // Opening it holds the command up, once it has started one node.
    Ran::of(Command::new("mkfifo").arg(cluster.path("cluster/logs/node-5.log"))).ok();
    let adding = Running::of(&mut cluster.command("local add 2 --dir cluster"));
    eventually("it has come to the second", || cluster.path("cluster/config/node-5.toml").exists());
    drop(adding);
    fs::remove_file(cluster.path("cluster/logs/node-5.log")).unwrap();
    cluster.local("down").ok();
    let config = cluster.path("cluster/config").display().to_string();
    eventually("nothing is left", || {
        Ran::of(Command::new("pgrep").args(["-f", &config])).code == 1
    });
}

#[test]
fn a_machine_that_has_another_role_is_not_safe_to_unplug() {
    let cluster = Cluster::up("--nodes 6 --shards 4 --tolerate 1");
    let host = cluster.node("node-0").host().to_owned();
    let flags = format!("--name second --listen {host}:7410 --metrics {host}:7510");
    let mut second =
        cluster.command(&format!("coordinator --config cluster/config/coordinator-0.toml {flags}"));
    let _second = Running::of(second.stdout(Stdio::null()).stderr(Stdio::null()));
    cluster.operate("retire node-0 node-1").ok();
    cluster.change();
    let status = wait_for("both have retired", || {
        let has_heard = |it: &Status| it.processes.iter().any(|it| it.name == "second");
        Some(cluster.status()).filter(|it| it.unplug.len() == 2 && has_heard(it))
    });
    assert!(status.unplug.iter().all(|machine| (machine.in_use > 0) == (machine.host == host)));
}

#[test]
fn another_clusters_ledger_of_an_earlier_version_is_refused_before_it_is_migrated() {
    let (db, machine) = (Scratch::sqlite(), Cluster::unstarted());
    machine.local(&format!("up --detach {SMALL} --ledger {}", db.url())).ok();
    machine.local("down").ok();
    db.execute("DELETE FROM migrations WHERE version > 11");

    let (other, _) = up_with_a_blob("");
    let why = "belongs to another cluster";
    other.run(&format!("local up --detach --dir third --ledger {}", db.url())).fails(1, why);
    other.local("down").ok();
    let state = other.path("cluster/local.json");
    let mut moved: serde_json::Value = serde_json::from_slice(&fs::read(&state).unwrap()).unwrap();
    moved["shape"]["ledger"] = db.url().into();
    fs::write(state, moved.to_string()).unwrap();
    other.local("up --detach").fails(1, why);
    other.run("ledger rebuild --dir cluster").fails(1, "that ledger is cluster");
    // It would fail if the row were there.
    db.execute("INSERT INTO migrations VALUES (12)");
}

#[test]
fn a_node_that_starts_under_another_clusters_ledger_joins_when_its_own_is_back() {
    let (cluster, _) = up_with_a_blob("");
    let (other, _) = up_with_a_blob("");
    other.local("down").ok();
    cluster.kill(&["coordinator-0".into(), "node-0".into()]);
    // No coordinator starts on a ledger whose data keys it can't open.
    fs::write(cluster.path("cluster/secret"), format!("{}\n{}", cluster.secret(), other.secret()))
        .unwrap();
    let swap = || {
        let [ours, theirs] = [&cluster, &other].map(|it| it.path("cluster/ledger"));
        let aside = cluster.path("aside");
        for (from, to) in [(&ours, &aside), (&theirs, &ours), (&aside, &theirs)] {
            fs::rename(from, to).unwrap();
        }
        cluster.local("start coordinator-0").ok();
    };
    swap();
    cluster.local("start node-0").fails(1, "belongs to cluster");
    cluster.kill(&named("coordinator-0"));
    swap();
    assert!(cluster.process("node-0").is_alive());
    eventually("it has joined", || cluster.log("node-0").matches("joined cluster").count() == 2);
}

#[test]
fn a_backup_that_is_tried_beside_the_cluster_does_not_condemn_its_ledger() {
    let (cluster, _) = up_with_a_blob("");
    let (ledger, copy) = (cluster.path("cluster/ledger/ledger.db"), cluster.path("copy.db"));
    let vacuum = format!("VACUUM INTO '{}'", copy.display());
    Ran::of(Command::new("sqlite3").arg("-readonly").arg(ledger).arg(vacuum)).ok();
    let host = cluster.node("node-0").host().to_owned();
    let flags = format!("--ledger sqlite://{} --listen {host}:7410", copy.display());
    let mut trial = cluster.command(&format!("coordinator --secret-file cluster/secret {flags}"));
    let _trial = Running::of(trial.stdout(Stdio::null()).stderr(Stdio::null()));

    // It is what a gateway has the nodes store.
    let secrets = cluster.secret().parse().unwrap();
    let answer = wait_for("the copy is served", || {
        let peer = async { Network::new(&secrets).peer(&format!("{host}:7410")) };
        let ask = async { peer.await.call(&protocol::edits::GetUnsaved {}).await };
        match Runtime::new().unwrap().block_on(ask) {
            Ok(_) => Some("rows".into()),
            Err(why) => Some(why.to_string()).filter(|it| it.contains("heard from enough")),
        }
    });
    assert_ne!(answer, "rows");
}

#[test]
fn a_role_refuses_a_setting_that_it_would_ignore() {
    let machine = Cluster::unstarted();
    for (role, setting, why) in [
        ("node", "rack = 'r1'", "its `domain`"),
        ("node", "delete-after = '9d'", "no flag --delete-after"),
        ("node", "domain = ['r1', 'r2']", "one value"),
        ("coordinator", "grace = '90d'", "no flag --grace"),
        ("gateway", "ledger = 'sqlite://x'", "no flag --ledger"),
    ] {
        fs::write(machine.path("role.toml"), setting).unwrap();
        machine.run(&format!("{role} --config role.toml")).fails(2, why);
        machine.run(&format!("--config role.toml {role}")).fails(2, why);
    }
}

#[test]
fn the_documented_dump_harms_no_earlier_one_while_the_ledger_is_away() {
    let (db, machine) = (Scratch::postgres(), Cluster::unstarted());
    let manual = include_str!("../../../../docs/ledger.md");
    let steps = manual.split("\n\n").find(|it| it.starts_with("    ") && it.contains("pg_dump"));
    let steps = Vec::from_iter(steps.unwrap().lines().filter(|it| !it.contains("sqlite3")));
    let dump = |url: &str| {
        let mut sh = Command::new("sh");
        Ran::of(sh.args(["-c", &steps.join("\n")]).env("URL", url).current_dir(machine.path("")))
            .code
    };
    let dumps = || {
        let paths = crate::harness::files(&machine.path("")).into_iter();
        let dumps = paths.filter(|path| path.extension().is_some_and(|it| it == "dump"));
        Vec::from_iter(dumps.map(|path| fs::read(path).unwrap()))
    };
    assert_eq!(dump(&db.url()), 0);
    let first = dumps();
    assert!(first.len() == 1 && !first[0].is_empty());
    assert_ne!(dump("postgres://shardtide@localhost/postgres?host=/nowhere"), 0);
    assert!(dumps() == first);

    // Nor does the dump of a database that has come up empty.
    assert_eq!(dump(&db.url()), 0);
    assert!(dumps().len() == 2 && dumps().contains(&first[0]));
}
