//! The answer to `shardtide status`, which the console shows too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::LedgerSummary;
use protocol::{
    NodeId, RpcError, Space,
    fleet::{Blocker, Change, Fleet, Member},
    report::{Machine, NodeState, NodeStatus, PastChange, Progress, Status},
    to_coordinator::{GetStatus, Vitals},
};

use crate::{
    Coordinator,
    liveness::Liveness,
    processes, space,
    warnings::{self, names},
};

fn vitals<'a>(liveness: &'a Liveness) -> impl Fn(NodeId) -> Option<&'a Vitals> {
    |node| liveness.vitals.get(node.index())
}

impl Coordinator {
    pub(crate) async fn status(self: Arc<Self>, _: GetStatus) -> Result<Status, RpcError> {
        let liveness = self.current_liveness().await?;
        let (summary, this) = (self.ledger.cache().summary(), self.clone());
        let look = move || {
            let status = status(&summary, &liveness, this.progress(&summary, &liveness));
            let usage = space::usage(&summary, &liveness);
            let ahead = summary.view().fleet.fill_ahead(&usage, summary.now());
            (status, summary.view().clone(), usage, ahead, summary.now(), liveness)
        };
        let (mut status, view, usage, ahead, now, mut liveness) = self.walk_fleet(look).await?;
        // Another coordinator may just have finished a change, on hearing that a stripe is lost.
        if view.fleet.changes.iter().any(|change| change.finished >= Some(liveness.updated)) {
            liveness = self.read_liveness().await.map_or(liveness, Arc::new);
        }
        status.warnings.splice(..0, space::warnings(&view.fleet, &liveness, status.fill, ahead));
        status.warnings.splice(..0, self.durability_warning());
        status.plan_warnings = self.rehearsal.warnings(view, usage, now).await;
        status.warnings.extend(status.plan_warnings.clone());
        status.warnings.extend(self.recent_deletions.warning());
        status.warnings.extend(self.snapshot_age.warning());
        status.snapshot_age_seconds = self.snapshot_age.seconds();
        status.plain_bytes = self.plain_bytes.get();
        self.name_losses(&liveness, &mut status).await;
        status.public_keys.sort_by_key(|key| *key == self.notary.public_key());
        status.processes = self.processes.report();
        self.processes.directory.add_versions(&mut status);
        let others = processes::hosts(&status.processes).chain(self.ledger.hosts());
        status.unplug = machines_with_retired(&status.nodes, others);
        let fleet = self.ledger.cache().view().fleet.clone();
        let may_be_needed = fleet.lost_blobs > 0 || fleet.spared.may_be_needed;
        if may_be_needed && !fleet.spared.is_empty() && !status.unplug.is_empty() {
            status.unplug.clear();
            status.warnings.push(
                "Retired nodes may have fragments of blobs that a rebuild has gone without. Erase \
                 none until another rebuild has brought those back, or `retention \
                 --abandon-after` has passed."
                    .into(),
            );
        }
        status.warnings.extend(processes::warnings(&status.processes));
        status.warnings.extend(self.gateway_clocks.warning());
        status.warnings.extend(self.ledger_machine_warnings.lock().clone());
        Ok(status)
    }

    /// Follows the change's rate whether or not anybody is looking. After a crash that can take as long
    /// as a plan, and a reconcile loop that waited for it would have heartbeats refused.
    pub(crate) async fn sample_progress_loop(self: &Arc<Self>) {
        loop {
            self.liveness_updates.notified().await;
            let (this, summary) = (self.clone(), self.ledger.cache().summary());
            self.walk_fleet(move || this.progress(&summary, &this.liveness())).await.ok();
        }
    }

    /// Also samples the change's rate.
    pub(crate) fn progress(
        &self,
        summary: &LedgerSummary,
        liveness: &Liveness,
    ) -> Option<Progress> {
        let (fleet, now) = (&summary.view().fleet, summary.now());
        let change = fleet.change()?;
        let left = self.eta.lock().look(summary, vitals(liveness));

        let current = liveness.vitals.iter().filter(|vitals| vitals.epoch == fleet.epoch);
        let sum = |of: fn(&Vitals) -> u64| current.clone().map(of).fold(0, u64::saturating_add);
        let total_bytes = change.move_bytes + change.rebuild_bytes;
        let blocker = fleet.blocker(now);
        // Failed or slow holders that are within f are waited for only until a deadline.
        let deadlines = [fleet.due_for_failed_holders()?, fleet.gives_up_at()?];
        let ends = deadlines.into_iter().find(|&at| fleet.blocker(at).is_none());
        let limit = ends.map_or(f64::INFINITY, |at| at.saturating_sub(now).as_secs_f64());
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
            blocked: matches!(blocker, Some(Blocker::Failed { .. })),
            late: now > change.due,
            waiting_for: waiting_for(fleet, blocker),
        })
    }
}

pub fn nodes(summary: &LedgerSummary, liveness: &Liveness) -> Vec<NodeStatus> {
    let (fleet, now) = (&summary.view().fleet, summary.now());
    let is_behind = |node, volume| {
        let evidence = &liveness.evidence;
        evidence.is_behind(node, volume) || evidence.is_unanswered(node)
    };
    let lasted = |member: &Member| Some(now.saturating_sub(member.diagnosis?.since));
    let disks = space::disks(fleet, liveness);
    let disk = |node: NodeId| *disks.get(node.index())?;
    let nodes = fleet.nodes().zip(fleet.shares()).map(|((node, member), share)| NodeStatus {
        name: member.profile.name.clone(),
        state: member.state(share),
        shards: share.most_shards,
        stored_bytes: vitals(liveness)(node).map_or(0, |vitals| vitals.stored_bytes),
        capacity: member.profile.capacity,
        condemned_bytes: disk(node).map_or(0, |disk| disk.condemned),
        free_bytes: disk(node).map(|disk| disk.free),
        fill: disk(node).map(Space::fill),
        domain: member.profile.domain.clone(),
        address: member.profile.address.clone(),
        unready_slices: share.unready,
        version: None,
        unreadable: member.is_unreadable,
        drive: member.drive.as_deref().cloned(),
        leaving: member.leaving,
        fault: member.fault(),
        fault_seconds: lasted(member).map(|time| time.as_secs()),
        behind: !member.is_dead()
            && ((member.is_unchecked() || liveness.evidence.is_missing(node))
                && share.most_shards > 0
                || fleet.volumes().any(|volume| is_behind(node, volume))),
        dead_seconds: lasted(member)
            .filter(|_| member.is_dead())
            .map(|silence| silence.saturating_sub(fleet.settings.dead_after).as_secs()),
        maintenance_seconds: member
            .maintenance_until
            .map(|until| until.saturating_sub(now).as_secs()),
    });
    nodes.collect()
}

fn status(summary: &LedgerSummary, liveness: &Liveness, change: Option<Progress>) -> Status {
    let (fleet, now) = (&summary.view().fleet, summary.now());
    let ((blobs, bytes), nodes) = (summary.totals(), nodes(summary, liveness));
    let (margin_shards, nodes_can_fail) = (
        fleet.margin_by(&liveness.evidence, |_| false),
        fleet.nodes_can_fail(Some(&liveness.evidence)),
    );
    let margin = warnings::margin(fleet, margin_shards, nodes_can_fail);
    let graces = liveness.are_graces_paused(fleet).then(|| warnings::GRACES_PAUSED.to_owned());
    // As a rule one follows from the other, and `status` has to fit a screen.
    let both = margin.into_iter().chain(graces).reduce(|one, other| format!("{one} {other}"));
    let mut warnings = Vec::from_iter(both);
    warnings.extend(warnings::strangers(fleet, now));
    warnings.extend(warnings::catch_up(fleet, now));
    warnings.extend(warnings::faults(&nodes, liveness.evidence.is_outage()));
    warnings.extend(
        warnings::late_change(fleet, &liveness.vitals, now)
            .or_else(|| warnings::gave_up(fleet, &nodes)),
    );
    Status {
        epoch: fleet.epoch,
        changing: change.is_some(),
        shards: fleet.code.shards(),
        tolerate: fleet.code.tolerance(),
        code: fleet.code.scheme().name().into(),
        grid_column: fleet.code.scheme().column(),
        nodes_can_fail,
        margin_shards,
        blobs,
        bytes,
        fill: space::fill(summary, liveness),
        refuse_uploads_at: Fleet::REFUSE_UPLOADS_AT,
        secret_warnings: warnings::secrets(fleet),
        cluster: fleet.cluster,
        public_keys: fleet.keys.clone(),
        repair_rate: fleet.repair_rate(),
        change,
        next_change_seconds: fleet
            .next_scheduled_change()
            .map(|at| at.saturating_sub(now).as_secs()),
        changes: fleet.changes.iter().map(|change| past(change, now)).collect(),
        lost_blobs: vec![],
        warnings,
        unplug: vec![],
        processes: vec![],
        nodes,
        left_out: fleet.left_out.keys().cloned().collect(),
        left_out_at: fleet.left_out_nodes().map(|it| it.profile.into()).collect(),
        plan_warnings: vec![],
        snapshot_age_seconds: None,
        plain_bytes: None,
        rewrites_plain: fleet.settings.rewrite_plain,
        read_back_turns: fleet.settings.read_back_turns.0,
        scale_model: fleet.settings.scale_model,
    }
}

fn past(change: &Change, now: Duration) -> PastChange {
    let after_start = |time: Duration| time.saturating_sub(change.began).as_secs_f64();
    PastChange {
        epoch: change.epoch,
        began_seconds_ago: after_start(now),
        took_seconds: change.finished.map(after_start),
        bound_seconds: after_start(change.due),
        gave_up_on: change.gave_up_on.clone(),
        move_bytes: change.move_bytes,
        rebuild_bytes: change.rebuild_bytes,
    }
}

/// `others` are the hosts of the processes that are not nodes.
fn machines_with_retired<'a>(
    nodes: &[NodeStatus],
    others: impl Iterator<Item = &'a str>,
) -> Vec<Machine> {
    let mut machines = BTreeMap::<_, Machine>::new();
    for node in nodes.iter().filter(|node| !node.is_history()) {
        let empty = || Machine { host: node.host().into(), retired: vec![], in_use: 0 };
        let machine = machines.entry(node.host()).or_insert_with(empty);
        match node.state {
            NodeState::Retired => machine.retired.push(node.name.clone()),
            _ => machine.in_use += 1,
        }
    }
    machines.retain(|_, machine| !machine.retired.is_empty());
    for other in others {
        let same =
            machines.values_mut().filter(|it| short(&it.host).eq_ignore_ascii_case(short(other)));
        same.for_each(|machine| machine.in_use += 1);
    }
    machines.into_values().collect()
}

/// A host's name without its domain.
fn short(host: &str) -> &str {
    let host = host.trim_matches(['[', ']']);
    let is_address = host.parse::<std::net::IpAddr>().is_ok();
    host.split_once('.').filter(|_| !is_address).map_or(host, |(name, _)| name)
}

fn waiting_for(fleet: &Fleet, blocker: Option<Blocker>) -> String {
    let uninformed = Vec::from_iter(fleet.uninformed());
    match blocker {
        None if uninformed.is_empty() => "its holders to confirm that they are still ready".into(),
        None => format!("enough of {} to hear of the change", names(fleet, &uninformed)),
        Some(Blocker::Healing(nodes)) => format!("{} to report ready", names(fleet, &nodes)),
        Some(Blocker::Failed { volume, shards, nodes }) => format!(
            "{}, failed or full, with {shards} shards of volume {volume} where at most \
             {} may fail; bring them back, or run `shardtide epoch advance --supersede`",
            names(fleet, &nodes),
            fleet.code.tolerance()
        ),
    }
}
