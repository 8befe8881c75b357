//! A node's Prometheus metrics.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use prometheus_client::registry::Registry;
use telemetry::Sink;

use crate::Node;

#[derive(Default)]
pub struct Counts {
    scrubs: AtomicU64,
    whole_stripe_decodes: AtomicU64,
}

impl Counts {
    pub fn scrubbed(&self) {
        self.scrubs.fetch_add(1, Relaxed);
    }

    pub fn decoded_whole_stripe(&self) {
        self.whole_stripe_decodes.fetch_add(1, Relaxed);
    }
}

impl Node {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let this = self.clone();
        telemetry::register(registry, &self.network, move |sink| this.measure(sink));
    }

    fn measure(&self, sink: &mut Sink) {
        let stats = self.store.stats();
        let (_, owed) = self.standing.lock().readiness(&self.store);
        sink.by_purpose("disk_read_bytes", "Read from files, cached or not", |p| {
            stats.read_bytes(p)
        });
        sink.by_purpose("sliver_written_bytes", "Slivers newly stored", |p| stats.written_bytes(p));
        sink.gauge("stored_bytes", "Slivers on this node", stats.stored_bytes as f64);
        sink.gauge("capacity_bytes", "What this node may store", self.profile.capacity as f64);
        sink.gauge("owed_slivers", "Slivers to fetch before it is ready", owed as f64);
        sink.counter("rotten_slivers", "Slivers that failed their checksum", stats.rotten);
        sink.counter("scrubs", "Finished passes over the disk", self.counts.scrubs.load(Relaxed));
        sink.counter(
            "whole_stripe_decodes",
            "Stripes fetched whole, since symbols could not rebuild them",
            self.counts.whole_stripe_decodes.load(Relaxed),
        );
    }
}
