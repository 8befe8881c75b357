//! Finding blobs, and remembering them for when the ledger is away.

use std::{sync::Arc, time::Duration};

use protocol::{Blob, ContentId, to_coordinator::Lookup};
use quick_cache::{Weighter, sync::Cache};
use tokio::time::{Instant, timeout};

use crate::{Client, Result};

/// At about 200 bytes each, 50 MB, which describes 6 TB of blobs.
const STRIPES_REMEMBERED: u64 = 256 << 10;

/// A blob found this recently is not looked up again.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// How long a read of a remembered blob waits for the ledger before it goes ahead without.
const REFRESH_WITHIN: Duration = Duration::from_millis(20);

type Entry = (Instant, Arc<Blob>);

#[derive(Clone)]
struct ByStripes;

impl Weighter<ContentId, Entry> for ByStripes {
    fn weight(&self, _: &ContentId, (_, blob): &Entry) -> u64 {
        blob.stripes.len() as u64 + 1
    }
}

/// Only blobs that exist. That one doesn't is never remembered.
pub struct Catalog(Cache<ContentId, Entry, ByStripes>);

impl Catalog {
    pub fn new() -> Catalog {
        Catalog(Cache::with_weighter(4096, STRIPES_REMEMBERED, ByStripes))
    }
}

impl Client {
    /// `None` only if the ledger has proved that there is no such blob.
    pub async fn find(&self, id: ContentId) -> Result<Option<Arc<Blob>>> {
        let lookup = Lookup(id);
        let found = match self.catalog.0.get(&id) {
            None => self.call(&lookup).await?,
            Some((when, blob)) if when.elapsed() < FRESH_FOR => return Ok(Some(blob)),
            Some((_, blob)) => match timeout(REFRESH_WITHIN, self.call(&lookup)).await {
                Ok(Ok(found)) => found,
                _ => return Ok(Some(blob)),
            },
        };
        let found = found.map(Arc::new);
        match &found {
            Some(blob) => self.catalog.0.insert(id, (Instant::now(), blob.clone())),
            None => drop(self.catalog.0.remove(&id)),
        }
        Ok(found)
    }
}
