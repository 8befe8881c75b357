//! Reading the [record of events](protocol::events).

use protocol::events::{FoundEvents, ListEvents};

use crate::{Client, Result, high_water_mark::Commit};

impl Client {
    pub async fn events_with_retries(&self, list: &ListEvents) -> Result<FoundEvents> {
        crate::with_retries(|| self.events(list)).await
    }

    /// It misses none that had been answered by now, and gives none that a rebuild could take back.
    pub async fn events(&self, list: &ListEvents) -> Result<FoundEvents> {
        let found: FoundEvents = self.ask(list).await?;
        if let Some(moment) = found.unsaved {
            self.confirm_commit_unforked(Commit::numbered(moment.commit_number), false).await?;
        }
        Ok(found)
    }
}
