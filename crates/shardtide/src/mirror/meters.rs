//! A mirror's metrics.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use anyhow::Result;
use nix::time::ClockId;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

use crate::roles::service::serve_metrics;

#[derive(Default)]
pub struct Meters {
    /// The copy has all that the original had at this [`uptime`].
    pub in_step_at: Arc<Mutex<Option<Duration>>>,
    pub inexact_keys: Counter,
    /// Keys that only the copy shows, and that no mirror is known to have written.
    pub own_keys: Counter,
    pub failed_keys: Gauge,
    pub changes: Counter,
    pub sent_bytes: Counter,
}

/// Nobody can set this clock, and it runs while the machine is suspended.
pub fn uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has that clock").into()
}

impl Meters {
    /// For one of several buckets. It has its own lag and its own failed keys.
    pub fn for_part(&self) -> Meters {
        Meters {
            inexact_keys: self.inexact_keys.clone(),
            own_keys: self.own_keys.clone(),
            changes: self.changes.clone(),
            sent_bytes: self.sent_bytes.clone(),
            ..Meters::default()
        }
    }

    /// The whole lags as far as its worst part, or as its list of them.
    pub fn sum_up<'a>(&self, listed_at: Option<Duration>, parts: impl Iterator<Item = &'a Meters>) {
        let (mut in_step_at, mut failed_keys) = (listed_at, 0);
        for part in parts {
            in_step_at = in_step_at.min(*part.in_step_at.lock());
            failed_keys += part.failed_keys.get();
        }
        *self.in_step_at.lock() = in_step_at;
        self.failed_keys.set(failed_keys);
    }

    pub async fn serve(&self, address: SocketAddr) -> Result<()> {
        let (mut registry, lag) =
            (Registry::with_prefix("shardtide_mirror"), Gauge::<f64, AtomicU64>::default());
        let help = "The copy has all that the original had this long ago";
        registry.register("lag_seconds", help, lag.clone());
        registry.register("failed_keys", "Keys that wait for a retry", self.failed_keys.clone());
        registry.register("changes", "Versions copied, tagged or deleted", self.changes.clone());
        registry.register("sent_bytes", "Of blobs that the copy lacked", self.sent_bytes.clone());
        let in_step_at = self.in_step_at.clone();
        tokio::spawn(async move {
            loop {
                let age = in_step_at.lock().map(|it| uptime().saturating_sub(it));
                lag.set(age.map_or(f64::INFINITY, |it| it.as_secs_f64()));
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
        });
        serve_metrics(address, registry).await
    }
}
