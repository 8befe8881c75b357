//! A coordinator that is too busy for heartbeats must not get more of them for that.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use node::Node;
use protocol::{
    RpcError,
    to_coordinator::{Heartbeat, Join},
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use wire::{Network, Peer, Router};

use crate::{
    rig::{SECRET, place_node, serve, start_coordinator},
    stalled::pass_on,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_heartbeats_are_refused_sends_no_more_than_usual() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, network) = (stop.clone().drop_guard(), || Network::new(&SECRET.into()));
    // That makes one heartbeat a second.
    let direct = start_coordinator(dir.path(), Duration::from_secs(60), &network(), &stop).await;
    static ANSWERED: AtomicU64 = AtomicU64::new(0);
    static REFUSED: AtomicU64 = AtomicU64::new(0);
    let answer_one = |coordinator: Arc<Peer>, call: Heartbeat| async {
        if ANSWERED.load(Relaxed) > 0 {
            REFUSED.fetch_add(1, Relaxed);
            return Err(RpcError::unavailable("the ledger is slow"));
        }
        pass_on(coordinator, call).await.inspect(|_| ANSWERED.store(1, Relaxed))
    };
    let router = Router::new(Arc::new(network().peer(&direct[0])));
    let busy = serve(router.call(pass_on::<Join>).call(answer_one).build()).await;
    let (config, listener) = place_node(dir.path(), "node".into(), busy).await;
    let began = Instant::now();
    tokio::spawn(Node::open(config, &SECRET.into(), network()).unwrap().run(listener, stop));

    while REFUSED.load(Relaxed) < 10 {
        assert!(began.elapsed() < Duration::from_secs(60), "it has stopped calling");
        sleep(Duration::from_millis(50)).await;
    }
    assert!(began.elapsed() > Duration::from_secs(7), "ten came in {:?}", began.elapsed());
}
