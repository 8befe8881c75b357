//! A stripe: the piece of a blob that is coded as one matrix.

use serde::{Deserialize, Serialize};

use crate::{Root, StripeId};

/// All that is needed to find, decode and verify a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stripe {
    pub id: StripeId,
    pub root: Root,
    /// Bytes of the blob.
    pub data_len: u32,
    /// Bytes of the blob's manifest, which only its last stripe carries.
    pub manifest_len: u32,
}
