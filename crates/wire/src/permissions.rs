//! Who may make which call. The join secret opens them all, and a node's own secret only those that
//! are named here.

use std::sync::Arc;

use protocol::{Party, RpcError, Serial};

/// The calls that a server opens to nodes with secrets of their own. By default there are none.
#[derive(Clone)]
pub struct ForNodes {
    /// The kinds of call for a node whose secret works.
    pub working: &'static [u16],
    /// Those for any node, even one that is new or has retired. Their handlers must check the caller.
    pub any: &'static [u16],
    /// Asked at every call, so that a secret's end doesn't wait for a connection's.
    pub is_working: Arc<dyn Fn(Serial) -> bool + Send + Sync>,
}

impl Default for ForNodes {
    fn default() -> ForNodes {
        ForNodes { working: &[], any: &[], is_working: Arc::new(|_| false) }
    }
}

impl ForNodes {
    pub(crate) fn is_member(&self, caller: &Party) -> bool {
        caller.serial().is_none_or(|serial| (self.is_working)(serial))
    }

    pub(crate) fn check(&self, caller: &Party, is_member: bool, kind: u16) -> Result<(), RpcError> {
        match self.working.contains(&kind) {
            _ if *caller == Party::Cluster || self.any.contains(&kind) => Ok(()),
            true if is_member => Ok(()),
            true => Err(RpcError::unavailable("the caller is not known as a working node")),
            false => Err(RpcError::invalid("a node's secret doesn't open this call")),
        }
    }
}
