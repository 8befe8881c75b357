//! Answers for people and scripts. Their JSON is part of the interface.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Certificate, ClusterId, ContentId, Epoch, Grant, PublicKey, Role, Scope, fixity::Date,
    fleet::Fault, fleet::Profile, processes::ProcessStatus, rights::after,
};

/// The answer to an upload.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Saved {
    pub id: ContentId,
    pub size: u64,
    pub certificate: Certificate,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub epoch: Epoch,
    pub changing: bool,
    pub shards: usize,
    pub tolerate: usize,
    /// `grid` or `redstuff`.
    pub code: String,
    /// On the grid, the shards in a column.
    pub grid_column: Option<u16>,
    /// How many more nodes, the worst ones, can fail within f.
    pub nodes_can_fail: usize,
    /// How many more shards can fail within f in the worst volume; negative beyond it.
    pub margin_shards: i64,
    pub blobs: u64,
    pub bytes: u64,
    /// How full the fleet is, from 0 to 1: the fullest node, leaving out those with f shards.
    pub fill: f64,
    /// The fill from which new uploads are refused.
    pub refuse_uploads_at: f64,
    pub cluster: ClusterId,
    /// The keys that have signed this cluster's certificates, the one in use last.
    pub public_keys: Vec<PublicKey>,
    pub repair_rate: u64,
    pub change: Option<Progress>,
    /// Until a change starts on schedule, if there is a schedule.
    pub next_change_seconds: Option<u64>,
    /// The most recent changes, oldest first, with the one that is running.
    pub changes: Vec<PastChange>,
    /// The machines that have retired nodes.
    pub unplug: Vec<Machine>,
    /// Some of the blobs that too few working nodes have. `fsck` counts them all.
    pub lost_blobs: Vec<ContentId>,
    /// What an operator should know, in whole sentences.
    pub warnings: Vec<String>,
    /// Warnings about secrets: nodes that have the join secret, and dead ones whose own still work.
    #[serde(default)]
    pub secret_warnings: Vec<String>,
    /// The gateways, the coordinators and the ledger's standbys.
    pub processes: Vec<ProcessStatus>,
    pub nodes: Vec<NodeStatus>,
    /// Nodes that a rebuild of the ledger has left out. Their secrets can join until they are retired.
    #[serde(default)]
    pub left_out: Vec<String>,
    /// Those of `warnings` that are about the next change.
    #[serde(default)]
    pub plan_warnings: Vec<String>,
    /// The changes that it takes to read every sliver back.
    #[serde(default)]
    pub read_back_turns: u16,
    /// The cluster is only for timing, and may have more turns than are safe.
    #[serde(default)]
    pub scale_model: bool,
    /// Where those of `left_out` were, as far as that is known.
    #[serde(default)]
    pub left_out_at: Vec<NodePlace>,
    /// Of the newest snapshot of the catalog. A cluster takes its first when it is a day old.
    #[serde(default)]
    pub snapshot_age_seconds: Option<u64>,
    /// What the live stripes that are not encrypted take on the nodes. It is null until the cluster encrypts.
    #[serde(default)]
    pub plain_bytes: Option<u64>,
    /// The setting `rewrite-plain`.
    #[serde(default)]
    pub rewrites_plain: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodePlace {
    pub name: String,
    pub address: String,
    pub domain: String,
}

impl From<Profile> for NodePlace {
    fn from(Profile { name, address, domain, .. }: Profile) -> NodePlace {
        NodePlace { name, address, domain }
    }
}

impl NodePlace {
    pub fn host(&self) -> &str {
        host_of(&self.address)
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// How far a change has come.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub elapsed_seconds: f64,
    pub bound_seconds: f64,
    /// At the rate observed so far.
    pub left_seconds: f64,
    /// If every node reached the repair rate. When that is much less, a higher rate won't help.
    pub left_at_full_rate_seconds: f64,
    /// As planned.
    pub total_bytes: u64,
    pub left_bytes: u64,
    /// The part of `left_bytes` that no live node has.
    pub left_to_rebuild_bytes: u64,
    /// These two include missed writes, and start again for a node that restarts.
    pub copied_bytes: u64,
    pub rebuilt_bytes: u64,
    /// More than f shards have failed, so it can't finish without an operator.
    pub blocked: bool,
    /// It has passed its bound.
    pub late: bool,
    pub waiting_for: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PastChange {
    pub epoch: Epoch,
    pub began_seconds_ago: f64,
    /// Null while it runs, and for good if it was superseded.
    pub took_seconds: Option<f64>,
    pub bound_seconds: f64,
    /// The nodes that were not ready when it finished. Their predecessors kept their copies.
    pub gave_up_on: Vec<String>,
    /// As planned.
    pub move_bytes: u64,
    pub rebuild_bytes: u64,
}

/// The nodes whose addresses name one host.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Machine {
    pub host: String,
    pub retired: Vec<String>,
    /// Above zero if it has another node, a gateway, a coordinator or a server of the ledger. If not, the whole machine is safe to unplug.
    pub in_use: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub name: String,
    pub state: NodeState,
    /// The most that it holds of any one stripe.
    pub shards: usize,
    pub stored_bytes: u64,
    pub capacity: u64,
    /// The part of `stored_bytes` that is waiting to be deleted.
    pub condemned_bytes: u64,
    /// What it could still store. Like `fill`, it is null until the node has said.
    pub free_bytes: Option<u64>,
    /// From 0 to 1: what it has to keep, over what it stores and could still store.
    pub fill: Option<f64>,
    pub domain: String,
    pub address: String,
    /// Its slices that it has not yet reported complete.
    pub unready_slices: usize,
    /// It has been told to retire.
    pub leaving: bool,
    /// What is wrong with it, if anything.
    pub fault: Option<Fault>,
    /// How long that has lasted, not counting a partition.
    pub fault_seconds: Option<u64>,
    /// It lacks slivers that no other node has for it, or has yet to find out: it has just
    /// restarted, or is still loading its live sets. It counts against f until it has healed.
    pub behind: bool,
    /// How long it has counted as gone, retired or not.
    pub dead_seconds: Option<u64>,
    /// How much longer it may be away without being replaced.
    pub maintenance_seconds: Option<u64>,
    /// Its program's release and commit, once it has said.
    #[serde(default)]
    pub version: Option<String>,
    /// Its disk has never held plain bytes or the join secret, so it may leave without being erased.
    #[serde(default)]
    pub unreadable: bool,
    #[serde(default)]
    pub drive: Option<crate::fleet::Drive>,
}

impl NodeStatus {
    pub fn host(&self) -> &str {
        host_of(&self.address)
    }

    /// It has a fault, and somebody should still care. It may have been replaced already.
    pub fn is_sick(&self) -> bool {
        self.fault.is_some() && self.state != NodeState::Retired
    }

    /// Retired, and silent for so long that it must have been carried away.
    pub fn is_history(&self) -> bool {
        const WEEK: u64 = 7 * 24 * 3600;
        self.state == NodeState::Retired && self.dead_seconds > Some(WEEK)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Joining,
    Active,
    Retiring,
    /// Safe to unplug.
    Retired,
    Dead,
}

/// What the next change would do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Forecast {
    /// To be copied from living nodes.
    pub move_bytes: u64,
    /// To be rebuilt, since no living node has them.
    pub rebuild_bytes: u64,
    /// What all nodes together receive to rebuild those, and what they read from their disks.
    pub rebuild_network_bytes: u64,
    pub rebuild_read_bytes: u64,
    /// At the repair rate or the disks' rate, whichever is less.
    pub bound_seconds: f64,
    /// What the change would leave wrong, and why it may not have finished when the next is due.
    pub warning: Option<String>,
    /// Bytes a second that each node may spend on it.
    pub repair_rate: u64,
    /// Bytes a second that the slower disks have been seen to deliver to repair.
    pub disk_rate: Option<u64>,
    pub moved_slices: usize,
    pub joining: Vec<String>,
    pub leaving: Vec<String>,
    /// The change reads back one part in this many of what stays.
    pub read_back_turns: u16,
    /// The most that the bound can grow to, if so much rot is found that everything has to be read.
    pub bound_with_rot_seconds: f64,
    /// What the fullest disk reads and writes in a year, with such a change in every epoch, and with
    /// the scrub. Editors' uploads and reads come on top.
    pub yearly_read_bytes: u64,
    pub yearly_written_bytes: u64,
    /// How full the fleet gets, from 0 to 1, if the change takes its bound and uploads go on as in the
    /// last week.
    #[serde(default)]
    pub fill_at_bound: Option<f64>,
}

/// How much the nodes have of one blob.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BlobHealth {
    pub shards: usize,
    /// How many readable shards it takes to read a stripe.
    pub needed: usize,
    pub stripes: Vec<StripeHealth>,
    /// With `read`, the stripes from `from` up to this one have just been read on n − f shards each.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_to: Option<usize>,
}

impl BlobHealth {
    pub fn is_readable(&self) -> bool {
        self.stripes.iter().all(|stripe| stripe.readable >= self.needed)
    }

    /// Whether it would outlast the loss of f more shards: n − f is halfway from n − 2f to n.
    pub fn is_safe(&self) -> bool {
        self.stripes.iter().all(|stripe| 2 * stripe.readable >= self.shards + self.needed)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct StripeHealth {
    /// Shards whose holder has both slivers.
    pub complete: usize,
    /// Shards whose primary sliver is with their holder, or with an earlier one.
    pub readable: usize,
}

/// The epoch whose change has begun.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Advanced {
    pub epoch: Epoch,
    /// That change's, unless the ledger failed just after it began.
    #[serde(default)]
    pub bound_seconds: Option<f64>,
}

/// The answer to a retirement, or to its undoing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Retired {
    pub names: Vec<String>,
    pub undo: bool,
    /// That of the next change's plan, if one could be made in a few seconds.
    #[serde(default)]
    pub warning: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettingValue {
    /// As for the coordinator's flag of that name, such as `30s`, `never` or `50MB`.
    pub value: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ChangedSetting {
    pub name: String,
    pub value: String,
    /// If it is in force, but too few nodes have stored it for it to outlive the ledger.
    pub warning: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct SetRepairRate {
    /// With none, it is derived for each change, so that the bound fits the epoch.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub bytes_per_second: Option<u64>,
}

/// Asks for a token. A field that is misspelled must not leave it without its limits.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    pub name: String,
    pub role: Role,
    /// With none it covers every bucket and every blob.
    #[serde(default)]
    pub scopes: Vec<Scope>,
    #[serde(default)]
    pub expires_in_seconds: Option<u64>,
    /// How long it may lock a version for compliance. Without this, only as long as the bucket's default does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub longest_lock_seconds: Option<u64>,
    /// It also has what these allow. For nothing else, give it the role `none`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// Limits it and its links to these, such as `10.2.0.0/16`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub networks: Vec<crate::AddressRange>,
    /// Refuses the links and forms that its key signs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_links: bool,
}

impl NewToken {
    pub fn grant(self, now: Date) -> Grant {
        let NewToken {
            name,
            role,
            scopes,
            expires_in_seconds,
            longest_lock_seconds,
            groups,
            networks,
            no_links,
        } = self;
        Grant {
            scopes,
            expires: expires_in_seconds.map(|it| after(now, it)),
            groups: BTreeSet::from_iter(groups).into_iter().collect(),
            longest_lock_seconds,
            networks,
            no_links,
            ..Grant::new(name, role)
        }
    }
}

/// A new token. It can't be shown again.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Created {
    pub token: String,
    #[serde(default)]
    pub scopes: Vec<Scope>,
    #[serde(default)]
    pub expires: Option<Date>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Revoked {
    pub revoked: String,
}
