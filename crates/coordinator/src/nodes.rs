//! What nodes ask: to join, their orders, and what they need to know to heal.

use std::sync::Arc;

use ledger::Mirror;
use protocol::{
    ClusterId, Incarnation, Refusal, Stripe, Tick, check_stripe_count,
    fleet::{Duties, Seat},
    to_coordinator::{Describe, GetRoster, Heartbeat, Join, Joined, Orders, Roster},
};

use crate::{Coordinator, trust::Trust};

/// Every node's duties, worked out once for each view and not once for each heartbeat.
#[derive(Default)]
pub struct DutiesCache {
    view: Tick,
    by_node: Vec<Duties>,
}

fn same_cluster(nodes: ClusterId, ledgers: ClusterId) -> Result<(), Refusal> {
    if nodes == ledgers {
        return Ok(());
    }
    Err(Refusal::Invalid(format!(
        "this node's folder belongs to cluster {nodes}, but the ledger is that of cluster \
         {ledgers}; if the ledger was lost, run `shardtide ledger rebuild`"
    )))
}

impl Coordinator {
    pub(crate) async fn join(
        self: Arc<Self>,
        call: Join,
    ) -> Result<Result<Joined, Incarnation>, Refusal> {
        // Nobody else would call a newcomer before it had been given shards.
        let (fleet, census) = (self.ledger.mirror().view().fleet.clone(), self.census());
        let known = fleet.find(&call.profile.name).map(|node| &fleet.member(node).profile);
        let is_unreachable = known.is_none_or(|known| known.address != call.profile.address)
            && !self.prober.probe(&call.profile).await;
        let name_is_free = self.check_name(&call, &fleet, &census).await;
        let admit = self.ledger.decide(move |txn| {
            if let Some(seen) = call.witness {
                let fleet = txn.fleet();
                same_cluster(seen.cluster, fleet.cluster)?;
                if fleet.history.missed(fleet.find(&call.profile.name), seen.tick) {
                    return Err(Refusal::invalid(
                        "the ledger was rebuilt without this node's folder, which may hold blobs \
                         that it lacks; rebuild it again with this node, or empty the folder",
                    ));
                }
                let forgotten = fleet.has_forgotten(&call.profile.name, seen.tick);
                txn.witness(seen.tick);
                if forgotten {
                    return Err(Refusal::invalid(
                        "this folder is that of a node that was retired long ago, and has been \
                         forgotten; empty it, to join as a new node",
                    ));
                }
            }
            let (now, tick) = (txn.now(), txn.changes());
            txn.fleet_mut().make_room(&call.profile, now, tick);
            let next = txn.fleet().next_incarnation(&call.profile.name);
            if call.incarnation != next {
                return Ok(Err(next));
            }
            // Only now, so that a folder which is turned away still gives a backup away.
            name_is_free?;
            let (node, incarnation) = txn.fleet_mut().join(call.profile);
            if census.evidence.disk_went_back(node, call.witness.map(|seen| seen.tick)) {
                txn.fleet_mut().note_lost_disk(node);
            }
            if is_unreachable {
                txn.fleet_mut().note_unreachable(node, now);
            }
            Ok(Ok((node, incarnation)))
        });
        let admitted = admit.await?;
        self.mirrored(|mirror| {
            let fleet = &mirror.view().fleet;
            admitted.map(|(node, incarnation)| Joined {
                node,
                incarnation,
                cluster: fleet.cluster,
                code: fleet.code,
                tick: mirror.tick(),
            })
        })
    }

    pub(crate) async fn heartbeat(
        self: Arc<Self>,
        call: Heartbeat,
    ) -> Result<Option<Orders>, Refusal> {
        let fleet = self.mirrored(|mirror| mirror.view().fleet.clone())?;
        same_cluster(call.cluster, fleet.cluster)?;
        if fleet.history.was_rebuilt_after(call.tick) {
            return Ok(None); // Its number may be another node's now.
        }
        self.require_tick(call.tick).await?;
        self.require_tick(call.witnessed).await?;
        let trust = self.rounds.lock().trust;
        let (orders, fleet) = self
            .mirrored(|mirror| (self.orders(mirror, &call, trust), mirror.view().fleet.clone()))?;
        if orders.is_some() {
            self.probe_if_due(&fleet, call.node);
            self.rounds.lock().hear(call);
        }
        Ok(orders)
    }

    fn orders(&self, mirror: &Mirror, call: &Heartbeat, trust: Trust) -> Option<Orders> {
        let view = mirror.view();
        view.fleet.members.get(call.node.index()).filter(|m| m.incarnation == call.incarnation)?;
        let duties = {
            let mut cache = self.duties.lock();
            if cache.view != view.tick {
                *cache = DutiesCache { view: view.tick, by_node: view.fleet.duties() };
            }
            cache.by_node[call.node.index()].clone()
        };
        let stock = duties.volumes().into_iter().filter_map(|volume| {
            let known = if call.following.contains(&volume) { call.tick } else { Tick(0) };
            Some((volume, mirror.stock_after(volume, known)?))
        });
        Some(Orders {
            tick: mirror.tick(),
            stock: stock.collect(),
            duties,
            trusted: trust.covers(mirror.instance()),
            repair_rate: view.fleet.settings.repair_rate,
            heartbeat: view.fleet.settings.heartbeat(),
            delete_after: view.fleet.settings.delete_after,
            dead_after: view.fleet.settings.dead_after,
        })
    }

    pub(crate) async fn roster(self: Arc<Self>, call: GetRoster) -> Result<Roster, Refusal> {
        let fleet = self.mirrored(|mirror| mirror.view().fleet.clone())?;
        let seats = fleet.seats(call.0).to_vec();
        let nodes = || seats.iter().flat_map(Seat::nodes);
        let living = nodes().filter(|&node| !fleet.member(node).is_dead());
        Ok(Roster {
            epoch: fleet.epoch,
            addresses: living.map(|it| (it, fleet.member(it).profile.address.clone())).collect(),
            readable: nodes().filter(|&node| fleet.member(node).is_readable()).collect(),
            healable: seats.iter().filter(|seat| fleet.member(seat.holder).is_writable()).count(),
            seats,
        })
    }

    pub(crate) async fn describe(self: Arc<Self>, call: Describe) -> Result<Vec<Stripe>, Refusal> {
        check_stripe_count(call.1.len())?;
        Ok(self.ledger.describe(call.0, call.1).await?)
    }
}
