//! A lease on working out a reconcile pass, so that coordinators take turns at it.
//!
//! Without it they overtake each other's passes, the more often the busier they are, and each loser
//! starts again and ends up working under the ledger's lock. Safety doesn't rest on it.

use std::time::Duration;

use ledger::{Prefetch, Reader, Txn};
use protocol::encoding;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

const DOCUMENT: &str = "pass_lease";

/// A pass of a large fleet takes a few times as long.
const LOOK_EVERY: Duration = Duration::from_millis(15);

/// The default is that of nobody.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct PassLease {
    /// Drawn at random for each pass.
    holder: u64,
    /// By the ledger's clock.
    until: Duration,
}

impl PassLease {
    pub fn prefetch() -> Prefetch {
        Prefetch::document(DOCUMENT)
    }

    /// The lease that is running, unless it is this holder's.
    pub async fn of_another(txn: &mut Txn, holder: u64) -> ledger::Result<Option<PassLease>> {
        let stored: Option<PassLease> = txn.document(DOCUMENT).await?;
        Ok(stored.filter(|it| it.holder != holder && txn.now() < it.until))
    }

    pub fn take(txn: &mut Txn, holder: u64) {
        let until = txn.now() + txn.fleet().settings.heartbeat();
        txn.set_short_document(DOCUMENT, &PassLease { holder, until });
    }

    pub fn release(txn: &mut Txn) {
        txn.set_short_document(DOCUMENT, &PassLease::default());
    }

    /// Waits, without the lock, until it has been released or replaced, or can't be read.
    pub async fn ended(self, reader: &Reader) {
        loop {
            sleep(LOOK_EVERY).await;
            let stored = reader.encoded_document(DOCUMENT).await.ok().flatten();
            if stored.and_then(|it| encoding::decode(&it).ok()) != Some(self) {
                return;
            }
        }
    }
}
