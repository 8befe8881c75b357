//! One pass of the reconcile loop, as a function of one state of the ledger. So it can be worked out
//! without the lock, and committed if that state still stands.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::{Commits, FleetWrite, Instance, Prefetch, Txn};
use protocol::{
    CommitNumber, NodeId, PublicKey,
    fleet::{Fleet, Reports},
};

use crate::{
    liveness::{self, Clocks, Liveness, Sightings},
    rollback_check::RollbackCheck,
};

/// The nodes' high-water marks, from their heartbeats.
#[derive(Default)]
pub struct MarksOnDisk {
    /// What each had already when it made its running [promises](protocol::read_leases).
    under_every_promise: BTreeMap<NodeId, CommitNumber>,
    newer: BTreeMap<NodeId, CommitNumber>,
}

impl MarksOnDisk {
    pub fn note(&mut self, node: NodeId, mark: CommitNumber, oldest_promise: Option<CommitNumber>) {
        self.under_every_promise.insert(node, oldest_promise.map_or(mark, |it| it.min(mark)));
        self.newer.extend(oldest_promise.map(|_| (node, mark)));
    }
}

/// A draft that changes the fleet may release old copies on what nodes have just said (rule 4), so it
/// must not outlast a freeze. A coordinator may hold the lock for longer than this.
const DRAFT_LASTS: Duration = Duration::from_secs(1);

/// What this coordinator brings to a pass.
#[derive(Clone)]
pub struct ReconcilePass {
    pub key: PublicKey,
    pub readiness: Arc<Reports>,
    pub commits_on_disk: Arc<MarksOnDisk>,
    pub condemned_by: CommitNumber,
    pub updates_liveness: bool,
    /// Each attempt at a liveness update adds what has been seen since the last.
    pub seen: Vec<Arc<Sightings>>,
    /// No earlier word of a node counts.
    pub words_from: Duration,
    /// As of this coordinator's last update.
    pub liveness: Arc<Liveness>,
    pub rollback_check: RollbackCheck,
}

/// What a pass takes from the ledger.
pub struct Basis {
    fleet: Arc<Fleet>,
    instance: Instance,
    commits: Commits,
    clocks: Clocks,
    blob_bytes: u64,
    /// If the pass updates the liveness record.
    pub liveness_version: Option<u64>,
}

/// A pass that has been worked out, and not yet committed.
pub struct Draft {
    basis: Basis,
    /// If it has changed.
    fleet: Option<FleetWrite>,
    liveness: Option<(liveness::Writes, Outcome)>,
}

/// What a coordinator keeps of a liveness update.
pub struct Outcome {
    pub liveness: Arc<Liveness>,
    pub rollback_check: RollbackCheck,
}

impl ReconcilePass {
    pub fn prefetches(&self, is_in_place: bool) -> Vec<Prefetch> {
        let all =
            [liveness::prefetch_version()].into_iter().chain(is_in_place.then(liveness::prefetch));
        all.filter(|_| self.updates_liveness).collect()
    }

    /// Does the part that doesn't grow with the fleet.
    pub async fn begin(&self, txn: &mut Txn, clocks: Clocks) -> ledger::Result<Basis> {
        if self.condemned_by == txn.commit_number() {
            txn.changes();
        }
        let liveness_version = match self.updates_liveness {
            true => Some(liveness::read_version(txn).await?),
            false => None,
        };
        let (fleet, commits) = (txn.shared_fleet().clone(), txn.commits().clone());
        let (instance, blob_bytes) = (txn.instance(), txn.blob_bytes());
        Ok(Basis { fleet, instance, commits, clocks, blob_bytes, liveness_version })
    }

    /// Whether the rest can wait for the next pass that has news.
    pub fn is_idle(&self, basis: &Basis) -> bool {
        !self.updates_liveness && self.readiness.is_empty() && basis.fleet.change().is_none()
    }

    /// `stored` is the ledger's liveness record, if the pass updates that.
    pub fn decide(&self, mut basis: Basis, stored: Option<Liveness>) -> Draft {
        let (mut fleet, now) = (Fleet::clone(&basis.fleet), basis.clocks.ledger);
        // One that was read without the lock may be of a later time, or from another server.
        basis.liveness_version.take_if(|it| stored.as_ref().is_none_or(|read| read.version != *it));
        let liveness = stored.map(|mut liveness| {
            liveness.growth.note(now, basis.blob_bytes);
            let writes = liveness.update(&mut fleet, &basis.commits, &self.seen, basis.clocks);
            let rollback_check = self.rollback_check.after(&liveness, &fleet, basis.instance);
            (writes, Outcome { liveness: Arc::new(liveness), rollback_check })
        });
        let evidence = &liveness.as_ref().map_or(&self.liveness, |(_, it)| &it.liveness).evidence;
        if !fleet.keys.contains(&self.key) {
            fleet.keys.push(self.key);
        }
        let mut readiness = Reports::clone(&self.readiness);
        readiness.retain(|&node, (run, _)| evidence.was_probed(node, *run, fleet.epoch));
        fleet.report(&readiness);
        fleet.note_marks(&self.commits_on_disk.under_every_promise);
        fleet.note_marks_despite_promises(&self.commits_on_disk.newer);
        if self.rollback_check.covers(basis.instance) {
            let word = |node| evidence.word_of(node).filter(|it| it.sent_after >= self.words_from);
            fleet.settle(now, word);
            fleet.release_despite_losses(&readiness, now, word);
            fleet.expire_maintenance(now);
        }
        let changed = Some(Arc::new(fleet)).filter(|it| *it != basis.fleet);
        Draft { fleet: changed.map(|it| FleetWrite::new(basis.fleet.clone(), it)), basis, liveness }
    }
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.fleet.is_none() && self.liveness.is_none()
    }

    /// Whether all that it was worked out from is still so.
    pub async fn is_current(&self, txn: &mut Txn) -> ledger::Result<bool> {
        let Basis { fleet, instance, clocks, liveness_version, .. } = &self.basis;
        let is_fresh =
            clocks.own.elapsed() < DRAFT_LASTS && txn.now() < clocks.ledger + DRAFT_LASTS;
        Ok((is_fresh || self.fleet.is_none())
            && txn.now() >= clocks.ledger
            && txn.instance() == *instance
            && (self.liveness.is_none()
                || Some(liveness::read_version(txn).await?) == *liveness_version)
            && txn.shared_fleet() == fleet)
    }

    pub async fn commit(self, txn: &mut Txn) -> ledger::Result<Option<Outcome>> {
        if let Some(fleet) = self.fleet {
            txn.replace_fleet(fleet);
        }
        let Some((writes, outcome)) = self.liveness else { return Ok(None) };
        writes.apply(txn).await?;
        Ok(Some(outcome))
    }
}
