//! `status`: is the data safe, when will the change finish, and what can be unplugged. It fits a
//! screen however large the fleet is.

use std::collections::BTreeMap;

use protocol::{
    processes::{ProcessRole, ProcessState, ProcessStatus},
    report::{Machine, NodeState, NodeStatus, Status},
};

use crate::{
    epoch,
    nodes::{self, state_name},
    output::{few, percent, size, table, time},
};

/// A fleet of up to this many nodes is listed whole.
const SMALL_FLEET: usize = 25;

/// Of a larger one, this many of the nodes that something is happening to.
const LISTED: usize = 6;

pub fn describe(status: &Status) -> String {
    let (Status { shards, tolerate, .. }, code) = (status, code(status));
    let mut facts = changing_facts(status);
    let age = status.snapshot_age_seconds.map(|it| time(it as f64));
    facts.extend(age.map(|age| ("Snapshot", format!("of the catalog, {age} old"))));
    facts.extend(plain(status));
    facts.extend([
        ("Code", format!("{shards} shards, of which {tolerate} may fail; {code}")),
        ("Repair", format!("up to {}/s a node", size(status.repair_rate))),
        ("Cluster", status.cluster.to_string()),
        ("Public key", status.public_keys.last().map(ToString::to_string).unwrap_or_default()),
    ]);
    let facts: Vec<_> = facts.into_iter().map(|(label, fact)| [label.into(), fact]).collect();
    let mut parts = vec![table(&facts)];
    let warnings = status.warnings.iter().chain(&status.secret_warnings);
    parts.extend(warnings.map(|warning| format!("Warning: {warning}\n")));
    parts.push(notable(&status.nodes));
    parts.join("\n")
}

/// It says nothing until the cluster encrypts, or once no trace of the time before is left.
fn plain(status: &Status) -> Vec<(&'static str, String)> {
    let Some(bytes) = status.plain_bytes else { return vec![] };
    let rewrite = match status.rewrites_plain {
        true => "gateways rewrite that between changes",
        false => "`shardtide settings rewrite-plain on` encrypts that",
    };
    let mut facts = Vec::from_iter(
        (bytes > 0).then(|| ("Plain", format!("{} on disk; {rewrite}", size(bytes)))),
    );
    let readable = status.nodes.iter().filter(|node| !node.unreadable && !node.is_history());
    let readable =
        Vec::from_iter(nodes::in_order(readable.collect()).iter().map(|it| it.name.clone()));
    if !readable.is_empty() {
        let why = "may have held plain bytes or the join secret";
        facts.push(("Must erase", format!("{}: {why}", few(&readable, 3))));
    }
    facts
}

pub fn code(status: &Status) -> String {
    let column = status.grid_column.map(|it| format!(" with columns of {it}")).unwrap_or_default();
    let turns = match status.read_back_turns {
        ..=1 => String::new(),
        turns => format!(", read back in {turns} turns"),
    };
    let model = if status.scale_model { ", a scale model that is only for timing" } else { "" };
    format!("{}{column}{turns}{model}", status.code)
}

/// The facts that are worth watching, with their labels. The margin is the first.
pub fn changing_facts(status: &Status) -> Vec<(&'static str, String)> {
    let Status { nodes_can_fail, margin_shards, .. } = status;
    let nodes: Vec<_> = status.nodes.iter().filter(|node| !node.is_history()).collect();
    let in_use = nodes.iter().filter(|node| node.state != NodeState::Retired);
    let stored = in_use.map(|node| node.stored_bytes).sum();
    let shards_can_fail = match margin_shards {
        1 => "1 shard".into(),
        more => format!("{more} shards"),
    };
    let margin = match margin_shards {
        0.. if *nodes_can_fail == 1 => format!("1 more node can fail, or {shards_can_fail}"),
        0.. => format!("{nodes_can_fail} more nodes can fail, or {shards_can_fail}"),
        _ => format!("none: {} shards too many have failed", -margin_shards),
    };
    let mut facts = vec![("Margin", margin)];
    if !status.lost_blobs.is_empty() {
        let lost = status.lost_blobs.len();
        facts.push(("Lost", format!("{lost} or more blobs; `shardtide fsck` counts them")));
    }
    facts.extend(change(status));
    facts.extend(unplug(&status.unplug));
    facts.extend([
        ("Nodes", count_by_state(&nodes)),
        ("Running", running(&status.processes)),
        ("Space", space(status, &nodes)),
        ("Blobs", format!("{}, {}; {} on disk", status.blobs, size(status.bytes), size(stored))),
    ]);
    facts
}

fn change(status: &Status) -> Vec<(&'static str, String)> {
    let epoch = status.epoch;
    let Some(change) = &status.change else {
        let next = status.next_change_seconds.map(|due| time(due as f64));
        let next = next.map_or(String::new(), |due| format!("; the next change starts in {due}"));
        return vec![("Epoch", format!("{epoch}, settled{}{next}", epoch::without(status)))];
    };
    let [copied, rebuilt, left] =
        [change.copied_bytes, change.rebuilt_bytes, change.left_bytes].map(size);
    let time_left = epoch::time_left(change);
    vec![
        ("Epoch", format!("{epoch}, {}; {time_left}", epoch::time_taken(change))),
        ("Moved", format!("{copied} copied, {rebuilt} rebuilt, {left} to go")),
        ("Waiting for", change.waiting_for.clone()),
    ]
}

fn unplug(machines: &[Machine]) -> Vec<(&'static str, String)> {
    let (whole, shared): (Vec<_>, Vec<_>) = machines.iter().partition(|m| m.in_use == 0);
    let named = |machine: &Machine| format!("{} ({})", machine.host, few(&machine.retired, 2));
    let whole: Vec<_> = whole.into_iter().map(named).collect();
    let disks: Vec<_> = shared.into_iter().flat_map(|m| m.retired.clone()).collect();
    let mut facts = vec![("Can unplug", few(&whole, 2))];
    if !disks.is_empty() {
        facts.push(("Can stop", format!("{}, on machines still in use", few(&disks, 3))));
    }
    facts
}

fn count_by_state(nodes: &[&NodeStatus]) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    nodes.iter().for_each(|node| *counts.entry(node.state).or_default() += 1);
    let counts = counts.into_iter().map(|(state, count)| format!("{count} {}", state_name(state)));
    let counts = counts.collect::<Vec<_>>().join(", ");
    let count = |like: fn(&NodeStatus) -> bool, what: &str| {
        let count = nodes.iter().filter(|node| like(node)).count();
        if count > 0 { format!("; {count} {what}") } else { String::new() }
    };
    // The dead have been counted.
    let sick = count(|node| node.is_sick() && node.state != NodeState::Dead, "sick");
    let behind = count(|node| node.behind, "behind");
    let in_maintenance = count(|node| node.maintenance_seconds.is_some(), "in maintenance");
    format!("{counts}{sick}{behind}{in_maintenance}")
}

fn space(status: &Status, nodes: &[&NodeStatus]) -> String {
    let (fill, mark) = (percent(status.fill), percent(status.refuse_uploads_at));
    let uploads = match status.fill >= status.refuse_uploads_at {
        true => "UPLOADS ARE REFUSED".into(),
        false => format!("uploads stop at {mark}"),
    };
    match nodes.iter().filter(|node| node.shards > 0).map(|node| node.condemned_bytes).sum() {
        0 => format!("{fill} full; {uploads}"),
        condemned => format!("{fill} full; {uploads}; {} awaits deletion", size(condemned)),
    }
}

/// Those that were stopped on purpose are not counted.
fn running(processes: &[ProcessStatus]) -> String {
    let of_role = |role| {
        let count = |state| processes.iter().filter(|p| (p.role, p.state) == (role, state)).count();
        let running = count(ProcessState::Running);
        let all = running + count(ProcessState::Dead);
        let noun = format!("{}{}", role.label(), if all == 1 { "" } else { "s" });
        match running == all {
            true => (all > 0).then(|| format!("{all} {noun}")),
            false => Some(format!("{running} of {all} {noun}")),
        }
    };
    few(&Vec::from_iter(ProcessRole::ALL.into_iter().filter_map(of_role)), usize::MAX)
}

fn notable(nodes: &[NodeStatus]) -> String {
    let all = nodes::in_order(nodes.iter().filter(|node| !node.is_history()).collect());
    if all.len() <= SMALL_FLEET {
        return nodes::list(&all);
    }
    let mut listed = nodes::troubled(nodes);
    listed.truncate(LISTED);
    let table = if listed.is_empty() { String::new() } else { nodes::list(&listed) };
    format!("{table}`shardtide nodes` lists all {} nodes, and filters them.", all.len())
}
