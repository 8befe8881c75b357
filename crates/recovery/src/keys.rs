//! The [data keys](protocol::keys) of a ledger that is rebuilt: the backup's, and all that the nodes have.
//!
//! What a key that is missing has encrypted is not damaged, so no flag gives it up.

use anyhow::{Result, anyhow, ensure};
use protocol::{
    ClusterVersion, Secrets,
    fleet::Fleet,
    keys::{DataKeys, KeyId, LedgerKeys, NeededSecret, Unwrapper},
};

use crate::nodes::Nodes;

pub fn missing(key: KeyId) -> anyhow::Error {
    anyhow!(
        "nothing was given up: no secret in the file opens the data key {key}. Add a line with the \
         cluster's last join secret, or with a recovery key, and list every node"
    )
}

/// Fails if the secrets don't open one that the backup has used, or none at all. One that only nodes
/// have may never have been used, and stays on those.
pub fn recover(nodes: &Nodes, backup: Option<&Fleet>, secrets: &Secrets) -> Result<LedgerKeys> {
    let mut keys = backup.map(|it| it.data_keys.clone()).unwrap_or_default();
    let opened = keys.recover(&nodes.keys, &Unwrapper::new(secrets));
    let opened = opened.map_err(|NeededSecret(key)| missing(key))?;
    if let Some(key) = nodes.common_keys().first() {
        ensure!(opened.iter().next().is_some(), missing(*key));
    }
    Ok(keys)
}

pub fn open(keys: &LedgerKeys, secrets: &Secrets) -> DataKeys {
    DataKeys::of(&keys.all(), &Unwrapper::new(secrets))
}

/// A memo may be older than the keys beside it.
pub fn least_version(keys: &LedgerKeys) -> ClusterVersion {
    if keys.stored().is_empty() { ClusterVersion::default() } else { ClusterVersion::V13 }
}
