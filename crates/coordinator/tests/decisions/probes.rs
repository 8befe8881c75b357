//! Which nodes count as unreachable. One coordinator's bad link to a node is not the node's fault.

use std::time::Duration;

use ledger::{on_both_databases, testing::Scratch};
use protocol::{RpcError, fleet::Fault};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::Instant,
};

use crate::rig::{NODES, NODES_ADDRESS, cluster, eventually};

on_both_databases!(a_node_is_unreachable_only_if_no_coordinator_can_call_it);
on_both_databases!(a_dead_node_that_restarts_counts_as_well_only_if_it_can_be_called);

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
        // A busy coordinator hears a heartbeat that it refuses so.
        if let Err(why) = hears.heartbeat(joined).await {
            assert_eq!(why, RpcError::unavailable("the ledger is slow"));
        }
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

async fn a_dead_node_that_restarts_counts_as_well_only_if_it_can_be_called(db: &Scratch) {
    let [desk, _other] = cluster(db, DEAD_AFTER).await;
    let nobody_listens = || "127.0.0.1:1".to_string();
    let callable = desk.join(NODES, None).await.unwrap().node;
    let uncallable = desk.join_at(nobody_listens(), NODES + 1, None).await.unwrap().node;
    let fault = async |node| desk.fleet().await.member(node).fault();
    eventually(async || fault(callable).await == Some(Fault::Silent)).await;
    eventually(async || fault(uncallable).await == Some(Fault::Silent)).await;

    // On a busy machine either may be silent again by the time that it is looked at.
    desk.join_at(nobody_listens(), NODES + 1, None).await.unwrap();
    assert!(!desk.fleet().await.member(uncallable).is_readable());
    desk.join(NODES, None).await.unwrap();
    assert_ne!(fault(callable).await, Some(Fault::Unreachable));
}
