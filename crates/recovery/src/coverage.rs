//! Whether the listed nodes add up to a committee.
//!
//! The slivers can't tell: a certified stripe whose other holders were left out looks just like a
//! failed upload. Nor can the backup, which is older than the last changes. The nodes' memos can.
//!
//! This is an inference, and what counts is [the result](crate::claims). But with no backup, nothing
//! else speaks for the blobs that are older than the record of edits.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use ledger::Remains;
use protocol::{DiskId, Epoch, LastRebuild, Memo, Shard, Slice, Successors, Volume};

use crate::nodes::{Node, Nodes};

/// Of the nodes that a refusal names.
const NAMED: usize = 200;

/// A node that isn't listed may have slivers of these shards that no listed one has.
#[derive(Default)]
struct Absent {
    shards: usize,
    /// Those that are known.
    nodes: BTreeSet<String>,
}

/// By a listed node's name, the slices that it holds though it hasn't heard of them.
pub type Presumed = BTreeMap<String, Vec<Slice>>;

/// Such a node may have nothing of them yet. A backup knows, if no switch has followed it.
pub fn presume(nodes: &Nodes, remains: &Remains) -> Presumed {
    let memos = nodes.all.iter().map(|node| node.memo.epoch);
    let (epoch, mut presumed) =
        (memos.fold(nodes.high_water_mark.epoch, Ord::max), Presumed::new());
    let Some(backup) = remains.fleet.as_ref().filter(|backup| backup.epoch == epoch) else {
        return presumed;
    };
    let (by_name, blank) = (BTreeMap::from_iter(nodes.names().zip(&nodes.all)), nodes.blank());
    let finished = nodes.finished();
    for volume in backup.volumes() {
        for (shard, assignment) in (0..).map(Shard).zip(backup.assignments(volume)) {
            let (slice, member) = (Slice { volume, shard }, backup.member(assignment.holder));
            let name = &member.profile.name;
            // A holder that has had time to hear of it, and has nothing at all, is not on its own disk.
            let is_new = assignment.since == epoch && backup.change().is_some();
            if (is_new || !blank.contains(name))
                && assignment.previous_holders.is_empty()
                && by_name.get(name).is_some_and(|holder| {
                    holder.is_informed(finished)
                        && holder.is_on(member.disk)
                        && !holder.mentions(slice)
                })
            {
                presumed.entry(name.clone()).or_default().push(slice);
            }
        }
    }
    presumed
}

/// Refuses if a certified stripe may be unreadable for want of nodes: it had n − f shards, so that
/// takes more than f. Otherwise gives how many each volume lacks, if any.
pub fn check(
    nodes: &Nodes,
    remains: &Remains,
    presumed: &Presumed,
    is_waived: impl Fn(Volume) -> bool,
) -> Result<BTreeMap<Volume, usize>> {
    let blank = nodes.blank();
    let absent = absent(nodes, remains, presumed);
    let code = nodes.high_water_mark.code;
    let mut short = Vec::from_iter(absent.iter().filter(|(_, it)| it.shards > code.tolerance()));
    short.retain(|(volume, _)| !is_waived(**volume));
    let Some((worst, Absent { shards, .. })) = short.iter().max_by_key(|(_, it)| it.shards) else {
        return Ok(absent.into_iter().map(|(volume, it)| (volume, it.shards)).collect());
    };

    let mut names = BTreeSet::from_iter(short.iter().flat_map(|(_, it)| it.nodes.iter().cloned()));
    for Node { profile, .. } in nodes.all.iter().filter(|node| node.is_salvaging) {
        if names.remove(&profile.name) {
            let why = "still salvaging its log or its edits, which takes room and a disk that can be read";
            names.insert(format!("{} ({why})", profile.name));
        }
    }
    for name in nodes.names() {
        if names.remove(name) && !blank.contains(name) {
            names.insert(format!("{name} (listed, but out of date or on another disk)"));
        }
    }
    names.extend(nodes.empty.iter().chain(blank).map(|name| format!("{name} (listed, but empty)")));
    if let Some(backup) = &remains.fleet {
        let holders = short.iter().flat_map(|(volume, _)| backup.committee.get(volume.index()));
        let profiles = holders.flatten().map(|it| &backup.member(it.holder).profile);
        let listed = BTreeSet::from_iter(nodes.names().chain(&nodes.empty));
        names.extend(profiles.filter(|it| !listed.contains(&it.name)).map(|it| it.name.clone()));
    }
    let more = (names.len() > NAMED).then(|| format!("{} more", names.len() - NAMED));
    let names = Vec::from_iter(names.into_iter().take(NAMED).chain(more)).join(", ");
    let volumes = Vec::from_iter(short.iter().map(|(volume, _)| volume.to_string())).join(",");
    bail!(
        "nothing was changed: these nodes lack {shards} of the {} shards of volume {worst}, and at \
         most {} may be missing. List every node that has data, with its disk mounted.{} If they \
         are gone for good, --abandon-volumes {volumes} goes on with whatever can be read without them",
        code.shards(),
        code.tolerance(),
        if names.is_empty() { names } else { format!(" Look for {names}, and any newer nodes.") },
    )
}

/// The first of the volumes that the `latest` switch has added, if nothing has been confirmed in them.
/// The mark replicas would know. Those of an earlier switch may have been replaced, and not be listed.
fn first_unused_volume(nodes: &Nodes, remains: &Remains, latest: Epoch) -> Option<usize> {
    let Successors { epoch, volumes: confirmed, slices, .. } = &nodes.successors;
    let counts = nodes.memos().into_iter().map(|it| (it.epoch, it.volumes));
    let counts = counts.chain([(*epoch, *confirmed)]);
    let before = counts.filter(|it| it.0.next() >= latest && it.1 > 0).map(|it| it.1).min()?;
    // Successors from an earlier release have no count.
    let named = slices.values().flatten().map(|it| &it.volume);
    let is_unused = named.chain(&remains.volumes_in_use).all(|it| it.index() < before);
    (is_unused && *confirmed <= before && nodes.finished() < latest).then_some(before)
}

/// For each volume that may have data and lacks anything.
fn absent(nodes: &Nodes, remains: &Remains, presumed: &Presumed) -> BTreeMap<Volume, Absent> {
    let (finished, memos, custodians) = (nodes.finished(), nodes.memos(), nodes.custodians());
    let settled = Vec::from_iter(nodes.all.iter().filter(|node| !node.is_salvaging));
    let mut listed = BTreeMap::<_, Vec<_>>::new();
    settled.iter().for_each(|node| listed.entry(&node.profile.name).or_default().push(node));
    // A name is not enough: an empty mount point or an old machine may go by it.
    let blank = nodes.blank();
    // A node that had missed a change has what the last rebuild found on it, and needs no more.
    let rebuild = nodes.fresh_rebuild();
    let was_scanned = |node: &Node| node.was_scanned_by(rebuild);
    let is_current = |node: &Node| node.is_informed(finished) || was_scanned(node);
    let is_listed = |name: &String, disk: Option<DiskId>| {
        listed.get(name).into_iter().flatten().any(|node| {
            is_current(node)
                && node.is_on(disk)
                && (node.disk.and(disk).is_some() || !blank.contains(name))
        })
    };
    let unlisted = |&(memo, names): &(&Memo, &[String])| {
        let is_away = |name: &&String| !is_listed(name, memo.disks.get(*name).copied());
        Vec::from_iter(names.iter().filter(is_away).cloned())
    };
    let mut away = BTreeMap::from_iter(custodians.iter().map(|(&it, word)| (it, unlisted(word))));
    // A word from before a switch doesn't name the successor.
    let Successors { epoch: switched, slices: successors, replaced_in, sole_holders, .. } =
        &nodes.successors;
    let is_behind = |slice: &&Slice| custodians.get(slice).is_none_or(|it| it.0.epoch < *switched);
    for (name, slices) in
        successors.iter().filter(|it| *switched > finished && !is_listed(it.0, None))
    {
        // They are from a ledger that had gone back to before that finish, and the memos know better.
        let is_replaced = replaced_in.get(name).is_some_and(|&epoch| epoch <= finished);
        let is_needed = |slice: &&Slice| !is_replaced || !custodians.contains_key(slice);
        for &slice in slices.iter().filter(is_behind).filter(is_needed) {
            away.entry(slice).or_default().push(name.clone());
        }
    }
    // The backup may name it too, unless it has missed a finish, or is an earlier run's own work.
    let latest = nodes.latest_epoch();
    if let Some(backup) =
        remains.fleet.as_ref().filter(|it| (finished..=latest).contains(&it.epoch))
    {
        for (&slice, (memo, _)) in &custodians {
            let assignments = backup.committee.get(slice.volume.index());
            let assignment = assignments.and_then(|it| it.get(slice.shard.index()));
            let successor = assignment.filter(|it| it.since > memo.epoch).map(|it| it.holder);
            let successor = successor.map(|it| backup.member(it));
            let unlisted = successor.filter(|it| !is_listed(&it.profile.name, it.disk));
            away.entry(slice).or_default().extend(unlisted.map(|it| it.profile.name.clone()));
        }
    }
    let mut volumes = nodes.volumes();
    volumes.extend(&remains.volumes_in_use);
    volumes.extend(away.iter().filter(|it| !it.1.is_empty()).map(|it| it.0.volume));

    // A node takes uploads for a slice before it hears that it has it, and older ones wrote no memo.
    // But in a volume that is no newer than its memo, another node had the slice, and this one has
    // only the latest uploads. So may one that has no memo where others do, but the first committee
    // has nobody before it. There a node with under half of the stripes may be on an empty disk.
    let has_switched = latest > Epoch(1);
    let mut known_by = BTreeMap::new();
    for memo in &memos {
        memo.slices
            .values()
            .flatten()
            .for_each(|it| _ = known_by.entry(it.volume).or_insert(memo.epoch));
    }
    let is_late = |memo: &Memo, volume: Volume, primaries| {
        let is_first =
            || !has_switched && nodes.copies_in(volume).all(|it| it.primaries <= 2 * primaries);
        volume.index() < memo.volumes
            || known_by.get(&volume).is_some_and(|&epoch| {
                // A memo that counts its volumes may be from before one opened within its epoch.
                *memo == Memo::default() && !is_first()
                    || memo.epoch >= finished.max(epoch)
                        && (memo.volumes == 0 || memo.epoch > epoch)
            })
    };
    let has_a_copy = |slice: Slice| {
        nodes.copies.get(&slice).into_iter().flatten().any(|copy| {
            let node = &nodes.all[copy.node.index()];
            node.is_informed(finished)
                && !node.mentions(slice)
                && !is_late(&node.memo, slice.volume, copy.primaries)
        })
    };
    let presumed = presumed.iter().filter(|(name, _)| listed.contains_key(name));
    let presumed = BTreeSet::from_iter(presumed.flat_map(|(_, slices)| slices));
    let current = settled.iter().filter(|it| *switched > finished && is_current(it));
    let sole = current.filter_map(|node| Some((node, sole_holders.get(&node.disk?)?)));
    let sole = sole.filter(|(node, _)| node.memo.epoch < *switched).flat_map(|it| it.1);
    let sole = BTreeSet::from_iter(sole);
    // Until its second switch, a rebuilt ledger gives slices only to the nodes that it has scanned.
    let scanned = LastRebuild::sum(
        settled.iter().filter(|it| was_scanned(it) && !it.is_extra).map(|it| it.disk),
    );
    let has_everybody =
        rebuild.is_some_and(|it| latest <= it.epoch && it.disks.is_some() && it.disks == scanned);
    // Its memos name nobody for a slice whose disk it has since found to be old.
    let since_rebuild =
        memos.iter().filter(|memo| rebuild.is_some_and(|it| memo.epoch >= it.epoch));
    let lost = BTreeSet::from_iter(since_rebuild.filter_map(|it| it.slices.get(&vec![])).flatten());
    let first_unused = first_unused_volume(nodes, remains, latest);
    // For a slice on which no memo speaks.
    let is_there = |slice: Slice| {
        has_everybody && !lost.contains(&slice)
            || sole.contains(&slice)
            || presumed.contains(&slice)
            || has_a_copy(slice)
    };
    let mut absent = BTreeMap::<_, Absent>::new();
    // It has the record of edits, even if it has no stripe.
    let is_first_unused = volumes.insert(Volume(0));
    let tolerance = nodes.high_water_mark.code.tolerance();
    for volume in volumes {
        let has_mark_replicas = absent.get(&Volume(0)).is_none_or(|it| it.shards <= tolerance);
        let is_unused = has_mark_replicas && first_unused.is_some_and(|it| volume.index() >= it);
        for shard in (0..nodes.high_water_mark.code.shards() as u16).map(Shard) {
            let slice = Slice { volume, shard };
            let away = away.remove(&slice);
            if away.as_ref().map_or_else(|| !is_unused && !is_there(slice), |away| !away.is_empty())
            {
                let absent = absent.entry(volume).or_default();
                absent.shards += 1;
                absent.nodes.extend(away.into_iter().flatten());
            }
        }
    }
    // Without stripes nothing shows that holders which have no memo yet are there.
    let is_known = custodians.keys().next().is_some_and(|it| it.volume == Volume(0));
    let lacks_rows = is_known && absent.get(&Volume(0)).is_some_and(|it| it.shards > 2 * tolerance);
    if is_first_unused
        && !lacks_rows
        && absent.range(Volume(1)..).all(|(_, it)| it.shards <= tolerance)
    {
        absent.remove(&Volume(0));
    }
    absent
}
