//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use std::fs;

use erasure::WorkerPool;
use protocol::{
    Axis, Code, RpcError, Sealed, Secrets, Shard, report::NodeState, to_survivor::Deliver,
};
use testkit::known_bug::expect_failure;
use tokio::runtime::Runtime;
use wire::{Error, Network};

use crate::harness::{Blob, Cluster, eventually, nodes};

#[test]
fn one_working_nodes_secret_loses_no_blob_in_a_change() {
    let code = Code::grid(12, 1, 3).unwrap();
    let shape = "--code grid --grid-column 3 --nodes 3 --shards 12 --tolerate 1";
    let cluster = Cluster::up(&format!("{shape} --dead-after 10m"));
    let blob = Blob::random(100_000);
    let right = cluster.put(&blob).certificate.stripes[0].stripe;
    let (leavers, runtime) = (nodes(0..3), Runtime::new().unwrap());
    let newcomers = cluster.replace(&leavers);
    // A real copy takes days. Here the sources are stopped, so that the forger surely comes first.
    cluster.kill(&leavers);
    cluster.operate("epoch advance").ok();

    let stolen =
        fs::read_to_string(cluster.path(&format!("cluster/config/{}.secret", newcomers[0])));
    let network = Network::new(&stolen.unwrap().parse::<Secrets>().unwrap());
    let other = Sealed::new(vec![7; 1000], None);
    let stripe = other.named(right.id);
    let shards = Vec::from_iter((0..12).map(Shard));
    let lists = Vec::from_iter(
        shards.iter().map(|&shard| vec![(Axis::Primary, stripe.sliver_on(code, shard))]),
    );
    let body =
        stripe.layout(code).encode(&stripe.root.0, other.payload(), &lists, WorkerPool::ALONE);
    let call = Deliver { stripe, shards };
    for name in &newcomers {
        let peer = network.peer(&cluster.node(name).address);
        eventually("it is taken, or refused for good", || {
            let answer = runtime.block_on(peer.exchange(&call, vec![body.concat().into()]));
            matches!(answer, Ok(_) | Err(Error::Refused(RpcError::Invalid(_))))
        });
    }
    cluster.start(&leavers);
    cluster.await_finish();
    cluster.await_state(&leavers, NodeState::Retired);

    let status = cluster.get(&blob).status();
    expect_failure("F1b", "the blob is gone", || assert_eq!(status, 200, "the blob is gone"));
}
