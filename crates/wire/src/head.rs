//! How calls and replies become bytes: [postcard], which is the fields in order and nothing else.
//!
//! Only programs of one version talk, so a message need not be able to grow as a
//! [stored record](protocol::encoding) must. That would cost two allocations for each struct.
//!
//! Postcard limits neither nesting nor a list's length, except by the bytes that they take. So no
//! message may contain itself, or a list of things that have no fields.

use serde::{Serialize, de::DeserializeOwned};

/// Enough for those that an upload or a read makes a thousand of.
const USUAL_LEN: usize = 128;

pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    postcard::to_extend(message, Vec::with_capacity(USUAL_LEN)).expect("plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(bytes)
}
