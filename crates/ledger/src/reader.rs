//! Reads that take no lock. They may come from a server that is no longer the primary, so what
//! they find is there or once was, and what they miss proves nothing.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use protocol::{Blob, CertifiedStripe, ContentId, Stripe, StripeSet, Volume};
use sqlx::{AnyConnection, query_as};
use tokio::{sync::Semaphore, time::timeout};

use crate::{Owner, Result, blobs, database::Database, decode, key};

const CONNECTIONS: usize = 8;

/// A lookup that takes longer than this is better asked of another server.
const READ_WITHIN: Duration = Duration::from_secs(3);

/// Stripes are read by ranges of numbers. A new range begins after a gap this wide.
const WIDEST_GAP: u32 = 16;

pub struct Reader {
    database: Database,
    idle: Mutex<Vec<AnyConnection>>,
    slots: Semaphore,
}

impl Reader {
    pub(crate) fn new(database: Database) -> Reader {
        Reader { database, idle: Mutex::default(), slots: Semaphore::new(CONNECTIONS) }
    }

    pub async fn blob(&self, id: ContentId) -> Result<Option<Blob>> {
        self.read(|db| blobs::find(db, id).boxed()).await
    }

    /// Those of these stripes that are live, in order, each with its owner.
    pub async fn stripes(
        &self,
        volume: Volume,
        numbers: StripeSet,
    ) -> Result<Vec<(Stripe, Owner)>> {
        self.read(|db| stripes(db, volume, numbers).boxed()).await
    }

    /// Lets go of connections that may lead to a server that has failed.
    pub(crate) fn disconnect(&self) {
        self.idle.lock().clear();
    }

    async fn read<T>(
        &self,
        read: impl FnOnce(&mut AnyConnection) -> BoxFuture<'_, Result<T>>,
    ) -> Result<T> {
        let attempt = async {
            let _slot = self.slots.acquire().await;
            let idle = self.idle.lock().pop();
            let mut db = match idle {
                Some(db) => db,
                None => self.database.connect().await?,
            };
            let found = read(&mut db).await?;
            self.idle.lock().push(db);
            Ok(found)
        };
        timeout(READ_WITHIN, attempt).await?
    }
}

async fn stripes(
    db: &mut AnyConnection,
    volume: Volume,
    numbers: StripeSet,
) -> Result<Vec<(Stripe, Owner)>> {
    let mut found = vec![];
    let listed: Vec<u32> = numbers.iter().collect();
    let ranges: Vec<_> = listed.chunk_by(|a, b| b - a <= WIDEST_GAP).collect();
    for range in ranges {
        let rows: Vec<(Vec<u8>, Vec<u8>)> =
            query_as("SELECT certified, owner FROM stripes WHERE id BETWEEN $1 AND $2 ORDER BY id")
                .bind(key(volume, range[0]))
                .bind(key(volume, range[range.len() - 1]))
                .fetch_all(&mut *db)
                .await?;
        for (certified, owner) in rows {
            let CertifiedStripe { stripe, .. } = decode(&certified)?;
            if numbers.contains(stripe.id.number) {
                found.push((stripe, decode(&owner)?));
            }
        }
    }
    Ok(found)
}
