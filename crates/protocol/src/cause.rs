//! Why a gateway answers 503.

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
    /// This gateway has more work than it can take.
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
