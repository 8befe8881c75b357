//! A coordinator's Prometheus metrics.

use std::sync::Arc;

use prometheus_client::registry::Registry;
use telemetry::Sink;

use crate::Coordinator;

impl Coordinator {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let this = self.clone();
        telemetry::register(registry, &self.network, move |sink| this.measure(sink));
    }

    fn measure(&self, sink: &mut Sink) {
        let mirror = self.ledger.mirror();
        let fleet = &mirror.view().fleet;
        let (blobs, bytes) = mirror.totals();
        sink.gauge("epoch", "The current epoch", fleet.epoch.0.into());
        sink.gauge("blobs", "Certified blobs", blobs as f64);
        sink.gauge("blob_bytes", "Their sizes together", bytes as f64);
        sink.gauge("margin_shards", "Shards that can still fail within f", fleet.margin() as f64);
        sink.gauge("ledger_age_seconds", "Time since the last commit", mirror.age().as_secs_f64());
    }
}
