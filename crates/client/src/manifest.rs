//! Reading a blob's manifest from the nodes, when no ledger knows of the blob.

use std::sync::Arc;

use protocol::{CertifiedStripe, Manifest, encoding, to_coordinator::View};

use crate::{Client, Error, Result};

impl Client {
    /// Goes by this view, for want of a coordinator to give one.
    pub fn assume(&self, view: View) {
        self.adopt(Some(view));
    }

    /// The manifest that a blob's last stripe carries.
    pub async fn manifest(self: &Arc<Self>, last: &CertifiedStripe) -> Result<Manifest> {
        let bytes = last.stripe.data_len as usize..last.stripe.body_len();
        let bytes = self.clone().read(*last, bytes).await?.concat();
        encoding::decode(&bytes).map_err(|error| Error::Invalid(error.to_string()))
    }
}
