//! Healing through a network that can't carry all that it would like to send.

use std::process::Command;

use crate::harness::{Blob, Cluster, Ran, eventually, isolated, nodes};

also_on_red_stuff!(rebuilders_behind_one_narrow_link_all_heal);

/// Puts these nodes behind one queue, as if on one machine, for all that other nodes send them.
fn bottleneck(cluster: &Cluster, names: &[String], packets_a_second: u32, queue: u32) {
    let tc = |args: &str| Ran::of(Command::new("tc").args(args.split(' '))).ok();
    let host = |name: &str| {
        let metrics = cluster.process(name).metrics;
        metrics.split(['/', ':']).find(|part| part.starts_with("127.")).unwrap().to_owned()
    };
    // Every packet is charged as a full one.
    let rate = packets_a_second * 1514 * 8;
    tc("qdisc add dev lo root handle 1: htb");
    tc(&format!("class add dev lo parent 1: classid 1:1 htb rate {rate} mpu 1514"));
    tc(&format!("qdisc add dev lo parent 1:1 pfifo limit {queue}"));
    for other in ["coordinator-0", "gateway-0"] {
        tc(&format!(
            "filter add dev lo parent 1: prio 1 u32 match ip src {} flowid 1:0",
            host(other)
        ));
    }
    for name in names {
        tc(&format!(
            "filter add dev lo parent 1: prio 2 u32 match ip dst {} flowid 1:1",
            host(name)
        ));
    }
}

/// Their handshakes alone need the link for 10 s, which is far longer than a silence may last.
#[test]
fn rebuilders_behind_one_narrow_link_all_heal() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up("--nodes 100");
    let blobs = [Blob::random(1_000_000)];
    cluster.put(&blobs[0]);
    cluster.await_healed(&blobs);
    let successors = cluster.replace(&nodes(0..8));
    cluster.kill(&nodes(0..8));
    bottleneck(&cluster, &successors, 300, 200);

    cluster.operate("epoch advance").ok();
    // The change itself would finish without them, since they hold fewer than f shards.
    eventually("they are whole", || {
        cluster.status().nodes.iter().all(|node| node.unready_slices == 0)
    });
    cluster.await_healed(&blobs);
    assert_eq!(cluster.count("node", "whole_stripe_decodes", ""), 0);
}
