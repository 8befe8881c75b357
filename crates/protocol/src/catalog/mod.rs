//! What refers to blobs: holds, names in buckets, and uploads that come in parts.

mod calls;
mod class;
mod order;
mod permission;
mod records;
mod undelete;
mod versions;

pub use calls::*;
pub use class::*;
pub use order::*;
pub use permission::Permitted;
pub use records::*;
pub use undelete::*;
pub use versions::*;
