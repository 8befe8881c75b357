//! How a node with a secret of its own shows who it is.

use std::{fmt, num::ParseIntError, str::FromStr};

use ed25519_dalek::{Signature, Signer, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, Secret};

/// Tells a node's secret from all others, also from those made for the same name. It stays the same
/// when the join secret changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial {
    /// When it was made, in seconds since 1970. That only puts serials in order: none expires.
    pub date: u64,
    pub random: u64,
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:016x}", self.date, self.random)
    }
}

impl FromStr for Serial {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Serial, ParseIntError> {
        let (date, random) = text.split_once('-').unwrap_or_default();
        Ok(Serial { date: date.parse()?, random: u64::from_str_radix(random, 16)? })
    }
}

/// Whom a node's secret was made for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub name: String,
    pub serial: Serial,
}

impl NodeIdentity {
    pub const LONGEST_NAME: usize = 512;

    pub(crate) fn canonical(&self) -> Vec<u8> {
        let Serial { date, random } = self.serial;
        [&date.to_le_bytes(), &random.to_le_bytes(), self.name.as_bytes()].concat()
    }
}

/// The join secret's signature that a TLS key is this node's. It is no secret, and is of no use
/// without the private key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub node: NodeIdentity,
    #[serde(with = "serde_bytes")]
    pub signature: Vec<u8>,
}

/// The same key signs TLS 1.3 handshakes, and those messages begin with 64 spaces.
fn message(node: &NodeIdentity, key: PublicKey) -> Vec<u8> {
    [&b"shardtide 1 node pass"[..], &key.0, &node.canonical()].concat()
}

impl Pass {
    pub(crate) fn sign(node: NodeIdentity, key: PublicKey, join_secret: &Secret) -> Pass {
        let signature = join_secret.link_key().sign(&message(&node, key)).to_bytes().into();
        Pass { node, signature }
    }

    /// Whether one of the cluster's keys has signed it for the holder of `key`.
    pub fn is_for(&self, key: PublicKey, cluster_keys: &[PublicKey]) -> bool {
        let Ok(signature) = Signature::from_slice(&self.signature) else { return false };
        let message = message(&self.node, key);
        let mut signers = cluster_keys.iter().flat_map(|it| VerifyingKey::from_bytes(&it.0));
        signers.any(|signer| signer.verify_strict(&message, &signature).is_ok())
    }
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Party {
    /// Any holder of the join secret.
    Cluster,
    /// A node with a secret of its own, which may have ended.
    Node(NodeIdentity),
}

impl Party {
    pub fn serial(&self) -> Option<Serial> {
        match self {
            Party::Cluster => None,
            Party::Node(node) => Some(node.serial),
        }
    }

    /// Whether it may act as the node whose secret has this serial. With none, only the join secret may.
    pub fn may_act_as(&self, serial: Option<Serial>) -> bool {
        self.serial().is_none_or(|own| Some(own) == serial)
    }

    pub fn may_be_called(&self, name: &str) -> bool {
        match self {
            Party::Cluster => true,
            Party::Node(node) => node.name == name,
        }
    }
}
