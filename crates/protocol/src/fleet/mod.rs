//! The fleet: its nodes, which of them has each slice, and the change in progress.
//!
//! This is the epoch's state machine. The ledger keeps one [`Fleet`], and every step is a method
//! that a coordinator calls inside a transaction. Times are the ledger's own, and decide only
//! when a step is taken, never whether it is safe.

mod absence;
mod catch_up;
mod change;
mod delta;
mod detour;
mod evidence;
mod follow_up;
mod forget;
mod growth;
mod health;
mod maintenance;
mod margin;
mod mark_replicas;
mod pace;
pub(crate) mod packed;
mod plain;
mod read_back;
mod roll;
mod schedule;
mod settings;
mod space;
mod strangers;
mod transfers;
mod turns;
mod watchers;
mod wear;
mod word;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

pub use absence::Absence;
pub use catch_up::Finish;
pub use change::{Blocker, Change, Loss, Plan, Readiness, Reports};
pub use delta::FleetDelta;
pub use evidence::{Condition, DiskCondition, Evidence, Observation};
pub use growth::{Growth, GrowthRate};
pub use health::{Diagnosis, Fault};
pub use margin::Share;
pub use mark_replicas::{MarkTally, Outgoing, ReadLeases, ReplicaSet};
pub use pace::Pace;
pub use read_back::{ReadBack, ReadScope, SliceDamage};
pub use roll::{Ended, Roll, RollDelta};
pub use schedule::Trigger;
use serde::{Deserialize, Serialize};
pub use settings::{DeadAfterChange, RepairRate, Schedule, Setting, Settings};
pub use space::Usage;
pub use strangers::{OTHER_CLUSTER, OTHER_FOUNDED_CLUSTER, Stranger};
pub use turns::{Turn, Turns};
pub use word::Word;

use crate::{
    Ack, ClusterId, ClusterVersion, Code, CommitNumber, DiskId, Epoch, History, Incarnation,
    NodeId, NodeIdentity, PublicKey, RpcError, Serial, Shard, ShardSet, Slice, Spared, Volume,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fleet {
    pub cluster: ClusterId,
    pub code: Code,
    pub settings: Settings,
    pub history: History,
    /// Every key that has signed certificates.
    pub keys: Vec<PublicKey>,
    pub epoch: Epoch,
    /// By [`NodeId`]. A new node may get the number of one that is long gone.
    pub members: Vec<Member>,
    /// When a node was last forgotten.
    pub forgot: CommitNumber,
    /// By [`Volume`], then by [`Shard`].
    #[serde(with = "packed")]
    pub committee: Vec<Vec<Assignment>>,
    /// The most recent changes, oldest first. Only the last can be running.
    pub changes: Vec<Change>,
    /// Earlier committees that are still needed as mark replicas. Each stays for seconds.
    pub outgoing: Vec<Outgoing>,
    /// How many times a node has come back with what it stores. A verdict that stripes are lost
    /// holds only until the next time.
    #[serde(default)]
    pub returns: u32,
    /// Earlier committees that have yet to vouch for the ledger that replaced them.
    #[serde(default)]
    pub witnesses: Vec<Outgoing>,
    /// Nodes' secrets that have been replaced, or whose nodes have been forgotten.
    #[serde(default)]
    pub ended: Ended,
    /// Nodes whose fault may be only the outage that is going on. No change replaces them unasked.
    #[serde(default)]
    pub cut_off: BTreeSet<NodeId>,
    /// The secrets of the nodes that a rebuild has left out, by name. They may still join, until
    /// they are retired.
    #[serde(default)]
    pub left_out: BTreeMap<String, Serial>,
    /// Oldest first.
    #[serde(default)]
    pub strangers: Vec<Stranger>,
    /// Where the last rebuild found fragments, until they are as old as an abandoned upload.
    #[serde(default)]
    pub spared: Spared,
    /// When it finished.
    #[serde(default)]
    pub spared_since: Duration,
    /// How many blobs a rebuild has given up, that have been neither uploaded again nor deleted.
    #[serde(default)]
    pub lost_blobs: u64,
    /// Nothing reads these four. They keep the places of fields that earlier versions have stored.
    #[serde(default)]
    pub unused_1: Option<Option<u64>>,
    #[serde(default)]
    pub unused_2: bool,
    #[serde(default)]
    pub unused_3: Vec<Option<u64>>,
    #[serde(default)]
    pub unused_4: bool,
    #[serde(default)]
    pub dead_after_change: DeadAfterChange,
    /// Only release 0.2.0 set it, and it is [cleared](Fleet::widen_narrow_sets) when a ledger is opened.
    #[serde(default)]
    pub mark_shards: Option<usize>,
    #[serde(default)]
    pub read_back: ReadBack,
    /// Nothing that is [newer](crate::upgrade) may be written. It never falls.
    #[serde(default)]
    pub version: ClusterVersion,
    /// Where the nodes were that the last rebuild has left out, by name. It may lack some.
    #[serde(default)]
    pub left_out_profiles: BTreeMap<String, Profile>,
    #[serde(default)]
    pub data_keys: crate::keys::LedgerKeys,
    /// No live stripe is plain, and no new one can be.
    #[serde(default)]
    pub is_all_encrypted: bool,
}

/// What a node says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub address: String,
    /// What it is likely to fail with: its machine, or its rack.
    pub domain: String,
    pub capacity: u64,
}

impl Profile {
    /// Of each text. They are all in every view, which has to fit in a frame.
    const LONGEST: usize = NodeIdentity::LONGEST_NAME;

    pub fn check(&self) -> Result<(), RpcError> {
        let texts = [("name", &self.name), ("address", &self.address), ("domain", &self.domain)];
        match texts.into_iter().find(|(_, text)| Profile::tame(text) != **text) {
            Some((what, _)) => Err(RpcError::Invalid(format!(
                "a node's {what} has at most {} bytes, and no control character",
                Profile::LONGEST
            ))),
            None => Ok(()),
        }
    }

    fn tame(text: &str) -> String {
        text[..text.floor_char_boundary(Profile::LONGEST)].replace(char::is_control, "?")
    }
}

/// What a node's folder was on when it last started. The ledger keeps it, since it matters once the disk is dead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Drive {
    /// As under `/dev`. A restart of its machine may give it another.
    pub device: String,
    pub serial: Option<String>,
}

impl Drive {
    /// It is in every view, and goes to terminals.
    pub fn tamed(&self) -> Drive {
        let tame = |text: &str| Profile::tame(&text[..text.floor_char_boundary(40)]);
        Drive { device: tame(&self.device), serial: self.serial.as_deref().map(tame) }
    }
}

impl std::fmt::Display for Drive {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.device)?;
        self.serial.iter().try_for_each(|it| write!(f, " {it}"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    pub incarnation: Incarnation,
    /// A data directory that has not seen this commit number is that of a forgotten node, whatever
    /// its name.
    pub since: CommitNumber,
    /// The operator's intent.
    pub leaving: bool,
    pub maintenance_until: Option<Duration>,
    /// What has been observed.
    pub diagnosis: Option<Diagnosis>,
    /// When it last came back without what it held. The real disk may yet turn up.
    pub lost_a_disk_in: Option<Epoch>,
    /// Of the newest [`Readiness`] that this incarnation has reported.
    pub report_version: u32,
    /// The [`Join::process`](crate::to_coordinator::Join::process) that has this incarnation.
    #[serde(default)]
    pub process: Option<u64>,
    /// The last epoch in which it restarted or was seen to fail, however briefly. That decides only
    /// how long the epoch's change [waits](Fleet::blocker) for it.
    #[serde(default)]
    pub failed_in: Option<Epoch>,
    /// Of the last secret of its own that it joined with.
    #[serde(default)]
    pub serial: Option<Serial>,
    /// If not, this incarnation has the join secret.
    #[serde(default)]
    pub uses_own_secret: bool,
    /// The data directory that this incarnation has.
    #[serde(default)]
    pub disk: Option<DiskId>,
    /// The newest that this incarnation's program knows.
    #[serde(default)]
    pub newest_version: ClusterVersion,
    #[serde(default)]
    pub absence: Absence,
    /// Its disk has never held a plain stripe or the join secret, and so needs no erasing.
    #[serde(default)]
    pub is_unreadable: bool,
    /// From version 13.
    #[serde(default)]
    pub drive: Option<Box<Drive>>,
}

/// Who has one slice.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    /// Takes this epoch's writes.
    pub holder: NodeId,
    /// The epoch in which the holder's tenure began.
    pub since: Epoch,
    pub contents: Contents,
    /// Earlier holders that must keep their copies, the most recent last.
    pub previous_holders: Vec<NodeId>,
    pub reading: Reading,
}

/// Whether the holder has read back, since the last switch, all that it had of the slice then, or
/// its [`ReadScope`] of that (rule 3). Its index alone would not show rot, which could then add up over the epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reading {
    #[default]
    Done,
    /// The running change waits for it.
    Due,
    /// A change has finished without it, it was of another disk, or a restart may have forgotten damage.
    /// That counts against f.
    Overdue,
}

/// Whether an assignment's holder has every stripe of earlier epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Contents {
    /// It had, but has yet to say so again after a switch or a restart.
    Unconfirmed,
    /// It has said so, in this epoch and this run.
    Complete,
    /// Some were lost or missed, by this holder or one before it. That counts against f.
    Lacking,
    /// It was newly assigned, and as far as is known the previous holders have what it lacks.
    Arriving,
    /// It has all but some stripes that are lost beyond f. No change waits for those.
    AllButLost,
}

impl Assignment {
    /// Of a new volume.
    fn empty(holder: NodeId, since: Epoch) -> Assignment {
        let (contents, reading) = (Contents::Complete, Reading::Done);
        Assignment { holder, since, contents, previous_holders: vec![], reading }
    }

    pub fn is_ready(&self) -> bool {
        self.contents == Contents::Complete && self.reading != Reading::Overdue
    }

    fn is_lacking(&self) -> bool {
        matches!(self.contents, Contents::Lacking | Contents::AllButLost)
            || self.reading == Reading::Overdue
    }

    /// The holder has fetched all that can be had.
    fn is_healed(&self) -> bool {
        matches!(self.contents, Contents::Complete | Contents::AllButLost)
    }

    /// The holder must report anew. What it is known to lack, it lacks until then.
    fn doubt(&mut self) {
        self.contents = match self.contents {
            Contents::Complete => Contents::Unconfirmed,
            Contents::AllButLost => Contents::Lacking,
            unchanged => unchanged,
        };
    }

    /// A failure carries over to the new holder, and only its healing ends it. Should the old
    /// holder return, it would lack what was written while it was away.
    fn hand_to(&mut self, holder: NodeId, since: Epoch, from: &Member) {
        let failed = self.is_lacking() || from.has_failed();
        self.contents = if failed { Contents::Lacking } else { Contents::Arriving };
        self.previous_holders.retain(|&previous_holder| previous_holder != holder);
        self.previous_holders.push(self.holder);
        (self.holder, self.since, self.reading) = (holder, since, Reading::Due);
    }

    /// The nodes whose failure is the shard's. Until a new holder has everything, each previous
    /// holder may have the only copy of what was written in its tenure.
    fn relies_on(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|&node| node == self.holder || self.contents == Contents::Arriving)
    }

    /// The previous holders, if the holder has yet to fetch from them.
    pub fn owing(&self) -> &[NodeId] {
        match self.contents {
            Contents::Arriving | Contents::Lacking => &self.previous_holders,
            Contents::Unconfirmed | Contents::Complete | Contents::AllButLost => &[],
        }
    }

    /// The holder, and then the previous holders, most recent first.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        [self.holder].into_iter().chain(self.previous_holders.iter().rev().copied())
    }

    /// The nodes that may have a stripe certified in this epoch, the likeliest first.
    pub fn sources(&self, certified: Epoch) -> impl Iterator<Item = NodeId> {
        let holder_has_it = self.is_ready() || certified >= self.since;
        let previous_holders = self.previous_holders.iter().rev().copied();
        let (first, last) = (holder_has_it.then_some(self.holder), Some(self.holder));
        first.into_iter().chain(previous_holders).chain(last.filter(|_| !holder_has_it))
    }
}

/// What one node has to do in an epoch. It may drop any other slice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeAssignments {
    pub epoch: Epoch,
    /// To be kept complete. In order.
    pub held: Vec<Slice>,
    /// To be kept as they are, until their successors are ready. In order.
    pub kept: Vec<Slice>,
    /// Those held that it has yet to read back. In order.
    #[serde(default)]
    pub unread: Vec<Slice>,
    /// `None` if the cluster takes no turns.
    #[serde(default)]
    pub scope: Option<ReadScope>,
    /// How many volumes the fleet has. More may open within the epoch.
    #[serde(default)]
    pub volume_count: Option<usize>,
}

impl NodeAssignments {
    /// Whether a node may drop a slice, given the latest epoch in which it has acknowledged
    /// anything. These assignments end only the tenures that began before them: in a later epoch
    /// the slice may have come back, and in this one its volume may have opened since (rule 4).
    pub fn releases(&self, slice: Slice, acknowledged: Epoch) -> bool {
        (acknowledged < self.epoch || acknowledged == self.epoch && self.knows_of(slice.volume))
            && self.held.binary_search(&slice).is_err()
            && self.kept.binary_search(&slice).is_err()
    }

    fn knows_of(&self, volume: Volume) -> bool {
        self.volume_count.is_none_or(|count| volume.index() < count)
    }

    /// Whether a node can go on with its work for those. A ledger that has gone back unnoticed may give
    /// other slices in an epoch of the same number, but a new volume is no reason to begin anew.
    pub fn continues(&self, earlier: &NodeAssignments) -> bool {
        self.epoch == earlier.epoch
            && self.held.iter().filter(|it| earlier.knows_of(it.volume)).eq(&earlier.held)
    }

    /// The volumes that it has a part in, in order.
    pub fn volumes(&self) -> Vec<Volume> {
        let mut volumes: Vec<_> = self.held.iter().chain(&self.kept).map(|s| s.volume).collect();
        volumes.sort_unstable();
        volumes.dedup();
        volumes
    }
}

/// Why acknowledgements certify nothing.
#[derive(Debug, PartialEq, Eq)]
pub enum NoQuorum {
    OtherEpoch,
    TooFew(usize),
}

impl Fleet {
    pub fn new(cluster: ClusterId, code: Code, settings: Settings) -> Fleet {
        Fleet {
            cluster,
            code,
            settings,
            history: History::default(),
            keys: vec![],
            epoch: Epoch(0),
            members: vec![],
            forgot: CommitNumber(0),
            committee: vec![],
            changes: vec![],
            outgoing: vec![],
            returns: 0,
            witnesses: vec![],
            ended: Ended::default(),
            cut_off: BTreeSet::new(),
            left_out: BTreeMap::new(),
            left_out_profiles: BTreeMap::new(),
            data_keys: Default::default(),
            is_all_encrypted: false,
            strangers: vec![],
            spared: Spared::default(),
            spared_since: Duration::ZERO,
            lost_blobs: 0,
            unused_1: None,
            unused_2: false,
            unused_3: vec![],
            unused_4: false,
            dead_after_change: DeadAfterChange::default(),
            mark_shards: None,
            read_back: ReadBack::default(),
            version: ClusterVersion::newest(),
        }
    }

    pub fn member(&self, node: NodeId) -> &Member {
        &self.members[node.index()]
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        (0..).map(NodeId).zip(&self.members)
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.nodes().find(|(_, member)| member.profile.name == name).map(|(node, _)| node)
    }

    pub fn find_all(&self, names: &[String]) -> Result<BTreeSet<NodeId>, RpcError> {
        let unknown = |name| RpcError::Invalid(format!("no node is called {name}"));
        let nodes =
            HashMap::<_, _>::from_iter(self.nodes().map(|(node, it)| (&it.profile.name, node)));
        names.iter().map(|name| nodes.get(name).copied().ok_or_else(|| unknown(name))).collect()
    }

    pub fn volumes(&self) -> impl Iterator<Item = Volume> + use<> {
        (0..self.committee.len() as u16).map(Volume)
    }

    /// A volume's assignments; none if there is no such volume.
    pub fn assignments(&self, volume: Volume) -> &[Assignment] {
        self.committee.get(volume.index()).map_or(&[], Vec::as_slice)
    }

    /// By volume, then by shard.
    pub fn holders(&self) -> Vec<Vec<NodeId>> {
        self.committee.iter().map(|it| it.iter().map(|it| it.holder).collect()).collect()
    }

    /// Every node's assignments, by [`NodeId`].
    pub fn node_assignments(&self) -> Vec<NodeAssignments> {
        let (epoch, volume_count) = (self.epoch, Some(self.committee.len()));
        let mut all = vec![
            NodeAssignments { epoch, volume_count, ..NodeAssignments::default() };
            self.members.len()
        ];
        for volume in self.volumes() {
            for (shard, assignment) in (0..).map(Shard).zip(self.assignments(volume)) {
                all[assignment.holder.index()].held.push(Slice { volume, shard });
                if assignment.reading != Reading::Done {
                    all[assignment.holder.index()].unread.push(Slice { volume, shard });
                }
                for previous_holder in &assignment.previous_holders {
                    all[previous_holder.index()].kept.push(Slice { volume, shard });
                }
            }
        }
        all.iter_mut().for_each(|it| it.scope = self.read_scope(&it.held));
        all
    }

    /// The sum of the incarnations of these slices' previous holders. The high half counts them, so
    /// that the release of one hides no restart of another.
    pub fn runs_of_previous_holders(&self, slices: &[Slice]) -> u64 {
        let of = |it: &Slice| &self.assignments(it.volume)[it.shard.index()].previous_holders;
        slices
            .iter()
            .flat_map(of)
            .map(|&it| (1 << 32) | u64::from(self.member(it).incarnation.0))
            .sum()
    }

    /// The incarnation that a node of this name gets when it next joins.
    pub fn next_incarnation(&self, name: &str) -> Incarnation {
        self.find(name).map_or(Incarnation(0), |node| self.member(node).incarnation.next())
    }

    /// Takes in a node that has started, for the first time or again.
    pub fn join(&mut self, profile: Profile) -> (NodeId, Incarnation) {
        self.join_as(self.find(&profile.name), profile)
    }

    /// The same, for a caller that has looked its name up.
    pub fn join_as(&mut self, found: Option<NodeId>, profile: Profile) -> (NodeId, Incarnation) {
        // A rebuild can't refuse a node, and takes its word or a backup's.
        let (address, domain) = (Profile::tame(&profile.address), Profile::tame(&profile.domain));
        let profile = Profile { address, domain, ..profile };
        let node = found.unwrap_or(NodeId(self.members.len() as u32));
        let earlier = self.members.get(node.index());
        let incarnation = earlier.map_or(Incarnation(0), |member| member.incarnation.next());
        let leaving = earlier.is_some_and(|member| member.leaving);
        let maintenance_until = earlier.and_then(|member| member.maintenance_until);
        let since = earlier.map_or(self.forgot, |member| member.since);
        // A restart cures nothing but silence.
        let diagnosis = earlier.filter(|member| !member.is_dead()).and_then(|it| it.diagnosis);
        let lost_a_disk_in = earlier.and_then(|member| member.lost_a_disk_in);
        // The disk that it lost may be the one that it has now.
        let may_bring_back = earlier.is_some_and(|it| it.is_dead() || lost_a_disk_in.is_some());
        let member = Member {
            profile,
            incarnation,
            since,
            leaving,
            maintenance_until,
            diagnosis,
            lost_a_disk_in,
            report_version: 0,
            process: None,
            failed_in: earlier.and(self.change()).map(|change| change.epoch),
            serial: earlier.and_then(|member| member.serial),
            uses_own_secret: false,
            disk: None,
            newest_version: ClusterVersion::default(),
            absence: earlier.map(|member| member.absence.clone()).unwrap_or_default(),
            is_unreadable: earlier.map_or(self.is_all_encrypted, |member| member.is_unreadable),
            drive: None,
        };
        let Some(earlier) = self.members.get_mut(node.index()) else {
            self.members.push(member);
            return (node, incarnation);
        };
        *earlier = member;
        // Its disk may be empty now, whatever it reported before.
        let assignments = self.committee.iter_mut().flatten();
        assignments.filter(|assignment| assignment.holder == node).for_each(Assignment::doubt);
        if may_bring_back {
            self.note_returns(|other| other == node);
        }
        (node, incarnation)
    }

    /// These nodes were away, and those that are readable now may have stripes that seemed lost.
    fn note_returns(&mut self, was_away: impl Fn(NodeId) -> bool) {
        let is_back = |node| was_away(node) && self.member(node).is_readable();
        if self.nodes().any(|(node, _)| is_back(node))
            && self.committee.iter().flatten().flat_map(Assignment::nodes).any(is_back)
        {
            self.returns += 1;
            let assignments = self.committee.iter_mut().flatten();
            assignments
                .filter(|it| it.contents == Contents::AllButLost)
                .for_each(Assignment::doubt);
        }
    }

    /// A node has joined with an empty or an old disk, so there is no need to wait for its report.
    ///
    /// It stays a previous holder all the same. Its disk may merely have failed to mount, and when
    /// it came back with that, it would drop the copies that it was no longer told to keep.
    pub fn note_lost_disk(&mut self, node: NodeId) {
        self.note_failure(node);
        for assignment in self.committee.iter_mut().flatten() {
            if assignment.relies_on().any(|other| other == node) {
                assignment.contents = Contents::Lacking;
            }
            if assignment.holder == node {
                assignment.reading = Reading::Overdue;
            }
            if assignment.nodes().any(|other| other == node) {
                self.members[node.index()].lost_a_disk_in = Some(self.epoch);
            }
        }
    }

    /// A node's slices count against f until it has read them back whole, and those that it is handing
    /// over until their successors have healed.
    pub fn require_read_back(&mut self, node: NodeId) {
        for assignment in self.committee.iter_mut().flatten() {
            if assignment.holder == node {
                assignment.reading = Reading::Overdue;
            } else if assignment.relies_on().any(|other| other == node) {
                assignment.contents = Contents::Lacking;
            }
        }
    }

    /// A node has failed the probe when it joined, so no plan counts on it until it passes one.
    pub fn note_unreachable(&mut self, node: NodeId, now: Duration) {
        let diagnosis = &mut self.members[node.index()].diagnosis;
        *diagnosis =
            Some(Diagnosis { fault: Fault::Unreachable, since: now }.following(*diagnosis));
    }

    /// Marks nodes to leave at the next switch, or to stay after all. All of them or none.
    pub fn set_leaving(&mut self, names: &[String], leaving: bool) -> Result<(), RpcError> {
        let is_left_out = |name: &String| leaving && self.left_out.contains_key(name);
        let (left_out, members): (Vec<_>, Vec<_>) = names.iter().cloned().partition(is_left_out);
        for node in self.find_all(&members)? {
            self.members[node.index()].leaving = leaving;
        }
        for serial in left_out.iter().filter_map(|name| self.left_out.remove(name)) {
            self.ended.insert(serial);
        }
        Ok(())
    }

    /// The shards that these acknowledgements stand for, if they can certify a stripe now
    /// (rule 1). Not even an unmoved shard's carries over from an earlier epoch: its holder may
    /// have reported ready since, from a disk that has been replaced.
    pub fn quorum(&self, volume: Volume, epoch: Epoch, acks: &[Ack]) -> Result<ShardSet, NoQuorum> {
        if epoch != self.epoch {
            return Err(NoQuorum::OtherEpoch);
        }
        let assignments = self.assignments(volume);
        let mut shards = ShardSet::default();
        for ack in acks {
            let held = |shard: &Shard| {
                assignments.get(shard.index()).is_some_and(|s| s.holder == ack.node)
            };
            let newest = self.members.get(ack.node.index()).map(|it| it.incarnation);
            if ack.incarnation.is_none() || ack.incarnation >= newest {
                shards.extend(ack.shards.iter().copied().filter(held));
            }
        }
        match shards.len() {
            enough if enough >= self.code.quorum().to_write() => Ok(shards),
            few => Err(NoQuorum::TooFew(few)),
        }
    }
}

#[cfg(test)]
mod reading_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod turn_tests;
