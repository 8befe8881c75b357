//! Whether the processes that are not storage nodes are running. This is for operators, and no
//! decision depends on it.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Bottleneck, Cause, ClusterVersion, call::calls};

calls! {
    30: Announce => (), Control;
    290: Register => Registered, Control;
    291: GetTargets => Vec<TargetGroup>, Control;
}

/// What every process tells every coordinator, now and then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    pub service: Service,
    pub name: String,
    pub version: String,
    /// Where it serves its metrics, as `HOST:PORT`.
    pub metrics: Option<String>,
    /// From a coordinator: where the ledger's machines serve theirs.
    pub ledger_metrics: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registered {
    /// Of the coordinator that answers.
    pub address: Option<String>,
    /// The addresses of all that have run in the last day, those that still do first.
    pub coordinators: Vec<String>,
    /// Those that have written to this ledger since the one that answers began. The ledger may be a
    /// copy or a backup, and the others still be running on the original.
    pub confirmed: Vec<String>,
    pub again_after: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Service {
    Node,
    Gateway,
    Coordinator,
}

impl Service {
    pub fn label(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Gateway => "gateway",
            Self::Coordinator => "coordinator",
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetTargets {}

/// In the form of Prometheus's HTTP service discovery.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TargetGroup {
    pub targets: Vec<String>,
    pub labels: BTreeMap<String, String>,
}

/// A gateway's heartbeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Announce {
    pub name: String,
    /// Drawn at each start, so that a heartbeat that arrives late doesn't undo a clean stop.
    pub run: u64,
    pub stopping: bool,
    /// Why it can't save uploads, if it can't.
    pub unready: Option<Cause>,
    /// Its machine's name and addresses, by any of which a node there may go.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// It is a gateway, and reaches enough working nodes to read every volume.
    #[serde(default)]
    pub can_read: bool,
    /// It is refusing transfers, for want of this.
    #[serde(default)]
    pub shedding: Option<Bottleneck>,
    /// Where other processes reach a coordinator.
    #[serde(default)]
    pub address: Option<String>,
    /// The newest that its program knows.
    #[serde(default)]
    pub newest_version: ClusterVersion,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProcessStatus {
    pub role: ProcessRole,
    pub name: String,
    pub state: ProcessState,
    /// Why a gateway that runs can't save uploads.
    pub unready: Option<Cause>,
    /// Since it was last heard. One that has been silent for a day is no longer listed.
    pub silent_seconds: u64,
    /// Its machine's name and addresses.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// It is a gateway that runs, and reaches enough working nodes to read every volume.
    #[serde(default)]
    pub can_read: bool,
    /// It is a gateway that is refusing transfers, since this is overloaded.
    #[serde(default)]
    pub shedding: Option<Bottleneck>,
    /// Where other processes reach a coordinator.
    #[serde(default)]
    pub address: Option<String>,
    /// Its program's release and commit, once it has said.
    #[serde(default)]
    pub version: Option<String>,
    /// The newest version of the cluster that its program knows.
    #[serde(default)]
    pub newest_version: ClusterVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ProcessRole {
    Gateway,
    Coordinator,
    /// A PostgreSQL server that streams from the ledger's primary.
    Standby,
}

impl ProcessRole {
    pub const ALL: [ProcessRole; 3] = [Self::Gateway, Self::Coordinator, Self::Standby];

    pub fn service(self) -> Option<Service> {
        match self {
            Self::Gateway => Some(Service::Gateway),
            Self::Coordinator => Some(Service::Coordinator),
            Self::Standby => None,
        }
    }

    pub fn label(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Coordinator => "coordinator",
            Self::Standby => "standby",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ProcessState {
    Running,
    /// It said that it was stopping.
    Stopped,
    /// It went silent without announcing that it was stopping.
    Dead,
}
