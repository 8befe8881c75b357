//! What a node writes down of the fleet, for the day that the ledger has to be rebuilt.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ClusterVersion, CommitNumber, DiskId, Epoch, NodeId, PublicKey, RebuildId, Shard, Slice,
    encoding,
    fleet::{Contents, Ended, Fleet, NodeAssignments},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Memo {
    pub epoch: Epoch,
    /// Of the snapshot in which the node first saw the rest as it is.
    pub commit_number: CommitNumber,
    /// Every key that has signed certificates.
    pub keys: Vec<PublicKey>,
    /// The node's slices, by the names of the nodes that have all of each between them. A slice is
    /// under no name if this node's copy says nothing about that: it has been released, or the real
    /// disk is away.
    pub slices: BTreeMap<Vec<String>, Vec<Slice>>,
    /// That of the last change that has finished.
    #[serde(default)]
    pub finished: Epoch,
    /// The node adds this from its [`Roll`](crate::fleet::Roll).
    #[serde(default)]
    pub ended: Ended,
    /// The data directories that are meant by the names in `slices`.
    #[serde(default)]
    pub disks: BTreeMap<String, DiskId>,
    /// How many there were. Another node had any slice of those that this one doesn't mention.
    #[serde(default)]
    pub volumes: usize,
    /// The node was to leave, and had handed everything over.
    #[serde(default)]
    pub has_retired: bool,
    /// The rebuild that made the ledger, if any did.
    #[serde(default)]
    pub rebuild_id: Option<RebuildId>,
    /// The cluster's. No program that doesn't know it opens the data directory.
    #[serde(default)]
    pub version: ClusterVersion,
    /// The ledger's [term](crate::fence).
    #[serde(default)]
    pub term: CommitNumber,
}

impl Memo {
    /// For the node with these assignments, which adds the slices that it has been released from.
    pub fn new(
        fleet: &Fleet,
        commit_number: CommitNumber,
        node: NodeId,
        its: &NodeAssignments,
    ) -> Memo {
        let mut slices = BTreeMap::<_, Vec<_>>::new();
        for &slice in its.held.iter().chain(&its.kept) {
            slices.entry(custodians(fleet, slice)).or_default().push(slice);
        }
        let name = |node| fleet.member(node).profile.name.clone();
        let disk = |&node| Some((name(node), fleet.member(node).disk?));
        let disks = slices.keys().flatten().filter_map(disk).collect();
        let has_retired = slices.is_empty() && fleet.member(node).leaving;
        let named = |(nodes, slices): (Vec<_>, _)| (nodes.into_iter().map(name).collect(), slices);
        let slices = slices.into_iter().map(named).collect();
        let finished = fleet.changes.iter().rfind(|it| it.finished.is_some());
        let finished = finished.map_or(Epoch(0), |it| it.epoch);
        let (keys, ended) = (fleet.keys.clone(), Ended::default());
        let (epoch, volumes) = (fleet.epoch, fleet.committee.len());
        let rebuild_id = fleet.history.rebuild_id;
        Memo {
            epoch,
            commit_number,
            keys,
            slices,
            finished,
            ended,
            disks,
            volumes,
            has_retired,
            rebuild_id,
            version: fleet.version,
            term: fleet.history.last_rebuild(),
        }
    }

    /// Whether the ledger has been rebuilt since. Its memo is then the better one, though no node has
    /// vouched for it yet. The rebuild's change may well finish first, and leave this one out of date.
    pub fn predates(&self, rebuilt: Option<CommitNumber>) -> bool {
        *self != Memo::default() && Some(self.commit_number) < rebuilt
    }

    /// Whether to write it over that one. An earlier epoch or commit is that of a ledger that has
    /// gone back, and may name nodes that have been unplugged since.
    pub fn supersedes(&self, old: &Memo) -> bool {
        let has_news = (&self.keys, &self.slices, self.finished, &self.ended)
            != (&old.keys, &old.slices, old.finished, &old.ended)
            || (&self.disks, self.volumes, self.has_retired, self.rebuild_id)
                != (&old.disks, old.volumes, old.has_retired, old.rebuild_id)
            || self.version != old.version;
        let is_newer = self.commit_number >= old.commit_number;
        self.epoch > old.epoch || self.epoch == old.epoch && is_newer && has_news
    }
}

/// Who has been given slices by a change. A node that was off at the switch has a memo that names
/// itself, and its successor may be the only other node to know better. So gateways hand this to
/// the mark replicas before they confirm anything in a new epoch or volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successors {
    pub epoch: Epoch,
    /// By the node's name.
    pub slices: BTreeMap<String, Vec<Slice>>,
    /// Of those that are there only as previous holders, the last change that took a slice from each.
    #[serde(default)]
    pub replaced_in: BTreeMap<String, Epoch>,
    /// The slices of new volumes that have yet to move, by their holder's data directory.
    /// No memo speaks for one until that node has heard of it.
    #[serde(default)]
    pub sole_holders: BTreeMap<DiskId, Vec<Slice>>,
    /// How many there are. A node keeps the most that it has been told, even if it has no room for the
    /// rest. So nothing has been confirmed in a volume beyond every mark replica's count.
    #[serde(default)]
    pub volumes: usize,
}

impl Successors {
    /// Those of the latest change, and of any that it has superseded.
    pub fn new(fleet: &Fleet) -> Successors {
        let earlier = fleet.changes.iter().rev().skip(1);
        let finished = earlier.clone().find(|it| it.finished.is_some());
        let finished = finished.map_or(Epoch(0), |it| it.epoch);
        // Otherwise the previous holders' memos name them.
        let has_superseded = earlier.take(1).any(|it| it.finished.is_none());
        let (mut slices, mut replaced_in) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let (mut holders, mut sole_holders) = (vec![], BTreeMap::<_, Vec<_>>::new());
        for volume in fleet.volumes() {
            let assignments = (0..).map(Shard).zip(fleet.assignments(volume));
            for (shard, assignment) in assignments.filter(|(_, it)| it.since > finished) {
                let slice = Slice { volume, shard };
                if let Some(disk) = fleet.member(assignment.holder).disk
                    && fleet.change().is_some()
                    && assignment.previous_holders.is_empty()
                    && !custodians(fleet, slice).is_empty()
                {
                    sole_holders.entry(disk).or_default().push(slice);
                }
                let is_needed = |&node: &NodeId| {
                    node == assignment.holder || has_superseded && !assignment.is_ready()
                };
                for node in assignment.nodes().filter(is_needed) {
                    let name = fleet.member(node).profile.name.clone();
                    if node == assignment.holder {
                        holders.push(name.clone());
                    } else {
                        let last = replaced_in.entry(name.clone()).or_insert(assignment.since);
                        *last = assignment.since.max(*last);
                    }
                    slices.entry(name).or_default().push(slice);
                }
            }
        }
        holders.iter().for_each(|name| _ = replaced_in.remove(name));
        let (epoch, volumes) = (fleet.epoch, fleet.committee.len());
        Successors { epoch, slices, replaced_in, sole_holders, volumes }
    }
}

/// What a rebuild leaves on each disk that it has scanned. It speaks for the node until that has a
/// memo from the rebuilt ledger. An earlier copy of the disk lacks it, and so does an empty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRebuild {
    /// With which the rebuilt ledger's history begins.
    pub commit_number: CommitNumber,
    /// Of its first change.
    pub epoch: Epoch,
    /// The [sum](LastRebuild::sum) of its members' disks, unless it lacked more than f shards.
    pub disks: Option<u64>,
    #[serde(default)]
    pub id: Option<RebuildId>,
}

impl LastRebuild {
    /// The IDs are random, so this tells one set of them from another.
    pub fn sum(disks: impl Iterator<Item = Option<DiskId>>) -> Option<u64> {
        disks.map(|disk| Some(u64::from(disk?.0) + 1)).sum()
    }
}

/// [`Successors`] on their way to the mark replicas. Uploads wait for that round, in which thousands of
/// slices would otherwise be encoded for each replica, and decoded for each gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedSuccessors {
    pub epoch: Epoch,
    bytes: Bytes,
    /// It can grow within an epoch.
    #[serde(default)]
    pub volumes: usize,
}

impl EncodedSuccessors {
    pub fn new(successors: &Successors) -> EncodedSuccessors {
        let Successors { epoch, volumes, .. } = *successors;
        EncodedSuccessors { epoch, bytes: encoding::encode(successors).into(), volumes }
    }

    pub fn decode(&self) -> Result<Successors, encoding::Undecodable> {
        encoding::decode(&self.bytes)
    }
}

fn custodians(fleet: &Fleet, slice: Slice) -> Vec<NodeId> {
    let assignment = &fleet.assignments(slice.volume)[slice.shard.index()];
    let has_lost_a_disk = |node| fleet.member(node).lost_a_disk_in.is_some();
    match assignment.contents {
        Contents::Complete | Contents::Unconfirmed => vec![assignment.holder],
        Contents::Lacking | Contents::AllButLost if assignment.nodes().any(has_lost_a_disk) => {
            vec![]
        }
        Contents::Lacking | Contents::Arriving | Contents::AllButLost => {
            assignment.nodes().collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An empty mount point is known by its having none.
    #[test]
    fn only_a_memo_from_before_a_rebuild_gives_way_to_a_ledger_that_is_unchecked() {
        let memo = Memo { commit_number: CommitNumber(5), ..Memo::default() };
        let predates = [None, Some(5), Some(6)].map(|it| memo.predates(it.map(CommitNumber)));
        assert_eq!(predates, [false, false, true]);
        assert!(!Memo::default().predates(Some(CommitNumber(6))));
    }

    #[test]
    fn a_ledger_that_has_gone_back_within_an_epoch_does_not_bring_a_leaver_back_into_a_memo() {
        let memo = |commit, names: &[&str]| Memo {
            commit_number: CommitNumber(commit),
            slices: [(names.iter().map(|&it| it.into()).collect(), vec![])].into(),
            ..Memo::default()
        };
        let (arriving, ready) = (memo(1, &["successor", "leaver"]), memo(2, &["successor"]));
        assert!(ready.supersedes(&arriving) && !arriving.supersedes(&ready));
    }
}
