//! What keeps a stripe live.

use protocol::{ContentId, MultipartId, PieceId, Session, UploadId};

use crate::{Error, Result};

/// Each live stripe has exactly one: first its upload, perhaps a multipart upload, and then its blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Upload(UploadId),
    Blob(ContentId),
    Multipart(MultipartId),
    /// Ledger recovery found it in several blobs, and could not copy it. It is never dropped.
    Nobody,
    /// A piece of a snapshot of the catalog.
    Snapshot(PieceId),
}

impl From<UploadId> for Owner {
    fn from(upload: UploadId) -> Owner {
        Owner::Upload(upload)
    }
}

impl Owner {
    /// The same in every version. It sorts a session's uploads together.
    pub(crate) fn key(self) -> Vec<u8> {
        match self {
            Owner::Upload(UploadId { session, serial }) => {
                [&[0][..], &session.0.to_be_bytes(), &serial.to_be_bytes()].concat()
            }
            Owner::Blob(id) => [&[1][..], &id.0].concat(),
            Owner::Multipart(id) => [&[2][..], &id.0].concat(),
            Owner::Nobody => vec![3],
            Owner::Snapshot(id) => [&[4][..], &id.0].concat(),
        }
    }

    pub(crate) fn from_key(key: &[u8]) -> Result<Owner> {
        let upload = |id| {
            let both = u128::from_be_bytes(id);
            Owner::Upload(UploadId { session: Session((both >> 64) as u64), serial: both as u64 })
        };
        let owner = match key {
            [0, id @ ..] => id.try_into().ok().map(upload),
            [1, id @ ..] => id.try_into().ok().map(|id| Owner::Blob(ContentId(id))),
            [2, id @ ..] => id.try_into().ok().map(|id| Owner::Multipart(MultipartId(id))),
            [3] => Some(Owner::Nobody),
            [4, id @ ..] => id.try_into().ok().map(|id| Owner::Snapshot(PieceId(id))),
            _ => None,
        };
        owner.ok_or_else(|| Error::Unusable("a stripe has an unknown kind of owner".into()))
    }
}
