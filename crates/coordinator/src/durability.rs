//! No upload is confirmed on a ledger that may lose commits. All else goes on, so that the archive
//! can be read and the ledger mended.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use ledger::UnsafeSetting;
use protocol::{RpcError, catalog::CheckDurable};
use tokio::time::Instant;

use crate::Coordinator;

/// Before 5.0 it sets `*` in every failover, until its next round. By default that is within 10 s.
const PATRONI_CHOOSES_WITHIN: Duration = Duration::from_secs(15);

impl Coordinator {
    /// Confirms uploads all the same, which spares a test of failover a third server. It is off
    /// since the nodes then notice a lost commit, and the fleet stops for a rebuild
    /// (`journal/unsafe-ledger.md`).
    pub fn allow_unsafe_ledger(&self) {
        self.allows_unsafe_ledger.store(true, Relaxed);
    }

    /// Replaces what `status` says of them.
    pub fn warn_of_ledger_machines(&self, warnings: Vec<String>) {
        *self.ledger_machine_warnings.lock() = warnings;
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
        self.lasting_refusal(setting)
    }

    /// Why a gateway should refuse uploads at once. It fails for what they should wait out.
    pub(crate) fn lasting_refusal(
        &self,
        setting: Option<UnsafeSetting>,
    ) -> Result<Option<String>, RpcError> {
        let mut since = self.any_standby_since.lock();
        *since = (setting == Some(UnsafeSetting::AnyStandby))
            .then(|| since.unwrap_or_else(Instant::now));
        match self.check_durable(setting) {
            Err(why) if since.is_some_and(|it| it.elapsed() < PATRONI_CHOOSES_WITHIN) => Err(why),
            checked => Ok(checked.err().map(|why| why.to_string())),
        }
    }

    pub(crate) fn durability_warning(&self) -> Option<String> {
        let why = self.ledger.cache().unsafe_setting()?;
        Some(match self.check_durable(Some(why)) {
            Ok(()) => format!("SHARDTIDE_UNSAFE_LEDGER lets uploads be confirmed, though {why}."),
            Err(_) => format!("Uploads are refused, since {why}. See docs/ledger.md."),
        })
    }
}
