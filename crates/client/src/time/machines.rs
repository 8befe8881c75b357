//! Which processes share a clock, as far as their addresses show.

use std::{collections::BTreeMap, net::IpAddr};

use protocol::{
    NodeId,
    fleet::{Assignment, Fleet, Profile},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine<'a> {
    This,
    Other(IpAddr),
    /// It may be this one. It has a host, and on loopback a domain, which there stands for a machine.
    Unplaced(&'a str, &'a str),
}

/// A machine may have many names, so they go by where each has led. A domain may be a whole rack.
#[derive(Default)]
pub struct Machines {
    /// This machine's name and addresses, if they are known.
    own: Vec<String>,
    names: BTreeMap<String, IpAddr>,
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

/// Whether these nodes hold all but so many shards of each volume, where the dead count as any others.
/// Before the first committee they must be all the nodes.
pub fn hold_all_but(shards: usize, fleet: &Fleet, is_one: impl Fn(NodeId) -> bool) -> bool {
    let others = |volume: &[Assignment]| volume.iter().filter(|it| !is_one(it.holder)).count();
    match fleet.committee.is_empty() {
        true => fleet.nodes().all(|(node, member)| member.leaving || is_one(node)),
        false => fleet.committee.iter().all(|volume| others(volume) <= shards),
    }
}

/// Whether the cluster is within f with only these nodes. It has to work then, so their clock must do
/// even if they are all one machine's.
pub fn are_enough_alone(fleet: &Fleet, is_one: impl Fn(NodeId) -> bool) -> bool {
    hold_all_but(fleet.code.tolerance(), fleet, is_one)
}

impl Machines {
    pub fn note_own(&mut self, hosts: &[String]) {
        self.own = hosts.into();
    }

    pub fn note_reached(&mut self, address: &str, ip: Option<IpAddr>) {
        self.names.extend(ip.map(|it| (host_of(address).into(), it.to_canonical())));
    }

    fn of_host<'a>(&self, host: &'a str) -> Machine<'a> {
        let ip = self.names.get(host).copied().or_else(|| host.parse().ok());
        let is_own = |it: &str| self.own.iter().any(|own| own.eq_ignore_ascii_case(it));
        let is_own_ip = |ip| self.own.iter().any(|own| own.parse() == Ok(ip));
        match ip {
            // A machine's own name often leads to loopback.
            Some(ip) if ip.is_loopback() => {
                match is_own(host) || host.split('.').take(1).any(is_own) {
                    true => Machine::This,
                    false => Machine::Unplaced(host, ""),
                }
            }
            Some(ip) if is_own_ip(ip) => Machine::This,
            Some(ip) if !self.own.is_empty() => Machine::Other(ip),
            _ if is_own(host) => Machine::This,
            _ => Machine::Unplaced(host, ""),
        }
    }

    pub fn of_node<'a>(&self, Profile { address, domain, .. }: &'a Profile) -> Machine<'a> {
        let host = host_of(address);
        if is_loopback(host) { Machine::Unplaced(host, domain) } else { self.of_host(host) }
    }

    pub fn of_coordinator<'a>(&self, address: &'a str) -> Machine<'a> {
        let host = host_of(address);
        if is_loopback(host) { Machine::This } else { self.of_host(host) }
    }
}

#[cfg(test)]
pub mod tests {
    use protocol::{
        ClusterId, Code, Epoch,
        fleet::{Contents, Settings},
    };

    use super::*;

    /// Each machine has so many nodes, and so many of 45 shards. Nine may fail.
    pub fn fleet(machines: &[(usize, usize)]) -> Fleet {
        let settings = Settings {
            repair_rate: None,
            dead_after: Default::default(),
            delete_after: Default::default(),
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Default::default(),
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let mut fleet = Fleet::new(ClusterId([1; 16]), Code::red_stuff(45, 9).unwrap(), settings);
        let mut volume = vec![];
        for (machine, &(nodes, shards)) in machines.iter().enumerate() {
            let nodes = Vec::from_iter((0..nodes).map(|port| {
                let name = format!("m{machine}:{port}");
                let (domain, address) = (name.clone(), name.clone());
                fleet.join(Profile { name, domain, address, capacity: 1 }).0
            }));
            volume.extend(nodes.into_iter().cycle().take(shards).map(|holder| Assignment {
                holder,
                since: Epoch(1),
                contents: Contents::Complete,
                reading: Default::default(),
                previous_holders: vec![],
            }));
        }
        fleet.committee.extend((!volume.is_empty()).then_some(volume));
        fleet
    }

    /// With whether the first machine is enough alone.
    pub fn layouts() -> [(Fleet, bool); 6] {
        let uneven = fleet(&[(9, 9), (1, 9), (1, 9), (1, 9), (1, 9)]);
        let mut leaving = uneven.clone();
        leaving.members.iter_mut().skip(9).for_each(|it| it.leaving = true);
        let mut two_volumes = uneven.clone();
        two_volumes.committee.insert(0, fleet(&[(9, 45)]).committee.remove(0));
        [
            (uneven, false),
            (leaving, false),
            (two_volumes, false),
            (fleet(&[(9, 35), (1, 10)]), false),
            (fleet(&[(1, 36), (9, 9)]), true),
            (fleet(&[(9, 45)]), true),
        ]
    }

    #[test]
    fn a_machine_is_one_by_whatever_name_or_address() {
        let mut machines = Machines::default();
        machines.note_own(&["m1", "10.0.0.1", "10.1.0.1"].map(String::from));
        for (address, ip) in
            [("m1.lan:1", "127.0.1.1"), ("alias:1", "10.0.0.1"), ("m2:1", "10.0.0.2")]
        {
            machines.note_reached(address, ip.parse().ok());
        }
        for address in ["m1:2", "m1.lan:2", "alias:2", "10.0.0.1:2", "10.1.0.1:2", "[::1]:2"] {
            assert_eq!(machines.of_coordinator(address), Machine::This, "{address}");
        }
        for address in ["m2:2", "10.0.0.2:2"] {
            assert_eq!(machines.of_coordinator(address), Machine::Other([10, 0, 0, 2].into()));
        }
    }

    #[test]
    fn a_domain_is_a_machine_only_on_loopback() {
        let is_one = |nodes: [(&str, &str); 2]| {
            let [one, other] = nodes.map(|(address, domain)| Profile {
                name: String::new(),
                address: address.into(),
                domain: domain.into(),
                capacity: 1,
            });
            Machines::default().of_node(&one) == Machines::default().of_node(&other)
        };
        assert!(is_one([("s1:7420", "a"), ("s1:7421", "b")]));
        assert!(!is_one([("s1:7420", "rack"), ("s2:7420", "rack")]));
        assert!(is_one([("127.0.0.1:7420", "a"), ("127.0.0.1:7421", "a")]));
        assert!(!is_one([("[::1]:7420", "a"), ("[::1]:7421", "b")]));
    }
}
