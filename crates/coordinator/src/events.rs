//! Logging what happens to the fleet. Every coordinator logs it all, once it has committed.

use std::sync::Arc;

use ledger::LedgerSummary;
use protocol::{
    Epoch,
    fleet::{Change, Fleet, Member},
    report::NodeState,
};
use tracing::{info, warn};

use crate::{
    liveness::Liveness,
    warnings::{self, names},
};

pub struct EventLog {
    fleet: Arc<Fleet>,
    /// The last change that was logged as late.
    late: Epoch,
    outage: bool,
}

impl EventLog {
    pub fn new(summary: &LedgerSummary) -> EventLog {
        EventLog { fleet: summary.view().fleet.clone(), late: Epoch(0), outage: false }
    }

    /// Logs what is new since the last call.
    pub fn catch_up(&mut self, summary: &LedgerSummary, liveness: &Liveness) {
        let outage = liveness.evidence.is_outage();
        let (fleet, now) = (&summary.view().fleet, summary.now());
        if self.fleet.cluster != fleet.cluster {
            *self = EventLog::new(summary);
        }
        if let Some(doubt) = fleet.doubt().filter(|_| self.fleet.doubt().is_none()) {
            warn!("{doubt}");
        }
        if !Arc::ptr_eq(&self.fleet, fleet) {
            let before = std::mem::replace(&mut self.fleet, fleet.clone());
            log_health(&before, fleet);
            fleet.changes.iter().for_each(|change| log_stages(&before, change));
            log_retirements(&before, fleet);
        }
        if fleet.epoch != self.late
            && let Some(late) = warnings::late_change(fleet, &liveness.vitals, now)
        {
            self.late = fleet.epoch;
            warn!(epoch = fleet.epoch.0, "{late}");
        }
        match (std::mem::replace(&mut self.outage, outage), outage) {
            (false, true) => warn!("over 2f shards are in trouble; no change starts by itself"),
            (true, false) => info!("the outage is over; faults count anew from now"),
            _ => {}
        }
    }
}

fn log_health(before: &Fleet, fleet: &Fleet) {
    for (node, member) in fleet.nodes() {
        let (earlier, node) = (before.members.get(node.index()), &member.profile.name);
        if earlier.is_none_or(|earlier| earlier.incarnation != member.incarnation) {
            info!(node, address = member.profile.address, "a node has joined");
        }
        match (earlier.and_then(Member::fault), member.fault()) {
            (was, Some(fault)) if was != Some(fault) => warn!(node, "a node is unwell: {fault}"),
            (Some(fault), None) => info!(node, "a node is well again, after: {fault}"),
            _ => {}
        }
    }
}

fn log_stages(before: &Fleet, change: &Change) {
    let Change { epoch: Epoch(epoch), move_bytes, rebuild_bytes, .. } = *change;
    let is_new = change.epoch > before.epoch;
    if is_new {
        let bound_seconds = change.due.saturating_sub(change.began).as_secs();
        info!(epoch, move_bytes, rebuild_bytes, bound_seconds, "switched to a new committee");
    }
    if !is_new && before.change().is_none_or(|running| running.epoch != change.epoch) {
        return;
    }
    if let Some(finished) = change.finished {
        let seconds = finished.saturating_sub(change.began).as_secs();
        match change.gave_up_on.len() {
            0 => info!(epoch, seconds, "the change has finished"),
            _ => {
                let without = warnings::list(&change.gave_up_on);
                warn!(epoch, seconds, "the change has finished without {without}");
            }
        }
    }
}

fn log_retirements(before: &Fleet, fleet: &Fleet) {
    let (mut released, mut retired) = (vec![], vec![]);
    let shares = before.shares().into_iter().zip(fleet.shares());
    for ((node, member), (had, has)) in fleet.nodes().zip(shares) {
        if has.kept < had.kept && has.held <= had.held {
            released.push(node);
        }
        if member.state(has) == NodeState::Retired
            && before.member(node).state(had) != NodeState::Retired
        {
            retired.push(node);
        }
    }
    if !released.is_empty() {
        info!(epoch = fleet.epoch.0, "released the old copies on {}", names(fleet, &released));
    }
    for node in retired {
        info!(node = fleet.member(node).profile.name, "a node is retired, and safe to unplug");
    }
}
