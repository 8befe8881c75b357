//! How calls and replies become bytes.
//!
//! Programs of one version use [postcard], which is the fields in order and nothing else. Those of two
//! use the [encoding of stored records](protocol::encoding), in which a message can gain fields. That
//! costs two allocations for each struct, but only during an upgrade.
//!
//! Postcard limits neither nesting nor a list's length, except by the bytes that they take. So no
//! message may contain itself, or a list of things that have no fields.

use protocol::encoding;
use serde::{Serialize, de::DeserializeOwned};

/// Enough for those that an upload or a read makes a thousand of.
const USUAL_LEN: usize = 128;

pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    postcard::to_extend(message, Vec::with_capacity(USUAL_LEN)).expect("plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(bytes)
}

/// That of all the heads on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Exact,
    Extensible,
}

impl Encoding {
    pub fn encode<T: Serialize>(self, message: &T) -> Vec<u8> {
        match self {
            Encoding::Exact => encode(message),
            Encoding::Extensible => encoding::encode(message),
        }
    }

    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, String> {
        match self {
            Encoding::Exact => decode(bytes).map_err(|why| why.to_string()),
            Encoding::Extensible => encoding::decode(bytes).map_err(|why| why.to_string()),
        }
    }
}

/// A call is encoded before it is known which program will get it, and may be sent again to another.
pub(crate) type MakeExtensible = fn(&[u8]) -> Option<Vec<u8>>;

pub(crate) fn make_extensible<T: Serialize + DeserializeOwned>(exact: &[u8]) -> Option<Vec<u8>> {
    Some(encoding::encode(&decode::<T>(exact).ok()?))
}
