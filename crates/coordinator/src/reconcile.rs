//! The reconcile loop: it records what nodes have reported, notices silence, and moves changes
//! along. Every coordinator runs it, and each pass is idempotent.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use ledger::{Prefetch, Txn};
use protocol::{
    ClusterId, CommitNumber, Incarnation, NodeId, PublicKey, RpcError,
    fleet::{Observation, Reports},
    to_coordinator::Heartbeat,
};
use tokio::time::{Instant, sleep};

use crate::{
    Coordinator,
    blackouts::Blackouts,
    events::EventLog,
    liveness::{self, Liveness, Sightings},
    rollback_check::RollbackCheck,
    space,
};

/// Also the longest that a coordinator takes to learn of what another has decided.
const RECONCILE_EVERY: Duration = Duration::from_millis(200);

/// How long the ledger may keep a coordinator waiting before that refuses heartbeats.
pub fn lag_limit(dead_after: Duration) -> Duration {
    (dead_after / 3).max(3 * RECONCILE_EVERY)
}

pub struct Reconciler {
    /// All the rest is about this one. The ledger drops one that has had no committee for another.
    cluster: ClusterId,
    /// The last process of another cluster to call since the last pass, and its name.
    pub stranger: Option<(ClusterId, String)>,
    seen: Sightings,
    blackouts: Blackouts,
    /// Each node's newest readiness report since the last pass that took them.
    readiness: Reports,
    commits_on_disk: BTreeMap<NodeId, CommitNumber>,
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
    pub fn new(cluster: ClusterId) -> Reconciler {
        Reconciler {
            cluster,
            stranger: None,
            seen: Sightings::default(),
            blackouts: Blackouts::default(),
            readiness: BTreeMap::new(),
            commits_on_disk: BTreeMap::new(),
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
        self.commits_on_disk.insert(node, high_water);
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
            self.liveness_due = Instant::now();
        }
        self.seen.note(node, run, seen);
    }

    pub fn note_gateway(&mut self, unreachable: BTreeSet<NodeId>) {
        self.seen.note_gateway(unreachable);
    }
}

/// What goes into one pass's transaction.
struct ReconcilePass {
    key: PublicKey,
    readiness: Reports,
    commits_on_disk: BTreeMap<NodeId, CommitNumber>,
    condemned_by: CommitNumber,
    updates_liveness: bool,
    liveness: Arc<Liveness>,
    rollback_check: RollbackCheck,
}

/// What comes out of it.
struct Outcome {
    liveness: Arc<Liveness>,
    rollback_check: RollbackCheck,
}

impl Coordinator {
    pub(crate) async fn reconcile_loop(self: &Arc<Self>) {
        let (mut failing, mut events) = (false, EventLog::new(&self.ledger.cache()));
        loop {
            let outcome = self.reconcile().await;
            match (&outcome, failing) {
                (Err(why), false) => tracing::warn!("{why}"),
                (Ok(()), true) => tracing::info!("the ledger is back"),
                _ => {}
            }
            failing = outcome.is_err();
            let is_outage = self.liveness().evidence.is_outage();
            events.catch_up(&self.ledger.cache(), is_outage);
            sleep(RECONCILE_EVERY).await;
        }
    }

    pub(crate) async fn reconcile(self: &Arc<Self>) -> ledger::Result<()> {
        let pass = {
            let (cache, now) = (self.ledger.cache(), Instant::now());
            let (settings, mut reconciler) = (cache.view().fleet.settings, self.reconciler.lock());
            self.network.act_for(cache.view().fleet.cluster);
            if reconciler.cluster != cache.view().fleet.cluster {
                *reconciler = Reconciler::new(cache.view().fleet.cluster);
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
                reconciler.reports_due = self.rewrites.next(cache.view().fleet.members.len(), now);
                readiness = mem::take(&mut reconciler.readiness);
                commits_on_disk = mem::take(&mut reconciler.commits_on_disk);
            }
            ReconcilePass {
                key: self.notary.public_key(),
                readiness,
                commits_on_disk,
                condemned_by: reconciler.condemned_by,
                updates_liveness: liveness_due,
                liveness: reconciler.liveness.clone(),
                rollback_check: reconciler.rollback_check,
            }
        };
        let (this, updates_liveness) = (self.clone(), pass.updates_liveness);
        let decided = self.ledger.transact(pass.prefetches(), move |txn| {
            let mut reconciler = this.reconciler.lock();
            if reconciler.cluster != txn.fleet().cluster {
                let replaced = RpcError::unavailable("the ledger has been replaced");
                return std::future::ready(Err(replaced.into())).boxed();
            }
            if let Some((cluster, name)) = reconciler.stranger.take() {
                let now = txn.now();
                txn.fleet_mut().note_stranger(cluster, &name, now);
            }
            // Taken only now, or the wait for the lock would count as the nodes' silence.
            let seen = updates_liveness.then(|| mem::take(&mut reconciler.seen));
            let words_from = reconciler.blackouts.clock_has_run_since(txn.now());
            pass.decide(txn, seen, words_from).boxed()
        });
        let Outcome { liveness, rollback_check } = decided.await?;
        if updates_liveness {
            self.progress(&self.ledger.cache(), &liveness);
            let fill = space::fill(&self.ledger.cache(), &liveness);
            let mut reconciler = self.reconciler.lock();
            (reconciler.fill, reconciler.liveness_updated) = (fill, Instant::now());
            (reconciler.liveness, reconciler.rollback_check) = (liveness, rollback_check);
            drop(reconciler);
            self.probe_suspects();
        }
        Ok(())
    }
}

impl ReconcilePass {
    fn prefetches(&self) -> Vec<Prefetch> {
        Vec::from_iter(self.updates_liveness.then(liveness::prefetch))
    }

    async fn decide(
        mut self,
        txn: &mut Txn,
        seen: Option<Sightings>,
        words_from: Duration,
    ) -> ledger::Result<Outcome> {
        let now = txn.now();
        let mut outcome = Outcome { liveness: self.liveness, rollback_check: self.rollback_check };
        if let Some(seen) = seen {
            outcome.liveness = Arc::new(liveness::update(txn, seen).await?);
            outcome.rollback_check = self.rollback_check.after(&outcome.liveness, txn);
        }
        if self.condemned_by == txn.commit_number() {
            txn.changes();
        }
        let (rollback_checked, evidence) =
            (self.rollback_check.covers(txn.instance()), &outcome.liveness.evidence);
        let fleet = txn.fleet_mut();
        if !fleet.keys.contains(&self.key) {
            fleet.keys.push(self.key);
        }
        self.readiness.retain(|&node, (run, _)| evidence.was_probed(node, *run, fleet.epoch));
        fleet.report(&self.readiness);
        fleet.note_marks(&self.commits_on_disk);
        if !rollback_checked {
            return Ok(outcome);
        }
        let word = |node| evidence.word_of(node).filter(|word| word.sent_after >= words_from);
        fleet.settle(now, word);
        fleet.release_despite_losses(&self.readiness, now, word);
        fleet.expire_maintenance(now);
        txn.forget_old_answers();
        Ok(outcome)
    }
}
