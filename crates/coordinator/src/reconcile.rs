//! The reconcile loop: it records what nodes have reported, notices silence, and moves changes
//! along. Every coordinator runs it, and each pass is idempotent.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use futures::future::OptionFuture;
use ledger::Txn;
use protocol::{
    ClusterId, CommitNumber, Incarnation, NodeId, RpcError,
    fleet::{Fleet, Observation, Reports},
    to_coordinator::Heartbeat,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Coordinator,
    blackouts::Blackouts,
    events::EventLog,
    liveness::{self, Clocks, Liveness, Sightings},
    pass_lease::PassLease,
    reconcile_pass::{Basis, Draft, MarksOnDisk, Outcome, ReconcilePass},
    rollback_check::RollbackCheck,
    space,
};

/// Each pass also learns of what other coordinators have decided.
const RECONCILE_EVERY: Duration = Duration::from_millis(200);

/// How long the ledger may keep a coordinator waiting before that refuses heartbeats.
pub fn lag_limit(dead_after: Duration) -> Duration {
    (dead_after / 3).max(3 * RECONCILE_EVERY)
}

pub struct Reconciler {
    /// All the rest is about this one. The ledger drops one that has had no committee for another.
    cluster: ClusterId,
    /// And about this term of it.
    term: CommitNumber,
    /// The last process of another cluster to call since the last pass, and its name.
    pub stranger: Option<(ClusterId, String)>,
    seen: Sightings,
    blackouts: Blackouts,
    /// Each node's newest readiness report since the last pass that took them.
    readiness: Reports,
    commits_on_disk: MarksOnDisk,
    /// The newest view that has condemned slivers. Nodes keep those until they have vouched for a
    /// later commit (rule 6), so an idle ledger must make one.
    condemned_by: CommitNumber,
    reports_due: Instant,
    pub liveness: Arc<Liveness>,
    /// As of that liveness update. It takes a walk of the committee, and every renewal wants it.
    pub fill: f64,
    liveness_updated: Instant,
    liveness_due: Instant,
    pub rollback_check: RollbackCheck,
}

impl Reconciler {
    pub fn new(fleet: &Fleet) -> Reconciler {
        Reconciler {
            cluster: fleet.cluster,
            term: fleet.history.last_rebuild(),
            stranger: None,
            seen: Sightings::default(),
            blackouts: Blackouts::default(),
            readiness: BTreeMap::new(),
            commits_on_disk: MarksOnDisk::default(),
            condemned_by: CommitNumber(0),
            liveness: Arc::default(),
            fill: 0.0,
            reports_due: Instant::now(),
            liveness_updated: Instant::now(),
            liveness_due: Instant::now(),
            rollback_check: RollbackCheck::default(),
        }
    }

    pub fn hear(&mut self, heartbeat: Heartbeat) {
        if heartbeat.cluster != self.cluster {
            return;
        }
        self.seen.note_vouched(heartbeat.node, heartbeat.commit_number);
        self.condemned_by =
            self.condemned_by.max(heartbeat.condemned_by.min(heartbeat.commit_number));
        let Heartbeat { node, incarnation, high_water, ref vitals, .. } = heartbeat;
        // A change may finish on this report, and `status` must then be able to say what is lost.
        let known = self.liveness.vitals.get(node.index());
        if vitals.lost.iter().any(|it| known.is_none_or(|known| !known.lost.contains(it))) {
            self.liveness_due = Instant::now();
        }
        self.commits_on_disk.note(node, high_water, heartbeat.oldest_promise);
        self.readiness.insert(node, (incarnation, heartbeat.readiness.clone()));
        self.seen.note_heartbeat(heartbeat, Instant::now());
    }

    /// For a heartbeat that the ledger cache is too old to check. Its readiness report is ignored,
    /// and the rest counts only if it passes the same checks in the next liveness update.
    pub fn hear_unchecked(&mut self, heartbeat: Heartbeat) {
        self.seen.note_unchecked(heartbeat);
    }

    /// Whether what it hears is so slow to reach the ledger that another coordinator might call
    /// those nodes dead.
    pub fn is_lagging(&self, dead_after: Duration) -> bool {
        self.liveness_updated.elapsed() > lag_limit(dead_after)
    }

    /// `is_awaited` if the node's readiness report doesn't count until a probe succeeds.
    pub fn note_probe(
        &mut self,
        node: NodeId,
        run: Incarnation,
        seen: Observation,
        is_awaited: bool,
    ) {
        if is_awaited && matches!(seen, Observation::ProbePassed(_)) {
            self.liveness_due = self.liveness_due.min(self.reports_due);
        }
        self.seen.note(node, run, seen);
    }

    pub fn note_gateway(&mut self, unreachable: BTreeSet<NodeId>) {
        self.seen.note_gateway(unreachable);
    }

    pub fn note_renewal(&mut self, unreachable: BTreeSet<NodeId>) {
        self.seen.note_renewal(unreachable);
    }

    fn is_about(&self, fleet: &Fleet) -> bool {
        (self.cluster, self.term) == (fleet.cluster, fleet.history.last_rebuild())
    }

    fn check_cluster(&self, txn: &Txn) -> Result<(), RpcError> {
        let replaced = || RpcError::unavailable("the ledger has been replaced");
        self.is_about(txn.fleet()).then_some(()).ok_or_else(replaced)
    }

    /// Gives a pass what is taken only under the lock, since the wait for that would otherwise count
    /// as the nodes' silence.
    fn hand_over(&mut self, pass: &mut ReconcilePass, txn: &mut Txn) -> Clocks {
        let clocks = Clocks { ledger: txn.now(), own: Instant::now() };
        if let Some((cluster, name)) = self.stranger.take() {
            txn.fleet_mut().note_stranger(cluster, &name, clocks.ledger);
        }
        pass.seen.extend(pass.updates_liveness.then(|| Arc::new(mem::take(&mut self.seen))));
        pass.words_from = self.blackouts.clock_has_run_since(clocks.ledger);
        clocks
    }
}

/// What one transaction has made of a pass.
enum Attempt {
    Committed(Option<Outcome>),
    /// It is to be worked out from this.
    Begun(ReconcilePass, Basis),
    /// Another coordinator is working one out.
    Queued(ReconcilePass, PassLease),
}

impl Coordinator {
    pub(crate) async fn reconcile_loop(self: &Arc<Self>) {
        let (mut failing, mut events) = (false, EventLog::new(&self.ledger.cache().summary()));
        loop {
            let outcome = self.reconcile().await;
            match (&outcome, failing) {
                (Err(why), false) => tracing::warn!("{why}"),
                (Ok(()), true) => tracing::info!("the ledger is back"),
                _ => {}
            }
            failing = outcome.is_err();
            let summary = self.ledger.cache().summary();
            events.catch_up(&summary, &self.liveness());
            sleep(if failing { RECONCILE_EVERY } else { self.pause_between_passes() }).await;
        }
    }

    /// In a large fleet a pass may take two transactions. So while nothing is waiting for one, there
    /// are only two in a heartbeat.
    fn pause_between_passes(&self) -> Duration {
        let (fleet, rollback_check) = (self.fleet(), self.reconciler.lock().rollback_check);
        let is_awaited =
            fleet.change().is_some() || rollback_check.is_in_question(&self.ledger.cache());
        match self.has_large_fleet() && !is_awaited {
            true => RECONCILE_EVERY.max(fleet.settings.heartbeat() / 2),
            false => RECONCILE_EVERY,
        }
    }

    pub(crate) async fn reconcile(self: &Arc<Self>) -> ledger::Result<()> {
        let pass = {
            let (cache, now) = (self.ledger.cache(), Instant::now());
            let (settings, mut reconciler) = (cache.view().fleet.settings, self.reconciler.lock());
            self.network.act_for(cache.view().fleet.cluster);
            if !reconciler.is_about(&cache.view().fleet) {
                *reconciler = Reconciler::new(&cache.view().fleet);
                reconciler.liveness_due = now;
            }
            let liveness_due = reconciler.rollback_check.is_in_question(&cache)
                || cache.view().fleet.confirming_since().is_some()
                || now >= reconciler.liveness_due;
            if liveness_due {
                reconciler.liveness_due = now + settings.heartbeat();
            }
            let (mut readiness, mut commits_on_disk) = Default::default();
            if now >= reconciler.reports_due {
                reconciler.reports_due =
                    self.rewrites.next_for_reports(cache.view().fleet.members.len(), now);
                readiness = mem::take(&mut reconciler.readiness);
                commits_on_disk = mem::take(&mut reconciler.commits_on_disk);
            }
            ReconcilePass {
                key: self.notary.public_key(),
                readiness: Arc::new(readiness),
                commits_on_disk: Arc::new(commits_on_disk),
                seen: vec![],
                words_from: Duration::MAX,
                condemned_by: reconciler.condemned_by,
                updates_liveness: liveness_due,
                liveness: reconciler.liveness.clone(),
                rollback_check: reconciler.rollback_check,
            }
        };
        if let Some(Outcome { liveness, rollback_check }) = self.commit_pass(pass).await? {
            let (summary, updated) = (self.ledger.cache().summary(), liveness.clone());
            let fill = self.walk_fleet(move || space::fill(&summary, &updated)).await?;
            let mut reconciler = self.reconciler.lock();
            (reconciler.fill, reconciler.liveness_updated) = (fill, Instant::now());
            (reconciler.liveness, reconciler.rollback_check) = (liveness, rollback_check);
            drop(reconciler);
            self.probe_suspects();
            self.liveness_updates.notify_one();
        }
        Ok(())
    }

    /// In a large fleet a pass is worked out between two transactions, without the lock, and the
    /// second commits it unless another has got in first. One that has lost that race for a whole
    /// heartbeat is worked out under the lock, so that the nodes which it has heard aren't called dead.
    ///
    /// A pass that is sure to write something takes the [lease](PassLease), for which it waits for a
    /// heartbeat at most. Most others come to nothing, and so need no second transaction.
    async fn commit_pass(
        self: &Arc<Self>,
        mut pass: ReconcilePass,
    ) -> ledger::Result<Option<Outcome>> {
        let (heartbeat, is_large) = (self.fleet().settings.heartbeat(), self.has_large_fleet());
        let (holder, queue_until) = (is_large.then(rand::random), Instant::now() + heartbeat);
        let (mut draft, mut in_place, mut patience) = (None::<Draft>, !is_large, queue_until);
        let (mut will_write, mut has_lease) = (pass.updates_liveness, false);
        loop {
            let (this, mut prefetches) =
                (self.clone(), pass.prefetches(in_place && draft.is_none()));
            prefetches.extend(is_large.then(PassLease::prefetch));
            let attempt = self.ledger.transact(prefetches, move |txn| {
                Box::pin(async move {
                    this.reconciler.lock().check_cluster(txn)?;
                    if let Some(holder) = holder {
                        match PassLease::of_another(txn, holder).await? {
                            Some(other) if will_write && Instant::now() < queue_until => {
                                return Ok(Attempt::Queued(pass, other));
                            }
                            None if has_lease => PassLease::release(txn),
                            _ => {}
                        }
                    }
                    if let Some(draft) = draft
                        && draft.is_current(txn).await?
                    {
                        return draft.commit(txn).await.map(Attempt::Committed);
                    }
                    let clocks = this.reconciler.lock().hand_over(&mut pass, txn);
                    let basis = pass.begin(txn, clocks).await?;
                    if !in_place {
                        holder.filter(|_| will_write).inspect(|&it| PassLease::take(txn, it));
                        return Ok(Attempt::Begun(pass, basis));
                    }
                    let stored =
                        OptionFuture::from(pass.updates_liveness.then(|| liveness::read(txn)));
                    let draft = pass.decide(basis, stored.await.transpose()?);
                    draft.commit(txn).await.map(Attempt::Committed)
                })
            });
            let basis;
            (pass, basis) = match attempt.await? {
                Attempt::Committed(outcome) => return Ok(outcome),
                Attempt::Begun(pass, basis) => (pass, basis),
                Attempt::Queued(queued, other) => {
                    timeout_at(queue_until, other.ended(self.ledger.reader())).await.ok();
                    (pass, draft, patience) = (queued, None, Instant::now() + heartbeat);
                    continue;
                }
            };
            has_lease = will_write;
            if pass.is_idle(&basis) && !has_lease {
                return Ok(None);
            }
            draft = self.draft(pass.clone(), basis, patience).await;
            if draft.as_ref().is_some_and(Draft::is_empty) && !has_lease {
                return Ok(None);
            }
            (will_write, in_place) = (true, draft.is_none() || Instant::now() >= patience);
        }
    }

    /// `None` if the liveness record can't be read in time without the lock.
    async fn draft(&self, pass: ReconcilePass, basis: Basis, until: Instant) -> Option<Draft> {
        let stored = match basis.liveness_version {
            None => None,
            Some(version) if version == pass.liveness.version && version != 0 => {
                Some(pass.liveness.clone())
            }
            Some(_) => {
                let body = timeout_at(until, self.read_encoded_liveness()).await.ok()?.ok()?;
                Some(Arc::new(self.decode_liveness(body).await.ok()?))
            }
        };
        self.walk_fleet(move || pass.decide(basis, stored.map(Arc::unwrap_or_clone))).await.ok()
    }
}
