//! Whether each machine's etcd, Patroni and disk work. PostgreSQL may stream on without them, so
//! nothing else would show that the next failover can't happen.

use std::{path::Path, time::Duration};

use futures::future::join_all;
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::time::{Instant, sleep};

const METRIC: &str = "ledger_server_down_seconds";

const LOOK_EVERY: Duration = Duration::from_secs(3);

/// Longer than a restart, or an election in etcd.
const WARN_AFTER_SECONDS: u64 = 15;

#[derive(Default)]
pub struct Health(Family<[(&'static str, &'static str); 1], Gauge>);

impl Health {
    pub fn register(&self, registry: &mut Registry) {
        let help = "How long its etcd or Patroni has not worked, or its disk has been full or hung";
        registry.register(METRIC, help, self.0.clone());
    }

    pub async fn watch(&self, server: &'static str, works: impl AsyncFn() -> bool) {
        let mut worked = Instant::now();
        loop {
            if works().await {
                worked = Instant::now();
            }
            self.0.get_or_create(&[("server", server)]).set(worked.elapsed().as_secs() as i64);
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Whether this folder's disk has 1 GiB free, or a tenth if it is small.
pub fn has_room(folder: &Path) -> bool {
    rustix::fs::statvfs(folder)
        .is_ok_and(|it| it.f_bavail * it.f_frsize >= 1 << 30 || it.f_bavail >= it.f_blocks / 10)
}

/// For a coordinator: reads the metrics at these addresses for ever, and passes on what to warn of.
pub async fn watch_ledger_machines(addresses: Vec<String>, warn: impl Fn(Vec<String>)) {
    let client = reqwest::Client::builder().tls_certs_only([]).no_proxy().timeout(LOOK_EVERY);
    let client = client.build().expect("it needs no authority");
    loop {
        let ask = async |address: &String| {
            let page = async {
                client.get(format!("http://{address}/metrics")).send().await?.text().await
            };
            // The warning of its standby covers a machine that is away.
            warnings(address, &page.await.unwrap_or_default())
        };
        warn(join_all(addresses.iter().map(ask)).await.concat());
        sleep(LOOK_EVERY).await;
    }
}

fn warnings(address: &str, page: &str) -> Vec<String> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let prefix = format!("shardtide_{METRIC}{{server=\"");
    let warning = |line: &str| {
        let (server, seconds) = line.strip_prefix(&prefix)?.split_once("\"} ")?;
        let text = match server {
            "etcd" | "Patroni" => format!(
                "The ledger may be unable to fail over, since {server} doesn't work on {host}. That \
                 machine's log says why."
            ),
            "disk" => format!(
                "The ledger's disk on {host} is nearly full, or hangs. Nothing can be saved once that \
                 stops two of its servers."
            ),
            _ => return None,
        };
        (seconds.parse::<u64>().ok()? > WARN_AFTER_SECONDS).then_some(text)
    };
    page.lines().filter_map(warning).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_stays_full_is_named() {
        let page = |seconds| format!("shardtide_{METRIC}{{server=\"disk\"}} {seconds}\n");
        assert!(warnings("db1:7511", &page(3)).is_empty());
        assert!(warnings("db1:7511", &page(18))[0].contains("disk on db1 is nearly full"));
    }
}
