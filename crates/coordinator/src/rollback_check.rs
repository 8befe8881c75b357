//! Whether the ledger can be believed (rule 6).
//!
//! A restored ledger would report blobs as not found, have them deleted, and lease numbers a second
//! time. So a coordinator that starts, or finds another [`Instance`], first waits for the nodes to
//! vouch for a commit of that instance.
//!
//! A ledger can also go back without any sign. So gateways bring the nodes' marks with whatever
//! they would deny, and with each upload that they are about to confirm.

use std::{future::ready, pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use ledger::{Instance, LedgerCache, Prefetch, Txn};
use protocol::{
    CommitNumber, Epoch, Marks, Moment, RpcError,
    fleet::Fleet,
    to_coordinator::{Attest, Attested, CheckMarks, NodeMarks},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{Coordinator, liveness::Liveness};

/// Calls are held for this long, so that neither a failover nor restarting one coordinator after
/// another fails any. It covers a heartbeat, and the liveness update in which another coordinator
/// records it.
const CHECK_WITHIN: Duration = Duration::from_secs(4);

/// A node hears of a commit in one heartbeat, and names it in the next. Then comes a liveness update.
const VOUCH_WITHIN: Duration = Duration::from_secs(10);

/// Commits that an attestation names. Gateways pass them on, so between two heartbeats a node keeps
/// only about one mark for each run of so many.
const LATEST_COMMITS: usize = 32;

/// After this a read's check does without the lock. That is dearer, since it reads the whole fleet.
const LOCK_WITHIN: Duration = Duration::from_millis(250);

/// The nodes follow a server for so long, before it no longer counts as just promoted. One that was cut
/// off may be the only one to have seen the last commit before the failover.
const PROMOTED_FOR: Duration = Duration::from_secs(60);

const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub struct RollbackCheck {
    instance: Instance,
    /// The ledger's time at this coordinator's first liveness update on it.
    since: Duration,
    /// A commit that was made on it. A heartbeat that names it was sent after any restore, which the
    /// time at which a heartbeat is read can't show.
    commit_number: CommitNumber,
    /// Enough nodes have vouched for that commit, or a later one.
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
    pub fn after(
        mut self,
        liveness: &Liveness,
        fleet: &Fleet,
        instance: Instance,
    ) -> RollbackCheck {
        if self.instance != instance {
            // This coordinator made a skip when it found the instance.
            let (commit_number, since) = (fleet.history.last_skip(), liveness.updated);
            self = RollbackCheck { instance, since, commit_number, passed: false };
        }
        RollbackCheck { passed: liveness.vouched >= self.commit_number, ..self }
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

    /// Never returns.
    pub(crate) async fn end_promotions_loop(&self) {
        let (mut passed, mut ended) = (None, None);
        loop {
            sleep(PROMOTED_FOR).await;
            let instance = self.ledger.cache().instance();
            let is_passed = self.reconciler.lock().rollback_check.covers(instance);
            let now = is_passed.then_some(instance);
            if std::mem::replace(&mut passed, now) == Some(instance) && now != ended {
                let end = self.prove(vec![], move |txn| {
                    async move {
                        if txn.instance() == instance { txn.end_promotion().await } else { Ok(()) }
                    }
                    .boxed()
                });
                ended = end.await.ok().and(now);
            }
        }
    }

    /// Returns once the ledger is known to have all that had been confirmed before this call. It is for
    /// the coordinator's own edits, with which no gateway brings the nodes' marks.
    pub(crate) async fn await_new_vouching(&self) -> ledger::Result<()> {
        let began = Instant::now();
        let commit = self.prove(vec![], |txn| ready(Ok(txn.changes())).boxed()).await?;
        // The time comes first, since the nodes may have vouched before this process was frozen.
        while began.elapsed() < VOUCH_WITHIN {
            if self.liveness().vouched >= commit {
                return Ok(());
            }
            sleep(LOOK_EVERY).await;
        }
        Err(RpcError::unavailable("too few nodes have vouched for the ledger").into())
    }

    /// An upload's last step. It takes a transaction, since the ledger may have been restored, and
    /// the nodes heard, before they had the upload's mark.
    pub(crate) async fn attest(self: Arc<Self>, call: Attest) -> Result<Attested, RpcError> {
        let Attest { commit_number, marks, saved, is_to_be_recorded } = call;
        let attest = move |txn: &mut Txn| {
            // A gateway that has outlasted a rebuild may know of commits that no node ever stored.
            let own =
                Some(commit_number).filter(|&it| !txn.fleet().history.was_recovered_after(it));
            marks.iter().chain(own).for_each(|seen| txn.check_rollback(seen));
            if txn.commits().has_forgotten(commit_number) {
                return Err(RpcError::unavailable(protocol::TOO_OLD_TO_ATTEST).into());
            }
            let is_ours = !marks.iter().any(|seen| txn.lacks(seen));
            saved.filter(|_| is_ours).into_iter().for_each(|through| txn.note_saved(through));
            let mut recorded = None;
            if is_to_be_recorded {
                // A rebuild in between has judged the condition again, and may have found it false.
                let own = own.filter(|&it| is_ours && !txn.lacks(it));
                let lost = || RpcError::unavailable("the ledger may have lost the edit");
                recorded = Some(txn.record_attestation(own.ok_or_else(lost)?));
                txn.keep_tail();
            }
            let recorded =
                recorded.map(|it| Moment { commit_number: it, epoch: txn.fleet().epoch });
            Ok((txn.commits().latest().take(LATEST_COMMITS).collect(), recorded))
        };
        let prefetches = Prefetch::tail().into_iter().filter(|_| is_to_be_recorded).collect();
        let (latest, recorded) =
            self.prove(prefetches, move |txn| ready(attest(txn)).boxed()).await?;
        let unsaved = recorded.and_then(|it| self.cached_unsaved(it));
        Ok(Attested { latest, recorded: recorded.map(|it| it.commit_number), unsaved })
    }

    /// Checks what the nodes have told a gateway, and then gives the answer, unless those were not
    /// the right nodes. The check holds for all this coordinator's later transactions, since each
    /// checks that the ledger has the one before. So the cache needn't be recent.
    pub(crate) async fn vouched<T>(
        &self,
        NodeMarks { cluster, epoch, marks }: NodeMarks,
        answer: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<Option<T>, RpcError> {
        if self.ledger.cache().view().fleet.cluster != cluster {
            return Err(RpcError::unavailable("this is another cluster's ledger"));
        }
        self.require_commits(marks).await?;
        // An edit would stand, though its answer was held back.
        if self.ledger.cache().view().fleet.epoch > epoch {
            return Ok(None);
        }
        let answer = answer.await?;
        // Again, since the answer's transaction may be the first to find a switch.
        Ok((self.ledger.cache().view().fleet.epoch == epoch).then_some(answer))
    }

    pub(crate) async fn check_marks(self: Arc<Self>, call: CheckMarks) -> Result<bool, RpcError> {
        if self.ledger.cache().is_restored() {
            return Err(ledger::Error::Restored.into());
        }
        let with_lock = self.vouched(call.node_marks.clone(), ready(Ok(())));
        let mut with_lock = pin!(with_lock.map_ok(|answer| answer.is_some()));
        // Reads go on while the ledger takes no writes, as when a frozen coordinator has the lock.
        let failure = match timeout(LOCK_WITHIN, &mut with_lock).await {
            Ok(Err(why)) => Some(why),
            Ok(answer) => return answer,
            Err(_) => None,
        };
        match (self.check_without_lock(call.node_marks).await, failure) {
            (Some(answer), _) => Ok(answer),
            (None, Some(why)) => Err(why),
            (None, None) => with_lock.await,
        }
    }

    /// It can only show that the ledger has the marks. That it lacks one takes a transaction.
    async fn check_without_lock(&self, node_marks: NodeMarks) -> Option<bool> {
        let (known, view, later) = {
            let cache = self.ledger.cache();
            if cache.is_restored() || cache.view().fleet.cluster != node_marks.cluster {
                return None;
            }
            let later = node_marks.marks.iter().filter(|&it| cache.lacks(it)).collect();
            (cache.commit_number(), cache.view().clone(), later)
        };
        let (epoch, access) =
            self.ledger.reader().epoch_and_access_if_it_has(known, view, later).await.ok()??;
        // The gateway has its tokens from this cache, which only a transaction brings up to date.
        let has_missed_a_revocation =
            self.ledger.cache().view().access.after(&access.revocations()).is_some();
        (!has_missed_a_revocation).then_some(epoch == node_marks.epoch)
    }

    /// Fails if somebody has seen a commit that the ledger doesn't have. The ledger then refuses
    /// every later request too.
    pub(crate) async fn require_commits(&self, seen: Marks) -> Result<(), RpcError> {
        if seen.iter().any(|it| self.ledger.cache().lacks(it)) {
            let check_rollback = self.ledger.decide(move |txn| {
                seen.iter().for_each(|it| txn.check_rollback(it));
                Ok(())
            });
            check_rollback.await?;
        }
        Ok(())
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
            let fleet = self.with_cache(|cache| cache.view().fleet.clone())?;
            if fleet.epoch == Epoch(0) {
                let new = "the cluster has no committee yet; if it is new, start its nodes and \
                           advance the epoch";
                return Err(RpcError::unavailable(fleet.doubt().as_deref().unwrap_or(new)));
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
