//! Which of the listed nodes have retired. They may be erased at any moment, so their slivers are read,
//! but count for nothing, and they get no slice.
//!
//! To take a member for retired costs some copying and a command, and the reverse can lose blobs. So in
//! doubt a node counts as retired. Where that could be most of them, or would fill the others, the
//! operator is asked.

use std::collections::BTreeSet;

use anyhow::{Error, Result, anyhow, bail};
use ledger::Remains;
use protocol::{
    Epoch, Memo, NodeId,
    fleet::{Fleet, Member, Share},
    report::NodeState,
};

use crate::{
    Consent,
    nodes::{Node, Nodes},
    progress::Progress,
};

/// Of the nodes that a refusal names.
const NAMED: usize = 200;

/// The backup, unless it has missed a switch.
fn current<'a>(nodes: &Nodes, remains: &'a Remains) -> Option<&'a Fleet> {
    remains.fleet.as_ref().filter(|it| it.epoch >= nodes.high_water_mark.epoch)
}

/// The names that some memo has for a slice.
fn in_use(nodes: &Nodes) -> BTreeSet<&String> {
    nodes.custodians().values().flat_map(|(_, names)| *names).collect()
}

/// With no memos, one that has retired and keeps its copies for now looks just like its successor.
pub fn check_known(nodes: &Nodes, remains: &Remains) -> Result<()> {
    if nodes.have_memos() || nodes.high_water_mark.epoch <= Epoch(1) {
        return Ok(());
    }
    let shared = nodes.copies.values().filter(|copies| copies.len() > 1).flatten();
    let names = BTreeSet::from_iter(shared.map(|it| &*nodes.all[it.node.index()].profile.name));
    if names.is_empty() || current(nodes, remains).is_some() {
        return Ok(());
    }
    bail!(
        "nothing was changed: these nodes last ran a version that kept no note of who had retired, and \
         some have copies of the same slices: {}. Name every listed node that had retired with \
         --retired NAME,…, or say --retired none",
        list(names)
    )
}

fn list(names: BTreeSet<&str>) -> String {
    let more = if names.len() > NAMED { " and more" } else { "" };
    Vec::from_iter(names.into_iter().take(NAMED)).join(", ") + more
}

/// The names of the nodes that have, or may have, handed over all that they had. What they still have
/// may be garbage too, such as a discarded copy of a blob, which no successor has.
pub fn sources(nodes: &Nodes, remains: &Remains) -> BTreeSet<String> {
    let (custodians, finished, in_use) = (nodes.custodians(), nodes.finished(), in_use(nodes));
    let (mut in_doubt, mut gone) = (BTreeSet::new(), BTreeSet::new());
    for (&slice, copies) in &nodes.copies {
        for node in copies.iter().map(|copy| &nodes.all[copy.node.index()]) {
            let (name, is_known) = (&node.profile.name, custodians.contains_key(&slice));
            // It has missed a whole change, or was last started before there were memos.
            if !node.is_informed(finished) || is_known && node.memo == Memo::default() {
                gone.extend((!node.is_extra).then_some(name));
            } else if !is_known || !node.mentions(slice) {
                // It may be the holder, and have lost a disk or not have heard.
                in_doubt.insert(name);
            }
        }
    }
    if let Some(backup) = &remains.fleet {
        let knows_best = !nodes.have_memos() && current(nodes, remains).is_some();
        let has_left = |(member, share): &(&Member, Share)| {
            member.state(*share) == NodeState::Retired || knows_best && share.most_shards == 0
        };
        let members = backup.members.iter().zip(backup.shares());
        gone.extend(members.filter(has_left).map(|(member, _)| &member.profile.name));
    }
    let names = nodes.having_any().into_iter().map(|node| &nodes.all[node.index()].profile.name);
    let is_source = |name: &&String| {
        !in_use.contains(name) && (gone.contains(name) || !in_doubt.contains(name))
    };
    names.filter(is_source).cloned().collect()
}

/// With no guess.
fn is_to_leave(node: &Node, backup: Option<&Fleet>, progress: &Progress) -> bool {
    let namesake = backup.and_then(|it| Some(it.member(it.find(&node.profile.name)?)));
    node.has_retired
        || node.disk.is_some_and(|it| progress.retired_disks.contains(&it))
        || namesake.is_some_and(|it| progress.is_leaving(it))
}

/// Those that have no share, and whose retirement nothing need show. The memos list the last secrets that have
/// ended. But of a node with the join secret only the record tells, and only since this version.
pub fn presumed(nodes: &Nodes, backup: Option<&Fleet>, progress: &Progress) -> BTreeSet<String> {
    let (having, in_use) = (nodes.having_any(), in_use(nodes));
    let has_switched = nodes.high_water_mark.epoch > Epoch(1);
    let up_to = nodes.remembered(|memo| memo.ended.up_to).into_iter().max();
    let may_have_retired = |&(id, node): &(NodeId, &Node)| {
        let Node { memo, serial, profile, .. } = node;
        let has_a_share = having.contains(&id) && !progress.is_source(node)
            || in_use.contains(&profile.name)
            || progress.presumed.contains_key(&profile.name);
        let has_met_a_committee = has_switched || memo.epoch > Epoch(0) && !memo.keys.is_empty();
        let namesake = backup.and_then(|it| Some(it.member(it.find(&profile.name)?)));
        // Only this version notes a node's directory. It may have lost its memo since.
        let is_old = memo.volumes == 0 && namesake.is_none_or(|it| it.disk.is_none());
        let seen = node.high_water_mark.commit_number;
        let has_gone_on_without = |it: &Fleet| {
            it.has_forgotten(&profile.name, seen) || it.history.was_scanned_after(seen)
        };
        let is_unrecorded = is_old
            || progress.lacks_edits.is_some()
            || namesake.is_some_and(|it| !node.is_on(it.disk))
            || namesake.is_none() && backup.is_some_and(has_gone_on_without);
        serial.is_none_or(|it| Some(it) <= up_to)
            && !is_to_leave(node, backup, progress)
            && !has_a_share
            && has_met_a_committee
            && is_unrecorded
    };
    (0..)
        .map(NodeId)
        .zip(nodes.members())
        .filter(may_have_retired)
        .map(|(_, it)| it.profile.name.clone())
        .collect()
}

/// Holds the guess, an earlier run's too, against what the operator now says. Gives the nodes of which
/// that has ended it.
pub fn review(
    nodes: &Nodes,
    backup: Option<&Fleet>,
    consent: &Consent,
    progress: &mut Progress,
) -> Result<BTreeSet<String>> {
    let listed = nodes.members().iter().filter(|it| !is_to_leave(it, backup, progress));
    let mut presumed = BTreeSet::from_iter(listed.map(|it| it.profile.name.clone()));
    presumed.retain(|name| progress.presumed_retired.contains(name));
    let are_too_many = are_too_many(nodes, backup, progress, &presumed);
    // With no memos that word may only be about the nodes that another refusal has named.
    if consent.others_stay && (are_too_many || nodes.have_memos()) {
        progress.presumed_retired.retain(|name| !presumed.contains(name));
        return Ok(presumed);
    }
    if are_too_many { Err(question(&presumed)) } else { Ok(BTreeSet::new()) }
}

/// Whether a wrong guess about these would cost more than some copying. Those that have nothing don't
/// count, since the others do without them already.
fn are_too_many(
    nodes: &Nodes,
    backup: Option<&Fleet>,
    progress: &Progress,
    presumed: &BTreeSet<String>,
) -> bool {
    let having = nodes.having_any();
    let members = (0..).map(NodeId).zip(nodes.members()).filter(|(_, it)| {
        !is_to_leave(it, backup, progress)
            && !it.serial.is_some_and(|it| progress.retired.contains(&it))
    });
    let (going, staying): (Vec<_>, Vec<_>) =
        members.partition(|(_, it)| presumed.contains(&it.profile.name));
    let going = going.iter().filter(|(id, _)| having.contains(id)).count();
    let room: f64 = staying.iter().map(|(_, it)| it.profile.capacity as f64).sum();
    let slice_bytes: u64 = nodes.slice_bytes().values().sum();
    let bytes = slice_bytes as f64 * nodes.high_water_mark.code.shards() as f64;
    going > staying.len() || going > 0 && bytes >= room * Fleet::REFUSE_UPLOADS_AT
}

fn question(presumed: &BTreeSet<String>) -> Error {
    anyhow!(
        "nothing was changed: nothing shows whether {} had retired, and the other nodes are too few or \
         too small to take their data on a guess. If they only missed a rebuild, begin with the backup \
         that it began with. Or name those that had retired, and say that no others had, with --retired \
         NAME,…,none or --retired none",
        list(presumed.iter().map(String::as_str).collect())
    )
}
