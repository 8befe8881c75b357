//! What operators ask for: changes to the fleet, and to who may use it.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::{Fact, Mirror, Owner, Txn};
use protocol::{
    ContentId, Epoch, Refusal, StripeSet,
    catalog::{Edit, Once},
    check_stripe_count,
    fleet::{Evidence, Plan, Usage},
    report::Forecast,
    to_coordinator::{
        Advance, BlobsOf, GetLive, GrantToken, Maintain, PlanEpoch, Retire, RevokeToken,
        SetRepairRate,
    },
};

use crate::{
    Coordinator,
    catalog::Reply,
    once::{answer, once},
    space::usage,
};

/// Begins a change. `epoch plan` shows the same plan without the switch.
pub fn switch(txn: &mut Txn, plan: &Plan) -> Epoch {
    let (now, tick) = (txn.now(), txn.changes());
    let fleet = txn.fleet_mut();
    fleet.retain_witnesses(tick, now);
    fleet.switch(plan, now);
    fleet.epoch
}

impl Coordinator {
    pub(crate) async fn plan_epoch(self: Arc<Self>, _: PlanEpoch) -> Result<Forecast, Refusal> {
        let census = self.census();
        let look =
            |mirror: &Mirror| (mirror.view().fleet.clone(), usage(mirror, &census), mirror.now());
        let (fleet, usage, now) = self.current(look).await?;
        Ok(fleet.plan_to_fit(&usage, now).map_err(Refusal::invalid)?.forecast)
    }

    pub(crate) async fn advance(self: Arc<Self>, call: Advance) -> Result<Epoch, Refusal> {
        // This finds a new instance, if there is one, so that its witnesses are the ones awaited.
        let census = self.census();
        let usage = self.current(|mirror| usage(mirror, &census)).await?;
        // A restored ledger could otherwise seat witnesses who know no better (rule 6).
        let witnessed = if call.trust_ledger { None } else { self.await_witnesses().await.ok() };
        let advance = self.ledger.decide(move |txn| {
            let believed = call.trust_ledger || witnessed == Some(txn.instance());
            let epoch = txn.fleet().epoch;
            match call.from.unwrap_or(epoch) {
                from if from < epoch => Ok(from.next()),
                from if from > epoch => {
                    Err(Refusal::Invalid(format!("the epoch is {epoch}, not yet {from}")))
                }
                _ if !believed && epoch > Epoch(0) => Err(Refusal::unavailable(
                    "too few nodes have been heard to tell whether the ledger was restored from a \
                     backup; start them, or if it never was, advance with --trust-ledger",
                )),
                _ if txn.fleet().change().is_some() && !call.supersede => {
                    Err(Refusal::Unavailable(format!(
                        "the change to epoch {epoch} is still running; wait for it, or supersede it"
                    )))
                }
                _ => {
                    let plan =
                        txn.fleet().plan_to_fit(&usage, txn.now()).map_err(Refusal::invalid)?;
                    Ok(switch(txn, &plan))
                }
            }
        });
        Ok(advance.await?)
    }

    /// Carries out an order once. It seats nobody, so it needn't wait for witnesses.
    async fn obey<E: Edit>(
        &self,
        Once(receipt, order): Once<E>,
        decide: impl FnOnce(&mut Txn, E) -> Result<(), Refusal> + Send + 'static,
    ) -> Reply<()> {
        let obeyed = self.ledger.transact(vec![Fact::answer_to(receipt)], move |txn| {
            once(txn, receipt, |txn| async { Ok(decide(txn, order)?) }.boxed()).boxed()
        });
        Ok(answer(obeyed.await)?)
    }

    pub(crate) async fn retire(self: Arc<Self>, call: Once<Retire>) -> Reply<()> {
        let census = self.census();
        let usage = self.mirrored(|mirror| usage(mirror, &census))?;
        self.obey(call, move |txn, order| retire(txn, order, &usage)).await
    }

    pub(crate) async fn maintain(self: Arc<Self>, call: Once<Maintain>) -> Reply<()> {
        let census = self.census();
        self.obey(call, move |txn, order| maintain(txn, order, &census.evidence)).await
    }

    pub(crate) async fn set_repair_rate(self: Arc<Self>, call: Once<SetRepairRate>) -> Reply<()> {
        self.obey(call, set_repair_rate).await
    }

    pub(crate) async fn grant_token(self: Arc<Self>, call: Once<GrantToken>) -> Reply<()> {
        self.obey(call, |txn, GrantToken(hash, grant)| txn.access_mut().grant(hash, grant)).await
    }

    pub(crate) async fn revoke_token(self: Arc<Self>, call: Once<RevokeToken>) -> Reply<()> {
        self.obey(call, |txn, RevokeToken(name)| txn.access_mut().revoke(&name)).await
    }

    pub(crate) async fn live(self: Arc<Self>, call: GetLive) -> Result<StripeSet, Refusal> {
        self.current(|mirror| mirror.live(call.0)).await
    }

    pub(crate) async fn blobs_of(
        self: Arc<Self>,
        call: BlobsOf,
    ) -> Result<Vec<ContentId>, Refusal> {
        check_stripe_count(call.1.len())?;
        let found = self.ledger.reader().stripes(call.0, call.1).await?;
        let blobs = found.into_iter().filter_map(|(_, owner)| match owner {
            Owner::Blob(id) => Some(id),
            _ => None,
        });
        Ok(blobs.collect())
    }
}

fn retire(txn: &mut Txn, order: Retire, usage: &Usage) -> Result<(), Refusal> {
    let mut fleet = txn.fleet().clone();
    fleet.set_leaving(&order.names, !order.undo)?;
    if !order.undo {
        fleet.plan_to_fit(usage, txn.now()).map_err(|why| {
            Refusal::Invalid(format!("the fleet can't do without those nodes: {why}"))
        })?;
    }
    *txn.fleet_mut() = fleet;
    Ok(())
}

fn maintain(txn: &mut Txn, order: Maintain, evidence: &Evidence) -> Result<(), Refusal> {
    let now = txn.now();
    txn.fleet_mut().rest(&order.names, Duration::from_secs(order.seconds), evidence, now)
}

fn set_repair_rate(txn: &mut Txn, order: SetRepairRate) -> Result<(), Refusal> {
    if order.bytes_per_second == 0 {
        return Err(Refusal::invalid("with a repair rate of 0 nothing would ever heal"));
    }
    let now = txn.now();
    txn.fleet_mut().set_repair_rate(order.bytes_per_second, now);
    Ok(())
}
