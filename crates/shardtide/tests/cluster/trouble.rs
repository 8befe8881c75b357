//! Each kind of trouble, as `status`, the console and the coordinator's metrics show it.

use drill::faults::network::Firewall;

use crate::harness::{Blob, Browser, Cluster, Running, eventually, isolated, nodes};

fn console(cluster: &Cluster) -> Browser {
    let listing = cluster.listing();
    let browser = Browser::open(&listing.gateways[0]);
    browser.enter("#token", &listing.token);
    browser
}

#[track_caller]
fn await_shown(cluster: &Cluster, command: &str, words: &str) {
    eventually(&format!("{command} says {words}"), || cluster.run(command).stdout.contains(words));
}

#[test]
fn a_sick_node_is_named_with_its_reason_even_if_it_holds_nothing() {
    // Too many for `status` to list them all.
    let cluster = Cluster::up("--nodes 26 --shards 26 --tolerate 4");
    let browser = console(&cluster);
    browser.sees("#sick-count", "None");
    cluster.run(r#"secret node new"node own --secret-file cluster/secret"#).ok();
    let flags = r#"--config cluster/config/node-0.toml --name new"node --secret-file own --data-dir new
        --listen 127.0.0.1:0 --metrics 127.0.0.1:0 --advertise 127.0.0.1:1"#;
    let _uncallable = Running::of(&mut cluster.command(&format!("node {flags}")));
    cluster.operate("maintenance node-2").ok();
    cluster.kill(&nodes(1..3));

    await_shown(&cluster, "status", "2 dead; 1 sick; 1 in maintenance");
    await_shown(&cluster, "status", "no coordinator can call it for ");
    let sick = cluster.run("nodes --sick").ok();
    let names = Vec::from_iter(sick.lines().skip(1).filter_map(|line| line.split(' ').next()));
    assert_eq!(names, ["node-1", "node-2", "new\"node"]);

    let metrics = cluster.metrics("coordinator");
    let faults =
        metrics.lines().filter_map(|line| line.strip_prefix("shardtide_node_fault_seconds"));
    assert_eq!(
        Vec::from_iter(faults.filter_map(|series| series.split(' ').next())),
        [r#"{name="node-1",fault="silent"}"#, r#"{name="new\"node",fault="unreachable"}"#]
    );
    browser.sees("#sick", "no coordinator can call it");
    browser.sees("#sick", "no heartbeat, in maintenance");
    browser.sees("#legend", "1 sick");
    browser.screenshot("console-sick");
    assert_eq!(browser.complaints(), [""; 0]);
}

#[test]
fn a_change_says_that_it_is_late_and_then_whom_it_gave_up_on() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up("--nodes 10 --shards 10 --tolerate 1");
    cluster.put(&Blob::random(100_000));
    let browser = console(&cluster);
    // It can't call its peers. They can call it, or it would be found to have failed in time.
    let successor = cluster.node(&cluster.replace(&nodes(0..1))[0]).host().to_owned();
    let calls_to = |name: &String| {
        let address = cluster.node(name).address;
        let (host, port) = address.rsplit_once(':').unwrap();
        format!("ip saddr {successor} ip daddr {host} tcp dport {port}")
    };
    let packets = Vec::from_iter(nodes(0..10).iter().map(calls_to));
    let firewall = Firewall::dropping("output", &packets).unwrap();
    // With this one that is over f, so the change can't give up on both.
    cluster.freeze(&nodes(1..2));

    let advance = std::thread::scope(|scope| {
        let advance = scope.spawn(|| cluster.run("epoch advance --wait").ok());
        await_shown(&cluster, "status", "LATE: changing for");
        browser.sees("#change", "Late");
        cluster.thaw(&nodes(1..2));
        advance.join().unwrap()
    });
    assert!(advance.contains("has finished without waiting for node-10"), "{advance}");
    await_shown(&cluster, "status", "settled without waiting for node-10");
    assert_eq!(cluster.gauge("coordinator", "nodes_given_up_on", ""), 1);
    browser.sees("#change", "gave up on node-10");
    browser.sees("#epochs", "node-10");
    browser.screenshot("console-gave-up");

    drop(firewall);
    eventually("it has healed", || cluster.gauge("coordinator", "nodes_given_up_on", "") == 0);
}

#[test]
fn a_lost_blob_is_the_answer_to_whether_the_data_is_safe() {
    let (cluster, lost) = (Cluster::up(""), Blob::random(5_000_000));
    cluster.put(&lost);
    let lost_stripes = || cluster.gauge("coordinator", "lost_stripes", "");
    assert_eq!(lost_stripes(), 0);
    cluster.wipe(&nodes(0..8));
    cluster.start(&nodes(0..8));
    await_shown(&cluster, "status", "1 or more blobs");
    assert_eq!(lost_stripes(), 1);
    let browser = console(&cluster);
    browser.sees("#safety", "No: at least 1 blob lost");
    browser.screenshot("console-lost");
    cluster.put(&lost);
    eventually("it is no longer lost", || lost_stripes() == 0);
}
