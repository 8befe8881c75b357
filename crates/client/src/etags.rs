//! ETags that a client has given, and that nobody can check.

use protocol::catalog::IsEtagTaken;

use crate::{Client, Result};

impl Client {
    pub async fn is_etag_taken(&self, claim: &IsEtagTaken) -> Result<bool> {
        self.call_with_retries(claim).await
    }
}
