//! Whether the ledger can be believed (rule 6).
//!
//! A restored ledger would report blobs as not found, have them deleted, and lease numbers a second
//! time. So first the nodes' high-water marks are checked against it. The check holds for one
//! [`Instance`]. A coordinator that finds another instance is like one that has just started: it
//! can't know what others have committed.

use std::{future::ready, time::Duration};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use ledger::{Instance, LedgerCache, Prefetch, Txn};
use protocol::{Epoch, NodeId, RpcError};
use tokio::time::{Instant, sleep};

use crate::{Coordinator, liveness::Liveness};

/// Calls are held for this long, so that neither a failover nor restarting one coordinator after
/// another fails any. It covers a heartbeat, and the liveness update in which another coordinator
/// records it.
const CHECK_WITHIN: Duration = Duration::from_secs(4);

const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub struct RollbackCheck {
    instance: Instance,
    /// The ledger's time at this coordinator's first liveness update on it. That update may count
    /// older joins as new.
    since: Duration,
    /// Since then, enough nodes have found it no older than their high-water marks.
    passed: bool,
}

impl RollbackCheck {
    pub fn covers(self, instance: Instance) -> bool {
        self.passed && self.instance == instance
    }

    /// Whether this coordinator, or another that found the instance a little later, may be waiting
    /// for a liveness update.
    pub fn is_in_question(self, cache: &LedgerCache) -> bool {
        !self.covers(cache.instance()) || cache.now() < self.since + CHECK_WITHIN
    }

    /// The state of the check once the transaction with this liveness update has committed.
    pub fn after(self, liveness: &Liveness, txn: &Txn) -> RollbackCheck {
        if self.instance != txn.instance() {
            return RollbackCheck { instance: txn.instance(), since: txn.now(), passed: false };
        }
        let heard = |node: NodeId| liveness.evidence.heard_after(node, self.since);
        RollbackCheck { passed: self.passed || txn.fleet().enough_marks_heard(heard), ..self }
    }
}

impl Coordinator {
    /// A transaction on a ledger that is the primary and not a restored backup, so that even a
    /// not-found is certain (rules 5 and 6).
    pub(crate) async fn prove<T: Send + 'static>(
        &self,
        prefetches: Vec<Prefetch>,
        mut decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, ledger::Result<T>> + Send + 'static,
    ) -> ledger::Result<T> {
        loop {
            let passed = self.await_rollback_check().await?;
            // This very transaction may be the first to find another instance.
            let attempt = self.ledger.transact(prefetches.clone(), move |txn| {
                if txn.instance() == passed {
                    decide(txn).map_ok(Ok).boxed()
                } else {
                    ready(Ok(Err(decide))).boxed()
                }
            });
            match attempt.await? {
                Ok(decided) => return Ok(decided),
                Err(undecided) => decide = undecided,
            }
        }
    }

    /// Waits until the instance that was last reached has passed the rollback check, and returns
    /// it.
    pub(crate) async fn await_rollback_check(&self) -> Result<Instance, RpcError> {
        let began = Instant::now();
        loop {
            let instance = self.ledger.cache().instance();
            if self.reconciler.lock().rollback_check.covers(instance) {
                return Ok(instance);
            }
            if self.with_cache(|cache| cache.view().fleet.epoch)? == Epoch(0) {
                return Err(RpcError::unavailable(
                    "the cluster has no committee yet; start its nodes and advance the epoch",
                ));
            }
            if began.elapsed() > CHECK_WITHIN {
                return Err(RpcError::unavailable(
                    "this coordinator has not yet heard from enough nodes",
                ));
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
