//! Proof that a commit number came from a ledger.
//!
//! A number that the ledger lacks stops it (rule 6), so a node must not be able to make one up.
//! Whoever tells a node of a commit seals the number, and the node only passes the seal on.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::{ClusterId, CommitNumber, Secrets};

/// A MAC. It is short, since a node's disk keeps room for many, and a guess takes a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal([u8; 8]);

/// Makes and checks seals, given the join secrets.
pub struct SealKeys(Vec<[u8; 32]>);

impl SealKeys {
    pub fn new(secrets: &Secrets) -> SealKeys {
        SealKeys(secrets.accepted().iter().map(|it| it.derive("shardtide 1 commit seal")).collect())
    }

    pub fn seal(&self, cluster: ClusterId, number: CommitNumber) -> Seal {
        self.seal_bytes(cluster, &number.0.to_le_bytes())
    }

    pub fn made(&self, seal: Option<Seal>, cluster: ClusterId, number: CommitNumber) -> bool {
        self.made_of_bytes(seal, cluster, &number.0.to_le_bytes())
    }

    /// For anything else that nodes pass on. Its bytes must begin with a label longer than a number.
    pub(crate) fn seal_bytes(&self, cluster: ClusterId, bytes: &[u8]) -> Seal {
        mac(&self.0[0], cluster, bytes)
    }

    pub(crate) fn made_of_bytes(
        &self,
        seal: Option<Seal>,
        cluster: ClusterId,
        bytes: &[u8],
    ) -> bool {
        let Some(seal) = seal else { return false };
        self.0.iter().any(|key| mac(key, cluster, bytes).0.ct_eq(&seal.0).into())
    }
}

fn mac(key: &[u8; 32], cluster: ClusterId, bytes: &[u8]) -> Seal {
    let mac = blake3::Hasher::new_keyed(key).update(&cluster.0).update(bytes).finalize();
    Seal(*mac.as_bytes().first_chunk().expect("32 bytes"))
}
