//! What operators ask for: changes to the fleet.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::Txn;
use protocol::{
    Epoch, Extent, Right, RpcError, StripeSet,
    catalog::{CatalogError, Edit, Idempotent, Requester},
    events::Audited,
    fleet::{Evidence, Fleet, Setting},
    report::Forecast,
    to_coordinator::{
        Advance, ChangeSetting, GetLive, Maintain, OnBehalf, PlanEpoch, PreviewEpoch, Retire,
    },
};
use wire::Routes;

use crate::{
    Coordinator,
    catalog::Reply,
    idempotency::{Guard, answer},
    liveness::Liveness,
    planning::{Snapshot, switch},
};

/// A command comes from a gateway, on behalf of a token, or from a CLI that has the join secret.
pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    crate::usage::routes(crate::tokens::routes(crate::reads::routes(routes)))
        .call(|me, call: Advance| me.advance(call, Requester::default()))
        .call(|me, OnBehalf(by, call): OnBehalf<Advance>| me.advance(call, by))
        .call(Coordinator::retire)
        .call(Coordinator::maintain)
        .call(Coordinator::change_setting)
        .call(Coordinator::start_fsck)
        .call(Coordinator::cancel_fsck)
        .call(Coordinator::change_retention)
}

/// Two heartbeats and two updates of the ledger take 4 s at most, unless the fleet is busy.
const HEARTBEATS_WITHIN: Duration = Duration::from_secs(8);

impl Coordinator {
    pub(crate) async fn plan_epoch(self: Arc<Self>, _: PlanEpoch) -> Result<Forecast, RpcError> {
        self.forecast(self.snapshot_to_tell().await?).await
    }

    pub(crate) async fn preview_epoch(
        self: Arc<Self>,
        _: PreviewEpoch,
    ) -> Result<Forecast, RpcError> {
        self.forecast(self.snapshot().await?).await
    }

    async fn forecast(&self, mut snapshot: Snapshot) -> Result<Forecast, RpcError> {
        self.find_the_gone(&mut snapshot).await;
        let (plan, from) = (snapshot.plan().await?.map_err(RpcError::invalid)?, snapshot.clone());
        let refined =
            self.ledger.transact(vec![], |txn| async move { from.refine(txn, plan).await }.boxed());
        Ok(snapshot.forecast(refined.await?))
    }

    /// It plans again only if another command or a node has changed the fleet meanwhile.
    pub(crate) async fn advance(
        self: Arc<Self>,
        call: Advance,
        by: Requester,
    ) -> Result<Epoch, RpcError> {
        let came = tokio::time::Instant::now();
        loop {
            // This detects a new instance, if there is one, so that the rollback check below is for
            // it.
            let mut snapshot = self.snapshot().await?;
            // A restored ledger could otherwise choose mark replicas that can't detect the rollback
            // (rule 6).
            let checked =
                if call.trust_ledger { None } else { self.await_rollback_check().await.ok() };
            if let Some(epoch) = already_advanced(&snapshot.fleet, &call, checked.is_some())? {
                return Ok(epoch);
            }
            match call.trust_ledger {
                // Whoever says so has given the missing nodes up.
                true => Arc::make_mut(&mut snapshot.fleet).cut_off.clear(),
                false => self.find_the_gone(&mut snapshot).await,
            }
            let plan = snapshot.plan().await?.map_err(RpcError::invalid)?;
            let (liveness, call) = (self.preread_liveness().await, call.clone());
            let advanced = self.ledger.transact(liveness.prefetches(), move |txn| {
                Box::pin(async move {
                    // The wait above, and the plan, may have outlasted the token.
                    let grant =
                        txn.check_requester(by, came.elapsed()).map_err(RpcError::invalid)?;
                    let right = if call.trust_ledger { Right::Administer } else { Right::Operate };
                    if grant.is_some_and(|it| !it.may(right)) {
                        return Err(RpcError::invalid(CatalogError::Forbidden).into());
                    }
                    match already_advanced(txn.fleet(), &call, checked == Some(txn.instance()))? {
                        None => {
                            check_plan(&plan.forecast, &call)?;
                            let evidence = liveness.current(txn).await?.evidence;
                            let epoch = switch(txn, plan, &snapshot, &evidence).await?;
                            if epoch.is_some() {
                                txn.act_for(by);
                                txn.record_command(call.command());
                                txn.act_for(Requester::default());
                            }
                            if epoch.is_some() && call.trust_ledger {
                                txn.fleet_mut().trust_ledger();
                            }
                            if epoch == Some(Epoch(1)) {
                                txn.fleet_mut().strangers.clear();
                                txn.record_all_settings();
                                txn.raise_grace_to_least().await?;
                            }
                            Ok(epoch)
                        }
                        done => Ok(done),
                    }
                })
            });
            if let Some(epoch) = advanced.await? {
                return Ok(epoch);
            }
        }
    }

    /// Applies a command idempotently. It assigns no slices, so it needn't wait for the rollback
    /// check.
    async fn apply_command<E: Edit>(
        &self,
        call: Idempotent<E>,
        decide: impl FnOnce(&mut Txn, E) -> Result<(), RpcError> + Send + 'static,
    ) -> Reply<()> {
        let (guard, command) = (Guard::of(&call), call.1);
        let obeyed = self.ledger.transact(guard.prefetches(), move |txn| {
            guard.apply_once(txn, |txn| async { Ok(decide(txn, command)?) }.boxed()).boxed()
        });
        Ok(answer(obeyed.await)?)
    }

    /// The fleet must be able to do without those nodes, which takes a plan to find out.
    pub(crate) async fn retire(self: Arc<Self>, call: Idempotent<Retire>) -> Reply<()> {
        if call.1.undo {
            let take_back =
                |txn: &mut Txn, it: Retire| txn.fleet_mut().set_leaving(&it.names, false);
            return self.apply_command(call, take_back).await;
        }
        loop {
            let snapshot = self.snapshot().await?;
            let (before, names) = (snapshot.fleet.clone(), call.1.names.clone());
            let guard = Guard::of(&call);
            let allowed =
                may_retire(snapshot, &names, &self.current_liveness().await?.evidence).await;
            let retired = self.ledger.transact(guard.prefetches(), move |txn| {
                Box::pin(async move {
                    if !txn.fleet().may_use_plan_of(&before) {
                        return Ok(None);
                    }
                    let retired = guard.apply_once(txn, move |txn| {
                        let retired =
                            allowed.and_then(|()| txn.fleet_mut().set_leaving(&names, true));
                        async { Ok(retired?) }.boxed()
                    });
                    retired.await.map(Some)
                })
            });
            if let Some(retired) = retired.await.transpose() {
                return Ok(answer(retired)?);
            }
        }
    }

    pub(crate) async fn maintain(self: Arc<Self>, call: Idempotent<Maintain>) -> Reply<()> {
        // The cache's time may be one that nodes were told before the command came.
        let asked = self.ledger.decide(|txn| Ok(txn.now())).await?;
        let heard = self.await_heartbeats(&call.1, asked).await?;
        let (guard, Maintain { names, seconds }) = (Guard::of(&call), call.1);
        let maintained = self.ledger.transact(guard.prefetches(), move |txn| {
            let maintained = guard.apply_once(txn, move |txn| {
                Box::pin(async move {
                    let (time, now) = (Duration::from_secs(seconds), txn.now());
                    txn.fleet_mut().set_maintenance(&names, time, &heard?.evidence, asked, now)?;
                    txn.record_maintenance(names, time).await
                })
            });
            maintained.boxed()
        });
        Ok(answer(maintained.await)?)
    }

    /// Waits for as long as more heartbeats could make the nodes that have answered enough. It gives
    /// the refusal if none could.
    async fn await_heartbeats(
        &self,
        command: &Maintain,
        asked: Duration,
    ) -> Result<Result<Arc<Liveness>, RpcError>, RpcError> {
        let began = tokio::time::Instant::now();
        loop {
            let liveness = self.current_liveness().await?;
            let fleet = self.fleet();
            let nodes = fleet.find_all(&command.names).unwrap_or_default();
            if command.seconds == 0 || nodes.is_empty() {
                return Ok(Ok(liveness));
            }
            let check = |asked| fleet.check_maintenance(&nodes, &liveness.evidence, asked);
            if let Err(refusal) = check(None) {
                return Ok(Err(refusal));
            }
            if check(Some(asked)).is_ok() || began.elapsed() > HEARTBEATS_WITHIN {
                return Ok(Ok(liveness));
            }
            tokio::time::sleep(fleet.settings.heartbeat() / 4).await;
        }
    }

    pub(crate) async fn change_setting(
        self: Arc<Self>,
        call: Idempotent<ChangeSetting>,
    ) -> Reply<()> {
        let (guard, setting) = (Guard::of(&call), call.1.setting);
        setting.check()?;
        let is_by_token = call.requester().token.is_some();
        let changed = self.ledger.transact(guard.prefetches(), move |txn| {
            guard.apply_once(txn, move |txn| change(txn, setting, is_by_token).boxed()).boxed()
        });
        Ok(answer(changed.await)?)
    }

    pub(crate) async fn live(
        self: Arc<Self>,
        call: GetLive,
    ) -> Result<(StripeSet, Option<Extent>), RpcError> {
        Ok(self.current(|cache| cache.live_page(call.volume, call.from)).await??)
    }
}

/// The answer to a command that has been carried out before. It fails if no change may begin.
fn already_advanced(
    fleet: &Fleet,
    call: &Advance,
    is_checked: bool,
) -> Result<Option<Epoch>, RpcError> {
    let (epoch, believed) = (fleet.epoch, call.trust_ledger || is_checked);
    match call.from.unwrap_or(epoch) {
        from if from < epoch => Ok(Some(from.next())),
        from if from > epoch => {
            Err(RpcError::Invalid(format!("the epoch is {epoch}, not yet {from}")))
        }
        _ if let Some(doubt) = fleet.doubt().filter(|_| !call.new_cluster) => {
            Err(RpcError::Invalid(format!(
                "{doubt}. Only to found another cluster, without any of its blobs, add --new-cluster"
            )))
        }
        _ if !believed && epoch > Epoch(0) => Err(RpcError::unavailable(
            "too few nodes have been heard to tell whether the ledger was restored from a backup; \
             start them, or if it never was, advance with --trust-ledger",
        )),
        _ if fleet.change().is_some() && !call.supersede => Err(RpcError::Unavailable(format!(
            "the change to epoch {epoch} is still running; wait for it, or supersede it"
        ))),
        _ => Ok(None),
    }
}

/// Fails unless the change is the one that its operator has agreed to.
fn check_plan(plan: &Forecast, call: &Advance) -> Result<(), RpcError> {
    call.previewed.iter().try_for_each(|previewed| previewed.check(plan))?;
    let bound_seconds = plan.bound_seconds;
    match call.max_bound_seconds {
        Some(most) if bound_seconds > most => Err(RpcError::Invalid(format!(
            "the change would now take up to {bound_seconds:.1} s, which is over --max-bound; \
             look at `shardtide epoch plan` again"
        ))),
        _ => Ok(()),
    }
}

/// Nodes that have failed may go even if that stops uploads, since repair comes first.
async fn may_retire(
    before: Snapshot,
    names: &[String],
    evidence: &Evidence,
) -> Result<(), RpcError> {
    let needed = |why| RpcError::Invalid(format!("the fleet can't do without those nodes: {why}"));
    let without = |names: &[String]| {
        let mut snapshot = before.clone();
        Arc::make_mut(&mut snapshot.fleet).set_leaving(names, true).map(|()| snapshot)
    };
    let after = without(names)?;
    let plan = after.plan().await?.map_err(|why| needed(why.to_string()))?;
    let Some(fill) = after.overfill(&plan).filter(|_| before.has_room()) else { return Ok(()) };

    let is_sick = |name: &&String| {
        let has_fault = |node| before.fleet.member(node).fault().is_some();
        before
            .fleet
            .find(name)
            .is_none_or(|node| has_fault(node) || evidence.has_fallen_silent(node, before.now))
    };
    let anyway = without(&Vec::from_iter(names.iter().filter(is_sick).cloned()))?;
    match anyway.plan().await? {
        Ok(plan) if anyway.overfill(&plan).is_none() => Err(needed(format!(
            "it would be {:.0}% full, and uploads stop at {:.0}%: add nodes first, or retire fewer",
            100.0 * fill,
            100.0 * Fleet::REFUSE_UPLOADS_AT
        ))),
        _ => Ok(()),
    }
}

/// So a stolen token can't make what it deletes go at once.
async fn change(txn: &mut Txn, setting: Setting, is_by_token: bool) -> ledger::Result<()> {
    let old = txn.fleet().settings;
    if is_by_token && old.with(setting).least_grace < old.least_grace {
        let why = "no token can lower least-grace; that takes the join secret, with --secret-file and --coordinators";
        return Err(RpcError::invalid(why).into());
    }
    if !setting.is_known_in(txn.fleet().version) {
        let why = format!("{} takes `shardtide upgrade --finish` first", setting.name());
        return Err(RpcError::invalid(why).into());
    }
    old.with(setting).check_turns(txn.fleet().code.tolerance())?;
    txn.change_setting(setting).await
}
