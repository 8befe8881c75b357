//! What refers to blobs: holds, names in buckets, and uploads that come in parts.

mod calls;
mod order;
mod records;

pub use calls::*;
pub use order::*;
pub use records::*;
