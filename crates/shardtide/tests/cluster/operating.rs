//! What an operator does by hand: tokens, configuration files, starting and stopping.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use protocol::Grant;

use crate::harness::{Blob, Cluster, Ledger, Ran, SMALL, eventually, files, isolated, nodes};

#[test]
fn a_token_can_do_only_what_its_role_allows_until_it_is_revoked() {
    let cluster = Cluster::up(SMALL);
    fs::write(cluster.path("in"), "a master").unwrap();
    let [editor, viewer] = ["editor", "viewer --role read"]
        .map(|whose| cluster.run(&format!("token create {whose}")).ok());
    let with = |token: &str, args: &str| cluster.run(&format!("{args} --token {token}"));

    let get = format!("get {} -o out", with(&editor, "put in").ok());
    with(&viewer, &get).ok();
    with(&viewer, "put in").fails(1, "token");
    with(&editor, "retire node-0").fails(1, "token");
    with(&editor, "token create more --role admin").fails(1, "token");
    cluster.run("token create editor").fails(1, "already");

    cluster.run("token revoke viewer").ok();
    eventually("the token stops working", || with(&viewer, &get).code == 1);
    let grants: Vec<Grant> = cluster.operate("token list").json();
    assert_eq!(grants.iter().map(|grant| &grant.name).collect::<Vec<_>>(), ["editor", "local"]);
}

#[test]
fn a_flag_beats_the_environment_which_beats_the_file() {
    let cluster = Cluster::up(SMALL);
    let listing = cluster.listing();
    let status = |text: &str, flags: &str, environment: bool| {
        fs::write(cluster.path("editor.toml"), text).unwrap();
        let mut command = cluster.command(&format!("status --config editor.toml {flags}"));
        Ran::of(if environment { &mut command } else { command.env_clear() })
    };
    let right = format!("endpoint = {:?}\ntoken = {:?}", listing.gateways, listing.token);
    assert!(status(&right, "", false).ok().contains("4 active"));
    status("token = 'wrong'", "", true).ok();
    status(&right, "--token wrong", true).fails(1, "token");
    status("tokken = 'x'", "", true).fails(2, "--tokken");
    let broken = status("\ntoken = 'hunter2", "", true);
    assert!(!broken.stderr.contains("hunter2"));
    broken.fails(2, "line 2");
}

#[test]
fn forked_nodes_share_an_address_and_nothing_else() {
    let cluster = Cluster::up(SMALL);
    let [first, second] = ["node-0", "node-1"].map(|name| {
        let pid = cluster.process(name).pid;
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
        assert!(read("cmdline").contains("\0node\0--config\0/"));
        assert!(read("cmdline").ends_with(&format!("/config/{name}.toml\0")));
        assert!(read("status").contains(&format!("NSpgid:\t{pid}\n")));
        // Its first draw follows its name.
        let identity = fs::read(cluster.path(&format!("cluster/data/{name}/identity-0"))).unwrap();
        let at = identity.windows(name.len()).position(|it| it == name.as_bytes()).unwrap();
        let code = read("maps").lines().find(|it| it.contains("r-xp")).map(str::to_owned);
        (code, identity[at + name.len()..][..10].to_vec())
    });
    assert!(first.0 == second.0 && first.1 != second.1, "{first:?} {second:?}");

    let other = cluster.process("node-1").pid;
    cluster.kill(&nodes(0..1));
    cluster.local("start node-0").ok();
    cluster.put(&Blob::random(1000));
    assert_eq!(cluster.process("node-1").pid, other);
}

#[test]
fn secrets_stay_off_command_lines_and_out_of_logs() {
    let cluster = Cluster::up_on(Ledger::Postgres, SMALL);
    cluster.put(&Blob::random(1000));
    let listing = cluster.listing();
    let secret = cluster.secret();
    let command_lines = listing.processes.iter().map(|p| format!("/proc/{}/cmdline", p.pid).into());
    for public in command_lines.chain(files(&cluster.path("cluster/logs"))) {
        let text = fs::read_to_string(&public).unwrap();
        for secret in [&secret, &listing.token, "postgres://"] {
            assert!(!text.contains(secret), "{} has {secret}", public.display());
        }
    }
    let others = ["secret", "token", "cluster.json", "local.json"];
    let others = others.map(|name| cluster.path("cluster").join(name));
    for private in files(&cluster.path("cluster/config")).into_iter().chain(others) {
        assert_eq!(private.metadata().unwrap().permissions().mode() & 0o77, 0);
    }
    cluster.run("secret cluster/secret").fails(1, "exists");
}

#[test]
fn down_stops_frozen_processes_and_spares_strangers() {
    let cluster = Cluster::up(SMALL);
    cluster.freeze(&nodes(0..1));
    cluster.kill(&nodes(1..2));
    // As if the dead node's pid had gone to another program.
    let mut stranger = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let state = cluster.path("cluster/local.json");
    let [dead, reused] = [cluster.process("node-1").pid as u32, stranger.id()]
        .map(|pid| format!("\"number\": {pid},"));
    let before = fs::read_to_string(&state).unwrap();
    assert!(before.contains(&dead));
    fs::write(&state, before.replace(&dead, &reused)).unwrap();

    cluster.local("down").ok();
    assert!(cluster.listing().processes.iter().all(|process| !process.is_alive()));
    drop(stranger.stdin.take());
    assert!(stranger.wait().unwrap().success());
}

#[test]
fn clusters_start_side_by_side() {
    let clusters = [(); 4].map(|()| Cluster::unstarted());
    thread::scope(|scope| {
        for cluster in &clusters {
            scope.spawn(|| cluster.local(&format!("up --detach --gateways 2 {SMALL}")).ok());
        }
    });
    // Not even the port of a gateway that is down is taken from it, whatever `$TMPDIR` is.
    let gateways = clusters[0].listing().gateways;
    clusters[0].kill(&["gateway-0".into()]);
    let late = Cluster::unstarted();
    let mut up = late.command(&format!("local up --dir cluster --detach {SMALL}"));
    Ran::of(up.env("TMPDIR", late.path(""))).ok();
    clusters[0].start(&["gateway-0".into()]);
    assert_eq!(clusters[0].listing().gateways, gateways);

    for cluster in clusters.iter().chain([&late]) {
        cluster.operate("put cluster/cluster.json").ok();
        assert_eq!(cluster.status().blobs, 1);
    }
}

#[test]
fn a_gateway_keeps_its_port_or_says_that_it_has_moved() {
    let (cluster, gateway) = (Cluster::unstarted(), ["gateway-0".to_owned()]);
    cluster.local(&format!("up --detach {SMALL}")).ok();
    let listing = cluster.listing();
    let squat = || TcpListener::bind(listing.address(0)).unwrap();

    cluster.local("down").ok();
    let other = Cluster::unstarted();
    other.local(&format!("up --detach {SMALL}")).ok();
    let squatter = squat();
    thread::spawn(|| {
        thread::sleep(Duration::from_secs(1));
        drop(squatter);
    });
    cluster.local("up --detach").ok();
    assert_eq!(cluster.listing().gateways, listing.gateways);

    cluster.kill(&gateway);
    let _squatter = squat();
    cluster.local("start gateway-0").fails(1, "can't have its ports");
    assert_eq!(cluster.listing().gateways, listing.gateways);
    let up = cluster.local("up --detach");
    assert!(up.stderr.contains("has moved"), "{}", up.stderr);
    up.ok();
    cluster.operate("put cluster/cluster.json").ok();
}

/// As a drill does, which has a `/dev/shm` of its own.
#[test]
fn a_cluster_in_another_network_leaves_alone_a_claim_whose_owner_it_cannot_see() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    cluster.local("down").ok();
    let script = r#"ip link set lo up && mount -t tmpfs hidden "$1" &&
        "$0" local up --dir "$1/other" --detach $2 && "$0" local down --dir "$1/other""#;
    let mut other = Command::new("unshare");
    other.args(["--net", "--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_shardtide")]);
    assert!(other.arg(cluster.path("cluster")).arg(SMALL).status().unwrap().success());
    assert_ne!(Cluster::up(SMALL).listing().gateways, cluster.listing().gateways);
}

#[test]
fn without_detach_an_interruption_stops_the_cluster() {
    let cluster = Cluster::unstarted();
    let mut up = cluster.command(&format!("local up --dir cluster {SMALL}"));
    let mut up = up.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
    assert_eq!(cluster.add(1), ["node-4"]);

    kill(Pid::from_raw(up.id() as i32), Signal::SIGINT).unwrap();
    assert!(up.wait().unwrap().success());
    assert!(cluster.listing().processes.iter().all(|process| !process.is_alive()));
}

/// `local start` waits only a second for a coordinator. Here randomness comes more slowly than
/// that and leaving takes longer still, so the handshake goes on while the command is exiting.
#[test]
fn a_command_that_exits_during_its_first_handshake_does_not_abort() {
    let cluster = Cluster::up(SMALL);
    let mut strace = Command::new("strace");
    strace.args(["--follow-forks", "--trace=getrandom,exit_group"]);
    strace.args(["--inject=getrandom:delay_exit=700ms", "--inject=exit_group:delay_enter=3s"]);
    strace.args([env!("CARGO_BIN_EXE_shardtide"), "local", "start", "node-0", "--dir"]);
    strace.arg(cluster.path("cluster")).stderr(Stdio::piped());
    // On a busy machine one alone can miss the moment.
    for command in [(); 6].map(|()| strace.spawn().unwrap()) {
        let output = command.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn the_demo_runs_to_its_end() {
    for demo in ["demo", "demo --code redstuff"] {
        let story = Cluster::unstarted().run(demo).ok();
        assert!(story.contains("0 unreadable") && story.contains("node-0 is retired"), "{story}");
    }
}
