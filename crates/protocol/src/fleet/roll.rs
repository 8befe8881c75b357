//! Which of the nodes' own secrets work, and which have ended.
//!
//! A secret works while its node is a member that hasn't retired. One that the fleet has never seen
//! may join, so the fleet has to remember those that have ended.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Fleet, Member, Profile};
use crate::{
    DiskId, NodeId, NodeIdentity, Serial,
    delta::{BadDelta, Diff, ListDelta},
    edits::{Enrolled, Leaver, Retirement},
    report::NodeState,
};

/// What nodes know of each other's secrets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roll {
    /// Those that work, by [`NodeId`].
    pub working: Vec<Option<Serial>>,
    /// With those of the retired members. Nodes keep it for the day that the ledger is rebuilt.
    pub ended: Ended,
}

impl Roll {
    pub fn of(&self, node: NodeId) -> Option<Serial> {
        *self.working.get(node.index())?
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollDelta {
    pub working: ListDelta<Option<Serial>>,
    /// Those that one of the two rolls lists as ended, and the other doesn't.
    ended: BTreeSet<Serial>,
    ended_up_to: Option<Serial>,
}

impl Diff for Roll {
    type Delta = RollDelta;

    fn delta_from(&self, old: &Roll) -> RollDelta {
        RollDelta {
            working: ListDelta::between(&old.working, &self.working),
            ended: &old.ended.serials ^ &self.ended.serials,
            ended_up_to: self.ended.up_to,
        }
    }

    fn apply(&mut self, delta: &RollDelta) -> Result<(), BadDelta> {
        for serial in &delta.ended {
            if !self.ended.serials.remove(serial) {
                self.ended.serials.insert(*serial);
            }
        }
        self.ended.up_to = delta.ended_up_to;
        delta.working.apply_to(&mut self.working)
    }

    fn share_of(&self, delta: &RollDelta) -> f64 {
        (delta.working.items.len() + delta.ended.len()) as f64
            / (self.working.len() + self.ended.serials.len()).max(1) as f64
    }
}

/// Secrets that can't join any more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ended {
    /// The most recently made.
    pub serials: BTreeSet<Serial>,
    /// Stands for the rest. So a secret that has lain unused for that long ends too.
    pub up_to: Option<Serial>,
}

impl Ended {
    /// Each node writes them to its disk with every mark.
    const LISTED: usize = 256;

    pub fn insert(&mut self, serial: Serial) {
        self.serials.insert(serial);
        if self.serials.len() > Ended::LISTED {
            self.up_to = self.up_to.max(self.serials.pop_first());
        }
    }

    pub fn contains(&self, serial: Serial) -> bool {
        self.serials.contains(&serial) || Some(serial) <= self.up_to
    }
}

impl Member {
    fn enrolled(&self) -> Option<Enrolled> {
        Some(Enrolled { serial: self.serial?, profile: self.profile.clone() })
    }

    /// Whom its secret was made for, if it has had one of its own.
    pub fn identity(&self) -> Option<NodeIdentity> {
        Some(NodeIdentity { name: self.profile.name.clone(), serial: self.serial? })
    }
}

impl Fleet {
    pub fn roll(&self) -> Roll {
        let mut roll = Roll { working: vec![], ended: self.ended.clone() };
        for (member, share) in self.members.iter().zip(self.shares()) {
            let has_retired = member.state(share) == NodeState::Retired;
            roll.working.push(member.serial.filter(|_| !has_retired));
            member.serial.filter(|_| has_retired).into_iter().for_each(|it| roll.ended.insert(it));
        }
        roll
    }

    /// Every secret that it knows of, with those of the nodes that a rebuild has left out.
    pub fn enrolled(&self) -> impl Iterator<Item = Enrolled> {
        self.members.iter().filter_map(Member::enrolled).chain(self.left_out_nodes())
    }

    pub fn left_out_nodes(&self) -> impl Iterator<Item = Enrolled> {
        self.left_out.iter().map(|(name, &serial)| {
            let (address, domain, capacity) = Default::default();
            let unknown = Profile { name: name.clone(), address, domain, capacity };
            Enrolled {
                profile: self.left_out_profiles.get(name).cloned().unwrap_or(unknown),
                serial,
            }
        })
    }

    pub fn enrolled_since(&self, old: &Fleet) -> Vec<Enrolled> {
        let earlier = |node: NodeId| old.members.get(node.index())?.serial;
        let new = self.nodes().filter(|&(node, member)| member.serial != earlier(node));
        new.filter_map(|(_, member)| member.enrolled()).collect()
    }

    /// For the [record of edits](crate::edits).
    pub fn retirements_since(&self, old: &Fleet) -> Vec<Retirement> {
        let ending = |it: &Fleet| &it.serials(true) | &it.ended.serials;
        let (done, undone) =
            (&ending(self) - &ending(old), &self.serials(false) & &old.serials(true));
        let retirement = |&serial| Retirement { serial, is_undone: undone.contains(&serial) };
        done.union(&undone).map(retirement).collect()
    }

    /// A directory whose name has passed to another stays retired.
    pub fn leavers_since(&self, old: &Fleet) -> Vec<Leaver> {
        let disks = |fleet: &Fleet, leaving| {
            let members = fleet.members.iter().filter(|it| it.leaving == leaving);
            BTreeSet::from_iter(members.filter_map(|it| it.disk))
        };
        let were_leaving = disks(old, true);
        let (done, undone) =
            (&disks(self, true) - &were_leaving, &disks(self, false) & &were_leaving);
        done.union(&undone)
            .map(|&disk| Leaver { disk, is_undone: undone.contains(&disk) })
            .collect()
    }

    fn serials(&self, leaving: bool) -> BTreeSet<Serial> {
        self.members.iter().filter(|it| it.leaving == leaving).filter_map(|it| it.serial).collect()
    }

    /// The member whose secret this is, even if it has retired.
    pub fn owner_of(&self, who: &NodeIdentity) -> Option<NodeId> {
        self.find(&who.name).filter(|&node| self.member(node).serial == Some(who.serial))
    }

    /// Whether it has been replaced, or its node forgotten. Nothing revives such a secret.
    pub fn has_ended(&self, who: &NodeIdentity) -> bool {
        self.owner_of(who).is_none() && self.ended.contains(who.serial)
    }

    pub fn has_retired(&self, node: NodeId) -> bool {
        let member = self.member(node);
        member.leaving && member.state(self.shares()[node.index()]) == NodeState::Retired
    }

    /// For a node that is about to join with the join secret. If the name's last machine has left,
    /// or is leaving and this is another, nothing may revive that one's secret.
    pub fn end_predecessors_secret(&mut self, name: &str, disk: Option<DiskId>) {
        let Some(node) = self.find(name).filter(|&it| self.member(it).leaving) else { return };
        let is_other = self.member(node).disk.zip(disk).is_some_and(|(old, new)| old != new);
        if is_other || self.has_retired(node) {
            let serial = self.members[node.index()].serial.take();
            serial.into_iter().for_each(|it| self.ended.insert(it));
        }
    }

    /// Records what a node has joined with: its own secret, which ends any earlier one, or else the
    /// join secret.
    pub fn note_secret(&mut self, node: NodeId, serial: Option<Serial>) {
        let member = &mut self.members[node.index()];
        member.uses_own_secret = serial.is_some();
        member.is_unreadable &= serial.is_some();
        member.serial = self.left_out.remove(&member.profile.name).or(member.serial);
        let earlier = serial.and_then(|serial| member.serial.replace(serial));
        earlier.filter(|&it| Some(it) != serial).into_iter().for_each(|it| self.ended.insert(it));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        CommitNumber,
        fleet::tests::{NOW, add, formed},
    };

    #[test]
    fn a_secret_ends_when_its_node_has_retired_though_the_change_goes_on() {
        let (mut fleet, serial) = (formed(), Serial { date: 1, random: 7 });
        fleet.note_secret(NodeId(0), Some(serial));
        add(&mut fleet, "n10");
        fleet.set_leaving(&["n0".into()], true).unwrap();
        fleet.retain_mark_replicas(CommitNumber(1), NOW);
        fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW);
        assert_eq!(fleet.roll().of(NodeId(0)), Some(serial));
        fleet.committee.iter_mut().flatten().for_each(|it| it.previous_holders.clear());
        assert!(fleet.uninformed().contains(&NodeId(0)));
        assert_eq!(fleet.roll().of(NodeId(0)), None);
    }

    #[test]
    fn a_secret_stays_ended_however_many_end_after_it() {
        let (mut ended, serial) = (Ended::default(), |date| Serial { date, random: 7 });
        let dates = (0..1000).map(|it| 10 + it * 7 % 1000 * 2).chain([u64::MAX, 3]);
        dates.clone().for_each(|date| ended.insert(serial(date)));
        assert!(dates.map(serial).all(|it| ended.contains(it)));
        assert_eq!(ended.serials.len(), Ended::LISTED);
        assert!(!ended.contains(serial(1999)) && !ended.contains(serial(5000)));
    }
}
