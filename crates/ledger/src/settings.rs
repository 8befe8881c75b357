//! Keeping the cluster's settings in the [record of edits](protocol::edits).

use protocol::{edits::Outcome, fleet::Setting};

use crate::{Result, Txn};

impl Txn {
    pub async fn change_setting(&mut self, setting: Setting) -> Result<()> {
        self.apply(Outcome::Setting { setting }).await?;
        self.raise_grace_to_least().await
    }

    /// For a rebuild with no backup, which has only the rows that haven't expired. The ledger must be
    /// known not to have gone back, or this would undo the commands that it has lost.
    pub fn record_all_settings(&mut self) {
        for setting in self.fleet().settings.all() {
            self.record(Outcome::Setting { setting });
        }
    }
}
