//! The list of a fleet's machines: a line for each, with its name and its roles.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::Ipv4Addr,
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;

/// The next node's port would be the gateway's for metrics.
const MOST_NODES: usize = 80;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Role {
    Ledger,
    Coordinator,
    Gateway,
    Node,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Role::Ledger => "ledger",
            Role::Coordinator => "coordinator",
            Role::Gateway => "gateway",
            Role::Node => "node",
        }
    }

    /// A machine's further nodes have the ports after its first's. The ledger avoids PostgreSQL's
    /// usual port, on which Debian's package starts a server of its own.
    pub fn port(self) -> u16 {
        match self {
            Role::Gateway => 7400,
            Role::Coordinator => 7410,
            Role::Ledger => 7411,
            Role::Node => 7420,
        }
    }

    pub fn settings_file(self) -> String {
        format!("{}.toml", self.name())
    }
}

pub fn metrics_port(port: u16) -> u16 {
    port + 100
}

/// Such hosts let a whole fleet be tried on one machine.
pub fn loopback(host: &str) -> Option<Ipv4Addr> {
    host.parse().ok().filter(Ipv4Addr::is_loopback)
}

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub name: String,
    /// `Node` is there once for each disk.
    pub roles: Vec<Role>,
    pub rack: Option<String>,
}

impl Host {
    pub fn node_names(&self) -> impl Iterator<Item = String> {
        let nodes = self.roles.iter().filter(|&&role| role == Role::Node);
        nodes.enumerate().map(|(disk, _)| format!("{}-{disk}", self.name))
    }

    fn parse<'a>(name: &str, words: impl Iterator<Item = &'a str>) -> Result<Host> {
        // It becomes a folder's name, and part of URLs.
        let is_plain = |it: char| it.is_ascii_alphanumeric();
        ensure!(
            name.starts_with(is_plain) && name.chars().all(|it| is_plain(it) || "-._".contains(it)),
            "{name:?} is neither a host's name nor an IPv4 address"
        );
        let mut host = Host { name: name.into(), roles: vec![], rack: None };
        for word in words {
            match word.split_once('=').map(|(key, value)| (key, value.trim_matches(['"', '\'']))) {
                Some(("rack", rack)) if !rack.is_empty() => {
                    ensure!(host.rack.replace(rack.into()).is_none(), "{name} has two racks");
                }
                Some(("nodes", count)) => {
                    let count = count.parse().ok().filter(|it| (1..=MOST_NODES).contains(it));
                    let wrong = || format!("{word:?} needs a number from 1 to {MOST_NODES}");
                    host.roles.extend(vec![Role::Node; count.with_context(wrong)?]);
                }
                _ => {
                    let role = <Role as ValueEnum>::from_str(word, true).map_err(|_| {
                        anyhow!(
                            "{word:?} is not a role; write ledger, coordinator, gateway, node, \
                             nodes=COUNT or rack=NAME"
                        )
                    })?;
                    let is_new = role == Role::Node || !host.roles.contains(&role);
                    ensure!(is_new, "{name} can run only one {}", role.name());
                    host.roles.push(role);
                }
            }
            ensure!(host.node_names().count() <= MOST_NODES, "{name} has over {MOST_NODES} nodes");
        }
        ensure!(!host.roles.is_empty(), "{name} has no role");
        Ok(host)
    }
}

#[derive(Debug, PartialEq)]
pub struct Hosts(pub Vec<Host>);

impl Hosts {
    pub fn read(config: &Path) -> Result<Hosts> {
        let path = config.join("hosts");
        let read = || fs::read_to_string(&path)?.parse::<Hosts>();
        read().with_context(|| path.display().to_string())
    }

    pub fn with(&self, role: Role) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |host| host.roles.contains(&role)).map(|host| &host.name[..])
    }

    /// With commas between them.
    pub fn addresses(&self, role: Role) -> String {
        Vec::from_iter(self.with(role).map(|host| format!("{host}:{}", role.port()))).join(",")
    }
}

impl FromStr for Hosts {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Hosts> {
        let (mut hosts, mut names) = (vec![], BTreeSet::new());
        for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
            let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
            let Some(name) = words.next() else { continue };
            hosts.push(Host::parse(name, words).with_context(|| format!("line {number}"))?);
            ensure!(names.insert(name.to_lowercase()), "line {number}: {name} is listed twice");
        }
        ensure!(!hosts.is_empty(), "it lists no host");
        // Or one rack would count as two failure domains.
        let mut spellings = BTreeMap::new();
        for rack in hosts.iter_mut().filter_map(|host| host.rack.as_mut()) {
            *rack = spellings.entry(rack.to_lowercase()).or_insert(rack.clone()).clone();
        }
        Ok(Hosts(hosts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIST: &str = "db1 ledger coordinator\n\n# disks\ns1 node nodes=2 rack=r1\n";

    #[test]
    fn a_list_reads_the_same_however_it_was_saved() {
        let hosts: Hosts = LIST.parse().unwrap();
        assert_eq!(hosts.addresses(Role::Coordinator), "db1:7410");
        assert_eq!(Vec::from_iter(hosts.0[1].node_names()), ["s1-0", "s1-1", "s1-2"]);
        assert_eq!(hosts.0[1].rack.as_deref(), Some("r1"));
        let marked = format!("\u{feff}{LIST}");
        for saved in [LIST.replace('\n', "\r\n"), LIST.replace(' ', "\t"), marked] {
            assert_eq!(saved.parse::<Hosts>().unwrap(), hosts);
        }
    }

    #[test]
    fn a_rack_is_the_same_in_any_case_and_in_quotes() {
        let hosts: Hosts =
            "a node rack=East\nb node rack=east\nc node rack=\"east\"".parse().unwrap();
        assert!(hosts.0.iter().all(|host| host.rack.as_deref() == Some("East")), "{hosts:?}");
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (line, why) in [
            ("S1 node", "listed twice"),
            ("../s2 node", "neither"),
            ("s2", "no role"),
            ("s2 nod", "not a role"),
            ("s2 gateway gateway", "only one"),
            ("s2 nodes=0", "from 1 to 80"),
            ("s2 node nodes=80", "over 80"),
            ("s2 node rack=a rack=b", "two racks"),
        ] {
            let error = format!("{:#}", format!("{LIST}{line}").parse::<Hosts>().unwrap_err());
            assert!(error.starts_with("line 5") && error.contains(why), "{error}");
        }
    }
}
