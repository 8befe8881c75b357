//! Lost packets, by nftables rules in a network namespace of one's own.

use std::{
    process::Command,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, seq::IndexedRandom};
use testkit::fault::Role;

use crate::{Dice, cluster::Process, programs::run};

/// A table of rules, which drop packets until this is dropped.
pub struct Firewall(String);

impl Firewall {
    /// Parts a process from these others.
    pub fn between(process: &Process, peers: &[Process]) -> Result<Firewall> {
        Firewall::dropping("input", &directions(process, peers)?)
    }

    /// Parts a process from all others or from all of one role, in one direction or both.
    pub fn drawn(
        process: &Process,
        all: &[Process],
        one_way: bool,
        dice: &mut Dice,
    ) -> Result<Firewall> {
        let roles = [None, None, Some(Role::Node), Some(Role::Gateway), Some(Role::Coordinator)];
        let mut role = *roles.choose(dice).expect("not empty");
        // Coordinators don't talk to each other.
        role.take_if(|role| *role == Role::Coordinator && process.role == Role::Coordinator);
        let is_peer = |it: &&Process| it.name != process.name && role.is_none_or(|r| r == it.role);
        let peers: Vec<_> = all.iter().filter(is_peer).cloned().collect();
        let [inward, outward] = directions(process, &peers)?;
        let rules = match one_way.then(|| dice.random_range(0..3)) {
            None => vec![inward, outward],
            Some(0) => vec![inward],
            Some(1) => vec![outward],
            Some(_) => vec![format!("{inward} tcp dport {}", ports(process, "listening")?)],
        };
        Firewall::dropping("input", &rules)
    }

    /// Nobody can call the process, though its own calls go through and its metrics can be read.
    pub fn deafen(process: &Process) -> Result<Firewall> {
        let (host, port) = (process.host(), service_port(process)?);
        Firewall::dropping("input", &[format!("ip daddr {host} tcp dport {port}")])
    }

    /// The process hears calls on the connections that it has, and its answers are lost.
    pub fn mute(process: &Process) -> Result<Firewall> {
        let (host, port) = (process.host(), service_port(process)?);
        Firewall::dropping("input", &[format!("ip saddr {host} tcp sport {port}")])
    }

    /// Holds back what a gateway sends to these on the connections that it has open.
    pub fn open_connections(gateway: &Process, peers: &[Process]) -> Result<Firewall> {
        let [_, outward] = directions(gateway, peers)?;
        let ports = ports(gateway, "established")?;
        Firewall::dropping("input", &[format!("{outward} tcp sport {ports}")])
    }

    /// Gateways share an address, so one's packets are told by its Unix group.
    pub fn from_group(group: u32, peers: &[Process]) -> Result<Firewall> {
        Firewall::dropping("output", &[format!("meta skgid {group} ip daddr {}", hosts(peers))])
    }

    /// Each of `matches` is in nftables' own language.
    pub fn dropping(hook: &str, matches: &[String]) -> Result<Firewall> {
        static TABLES: AtomicUsize = AtomicUsize::new(0);
        let table = format!("ip fault-{}", TABLES.fetch_add(1, Relaxed));
        let rules: String = matches.iter().map(|packets| format!("{packets} drop; ")).collect();
        let chain = format!("chain rules {{ type filter hook {hook} priority 0; {rules} }}");
        run(Command::new("nft").arg(format!("table {table} {{ {chain}; }}")))?;
        Ok(Firewall(table))
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        run(Command::new("nft").arg(format!("delete table {}", self.0))).ok();
    }
}

/// What matches the packets to the process, and those from it.
fn directions(process: &Process, peers: &[Process]) -> Result<[String; 2]> {
    let host = process.host();
    ensure!(peers.iter().all(|peer| peer.host() != host), "{} shares {host}", process.name);
    let peers = hosts(peers);
    Ok([format!("ip saddr {peers} ip daddr {host}"), format!("ip saddr {host} ip daddr {peers}")])
}

fn hosts(processes: &[Process]) -> String {
    format!("{{ {} }}", processes.iter().map(Process::host).collect::<Vec<_>>().join(","))
}

/// In a local cluster it is the one before the port for metrics.
fn service_port(process: &Process) -> Result<u16> {
    Ok(reqwest::Url::parse(&process.metrics)?.port().context("no port for metrics")? - 1)
}

/// The local ports of the process's sockets in this state.
fn ports(process: &Process, state: &str) -> Result<String> {
    let sockets = run(Command::new("ss").args(["-Htnp", "state", state]))?;
    let owner = format!("pid={},", process.pid);
    let port = |line| Some(str::split_whitespace(line).nth(2)?.rsplit_once(':')?.1);
    let ports: Option<Vec<_>> =
        sockets.lines().filter(|line| line.contains(&owner)).map(port).collect();
    let ports = ports.filter(|ports| !ports.is_empty());
    let ports = ports.with_context(|| format!("{} has no {state} socket", process.name))?;
    Ok(format!("{{ {} }}", ports.join(",")))
}
