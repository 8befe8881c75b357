//! What operators ask for: changes to the fleet, and to who may use it.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::{LedgerCache, Prefetch, Txn};
use protocol::{
    Epoch, Extent, RpcError, StripeSet,
    catalog::{Edit, Idempotent},
    fleet::{Evidence, Plan, Usage},
    report::Forecast,
    to_coordinator::{
        Advance, GetLive, GrantToken, Maintain, PlanEpoch, Retire, RevokeToken, SetRepairRate,
    },
};

use crate::{
    Coordinator,
    catalog::Reply,
    idempotency::{answer, apply_once},
    space::usage,
};

/// Begins a change. `epoch plan` shows the same plan without the switch.
pub fn switch(txn: &mut Txn, plan: &Plan, evidence: &Evidence) -> Epoch {
    let (now, commit_number) = (txn.now(), txn.changes());
    let fleet = txn.fleet_mut();
    fleet.retain_mark_replicas(commit_number, now);
    fleet.note_behind(|node, volume| evidence.is_behind(node, volume));
    fleet.switch(plan, now);
    fleet.epoch
}

impl Coordinator {
    pub(crate) async fn plan_epoch(self: Arc<Self>, _: PlanEpoch) -> Result<Forecast, RpcError> {
        let liveness = self.liveness();
        let look = |cache: &LedgerCache| {
            (cache.view().fleet.clone(), usage(cache, &liveness), cache.now())
        };
        let (fleet, usage, now) = self.current(look).await?;
        Ok(fleet.plan_to_fit(&usage, now).map_err(RpcError::invalid)?.forecast)
    }

    pub(crate) async fn advance(self: Arc<Self>, call: Advance) -> Result<Epoch, RpcError> {
        // This detects a new instance, if there is one, so that the rollback check below is for it.
        let liveness = self.liveness();
        let usage = self.current(|cache| usage(cache, &liveness)).await?;
        // A restored ledger could otherwise choose mark replicas that can't detect the rollback
        // (rule 6).
        let checked = if call.trust_ledger { None } else { self.await_rollback_check().await.ok() };
        let advance = self.ledger.decide(move |txn| {
            let believed = call.trust_ledger || checked == Some(txn.instance());
            let epoch = txn.fleet().epoch;
            match call.from.unwrap_or(epoch) {
                from if from < epoch => Ok(from.next()),
                from if from > epoch => {
                    Err(RpcError::Invalid(format!("the epoch is {epoch}, not yet {from}")))
                }
                _ if !believed && epoch > Epoch(0) => Err(RpcError::unavailable(
                    "too few nodes have been heard to tell whether the ledger was restored from a \
                     backup; start them, or if it never was, advance with --trust-ledger",
                )),
                _ if txn.fleet().change().is_some() && !call.supersede => {
                    Err(RpcError::Unavailable(format!(
                        "the change to epoch {epoch} is still running; wait for it, or supersede it"
                    )))
                }
                _ => {
                    let plan =
                        txn.fleet().plan_to_fit(&usage, txn.now()).map_err(RpcError::invalid)?;
                    Ok(switch(txn, &plan, &liveness.evidence))
                }
            }
        });
        Ok(advance.await?)
    }

    /// Applies a command idempotently. It assigns no slices, so it needn't wait for the rollback
    /// check.
    async fn apply_command<E: Edit>(
        &self,
        Idempotent(idempotency_key, command): Idempotent<E>,
        decide: impl FnOnce(&mut Txn, E) -> Result<(), RpcError> + Send + 'static,
    ) -> Reply<()> {
        let obeyed = self.ledger.transact(vec![Prefetch::answer_to(idempotency_key)], move |txn| {
            apply_once(txn, idempotency_key, |txn| async { Ok(decide(txn, command)?) }.boxed())
                .boxed()
        });
        Ok(answer(obeyed.await)?)
    }

    pub(crate) async fn retire(self: Arc<Self>, call: Idempotent<Retire>) -> Reply<()> {
        let liveness = self.liveness();
        let usage = self.with_cache(|cache| usage(cache, &liveness))?;
        self.apply_command(call, move |txn, command| retire(txn, command, &usage)).await
    }

    pub(crate) async fn maintain(self: Arc<Self>, call: Idempotent<Maintain>) -> Reply<()> {
        let liveness = self.liveness();
        self.apply_command(call, move |txn, command| maintain(txn, command, &liveness.evidence))
            .await
    }

    pub(crate) async fn set_repair_rate(
        self: Arc<Self>,
        call: Idempotent<SetRepairRate>,
    ) -> Reply<()> {
        self.apply_command(call, set_repair_rate).await
    }

    pub(crate) async fn grant_token(self: Arc<Self>, call: Idempotent<GrantToken>) -> Reply<()> {
        self.apply_command(call, |txn, GrantToken(hash, grant)| txn.access_mut().grant(hash, grant))
            .await
    }

    pub(crate) async fn revoke_token(self: Arc<Self>, call: Idempotent<RevokeToken>) -> Reply<()> {
        self.apply_command(call, |txn, RevokeToken(name)| txn.access_mut().revoke(&name)).await
    }

    pub(crate) async fn live(
        self: Arc<Self>,
        call: GetLive,
    ) -> Result<(StripeSet, Option<Extent>), RpcError> {
        Ok(self.current(|cache| cache.live_page(call.volume, call.from)).await??)
    }
}

fn retire(txn: &mut Txn, command: Retire, usage: &Usage) -> Result<(), RpcError> {
    let mut fleet = txn.fleet().clone();
    fleet.set_leaving(&command.names, !command.undo)?;
    if !command.undo {
        fleet.plan_to_fit(usage, txn.now()).map_err(|why| {
            RpcError::Invalid(format!("the fleet can't do without those nodes: {why}"))
        })?;
    }
    *txn.fleet_mut() = fleet;
    Ok(())
}

fn maintain(txn: &mut Txn, command: Maintain, evidence: &Evidence) -> Result<(), RpcError> {
    let now = txn.now();
    txn.fleet_mut().set_maintenance(
        &command.names,
        Duration::from_secs(command.seconds),
        evidence,
        now,
    )
}

fn set_repair_rate(txn: &mut Txn, command: SetRepairRate) -> Result<(), RpcError> {
    if command.bytes_per_second == Some(0) {
        return Err(RpcError::invalid("with a repair rate of 0 nothing would ever heal"));
    }
    let now = txn.now();
    txn.fleet_mut().set_repair_rate(command.bytes_per_second, now);
    Ok(())
}
