//! A file is not taken for saved unless the nodes have read all of its blob.

use std::{fs, os::unix::fs::FileExt};

use protocol::{
    Shard, Stripe,
    report::{BlobHealth, NodeStatus},
    to_node::{Fetch, Portion},
};
use reqwest::Method;
use tokio::runtime::Runtime;
use wire::Network;

use crate::harness::{Blob, Cluster, Line, eventually, files};

pub const FLASH: &str = "--nodes 10 --shards 10 --tolerate 2 --disk-kind flash";

/// Flips a bit in every sliver of a stripe, so that too few are left to read it.
pub fn rot(cluster: &Cluster, stripe: Stripe) {
    let secrets = cluster.secret().parse().unwrap();
    let wanted = vec![(stripe, (0..10).map(Shard).collect())];
    let (fetch, runtime) = (Fetch { portion: Portion::Primary, wanted }, Runtime::new().unwrap());
    let first_bytes = |node: &NodeStatus| {
        let ask =
            async { Network::new(&secrets).peer(&node.address).exchange(&fetch, vec![]).await };
        runtime.block_on(ask).unwrap().1[..32].to_vec()
    };
    let marks = Vec::from_iter(cluster.status().nodes.iter().map(first_bytes));
    let folders = cluster.names().into_iter().filter(|it| it.starts_with("node"));
    for path in folders.flat_map(|name| files(&cluster.process(&name).data_dir)) {
        let (Ok(stored), Ok(file)) = (fs::read(&path), fs::File::options().write(true).open(&path))
        else {
            continue;
        };
        for mark in &marks {
            for at in memchr::memmem::find_iter(&stored, mark) {
                file.write_all_at(&[!mark[0]], at as u64).unwrap();
            }
        }
    }
}

fn with_rot_near_the_end() -> (Cluster, Blob) {
    let (cluster, blob) =
        (Cluster::up(&format!("{FLASH} --stripe-size 100000")), Blob::random(2_000_000));
    let stripes = cluster.put(&blob).certificate.stripes;
    cluster.await_healed(std::slice::from_ref(&blob));
    rot(&cluster, stripes[stripes.len() - 2].stripe);
    (cluster, blob)
}

#[test]
fn the_cursor_stops_at_a_stripe_that_has_rotted() {
    let (cluster, blob) = with_rot_near_the_end();
    let mut from = 0;
    eventually("it has come to the rot", || {
        let path = format!("{}/health?read=true&from={from}", blob.path());
        let health: BlobHealth =
            cluster.request(Method::GET, &path).send().unwrap().json().unwrap();
        from = health.read_to.unwrap();
        assert!(from <= health.stripes.len() - 2, "it has passed the rot");
        from == health.stripes.len() - 2 && !health.is_safe()
    });
}

/// The line has the nodes read nothing, as if they were too slow to reach the rot.
#[test]
fn put_sends_a_file_whose_blob_the_nodes_have_not_read_to_its_end() {
    let (cluster, blob) = with_rot_near_the_end();
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    let line = Line::replacing(&cluster.listing().gateways[0], b"?read=true", b"?skip=true");
    cluster.run(&format!("put master --endpoint {}", line.url)).ok();
    cluster.read_back(&[blob]);
}
