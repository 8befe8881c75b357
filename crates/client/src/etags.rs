//! ETags that a client has given, and that nobody can check.

use protocol::{
    ClusterVersion,
    catalog::{CatalogError, GetObject, IsEtagTaken},
};

use crate::{Client, Error, Result};

impl Client {
    /// Before version 12 it compares only the key's current value.
    pub async fn is_etag_taken(&self, claim: &IsEtagTaken) -> Result<bool> {
        if self.has_version(ClusterVersion::V12)? {
            return self.call_with_retries(claim).await;
        }
        match self.ask_with_retries(&GetObject(claim.name.clone())).await {
            Err(Error::Denied(CatalogError::NoSuchKey | CatalogError::NoSuchBucket)) => Ok(false),
            found => Ok(claim.clashes_with(&found?.0)),
        }
    }
}
