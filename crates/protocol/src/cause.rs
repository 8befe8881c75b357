//! Why a gateway answers 503.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What is in the way of a request that may work later, or through another gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    /// No coordinator answered, or they refused, as they do without the ledger.
    Coordinator,
    /// Too many storage nodes failed.
    Nodes,
    /// The fleet has no room.
    Full,
    /// The cluster, or this gateway, has more work than it can take.
    Overload,
    /// Anything else, such as a race with another request.
    Other,
}

impl Cause {
    pub const ALL: [Cause; 5] =
        [Self::Coordinator, Self::Nodes, Self::Full, Self::Overload, Self::Other];

    pub fn label(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Nodes => "nodes",
            Self::Full => "full",
            Self::Overload => "overload",
            Self::Other => "other",
        }
    }
}

/// Where work waits longest while a gateway sheds load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    GatewayMemory,
    GatewayProcessors,
    /// Between the gateway and the nodes.
    Network,
    NodeProcessors,
    Disks,
    /// Any of the last three. Only uploads that are being acknowledged tell them apart.
    Nodes,
    Ledger,
}

impl Bottleneck {
    pub const ALL: [Bottleneck; 7] = [
        Self::GatewayMemory,
        Self::GatewayProcessors,
        Self::Network,
        Self::NodeProcessors,
        Self::Disks,
        Self::Nodes,
        Self::Ledger,
    ];

    pub fn label(self) -> &'static str {
        match self {
            Self::GatewayMemory => "gateway_memory",
            Self::GatewayProcessors => "gateway_processors",
            Self::Network => "network",
            Self::NodeProcessors => "node_processors",
            Self::Disks => "disks",
            Self::Nodes => "nodes",
            Self::Ledger => "ledger",
        }
    }
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::GatewayMemory => "the gateway's memory",
            Self::GatewayProcessors => "the gateway's processors",
            Self::Network => "the network to the nodes",
            Self::NodeProcessors => "the nodes' processors",
            Self::Disks => "the nodes' disks",
            Self::Nodes => "the nodes, or the network to them",
            Self::Ledger => "the ledger",
        })
    }
}
