//! A client may give an ETag that the cluster can't check, such as that of another cluster's upload in parts.

use serde::{Deserialize, Serialize};

use super::{Name, Object};
use crate::{ContentId, call::calls};

calls! {
    490: IsEtagTaken => bool, Control;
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
