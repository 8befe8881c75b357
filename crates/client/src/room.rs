//! Refusing an upload that a quota would refuse at its end, before its bytes are sent.

use protocol::{MultipartId, catalog::Name, usage::CheckRoom};
use telemetry::RequestContext;

use crate::{Client, Result};

impl Client {
    /// It asks nobody unless the current request's token or the bucket has a quota.
    pub async fn check_room(
        &self,
        name: &Name,
        size: u64,
        upload: Option<MultipartId>,
    ) -> Result<()> {
        let token = RequestContext::current_token();
        if self.view()?.access.limited_accounts(token, Some(name)).is_empty() {
            return Ok(());
        }
        Ok(self.call_with_retries(&CheckRoom { token, name: name.clone(), size, upload }).await??)
    }
}
