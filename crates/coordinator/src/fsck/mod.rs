//! `fsck` jobs: starting, showing and cancelling them, and deciding which coordinator works on each.
//!
//! A job is a row in the ledger. The coordinator that works on it renews its claim every second,
//! and any other takes over from one that stops. Safety doesn't rest on the claim: each page's
//! results are saved in one transaction with the place from which to go on.

mod damage;
mod outage;
mod parity;
mod worker;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::{FsckRow, Prefetch, Txn};
use protocol::{
    RpcError,
    catalog::{Idempotent, PAGE},
    fsck::{
        CancelFsck, Finding, Fsck, FsckJob, FsckScope, FsckState, GetFsck, ListFindings, ListFscks,
        StartFsck,
    },
};
use tokio::{sync::Notify, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Coordinator,
    catalog::Reply,
    idempotency::{Guard, answer},
};

const CLAIM_EVERY: Duration = Duration::from_secs(1);
const CLAIM_LAPSES_AFTER: Duration = Duration::from_secs(4);

/// Each takes a coordinator's time and the nodes' disks.
const MOST_RUNNING: usize = 8;

/// This coordinator, as the ledger's claims name it.
pub struct FsckClaims {
    worker: i64,
    started: Notify,
}

impl FsckClaims {
    pub fn new() -> FsckClaims {
        FsckClaims { worker: rand::random_range(0..i64::MAX), started: Notify::new() }
    }
}

impl Coordinator {
    /// Keeps a task running for each job that this coordinator has claimed. A task that fails is
    /// started again, from what the ledger has.
    pub(crate) async fn fsck_loop(self: &Arc<Self>) {
        let mut tasks = BTreeMap::<u32, AbortOnDropHandle<()>>::new();
        loop {
            timeout(CLAIM_EVERY, self.fscks.started.notified()).await.ok();
            let claimed = self.claim_fscks().await.unwrap_or_default();
            tasks.retain(|id, task| claimed.contains(id) && !task.is_finished());
            for id in claimed {
                let work = || AbortOnDropHandle::new(host::spawn(worker::run(self.clone(), id)));
                tasks.entry(id).or_insert_with(work);
            }
        }
    }

    async fn claim_fscks(&self) -> ledger::Result<Vec<u32>> {
        if !self.ledger.reader().has_fsck_work().await? {
            return Ok(vec![]);
        }
        let worker = self.fscks.worker;
        self.ledger
            .transact(vec![], move |txn| txn.claim_fscks(worker, CLAIM_LAPSES_AFTER).boxed())
            .await
    }

    pub(crate) async fn start_fsck(self: Arc<Self>, call: Idempotent<StartFsck>) -> Reply<u32> {
        let (guard, scope, worker) = (Guard::of(&call), call.1.scope, self.fscks.worker);
        let mut prefetches = guard.prefetches();
        if let FsckScope::Blobs(ids) = &scope {
            if ids.len() > PAGE {
                return Err(RpcError::Invalid(format!("an fsck may name at most {PAGE} blobs")));
            }
            prefetches.extend(ids.iter().copied().map(Prefetch::blob));
        }
        let started = self.ledger.transact(prefetches, move |txn| {
            guard.apply_once(txn, move |txn| start(txn, scope, worker).boxed()).boxed()
        });
        let started = answer(started.await)?;
        self.fscks.started.notify_one();
        Ok(started)
    }

    pub(crate) async fn cancel_fsck(self: Arc<Self>, call: Idempotent<CancelFsck>) -> Reply<()> {
        let (guard, id) = (Guard::of(&call), call.1.id);
        let prefetches = [guard.prefetches(), vec![Prefetch::fsck(id)]].concat();
        let cancelled = self.ledger.transact(prefetches, move |txn| {
            guard.apply_once(txn, move |txn| cancel(txn, id).boxed()).boxed()
        });
        Ok(answer(cancelled.await)?)
    }

    pub(crate) async fn get_fsck(self: Arc<Self>, GetFsck { id }: GetFsck) -> Reply<FsckJob> {
        Ok(answer(self.fsck_row(id).await.map(|row| row.job))?)
    }

    pub(crate) async fn list_fscks(
        self: Arc<Self>,
        _: ListFscks,
    ) -> Result<Vec<FsckJob>, RpcError> {
        Ok(self.ledger.transact(vec![], |txn| txn.fscks().boxed()).await?)
    }

    pub(crate) async fn list_findings(self: Arc<Self>, call: ListFindings) -> Reply<Vec<Finding>> {
        let list = async {
            self.ledger.reader().findings(&self.fsck_row(call.id).await?.job, call.from).await
        };
        Ok(answer(list.await)?)
    }

    async fn fsck_row(&self, id: u32) -> ledger::Result<FsckRow> {
        self.ledger.transact(vec![Prefetch::fsck(id)], move |txn| txn.fsck(id).boxed()).await
    }
}

async fn cancel(txn: &mut Txn, id: u32) -> ledger::Result<()> {
    let mut row = txn.fsck(id).await?;
    (row.job.state, row.job.ended) = (FsckState::Cancelled, Some(txn.date().into()));
    txn.save_fsck(&row, None, &[]).await.map(drop)
}

async fn start(txn: &mut Txn, mut scope: FsckScope, worker: i64) -> ledger::Result<u32> {
    let (state, expected_blobs) = match &mut scope {
        FsckScope::Everything => (FsckState::Scrubbing, Some(txn.blob_count())),
        FsckScope::Nodes(names) => {
            txn.fleet().find_all(names)?;
            names.sort_unstable();
            names.dedup();
            (FsckState::Scrubbing, None)
        }
        FsckScope::Prefix { bucket, .. } => {
            txn.require_bucket(bucket).await?;
            (FsckState::Checking, None)
        }
        FsckScope::Blobs(ids) => {
            ids.sort_unstable();
            ids.dedup();
            for &id in &*ids {
                txn.size_of(id).await?;
            }
            (FsckState::Checking, Some(ids.len() as u64))
        }
    };
    let jobs = txn.fscks().await?;
    if jobs.iter().filter(|job| job.is_running()).count() >= MOST_RUNNING {
        let why = format!("{MOST_RUNNING} fscks are running; wait for one, or cancel it");
        return Err(RpcError::Unavailable(why).into());
    }
    let job = FsckJob {
        id: next_id(txn, jobs.last()).await?,
        scope,
        state,
        started: txn.date().into(),
        ended: None,
        scrub_bytes: 0,
        scrub_left_bytes: 0,
        expected_blobs,
        found: Fsck::default(),
        findings: 0,
        unchecked_nodes: vec![],
        degraded_by_node: BTreeMap::new(),
        waiting_for: vec![],
    };
    let (since, after_key, failed) = (txn.changes(), String::new(), [].into());
    let row = FsckRow { job, since, after_blob: None, after_key, failed, renames: None };
    txn.add_fsck(&row, worker);
    Ok(row.job.id)
}

/// A rebuild loses jobs whose numbers somebody may still ask for. So the first one after it is numbered by
/// the seconds since 2025, which is beyond all of those, and stays under 2^31 for decades.
async fn next_id(txn: &mut Txn, last: Option<&FsckJob>) -> ledger::Result<u32> {
    const YEAR_2025: u64 = 1_735_689_600;
    let (next, since) = match last {
        Some(last) => (last.id + 1, txn.fsck(last.id).await?.since),
        None => (1, Default::default()),
    };
    if since >= txn.fleet().history.last_rebuild() {
        return Ok(next);
    }
    let now = protocol::fixity::Date::from(txn.date());
    Ok(next.max((now.0 / 1000).saturating_sub(YEAR_2025).min(i32::MAX as u64 / 2) as u32))
}
