//! Choosing nodes by name, machine or rack, and listing them.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use protocol::report::{NodePlace, NodeState, NodeStatus};

use crate::{
    api::Api,
    failure::usage,
    output::{percent, size, table, time},
};

/// The nodes that any of these name.
#[derive(clap::Args)]
pub struct Choice {
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Every node on this machine, as their addresses name it
    #[arg(long = "machine", value_name = "HOST", value_delimiter = ',')]
    machines: Vec<String>,
    /// Every node in this failure domain
    #[arg(long = "rack", value_name = "DOMAIN", value_delimiter = ',')]
    racks: Vec<String>,
}

impl Choice {
    fn is_empty(&self) -> bool {
        self.names.is_empty() && self.machines.is_empty() && self.racks.is_empty()
    }

    fn among<'a>(&self, nodes: &'a [NodeStatus]) -> Result<Vec<&'a NodeStatus>> {
        let chosen = self.names_among(nodes.iter().map(place_of).collect())?;
        Ok(nodes.iter().filter(|node| chosen.contains(&node.name)).collect())
    }

    /// Fails if any word matches nothing: a slip must not pass for a rack that is done with.
    fn names_among(&self, nodes: Vec<NodePlace>) -> Result<BTreeSet<String>> {
        type Field = fn(&NodePlace) -> &str;
        let ways: [(_, _, Field); 3] = [
            (&self.names, "called", |node| &node.name),
            (&self.machines, "on the machine", NodePlace::host),
            (&self.racks, "in the domain", |node| &node.domain),
        ];
        for (words, how, of) in ways {
            for word in words {
                let known = nodes.iter().any(|node| of(node) == word);
                ensure!(known, "no node is {how} {word}; `shardtide nodes` lists them");
            }
        }
        let chosen = |node: &NodePlace| {
            ways.iter().any(|(words, _, of)| words.iter().any(|word| of(node) == word))
        };
        Ok(nodes.into_iter().filter(chosen).map(|node| node.name).collect())
    }

    pub async fn names(self, api: &Api) -> Result<Vec<String>> {
        Ok(self.split(api, false, |_| false).await?.0)
    }

    /// With a machine's or a rack's nodes that a rebuild has left out, whose secrets still work.
    pub async fn names_to_retire(self, api: &Api) -> Result<Vec<String>> {
        Ok(self.split(api, true, |_| false).await?.0)
    }

    /// For `retire --undo`, which revives a secret. A rack has machines that left long ago, so a node
    /// that has retired is chosen only by its name. Also gives those that are passed over.
    pub async fn names_to_keep(self, api: &Api) -> Result<(Vec<String>, Vec<String>)> {
        self.split(api, false, |node| node.state == NodeState::Retired).await
    }

    async fn split(
        self,
        api: &Api,
        takes_left_out: bool,
        takes_name: fn(&NodeStatus) -> bool,
    ) -> Result<(Vec<String>, Vec<String>)> {
        if self.is_empty() {
            return Err(usage("name some nodes, or give --machine or --rack"));
        }
        let status = api.status().await?;
        let places = status.nodes.iter().map(place_of).chain(status.left_out_at);
        let chosen = self.names_among(places.collect())?;
        let is_taken =
            |it: &String| self.names.contains(it) || takes_left_out && chosen.contains(it);
        let left_out = BTreeSet::from_iter(status.left_out.into_iter().filter(is_taken));
        let members = status.nodes.iter().filter(|node| chosen.contains(&node.name));
        let members = in_order(members.collect()).into_iter();
        let (chosen, passed_over): (Vec<_>, Vec<_>) =
            members.partition(|node| !takes_name(node) || self.names.contains(&node.name));
        let names =
            |nodes: Vec<&NodeStatus>| Vec::from_iter(nodes.iter().map(|it| it.name.clone()));
        Ok(([names(chosen), Vec::from_iter(left_out)].concat(), names(passed_over)))
    }
}

fn place_of(NodeStatus { name, address, domain, .. }: &NodeStatus) -> NodePlace {
    NodePlace { name: name.clone(), address: address.clone(), domain: domain.clone() }
}

#[derive(clap::Args)]
pub struct Filter {
    #[command(flatten)]
    choice: Choice,
    /// Only those in these states
    #[arg(long = "state", value_name = "STATE", value_delimiter = ',', value_parser = states())]
    states: Vec<NodeState>,
    /// Only those that hold shards and have a fault, or have slivers to fetch
    #[arg(long)]
    unready: bool,
    /// Only those that have a fault and are not retired, even if they have been replaced
    #[arg(long)]
    sick: bool,
    /// Only those whose disks may have held plain bytes or the join secret, and must be erased
    #[arg(long)]
    readable: bool,
}

fn states() -> impl TypedValueParser<Value = NodeState> {
    PossibleValuesParser::new(["joining", "active", "retiring", "retired", "dead"])
        .try_map(|state| serde_json::from_value(state.into()))
}

impl Filter {
    pub fn apply<'a>(&self, nodes: &'a [NodeStatus]) -> Result<Vec<&'a NodeStatus>> {
        let mut nodes = match self.choice.is_empty() {
            true => nodes.iter().collect(),
            false => self.choice.among(nodes)?,
        };
        nodes.retain(|node| self.states.is_empty() || self.states.contains(&node.state));
        nodes.retain(|node| !self.unready || is_unready(node));
        nodes.retain(|node| !self.sick || node.is_sick());
        nodes.retain(|node| !self.readable || !node.unreadable);
        Ok(in_order(nodes))
    }
}

fn is_unready(node: &NodeStatus) -> bool {
    node.shards > 0 && (node.fault.is_some() || node.behind || node.unready_slices > 0)
}

/// The nodes that something is happening to, the worst first.
pub fn troubled(nodes: &[NodeStatus]) -> Vec<&NodeStatus> {
    let troubled = |node: &&NodeStatus| {
        node.is_sick() || is_unready(node) || node.maintenance_seconds.is_some()
    };
    let mut nodes = in_order(nodes.iter().filter(troubled).collect());
    nodes.sort_by_key(|node| (!node.is_sick() && !node.behind, node.shards == 0, !node.is_sick()));
    nodes
}

/// By length first, so that node-10 comes after node-9.
pub fn in_order(mut nodes: Vec<&NodeStatus>) -> Vec<&NodeStatus> {
    nodes.sort_by_key(|&node| (node.name.len(), &node.name));
    nodes
}

pub fn list(nodes: &[&NodeStatus]) -> String {
    let head = [
        "NODE", "STATE", "SHARDS", "STORED", "CAPACITY", "FULL", "DOMAIN", "ADDRESS", "VERSION",
        "DRIVE", "NOTE",
    ];
    let rows = nodes.iter().map(|node| {
        [
            node.name.clone(),
            state_name(node.state),
            node.shards.to_string(),
            size(node.stored_bytes),
            size(node.capacity),
            node.fill.map_or("-".into(), percent),
            node.domain.clone(),
            node.address.clone(),
            node.version.clone().unwrap_or("-".into()),
            node.drive.as_ref().map_or("-".into(), |it| it.to_string()),
            note(node),
        ]
    });
    table(&[head.map(String::from)].into_iter().chain(rows).collect::<Vec<_>>())
}

/// For a narrow screen.
pub fn list_briefly(nodes: &[&NodeStatus]) -> String {
    let head = ["NODE", "STATE", "SHARDS", "NOTE"].map(String::from);
    let row = |node: &&NodeStatus| {
        [node.name.clone(), state_name(node.state), node.shards.to_string(), note(node)]
    };
    table(&Vec::from_iter([head].into_iter().chain(nodes.iter().map(row))))
}

fn note(node: &NodeStatus) -> String {
    let fault = node.fault.zip(node.fault_seconds).filter(|_| node.dead_seconds.is_none());
    let notes = [
        fault.map(|(fault, seconds)| format!("{fault} for {}", time(seconds as f64))),
        node.dead_seconds.map(|seconds| format!("dead for {}", time(seconds as f64))),
        node.maintenance_seconds.map(|left| format!("maintenance ends in {}", time(left as f64))),
        node.behind.then(|| "may lack slivers".into()),
        (node.leaving && node.state == NodeState::Dead).then(|| "leaving".into()),
        (node.unready_slices > 0).then(|| format!("{} slices unready", node.unready_slices)),
    ];
    notes.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

pub fn state_name(state: NodeState) -> String {
    format!("{state:?}").to_lowercase()
}
