//! The data keys, with which all that nodes store is encrypted (rule 11). journal/encryption.md has the
//! design.
//!
//! A data key is random, and is stored only in [wraps](Wrap), each of which one secret opens. A set of
//! those is a [`Keyring`], and those only ever merge. The ledger has [one](LedgerKeys), and so has each node.

mod ledger_keys;
#[cfg(test)]
mod tests;
mod wrap;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

pub use ledger_keys::{KeyStatus, KeySummary, LedgerKeys, NeededSecret};
use serde::{Deserialize, Serialize};
pub use wrap::{Recipient, Unwrapper, Wrap};

use crate::{
    ClusterId,
    call::calls,
    cipher::Cipher,
    events::{Audited, EventKind},
};

calls! {
    // To nodes.
    210: StoreKeys => Keyring, Control;
    // To coordinators, from an operator who has the join secret.
    211: ChangeKeys => KeyStatus, Control;
    212: GetKeys => KeyStatus, Control;
}

/// The beginning of a hash of the key. So two ledgers that have parted don't give one ID to two keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(pub [u8; 6]);

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Orders the keys. New data gets the highest.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Rank {
    /// Rises when the recovery keys are ended. One of those opens the keys of its era, and earlier ones.
    pub era: u32,
    pub number: u32,
}

pub struct DataKey {
    id: KeyId,
    rank: Rank,
    bytes: [u8; 32],
}

impl DataKey {
    pub fn new(bytes: [u8; 32], rank: Rank) -> DataKey {
        let hash = blake3::derive_key("shardtide 1 data key ID", &bytes);
        DataKey { id: KeyId(*hash.first_chunk().expect("32 bytes")), rank, bytes }
    }

    pub fn id(&self) -> KeyId {
        self.id
    }

    /// Tells nothing of the key, or of the hash of other bytes.
    pub(crate) fn hash(&self, purpose: &str, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&blake3::derive_key(purpose, &self.bytes), bytes).into()
    }

    /// A random one. Two copies of a virtual machine may draw the same numbers, so something of what is
    /// to be encrypted goes into it too.
    pub(crate) fn salt(&self, of: &[u8]) -> [u8; 32] {
        self.hash("shardtide 1 salt", &[&rand::random::<[u8; 32]>()[..], of].concat())
    }

    pub(crate) fn cipher(&self, purpose: &str, salt: &[u8; 32]) -> Cipher {
        Cipher::new(&self.hash(purpose, salt))
    }
}

/// Says nothing against what is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is encrypted with the data key {0}, which no secret of this process opens")]
pub struct MissingKey(pub KeyId);

/// Those that a process has opened.
#[derive(Clone, Default)]
pub struct DataKeys(BTreeMap<KeyId, Arc<DataKey>>);

impl DataKeys {
    /// Adds all that these secrets open.
    pub fn open(&mut self, ring: &Keyring, secrets: &Unwrapper) {
        for wrap in ring.iter() {
            if !self.has(wrap.key) {
                self.0.extend(secrets.open(wrap).map(|key| (key.id, Arc::new(key))));
            }
        }
    }

    pub fn of(ring: &Keyring, secrets: &Unwrapper) -> DataKeys {
        let mut keys = DataKeys::default();
        keys.open(ring, secrets);
        keys
    }

    pub fn get(&self, id: KeyId) -> Result<&Arc<DataKey>, MissingKey> {
        self.0.get(&id).ok_or(MissingKey(id))
    }

    pub fn get_or_open(
        &mut self,
        id: KeyId,
        ring: &Keyring,
        secrets: &Unwrapper,
    ) -> Result<Arc<DataKey>, MissingKey> {
        if !self.has(id) {
            self.open(ring, secrets);
        }
        self.get(id).cloned()
    }

    pub fn has(&self, id: KeyId) -> bool {
        self.0.contains_key(&id)
    }

    /// Whether no other has a higher rank.
    pub fn is_newest(&self, id: KeyId) -> bool {
        self.get(id).is_ok_and(|key| self.iter().all(|it| it.rank <= key.rank))
    }

    pub fn iter(&self) -> impl Iterator<Item = &DataKey> {
        self.0.values().map(Arc::as_ref)
    }

    /// Whether one of these keys has made it. So nodes can add nothing.
    pub fn have_made(&self, wrap: &Wrap) -> bool {
        self.get(wrap.key).is_ok_and(|key| wrap.is_made_by(key))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keyring {
    wraps: BTreeSet<Wrap>,
}

impl Keyring {
    pub fn is_empty(&self) -> bool {
        self.wraps.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Wrap> {
        self.wraps.iter()
    }

    pub fn ids(&self) -> BTreeSet<KeyId> {
        self.iter().map(|it| it.key).collect()
    }

    pub fn includes(&self, other: &Keyring) -> bool {
        self.wraps.is_superset(&other.wraps)
    }

    pub fn merge(&mut self, other: &Keyring) {
        self.wraps.extend(other.iter());
    }

    pub fn only(&self, is_kept: impl Fn(&Wrap) -> bool) -> Keyring {
        Keyring { wraps: self.iter().copied().filter(is_kept).collect() }
    }
}

/// Has a node merge these into its own, and give all that it then has. It answers after the fsync.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoreKeys {
    pub cluster: ClusterId,
    /// The name of the node that is meant.
    pub node: String,
    pub ring: Keyring,
}

/// Is answered once the nodes have stored the result. To repeat one changes nothing. Nobody may rely on it
/// until [its commit](KeyStatus::as_of) has been confirmed, as an edit's is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ChangeKeys {
    /// Begins a data key, unless there is one above `after` already.
    Begin { after: Rank, ends_recovery_keys: bool },
    /// Wraps every key for a recovery key, and all later ones of this era. It does nothing in a later era.
    AddRecovery { to: Recipient, era: u32 },
}

impl Audited for ChangeKeys {
    fn command(&self) -> Option<(EventKind, String)> {
        let text = match self {
            ChangeKeys::Begin { ends_recovery_keys: false, .. } => "key new".into(),
            ChangeKeys::Begin { .. } => "key new --end-recovery-keys".into(),
            ChangeKeys::AddRecovery { to, .. } => {
                format!("key recovery, with the fingerprint {}", hex::encode(to.fingerprint()))
            }
        };
        Some((EventKind::Command, text))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetKeys {}
