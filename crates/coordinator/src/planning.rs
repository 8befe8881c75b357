//! Planning a change, and beginning it.
//!
//! A plan for a large fleet that is nearly full takes many seconds, which is longer than a
//! transaction may last. So it is made from a snapshot, on a thread of its own. The transaction only
//! checks that the plan is still one for this fleet, and switches.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, TryFutureExt,
    future::{join_all, try_join},
};
use ledger::{LedgerCache, Txn};
use protocol::{
    Epoch, RpcError,
    fixity::Stamp,
    fleet::{Evidence, Fleet, Plan, Usage},
    planner::Unplannable,
    report::Forecast,
};
use tokio::time::{sleep, timeout};

use crate::{
    Coordinator, harms,
    liveness::Liveness,
    space::{slice_bytes, usage},
    told::{self, DiskRates},
};

/// A machine that is up says within a round trip that nothing listens on a port.
const REFUSAL_WITHIN: Duration = Duration::from_secs(1);

/// All that a plan is made from.
#[derive(Clone)]
pub struct Snapshot {
    pub fleet: Arc<Fleet>,
    usage: Usage,
    has_few_stripes: bool,
    pub now: Duration,
}

impl Snapshot {
    fn of(cache: &LedgerCache, liveness: &Liveness) -> Snapshot {
        let fleet = cache.view().fleet.clone();
        let (extents, leases) = (cache.volume_extents(), cache.volume_leases());
        let usage = Usage { extents, leases, ..usage(&cache.summary(), liveness) };
        let has_few_stripes = cache.live_stripes() <= Plan::MOST_COUNTED as u64;
        Snapshot { fleet, usage, has_few_stripes, now: cache.now() }
    }

    /// Nodes that have joined since those figures were taken keep their own.
    fn going_by(mut self, told: DiskRates) -> Snapshot {
        let Usage { disk_rates, seek_rates, .. } = &mut self.usage;
        let (bytes, seeks) = (disk_rates.iter_mut(), seek_rates.iter_mut());
        bytes.zip(told.bytes).chain(seeks.zip(told.seeks)).for_each(|(rate, told)| *rate = told);
        self
    }

    pub async fn plan(&self) -> Result<Result<Plan, Unplannable>, RpcError> {
        let (fleet, usage, now) = (self.fleet.clone(), self.usage.clone(), self.now);
        let planned = host::spawn_blocking(move || fleet.plan_to_fit(&usage, now));
        planned.await.map_err(RpcError::unavailable)
    }

    /// In a small archive, single stripes matter to a plan's figures, and so do those that have been
    /// certified since this snapshot. So they are counted, as this transaction has them.
    pub async fn refine(&self, txn: &mut Txn, mut plan: Plan) -> ledger::Result<Plan> {
        if self.has_few_stripes
            && let Some(stripes) = txn.all_stripes(Plan::MOST_COUNTED).await?
        {
            plan.count(self.fleet.code, stripes.into_iter().map(|it| it.stripe));
        }
        Ok(plan)
    }

    /// The plan's, with a warning of all that it would leave wrong.
    pub fn forecast(&self, plan: Plan) -> Forecast {
        let mut warnings = harms::of(&self.fleet, &plan, &self.usage, self.now);
        let fill_at_bound = Some(self.fleet.fill_at_bound(&plan, &self.usage));
        warnings.extend(plan.forecast.warning);
        let warning = (!warnings.is_empty()).then(|| warnings.join(" "));
        Forecast { warning, fill_at_bound, ..plan.forecast }
    }

    pub fn has_room(&self) -> bool {
        self.fleet.fill(&self.usage) < Fleet::REFUSE_UPLOADS_AT
    }

    /// How full the plan would leave the fleet, if that is too full for uploads.
    pub fn overfill(&self, plan: &Plan) -> Option<f64> {
        let (fill, _) = self.fleet.fill_after(plan, &self.usage)?;
        (fill >= Fleet::REFUSE_UPLOADS_AT).then_some(fill)
    }
}

/// Begins a change, unless the plan was made from a fleet that differs from this one in a way that
/// matters.
pub async fn switch(
    txn: &mut Txn,
    plan: Plan,
    from: &Snapshot,
    evidence: &Evidence,
) -> ledger::Result<Option<Epoch>> {
    if !txn.fleet().may_use_plan_of(&from.fleet) {
        return Ok(None);
    }
    let plan = from.refine(txn, plan).await?;
    let (now, date, commit_number) = (txn.now(), txn.date_of_check().into(), txn.changes());
    let fleet = txn.fleet_mut();
    fleet.retain_mark_replicas(commit_number, now);
    fleet.note_behind(|node, slice| evidence.is_behind_with(node, slice));
    fleet.switch(&plan, now);
    fleet.changes.last_mut().expect("one has begun").commit_number = Some(commit_number);
    fleet.read_back.began = Stamp { commit_number, date };
    Ok(Some(fleet.epoch))
}

impl Coordinator {
    /// It has all that was committed before this call.
    pub(crate) async fn snapshot(&self) -> Result<Snapshot, RpcError> {
        let told = self.ledger.transact(vec![told::prefetch()], |txn| told::read(txn).boxed());
        let (told, liveness) = try_join(told.err_into(), self.current_liveness()).await?;
        self.snapshot_with(told, &liveness)
    }

    /// The same, with the newest figures of the disks, which the next change will then go by.
    pub(crate) async fn snapshot_to_tell(&self) -> Result<Snapshot, RpcError> {
        let liveness = self.current_liveness().await?;
        let (bytes, seeks) = liveness.vitals.iter().map(|it| (it.disk_rate, it.seek_rate)).unzip();
        let rates = DiskRates { bytes, seeks };
        let told = self.ledger.transact(vec![], |txn| told::record(txn, rates).boxed());
        self.snapshot_with(told.await?, &liveness)
    }

    fn snapshot_with(&self, told: DiskRates, liveness: &Liveness) -> Result<Snapshot, RpcError> {
        self.with_cache(|cache| Snapshot::of(cache, liveness).going_by(told))
    }

    /// A node whose machine refuses a connection is not just cut off, so it may be replaced even
    /// in an outage.
    pub(crate) async fn find_the_gone(&self, snapshot: &mut Snapshot) {
        let fleet = snapshot.fleet.clone();
        let dials = Vec::from_iter(fleet.cut_off.iter().map(|&node| {
            timeout(REFUSAL_WITHIN, self.network.is_refused(&fleet.member(node).profile.address))
        }));
        for (node, is_refused) in fleet.cut_off.iter().zip(join_all(dials).await) {
            if is_refused == Ok(true) {
                Arc::make_mut(&mut snapshot.fleet).cut_off.remove(node);
            }
        }
    }

    /// Starts the changes that need no operator.
    pub(crate) async fn schedule_loop(&self) {
        loop {
            let settings = self.ledger.cache().view().fleet.settings;
            // The reconcile loop logs what is wrong with the ledger, and `status` tells operators
            // why no plan will do.
            let planned_in_vain = matches!(self.change_if_due().await, Ok(Some(false)));
            let pause = if planned_in_vain { settings.dead_after } else { settings.heartbeat() };
            // A long pause ends when a setting changes.
            let until = tokio::time::Instant::now() + pause;
            while let left = until - tokio::time::Instant::now()
                && !left.is_zero()
                && self.fleet().settings == settings
            {
                sleep(left.min(settings.heartbeat())).await;
            }
        }
    }

    /// If a change is due, says whether it could be planned.
    async fn change_if_due(&self) -> Result<Option<bool>, RpcError> {
        let liveness = self.liveness();
        let summary = self.with_cache(LedgerCache::summary)?;
        let (fleet, slice_bytes) = (&summary.view().fleet, slice_bytes(&summary));
        let Some(trigger) = fleet.trigger(&liveness.evidence, &slice_bytes, summary.now()) else {
            return Ok(None);
        };
        let snapshot = self.snapshot().await?;
        let plan = snapshot.plan().await?.ok();
        let (fleet, now) = (&snapshot.fleet, snapshot.now);
        let Some(plan) = plan.filter(|plan| fleet.is_worth_starting(trigger, plan, now)) else {
            return Ok(Some(false));
        };
        let liveness = self.preread_liveness().await;
        let began = self.prove(liveness.prefetches(), move |txn| {
            async move {
                let evidence = liveness.current(txn).await?.evidence;
                if txn.fleet().trigger(&evidence, &slice_bytes, txn.now()) != Some(trigger) {
                    return Ok(None);
                }
                switch(txn, plan, &snapshot, &evidence).await
            }
            .boxed()
        });
        if let Some(epoch) = began.await? {
            tracing::info!(epoch = epoch.0, ?trigger, "starting a change");
        }
        Ok(Some(true))
    }
}
