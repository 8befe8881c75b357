//! A fleet that is started as `docs/deploying.md` says, a command for each process, and serves HTTPS.

use std::{fs, process::Stdio};

use protocol::report::Status;

use crate::harness::{Blob, Cluster, Running, wait_for};

#[test]
fn a_fleet_started_by_hand_serves_https() {
    let machine = Cluster::unstarted();
    let spawn = |args: String| {
        let mut command = machine.command(&format!("{args} --threads 2"));
        Running::of(command.env("RUST_LOG", "error").stdout(Stdio::null()))
    };
    // No local cluster has addresses that begin 127.255.
    let ip = format!("127.255.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    machine.self_sign(&ip, "chain.pem", "key.pem");

    machine.run("secret secret").ok();
    let join = format!("--secret-file secret --coordinators {ip}:7410");
    let ledger = "--ledger sqlite://ledger.db --shards 8 --tolerate 2";
    let https = "--tls-certificate chain.pem --tls-key key.pem";
    let mut fleet = vec![
        spawn(format!("coordinator --secret-file secret --listen {ip}:7410 {ledger}")),
        spawn(format!("gateway {join} --listen {ip}:7400 {https}")),
    ];
    fleet.extend((0..4).map(|disk| {
        machine.run(&format!("secret node d{disk} d{disk}.secret --secret-file secret")).ok();
        let own = format!("--secret-file d{disk}.secret --coordinators {ip}:7410");
        spawn(format!("node {own} --listen {ip}:742{disk} --name d{disk} --data-dir d{disk}"))
    }));

    // It waits for the coordinator by itself.
    let created = machine.run(&format!("token create admin --role admin {join} --json"));
    let token = created.json::<serde_json::Value>()["token"].as_str().unwrap().to_owned();
    let untrusting = format!("--endpoint https://{ip}:7400 --token {token}");
    let operate = |args: &str| machine.operate(&format!("{args} {untrusting} --ca-file chain.pem"));
    wait_for("the nodes have joined", || {
        Some(operate("status").json::<Status>()).filter(|status| status.nodes.len() == 4)
    });
    let blob = Blob::random(3_000_000);
    fs::write(machine.path("in"), blob.bytes()).unwrap();
    let early = format!("put in {untrusting} --ca-file chain.pem --retry-for 0s");
    machine.run(&early).fails(75, "no committee yet");

    operate("epoch advance --wait").ok();
    operate("put in").ok();
    operate(&format!("get {} -o out", blob.id)).ok();
    assert!(fs::read(machine.path("out")).unwrap() == blob.bytes());
    machine.run(&format!("status {untrusting}")).fails(75, "certificate");
    machine.run(&format!("status {untrusting}")).fails(75, "--ca-file");
    machine.run(&format!("put . {untrusting}")).fails(1, "`put -r`");
    machine.run(&format!("put in {untrusting} --retry-for 10s")).fails(75, "; trying again");
}
