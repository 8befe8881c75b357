//! The answer to `shardtide status`, which the console shows too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::Mirror;
use protocol::{
    NodeId, Refusal,
    fleet::{Change, Fleet, Hindrance},
    report::{Machine, NodeState, NodeStatus, PastChange, Progress, Status},
    to_coordinator::{GetStatus, Vitals},
};

use crate::{
    Coordinator,
    census::Census,
    operators, processes, space,
    warnings::{self, names},
};

fn vitals<'a>(census: &'a Census) -> impl Fn(NodeId) -> Option<&'a Vitals> {
    |node| census.get(node.index()).map(|sighting| &sighting.vitals)
}

impl Coordinator {
    pub(crate) async fn status(self: Arc<Self>, _: GetStatus) -> Result<Status, Refusal> {
        let census = self.rounds.lock().census.clone();
        let look = |mirror: &Mirror| {
            let status = status(mirror, &census, self.progress(mirror, &census));
            (status, mirror.view().clone(), operators::slice_bytes(mirror))
        };
        let (mut status, view, slice_bytes) = self.current(look).await?;
        status.warnings.splice(..0, space::warnings(&view.fleet, &census));
        status.warnings.extend(self.rehearsal.lock().await.warning(view, slice_bytes).await);
        status.processes = self.processes.report();
        status.warnings.extend(processes::warnings(&status.processes));
        Ok(status)
    }

    /// Also notes the change's pace, so the rounds call it whether or not anybody is looking.
    pub(crate) fn progress(&self, mirror: &Mirror, census: &Census) -> Option<Progress> {
        let (fleet, now) = (&mirror.view().fleet, mirror.now());
        let change = fleet.change()?;
        let left = self.outlook.lock().look(mirror, vitals(census));

        let current = census.iter().map(|s| &s.vitals).filter(|vitals| vitals.epoch == fleet.epoch);
        let sum = |of: fn(&Vitals) -> u64| current.clone().map(of).fold(0, u64::saturating_add);
        let total_bytes = change.move_bytes + change.rebuild_bytes;
        let hindrance = fleet.hindrance(now);
        // At the bound, slow holders that are within f stop being waited for.
        let limit = match fleet.hindrance(change.due) {
            None => change.due.saturating_sub(now).as_secs_f64(),
            Some(_) => f64::INFINITY,
        };
        Some(Progress {
            elapsed_seconds: now.saturating_sub(change.began).as_secs_f64(),
            bound_seconds: change.due.saturating_sub(change.began).as_secs_f64(),
            left_seconds: left.seconds.min(limit),
            left_at_full_rate_seconds: left.seconds_at_full_rate,
            total_bytes,
            left_bytes: left.to_copy.saturating_add(left.to_rebuild).min(total_bytes),
            left_to_rebuild_bytes: left.to_rebuild.min(total_bytes),
            copied_bytes: sum(|vitals| vitals.copied_bytes),
            rebuilt_bytes: sum(|vitals| vitals.rebuilt_bytes),
            blocked: matches!(hindrance, Some(Hindrance::Failed { .. })),
            waiting_for: waiting_for(fleet, hindrance),
        })
    }
}

fn status(mirror: &Mirror, census: &Census, change: Option<Progress>) -> Status {
    let (fleet, now) = (&mirror.view().fleet, mirror.now());
    let (blobs, bytes) = mirror.totals();
    let nodes = fleet.nodes().zip(fleet.shares()).map(|((node, member), share)| NodeStatus {
        name: member.profile.name.clone(),
        state: member.state(share),
        shards: share.most_shards,
        stored_bytes: vitals(census)(node).map_or(0, |vitals| vitals.stored_bytes),
        capacity: member.profile.capacity,
        domain: member.profile.domain.clone(),
        address: member.profile.address.clone(),
        unready_slices: share.unready,
        leaving: member.leaving,
        stuck: member.stuck,
        dead_seconds: member.dead_since.map(|since| now.saturating_sub(since).as_secs()),
        maintenance_seconds: member.rests_until.map(|until| until.saturating_sub(now).as_secs()),
    });
    let nodes: Vec<_> = nodes.collect();
    let (margin_shards, nodes_can_fail) = (fleet.margin(), fleet.nodes_can_fail());
    let due = |(every, last): (Duration, &Change)| (last.began + every).saturating_sub(now);
    let next_change = fleet.settings.auto_epoch.zip(fleet.changes.last()).map(due);
    Status {
        epoch: fleet.epoch,
        changing: change.is_some(),
        shards: fleet.code.shards(),
        tolerate: fleet.code.tolerance(),
        nodes_can_fail,
        margin_shards,
        blobs,
        bytes,
        cluster: fleet.cluster,
        public_keys: fleet.keys.clone(),
        repair_rate: fleet.settings.repair_rate,
        change,
        next_change_seconds: next_change.map(|time| time.as_secs()),
        changes: fleet.changes.iter().map(|change| past(change, now)).collect(),
        warnings: warnings::about(fleet, margin_shards, nodes_can_fail),
        unplug: machines_with_retired(&nodes),
        processes: vec![],
        nodes,
    }
}

fn past(change: &Change, now: Duration) -> PastChange {
    let after_start = |time: Duration| time.saturating_sub(change.began).as_secs_f64();
    PastChange {
        epoch: change.epoch,
        began_seconds_ago: after_start(now),
        took_seconds: change.finished.map(after_start),
        bound_seconds: after_start(change.due),
        move_bytes: change.move_bytes,
        rebuild_bytes: change.rebuild_bytes,
    }
}

fn machines_with_retired(nodes: &[NodeStatus]) -> Vec<Machine> {
    let mut machines = BTreeMap::<_, Machine>::new();
    for node in nodes.iter().filter(|node| !node.is_history()) {
        let empty = || Machine { host: node.host().into(), retired: vec![], in_use: 0 };
        let machine = machines.entry(node.host()).or_insert_with(empty);
        match node.state {
            NodeState::Retired => machine.retired.push(node.name.clone()),
            _ => machine.in_use += 1,
        }
    }
    machines.into_values().filter(|machine| !machine.retired.is_empty()).collect()
}

fn waiting_for(fleet: &Fleet, hindrance: Option<Hindrance>) -> String {
    let uninformed = Vec::from_iter(fleet.uninformed());
    match hindrance {
        None if uninformed.is_empty() => "the ledger to record that it has finished".into(),
        None => format!("enough of {} to hear of the change", names(fleet, &uninformed)),
        Some(Hindrance::Healing(nodes)) => format!("{} to report ready", names(fleet, &nodes)),
        Some(Hindrance::Failed { volume, shards, nodes }) => format!(
            "{}, dead or unable to write, with {shards} shards of volume {volume} where at most \
             {} may fail; bring them back, or run `shardtide epoch advance --supersede`",
            names(fleet, &nodes),
            fleet.code.tolerance()
        ),
    }
}
