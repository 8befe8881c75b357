//! The answer to `shardtide status`.

use std::sync::Arc;

use ledger::Mirror;
use protocol::{
    Epoch, NodeId, Refusal,
    fleet::{Fleet, Hindrance},
    report::{NodeStatus, Progress, Status},
    to_coordinator::{GetStatus, Vitals},
};

use crate::{Coordinator, operators::slice_bytes};

impl Coordinator {
    pub(crate) async fn status(self: Arc<Self>, _: GetStatus) -> Result<Status, Refusal> {
        let census = self.rounds.lock().census.clone();
        let vitals = |node: NodeId| census.get(node.index()).map(|s| s.vitals).unwrap_or_default();
        self.current(|mirror| status(mirror, vitals)).await
    }
}

fn status(mirror: &Mirror, vitals: impl Fn(NodeId) -> Vitals) -> Status {
    let fleet = &mirror.view().fleet;
    let (blobs, bytes) = mirror.totals();
    let nodes = fleet.nodes().zip(fleet.shares()).map(|((node, member), share)| NodeStatus {
        name: member.profile.name.clone(),
        state: member.state(share),
        shards: share.most_shards,
        stored_bytes: vitals(node).stored_bytes,
        capacity: member.profile.capacity,
        domain: member.profile.domain.clone(),
        address: member.profile.address.clone(),
        unready_slices: share.unready,
    });
    let nodes: Vec<_> = nodes.collect();
    let (margin_shards, nodes_can_fail) = (fleet.margin(), fleet.nodes_can_fail());
    Status {
        epoch: fleet.epoch,
        changing: fleet.change().is_some(),
        shards: fleet.code.shards(),
        tolerate: fleet.code.tolerance(),
        nodes_can_fail,
        margin_shards,
        blobs,
        bytes,
        cluster: fleet.cluster,
        public_keys: fleet.keys.clone(),
        repair_rate: fleet.settings.repair_rate,
        change: progress(mirror, vitals),
        warnings: warnings(fleet, margin_shards, nodes_can_fail),
        nodes,
    }
}

fn progress(mirror: &Mirror, vitals: impl Fn(NodeId) -> Vitals) -> Option<Progress> {
    let fleet = &mirror.view().fleet;
    let change = fleet.change()?;
    let slivers = 2 * fleet.code.shards() as u64 * mirror.live_stripes();
    let sliver_bytes = mirror.volume_bytes().iter().sum::<u64>() / slivers.max(1);
    let living = fleet.nodes().filter(|(_, member)| !member.is_dead());
    // A node that has yet to say what it owes in this epoch owes all that it has been handed.
    let mut handed = vec![0; fleet.members.len()];
    for (seats, bytes) in fleet.committee.iter().zip(slice_bytes(mirror)) {
        for seat in seats.iter().filter(|seat| !seat.ready && !seat.keepers.is_empty()) {
            handed[seat.holder.index()] += bytes;
        }
    }
    let owed = living.map(|(node, _)| match vitals(node) {
        said if said.epoch == fleet.epoch => said.owed_slivers.saturating_mul(sliver_bytes),
        _ => handed[node.index()],
    });
    let owed: Vec<_> = owed.collect();
    let total_bytes = change.move_bytes + change.rebuild_bytes;
    let waiting_for = match fleet.hindrance(mirror.now()) {
        None => "the ledger to record that it has finished".into(),
        Some(Hindrance::Healing(nodes)) => format!("{} to report ready", names(fleet, &nodes)),
        Some(Hindrance::Failed { volume, shards, nodes }) => format!(
            "{}, dead or unable to write, with {shards} shards of volume {volume} where at most \
             {} may fail; bring them back, or run `shardtide epoch advance --supersede`",
            names(fleet, &nodes),
            fleet.code.tolerance()
        ),
    };
    Some(Progress {
        elapsed_seconds: mirror.now().saturating_sub(change.began).as_secs_f64(),
        bound_seconds: change.due.saturating_sub(change.began).as_secs_f64(),
        left_seconds: *owed.iter().max()? as f64 / fleet.settings.repair_rate as f64,
        total_bytes,
        left_bytes: owed.iter().copied().fold(0, u64::saturating_add).min(total_bytes),
        waiting_for,
    })
}

fn warnings(fleet: &Fleet, margin: i64, nodes_can_fail: usize) -> Vec<String> {
    let (n, f) = (fleet.code.shards(), fleet.code.tolerance());
    let mut warnings = vec![];
    if fleet.epoch == Epoch(0) {
        warnings.push("There is no committee yet. Start the nodes, then advance the epoch.".into());
    } else if margin < 0 {
        warnings.push(format!(
            "More than {f} shards of a volume have failed. Bring the nodes back, or advance the epoch."
        ));
    } else if nodes_can_fail == 0 && margin == f as i64 {
        warnings.push(format!(
            "The cluster can't survive losing one node: some node holds more than {f} of the {n} \
             shards. It takes at least {} nodes.",
            n.div_ceil(f)
        ));
    } else if nodes_can_fail == 0 {
        warnings.push("No more nodes can fail. Bring the dead back, or advance the epoch.".into());
    }
    let stuck: Vec<_> =
        fleet.nodes().filter(|(_, m)| m.stuck && !m.is_dead()).map(|n| n.0).collect();
    if !stuck.is_empty() {
        warnings.push(format!("Writes fail on {}. Check the disks.", names(fleet, &stuck)));
    }
    warnings
}

fn names(fleet: &Fleet, nodes: &[NodeId]) -> String {
    let (shown, rest) = nodes.split_at(nodes.len().min(5));
    let shown: Vec<_> = shown.iter().map(|&node| &*fleet.member(node).profile.name).collect();
    match rest.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
