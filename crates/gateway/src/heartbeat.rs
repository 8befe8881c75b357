//! Telling the coordinators that this gateway runs, so that `status` can say when it doesn't.

use std::time::Duration;

use client::{Client, Service, Transfer};
use protocol::processes::Announce;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A stop doesn't wait longer than this for coordinators that may be stopping too.
const GOODBYE_WITHIN: Duration = Duration::from_secs(1);

pub async fn run(client: &Client, name: &str, hosts: &[String], stop: CancellationToken) {
    let run = rand::random();
    let word = |stopping| {
        let unready = client.check_ready(Service::Uploads).err().map(|why| why.cause());
        let can_read = client.check_cluster(Service::Reads).is_ok();
        let shedding = Transfer::ALL.into_iter().find_map(|it| client.pressure(it).shedding);
        Announce {
            name: name.into(),
            run,
            stopping,
            unready,
            hosts: hosts.into(),
            can_read,
            shedding,
            address: None,
            newest_version: protocol::ClusterVersion::newest(),
        }
    };
    let beat = async {
        loop {
            let heartbeat = client.view().map(|view| 2 * view.fleet.settings.heartbeat());
            sleep(heartbeat.unwrap_or(Duration::from_millis(500))).await;
            client.call(&word(false)).await.ok();
        }
    };
    stop.run_until_cancelled(beat).await;
    timeout(GOODBYE_WITHIN, client.call(&word(true))).await.ok();
}
