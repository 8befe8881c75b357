//! Keeping the cluster's settings in the [record of edits](protocol::edits).

use std::time::Duration;

use protocol::{
    edits::{Outcome, Row},
    fleet::Setting,
};

use crate::{Result, Txn};

/// A document that is true if the least grace is somebody's choice, even if it is zero, and false if the
/// cluster is from before there was one.
const LEAST_GRACE_IS_SET: &str = "least_grace_is_set";

impl Txn {
    /// For a cluster that may be from before there was a least grace.
    pub(crate) async fn ask_for_least_grace(&mut self) -> Result<()> {
        if self.document::<bool>(LEAST_GRACE_IS_SET).await?.is_none() {
            self.set_short_document(LEAST_GRACE_IS_SET, &false);
        }
        Ok(())
    }

    /// Such a cluster gets this one, or its grace if that is shorter, and only once.
    pub async fn adopt_least_grace(&mut self, wanted: Duration) -> Result<()> {
        if self.fleet().settings.least_grace.is_zero()
            && self.document(LEAST_GRACE_IS_SET).await? == Some(false)
        {
            let least = wanted.min(self.retention().await?.grace());
            self.change_setting(Setting::LeastGrace(least)).await?;
        }
        Ok(())
    }

    pub async fn change_setting(&mut self, setting: Setting) -> Result<()> {
        if let Setting::LeastGrace(_) = setting {
            self.set_short_document(LEAST_GRACE_IS_SET, &true);
        }
        self.apply(Outcome::Setting { setting }).await?;
        self.raise_grace_to_least().await
    }

    /// For a replay. A ledger that only [repeats](Txn::record_all_settings) its least grace hasn't chosen it.
    pub(crate) fn note_choice_of_least_grace(&mut self, row: &Row) {
        let count = |is_it: fn(&Setting) -> bool| {
            let sets_it =
                |it: &&Outcome| matches!(it, Outcome::Setting { setting } if is_it(setting));
            row.outcomes.iter().filter(sets_it).count()
        };
        let repeats = count(|it| matches!(it, Setting::AutoEpoch(_)));
        if row.rebuilt.is_some() && count(|it| matches!(it, Setting::LeastGrace(_))) > repeats {
            self.set_short_document(LEAST_GRACE_IS_SET, &true);
        }
    }

    /// For a rebuild with no backup, which has only the rows that haven't expired. The ledger must be
    /// known not to have gone back, or this would undo the commands that it has lost.
    pub fn record_all_settings(&mut self) {
        let (settings, version) = (self.fleet().settings.all(), self.fleet().version);
        for setting in settings.into_iter().filter(|it| it.is_known_in(version)) {
            self.record(Outcome::Setting { setting });
        }
    }
}
