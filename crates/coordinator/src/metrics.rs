//! A coordinator's Prometheus metrics.

use std::sync::Arc;

use ledger::{LedgerSummary, Work};
use prometheus_client::registry::Registry;
use protocol::{processes::ProcessState, report::NodeState};
use telemetry::Sink;

use crate::{Coordinator, STALE_AFTER, harms, liveness::Liveness, space, status, warnings};

fn measure_work(work: Work, sink: &mut Sink) {
    sink.counter("ledger_transactions", "That this coordinator has committed", work.transactions);
    sink.counter("ledger_decisions", "The calls that shared them", work.decisions);
    sink.counter("ledger_round_trips", "That they took", work.round_trips);
    let help = "Of those, the ones that a single call took for itself";
    sink.counter("ledger_unplanned_round_trips", help, work.unplanned_round_trips);
    let help = "That they waited for the ledger's lock";
    sink.counter("ledger_wait_milliseconds", help, work.waited.as_millis() as u64);
    sink.counter("ledger_lock_milliseconds", "That they held it", work.held.as_millis() as u64);
}

impl Coordinator {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let this = self.clone();
        telemetry::register(registry, &self.network, move |sink| this.measure(sink));
    }

    pub fn ledger_work(&self) -> Work {
        self.ledger.work()
    }

    fn measure(&self, sink: &mut Sink) {
        let liveness = self.liveness();
        let (summary, age, is_restored) = {
            let cache = self.ledger.cache();
            (cache.summary(), cache.age(), cache.is_restored())
        };
        let fleet = &summary.view().fleet;
        let (blobs, bytes) = summary.totals();
        sink.gauge("epoch", "The current epoch", fleet.epoch.0.into());
        let help = "Reads by name that took no transaction";
        sink.counter("reads_without_lock", help, self.reads_without_lock());
        measure_work(self.ledger_work(), sink);
        sink.gauge("blobs", "Certified blobs", blobs as f64);
        sink.gauge("blob_bytes", "Their sizes together", bytes as f64);
        sink.gauge("ledger_age_seconds", "Time since the last commit", age.as_secs_f64());
        sink.gauge("ledger_restored", "Whether it needs a rebuild", u8::from(is_restored).into());
        let catch_up = fleet.history.catch_up;
        let [count, rows] = catch_up.map_or([0, 0], |it| [it.count.into(), it.rows]);
        sink.gauge("ledger_catch_ups", "How often it has caught up from the nodes", count as f64);
        sink.gauge(
            "ledger_catch_up_rows",
            "Rows of edits that it lacked the last time",
            rows as f64,
        );
        let keys = fleet.data_keys.status().keys;
        sink.gauge("data_keys", "That the nodes have stored", keys.len() as f64);
        let recovery_keys = keys.last().map_or(0, |it| it.recovery_keys.len());
        sink.gauge("recovery_keys", "That open all the data keys", recovery_keys as f64);
        sink.gauge("tolerate_shards", "f", fleet.code.tolerance() as f64);
        // A coordinator without the ledger would keep alerts firing that the others have ended.
        if age > 5 * STALE_AFTER {
            return;
        }

        let margin = fleet.margin_by(&liveness.evidence, |_| false);
        sink.gauge("margin_shards", "Shards that can still fail within f", margin as f64);
        let states = fleet.members.iter().zip(fleet.shares()).map(|(m, share)| m.state(share));
        let dead = states.filter(|&state| state == NodeState::Dead).count();
        sink.gauge("dead_nodes", "Nodes that are silent and not retired", dead as f64);
        let fullest = harms::fullest_domain(fleet, &fleet.holders()).map_or(0, |it| it.0);
        sink.gauge("fullest_domain_shards", "The most of a volume in one domain", fullest as f64);
        sink.gauge("detours", "Volumes opened round outages in this epoch", fleet.detours() as f64);
        space::measure(&summary, &liveness, sink);
        if age <= STALE_AFTER {
            self.measure_trouble(&summary, &liveness, sink);
        }
        if let Some(change) = self.progress(&summary, &liveness) {
            sink.gauge("change_elapsed_seconds", "Of the running change", change.elapsed_seconds);
            sink.gauge("change_left_seconds", "At the rate observed so far", change.left_seconds);
            sink.gauge(
                "change_bound_seconds",
                "The most that it should take",
                change.bound_seconds,
            );
            sink.gauge("change_left_bytes", "To copy or rebuild", change.left_bytes as f64);
        }
    }

    fn measure_trouble(&self, summary: &LedgerSummary, liveness: &Liveness, sink: &mut Sink) {
        let (fleet, nodes) = (&summary.view().fleet, status::nodes(summary, liveness));
        let sick = nodes.iter().filter(|node| node.is_sick() && node.maintenance_seconds.is_none());
        sink.gauge(
            "sick_nodes",
            "With a fault, and not in maintenance",
            sick.clone().count() as f64,
        );
        let faults = sick.filter_map(|node| {
            let labels = [("name", &*node.name), ("fault", node.fault?.label())];
            Some((labels, node.fault_seconds? as f64))
        });
        sink.gauges("node_fault_seconds", "How long each of them has had its fault", faults);
        let behind = nodes.iter().filter(|node| node.behind).count();
        sink.gauge("nodes_behind", "That count against f until they have healed", behind as f64);
        let given_up = warnings::given_up_on(fleet, &nodes).len();
        sink.gauge("nodes_given_up_on", "By the last change, and still unready", given_up as f64);
        let lost = self.lost_stripes(summary, liveness);
        sink.gauge("lost_stripes", "That too few nodes have, at least", lost as f64);

        self.recent_deletions.measure(sink);
        self.snapshot_age.measure(sink);
        self.plain_bytes.measure(sink);
        self.usage.measure(&summary.view().access, sink);

        let processes = self.processes.report();
        let dead = processes.iter().map(|process| {
            let labels = [("role", process.role.label()), ("name", &process.name)];
            (labels, u8::from(process.state == ProcessState::Dead).into())
        });
        sink.gauges("process_dead", "Whether it fell silent without saying so", dead);
    }
}
