//! What the logs say of repairs and of operators' commands.

use std::time::Instant;

use drill::faults::network::Firewall;
use reqwest::Method;

use crate::harness::{Blob, Cluster, SMALL, eventually, isolated, nodes};

/// Adds up a field over the lines that have these words.
fn total(log: &str, words: &str, field: &str) -> u64 {
    let value = |line: &str| {
        let (_, rest) = line.split_once(&format!(" {field}=")).unwrap();
        rest.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    log.lines().filter(|line| line.contains(words)).map(value).sum()
}

#[test]
fn a_handoff_logs_what_each_successor_lacked_and_what_it_copied_or_rebuilt() {
    let cluster = Cluster::up("");
    let blobs = [Blob::random(Blob::stripe() - 1000)];
    cluster.put(&blobs[0]);
    cluster.await_healed(&blobs);
    for (leaver, crashes) in [(nodes(0..1), false), (nodes(1..2), true)] {
        if crashes {
            cluster.kill(&leaver);
        }
        let successor = &cluster.replace(&leaver)[0];
        cluster.change();
        cluster.await_healed(&blobs);
        eventually("its end is logged", || cluster.log(successor).contains("complete=true"));
        let log = cluster.log(successor);
        assert_eq!(total(&log, "repair began", "slivers"), 2 * 50, "{log}");
        let logged = ["copied_bytes", "rebuilt_bytes"].map(|f| total(&log, "repair ended", f));
        let stored =
            ["copy", "rebuild"].map(|p| cluster.count(successor, "sliver_written_bytes", p));
        assert!(logged[usize::from(crashes)] > 0 && logged == stored, "{stored:?}\n{log}");
    }
}

#[test]
fn a_coordinator_logs_each_command_with_who_gave_it_and_how_it_ended() {
    let cluster = Cluster::up(SMALL);
    let token = cluster.run("token create ada --role admin").ok();
    let logged = |words: &[&str]| cluster.assert_logged("coordinator-0", words);
    logged(&["carried out", "the join secret", "epoch advance --from 0"]);
    logged(&["carried out", "token create ada --role admin"]);
    for command in [
        "repair-rate 1000000",
        "repair-rate auto",
        "retention --grace 60s",
        "maintenance --for 90s node-1",
        "maintenance --end node-1",
        "retire --undo node-1 node-2",
        "epoch advance --from 1",
    ] {
        cluster.run(&format!("{command} --token {token}")).ok();
        logged(&["carried out", r#"by="ada""#, command]);
    }
    let blob = Blob::random(1000);
    cluster.put(&blob);
    for command in [format!("rm --holder local {}", blob.id), format!("rm --all {}", blob.id)] {
        cluster.run(&format!("{command} --token {token}"));
        cluster.assert_logged("gateway-0", &["began a command", r#"by="ada""#, &command]);
    }
    cluster.assert_logged("gateway-0", &["carried out", r#"by="ada""#, "rm --holder"]);
    let refused = cluster.request(Method::DELETE, "/v1/tokens/nobody").send().unwrap();
    let id = refused.headers()["x-request-id"].to_str().unwrap();
    logged(&["a command failed", id, "token revoke nobody", "why="]);
    assert!(!cluster.log("coordinator-0").contains(token.trim()));
}

#[test]
fn a_node_that_misses_every_upload_logs_few_of_its_repairs_and_adds_up_the_rest() {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up("");
    let address = cluster.node("node-0").address;
    let (host, port) = address.rsplit_once(':').unwrap();
    let packets = format!("ip saddr 127.0.0.1 ip daddr {host} tcp dport {port}");
    let _firewall = Firewall::dropping("output", &[packets]).unwrap();
    let rebuilt = || cluster.count("node-0", "sliver_written_bytes", "rebuild");
    let began = Instant::now();
    for _ in 0..5 {
        let before = rebuilt();
        cluster.put(&Blob::random(1000));
        eventually("it has repaired that", || rebuilt() > before);
    }
    let logged = cluster.log("node-0").matches("repair began").count() as u64;
    assert!((1..=1 + began.elapsed().as_secs() / 60).contains(&logged), "{logged}");
    eventually("every byte is accounted for", || {
        total(&cluster.log("node-0"), "rebuilt_bytes=", "rebuilt_bytes") == rebuilt()
    });
}
