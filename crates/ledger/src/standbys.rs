//! Looking blobs up on a standby, while no primary can be reached.
//!
//! A standby may be far behind, or another cluster's. So it counts only if it has this coordinator's
//! last commit. Even then only what it finds counts (rule 5), and may have been deleted since.

use std::time::Duration;

use futures::{FutureExt, future::select_ok};
use parking_lot::Mutex;
use protocol::{CommitNumber, ContentId, to_coordinator::FoundBlob};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    Reader, Result,
    connection::SqlConnection,
    database::{CONNECT_WITHIN, Database},
    in_grace::found_blob,
    reader::require_commit,
};

const CONNECTIONS: usize = 4;

/// An older connection is from another outage, and its server may have gone since.
const KEPT_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Standbys {
    /// Each with the time of its last use.
    idle: Mutex<Vec<(SqlConnection, Instant)>>,
    slots: Semaphore,
}

impl Default for Standbys {
    fn default() -> Standbys {
        Standbys { idle: Mutex::default(), slots: Semaphore::new(CONNECTIONS) }
    }
}

impl Standbys {
    async fn find(
        &self,
        database: &Database,
        known: CommitNumber,
        id: ContentId,
    ) -> Result<Option<FoundBlob>> {
        let _slot = self.slots.acquire().await;
        self.idle.lock().retain(|(_, used)| used.elapsed() < KEPT_FOR);
        let idle = self.idle.lock().pop();
        let connect = |place| {
            async move {
                let mut db = database.connect_to_read_on_standby(place).await?;
                require_commit(&mut db, known).await.map(|()| db)
            }
            .boxed()
        };
        let mut db = match idle {
            Some((mut db, _)) => require_commit(&mut db, known).await.map(|()| db)?,
            None => select_ok(database.places().map(connect)).await?.0,
        };
        let found = found_blob(&mut db, id).await?;
        self.idle.lock().push((db, Instant::now()));
        Ok(found)
    }
}

impl Reader {
    /// `None` says nothing about the blob.
    pub async fn found_on_a_standby(&self, id: ContentId) -> Option<FoundBlob> {
        let (database, known) = self.database_and_last_commit();
        if database.places().len() < 2 {
            return None;
        }
        timeout(CONNECT_WITHIN, self.standbys.find(database, known, id)).await.ok()?.ok()?
    }
}
