//! A client may give an ETag that the cluster can't check, such as that of another cluster's upload in parts.

use serde::{Deserialize, Serialize};

use super::{Name, Object};
use crate::{ContentId, call::calls};

calls! {
    490: IsEtagTaken => bool, Control;
}

/// Even a busy cluster reads this much back for an MD5 before a client takes its request for stalled.
const MOST_CHECKED: u64 = 256 << 20;

impl Object {
    /// Whether such an ETag is checked against the bytes when a client gives it.
    pub fn is_etag_checked(etag: &str, size: u64) -> bool {
        !etag.contains('-') && size <= MOST_CHECKED
    }

    /// It has the form that S3's clients know not to be an MD5.
    pub fn etag_from(id: ContentId) -> String {
        format!("{}-1", &id.to_string()[..32])
    }

    /// Its own, unless the key's `last` value has that with other bytes. A gateway asks about a given one
    /// before the edit, so another may have come in between, or may have been given this one in advance.
    pub(super) fn etag_after(&self, last: Option<&Object>) -> String {
        match last.filter(|it| it.etag.eq_ignore_ascii_case(&self.etag) && it.blob != self.blob) {
            Some(last)
                if [self, last].iter().any(|it| !Object::is_etag_checked(&it.etag, it.size)) =>
            {
                let hash = blake3::keyed_hash(&self.blob.0, last.etag.as_bytes());
                Object::etag_from(ContentId(hash.into()))
            }
            _ => self.etag.clone(),
        }
    }
}

/// Whether the key is known to have had this ETag with other bytes. From version 12.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsEtagTaken {
    pub name: Name,
    pub etag: String,
    pub blob: ContentId,
}

impl IsEtagTaken {
    pub fn clashes_with(&self, earlier: &Object) -> bool {
        earlier.etag.eq_ignore_ascii_case(&self.etag) && earlier.blob != self.blob
    }
}
