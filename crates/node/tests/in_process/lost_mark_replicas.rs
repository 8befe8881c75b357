//! A large fleet loses 2f + 1 of the shards to which release 0.2.0 would have confined its marks.

use std::time::Duration;

use client::Client;
use futures::future::join_all;
use protocol::{Code, to_coordinator::Retire};
use tokio_util::sync::CancellationToken;
use wire::Network;

use crate::rig::{SECRET, change, save, start_coordinator_of, start_node};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn uploads_go_on_once_the_first_2f_and_one_shards_are_lost_and_replaced() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_running, network) = (stop.clone().drop_guard(), Network::new(&SECRET.into()));
    let (code, dead_after) = (Code::grid(40, 1, 5).unwrap(), Duration::from_secs(3600));
    let coordinators = start_coordinator_of(code, dir.path(), dead_after, &network, &stop).await;
    let stops = Vec::from_iter((0..43).map(|_| stop.child_token()));
    let start = |nth: usize| start_node(nth.to_string(), &dir, &coordinators, stops[nth].clone());
    join_all((0..40).map(start)).await;
    let client = Client::new(network, &coordinators, 1 << 28);
    change(&client).await;

    join_all((40..43).map(start)).await;
    let fleet = client.refresh_view().await.unwrap().fleet;
    let lost = fleet.committee[0][..3].iter();
    let names = Vec::from_iter(lost.map(|it| fleet.member(it.holder).profile.name.clone()));
    names.iter().for_each(|name| stops[name.parse::<usize>().unwrap()].cancel());
    client.command(Retire { names, undo: false }).await.unwrap();
    change(&client).await;

    client.refresh_view().await.unwrap();
    tokio::select! {
        _ = save(&client, vec![1; 1000]) => {}
        () = client.run() => unreachable!(),
    }
}
