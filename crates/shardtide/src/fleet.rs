//! An operator's commands for the fleet: `status`, `retire`, `repair-rate` and `fsck`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use protocol::{
    report::{Fsck, NodeState, NodeStatus, Status},
    to_coordinator::{Retire, SetRepairRate},
};
use reqwest::Method;

use crate::{
    api::Connection,
    epoch,
    output::{Output, size, table},
};

/// In a larger fleet, `status` lists only the nodes that something is happening to.
const SCREENFUL: usize = 50;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the epoch, the margin of safety and the nodes
    Status {
        /// List every node, however many there are
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Mark nodes, living or dead, to leave at the next epoch
    Retire {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Keep them after all
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Set what each node may spend a second on handoff and repair, also during a change
    RepairRate {
        /// Such as 50MB
        rate: ByteSize,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Have the nodes read and check all that they hold
    Fsck {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Status { all, output, cluster } => {
                let status = cluster.open()?.status().await?;
                output.show(&status, describe(&status, all))
            }
            Command::Retire { names, undo, output, cluster } => {
                let fate = if undo { "will stay" } else { "will leave at the next epoch" };
                let done = format!("{} {fate}.", names.join(", "));
                let retire = Retire { names, undo };
                cluster.open()?.tell(Method::POST, "/v1/nodes/retire", &retire).await?;
                output.show(&retire, done)
            }
            Command::RepairRate { rate, output, cluster } => {
                let set = SetRepairRate { bytes_per_second: rate.0 };
                cluster.open()?.tell(Method::PUT, "/v1/repair-rate", &set).await?;
                output.show(&set, format!("Each node repairs at up to {}/s.", size(rate.0)))
            }
            Command::Fsck { output, cluster } => {
                let found: Fsck = cluster.open()?.post("/v1/fsck", &()).await?;
                output.show(&found, describe_fsck(found))?;
                ensure!(found.degraded + found.unreadable == 0, "some blobs lack slivers");
                Ok(())
            }
        }
    }
}

pub fn describe_fsck(Fsck { blobs, degraded, unreadable }: Fsck) -> String {
    format!("{blobs} blobs checked: {degraded} degraded, {unreadable} unreadable.")
}

fn describe(status: &Status, all: bool) -> String {
    let Status { epoch, shards, tolerate, nodes_can_fail, margin_shards, nodes, .. } = status;
    let stage = status.change.as_ref().map_or("settled".into(), epoch::describe_progress);
    let stored = nodes.iter().map(|node| node.stored_bytes).sum();
    let mut census = BTreeMap::<_, usize>::new();
    nodes.iter().for_each(|node| *census.entry(node.state).or_default() += 1);
    let census: Vec<_> =
        census.into_iter().map(|(s, n)| format!("{n} {}", state_name(s))).collect();
    let key = status.public_keys.last().map(ToString::to_string).unwrap_or_default();

    let facts = [
        ("Epoch", format!("{epoch}, {stage}")),
        ("Blobs", format!("{}, {}; {} on disk", status.blobs, size(status.bytes), size(stored))),
        ("Nodes", census.join(", ")),
        ("Code", format!("{shards} shards, of which {tolerate} may fail")),
        ("Margin", format!("{nodes_can_fail} more nodes can fail, or {margin_shards} shards")),
        ("Repair", format!("up to {}/s a node", size(status.repair_rate))),
        ("Cluster", status.cluster.to_string()),
        ("Public key", key),
    ];
    let mut parts = vec![table(&facts.map(|(label, fact)| [label.into(), fact]))];
    parts.extend(status.warnings.iter().map(|warning| format!("Warning: {warning}\n")));

    let eventful = |node: &NodeStatus| match node.state {
        NodeState::Active => node.unready_slices > 0,
        state => state != NodeState::Retired,
    };
    let listed = nodes.iter().filter(|node| all || nodes.len() <= SCREENFUL || eventful(node));
    let mut listed: Vec<_> = listed.collect();
    // By length first, so that node-10 comes after node-9.
    listed.sort_by_key(|node| (node.name.len(), &node.name));
    if !listed.is_empty() {
        parts.push(node_table(&listed));
    }
    if listed.len() < nodes.len() {
        parts.push(format!("--all lists the other {} nodes.", nodes.len() - listed.len()));
    }
    parts.join("\n")
}

fn node_table(nodes: &[&NodeStatus]) -> String {
    let head = ["NODE", "STATE", "SHARDS", "UNREADY", "STORED", "CAPACITY", "DOMAIN", "ADDRESS"];
    let rows = nodes.iter().map(|node| {
        [
            node.name.clone(),
            state_name(node.state),
            node.shards.to_string(),
            node.unready_slices.to_string(),
            size(node.stored_bytes),
            size(node.capacity),
            node.domain.clone(),
            node.address.clone(),
        ]
    });
    table(&[head.map(String::from)].into_iter().chain(rows).collect::<Vec<_>>())
}

pub fn state_name(state: NodeState) -> String {
    format!("{state:?}").to_lowercase()
}
