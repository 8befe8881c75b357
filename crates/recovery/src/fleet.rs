//! A fleet and its committee, from the slices that the nodes have.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use ledger::Remains;
use protocol::{
    CommitNumber, Epoch, History, NodeId, Notary, Secrets, Shard, Slice, Volume,
    fleet::{Assignment, Contents, Fleet, Plan, Reading, Settings},
};

use crate::{nodes::Nodes, progress::Progress};

/// Far more than can have passed without any node noting it.
const EPOCHS_SKIPPED: u32 = 100;
const COMMITS_SKIPPED: u64 = 1 << 44;

/// Gives a fleet at the start of a change, so that every copy of a slice is kept until its holder
/// has reported ready (rule 4), and the commit number with which its history begins.
pub fn recover(
    nodes: &Nodes,
    progress: &Progress,
    remains: &Remains,
    settings: Settings,
    secrets: &Secrets,
) -> Result<(Fleet, CommitNumber)> {
    let seen = nodes.high_water_mark;
    let backup = match &remains.fleet {
        Some(old) if old.cluster == seen.cluster => Some(old),
        // A coordinator that finds no ledger founds a cluster, which nobody can have used.
        Some(other) if other.epoch > Epoch(0) => {
            bail!(
                "that ledger is cluster {}'s, and the nodes are {}'s",
                other.cluster,
                seen.cluster
            )
        }
        _ => None,
    };
    let mut fleet =
        Fleet::new(seen.cluster, seen.code, backup.map_or(settings, |old| old.settings));
    for node in &nodes.all {
        let (id, _) = fleet.join(node.profile.clone());
        fleet.note_secret(id, node.serial);
    }
    let remembered = nodes.remembered(|memo| memo.keys.clone());
    let current = secrets.accepted().iter().map(|secret| Notary::new(secret).public_key());
    for key in backup.iter().flat_map(|old| old.keys.clone()).chain(remembered).chain(current) {
        if !fleet.keys.contains(&key) {
            fleet.keys.push(key);
        }
    }
    fleet.epoch =
        Epoch(backup.map_or(seen.epoch, |old| old.epoch.max(seen.epoch)).0 + EPOCHS_SKIPPED);
    let commit_number =
        CommitNumber(seen.commit_number.max(remains.commit_number).0 + COMMITS_SKIPPED);
    fleet.history = History::recovered(commit_number, nodes.all.len());
    // Those that are unplugged or wiped too, or they could come back as new nodes.
    for old in backup.iter().flat_map(|old| &old.members).filter(|old| old.leaving) {
        let node = fleet.find(&old.profile.name).unwrap_or_else(|| {
            let (node, _) = fleet.join(old.profile.clone());
            fleet.note_secret(node, old.serial);
            node
        });
        fleet.members[node.index()].leaving = true;
    }
    keep_secrets_ended(&mut fleet, nodes, backup, progress);
    backup.into_iter().for_each(|backup| keep_track_of_secrets(&mut fleet, backup));

    let mut anybody = (0..nodes.all.len() as u32).map(NodeId).cycle();
    // An empty slice stays with a node that has it in its memo. Otherwise that one could forget it
    // before another had heard of it, and a second rebuild would find it missing.
    let mut remembered_by = BTreeMap::new();
    for (id, node) in (0..).map(NodeId).zip(&nodes.all) {
        let named = node.memo.slices.iter().filter(|(names, _)| !names.is_empty());
        remembered_by.extend(named.flat_map(|(_, slices)| slices).map(|&slice| (slice, id)));
    }
    let remembered = remembered_by.keys().map(|slice| slice.volume.index() + 1);
    let volumes =
        remembered.chain(backup.map(|it| it.committee.len())).fold(progress.volumes, Ord::max);
    let mut assignment = |slice| {
        let mut having = nodes.copies.get(&slice).into_iter().flatten().map(|copy| copy.node);
        let (fullest, previous_holders) = (having.next(), Vec::from_iter(having.rev()));
        let contents = match fullest {
            None => Contents::Lacking,
            Some(_) if previous_holders.is_empty() => Contents::Unconfirmed,
            Some(_) => Contents::Arriving,
        };
        let holder = fullest.or(remembered_by.get(&slice).copied()).or_else(|| anybody.next());
        let holder = holder.expect("some node had a high-water mark");
        Assignment { holder, since: Epoch(0), contents, previous_holders, reading: Reading::Due }
    };
    for volume in (0..volumes as u16).map(Volume) {
        let shards = (0..seen.code.shards() as u16).map(Shard);
        fleet.committee.push(shards.map(|shard| assignment(Slice { volume, shard })).collect());
    }

    let mut slice_bytes = vec![0; volumes];
    for (slice, copies) in &nodes.copies {
        slice_bytes[slice.volume.index()] += copies[0].bytes;
    }
    slice_bytes.iter_mut().for_each(|bytes| *bytes /= seen.code.shards() as u64);
    // A fleet that is too small to plan for can still serve what it has.
    let plan = fleet.plan(&slice_bytes, remains.now).unwrap_or_else(|_| {
        let holders = |assignments: &Vec<Assignment>| {
            assignments.iter().map(|assignment| assignment.holder).collect()
        };
        Plan { holders: fleet.committee.iter().map(holders).collect(), ..Plan::default() }
    });
    fleet.switch(&plan, remains.now);
    Ok((fleet, commit_number))
}

/// The record of edits has the secrets that have ended since the backup was taken. The memos have
/// older ones too, for when there is no backup, and may lack the last.
fn keep_secrets_ended(
    fleet: &mut Fleet,
    nodes: &Nodes,
    backup: Option<&Fleet>,
    progress: &Progress,
) {
    fleet.ended = backup.map(|old| old.ended.clone()).unwrap_or_default();
    let up_to = nodes.remembered(|memo| memo.ended.up_to).into_iter().max();
    fleet.ended.up_to = fleet.ended.up_to.max(up_to);
    let mut ended = nodes.remembered(|memo| memo.ended.serials.clone());
    ended.extend(&progress.retired);
    for (profile, serial) in &nodes.empty_with_secrets {
        if ended.contains(serial) && fleet.find(&profile.name).is_none() {
            let (node, _) = fleet.join(profile.clone());
            fleet.note_secret(node, Some(*serial));
        }
    }
    for serial in ended {
        match fleet.members.iter_mut().find(|member| member.serial == Some(serial)) {
            Some(retired) => retired.leaving = true,
            None => fleet.ended.insert(serial),
        }
    }
}

/// Each secret that works in the backup must be a member's, or have ended, or be one that an operator
/// can end.
fn keep_track_of_secrets(fleet: &mut Fleet, backup: &Fleet) {
    let members =
        backup.members.iter().filter_map(|it| Some((it.profile.name.clone(), it.serial?)));
    for (name, serial) in members.chain(backup.left_out.clone()) {
        match fleet.find(&name).map(|node| &mut fleet.members[node.index()].serial) {
            _ if fleet.ended.contains(serial) => {}
            None => _ = fleet.left_out.insert(name, serial),
            Some(own) if own.is_none_or(|own| own == serial) => *own = Some(serial),
            Some(_) => fleet.ended.insert(serial),
        }
    }
}
