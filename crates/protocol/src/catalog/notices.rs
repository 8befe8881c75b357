//! Edits that change nothing, and only leave notes of what a client is about to be told. Without those,
//! a request that has been held up could make the answer false.

use serde::{Deserialize, Serialize};

use super::{AddPart, Expect, Name, Object, Part};
use crate::{ContentId, MultipartId, SubtreeHasher, UploadId};

/// A gateway means to refuse a put or a completion for what the ledger has, with its bytes unread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseWrite {
    pub name: Name,
    pub size: Option<u64>,
    pub upload: Option<MultipartId>,
    /// The write's condition, if that is the reason.
    pub unmet: Option<Expect>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// No earlier try of the write has taken effect, and now none will.
    Stands,
    /// The condition is met by now.
    Lifted,
    /// A request with this one's ID has written the name.
    Written {
        object: Box<Object>,
        /// Otherwise this one may be a proxy's copy of that, or another call's.
        is_retry: bool,
    },
}

/// Gives a name's object if it has these bytes, for a client that will take its file for saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmObject {
    pub name: Name,
    pub blob: ContentId,
}

impl AddPart {
    /// Stands for a part's copy whose source a gateway has refused. The ledger refuses it too.
    pub fn refused_copy(multipart: MultipartId, number: u32, source: Name) -> AddPart {
        let (modified, subtrees) = (std::time::UNIX_EPOCH, SubtreeHasher::new(0, 0).finish());
        let (size, md5, checksum, stripes) = Default::default();
        let part = Part { number, size, modified, md5, checksum, subtrees, stripes, is_copy: true };
        let upload = UploadId { session: crate::Session(Default::default()), serial: 0 };
        AddPart {
            multipart,
            part,
            upload,
            stripes: vec![],
            copy_of: Some(source),
            uncertified: vec![],
            meant_for: None,
        }
    }

    /// Every real copy has an MD5.
    pub fn is_refused_copy(&self) -> bool {
        self.copy_of.is_some() && self.part.md5.is_none()
    }
}
