//! Whether the ledger can be believed (rule 6).
//!
//! A restored one would deny blobs, have them deleted, and lease numbers a second time, so first
//! the nodes have their chance to give it away. That holds for one [`Instance`]. A coordinator
//! that finds another is like one that has just started: it can't know what others have committed.

use std::{future::ready, time::Duration};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use ledger::{Fact, Instance, Mirror, Txn};
use protocol::{Epoch, NodeId, Refusal};
use tokio::time::{Instant, sleep};

use crate::{Coordinator, census::Census};

/// Calls are held for this long, so that neither a failover nor restarting one coordinator after
/// another fails any. It covers a heartbeat, and the census by which another passes that on.
const WITNESSES_WITHIN: Duration = Duration::from_secs(4);

const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub struct Trust {
    instance: Instance,
    /// Its time at this coordinator's first census of it, which may count older joins as new.
    since: Duration,
    /// Since then, enough nodes have found it no older than what they remember.
    witnessed: bool,
}

impl Trust {
    pub fn covers(self, instance: Instance) -> bool {
        self.witnessed && self.instance == instance
    }

    /// Whether this coordinator may be waiting for a census, or another that came a little later.
    pub fn is_in_question(self, mirror: &Mirror) -> bool {
        !self.covers(mirror.instance()) || mirror.now() < self.since + WITNESSES_WITHIN
    }

    /// What it will be once the transaction that took this census has committed.
    pub fn after(self, census: &Census, txn: &Txn) -> Trust {
        if self.instance != txn.instance() {
            return Trust { instance: txn.instance(), since: txn.now(), witnessed: false };
        }
        let heard = |node: NodeId| census.evidence.heard_after(node, self.since);
        Trust { witnessed: self.witnessed || txn.fleet().is_witnessed(heard), ..self }
    }
}

impl Coordinator {
    /// A transaction on a ledger that is the primary and no backup, so that even a no is certain
    /// (rules 5 and 6).
    pub(crate) async fn prove<T: Send + 'static>(
        &self,
        facts: Vec<Fact>,
        mut decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, ledger::Result<T>> + Send + 'static,
    ) -> ledger::Result<T> {
        loop {
            let witnessed = self.await_witnesses().await?;
            // This very transaction may be the first to find another instance.
            let attempt = self.ledger.transact(facts.clone(), move |txn| {
                if txn.instance() == witnessed {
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

    /// Waits until the instance that was last reached has been witnessed, and gives that.
    pub(crate) async fn await_witnesses(&self) -> Result<Instance, Refusal> {
        let began = Instant::now();
        loop {
            let instance = self.ledger.mirror().instance();
            if self.rounds.lock().trust.covers(instance) {
                return Ok(instance);
            }
            if self.mirrored(|mirror| mirror.view().fleet.epoch)? == Epoch(0) {
                return Err(Refusal::unavailable(
                    "the cluster has no committee yet; start its nodes and advance the epoch",
                ));
            }
            if began.elapsed() > WITNESSES_WITHIN {
                return Err(Refusal::unavailable(
                    "this coordinator has not yet heard from enough nodes",
                ));
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
