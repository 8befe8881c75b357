//! The names of things, each a type of its own.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::StripeNumber;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        pub struct $name(pub $int);

        impl $name {
            pub fn index(self) -> usize {
                self.0 as usize
            }

            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// The period in which one committee serves. It rises at each switch; 0 is before the first.
    Epoch(u32);
    /// A point in the ledger's history. It rises by a random step with each transaction that
    /// changes something, so two histories that have parted share no later one.
    CommitNumber(u64);
    /// A node, as the ledger numbered it when it first joined.
    NodeId(u32);
    /// A group of stripes whose shards have the same holders.
    Volume(u16);
    /// One of the n places in a volume. Which sliver pair it holds differs by stripe.
    Shard(u16);
    /// One run of a node's process. What an earlier run says no longer counts.
    Incarnation(u32);
    /// One run of a gateway, drawn at random. Its leases and uploads end with it.
    Session(u64);
    /// A data directory, drawn at random when it is made. A copy of it has the same.
    DiskId(u32);
}

impl Incarnation {
    /// What a node is told that starts after it has retired. The ledger doesn't record that run.
    pub const RETIRED: Incarnation = Incarnation(u32::MAX);
}

/// One shard of one volume: the unit that a committee assigns and a change moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slice {
    pub volume: Volume,
    pub shard: Shard,
}

/// A stripe's name. It is never used for other bytes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct StripeId {
    pub volume: Volume,
    pub number: StripeNumber,
}

impl StripeId {
    pub fn slice(self, shard: Shard) -> Slice {
        Slice { volume: self.volume, shard }
    }
}

impl fmt::Display for StripeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.volume, self.number)
    }
}

/// An upload in progress, which owns its stripes until its blob is recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UploadId {
    pub session: Session,
    pub serial: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("expected {0} hexadecimal digits")]
pub struct BadHex(usize);

/// Fixed strings of bytes, which people and JSON see as lower-case hex.
macro_rules! digests {
    ($($(#[$doc:meta])* $name:ident($len:literal);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
        #[schema(value_type = String, pattern = "^[0-9a-f]+$")]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = BadHex;

            fn from_str(text: &str) -> Result<Self, BadHex> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| BadHex(2 * $len))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(from).map(Self)
                }
            }
        }
    )*};
}

digests! {
    /// The BLAKE3 hash of a blob's bytes.
    ContentId(32);
    /// The top of a stripe's hash tree.
    Root(32);
    /// Drawn at random when a cluster is created.
    ClusterId(16);
    /// An Ed25519 key that checks certificates.
    PublicKey(32);
    /// An upload that comes in parts.
    MultipartId(16);
    /// Tells an edit of the catalog from all others but its own retries.
    IdempotencyKey(16);
    /// One value of a name. Those of one name sort in the order in which they were written.
    VersionId(16);
    /// An HTTP or S3 request, as its answer and the gateway's log name it.
    RequestId(8);
    /// A place in the record of events: the ID of a row of edits, and an index in that row.
    EventCursor(20);
    /// A piece of a snapshot of the catalog, drawn at random.
    PieceId(16);
    /// A batch in the record of reads.
    BatchId(16);
    /// A presigned link: a short hash of its signature.
    LinkId(8);
}
