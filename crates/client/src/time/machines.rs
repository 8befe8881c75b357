//! Which processes share a clock, as far as their addresses show.

use std::{collections::BTreeMap, net::IpAddr};

use protocol::fleet::Profile;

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
mod tests {
    use super::*;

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
