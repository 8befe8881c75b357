//! Rewriting the blobs that were stored before the cluster encrypted. `journal/plain-blobs.md` says why so.
//!
//! The ledger knows how many plain bytes each lease has. A gateway takes one lease at a time, and uploads
//! anew each blob whose last plain stripe lies in it.

use serde::{Deserialize, Serialize};

use crate::{Blob, ContentId, Lease, SavedBlob, Session, StripeId, UploadId, call::calls};

calls! {
    380: TakePlainBlobs => Option<PlainBlobs>, Control;
    381: ReplacePlain => bool, Control;
}

/// The lease is the session's until that gives it back, or ends.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakePlainBlobs {
    pub session: Session,
    /// It is given out again later, if anything plain is left in it.
    pub gives_back: Option<Lease>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PlainBlobs {
    pub lease: Lease,
    /// Those that have a plain stripe in it.
    pub blobs: Vec<ContentId>,
    /// They share the repair rate.
    pub gateways: u32,
}

/// Gives a blob an upload's stripes, if it still has those that were read, and says whether it did.
/// It adds no hold, and ends no grace.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReplacePlain {
    pub read: SavedBlob,
    pub upload: UploadId,
    /// They are certified, and their data has hashed to the blob's ID.
    pub stripes: Vec<StripeId>,
}

impl Blob {
    pub fn last_plain_stripe(&self) -> Option<StripeId> {
        self.stripes.iter().rfind(|it| it.stripe.key().is_none()).map(|it| it.stripe.id)
    }

    pub fn is_encrypted(&self) -> bool {
        self.last_plain_stripe().is_none()
    }
}
