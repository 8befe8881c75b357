//! A coordinator's Prometheus metrics.

use std::sync::Arc;

use prometheus_client::registry::Registry;
use protocol::{processes::ProcessState, report::NodeState};
use telemetry::Sink;

use crate::{Coordinator, STALE_AFTER, space};

impl Coordinator {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let this = self.clone();
        telemetry::register(registry, &self.network, move |sink| this.measure(sink));
    }

    fn measure(&self, sink: &mut Sink) {
        let census = self.census();
        let mirror = self.ledger.mirror();
        let fleet = &mirror.view().fleet;
        let (blobs, bytes) = mirror.totals();
        sink.gauge("epoch", "The current epoch", fleet.epoch.0.into());
        sink.gauge("blobs", "Certified blobs", blobs as f64);
        sink.gauge("blob_bytes", "Their sizes together", bytes as f64);
        let margin = fleet.margin_without(|node, volume| census.evidence.is_behind(node, volume));
        sink.gauge("margin_shards", "Shards that can still fail within f", margin as f64);
        sink.gauge("ledger_age_seconds", "Time since the last commit", mirror.age().as_secs_f64());
        sink.gauge(
            "ledger_restored",
            "Whether it needs a rebuild",
            u8::from(mirror.is_restored()).into(),
        );
        sink.gauge("tolerate_shards", "f", fleet.code.tolerance() as f64);

        let states = fleet.members.iter().zip(fleet.shares()).map(|(m, share)| m.state(share));
        let dead = states.filter(|&state| state == NodeState::Dead).count();
        sink.gauge("dead_nodes", "Nodes that are silent and not retired", dead as f64);
        space::measure(fleet, &census, sink);
        // What it knows of the others is only as fresh as its ledger.
        if mirror.age() <= STALE_AFTER {
            let processes = self.processes.report();
            let dead = processes.iter().map(|process| {
                let labels = [("role", process.role.label()), ("name", &process.name)];
                (labels, u8::from(process.state == ProcessState::Dead).into())
            });
            sink.gauges("process_dead", "Whether it fell silent without saying so", dead);
        }
        if let Some(change) = self.progress(&mirror, &census) {
            sink.gauge("change_elapsed_seconds", "Of the running change", change.elapsed_seconds);
            sink.gauge("change_left_seconds", "At the pace so far", change.left_seconds);
            sink.gauge(
                "change_bound_seconds",
                "The most that it should take",
                change.bound_seconds,
            );
            sink.gauge("change_left_bytes", "To copy or rebuild", change.left_bytes as f64);
        }
    }
}
