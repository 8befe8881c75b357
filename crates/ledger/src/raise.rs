//! What a ledger of an earlier release needs when this program opens it.

use std::time::Duration;

use protocol::ClusterVersion;

use crate::{Result, Txn};

impl Txn {
    /// For a cluster that was too old to roll, and so has been stopped as a whole.
    pub(crate) async fn raise_to_oldest_version(&mut self) -> Result<()> {
        if self.fleet().version < ClusterVersion::oldest() {
            self.fleet_mut().version = ClusterVersion::oldest();
            self.ask_for_least_grace().await?;
        }
        Ok(())
    }

    /// `last_used` is the ledger's time before this transaction. A cluster of version 12 needs this too,
    /// since `upgrade --finish` from 0.2.0 left both steps for later.
    pub(crate) async fn take_over_from_earlier_release(
        &mut self,
        last_used: Duration,
    ) -> Result<()> {
        let version = self.fleet().version;
        if version >= ClusterVersion::V13 {
            return Ok(());
        }
        // Release 0.2.0 didn't record which hidden versions it had let go.
        if version < ClusterVersion::oldest() || !self.has_noted_forgotten().await? {
            self.note_forgotten_unrecorded(last_used).await?;
        }
        self.fleet_mut().widen_narrow_sets();
        self.raise_to_oldest_version().await
    }
}
