//! A fleet and its committee, from the slices that the nodes have.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail};
use ledger::Remains;
use protocol::{
    CommitNumber, Epoch, History, NodeId, Notary, PublicKey, RebuildId, Scanned, Secrets, Serial,
    Shard, Slice, Volume,
    edits::Enrolled,
    fleet::{Assignment, Contents, Fleet, Profile, Reading, Setting, Settings, Usage},
};

use crate::{
    Consent,
    nodes::{Node, Nodes},
    progress::Progress,
};

pub const COMMITS_SKIPPED: u64 = 1 << 44;

/// The fleet that a rebuild founds. It begins with a change, so that every copy of a slice is kept
/// until its holder has reported ready (rule 4).
pub struct NewFleet {
    /// With which its history begins.
    pub commit_number: CommitNumber,
    /// If not, each slice stays with the node that has the most of it.
    pub has_a_plan: bool,
    /// The nodes that [may have retired](crate::retired::presumed), and so get no slice.
    pub presumed_retired: BTreeSet<String>,
    /// Those, and any others that had a share in the backup, which may be an earlier run's own work.
    in_doubt: BTreeSet<NodeId>,
    /// Those of them whose identities have rotted, so that nothing suggests that they ever handed a slice over.
    without_identity: BTreeSet<NodeId>,
    /// Before the switch, and with no slice for any [source](crate::retired::sources).
    found: Fleet,
    /// After it.
    holders: Vec<Vec<NodeId>>,
    sources: Vec<(Slice, NodeId)>,
    /// The [extra](Node::is_extra) directories.
    extras: Vec<(Profile, Option<Serial>, Vec<Slice>)>,
    usage: Usage,
    /// About how many each volume has.
    stripes: Vec<u64>,
    edits_bytes: u64,
}

impl NewFleet {
    /// That of the change with which it begins.
    pub fn first_epoch(&self) -> Epoch {
        self.found.epoch.next()
    }

    pub fn rebuild_id(&self) -> Option<RebuildId> {
        self.found.history.rebuild_id
    }

    /// The names of the retired nodes that have anything of these volumes.
    pub fn sources_in(&self, volumes: impl Fn(Volume) -> bool) -> BTreeSet<&String> {
        let sources = self.sources.iter().filter(|(slice, _)| volumes(slice.volume));
        let members = sources.map(|&(_, node)| self.found.member(node));
        members.filter(|it| it.leaving).map(|it| &it.profile.name).collect()
    }

    /// Whether it has a member of this name that is not to leave.
    pub fn keeps(&self, name: &str) -> bool {
        self.found.find(name).is_some_and(|node| !self.found.member(node).leaving)
    }

    /// An earlier rebuild may have missed something, and its wait has not ended.
    pub fn spares_all(&self) -> bool {
        self.found.spared.may_be_needed
    }

    /// For the rebuild's own use, with every node that has anything.
    pub fn to_read(&self, now: Duration) -> Fleet {
        let mut fleet = self.switched(|_| true, 0, now);
        for (profile, serial, slices) in &self.extras {
            let name = format!("{} at {}", profile.name, profile.address);
            let (node, _) = fleet.join(Profile { name, ..profile.clone() });
            fleet.members[node.index()].serial = *serial;
            for Slice { volume, shard } in slices {
                fleet.committee[volume.index()][shard.index()].previous_holders.insert(0, node);
            }
        }
        fleet
    }

    /// Just after the switch. Retired nodes are previous holders only in the volumes that need them.
    pub fn switched(
        &self,
        needs_sources: impl Fn(Volume) -> bool,
        blobs: u64,
        now: Duration,
    ) -> Fleet {
        let mut fleet = self.found.clone();
        for &(Slice { volume, shard }, node) in &self.sources {
            let assignment = &mut fleet.committee[volume.index()][shard.index()];
            // One that stays may be given slices, and so have been sent repairs by an earlier run.
            let member = self.found.member(node);
            // One that only may have retired is not offered for erasing while it has a slice's only copy.
            let is_kept = needs_sources(volume)
                || !member.leaving
                || assignment.contents == Contents::Lacking && self.in_doubt.contains(&node)
                || self.without_identity.contains(&node);
            if is_kept && assignment.holder != node {
                assignment.previous_holders.insert(0, node);
            }
        }
        let per_stripe = blobs as f64 / self.stripes.iter().sum::<u64>().max(1) as f64;
        let blobs = self.stripes.iter().map(|&it| (it as f64 * per_stripe).round() as u64);
        let usage = Usage { blobs: blobs.collect(), ..self.usage.clone() };
        let mut plan = fleet.plan_for(self.holders.clone(), &usage);
        // A plan counts only what moves or is owed, but a slice that no node has is rebuilt wherever it is.
        for ((assignments, holders), bytes) in
            fleet.committee.iter().zip(&self.holders).zip(&usage.slice_bytes)
        {
            let is_uncounted = |&(it, &holder): &(&Assignment, &NodeId)| {
                it.contents == Contents::Lacking && it.holder == holder && it.owing().is_empty()
            };
            let slices = assignments.iter().zip(holders).filter(is_uncounted).count();
            plan.forecast.rebuild_bytes += slices as u64 * bytes;
        }
        fleet.switch(&plan, now);
        fleet.allow_for_fetching_edits(self.edits_bytes);
        fleet
    }
}

/// The fleet that the ledger has, unless it has never had this cluster's.
pub fn backup<'a>(nodes: &Nodes, remains: &'a Remains) -> Result<Option<&'a Fleet>> {
    let cluster = nodes.high_water_mark.cluster;
    match &remains.fleet {
        Some(old) if old.cluster == cluster => Ok(Some(old)),
        // A coordinator that finds no ledger founds a cluster, which nobody can have used.
        Some(other) if other.epoch > Epoch(0) => {
            bail!("that ledger is cluster {}'s, and the nodes are {cluster}'s", other.cluster)
        }
        _ => Ok(None),
    }
}

/// Every key that has signed certificates or edits. No one node can add to them.
pub fn keys(nodes: &Nodes, backup: Option<&Fleet>, secrets: &Secrets) -> Vec<PublicKey> {
    let (mut keys, remembered) = (vec![], nodes.remembered(|memo| memo.keys.clone()));
    let current = secrets.accepted().iter().map(|secret| Notary::new(secret).public_key());
    for key in backup.iter().flat_map(|old| old.keys.clone()).chain(remembered).chain(current) {
        if !keys.contains(&key) {
            keys.push(key);
        }
    }
    keys
}

/// The backup's, with every change that the record of edits has.
pub fn settings(
    backup: Option<&Fleet>,
    progress: &Progress,
    given: Settings,
    tolerance: usize,
    consent: &Consent,
) -> Settings {
    let base = backup.map_or(given, |old| old.settings);
    let mut settings = progress.settings.iter().fold(base, |all, &it| all.with(it));
    // Only the nodes know f, and no record says that a cluster is a scale model.
    if let Err(why) = settings.check_turns(tolerance) {
        (consent.tell)(format!("It takes fewer turns, since {why}"));
        settings.read_back_turns = settings.most_turns(tolerance);
    }
    let list = |all: Vec<Setting>| Vec::from_iter(all.iter().map(Setting::to_string)).join(", ");
    (consent.tell)(format!("The settings are {}", list(settings.all())));
    let mut lost = settings.all();
    lost.retain(|it| backup.is_none() && !progress.settings.contains(it));
    if !lost.is_empty() {
        (consent.tell)(format!(
            "No backup or record has these, so they are this command's flags or defaults: {}. \
             `shardtide settings` changes them, and a coordinator's file does not",
            list(lost)
        ));
    }
    settings
}

/// Each member's disk, and the highest mark that it may show without stopping the new ledger.
///
/// One whose identity has rotted has only a checkpoint's mark, with no epoch, which even an earlier copy
/// of its disk may exceed. If it has counted as missing, and the rebuild still lacks nothing, only
/// a mark beyond everybody's is news.
fn scanned(nodes: &Nodes, progress: &Progress) -> Vec<Scanned> {
    let own = |node: &Node| node.high_water_mark.commit_number;
    let highest = nodes.members().iter().map(own).max();
    let (finished, rebuild) = (nodes.finished(), nodes.fresh_rebuild());
    let scanned = |node: &Node| {
        let is_missing = !node.is_informed(finished) && !node.was_scanned_by(rebuild);
        let mark = highest
            .filter(|_| node.has_lost_identity() && is_missing && progress.lacks_nothing())
            .unwrap_or(own(node));
        Scanned { disk: node.disk, mark }
    };
    nodes.members().iter().map(scanned).collect()
}

pub fn recover(
    nodes: &Nodes,
    progress: &Progress,
    remains: &Remains,
    settings: Settings,
    secrets: &Secrets,
    edits_bytes: u64,
) -> Result<NewFleet> {
    let seen = nodes.high_water_mark;
    let backup = backup(nodes, remains)?;
    let mut fleet = Fleet::new(seen.cluster, seen.code, settings);
    // A rebuild neither finishes an upgrade nor undoes one.
    let versions = nodes.all.iter().map(|it| it.memo.version).chain(backup.map(|it| it.version));
    fleet.data_keys = crate::keys::recover(nodes, backup, secrets)?;
    fleet.data_keys.store_again();
    fleet.version =
        versions.fold(progress.version, Ord::max).max(crate::keys::least_version(&fleet.data_keys));
    fleet.version.check_known()?;
    fleet.spared = backup.map(|old| old.spared.clone()).unwrap_or_default();
    for node in nodes.members() {
        let (id, _) = fleet.join(node.profile.clone());
        fleet.note_secret(id, node.serial);
        let member = &mut fleet.members[id.index()];
        let is_to_leave = node.disk.is_some_and(|it| progress.retired_disks.contains(&it));
        (member.disk, member.leaving) = (node.disk, node.has_retired || is_to_leave);
    }
    backup.into_iter().for_each(|it| fleet.recall_unreadable_disks(it));
    fleet.keys = keys(nodes, backup, secrets);
    fleet.epoch =
        Epoch(backup.map_or(seen.epoch, |old| old.epoch.max(seen.epoch)).0 + Fleet::EPOCHS_SKIPPED);
    let commit_number =
        CommitNumber(seen.commit_number.max(remains.commit_number).0 + COMMITS_SKIPPED);
    fleet.history = History::recovered(commit_number, scanned(nodes, progress));
    fleet.history.rebuild_id = Some(RebuildId::new(&fleet.history, fleet.epoch));
    // Those that are unplugged or wiped too, or they could come back as new nodes.
    let leavers = backup.iter().flat_map(|old| old.members.iter().zip(old.shares()));
    for (old, share) in leavers.filter(|(old, _)| progress.is_leaving(old)) {
        // It would pass for retired, and may have what is missing. So it counts as left out.
        if progress.is_short && share.most_shards > 0 && fleet.find(&old.profile.name).is_none() {
            continue;
        }
        let node = fleet.find(&old.profile.name).unwrap_or_else(|| {
            let (node, _) = fleet.join(old.profile.clone());
            fleet.note_secret(node, old.serial);
            node
        });
        fleet.members[node.index()].leaving = true;
    }
    keep_secrets_ended(&mut fleet, nodes, backup, progress);
    let enrolled = backup.into_iter().flat_map(Fleet::enrolled).chain(progress.enrolled.clone());
    keep_track_of_secrets(&mut fleet, enrolled);
    let mut presumed_retired = progress.presumed_retired.clone();
    presumed_retired.retain(|name| fleet.find(name).is_some());
    fleet.set_leaving(&Vec::from_iter(presumed_retired.iter().cloned()), true)?;

    let shares = backup.iter().flat_map(|old| old.members.iter().zip(old.shares()));
    let had_a_share = shares.filter(|(_, it)| it.most_shards > 0).map(|(it, _)| &it.profile.name);
    let names = BTreeSet::from_iter(had_a_share.chain(&presumed_retired));
    let is_in_doubt = |(_, it): &(_, &Node)| !it.has_retired && names.contains(&it.profile.name);
    let doubted = || (0..).map(NodeId).zip(nodes.members()).filter(is_in_doubt);
    let in_doubt = doubted().map(|it| it.0).collect();
    let without_identity = doubted().filter(|it| it.1.has_lost_identity()).map(|it| it.0).collect();

    let is_source = |node: &NodeId| progress.is_source(&nodes.all[node.index()]);
    fleet.committee = committee(&fleet, nodes, backup, progress.volumes, is_source);
    let copies = nodes.copies.iter().flat_map(|(&at, all)| all.iter().map(move |it| (at, it.node)));
    let (mut sources, first_extra) = (vec![], nodes.members().len());
    let mut extras =
        Vec::from_iter(nodes.extras().iter().map(|it| (it.profile.clone(), it.serial, vec![])));
    for (slice, node) in copies.filter(|(_, node)| is_source(node)) {
        match node.index().checked_sub(first_extra) {
            Some(nth) => extras[nth].2.push(slice),
            None => sources.push((slice, node)),
        }
    }

    // The slices that are missing will be as large as the others.
    let found = nodes.slice_bytes();
    let slice_bytes = Vec::from_iter(fleet.volumes().map(|it| *found.get(&it).unwrap_or(&0)));
    // A fleet that is too small or too full to plan for can still serve what it has.
    let plan = fleet.plan(&slice_bytes, remains.now).ok();
    let holders = |all: &Vec<Assignment>| all.iter().map(|it| it.holder).collect();
    let disk_rates = nodes.members().iter().map(|node| node.disk_rate).collect();
    Ok(NewFleet {
        commit_number,
        presumed_retired,
        in_doubt,
        without_identity,
        has_a_plan: plan.is_some(),
        holders: plan
            .map_or_else(|| fleet.committee.iter().map(holders).collect(), |it| it.holders),
        sources,
        extras,
        usage: Usage { slice_bytes, disk_rates, ..Usage::default() },
        stripes: fleet.volumes().map(|volume| nodes.stripes_in(volume)).collect(),
        edits_bytes,
        found: fleet,
    })
}

/// Gives each slice to the node that has the most of it, with the others as previous holders.
fn committee(
    fleet: &Fleet,
    nodes: &Nodes,
    backup: Option<&Fleet>,
    volumes: usize,
    is_source: impl Fn(&NodeId) -> bool,
) -> Vec<Vec<Assignment>> {
    let mut staying = Vec::from_iter((0..nodes.members().len() as u32).map(NodeId));
    let stays = |node: &NodeId| !is_source(node) && !fleet.member(*node).leaving;
    if staying.iter().any(stays) {
        staying.retain(stays);
    }
    let mut anybody = staying.into_iter().cycle();
    // An empty slice stays with a node that has it in its memo. Otherwise that one could forget it
    // before another had heard of it, and a second rebuild would find it missing.
    let (mut remembered_by, mut volumes) = (BTreeMap::new(), volumes);
    for (id, node) in (0..).map(NodeId).zip(&nodes.all) {
        let named = node.memo.slices.iter().filter(|(names, _)| !names.is_empty());
        for &slice in named.flat_map(|(_, slices)| slices) {
            volumes = volumes.max(slice.volume.index() + 1);
            remembered_by.extend((!is_source(&id)).then_some((slice, id)));
        }
    }
    let volumes = volumes.max(backup.map_or(0, |it| it.committee.len()));
    let mut assignment = |slice| {
        let having = nodes.copies.get(&slice).into_iter().flatten().map(|copy| copy.node);
        let mut having = having.filter(|node| !is_source(node));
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
    let shards = (0..fleet.code.shards() as u16).map(Shard);
    let of = |volume| shards.clone().map(|shard| assignment(Slice { volume, shard })).collect();
    (0..volumes as u16).map(Volume).map(of).collect()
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
    let has_left = |serial| !progress.is_short || ended.contains(serial);
    let empty = Vec::from_iter(nodes.empty_with_secrets.iter().filter(|it| has_left(&it.1)));
    ended.extend(&progress.retired);
    for (profile, serial) in empty {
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

/// Each secret that has worked, by the backup or the record, must be a member's, or have ended, or be one
/// that an operator can end. Of two with one name, the later has replaced the earlier.
fn keep_track_of_secrets(fleet: &mut Fleet, enrolled: impl Iterator<Item = Enrolled>) {
    for Enrolled { profile, serial } in enrolled {
        match fleet.find(&profile.name).map(|node| &mut fleet.members[node.index()].serial) {
            _ if fleet.ended.contains(serial) => {}
            None => {
                let earlier = fleet.left_out.insert(profile.name.clone(), serial);
                earlier
                    .filter(|&it| it != serial)
                    .into_iter()
                    .for_each(|it| fleet.ended.insert(it));
                fleet.left_out_profiles.insert(profile.name.clone(), profile);
            }
            Some(own) if own.is_none_or(|own| own == serial) => *own = Some(serial),
            Some(_) => fleet.ended.insert(serial),
        }
    }
}
