//! What refers to blobs: holds, names in buckets, and uploads that come in parts.

mod about;
mod calls;
mod class;
mod cors;
mod lifecycle;
mod lock;
mod notices;
mod order;
#[cfg(test)]
mod order_tests;
mod overlap;
mod parts;
mod permission;
mod purges;
mod records;
mod shown;
mod spells;
mod undelete;
mod versioning;
mod versions;
pub mod walk;

pub use about::About;
pub use calls::*;
pub use class::*;
pub use cors::*;
pub use lifecycle::*;
pub use lock::*;
pub use notices::*;
pub use order::*;
pub use overlap::*;
pub use parts::*;
pub use permission::Permitted;
pub use purges::*;
pub use records::*;
pub use shown::*;
pub use spells::*;
pub use undelete::*;
pub use versioning::*;
pub use versions::*;
