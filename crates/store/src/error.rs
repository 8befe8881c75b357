//! What can go wrong.

use std::{io, sync::Arc};

use protocol::{ClusterId, StripeId};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("the data directory is in use by another process")]
    InUse,
    #[error("the data directory belongs to {0}")]
    OtherNode(String),
    #[error("the data directory belongs to another cluster, {0}")]
    OtherCluster(ClusterId),
    #[error("no more high-water marks can be stored until a coordinator has checked them")]
    TooManyMarks,
    #[error("the data directory is from Shardtide 0.1, whose format this version can't read")]
    FromFirstRelease,
    #[error("the data directory has format version {0}, which this program doesn't know")]
    UnknownVersion(u32),
    #[error(transparent)]
    Upgraded(#[from] protocol::upgrade::Mismatch),
    #[error(
        "the data directory has lost its identity, or the disk's reads are at fault; if they aren't, \
         empty it, and the node will heal"
    )]
    NoIdentity,
    #[error("stripe {0} is already held with another root")]
    OtherRoot(StripeId),
    #[error("a sliver of {0} bytes is too large to store")]
    TooLarge(usize),
    #[error("the data directory has been moved, unmounted or covered, so a restart won't find it")]
    OutOfPlace,
    #[error("its upload has been abandoned")]
    Withdrawn,
    #[error("the disk is full")]
    Full,
    #[error("the disk failed: {0}")]
    Disk(Arc<io::Error>),
    #[error("the store's writer has stopped")]
    Stopped,
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        if is_full(&error) { Error::Full } else { Error::Disk(Arc::new(error)) }
    }
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
