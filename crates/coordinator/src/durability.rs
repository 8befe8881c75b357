//! No upload is confirmed on a ledger that may lose commits. All else goes on, so that the archive
//! can be read and the ledger mended.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use ledger::UnsafeSetting;
use protocol::{RpcError, catalog::CheckDurable};

use crate::Coordinator;

impl Coordinator {
    /// Confirms uploads all the same, which spares a test of failover a third server. It is off
    /// since the nodes then notice a lost commit, and the fleet stops for a rebuild
    /// (`journal/unsafe-ledger.md`).
    pub fn allow_unsafe_ledger(&self) {
        self.allows_unsafe_ledger.store(true, Relaxed);
    }

    pub(crate) fn check_durable(&self, setting: Option<UnsafeSetting>) -> Result<(), RpcError> {
        match setting.filter(|_| !self.allows_unsafe_ledger.load(Relaxed)) {
            None => Ok(()),
            Some(why) => Err(RpcError::Unavailable(format!(
                "no upload is confirmed, since {why}; an operator must change that setting"
            ))),
        }
    }

    pub(crate) async fn refusal(
        self: Arc<Self>,
        _: CheckDurable,
    ) -> Result<Option<String>, RpcError> {
        let setting = self.current(|cache| cache.unsafe_setting()).await?;
        Ok(self.check_durable(setting).err().map(|why| why.to_string()))
    }

    pub(crate) fn durability_warning(&self) -> Option<String> {
        let why = self.ledger.cache().unsafe_setting()?;
        Some(match self.check_durable(Some(why)) {
            Ok(()) => format!("SHARDTIDE_UNSAFE_LEDGER lets uploads be confirmed, though {why}."),
            Err(_) => format!("Uploads are refused, since {why}. See docs/ledger.md."),
        })
    }
}
