//! Looking after a fleet: finding nodes, maintenance, restarts, new secrets, alerts.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    path::Path,
    process::{Command, Stdio},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use protocol::report::{NodeState, NodeStatus, Status};

use crate::harness::{Blob, Cluster, DEAD_AFTER, Ran, eventually, nodes};

/// Each node holds exactly f.
const TIGHT: &str = "--nodes 5 --shards 10 --tolerate 2";

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn listed(cluster: &Cluster, filter: &str) -> Vec<String> {
    let nodes: Vec<NodeStatus> = cluster.operate(&format!("nodes {filter}")).json();
    nodes.into_iter().map(|node| node.name).collect()
}

#[test]
fn a_rack_is_retired_at_once_and_status_stays_on_one_screen() {
    let cluster = Cluster::up("--nodes 40 --rack-size 10 --shards 40 --tolerate 10");
    cluster.put(&Blob::random(1_000_000));
    cluster.run("retire --rack rack-9").fails(1, "no node is in the domain rack-9");
    cluster.run("retire").fails(2, "--rack");
    cluster.run(&format!("retire --rack rack-1 --machine {}", cluster.node("node-3").host())).ok();
    let leaving = [nodes(3..4), nodes(10..20)].concat();
    assert_eq!(listed(&cluster, "--state retiring"), leaving);
    assert_eq!(listed(&cluster, "--rack rack-0 --state retiring,dead"), nodes(3..4));

    let mut watch =
        cluster.command("status --watch --json").stdout(Stdio::piped()).spawn().unwrap();
    cluster.change();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut seen = lines.map(|line| serde_json::from_str::<Status>(&line.unwrap()).unwrap());
    assert!(seen.any(|status| status.unplug.len() == leaving.len()));
    drop(seen);
    assert!(watch.wait().unwrap().success());

    // A rack's undoing revives no node that has left, nor its secret.
    cluster.run("retire --rack rack-0").ok();
    cluster.run("retire --undo --rack rack-0").ok();
    cluster.run("retire --undo --rack rack-1").fails(1, "give its name");
    assert_eq!(listed(&cluster, "--state retiring,retired"), leaving);

    cluster.kill(&nodes(20..30));
    cluster.await_state(&nodes(20..30), NodeState::Dead);
    assert_eq!(listed(&cluster, "--unready"), nodes(20..30));
    let screen = cluster.run("status").ok();
    assert!(screen.lines().count() <= 24 && screen.contains("and 9 more"), "{screen}");
    assert!(cluster.run("completions bash").ok().contains("--rack"));
}

#[test]
fn a_node_in_maintenance_is_replaced_only_when_its_time_is_up() {
    let cluster = Cluster::up(&format!("{TIGHT} --auto-epoch 7d"));
    let blobs = cluster.fill();
    cluster.add(1);
    cluster.run("maintenance node-0 node-1").fails(1, "fewer nodes");
    cluster.run("maintenance node-0 --for 2d").fails(1, "a day at most");
    cluster.run("maintenance node-0").ok();
    cluster.kill(&nodes(0..1));
    // An early change would have begun when it had been dead for twice this.
    let long = 3 * DEAD_AFTER.as_secs();
    eventually("it has been dead for long", || cluster.node("node-0").dead_seconds >= Some(long));
    let status = cluster.status();
    assert_eq!((status.epoch.0, status.margin_shards), (1, 0));

    cluster.run("maintenance node-0 --for 1s").ok();
    eventually("it is replaced", || cluster.node("node-0").shards == 0);
    cluster.read_back(&blobs);
}

#[test]
fn status_warns_of_a_fleet_that_cannot_be_planned_for() {
    let cluster = Cluster::up(TIGHT);
    let warns = |of: &str| eventually(of, || cluster.run("status").stdout.contains(of));
    assert_eq!(cluster.status().warnings, [""; 0]);
    cluster.kill(&nodes(0..1));
    warns("no room to replace node-0");

    let spare = cluster.add(1);
    cluster.run("retire node-0").ok();
    cluster.kill(&spare);
    warns("can't be planned: with 4 nodes left");
}

#[test]
fn status_warns_of_a_rack_that_cannot_be_lost_until_there_are_enough() {
    let cluster = Cluster::up("--nodes 5 --rack-size 2 --shards 8 --tolerate 2");
    let warnings = cluster.status().warnings;
    assert!(warnings.len() == 1 && warnings[0].contains("failure domain rack-"), "{warnings:?}");

    cluster.add(3);
    cluster.change();
    assert_eq!(cluster.status().warnings, [""; 0]);
}

/// As docs/operating.md says: one process at a time, and a gateway only when the load balancer
/// has left it.
#[test]
fn three_rolling_restarts_change_the_secret_and_fail_no_request() {
    let cluster = Cluster::up(&format!("{TIGHT} --gateways 2 --coordinators 2"));
    let mut blobs = cluster.fill();
    let saved = cluster.put(&blobs[0]);
    fs::write(cluster.path("saved.json"), serde_json::to_vec(&saved).unwrap()).unwrap();
    cluster.run("secret new").ok();
    let [old, new] =
        ["cluster/secret", "new"].map(|f| fs::read_to_string(cluster.path(f)).unwrap());

    cluster.under_load(&mut blobs, |traffic| {
        for secrets in [format!("{old}{new}"), format!("{new}{old}"), new.clone()] {
            fs::write(cluster.path("cluster/secret"), secrets).unwrap();
            for name in cluster.names() {
                if let Some(number) = name.strip_prefix("gateway-") {
                    cluster.use_gateway(usize::from(number == "0"));
                    traffic.go_on();
                }
                let name = [name];
                cluster.terminate(&name);
                traffic.go_on();
                cluster.start(&name);
                eventually("the nodes are ready", || listed(&cluster, "--unready").is_empty());
                traffic.go_on();
            }
        }
    });
    cluster.await_healed(&blobs);
    cluster.run("verify saved.json").ok();
    assert_ne!(cluster.put(&Blob::random(1)).certificate.key, saved.certificate.key);

    fs::write(cluster.path("cluster/secret"), old).unwrap();
    cluster.run("token create intruder --config cluster/config/gateway-0.toml").fails(75, "secret");
}

#[test]
fn a_gateway_that_is_told_to_stop_finishes_its_uploads() {
    let cluster = Cluster::up(TIGHT);
    let (listing, blob) = (cluster.listing(), Blob::random(100_000));
    let address = listing.address(0);
    let mut socket = TcpStream::connect(address).unwrap();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", listing.token, blob.len);
    write!(socket, "PUT /v1/blobs HTTP/1.1\r\n{head}\r\nExpect: 100-continue\r\n\r\n").unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    let gateway = cluster.process("gateway-0");
    kill(Pid::from_raw(gateway.pid), Signal::SIGTERM).unwrap();
    eventually("it takes no new connection", || TcpStream::connect(address).is_err());
    socket.write_all(&blob.bytes()).unwrap();
    let answer = std::io::read_to_string(socket).unwrap();
    assert!(answer.starts_with("HTTP/1.1 201"), "{answer}");
    eventually("it has ended", || !gateway.is_alive());
}

#[test]
fn the_example_configurations_run_log_json_and_stop_cleanly() {
    let machine = Cluster::unstarted();
    machine.run("secret secret").ok();
    machine.run("secret node disk disk.secret --secret-file secret").ok();
    machine.self_sign("localhost", "chain.pem", "key.pem");
    // No local cluster has addresses that begin 127.254.
    let ip = format!("127.254.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    let running = [
        ("coordinator", "--ledger sqlite://ledger.db".into()),
        (
            "node",
            format!("--name disk --secret-file disk.secret --data-dir disk --listen {ip}:7420"),
        ),
        ("gateway", String::new()),
    ]
    .map(|(role, flags)| {
        let example = fs::read_to_string(format!("{DEPLOY}/{role}.toml")).unwrap();
        let here =
            ["0.0.0.0", "c1", "c2"].iter().fold(example, |text, host| text.replace(host, &ip));
        fs::write(machine.path("role.toml"), here.replace("/etc/shardtide/", "")).unwrap();
        let mut command =
            machine.command(&format!("{role} --config role.toml --threads 1 {flags}"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(child.stdout.as_mut().unwrap()).lines().next();
        (child, said.and_then(Result::ok))
    });
    let ended = running.map(|(child, said)| {
        kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM).unwrap();
        (child.wait_with_output().unwrap(), said)
    });
    for (output, said) in ended {
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && said.as_deref() == Some("ready"), "{log}");
        let events = log.lines().map(|line| serde_json::from_str(line).expect(line));
        let events: Vec<serde_json::Value> = events.collect();
        assert!(events.iter().any(|event| event["message"] == "stopping"), "{log}");
    }
}

#[test]
fn the_alerts_fire_when_they_should_and_on_metrics_that_exist() {
    let installed = tempfile::tempdir().unwrap();
    for file in ["alerts.yml", "alerts.test.yml", "prometheus.yml"] {
        fs::copy(Path::new(DEPLOY).join(file), installed.path().join(file)).unwrap();
    }
    fs::write(installed.path().join("shardtide-token"), "any").unwrap();
    for args in ["test rules alerts.test.yml", "check config prometheus.yml"] {
        Ran::of(Command::new("promtool").args(args.split(' ')).current_dir(&installed)).ok();
    }
    let cluster = Cluster::up(TIGHT);
    // On ten shards a larger blob's sliver would take minutes to copy in a change that is held up.
    (0..40).for_each(|_| _ = cluster.put(&Blob::random(200_000)));
    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();
    let pages = ["coordinator", "gateway", "node-1"].map(|who| cluster.metrics(who)).concat();
    let rules = fs::read_to_string(Path::new(DEPLOY).join("alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    // Only `fleet up` serves these, and `fleet_ledger` looks for them there.
    let of_machines = ["shardtide_ledger_backup_", "shardtide_ledger_server_"];
    let words = words.filter(|word| !of_machines.iter().any(|it| word.starts_with(it)));
    // Only `mirror` serves this, and its tests read it there.
    let words = words.filter(|&word| word != "shardtide_mirror_lag_seconds");
    for metric in words.filter(|word| word.starts_with("shardtide_")) {
        // One that has a series for each sick node has none now, and only its type is given.
        let forms = match metric {
            "shardtide_node_fault_seconds" => vec![format!("\n# TYPE {metric} gauge")],
            _ => vec![format!("\n{metric} "), format!("\n{metric}{{")],
        };
        let served = forms.iter().any(|form| pages.contains(form));
        assert!(served, "nothing serves {metric}");
    }
}

#[test]
fn a_local_cluster_comes_up_though_nobody_reads_the_output() {
    let (machine, (reader, writer)) = (Cluster::unstarted(), std::io::pipe().unwrap());
    drop(reader);
    let mut up = machine.command(&format!("local up --detach --dir cluster {TIGHT}"));
    Ran::of(up.stdout(writer)).ok();
    assert_eq!(machine.status().epoch.0, 1);
}
