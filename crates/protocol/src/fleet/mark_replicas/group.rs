//! Which nodes hold the [read lease](crate::read_leases). The ledger stores nothing about them: each
//! gateway works the group out from its view, and those with different views merely renew their own.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    net::IpAddr,
    str::FromStr,
};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterVersion, NodeId,
    fleet::{Fleet, Member},
    read_leases::{Group, GroupId, MEMBERS},
};

/// To ask fewer nodes than this takes about as long as to ask the group.
const WORTH_A_GROUP: usize = 64;

/// Which fleets have a group, if their machines allow one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReadLeases {
    /// Those with many mark replicas.
    #[default]
    Auto,
    Never,
    Always,
}

impl FromStr for ReadLeases {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<ReadLeases, Self::Err> {
        let all = [ReadLeases::Auto, ReadLeases::Never, ReadLeases::Always];
        all.into_iter().find(|it| it.to_string() == text).ok_or("it is auto, never or always")
    }
}

impl fmt::Display for ReadLeases {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            ReadLeases::Auto => "auto",
            ReadLeases::Never => "never",
            ReadLeases::Always => "always",
        })
    }
}

/// As far as its address shows. All of loopback is one.
fn machine_of(member: &Member) -> &str {
    let address = &member.profile.address;
    let host = address.rsplit_once(':').map_or(&address[..], |it| it.0).trim_matches(['[', ']']);
    if host.parse().is_ok_and(|it: IpAddr| it.is_loopback()) { "localhost" } else { host }
}

impl Fleet {
    /// Nine sound mark replicas on nine machines, so that no one clock decides. Or on the only machine:
    /// then leases and promises go by the same clock, and it doesn't matter what that does.
    pub fn lease_group(&self) -> Option<Group> {
        let holders = self.replica_set();
        let least = match self.settings.read_leases {
            ReadLeases::Auto => WORTH_A_GROUP,
            ReadLeases::Always => MEMBERS,
            ReadLeases::Never => return None,
        };
        if self.version < ClusterVersion::V13 || holders.len() < least {
            return None;
        }
        let promisers =
            holders.keys().chain(self.witnesses.iter().flat_map(|it| it.replica_set.keys()));
        let machines = BTreeSet::from_iter(promisers.map(|&it| machine_of(self.member(it))));
        let is_sound =
            |it: &Member| !it.has_failed() && !it.leaving && it.maintenance_until.is_none();
        let mut sound = Vec::from_iter(holders.into_keys().filter(|&it| is_sound(self.member(it))));
        // By a hash, so that the choice stays while others come and go.
        sound.sort_by_cached_key(|&it| {
            *blake3::hash(self.member(it).profile.name.as_bytes()).as_bytes()
        });

        let (mut members, mut taken, mut domains) = (vec![], BTreeSet::new(), BTreeMap::new());
        // Writes wait if four members fail together, so they are in as many domains as there are.
        for most_in_a_domain in 1..=MEMBERS {
            for &node in &sound {
                let (member, is_new) = (self.member(node), !members.contains(&node));
                let in_domain = domains.entry(&member.profile.domain).or_insert(0);
                if is_new
                    && *in_domain < most_in_a_domain
                    && (taken.insert(machine_of(member)) || machines.len() == 1)
                {
                    *in_domain += 1;
                    members.push(node);
                }
                if members.len() == MEMBERS {
                    return Some(Group { id: self.group_id(&members)?, members });
                }
            }
        }
        None
    }

    /// Whether those numbers are of the same nodes here. A node may name another ledger's group.
    pub fn knows_group(&self, group: &Group) -> bool {
        group.members.len() == MEMBERS && self.group_id(&group.members) == Some(group.id)
    }

    fn group_id(&self, members: &[NodeId]) -> Option<GroupId> {
        let mut hasher = blake3::Hasher::new();
        for node in members {
            let profile = &self.members.get(node.index())?.profile;
            // Neither has a control character.
            hasher.update(format!("{}\n{}\n", profile.name, profile.address).as_bytes());
        }
        Some(GroupId(*hasher.finalize().as_bytes().first_chunk()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Code,
        fleet::{
            Diagnosis, Fault, Plan, Profile,
            tests::{NOW, formed},
        },
    };

    /// Each node has a shard.
    fn fleet(nodes: usize, place: impl Fn(usize) -> (String, usize)) -> Fleet {
        let mut fleet =
            Fleet::new(formed().cluster, Code::red_stuff(nodes, 1).unwrap(), formed().settings);
        let holders = (0..nodes).map(|node| {
            let ((host, rack), name) = (place(node), format!("node-{node}"));
            let (address, domain) = (format!("{host}:{node}"), format!("rack-{rack}"));
            fleet.join(Profile { name, address, domain, capacity: 1 }).0
        });
        let plan = Plan { holders: vec![holders.collect()], ..Plan::default() };
        fleet.switch(&plan, NOW);
        fleet.version = ClusterVersion::V13;
        fleet
    }

    fn on_machines(nodes: usize, machines: usize) -> Fleet {
        fleet(nodes, |node| (format!("m{}", node % machines), node))
    }

    #[test]
    fn a_group_takes_nine_machines_or_only_one() {
        let has_group = |machines| on_machines(90, machines).lease_group().is_some();
        assert_eq!([1, 2, 8, 9, 90].map(has_group), [true, false, false, true, true]);
        let members = on_machines(90, 9).lease_group().unwrap().members;
        assert_eq!(BTreeSet::from_iter(members.iter().map(|it| it.0 % 9)).len(), 9);
        assert!(fleet(90, |node| (format!("127.0.0.{}", 1 + node % 2), 0)).lease_group().is_some());
    }

    #[test]
    fn small_fleets_have_one_only_on_request_and_none_has_one_before_version_13() {
        let has_group = |nodes, setting, version| {
            let mut fleet = on_machines(nodes, nodes);
            (fleet.settings.read_leases, fleet.version) = (setting, ClusterVersion(version));
            fleet.lease_group().is_some()
        };
        assert!(has_group(64, ReadLeases::Auto, 13) && has_group(9, ReadLeases::Always, 13));
        assert!(!has_group(63, ReadLeases::Auto, 13) && !has_group(8, ReadLeases::Always, 13));
        assert!(!has_group(64, ReadLeases::Never, 13) && !has_group(64, ReadLeases::Always, 12));
    }

    #[test]
    fn one_of_three_racks_takes_only_three_members_with_it() {
        let members =
            fleet(90, |node| (format!("m{node}"), node % 3)).lease_group().unwrap().members;
        assert!((0..3).all(|rack| members.iter().filter(|it| it.0 % 3 == rack).count() == 3));
    }

    #[test]
    fn only_a_member_that_fails_or_leaves_is_replaced() {
        let mut fleet = on_machines(90, 90);
        let before = fleet.lease_group().unwrap();
        let other = (0..90).map(NodeId).find(|it| !before.members.contains(it)).unwrap();
        fleet.members[other.index()].leaving = true;
        assert_eq!(fleet.lease_group().as_ref(), Some(&before));
        fleet.members[before.members[0].index()].leaving = true;
        fleet.members[before.members[1].index()].diagnosis =
            Some(Diagnosis { fault: Fault::Silent, since: NOW });
        assert_eq!(fleet.lease_group().unwrap().members[..7], before.members[2..]);
        assert!(fleet.knows_group(&before));
        fleet.members[before.members[8].index()].profile.address = "elsewhere:1".into();
        assert!(!fleet.knows_group(&before) && !on_machines(9, 9).knows_group(&before));
    }
}
