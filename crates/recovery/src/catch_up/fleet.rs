//! The fleet of the last switch, with what the record of edits and the nodes know of it since. Nodes keep
//! their numbers and their slices, even those that don't answer.

use ledger::Remains;
use protocol::{
    Secrets,
    edits::Enrolled,
    fleet::{Fleet, Usage},
};

use super::survey::Survey;
use crate::nodes::Nodes;

pub fn updated(survey: &Survey, remains: &Remains, secrets: &Secrets) -> Fleet {
    let Survey { nodes, progress, .. } = survey;
    let mut fleet = survey.fleet.clone();
    progress.settings.iter().for_each(|&it| fleet.change_setting(it, remains.now));
    fleet.version = nodes
        .all
        .iter()
        .map(|it| it.memo.version)
        .fold(fleet.version.max(progress.version), Ord::max);
    fleet.keys = crate::fleet::keys(nodes, Some(&fleet), secrets);
    // The ledger counts them itself.
    fleet.lost_blobs = remains.fleet.as_ref().map_or(0, |it| it.lost_blobs);

    for Enrolled { profile, serial } in progress.enrolled.iter().cloned() {
        match fleet.find(&profile.name) {
            _ if fleet.ended.contains(serial) => {}
            Some(node) if fleet.member(node).serial < Some(serial) => {
                fleet.note_secret(node, Some(serial))
            }
            Some(_) => {}
            // It has no slice yet. As a member it can be retired, and it joins again by itself.
            None => {
                let (node, _) = fleet.join(profile);
                fleet.note_secret(node, Some(serial));
            }
        }
    }
    for node in nodes
        .members()
        .iter()
        .filter(|it| it.disk.is_some_and(|it| progress.retired_disks.contains(&it)))
    {
        let id =
            fleet.find(&node.profile.name).unwrap_or_else(|| fleet.join(node.profile.clone()).0);
        fleet.members[id.index()].disk = node.disk;
    }
    for member in &mut fleet.members {
        let (serial, disk) = (member.serial, member.disk);
        let is_undone = serial.is_some_and(|it| progress.undone.serials.contains_key(&it))
            || disk.is_some_and(|it| progress.undone.disks.contains_key(&it));
        let is_retired = serial.is_some_and(|it| progress.retired.contains(&it))
            || disk.is_some_and(|it| progress.retired_disks.contains(&it));
        member.leaving = is_retired || member.leaving && !is_undone;
    }
    for &serial in &progress.retired {
        if fleet.members.iter().all(|it| it.serial != Some(serial)) {
            fleet.left_out.retain(|_, it| *it != serial);
            fleet.ended.insert(serial);
        }
    }
    fleet
}

/// For the bound of the change with which the new term begins.
pub fn usage(fleet: &Fleet, nodes: &Nodes, blobs: u64) -> Usage {
    let (bytes, per_stripe) = (nodes.slice_bytes(), blobs as f64 / nodes.stripes().max(1) as f64);
    let rates = nodes.members().iter().map(|it| (&it.profile.name, it.disk_rate));
    let rates = std::collections::BTreeMap::from_iter(rates);
    Usage {
        slice_bytes: fleet.volumes().map(|it| bytes.get(&it).copied().unwrap_or(0)).collect(),
        disk_rates: fleet.members.iter().map(|it| *rates.get(&it.profile.name)?).collect(),
        blobs: fleet
            .volumes()
            .map(|it| (nodes.stripes_in(it) as f64 * per_stripe).round() as u64)
            .collect(),
        ..Usage::default()
    }
}
