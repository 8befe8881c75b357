//! Telling the coordinators that this gateway runs, so that `status` can say when it doesn't.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use client::{Client, Error, Service, Transfer};
use protocol::{Cause, processes::Announce};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A stop doesn't wait longer than this for coordinators that may be stopping too.
const GOODBYE_WITHIN: Duration = Duration::from_secs(1);

/// The first announcement waits so long for the gateway to be ready, lest `status` warn at each start.
const FIRST_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Heartbeat {
    is_recorded: AtomicBool,
}

impl Heartbeat {
    /// Until the ledger has this gateway, an upgrade can be finished without it, and shut it out.
    pub fn check_recorded(&self) -> Result<(), Error> {
        let why = || {
            Error::unavailable(Cause::Coordinator, "no coordinator has recorded this gateway yet")
        };
        self.is_recorded.load(Relaxed).then_some(()).ok_or_else(why)
    }

    pub async fn run(
        &self,
        client: &Client,
        name: &str,
        hosts: &[String],
        stop: CancellationToken,
    ) {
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
        let until_ready = async {
            while client.check_ready(Service::Uploads).is_err() {
                sleep(FIRST_WITHIN / 50).await;
            }
        };
        let beat = async {
            timeout(FIRST_WITHIN, until_ready).await.ok();
            while client.call(&word(false)).await.is_err() {
                sleep(FIRST_WITHIN).await;
            }
            self.is_recorded.store(true, Relaxed);
            loop {
                let heartbeat = client.view().map(|view| 2 * view.fleet.settings.heartbeat());
                sleep(heartbeat.unwrap_or(FIRST_WITHIN)).await;
                client.call(&word(false)).await.ok();
            }
        };
        stop.run_until_cancelled(beat).await;
        timeout(GOODBYE_WITHIN, client.call(&word(true))).await.ok();
    }
}
