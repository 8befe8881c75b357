//! One coordinator's bad link to a node is not the node's fault.

use std::time::Duration;

use ledger::{on_both_databases, testing::Scratch};
use protocol::fleet::Fault;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::Instant,
};

use crate::rig::{NODES, NODES_ADDRESS, cluster, eventually};

on_both_databases!(a_node_is_unreachable_only_if_no_coordinator_can_call_it);

const DEAD_AFTER: Duration = Duration::from_secs(4);

/// Gives an address that leads the first caller to `inside`, and refuses all others.
async fn for_one_caller(inside: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut caller, _) = listener.accept().await?;
        drop(listener);
        copy_bidirectional(&mut caller, &mut TcpStream::connect(inside).await?).await
    });
    address
}

async fn a_node_is_unreachable_only_if_no_coordinator_can_call_it(db: &Scratch) {
    let [can_call, hears] = cluster(db, DEAD_AFTER).await;
    let address = for_one_caller(NODES_ADDRESS.clone()).await;
    let joined = can_call.join_at(address, NODES, None).await.unwrap();
    let is_unreachable = async || {
        hears.heartbeat(joined).await.unwrap();
        hears.fleet().await.member(joined.node).fault() == Some(Fault::Unreachable)
    };

    let began = Instant::now();
    eventually(async || {
        assert!(!is_unreachable().await);
        began.elapsed() > 3 * DEAD_AFTER
    })
    .await;
    drop(can_call);
    eventually(is_unreachable).await;
}
