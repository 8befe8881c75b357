//! Lost packets, by nftables rules in the drill's own network namespace.

use anyhow::{Context, Result, ensure};
use rand::{RngExt, seq::IndexedRandom};
use tokio::process::Command;

use crate::{Dice, cluster::Process, programs::run, schedule::Role};

/// A table of rules that drop packets. A process has one fault at a time, so it names the table.
pub struct Cut(String);

impl Cut {
    /// Parts a process from all others, or from all of one role.
    pub async fn partition(
        process: &Process,
        all: &[Process],
        one_way: bool,
        dice: &mut Dice,
    ) -> Result<Cut> {
        let roles = [None, None, Some(Role::Node), Some(Role::Gateway), Some(Role::Coordinator)];
        let mut role = *roles.choose(dice).expect("not empty");
        // Coordinators don't talk to each other.
        role.take_if(|role| *role == Role::Coordinator && process.role == Role::Coordinator);
        let peers =
            all.iter().filter(|it| it.name != process.name && role.is_none_or(|r| r == it.role));
        let peers = peers.map(Process::host).collect::<Result<Vec<_>>>()?.join(",");
        let host = process.host()?;
        ensure!(!peers.split(',').any(|peer| peer == host), "{} shares {host}", process.name);

        let inward = format!("ip saddr {{ {peers} }} ip daddr {host}");
        let outward = format!("ip saddr {host} ip daddr {{ {peers} }}");
        let rules = match one_way.then(|| dice.random_range(0..3)) {
            None => vec![inward, outward],
            Some(0) => vec![inward],
            Some(1) => vec![outward],
            // Its own calls go through, so it looks alive, but nobody can call it.
            Some(_) => {
                vec![format!("{inward} tcp dport {{ {} }}", ports(process, "listening").await?)]
            }
        };
        Cut::new(process, &rules).await
    }

    /// Holds back what a gateway sends to the coordinators on the connections that it has open.
    pub async fn from_ledger(gateway: &Process, all: &[Process]) -> Result<Cut> {
        let coordinators = all.iter().filter(|it| it.role == Role::Coordinator);
        let hosts = coordinators.map(Process::host).collect::<Result<Vec<_>>>()?.join(",");
        let (host, ports) = (gateway.host()?, ports(gateway, "established").await?);
        Cut::new(
            gateway,
            &[format!("ip saddr {host} ip daddr {{ {hosts} }} tcp sport {{ {ports} }}")],
        )
        .await
    }

    async fn new(process: &Process, matches: &[String]) -> Result<Cut> {
        let table = format!("ip cut-{}", process.name);
        let rules: String = matches.iter().map(|packets| format!("{packets} drop; ")).collect();
        nft(&format!(
            "table {table} {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}"
        ))
        .await?;
        Ok(Cut(table))
    }

    pub async fn mend(self) -> Result<()> {
        nft(&format!("delete table {}", self.0)).await
    }
}

async fn nft(script: &str) -> Result<()> {
    run(Command::new("nft").arg(script)).await.map(drop)
}

/// The local ports of the process's sockets in this state, with commas between.
async fn ports(process: &Process, state: &str) -> Result<String> {
    let sockets = run(Command::new("ss").args(["-Htnp", "state", state])).await?;
    let owner = format!("pid={},", process.pid()?.as_raw_nonzero());
    let port = |line| Some(str::split_whitespace(line).nth(2)?.rsplit_once(':')?.1);
    let ports: Option<Vec<_>> =
        sockets.lines().filter(|line| line.contains(&owner)).map(port).collect();
    let ports = ports.filter(|ports| !ports.is_empty());
    Ok(ports.with_context(|| format!("{} has no {state} socket", process.name))?.join(","))
}
