//! What `scripts/fleet` and the units refuse to start, and a gateway to serve, unless the operator says otherwise.

use std::{fs, net::TcpStream, process::Command};

use crate::{
    fleet_script::{Machine, script},
    harness::{Cluster, Ran, Running, SMALL, SmallDisk, eventually, files, isolated},
};

/// Not a loopback address, though only the test's own network has it.
const HOST: &str = "192.0.2.1";

fn add_the_address() {
    Ran::of(Command::new("ip").args(["address", "add", HOST, "dev", "lo"])).ok();
}

fn gateway_listens() -> bool {
    TcpStream::connect((HOST, 7400)).is_ok()
}

#[test]
fn the_fleets_script_requires_a_mount_and_tls() {
    if !isolated() {
        return;
    }
    add_the_address();
    let cluster = Cluster::unstarted();
    let directory = cluster.path("data/node-0");
    [&directory, &cluster.path("fleet")].iter().for_each(|it| fs::create_dir_all(it).unwrap());
    let write = |name, text: &str| fs::write(cluster.path("fleet").join(name), text).unwrap();
    write("hosts", &format!("127.0.0.2 coordinator\n{HOST} node gateway\n"));
    cluster.run("secret fleet/secret").ok();
    let up = || {
        let log = fs::File::create(cluster.path("log")).unwrap();
        Machine(script(&cluster, &format!("up fleet data {HOST}")).stderr(log).spawn().unwrap())
    };
    let both_start = || {
        let _machine = up();
        eventually("the node has started", || directory.join("identity-0").exists());
        eventually("the gateway has started", gateway_listens);
    };

    let machine = up();
    let says = |words| fs::read_to_string(cluster.path("log")).unwrap().contains(words);
    eventually("both refuse", || says("no disk is mounted") && says("in the clear"));
    eventually("both end", || says("node-0 has ended") && says("gateway has ended"));
    assert!(files(&directory).is_empty());
    drop(machine);

    write("node.toml", "require-mount = false");
    write("gateway.toml", "allow-plain-http = true");
    both_start();

    let _disk = SmallDisk::mount(&directory, 16 << 20).unwrap();
    cluster.self_sign(HOST, "chain.pem", "key.pem");
    write("node.toml", "");
    write("gateway.toml", "tls-certificate = 'chain.pem'\ntls-key = 'key.pem'");
    both_start();
}

#[test]
fn the_gateways_unit_requires_tls_unless_both_its_addresses_are_loopback() {
    if !isolated() {
        return;
    }
    add_the_address();
    let cluster = Cluster::unstarted();
    cluster.run("secret secret").ok();
    let unit = include_str!("../../../../deploy/shardtide-gateway.service");
    let start = unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/shardtide"));
    let start = start.unwrap().replace("/etc/shardtide/", "");
    let configure = |more: &str| {
        let text = format!("secret-file = 'secret'\ncoordinators = ['127.0.0.2:7410']\n{more}");
        fs::write(cluster.path("gateway.toml"), text).unwrap();
    };
    for exposed in ["", "listen = '127.0.0.1:7400'\ns3-listen = '0.0.0.0:7401'"] {
        configure(exposed);
        cluster.run(&start).fails(2, "allow-plain-http");
    }
    for allowed in ["listen = '127.0.0.1:7400'", "allow-plain-http = true"] {
        configure(allowed);
        let _gateway = Running::of(&mut cluster.command(&start));
        eventually("it listens", || TcpStream::connect("127.0.0.1:7400").is_ok());
    }
}

#[test]
fn a_bare_gateway_takes_tokens_in_the_clear_only_from_a_loopback_address() {
    if !isolated() {
        return;
    }
    add_the_address();
    let cluster = Cluster::up(SMALL);
    let token = cluster.listing().token;
    cluster.kill(&["gateway-0".to_owned()]);
    for (flag, from_afar) in [("", 403), ("--allow-plain-http", 200)] {
        let start = "gateway --config cluster/config/gateway-0.toml --listen 0.0.0.0:7400";
        let _gateway = Running::of(&mut cluster.command(&format!("{start} {flag}")));
        let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let get = |url: &str| {
            let answer = client.get(format!("http://{url}")).bearer_auth(&token).send().ok()?;
            Some((answer.status().as_u16(), answer.text().ok()?.contains("allow-plain-http")))
        };
        eventually("it serves", || get("127.0.0.1:7400/v1/access-key") == Some((200, false)));
        // The page would ask for a token.
        for path in ["/v1/access-key", "/"] {
            assert_eq!(get(&format!("{HOST}:7400{path}")), Some((from_afar, flag.is_empty())));
        }
        assert_eq!(get(&format!("{HOST}:7401/reels")).unwrap().1, flag.is_empty());
        assert_eq!(get(&format!("{HOST}:7400/healthz")), Some((200, false)));
    }
}
