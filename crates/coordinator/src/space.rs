//! What the nodes say of their disks.

use ledger::LedgerCache;
use protocol::{
    NodeId, Space,
    fleet::{Fleet, Usage},
    to_coordinator::Vitals,
};
use telemetry::Sink;

use crate::{liveness::Liveness, warnings::names};

/// How far below the fill limit `status` begins to warn, as the alert does.
const WARN_BEFORE: f64 = 0.1;

pub fn usage(cache: &LedgerCache, liveness: &Liveness) -> Usage {
    let shards = cache.view().fleet.code.shards() as u64;
    Usage {
        slice_bytes: cache.volume_bytes().iter().map(|bytes| bytes / shards).collect(),
        disks: liveness.vitals.iter().map(|vitals| vitals.space).collect(),
        disk_rates: liveness.vitals.iter().map(|vitals| vitals.disk_rate).collect(),
        blobs: cache.volume_blobs(),
        edits_bytes: liveness.vitals.iter().map(|vitals| vitals.edits_bytes).collect(),
    }
}

pub fn fill(cache: &LedgerCache, liveness: &Liveness) -> f64 {
    cache.view().fleet.fill(&usage(cache, liveness))
}

/// The live nodes whose last heartbeat was like this.
fn nodes_with(fleet: &Fleet, liveness: &Liveness, like: impl Fn(&Vitals) -> bool) -> Vec<NodeId> {
    let heard = fleet.nodes().zip(&liveness.vitals);
    let chosen = heard.filter(|((_, member), vitals)| !member.is_dead() && like(vitals));
    chosen.map(|((node, _), _)| node).collect()
}

fn is_low(vitals: &Vitals) -> bool {
    vitals.space.is_some_and(Space::is_low)
}

/// The most stripes that any node has seen the ledger forget.
fn forgotten_stripes(liveness: &Liveness) -> u64 {
    liveness.vitals.iter().map(|vitals| vitals.forgotten_stripes).max().unwrap_or(0)
}

pub fn warnings(fleet: &Fleet, liveness: &Liveness, fill: f64) -> Vec<String> {
    let mut warnings = vec![];
    let reporters = nodes_with(fleet, liveness, |vitals| vitals.forgotten_stripes > 0);
    if !reporters.is_empty() {
        warnings.push(format!(
            "The ledger has gone back: it doesn't remember dropping {} or more stripes that were \
             certified, according to {}. Stop the coordinators and run `shardtide ledger rebuild`, \
             before other nodes delete those stripes.",
            forgotten_stripes(liveness),
            names(fleet, &reporters)
        ));
    }
    if fill >= Fleet::REFUSE_UPLOADS_AT {
        warnings.push(format!(
            "The fleet is {:.0}% full, so uploads are refused. Add nodes and advance the epoch, \
             or delete blobs.",
            100.0 * fill
        ));
    } else if fill >= Fleet::REFUSE_UPLOADS_AT - WARN_BEFORE {
        warnings.push(format!(
            "The fleet is {:.0}% full, and uploads stop at {:.0}%. Add nodes now: they make room \
             only once a change has finished.",
            (100.0 * fill).floor(),
            100.0 * Fleet::REFUSE_UPLOADS_AT
        ));
    }
    let low = nodes_with(fleet, liveness, is_low);
    if !low.is_empty() {
        warnings.push(format!(
            "Under {:.0}% is free on {}, so garbage there is deleted without the delay. Add nodes.",
            100.0 * Space::LOW,
            names(fleet, &low)
        ));
    }
    warnings
}

pub fn measure(cache: &LedgerCache, liveness: &Liveness, sink: &mut Sink) {
    sink.gauge("fill_ratio", "How full the fleet is", fill(cache, liveness));
    sink.gauge(
        "refuse_uploads_at_ratio",
        "The fill from which uploads are refused",
        Fleet::REFUSE_UPLOADS_AT,
    );
    let low = nodes_with(&cache.view().fleet, liveness, is_low).len();
    sink.gauge("nodes_low_on_space", "Nodes that delete without the delay", low as f64);
    sink.gauge(
        "forgotten_stripes",
        "Certified stripes that the ledger has lost, at least",
        forgotten_stripes(liveness) as f64,
    );
}
