//! For tests of one node's part in a repair. One server stands in for all its peers.

use std::sync::Arc;

use bytes::Bytes;
use erasure::WorkerPool;
use protocol::{
    Axis, ClusterId, Code, CommitNumber, Epoch, Incarnation, NodeId, Sealed, Secret, Shard, Stripe,
    StripeId, StripeNumber, Volume,
    fleet::{Assignment, Contents, Reading},
    to_coordinator::{Joined, Roster},
};
use store::memory::MemoryDisk;
use tokio::net::TcpListener;
use wire::{Network, Router};

use crate::{Config, Node};

const SECRET: Secret = Secret([1; 32]);

/// The holder of shard 0.
pub const ME: NodeId = NodeId(0);

/// Gives its address.
pub async fn serve(stand_in: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async { Network::new(&SECRET.into()).serve(listener, stand_in).await });
    address
}

/// It has yet to join, and runs none of its loops.
pub fn newcomer(coordinator: String) -> Arc<Node> {
    let secrets = SECRET.into();
    let config = Config {
        name: "node".into(),
        data_dir: "node".into(),
        address: String::new(),
        domain: String::new(),
        capacity: Some(1 << 40),
        disk_kind: None,
        coordinators: vec![coordinator],
    };
    Node::open_on(MemoryDisk::new(0), config, &secrets, Network::new(&secrets)).unwrap()
}

/// It has joined, and runs none of its loops.
pub fn node(code: Code, coordinator: String) -> Arc<Node> {
    let node = newcomer(coordinator);
    let joined = Joined {
        node: ME,
        incarnation: Incarnation(0),
        cluster: ClusterId([1; 16]),
        code,
        commit_number: CommitNumber(1),
        seal: None,
        rebuilt: None,
    };
    node.joined.set(joined).unwrap();
    node
}

/// Each shard has been with the node of its own number since the first epoch.
pub fn first_roster(code: Code, address: &str) -> Roster {
    let nodes = || (0..code.shards() as u32).map(NodeId);
    let assignment = |holder| Assignment {
        holder,
        since: Epoch(1),
        contents: Contents::Complete,
        previous_holders: vec![],
        reading: Reading::Done,
    };
    Roster {
        epoch: Epoch(1),
        assignments: nodes().map(assignment).collect(),
        healable: code.shards(),
        addresses: nodes().map(|node| (node, address)).collect(),
        readable: nodes().collect(),
        returns: 0,
        troubled: [].into(),
    }
}

/// A stripe, and each shard's primary as a decoder fetches it.
pub fn stripe(code: Code) -> (Stripe, Vec<Bytes>) {
    let sealed = Sealed::new(vec![7; 100_000], None);
    let stripe = sealed.named(StripeId { volume: Volume(0), number: StripeNumber(0) });
    let indices = (0..code.shards() as u16).map(|shard| stripe.sliver_on(code, Shard(shard)));
    let lists = Vec::from_iter(indices.clone().map(|index| vec![(Axis::Primary, index)]));
    let layout = stripe.layout(code);
    let made = layout.encode(&stripe.root.0, sealed.payload(), &lists, WorkerPool::ALONE);
    (stripe, indices.zip(made).map(|(index, it)| layout.primary(index, &it).into()).collect())
}
